//! Loading many groups' logs with two readers. A load by itself takes dozens of requests.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use sennit_wire::Shard;

use super::log_name;
use crate::machine::{GroupLog, Tolerance};
use crate::{Client, Entry, ReadError, Start, Topic, Until};

/// Fewer groups than this are loaded one by one.
const MIN_TOGETHER: usize = 8;
const MAX_TOGETHER: usize = 1024;

/// A log with no more records than this is read whole.
const SHORT_LOG_RECORDS: u64 = 64;

/// A group with a live member has had a plan in this time.
const RECENT: Duration = Duration::from_secs(7);

/// Bound the records that are held in memory, for one log and for all.
const MAX_LOG_BYTES: usize = 1 << 20;
const MAX_BYTES: usize = 64 << 20;

impl Client {
    /// Gives each name with its log, or with none if that must be loaded by itself. So this hides no error.
    pub(super) fn preload(&self, names: Vec<String>) -> impl Stream<Item = (String, Option<GroupLog>)> {
        let chunks = Vec::from_iter(names.chunks(MAX_TOGETHER).map(<[String]>::to_vec));
        stream::iter(chunks).then(|names| self.preload_some(names)).flat_map(stream::iter)
    }

    async fn preload_some(&self, names: Vec<String>) -> Vec<(String, Option<GroupLog>)> {
        let (mut shards, mut topics) = (BTreeMap::new(), BTreeMap::new());
        if names.len() >= MIN_TOGETHER {
            let machine = &self.shared().state.lock().machine;
            for name in &names {
                let Some(topic) = log_name(name).ok().and_then(|it| machine.known_topic_named(&it)) else {
                    continue;
                };
                shards.insert(name.clone(), topic.id().shard(0));
                topics.insert(topic.id().shard(0), topic.clone());
            }
        }
        let (mut logs, all) = (BTreeMap::new(), Vec::from_iter(topics.keys().copied()));
        if let Ok(totals) = self.session().totals(all).await {
            let (short, long): (Vec<_>, Vec<_>) =
                totals.each().partition(|(_, records)| *records <= SHORT_LOG_RECORDS);
            for (some, start) in
                [(short, Start::Beginning), (long, Start::Time(self.shared().wall_clock() - RECENT))]
            {
                let some = Vec::from_iter(some.iter().map(|(shard, _)| *shard));
                logs.extend(self.load_together(&topics, some, start).await.unwrap_or_default());
            }
        }
        let with_log = |name| (shards.get(&name).and_then(|shard| logs.remove(shard)), name);
        names.into_iter().map(with_log).map(|(log, name)| (name, log)).collect()
    }

    async fn load_together(
        &self,
        topics: &BTreeMap<Shard, Topic>,
        shards: Vec<Shard>,
        start: Start,
    ) -> Result<Vec<(Shard, GroupLog)>, ReadError> {
        let session = self.session();
        let mut reader = session.read(&shards, start, Until::End).await?;
        let (start, mut all_bytes) = (reader.bookmark().lowest_place(), 0);
        let mut logs = BTreeMap::from_iter(shards.iter().map(|shard| (*shard, (Vec::new(), 0))));
        while let Some(entry) = reader.next().await.transpose()? {
            all_bytes += entry.bytes() + size_of::<Entry>();
            if all_bytes > MAX_BYTES {
                return Ok(Vec::new());
            }
            for shard in entry.shards() {
                let Some((records, bytes)) = logs.get_mut(shard) else { continue };
                records.push(entry.clone());
                *bytes += entry.bytes() + size_of::<Entry>();
                if *bytes > MAX_LOG_BYTES {
                    logs.remove(shard);
                }
            }
        }
        let end = reader.bookmark();
        let load = |(shard, (records, _)): (Shard, (Vec<Entry>, usize))| {
            let mut log = GroupLog::new(session.state(), &topics[&shard], Tolerance::Nothing);
            let is_loaded = log.load_from(self.origin(), &records, &start, &end);
            is_loaded.then_some((shard, log))
        };
        Ok(logs.into_iter().filter_map(load).collect())
    }
}
