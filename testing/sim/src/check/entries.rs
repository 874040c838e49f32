//! Each append is committed under one stamp, once in each shard, and never behind a watermark. No
//! client hears of it before that.

use std::collections::BTreeMap;

use sennit_wire::{Record, Shard, Stamp, watermark};

use super::Commits;
use crate::AppendId;

/// Each committed append's stamp, and the shards that have it so far.
#[derive(Default)]
pub struct Entries(BTreeMap<AppendId, (Stamp, Vec<Shard>)>);

impl Entries {
    pub fn judge(&mut self, commits: &Commits, record: &Record) {
        let stream = record.header().stream;
        let before = commits.records(stream)[..record.index() as usize - 1].last().map(Record::header);
        let (was, is) = (before.map(|header| header.stream_state).unwrap_or_default(), record.stream_state());
        assert!(
            is.clock >= was.clock && is.closed >= was.closed && is.deps.covers(&was.deps),
            "L4: a stream went backwards: {stream:?} from {was:?} to {is:?}"
        );
        for run in record.chunks().filter(|run| !run.shard.is_reserved()) {
            let holds = before
                .iter()
                .flat_map(|header| &header.open_reservations)
                .filter(|hold| hold.shard == run.shard);
            let watermark = watermark(was.clock, holds.copied());
            for entry in run.entries().map(|entry| entry.expect("a committed run decodes")) {
                let (id, shard, stamp) = (AppendId::in_run(run.shard, &entry), run.shard, entry.stamp);
                assert!(
                    watermark < stamp && was.closed < stamp.epoch() && stamp <= is.clock,
                    "L3: an entry was committed behind the watermark: \
                     {id:?} at {stamp} on shard {shard}, past {watermark}"
                );
                assert!(entry.time_ms == is.wall_ms, "an entry lacks its record's time: {id:?}");
                let (first, shards) = self.0.entry(id).or_insert((stamp, Vec::new()));
                assert!(
                    *first == stamp && !shards.contains(&shard),
                    "D1: an append was committed twice: {id:?} at {first} and at {stamp}"
                );
                shards.push(shard);
            }
        }
    }

    pub fn stamp_of(&self, id: AppendId) -> Option<Stamp> {
        self.0.get(&id).map(|(stamp, _)| *stamp)
    }

    /// The append must be committed in some shard.
    pub fn expect_decided(&self, id: AppendId, stamp: Stamp, how: &str) {
        let committed = self.stamp_of(id);
        assert!(
            committed == Some(stamp),
            "R9: an entry was {how} but not committed: {id:?} at {stamp}, against {committed:?}"
        );
    }

    /// The append must be committed in all of `shards`.
    pub fn expect_committed(&self, id: AppendId, stamp: Stamp, shards: &[Shard], how: &str) {
        self.expect_decided(id, stamp, how);
        let (_, committed) = &self.0[&id];
        assert!(
            shards.iter().all(|shard| committed.contains(shard)),
            "A5: an entry was {how} before it was in all its shards: {id:?} is in {committed:?} of {shards:?}"
        );
    }
}
