//! Erasure: taking some entries' bytes off every disk of a region, and out of its bucket. The epoch lane's head leads it.
//!
//! ```text
//! ordered ──▶ each lane hides the entries ──▶ every region has admitted them (T4), and the backup has the order (O19)
//!         ──▶ each node purges its disk ──▶ each lane purges its objects ──▶ finished
//! ```
//!
//! Each region does this for itself, once [the order](crate::region::epoch) reaches it. Nodes say in their inventories how far they
//! have got. So a disk that comes back from the past, or a new bucket, is waited for again without anyone noticing the event.
//! See journal/830.

mod hide;
mod waits;

use std::collections::BTreeMap;

use sennit_storage::Purge;
use sennit_wire::{
    Epoch, EpochVector, Erasure, Generation, KAFKA_GROUPS_TOPIC, Lane, Origin, PerOrigin, Refusal, Response,
    Shard, Stamp, TopicId,
};

use self::hide::hide;
use crate::context::{NodeContext, RangeMap, RemoteRegions};
use crate::keep::archive::BackupWait;
use crate::keep::retention::place_at;
use crate::lane::head::Head;
use crate::lane::log::{Log, OnCommit, RecordBuilder};
use crate::lane::replica::{Replica, WhileHead};
use crate::messages::{ArchiveMessage, BackupPoint, ConnectionId, HeadMessage, HideRequest, Message};
use crate::region::epoch::{change_erasures, order_erasure};
use crate::state::{ErasureChange, ErasureEntry, LaneState};
use crate::timeouts::{RETENTION_RESEND_INTERVAL, TRIM_INTERVAL};

/// One node's part.
#[derive(Default)]
pub(crate) struct Eraser {
    leader: WhileHead<Leader>,
    /// For each lane that it has led: the generation in which it found a version of the purge to be hidden.
    checked: BTreeMap<Lane, (Generation, u64)>,
}

/// The epoch lane's head's part.
#[derive(Default)]
struct Leader {
    hiding: Option<Hiding>,
    /// The last that every lane has hidden.
    hidden: Erasure,
    /// What is to be purged next, and the wait for the backup, if the region has a bucket.
    ripening: Option<(Purge, Option<BackupWait>)>,
}

/// All that was waiting at some revision.
struct Hiding {
    revision: u64,
    request: HideRequest,
    /// The lanes that have answered.
    epochs: BTreeMap<Lane, Epoch>,
}

impl Eraser {
    /// A client's order. `lane` is this node's replica of the epoch lane.
    pub fn handle_order(
        &mut self,
        ctx: &mut NodeContext,
        lane: &mut Replica,
        from: ConnectionId,
        id: u64,
        order: Erasure,
    ) {
        let retry = Response::Retry { lane: ctx.setup.layout.epoch_lane() };
        let Some((leader, head, log)) =
            self.leader.get(lane, |_| Leader::default()).filter(|(_, head, _)| {
                head.is_committing(ctx) && head.has_room(ctx) && may_lead(ctx, &head.draft().state)
            })
        else {
            return ctx.respond(from, retry);
        };
        let order = match check(ctx, head.draft(), order) {
            Ok(order) => order,
            Err(refusal) => return ctx.respond(from, Response::Refused { id, refusal }),
        };
        let erasures = &head.draft().state.erasures;
        // An operator may have put old objects back, so an order that had finished is carried out again.
        let mut finished = order.clone();
        finished.subtract(&erasures.unfinished);
        finished.subtract(&erasures.waiting);
        if !finished.is_empty() && erasures.unpurged(order.clone()).is_empty() {
            let again =
                Purge { version: ctx.random.u64(1..), regions: erasures.purge.regions, erasure: finished };
            change_erasures(ctx, head.builder(), ErasureChange::Purge(again));
        }
        if head.draft().state.erasures.revision != log.state.erasures.revision {
            return ctx.respond(from, retry);
        }
        let mut unhidden = log.state.erasures.unpurged(order.clone());
        unhidden.subtract(&leader.hidden);
        if unhidden.is_empty() {
            return ctx.respond(from, Response::Trimmed { id, clock: ctx.tip(log.lane).clock });
        }
        let (topics, shards) = (order.topics.len(), order.shards.len());
        if order_erasure(ctx, head.builder(), order) {
            tracing::info!(topics, shards, "a client has ordered an erasure");
        }
        ctx.respond(from, retry);
    }

    /// Whether the region has committed a client's order, as [`check`] would have had it logged.
    pub fn handle_query(
        ctx: &mut NodeContext,
        lane: &Replica,
        from: ConnectionId,
        id: u64,
        mut order: Erasure,
    ) {
        let state = &lane.log().state;
        if !lane.as_head().is_some_and(|head| head.is_committing(ctx)) || !may_lead(ctx, state) {
            return ctx.respond(from, Response::Retry { lane: lane.log().lane });
        }
        let is_beyond_count = |shard: &Shard| {
            let topic = shard.topic().and_then(|it| state.catalogue.topics.get(&it));
            topic.is_some_and(|it| shard.number() >= it.definition.shards)
        };
        order.shards.retain(|shard, place| !is_beyond_count(shard) && *place != PerOrigin::default());
        order.subtract(&state.erasures.ordered());
        ctx.respond(from, Response::ErasureFound { id, is_ordered: order.is_empty() });
    }

    /// The entry is an order to erase nothing, which every release passes over.
    pub fn handle_mark(ctx: &mut NodeContext, lane: &mut Replica, from: ConnectionId, id: u64) {
        let is_ready =
            |head: &Head| head.is_committing(ctx) && head.has_room(ctx) && may_lead(ctx, &head.draft().state);
        let Some((head, _)) = lane.head().filter(|(head, _)| is_ready(head)) else {
            return ctx.respond(from, Response::Retry { lane: ctx.setup.layout.epoch_lane() });
        };
        let builder = head.builder();
        builder.write_to_catalogue(ctx.now, ErasureEntry::of(&Erasure::default()));
        let clock = builder.clock.newest();
        builder.on_commit(OnCommit::Respond(from, Response::Trimmed { id, clock }));
    }

    pub fn handle_hide(ctx: &mut NodeContext, replica: &mut Replica, request: &HideRequest) {
        let Some((head, log)) = replica.head() else { return };
        if hide(ctx, head, log, &request.erasure, &request.counts) {
            let (lane, id, epoch) = (log.lane, request.id, ctx.tip(log.lane).newest_entry);
            ctx.send_to_head(ctx.setup.layout.epoch_lane(), HeadMessage::Hidden { lane, id, epoch });
        }
    }

    pub fn handle_hidden(&mut self, epoch_lane: &Replica, lane: Lane, id: u64, epoch: Epoch) {
        let hiding = self.leader_of(epoch_lane).and_then(|it| it.hiding.as_mut());
        hiding.filter(|it| it.request.id == id).map(|it| it.epochs.insert(lane, epoch));
    }

    pub fn handle_backup(&mut self, ctx: &NodeContext, epoch_lane: &Replica, id: u64, point: BackupPoint) {
        if let Some(Leader { ripening: Some((_, Some(wait))), .. }) = self.leader_of(epoch_lane) {
            wait.handle_answer(ctx, id, point);
        }
    }

    pub fn handle_purge(ctx: &mut NodeContext, purge: Purge) {
        if purge.version != ctx.store.purge().version {
            tracing::info!("purging this disk of erased entries");
            ctx.store.begin_purge(purge);
            ctx.known.ranges.is_stale = true;
        }
    }

    fn leader_of(&mut self, epoch_lane: &Replica) -> Option<&mut Leader> {
        self.leader.of_mut(epoch_lane.as_head()?)
    }

    pub fn tick(&mut self, ctx: &mut NodeContext, replicas: &mut [Replica]) {
        if !ctx.is_period_start(TRIM_INTERVAL) {
            return;
        }
        for replica in replicas {
            if replica.log().lane != ctx.setup.layout.epoch_lane() {
                self.check_hidden(ctx, replica);
            } else if replica.log().state.erasures.digest != 0
                && let Some((leader, head, log)) = self.leader.get(replica, |_| Leader::default())
                && let Some(builder) = head.builder_if_active(ctx)
                && may_lead(ctx, &builder.state)
                && builder.state.erasures.revision == log.state.erasures.revision
            {
                leader.tick(ctx, log, builder);
            }
        }
    }

    /// A lane that was overruled to go on from an old disk may have lost its cutoffs.
    fn check_hidden(&mut self, ctx: &NodeContext, replica: &mut Replica) {
        let Purge { version, erasure, .. } = ctx.store.purge();
        let Some((head, log)) = replica.head().filter(|_| *version != 0) else { return };
        let present = (head.generation(), *version);
        if self.checked.get(&log.lane) != Some(&present) && hide(ctx, head, log, erasure, &[]) {
            self.checked.insert(log.lane, present);
        }
    }
}

impl Leader {
    fn tick(&mut self, ctx: &mut NodeContext, log: &Log, builder: &mut RecordBuilder) {
        let erasures = &log.state.erasures;
        if ctx.is_period_start(RETENTION_RESEND_INTERVAL) {
            send_purge(ctx, &erasures.purge);
        }
        if !erasures.unfinished.is_empty() && waits::of_purge(ctx, erasures).is_empty() {
            tracing::info!("an erasure has finished in this region");
            change_erasures(ctx, builder, ErasureChange::Finished);
        }
        if let Some(epoch) = self.have_lanes_hide(ctx, &log.state) {
            let shipped = RemoteRegions::shipped(ctx);
            if !order_erasure(ctx, builder, ends_of_topics(ctx, builder, &shipped)) && self.ripening.is_none()
            {
                self.ripening = ripe_part(ctx, &log.state, &shipped).map(|purge| {
                    (purge, ctx.store.options().has_bucket.then(|| BackupWait::new(ctx, log.lane, epoch)))
                });
            }
        }
        let is_backed_up = |(_, wait): &mut (Purge, Option<BackupWait>)| {
            wait.as_mut().is_none_or(|wait| !ctx.store.options().has_bucket || wait.tick(ctx))
        };
        if let Some((purge, _)) = self.ripening.take_if(is_backed_up) {
            reached!("a region began a purge");
            change_erasures(ctx, builder, ErasureChange::Purge(purge));
        }
    }

    /// Once every lane has hidden all that is waiting, returns the last epoch in which any did so.
    fn have_lanes_hide(&mut self, ctx: &mut NodeContext, state: &LaneState) -> Option<Epoch> {
        let (erasure, revision) = (&state.erasures.waiting, state.erasures.revision);
        self.hiding.take_if(|it| it.revision != revision);
        if erasure.is_empty() {
            self.hidden = Erasure::default();
            return None;
        }
        let hiding = self.hiding.get_or_insert_with(|| {
            let count =
                |topic: &TopicId| Some((*topic, state.catalogue.topics.get(topic)?.definition.shards));
            let counts = erasure.topics.keys().filter_map(count).collect();
            let request = HideRequest { id: ctx.random.u64(..), erasure: erasure.clone(), counts };
            Hiding { revision, request, epochs: BTreeMap::new() }
        });
        let awaited = hiding.awaited(ctx);
        if awaited.is_empty() {
            self.hidden.clone_from(erasure);
            return hiding.epochs.values().copied().max();
        }
        // After a restore it has every erasure that there ever was.
        if erasure.len() <= Erasure::MAX_IN_PART || ctx.is_period_start(RETENTION_RESEND_INTERVAL) {
            awaited
                .into_iter()
                .for_each(|it| ctx.send_to_head(it, HeadMessage::Hide(hiding.request.clone().into())));
        }
        None
    }
}

impl Hiding {
    fn awaited(&self, ctx: &NodeContext) -> Vec<Lane> {
        ctx.setup.layout.data_lanes().filter(|lane| !self.epochs.contains_key(lane)).collect()
    }
}

fn may_lead(ctx: &NodeContext, state: &LaneState) -> bool {
    !ctx.is_rolled_back() && !state.catalogue.is_incomplete(ctx)
}

/// The order as it is to be logged, unless it is mistaken.
fn check(ctx: &NodeContext, draft: &RecordBuilder, mut order: Erasure) -> Result<Erasure, Refusal> {
    if order.len() > Erasure::MAX_IN_PART {
        return Err(Refusal::Malformed);
    }
    let shards_of = |topic: TopicId| match draft.state.catalogue.topics.get(&topic) {
        None => Err(Refusal::UnknownShard(topic.shard(0))),
        Some(it) if it.definition.name == KAFKA_GROUPS_TOPIC => Err(Refusal::Forbidden),
        Some(it) => Ok(it.definition.shards),
    };
    for (topic, place) in &mut order.topics {
        *place = shards_of(*topic).map(|_| PerOrigin::default())?;
    }
    let (here, end) = (ctx.setup.origin, end_of_epoch(ctx, draft));
    for (shard, place) in std::mem::take(&mut order.shards) {
        ctx.setup.layout.check_entry(shard, &[])?;
        if place[here] > end[here] {
            return Err(Refusal::BeyondEnd);
        }
        // Until a topic's count is settled, a client names every shard that it could have. It has waited for all that comes
        // before a place, so only a mistaken one is beyond the end in another origin.
        let exists = shard.topic().map(shards_of).transpose()?.is_none_or(|count| shard.number() < count);
        if exists && place.lowest(&end) != PerOrigin::default() {
            order.shards.insert(shard, place.lowest(&end));
        }
    }
    Ok(order)
}

/// No lane of the region has an entry beyond this.
fn end_of_epoch(ctx: &NodeContext, draft: &RecordBuilder) -> PerOrigin<Stamp> {
    place_at(ctx.setup.origin, Stamp::end_of(draft.clock.epoch()), draft.deps())
}

/// The places that this region can fill in for the topics that are waiting, once no lane can add to them: its own, and those
/// of the regions that have been retired without doing so.
fn ends_of_topics(ctx: &NodeContext, draft: &RecordBuilder, shipped: &EpochVector) -> Erasure {
    let end_of = |origin: Origin| match origin == ctx.setup.origin {
        true => Some(Stamp::end_of(draft.clock.epoch())),
        false => {
            (ctx.map.retired.contains(&origin) && shipped[origin] == Epoch(u64::MAX)).then_some(Stamp::MAX)
        }
    };
    let mut topics = draft.state.erasures.waiting.topics.clone();
    for place in topics.values_mut() {
        for origin in ctx.setup.cluster.origins() {
            place[origin] = end_of(origin).filter(|_| place[origin] == Stamp::ZERO).unwrap_or(place[origin]);
        }
    }
    Erasure { topics, ..Erasure::default() }
}

fn is_shipped(place: &PerOrigin<Stamp>, shipped: &EpochVector) -> bool {
    place.iter().all(|(origin, stamp)| stamp.epoch() <= shipped[origin])
}

/// The part of what is waiting that every region has admitted, and that none can add to (Z2).
fn ripe_part(ctx: &mut NodeContext, state: &LaneState, shipped: &EpochVector) -> Option<Purge> {
    let mut erasure = state.erasures.waiting.clone();
    let has_ended = |place: &PerOrigin<Stamp>| ctx.setup.cluster.origins().all(|it| place[it] > Stamp::ZERO);
    erasure.topics.retain(|_, place| has_ended(place) && is_shipped(place, shipped));
    erasure.shards.retain(|_, place| is_shipped(place, shipped));
    // T4: a blank says that all of so many regions have had its entry, and an earlier erasure may have yet to leave some.
    (!erasure.is_empty() && is_shipped(&state.erasures.purge.erasure.horizon(), shipped)).then(|| Purge {
        version: ctx.random.u64(1..),
        regions: ctx.setup.cluster.regions.len() as u8,
        erasure,
    })
}

fn send_purge(ctx: &mut NodeContext, purge: &Purge) {
    let lacking = RangeMap::live(ctx)
        .filter(|(_, it)| purge.version != 0 && it.inventory.purge.version != purge.version);
    for node in Vec::from_iter(lacking.map(|(node, _)| node)) {
        ctx.send(node, Message::Archive(ArchiveMessage::Purge(Box::new(purge.clone()))));
    }
}
