//! Topics, and splitting and joining bookmarks by shard.

use pyo3::exceptions::{PyIndexError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use sennit::{Bookmark, BookmarkError};

use crate::value::{Data, Shards, parse};

/// A named set of shards. Give it to an append, whose key picks one of them, or to a read, which takes them all.
#[pyclass(frozen, module = "sennit")]
pub struct Topic(pub sennit::Topic);

#[pymethods]
impl Topic {
    #[getter]
    fn name(&self) -> &str {
        self.0.name()
    }

    #[getter]
    fn shard_count(&self) -> u32 {
        self.0.shard_count()
    }

    #[getter]
    fn shards<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        PyTuple::new(py, self.0.shards().map(|shard| shard.0).collect::<Vec<_>>())
    }

    #[getter]
    fn settled(&self) -> bool {
        self.0.is_settled()
    }

    #[getter]
    fn retain(&self) -> String {
        self.0.retain().to_string()
    }

    fn shard(&self, number: u32) -> PyResult<u64> {
        let missing = || PyIndexError::new_err(format!("{} has no shard {number}", self.name()));
        self.0.shard(number).map(|shard| shard.0).ok_or_else(missing)
    }

    fn shard_for(&self, key: Data) -> u64 {
        self.0.shard_for(key.0).0
    }

    fn shards_for<'py>(&self, py: Python<'py>, key: Data) -> PyResult<Bound<'py, PyTuple>> {
        PyTuple::new(py, self.0.shards_for(key.0).map(|shard| shard.0).collect::<Vec<_>>())
    }

    fn __repr__(&self) -> String {
        format!("Topic('{}', shards={})", self.name(), self.shard_count())
    }
}

/// The same place, for only some of the bookmark's shards.
#[pyfunction]
pub fn split_bookmark(bookmark: &str, shards: Shards) -> PyResult<String> {
    spell(parse::<Bookmark>(bookmark)?.split(shards.0))
}

/// One bookmark for all of the shards, each of which keeps its place.
#[pyfunction]
pub fn join_bookmarks(bookmarks: Vec<String>) -> PyResult<String> {
    spell(Bookmark::join(&bookmarks.iter().map(|text| parse(text)).collect::<PyResult<Vec<_>>>()?))
}

fn spell(bookmark: Result<Bookmark, BookmarkError>) -> PyResult<String> {
    bookmark.map(|bookmark| bookmark.to_string()).map_err(|error| PyValueError::new_err(error.to_string()))
}
