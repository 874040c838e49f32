//! Snapshots: their description, and saving and loading one a piece at a time.

use std::time::SystemTime;

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use sennit::Client;

use crate::error::from_snapshot;
use crate::task::{Exclusive, Task};
use crate::value::{Data, Stamp};

/// An application's state as of a bookmark, kept in the log under a name.
#[pyclass(frozen, module = "sennit")]
pub struct Snapshot {
    #[pyo3(get)]
    name: String,
    /// The name of the region that saved it.
    #[pyo3(get)]
    origin: String,
    stamp: sennit::Stamp,
    /// Read on from here.
    #[pyo3(get)]
    bookmark: String,
    #[pyo3(get)]
    bytes: u64,
    #[pyo3(get)]
    sha256: String,
    #[pyo3(get)]
    time: SystemTime,
    /// From a trim behind it: the consumer groups whose places that stopped at.
    #[pyo3(get)]
    left_for: Vec<String>,
}

impl Snapshot {
    pub fn new(snapshot: sennit::Snapshot, client: &Client) -> Self {
        let sennit::Snapshot { name, stamp, bookmark, bytes, sha256, time, left_for } = snapshot;
        let (origin, bookmark) = (client.region_name(stamp.origin()), bookmark.to_string());
        Self { name, origin, stamp, bookmark, bytes, sha256, time, left_for }
    }
}

#[pymethods]
impl Snapshot {
    #[getter]
    fn stamp(&self) -> Stamp {
        Stamp(self.stamp)
    }

    fn __repr__(&self) -> String {
        format!("Snapshot('{}', origin='{}', bytes={})", self.name, self.origin, self.bytes)
    }
}

#[pyclass(frozen, module = "sennit._native")]
pub struct SnapshotWriter(pub Exclusive<Option<sennit::SnapshotWriter>>);

fn finished() -> PyErr {
    PyRuntimeError::new_err("the snapshot is finished")
}

#[pymethods]
impl SnapshotWriter {
    fn write(&self, data: Data) -> PyResult<Task> {
        let mut writer = self.0.lock()?;
        self.0.threads.task(async move {
            writer.as_mut().ok_or_else(finished)?.write(&data.0).await.map_err(from_snapshot)
        })
    }

    fn finish(&self) -> PyResult<Task> {
        let (writer, client) = (self.0.lock()?.take().ok_or_else(finished)?, self.0.client.clone());
        self.0
            .threads
            .task(async move { Ok(Snapshot::new(writer.finish().await.map_err(from_snapshot)?, &client)) })
    }
}

#[pyclass(frozen, module = "sennit._native")]
pub struct SnapshotReader(pub Exclusive<sennit::SnapshotReader>);

#[pymethods]
impl SnapshotReader {
    fn snapshot(&self) -> PyResult<Snapshot> {
        Ok(Snapshot::new(self.0.lock()?.snapshot().clone(), &self.0.client))
    }

    /// None is the end.
    fn take(&self) -> PyResult<Task> {
        let mut reader = self.0.lock()?;
        self.0.threads.read(async move {
            let piece = reader.next().await.transpose().map_err(from_snapshot)?;
            Ok(piece.map(|piece| Python::attach(|py| PyBytes::new(py, &piece).unbind())))
        })
    }
}
