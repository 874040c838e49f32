//! A member of a consumer group, and a group's description.

use pyo3::prelude::*;
use pyo3::types::PyDict;
use sennit::GroupStatus;

use crate::error::from_group;
use crate::task::{Exclusive, Task};
use crate::value::{Data, Entry, Shards, Stamp, new_entry};

#[pyclass(frozen, module = "sennit._native")]
pub struct Member(pub Exclusive<sennit::Member>);

#[pymethods]
impl Member {
    /// Nothing means the end.
    fn take(&self, limit: usize) -> PyResult<Task> {
        let (mut member, client) = (self.0.lock()?, self.0.client.clone());
        self.0.threads.task(async move {
            let entries = member.next_batch(limit).await.transpose().map_err(from_group)?.unwrap_or_default();
            Ok(Python::attach(|py| {
                entries.iter().map(|entry| Entry::new(py, entry, &client)).collect::<Vec<_>>()
            }))
        })
    }

    fn commit(&self) -> PyResult<Task> {
        let mut member = self.0.lock()?;
        self.0.threads.task(async move { member.commit().await.map_err(from_group) })
    }

    fn commit_with(
        &self,
        shards: Shards,
        data: Data,
        key: Option<Data>,
        headers: Option<Vec<(String, String)>>,
    ) -> PyResult<Task> {
        let (entry, mut member) = (new_entry(&shards, data, key, headers)?, self.0.lock()?);
        self.0
            .threads
            .task(async move { member.commit_with(shards.0, entry).await.map(Stamp).map_err(from_group) })
    }

    fn rewind(&self) -> PyResult<()> {
        self.0.lock().map(|mut member| member.rewind())
    }

    fn leave(&self) -> PyResult<Task> {
        let mut member = self.0.lock()?;
        self.0.threads.task(async move {
            member.leave().await;
            Ok(())
        })
    }

    fn id(&self) -> PyResult<String> {
        Ok(self.0.lock()?.id().to_string())
    }

    fn shards(&self) -> PyResult<Vec<u64>> {
        Ok(self.0.lock()?.shards().iter().map(|shard| shard.0).collect())
    }
}

/// The fields of `sennit.GroupStatus`.
pub fn describe(py: Python<'_>, group: GroupStatus) -> PyResult<Py<PyDict>> {
    let (fields, members) = (PyDict::new(py), PyDict::new(py));
    group.members.into_iter().try_for_each(|member| members.set_item(member.id, member.shards))?;
    fields.set_item("name", group.name)?;
    fields.set_item("topic", group.topic)?;
    fields.set_item("region", group.region)?;
    fields.set_item("members", members)?;
    fields.set_item("active_in", group.active_in)?;
    fields.set_item("idle_seconds", group.idle_seconds)?;
    fields.set_item("lag_entries", group.lag_entries)?;
    fields.set_item("lag_is_exact", group.lag_is_exact)?;
    fields.set_item("lag_seconds", group.lag_seconds)?;
    fields.set_item("shards", group.shards.iter().map(|lag| lag.lag_entries).collect::<Vec<_>>())?;
    Ok(fields.unbind())
}
