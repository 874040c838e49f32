//! Promise 10, from the other side than [`kept`](super::kept): what was trimmed, or has expired, is gone.

use sennit_storage::{Answer, Found, Query, Scratch, Store, Want};
use sennit_wire::{NodeId, Origin, Record, Retain, Seek, Stream};

use super::kept::Entry;
use crate::{ReaderId, World};

/// Whether a trim that was acknowledged in the region covers the entry.
pub fn is_trimmed(world: &World, region: Origin, entry: &Entry) -> bool {
    let trims = world.checks.kept.trims.iter().filter(|it| it.region == region && it.is_acknowledged);
    trims.filter(|it| it.covers(entry)).any(|it| entry.stamp <= it.end[entry.stamp.origin()])
}

/// The first thing that a settled cluster has yet to agree on, or to let go of.
pub fn obstacle(world: &World) -> Option<String> {
    let (kept, regions) = (&world.checks.kept, world.regions());
    regions.iter().find_map(|&region| {
        if kept.retentions_in(region) != kept.retentions_in(regions[0]) {
            return Some(format!("regions differ about a topic's retention: {region} and {}", regions[0]));
        }
        let (admitted, retentions) =
            (world.checks.admissions.admitted_by(region), kept.retentions_in(region));
        let expires = |entry: &Entry| {
            let origin = entry.stamp.origin();
            entry.shard.topic().is_some_and(|topic| matches!(retentions.get(&topic), Some(Retain::For(_))))
                && (origin == region || entry.stamp.epoch() <= admitted[origin])
        };
        let mut gone = kept.entries().filter(|entry| is_trimmed(world, region, entry) || expires(entry));
        gone.find_map(|entry| {
            let node = world.nodes_of(region).into_iter().find(|node| would_serve(world, *node, &entry))?;
            Some(format!("a node still serves what is trimmed or expired: n{node} has {entry:?}"))
        })
    })
}

fn would_serve(world: &World, node: NodeId, entry: &Entry) -> bool {
    let origin = entry.stamp.origin();
    let stream = Stream { lane: world.layout().lane_at(entry.shard, entry.stamp), origin };
    world.server(node).map(|server| server.store()).is_some_and(|store| {
        store.holds(stream, entry.index..=entry.index) && store.cutoffs(stream).of(entry.shard) < entry.stamp
    })
}

/// A read of a settled cluster gets no entry that is trimmed on all of the shards that it could have had it from.
pub fn judge_read(world: &World, reader: ReaderId) {
    let reading = world.reading(reader);
    let region = world.home_of(reading.session);
    let entries = world.checks.kept.entries().filter(|entry| reading.ids.contains(&entry.shard));
    let left: Vec<_> =
        entries.filter(|entry| !is_trimmed(world, region, entry)).map(|entry| entry.id).collect();
    if let Some(id) = reading.delivered.iter().find(|id| !left.contains(id)) {
        panic!("T3: a trimmed entry was read: {reader:?} in region {region} got {id:?}");
    }
}

/// Every entry that a disk lacks from a record that it holds must be one that its region may drop, and must
/// have left a tombstone. Any copy may come to be the only one, so it is not enough that some reader found another.
pub fn judge_disks(world: &World) {
    for region in world.regions() {
        for node in world.nodes_of(region) {
            let disk = world.disk(node).clone();
            let opened = Store::open(&disk, world.identity(node), world.shape.storage.clone(), 0, 0);
            let Ok((mut store, _)) = opened else { continue };
            let lanes = world.layout().data_lanes();
            for stream in
                lanes.flat_map(|lane| world.cluster.origins().map(move |origin| Stream { lane, origin }))
            {
                for range in store.held(stream).collect::<Vec<_>>() {
                    let mut from = *range.start();
                    while from <= *range.end()
                        && let Some(records) = read(&mut store, &disk, stream, from, *range.end())
                    {
                        records.iter().for_each(|record| judge_record(world, (node, region), record, from));
                        from = records[records.len() - 1].index() + 1;
                    }
                }
            }
        }
    }
}

fn read(
    store: &mut Store,
    disk: &dyn sennit_storage::Disk,
    stream: Stream,
    from: u64,
    until: u64,
) -> Option<Vec<Record>> {
    let (seek, want) = (Seek { from, ..Seek::default() }, Want::Records { until });
    let mut found = match store.find(Query { stream, seek, want, max_bytes: u32::MAX, last_epoch: None }) {
        Found::Now(answer) => Some(answer),
        Found::Later(_) => None,
    };
    while found.is_none() {
        let done = store.poll_job()?.run(disk, &mut Scratch::default());
        found = store.handle_done(done).ok()?.map(|(_, answer)| answer);
    }
    if let Answer::Records(records) = found? { Some(records).filter(|it| !it.is_empty()) } else { None }
}

fn judge_record(world: &World, (node, region): (NodeId, Origin), record: &Record, from: u64) {
    let (kept, stream) = (&world.checks.kept, record.header().stream);
    let is_present = |entry: &Entry| {
        let mut entries =
            record.chunks().filter(|run| run.shard == entry.shard).flat_map(|run| run.entries()).flatten();
        entries.any(|it| it.stamp == entry.stamp && !it.is_tombstone)
    };
    for entry in
        kept.entries_in(stream, record.first_index().max(from)..=record.index()).filter(|it| !is_present(it))
    {
        let mut tombstones = record.tombstones().filter(|(_, it)| it.shard == entry.shard);
        assert!(
            tombstones.any(|(index, it)| index >= entry.index && it.newest >= entry.stamp),
            "T2: an entry went without a tombstone: n{node} lacks {entry:?}"
        );
        assert!(
            kept.may_go(world.now(), region, &entry),
            "T5: a disk lacks an entry that must be kept: n{node} lacks {entry:?}"
        );
    }
}
