//! Values on their way in from Python, checked, and on their way out.

use std::fmt::Display;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyByteArray, PyBytes, PyDict, PyInt, PyMemoryView, PyString, PyTuple};
use sennit::{BadEntry, Conditions, Metadata, NewEntry, Shard, ShardSet};

use crate::topic::{Topic, TopicKey};

/// No cluster has more shards, so an endless iterator is cut short here.
const MAX_SHARDS: usize = 1 << 20;

/// Longer than any wait, and short enough to add to any clock.
const MAX_SECONDS: f64 = 1e9;

pub fn parse<T: FromStr<Err: Display>>(text: &str) -> PyResult<T> {
    text.parse().map_err(|error: T::Err| PyValueError::new_err(error.to_string()))
}

fn mistyped(value: &Bound<'_, PyAny>, rule: &str) -> PyErr {
    value
        .get_type()
        .name()
        .map_or_else(|error| error, |name| PyTypeError::new_err(format!("{rule}, not {name}")))
}

/// One shard or topic, or any iterable of them.
pub struct Shards(pub Vec<ShardSet>);

/// A numbered shard, or the id of a topic's.
fn shard(id: u64) -> Option<Shard> {
    Some(Shard(id)).filter(|shard| id <= u32::MAX.into() || shard.topic().is_some())
}

impl FromPyObject<'_, '_> for Shards {
    type Error = PyErr;

    fn extract(value: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        const RULE: &str = "shards must be an int, a Topic or an iterable of them";
        let extract = |value: &Bound<'_, PyAny>| {
            if let Ok(topic) = value.cast::<Topic>() {
                Some(ShardSet::from(&topic.get().0))
            } else if let Ok(key) = value.cast::<TopicKey>() {
                Some(key.get().native.into())
            } else {
                value.extract().ok().and_then(shard).map(ShardSet::One)
            }
        };
        let shard = |value: &Bound<'_, PyAny>| match extract(value) {
            Some(set) => Ok(set),
            None if value.hasattr("__index__")? => {
                Err(PyValueError::new_err(format!("there is no shard {value}")))
            }
            None => Err(mistyped(value, RULE)),
        };
        if let Some(set) = extract(&value) {
            return Ok(Self(vec![set]));
        }
        // Bytes are an iterable of ints, but here they are surely data in the wrong place.
        if value.is_instance_of::<PyBytes>() || value.is_instance_of::<PyByteArray>() {
            return Err(mistyped(&value, RULE));
        }
        match value.try_iter() {
            Ok(items) => {
                items.take(MAX_SHARDS + 1).map(|item| shard(&item?)).collect::<PyResult<_>>().map(Self)
            }
            Err(_) => Ok(Self(vec![shard(&value)?])),
        }
    }
}

/// An entry's contents: bytes, or text as UTF-8.
pub struct Data(pub Vec<u8>);

impl FromPyObject<'_, '_> for Data {
    type Error = PyErr;

    fn extract(value: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        if let Ok(bytes) = value.cast::<PyBytes>() {
            Ok(Self(bytes.as_bytes().into()))
        } else if let Ok(text) = value.cast::<PyString>() {
            Ok(Self(text.to_str()?.into()))
        } else if value.is_instance_of::<PyByteArray>() || value.is_instance_of::<PyMemoryView>() {
            value.py().get_type::<PyBytes>().call1((value,))?.extract()
        } else {
            Err(mistyped(&value, "data must be bytes or str"))
        }
    }
}

/// An append's data, `key` and `headers`.
pub fn new_entry(
    shards: &Shards,
    data: Data,
    key: Option<Data>,
    headers: Option<Vec<(String, String)>>,
) -> PyResult<NewEntry<Vec<u8>>> {
    let metadata = Metadata { key: key.map(|key| key.0), headers: headers.unwrap_or_default() };
    let checked = match metadata.is_empty() || shards.0.iter().any(|set| set.range().0.topic().is_some()) {
        true => metadata.validate(),
        false => Err(BadEntry::NeedsTopic),
    };
    checked
        .map(|()| NewEntry { data: data.0, metadata })
        .map_err(|error| PyValueError::new_err(error.to_string()))
}

/// An append's `tag`, `guard` and `unless_changed`. The first two are each one item, or any iterable of them.
pub fn conditions(
    tag: Option<&Bound<'_, PyAny>>,
    guard: Option<&Bound<'_, PyAny>>,
    unless_changed: Option<&str>,
) -> PyResult<Conditions> {
    let mut all = Conditions::new();
    for item in tag.map(items).transpose()?.into_iter().flatten() {
        all = match name_on_shard(&item)
            .ok_or_else(|| mistyped(&item, "a tag must be a str or (shard, str)"))?
        {
            (Some(shard), name) => all.tag_on(shard, name),
            (None, name) => all.tag(name),
        };
    }
    for item in guard.map(items).transpose()?.into_iter().flatten() {
        all = match name_on_shard(&item)
            .ok_or_else(|| mistyped(&item, "a guard must be a str or (shard, str)"))?
        {
            (Some(shard), name) => all.guard_on(shard, name),
            (None, name) => all.guard(name),
        };
    }
    Ok(match unless_changed {
        Some(bookmark) => all.unless_changed(&parse(bookmark)?),
        None => all,
    })
}

/// A tag or a guard, and its shard unless it is on all of the entry's.
fn name_on_shard(item: &Bound<'_, PyAny>) -> Option<(Option<sennit::ShardOrKey>, String)> {
    if let Ok(name) = item.extract::<String>() {
        return Some((None, name));
    } else if let Ok((shard, name)) = item.extract::<(u64, String)>() {
        return Some((Some(Shard(shard).into()), name));
    }
    let (key, name) = item.extract::<(Bound<'_, TopicKey>, String)>().ok()?;
    Some((Some(key.get().native.into()), name))
}

fn items<'py>(value: &Bound<'py, PyAny>) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let names_a_shard = value.is_instance_of::<PyTuple>()
        && value.get_item(0).is_ok_and(|it| it.is_instance_of::<PyInt>() || it.is_instance_of::<TopicKey>());
    if names_a_shard || value.is_instance_of::<PyString>() {
        return Ok(vec![value.clone()]);
    }
    let items = value.try_iter()?.take(MAX_SHARDS + 1).collect::<PyResult<Vec<_>>>()?;
    if items.len() > MAX_SHARDS { Err(PyValueError::new_err("there are too many tags")) } else { Ok(items) }
}

/// The number of a named writer's append.
pub struct Number(pub u64);

impl FromPyObject<'_, '_> for Number {
    type Error = PyErr;

    fn extract(value: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        let number = value.extract::<i128>()?.try_into();
        number
            .map(Self)
            .map_err(|_| PyValueError::new_err("a writer's numbers rise from 1, and fit in 64 bits"))
    }
}

pub struct Seconds(pub Duration);

impl FromPyObject<'_, '_> for Seconds {
    type Error = PyErr;

    fn extract(value: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        match value.extract::<f64>()? {
            seconds @ 0.0.. => Ok(Self(Duration::from_secs_f64(seconds.min(MAX_SECONDS)))),
            seconds => Err(PyValueError::new_err(format!("a timeout cannot be {seconds} seconds"))),
        }
    }
}

/// An entry's identity, the same in every region. One region's entries replay in stamp order.
#[pyclass(frozen, eq, ord, hash, module = "sennit")]
#[derive(PartialEq, Eq, PartialOrd, Hash)]
pub struct Stamp(pub sennit::Stamp);

#[pymethods]
impl Stamp {
    #[new]
    fn new(text: &str) -> PyResult<Self> {
        parse(text).map(Self)
    }

    fn __getnewargs__(&self) -> (String,) {
        (self.__str__(),)
    }

    fn __str__(&self) -> String {
        self.0.to_string()
    }

    fn __repr__(&self) -> String {
        format!("Stamp('{}')", self.0)
    }
}

/// One entry, as a reader gives it.
#[pyclass(frozen, module = "sennit")]
pub struct Entry {
    pub stamp: sennit::Stamp,
    /// The name of the region that it was appended in.
    #[pyo3(get)]
    origin: String,
    pub shards: Vec<u64>,
    time: SystemTime,
    #[pyo3(get)]
    key: Option<Py<PyBytes>>,
    /// Every header as it was sent. Names may repeat, and a value may be None.
    #[pyo3(get)]
    raw_headers: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// The time that its producer gave it, if any, in milliseconds since 1970.
    #[pyo3(get)]
    timestamp_ms: Option<i64>,
    /// Whether its data is null, and not just empty.
    #[pyo3(get)]
    is_null: bool,
    #[pyo3(get)]
    data: Py<PyBytes>,
    /// Whether this entry, and those after it, may be causes or repeats of earlier ones.
    #[pyo3(get)]
    starts_anew: bool,
}

impl Entry {
    /// The data is copied, so that an entry that is kept does not keep its whole page.
    pub fn new(py: Python<'_>, entry: &sennit::Entry, client: &sennit::Client) -> Self {
        Self {
            stamp: entry.stamp,
            origin: client.region_name(entry.origin()),
            shards: entry.shards().iter().map(|shard| shard.0).collect(),
            time: entry.time(),
            key: entry.key().map(|key| PyBytes::new(py, key).unbind()),
            raw_headers: entry
                .raw_headers()
                .map(|(name, value)| (name.into(), value.map(Into::into)))
                .collect(),
            timestamp_ms: entry.timestamp_ms(),
            is_null: entry.is_null(),
            data: PyBytes::new(py, &entry.data).unbind(),
            starts_anew: entry.starts_anew(),
        }
    }
}

#[pymethods]
impl Entry {
    #[getter]
    fn stamp(&self) -> Stamp {
        Stamp(self.stamp)
    }

    /// All the shards that it was appended to, ascending, whether or not they are being read.
    #[getter]
    fn shards<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        PyTuple::new(py, &self.shards)
    }

    /// When its shard's head logged it.
    #[getter]
    fn time(&self) -> SystemTime {
        self.time
    }

    #[getter]
    fn headers<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyDict>> {
        let texts = self.raw_headers.iter().filter_map(|(name, value)| {
            Some((str::from_utf8(name).ok()?, str::from_utf8(value.as_ref()?).ok()?))
        });
        texts.into_py_dict(py)
    }

    fn __repr__(&self, py: Python<'_>) -> PyResult<String> {
        let Self { stamp, origin, data, .. } = self;
        Ok(format!("Entry(stamp={stamp}, origin='{origin}', shards={}, data={data})", self.shards(py)?))
    }
}
