//! What a region's erasures are waiting for. It is worked out afresh each time, so it never calls one finished while some
//! inventory shows a copy (Z1).

use sennit_storage::RegionFolder;
use sennit_wire::{ErasureReport, ErasureWait, Lane, Shard, Stamp, TopicId};

use super::{Eraser, Leader};
use crate::context::NodeContext;
use crate::keep::archive::is_current;
use crate::lane::replica::Replica;
use crate::state::{Erasures, LaneState, PurgedBucket};

/// A report names this many topics and shards at most.
const MAX_NAMED: usize = 16;

impl Eraser {
    /// None unless this node leads the epoch lane.
    pub fn report(&self, ctx: &NodeContext, epoch_lane: &Replica) -> Option<ErasureReport> {
        let head = epoch_lane.as_head().filter(|head| head.is_committing(ctx))?;
        let state = &epoch_lane.log().state;
        let Erasures { waiting, unfinished, digest, former_buckets, .. } = &state.erasures;
        let folder = RegionFolder { region: ctx.setup.origin, region_uuid: ctx.region_uuid() }.name();
        if *digest == 0 {
            return Some(ErasureReport { folder, ..ErasureReport::default() });
        }
        let mut waits = self.leader.of(head).unwrap_or(&Leader::default()).waits(ctx, &state.erasures);
        waits.extend(of_purge(ctx, &state.erasures));
        let mut all = waiting.clone();
        all.merge(unfinished);
        waits.extend((waits.is_empty() && !all.is_empty()).then_some(ErasureWait::Commit));
        let topics = all.topics.keys().map(|topic| topic_name(state, *topic));
        let shards = all.shards.keys().map(|shard| shard_name(state, *shard));
        let mut purged = ctx.setup.layout.data_lanes().filter_map(|lane| purged_bucket(ctx, lane).flatten());
        Some(ErasureReport {
            digest: *digest,
            purge: state.erasures.purge.version,
            unfinished: topics.chain(shards).take(MAX_NAMED).collect(),
            unfinished_count: all.len() as u64,
            waits,
            is_bucket_versioned: purged.any(|it| it.is_versioned),
            former_buckets: former_buckets.iter().cloned().collect(),
            folder,
        })
    }
}

impl Leader {
    /// For what may not be purged yet.
    fn waits(&self, ctx: &NodeContext, erasures: &Erasures) -> Vec<ErasureWait> {
        if erasures.waiting.is_empty() {
            return Vec::new();
        }
        let lanes = self
            .hiding
            .as_ref()
            .map_or_else(|| ctx.setup.layout.data_lanes().collect(), |it| it.awaited(ctx));
        let is_appending =
            |origin: &_| erasures.waiting.topics.values().any(|place| place[*origin] == Stamp::ZERO);
        let mut waits = Vec::from_iter(lanes.into_iter().map(ErasureWait::Hiding));
        waits.extend(ctx.remote_origins().filter(is_appending).map(ErasureWait::Appends));
        if self.ripening.is_some() {
            waits.push(ErasureWait::Backup);
        } else if waits.is_empty() {
            waits.push(ErasureWait::Copying);
        }
        waits
    }
}

/// The disks and lanes that may have some of the purge. Once it has finished, silence does not count against them.
pub(super) fn of_purge(ctx: &NodeContext, erasures: &Erasures) -> Vec<ErasureWait> {
    let (version, is_unfinished) = (erasures.purge.version, !erasures.unfinished.is_empty());
    if version == 0 {
        return Vec::new();
    }
    let may_have_some = |node: &_| {
        ctx.known.ranges.nodes.get(node).map_or(is_unfinished, |it| !it.inventory.purge.has_purged(version))
    };
    let lanes = ctx.setup.layout.data_lanes().filter(|_| ctx.store.options().has_bucket);
    let lanes = lanes.filter_map(|lane| match purged_bucket(ctx, lane) {
        None => is_unfinished.then_some(ErasureWait::Bucket(lane)),
        Some(Some(it)) if is_current(ctx, it, version) => {
            it.has_left_some.then_some(ErasureWait::AcceptedLoss(lane))
        }
        Some(_) => Some(ErasureWait::Bucket(lane)),
    });
    ctx.map.present_nodes().filter(may_have_some).map(ErasureWait::Disk).chain(lanes).collect()
}

/// What the lane has committed, if its head has said.
fn purged_bucket(ctx: &NodeContext, lane: Lane) -> Option<Option<&PurgedBucket>> {
    let head = ctx.known.ranges.nodes.get(&ctx.map.placement(lane)?.head().node)?;
    head.inventory.purge.buckets.get(&lane).map(Option::as_ref)
}

fn topic_name(state: &LaneState, topic: TopicId) -> String {
    state
        .catalogue
        .topics
        .get(&topic)
        .map_or_else(|| topic.shard(0).to_string(), |it| it.definition.name.clone())
}

fn shard_name(state: &LaneState, shard: Shard) -> String {
    shard.topic().map_or_else(
        || format!("shard {shard}"),
        |it| format!("{}/{}", topic_name(state, it), shard.number()),
    )
}
