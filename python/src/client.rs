//! Connecting, and the ways to append.

use std::path::PathBuf;
use std::sync::Arc;

use futures::future::{FutureExt, Shared};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use sennit::{
    AppendKey, ClientOptions, GroupOptions, Malformed, Shard, ShardOrKey, Start, StateOptions, Until,
};

use crate::error::{self, ConnectError, ContextError, WriterError};
use crate::group::{self, Member};
use crate::reader::Reader;
use crate::snapshot::{Snapshot, SnapshotReader, SnapshotWriter};
use crate::state_machine::{Application, Declaration, StateMachine};
use crate::task::{Exclusive, Task, Threads};
use crate::topic::Topic;
use crate::value::{Data, Number, Seconds, Shards, Stamp, conditions, new_entry, parse};

#[pyfunction]
pub fn connect(
    cluster: PathBuf,
    region: Option<String>,
    token: Option<String>,
    timeout: Seconds,
    connect_timeout: Seconds,
) -> PyResult<Task> {
    let failed =
        |error: sennit::ConnectError| ConnectError::new_err((error.to_string(), error.is_retryable()));
    let mut options = ClientOptions::from_file_or_url(cluster).map_err(failed)?;
    options = options.timeout(timeout.0).connect_timeout(connect_timeout.0);
    if let Some(region) = region {
        options = options.region(region);
    }
    if let Some(token) = token {
        options = options.token(token);
    }
    let threads = Threads::of_this_process()?;
    threads.task(async move { Ok(Client(sennit::Client::connect(options).await.map_err(failed)?, threads)) })
}

#[pyclass(frozen, module = "sennit._native")]
pub struct Client(sennit::Client, Threads);

#[pymethods]
impl Client {
    fn region(&self) -> String {
        self.0.region_name(self.0.origin())
    }

    fn shards(&self) -> u32 {
        self.0.cluster().shards
    }

    /// It can block after a freeze, so it lets other threads run.
    fn new_key(&self, py: Python<'_>) -> PyResult<String> {
        self.1.check().map(|()| py.detach(|| self.0.new_key()).to_string())
    }

    fn session(&self) -> Session {
        Session(self.0.session(), self.1)
    }

    fn create_topic(&self, name: String, shards: i64, retain: &str) -> PyResult<Task> {
        let (client, shards, retain) = (self.0.clone(), shards.try_into().unwrap_or(0), parse(retain)?);
        self.1.task(async move {
            client.create_topic_with(&name, shards, retain).await.map(Topic).map_err(error::from_topic)
        })
    }

    fn set_retention(&self, name: String, retain: &str) -> PyResult<Task> {
        let (client, retain) = (self.0.clone(), parse(retain)?);
        self.1.task(
            async move { client.set_retention(&name, retain).await.map(Topic).map_err(error::from_topic) },
        )
    }

    fn describe_topic(&self, name: String) -> PyResult<Task> {
        let client = self.0.clone();
        self.1.task(async move { client.describe_topic(&name).await.map(Topic).map_err(error::from_topic) })
    }

    fn topic(&self, name: String) -> PyResult<Task> {
        let client = self.0.clone();
        self.1.task(async move { client.topic(&name).await.map(Topic).map_err(error::from_topic) })
    }

    fn topics(&self) -> PyResult<Task> {
        let client = self.0.clone();
        self.1.task(async move {
            Ok(client.topics().await.map_err(error::from_topic)?.into_iter().map(Topic).collect::<Vec<_>>())
        })
    }

    fn resize_topic(&self, name: String, shards: u32) -> PyResult<Task> {
        let client = self.0.clone();
        self.1.task(
            async move { client.resize_topic(&name, shards).await.map(Topic).map_err(error::from_topic) },
        )
    }

    fn delete_topic(&self, name: String, force: bool) -> PyResult<Task> {
        let client = self.0.clone();
        self.1.task(async move {
            let deleted =
                if force { client.force_delete_topic(&name).await } else { client.delete_topic(&name).await };
            deleted.map_err(error::from_topic)
        })
    }

    fn topic_size(&self, topic: &Topic) -> PyResult<Task> {
        let (client, topic) = (self.0.clone(), topic.0.clone());
        self.1.task(async move {
            let size = client.topic_size(&topic).await.map_err(error::from_read)?;
            Ok((
                size.entries,
                size.bytes,
                size.appended,
                client.topic_rate(&topic).await.map_err(error::from_read)?,
            ))
        })
    }

    fn groups(&self) -> PyResult<Task> {
        let client = self.0.clone();
        self.1.task(async move { client.groups().await.map_err(error::from_group) })
    }

    fn describe_group(&self, name: String) -> PyResult<Task> {
        let client = self.0.clone();
        self.1.task(async move {
            let status = client.describe_group(&name).await.map_err(error::from_group)?;
            Python::attach(|py| group::describe(py, status))
        })
    }

    fn delete_group(&self, name: String) -> PyResult<Task> {
        let client = self.0.clone();
        self.1.task(async move { client.delete_group(&name).await.map_err(error::from_group) })
    }

    fn reset_group(&self, name: String, to: &str) -> PyResult<Task> {
        let (client, to) = (self.0.clone(), parse(to)?);
        self.1.task(async move { client.reset_group(&name, to).await.map_err(error::from_group) })
    }

    fn skip_entry(&self, name: String, stamp: &str) -> PyResult<Task> {
        let (client, stamp) = (self.0.clone(), parse(stamp)?);
        self.1.task(async move { client.skip_entry(&name, stamp).await.map_err(error::from_group) })
    }

    fn move_group(&self, name: String, force: bool, every_region: bool) -> PyResult<Task> {
        let to = match (force, every_region) {
            (false, false) => sennit::GroupMove::Here,
            (true, false) => sennit::GroupMove::HereByForce,
            (false, true) => sennit::GroupMove::EveryRegion,
            (true, true) => return Err(PyValueError::new_err("give force or every_region, and not both")),
        };
        let client = self.0.clone();
        self.1.task(async move { client.move_group(&name, to).await.map_err(error::from_group) })
    }

    fn snapshots(&self) -> PyResult<Task> {
        let client = self.0.clone();
        self.1.task(async move { client.snapshots().await.map_err(error::from_snapshot) })
    }

    fn shard_name(&self, shard: u64) -> PyResult<String> {
        self.1.check().map(|()| self.0.shard_name(Shard(shard)))
    }

    fn writer(&self, name: String, takeover: Option<Number>) -> PyResult<Task> {
        let (client, threads) = (self.0.clone(), self.1);
        threads.task(async move {
            let opened = match takeover {
                Some(committed_through) => client.take_over_writer(&name, committed_through.0).await,
                None => client.writer(&name).await,
            };
            let writer =
                opened.map_err(|error| WriterError::new_err((error.to_string(), error.is_retryable())))?;
            Ok(Writer(Arc::new(writer), threads))
        })
    }
}

#[pyclass(frozen, module = "sennit._native")]
pub struct Session(sennit::Session, Threads);

#[pymethods]
impl Session {
    #[expect(clippy::too_many_arguments, reason = "they are Python's keywords")]
    fn submit(
        &self,
        shards: Shards,
        data: Data,
        key: Option<Data>,
        headers: Option<Vec<(String, String)>>,
        idempotency_key: Option<&str>,
        tag: Option<&Bound<'_, PyAny>>,
        guard: Option<&Bound<'_, PyAny>>,
        unless_changed: Option<&str>,
    ) -> PyResult<Task> {
        let (entry, conditions) =
            (new_entry(&shards, data, key, headers)?, conditions(tag, guard, unless_changed)?);
        let key = idempotency_key
            .map(AppendKey::from_text)
            .transpose()
            .map_err(|error| PyValueError::new_err(error.0))?;
        let (session, threads) = (self.0.clone(), self.1);
        threads.task(async move {
            let outcome = match (key, &shards.0[..]) {
                (Some(key), _) => {
                    Outcome::Keyed(session.submit_keyed_if(&key, shards.0, entry, &conditions).await.shared())
                }
                (None, [shard]) if conditions.is_empty() => {
                    Outcome::Plain(session.submit(*shard, entry).await.shared())
                }
                (None, _) => Outcome::Plain(session.submit_if(shards.0, entry, &conditions).await.shared()),
            };
            Ok(Pending(outcome, threads))
        })
    }

    fn read(
        &self,
        shards: Shards,
        start: Option<&str>,
        last: Option<i64>,
        follow: bool,
        only: bool,
    ) -> PyResult<Task> {
        let start = match (start, last.map(u64::try_from)) {
            (start, None) => start
                .unwrap_or("beginning")
                .parse()
                .map_err(|error: Malformed| PyValueError::new_err(error.0))?,
            (None, Some(Ok(count))) => Start::Last(count),
            _ => return Err(PyValueError::new_err("last must be a count of entries, in place of start")),
        };
        let (session, threads, until) =
            (self.0.clone(), self.1, if follow { Until::Forever } else { Until::End });
        threads.task(async move {
            let reader = match only {
                true => session.read_only(shards.0, start, until).await,
                false => session.read(shards.0, start, until).await,
            };
            let reader = reader.map_err(error::from_read)?;
            Ok(Reader::new(reader, session.client().clone(), threads))
        })
    }

    fn join_group(
        &self,
        name: String,
        topics: Vec<PyRef<'_, Topic>>,
        start: Option<&str>,
        follow: bool,
        max_idle: Seconds,
        order: Option<&str>,
    ) -> PyResult<Task> {
        let order =
            order.map(str::parse).transpose().map_err(|error: Malformed| PyValueError::new_err(error.0))?;
        let start = start
            .unwrap_or("beginning")
            .parse()
            .map_err(|error: Malformed| PyValueError::new_err(error.0))?;
        let until = if follow { Until::Forever } else { Until::End };
        let (session, threads) = (self.0.clone(), self.1);
        let topics = Vec::from_iter(topics.iter().map(|topic| topic.0.clone()));
        threads.task(async move {
            let options =
                GroupOptions { start, until, max_idle: max_idle.0, order, ..GroupOptions::default() };
            let member = session.join_group(&name, topics, options).await.map_err(error::from_group)?;
            Ok(Member::new(Exclusive::new(member, session.client(), threads)))
        })
    }

    fn begin_snapshot(&self, name: String, bookmark: &str) -> PyResult<Task> {
        let (session, threads, bookmark) = (self.0.clone(), self.1, parse(bookmark)?);
        threads.task(async move {
            let writer = session.begin_snapshot(&name, &bookmark).await.map_err(error::from_snapshot)?;
            Ok(SnapshotWriter(Exclusive::new(Some(writer), session.client(), threads)))
        })
    }

    fn load_snapshot(&self, name: String) -> PyResult<Task> {
        let (session, threads) = (self.0.clone(), self.1);
        threads.task(async move {
            let reader = session.load_snapshot(&name).await.map_err(error::from_snapshot)?;
            Ok(reader.map(|reader| SnapshotReader(Exclusive::new(reader, session.client(), threads))))
        })
    }

    fn describe_snapshot(&self, name: String) -> PyResult<Task> {
        let session = self.0.clone();
        self.1.task(async move {
            let newest = session.describe_snapshot(&name).await.map_err(error::from_snapshot)?;
            Ok(newest.map(|newest| Snapshot::new(newest, session.client())))
        })
    }

    fn trim_behind_snapshot(&self, name: String, shards: Shards) -> PyResult<Task> {
        let session = self.0.clone();
        self.1.task(async move {
            let newest = session.trim_behind_snapshot(&name, shards.0).await.map_err(error::from_snapshot)?;
            Ok(newest.map(|newest| Snapshot::new(newest, session.client())))
        })
    }

    fn state_machine(
        &self,
        name: String,
        topic: &Topic,
        application: Application,
        snapshot_every: Option<u64>,
        trim: bool,
        declaration: Declaration,
    ) -> PyResult<Task> {
        let (session, topic, options) =
            (self.0.clone(), topic.0.clone(), StateOptions { snapshot_every, trim });
        self.1.task(StateMachine::open(session, name, topic, application, options, declaration, self.1))
    }

    fn context(&self) -> PyResult<String> {
        self.1.check().map(|()| self.0.context().to_string())
    }

    fn trim(&self, shards: Shards, before: &str) -> PyResult<Task> {
        let (session, before) = (self.0.clone(), parse(before)?);
        self.1.task(async move { session.trim(shards.0, &before).await.map_err(error::from_trim) })
    }

    fn follow(&self, context: &str) -> PyResult<Task> {
        let (session, context) = (self.0.clone(), parse(context)?);
        let failed = |error: sennit::ContextError| {
            ContextError::new_err((format!("the context cannot be followed: {error}"), error.is_retryable()))
        };
        self.1.task(async move { session.follow(&context).await.map_err(failed) })
    }
}

#[pyclass(frozen, module = "sennit._native")]
pub struct Writer(Arc<sennit::Writer>, Threads);

#[pymethods]
impl Writer {
    fn submit(
        &self,
        number: Number,
        shards: Shards,
        data: Data,
        key: Option<Data>,
        headers: Option<Vec<(String, String)>>,
    ) -> PyResult<Task> {
        let entry = new_entry(&shards, data, key, headers)?;
        let (writer, threads) = (self.0.clone(), self.1);
        threads.task(async move {
            Ok(Pending(Outcome::Plain(writer.submit(number.0, shards.0, entry).await.shared()), threads))
        })
    }

    fn next_number(&self) -> u64 {
        self.0.next_number()
    }

    fn was_committed(&self, number: Number, shards: Shards) -> PyResult<bool> {
        let shards: Option<Vec<_>> = shards.0.into_iter().map(ShardOrKey::of).collect();
        let shards =
            shards.ok_or_else(|| PyValueError::new_err("give the topic's shard_for(key), not the topic"))?;
        self.1.check()?;
        self.0
            .was_committed(number.0, shards)
            .map_err(|error| WriterError::new_err((error.to_string(), error.is_retryable())))
    }

    fn session(&self) -> Session {
        Session(self.0.session(), self.1)
    }

    fn context(&self) -> PyResult<String> {
        self.1.check().map(|()| self.0.context().to_string())
    }
}

/// Shared, since any number of threads and coroutines may wait for one outcome.
enum Outcome {
    Plain(Shared<sennit::Pending>),
    Keyed(Shared<sennit::KeyedPending>),
}

#[pyclass(frozen, module = "sennit._native")]
pub struct Pending(Outcome, Threads);

#[pymethods]
impl Pending {
    fn done(&self) -> PyResult<bool> {
        self.1.check().map(|()| match &self.0 {
            Outcome::Plain(pending) => pending.clone().now_or_never().is_some(),
            Outcome::Keyed(pending) => pending.clone().now_or_never().is_some(),
        })
    }

    fn outcome(&self) -> PyResult<Task> {
        match &self.0 {
            Outcome::Plain(it) => {
                self.1.task(it.clone().map(|end| end.map(Stamp).map_err(error::from_append)))
            }
            Outcome::Keyed(it) => {
                self.1.task(it.clone().map(|end| end.map(Stamp).map_err(error::from_keyed)))
            }
        }
    }
}
