//! Where a lane's old records are, now that they need not be on its members.
//!
//! New records go to a lane's present members, and old ones stay where they were written. So moving a
//! lane copies nothing. As in GFS, the disks themselves are the record of what is where:
//!
//! ```text
//! each node's inventory ──▶ every node's range map ──▶ where to send a reader
//!                                      └──▶ the plan ──▶ copy what is short, release what is surplus
//! ```
//!
//! The reasons, and the invariants H1 to H4, are in journal/98.

mod inventory;
mod map;
mod plan;
mod release;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use sennit_storage::{HeldRange, Mark};
use sennit_wire::{HistoryReport, Index, NodeId, Stream, Time, Wire};

pub(crate) use self::inventory::doubtful_end;
use self::inventory::{Inventory, RangeState};
pub(crate) use self::map::RangeMap;
use self::map::{Holder, InventoryVersion, SILENCE_TIMEOUT};
use self::plan::Plan;
pub(crate) use self::plan::{Repair, admitted_clock};
pub(crate) use self::release::{Releaser, Vouch, VouchRequest};
use crate::host::Host;
use crate::lane::Replica;
use crate::message::Message;

const INVENTORY_INTERVAL: Duration = Duration::from_millis(500);

/// How long records that were requested are kept, so that whoever needs them can find them.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Wire)]
pub enum HistoryMessage {
    Inventory(Box<InventoryUpdate>),
    VouchRequest(VouchRequest),
    Vouch(Vouch),
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct InventoryUpdate {
    version: InventoryVersion,
    room_bytes: u64,
    /// The version of the receiver's inventory that the sender has.
    acknowledged: Option<InventoryVersion>,
    /// None if the receiver has acknowledged this version.
    inventory: Option<Inventory>,
}

pub(crate) struct History {
    began: Time,
    plan: Plan,
    /// The repairs that were planned at the last interval. Only those that are still planned are carried out,
    /// because a range looks short for a moment when one node's inventory arrives before another's.
    earlier_repairs: Vec<Repair>,
    repairs: Vec<Repair>,
    is_plan_stale: bool,
    is_send_due: bool,
    acknowledged: BTreeMap<NodeId, InventoryVersion>,
    /// A record of each range that this node is giving up in a merge.
    leaving: BTreeSet<(Stream, Index)>,
    releaser: Releaser,
    /// Requests to answer once all that had been written when they came is durable.
    vouch_requests: VecDeque<(Mark, NodeId, VouchRequest)>,
    loss_count: u64,
    /// The version of this node's inventory that first showed its latest damage.
    damaged_version: Option<InventoryVersion>,
}

impl History {
    pub fn new(host: &mut Host) -> Self {
        host.ranges.is_stale = true;
        Self {
            began: host.now,
            plan: Plan::default(),
            earlier_repairs: Vec::new(),
            repairs: Vec::new(),
            is_plan_stale: true,
            is_send_due: true,
            acknowledged: BTreeMap::new(),
            leaving: BTreeSet::new(),
            releaser: Releaser::default(),
            vouch_requests: VecDeque::new(),
            loss_count: 0,
            damaged_version: None,
        }
    }

    /// The ranges that this node should copy, the most urgent first.
    pub fn repairs(&self) -> &[Repair] {
        &self.repairs
    }

    /// The records that this node may be about to delete.
    pub fn releasing(&self, now: Time) -> Option<(Stream, RangeInclusive<Index>)> {
        self.releaser.pending(now).map(|request| (request.stream, request.indexes()))
    }

    pub fn report(&self, replicas: &[Replica]) -> HistoryReport {
        let diverged = replicas.iter().map(Replica::log).filter(|log| log.has_diverged());
        HistoryReport { diverged_lanes: diverged.map(|log| log.lane).collect(), ..self.plan.report.clone() }
    }

    pub fn handle(&mut self, host: &mut Host, from: NodeId, message: HistoryMessage) {
        match message {
            HistoryMessage::Inventory(update) => self.handle_inventory(host, from, *update),
            HistoryMessage::VouchRequest(request) => {
                self.vouch_requests.push_back((host.store.written(), from, request))
            }
            HistoryMessage::Vouch(vouch) => {
                if let Some(range) = self.releaser.handle_vouch(host.now, from, vouch, host.tuning.replicas) {
                    self.release(host, range.stream, range.indexes());
                }
            }
        }
    }

    fn handle_inventory(&mut self, host: &mut Host, from: NodeId, update: InventoryUpdate) {
        let InventoryUpdate { version, room_bytes, acknowledged, inventory } = update;
        match acknowledged {
            Some(acknowledged) => _ = self.acknowledged.insert(from, acknowledged),
            None => self.is_send_due |= self.acknowledged.remove(&from).is_some(),
        }
        let (known, down_at) = (host.ranges.nodes.get_mut(&from), host.now + SILENCE_TIMEOUT);
        match (known.filter(|known| known.version.0 == version.0), inventory) {
            (Some(known), _) if known.version == version => {
                self.is_plan_stale |= host.now >= known.down_at;
                (known.room_bytes, known.down_at) = (room_bytes, down_at);
            }
            (Some(known), _) if known.version > version => {}
            (known, Some(inventory)) => {
                (self.is_send_due, self.is_plan_stale) = (self.is_send_due || known.is_none(), true);
                host.ranges.is_stale |= known.is_none();
                host.ranges.nodes.insert(from, Holder { version, inventory, room_bytes, down_at });
            }
            (_, None) => {}
        }
    }

    /// The node's process is known to be gone.
    pub fn handle_down(&mut self, host: &mut Host, node: NodeId) {
        if let Some(holder) = host.ranges.nodes.get_mut(&node) {
            (holder.down_at, self.is_plan_stale) = (holder.down_at.min(host.now), true);
        }
    }

    pub fn advance(&mut self, host: &mut Host, replicas: &[Replica]) {
        let durable = host.store.durable();
        while let Some((_, from, request)) = self.vouch_requests.pop_front_if(|(mark, ..)| *mark <= durable) {
            if let Some(vouch) = self.vouch(host, replicas, &request) {
                host.send(from, Message::History(HistoryMessage::Vouch(vouch)));
            }
        }
        // A report must not call the history whole once this node knows better.
        let loss_count = host.store.loss_count();
        let has_damage = std::mem::replace(&mut self.loss_count, loss_count) != loss_count;
        if std::mem::take(&mut host.ranges.is_stale) || has_damage {
            self.is_send_due |= self.take_inventory(host, replicas);
            if has_damage {
                self.damaged_version = Some(host.ranges.nodes[&host.me.node].version);
            }
            self.replan(host);
        }
    }

    pub fn tick(&mut self, host: &mut Host, replicas: &[Replica]) {
        if host.is_beat(INVENTORY_INTERVAL) {
            self.take_inventory(host, replicas);
            host.ranges.needed.retain(|_, (_, at)| host.now - *at < REQUEST_TIMEOUT);
            self.earlier_repairs = std::mem::take(&mut self.plan.repairs);
            (self.is_send_due, self.is_plan_stale) = (true, true);
        }
        if self.is_plan_stale {
            self.replan(host);
            self.begin_merges(host);
        }
        if self.releaser.pending(host.now).is_none() {
            self.begin_release(host);
        }
        if std::mem::take(&mut self.is_send_due) {
            self.send_inventory(host);
        }
    }

    /// Returns whether it has changed.
    fn take_inventory(&mut self, host: &mut Host, replicas: &[Replica]) -> bool {
        let inventory = Inventory::take(host, replicas, &self.leaving);
        let room_bytes = if host.is_disk_full() { 0 } else { host.store.spare_bytes() };
        self.leaving.retain(|(stream, index)| {
            let range = inventory.streams.get(stream).and_then(|holding| holding.range_at(*index));
            range.is_some_and(|(_, state)| *state == RangeState::Leaving)
        });
        let own = host.ranges.nodes.get(&host.me.node);
        let has_changed = own.is_none_or(|own| own.inventory != inventory);
        let version = (host.me.run, own.map_or(0, |own| own.version.1) + u64::from(has_changed));
        host.ranges
            .nodes
            .insert(host.me.node, Holder { version, inventory, room_bytes, down_at: Time::NEVER });
        has_changed
    }

    fn send_inventory(&self, host: &mut Host) {
        for node in host.map.present_nodes().filter(|node| *node != host.me.node).collect::<Vec<_>>() {
            let Holder { version, ref inventory, room_bytes, .. } = host.ranges.nodes[&host.me.node];
            let inventory = (self.acknowledged.get(&node) != Some(&version)).then(|| inventory.clone());
            let acknowledged = host.ranges.nodes.get(&node).map(|holder| holder.version);
            let update = InventoryUpdate { version, room_bytes, acknowledged, inventory };
            host.send(node, Message::History(HistoryMessage::Inventory(Box::new(update))));
        }
    }

    fn replan(&mut self, host: &mut Host) {
        RangeMap::update_admitted(host);
        (self.plan, self.is_plan_stale) = (Plan::make(host, self.began), false);
        // Another node may have lost or released the same records, and each would still count on the other.
        let has_heard = |node, (run, number): InventoryVersion| {
            node == host.me.node
                || self.acknowledged.get(&node).is_some_and(|it| it.0 == run && it.1 >= number)
        };
        self.damaged_version
            .take_if(|version| RangeMap::live(host).all(|(node, _)| has_heard(node, *version)));
        self.plan.report.is_complete &= self.damaged_version.is_none();
        // A node that has only just started has yet to hear from the others.
        if host.now - self.began < SILENCE_TIMEOUT && !self.plan.report.unheard.is_empty() {
            self.plan.repairs.clear();
        }
        let needed =
            host.ranges.needed.iter().map(|(stream, (indexes, _))| Repair::requested(*stream, indexes));
        let is_confirmed =
            |repair: &Repair| self.earlier_repairs.iter().any(|earlier| earlier.overlaps(repair));
        self.repairs = needed.chain(self.plan.repairs.iter().copied().filter(is_confirmed)).collect();
    }

    fn begin_merges(&mut self, host: &mut Host) {
        for (stream, indexes) in std::mem::take(&mut self.plan.blocked_merges) {
            reached!("a merge that could not go on was given up");
            self.leaving.retain(|(of, index)| *of != stream || !indexes.contains(index));
            host.ranges.is_stale = true;
        }
        for (stream, index) in std::mem::take(&mut self.plan.merges) {
            reached!("a small range was merged into its neighbours");
            tracing::debug!(lane = %stream.lane, origin = %stream.origin, index, "giving up a small range");
            self.leaving.insert((stream, index));
            host.ranges.is_stale = true;
        }
    }

    fn begin_release(&mut self, host: &mut Host) {
        // A range that its holders will not vouch for must not stand in the way of the rest.
        host.random.shuffle(&mut self.plan.surpluses);
        while let Some((stream, surplus)) = self.plan.surpluses.pop() {
            let Some(indexes) = releasable(host, stream, surplus) else { continue };
            let (first, last) = indexes.into_inner();
            // O2: the bucket has vouched for these.
            if last <= host.store.archived(stream) {
                self.release(host, stream, first..=last);
                continue;
            }
            let verified = host.map.placement(stream.lane).expect("only placed lanes are planned").active;
            let request = VouchRequest { id: host.random.u64(..), stream, first, last, verified };
            self.releaser.begin(host.now, request);
            for node in RangeMap::holders_within(host, stream, first..=last) {
                host.send(node, Message::History(HistoryMessage::VouchRequest(request)));
            }
            return;
        }
    }

    fn vouch(&self, host: &Host, replicas: &[Replica], request: &VouchRequest) -> Option<Vouch> {
        let is_verified =
            |it: &Replica| it.is_verified(host) && it.log().verified_generation(host) >= request.verified;
        let (stream, id) = (request.stream, request.id);
        let replica = replicas.get(usize::from(stream.lane.0)).filter(|it| is_verified(it))?;
        if !host.map.is_serving(host.me.node) || !self.releaser.may_vouch(host.now, request) {
            return None;
        }
        let trimmed = (0, replica.log().trimmed_through(stream.origin).max(host.store.archived(stream)));
        let end = doubtful_end(host, stream).map_or(request.last, |(first, _)| request.last.min(first - 1));
        let held = host.store.held(stream).map(|it| (request.first.max(*it.start()), end.min(*it.end())));
        let is_durable = |&(first, last): &(Index, Index)| host.store.holds_durably(stream, first..=last);
        let parts = held.filter(|(first, last)| first <= last).filter(is_durable).chain([trimmed]).collect();
        Some(Vouch { id, parts })
    }

    fn release(&mut self, host: &mut Host, stream: Stream, indexes: RangeInclusive<Index>) {
        let (first, last) = indexes.into_inner();
        // A node that has joined the lane meanwhile may be serving from this range.
        if host.map.placement(stream.lane).is_some_and(|placement| placement.includes(host.me))
            && host.store.holds(stream, last..=host.store.tip(stream).position.index)
        {
            return;
        }
        reached!("a surplus copy was released");
        tracing::debug!(lane = %stream.lane, origin = %stream.origin, first, last, "releasing a surplus copy");
        let lane = stream.lane;
        if stream.origin == host.origin && first == host.tip(lane).position.index + 1 && host.is_outside(lane)
        {
            host.store.drop_tail(lane);
        }
        host.store.release(stream, first..=last);
        host.ranges.is_stale = true;
    }
}

/// The part of a surplus range that this node may let go of now.
///
/// It is made of whole extents. The store knows the clock only of an extent's last record, and a range that
/// ended elsewhere could not tell a seek to go on to the next.
fn releasable(host: &Host, stream: Stream, surplus: RangeInclusive<Index>) -> Option<RangeInclusive<Index>> {
    if host.ranges.is_needed(stream) {
        return None;
    }
    let (admitted, tip) = (admitted_clock(host, stream), host.store.tip(stream).position.index);
    // A tail that is suspect goes only as a whole.
    if stream.origin == host.origin && surplus.contains(&(tip + 1)) {
        let last = host.store.last(stream.lane).index;
        return surplus.contains(&last).then_some(tip + 1..=last);
    }
    let suspect = doubtful_end(host, stream).map_or(Index::MAX, |(first, _)| first);
    let untrimmed = host.store.trim(stream).index() + 1;
    let follows_a_cut = |it: &HeldRange| {
        it.first > untrimmed
            && host.store.pieces(stream, it.first - 1..=it.first - 1).any(|before| before.is_cut_short())
    };
    let is_within =
        |it: &HeldRange| surplus.contains(&it.last) && (it.end.clock <= admitted || it.first >= suspect);
    let pieces = host.store.pieces(stream, surplus.clone());
    let mut whole = pieces
        .map(|it| HeldRange { first: it.first.max(untrimmed), ..it })
        .skip_while(|it| it.first < *surplus.start() || (it.first < suspect && follows_a_cut(it)))
        .take_while(is_within);
    let first = whole.next()?;
    Some(first.first..=whole.last().map_or(first.last, |last| last.last))
}
