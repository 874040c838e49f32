//! Reads of topics, and from the newer kinds of start, judged against the true logs.

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{Origin, PerOrigin, Shard, Stamp};

use super::kept::Entry;
use crate::{AppendId, ReaderId, World};

/// Which entries of its shards a reader must get, worked out without the client's searches.
#[derive(Clone, Debug)]
pub enum Wanted {
    /// Those above each shard's place. One that is not listed is read from its beginning.
    After(BTreeMap<Shard, PerOrigin<Stamp>>),
    Since {
        time_ms: u64,
    },
    /// Both, for the bookmark of a read from a time. The time holds for the origins that have delivered nothing.
    AfterAndSince {
        places: BTreeMap<Shard, PerOrigin<Stamp>>,
        time_ms: u64,
        delivered: Box<PerOrigin<Stamp>>,
    },
    Last(usize),
}

/// The appends that were committed after a read from a time began, and are yet before its start, as when a clock is set back.
pub fn before_start(world: &World, id: ReaderId) -> BTreeSet<AppendId> {
    let reading = world.reading(id);
    let Some(Wanted::Since { time_ms }) = reading.wanted else { return BTreeSet::new() };
    let entries = Vec::from_iter(world.checks.kept.entries().filter(|it| reading.ids.contains(&it.shard)));
    let mut first = BTreeMap::new();
    for Entry { stamp, .. } in entries.iter().filter(|it| it.time_ms >= time_ms) {
        let lowest = first.entry(stamp.origin()).or_insert(*stamp);
        *lowest = (*lowest).min(*stamp);
    }
    let is_early = |it: &&Entry| first.get(&it.stamp.origin()).is_none_or(|first| it.stamp < *first);
    entries.iter().filter(|it| it.committed_at >= reading.began_at).filter(is_early).map(|it| it.id).collect()
}

/// The reader has reached its end.
pub fn judge(world: &World, id: ReaderId) {
    let (reading, kept) = (world.reading(id), &world.checks.kept);
    let Some(wanted) = &reading.wanted else { return };
    let (region, got) = (world.home_of(reading.session), BTreeSet::from_iter(&reading.delivered));
    let entries: Vec<Entry> = kept.entries().filter(|entry| reading.ids.contains(&entry.shard)).collect();
    let delivered = || entries.iter().filter(|entry| got.contains(&entry.id));
    let order = |entry: &Entry| kept.order(region, entry.stamp);
    let is_old =
        |entry: &Entry| entry.stamp.origin() == region && world.acknowledged_at(entry.id) < reading.began_at;
    // The end is after the last entry that was delivered, and after all that was acknowledged.
    let end = delivered().chain(entries.iter().filter(|entry| is_old(entry))).map(order).max();
    let is_after = |places: &BTreeMap<Shard, PerOrigin<Stamp>>, entry: &Entry| {
        places.get(&entry.shard).is_none_or(|it| entry.stamp > it[entry.stamp.origin()])
    };
    let is_wanted = |entry: &Entry| match wanted {
        Wanted::After(places) => is_after(places, entry),
        Wanted::AfterAndSince { places, time_ms, delivered } => {
            let has_begun = |it: &Entry| {
                (it.stamp.origin(), it.stamp <= entry.stamp) == (entry.stamp.origin(), true)
                    && it.time_ms >= *time_ms
                    && got.contains(&it.id)
            };
            is_after(places, entry)
                && (delivered[entry.stamp.origin()] > Stamp::ZERO
                    || entry.time_ms >= *time_ms
                    || entries.iter().any(has_begun))
        }
        Wanted::Since { time_ms } => entry.time_ms >= *time_ms,
        Wanted::Last(count) => got.len() < *count || delivered().any(|first| order(first) <= order(entry)),
    };
    let is_skipped =
        |entry: &&Entry| Some(order(entry)) <= end && !got.contains(&entry.id) && is_wanted(entry);
    if let Some(entry) = entries.iter().find(is_skipped) {
        panic!("a read skipped an entry after its start: {id:?} from {wanted:?} lacks {entry:?}");
    }
    let lowest_since = |time_ms, origin: Origin| {
        let late = entries.iter().filter(|it| it.stamp.origin() == origin && it.time_ms >= time_ms);
        late.map(|entry| entry.stamp).min().unwrap_or(Stamp::MAX)
    };
    let is_due = |id: AppendId| entries.iter().any(|entry| entry.id == id && is_wanted(entry));
    let surplus = match *wanted {
        Wanted::After(_) | Wanted::AfterAndSince { .. } => delivered().find(|entry| !is_due(entry.id)),
        Wanted::Since { time_ms } => {
            delivered().find(|it| it.stamp < lowest_since(time_ms, it.stamp.origin()))
        }
        Wanted::Last(count) => delivered().next().filter(|_| got.len() > count),
    };
    assert!(surplus.is_none(), "a read began too early: {id:?} from {wanted:?} got {surplus:?}");
    assert!(got.len() == reading.delivered.len(), "a read repeated an entry: {id:?} from {wanted:?}");
}
