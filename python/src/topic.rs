//! Topics, and splitting and joining bookmarks by shard.

use pyo3::exceptions::{PyIndexError, PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::pyclass::CompareOp;
use pyo3::types::{PyBytes, PyTuple};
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

    fn key(&self, key: Data) -> TopicKey {
        TopicKey { native: self.0.key(&key.0), topic: self.name().into(), key: key.0 }
    }

    fn shard_for(&self, key: Data) -> TopicKey {
        self.key(key)
    }

    fn shards_for(&self, key: Data) -> (TopicKey,) {
        (self.key(key),)
    }

    fn __repr__(&self) -> String {
        format!("Topic('{}', shards={})", self.name(), self.shard_count())
    }
}

/// A key of a topic. It will do wherever a shard does, but for a trim. It is no number, and cannot be compared or hashed.
#[pyclass(frozen, module = "sennit")]
pub struct TopicKey {
    pub native: sennit::TopicKey,
    topic: String,
    key: Vec<u8>,
}

fn not_a_number<T>() -> PyResult<T> {
    Err(PyTypeError::new_err(
        "a TopicKey stands for a key and is not a shard's number, so it cannot be compared, hashed or used as an int; \
         give it to an append or a read, and tell entries apart by entry.key",
    ))
}

#[pymethods]
impl TopicKey {
    // Python would otherwise go by identity, and `key in entry.shards` would be false with no error.
    fn __richcmp__(&self, _other: &Bound<'_, PyAny>, _operator: CompareOp) -> PyResult<bool> {
        not_a_number()
    }

    fn __hash__(&self) -> PyResult<u64> {
        not_a_number()
    }

    fn __int__(&self) -> PyResult<u64> {
        not_a_number()
    }

    fn __repr__(&self, py: Python<'_>) -> String {
        format!("TopicKey('{}', {:?})", self.topic, PyBytes::new(py, &self.key))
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
