//! The whole client as a pure state machine: no sockets, clocks or threads, and seeded randomness.
//!
//! A driver repeats three steps:
//!
//! 1. Give it inputs: [`ClientCore::handle_connected`], [`ClientCore::handle_response`], [`ClientCore::submit`]…
//! 2. Call [`ClientCore::advance`], and poll whatever is waiting: each [`Pending`] append, [`PendingOp`]
//!    operation and [`ReaderCore`].
//! 3. Send all that [`ClientCore::poll_request`] gives, and sleep until the next input or [`ClientCore::wake_at`].
//!
//! Requests and responses may be lost, repeated, delayed and reordered. Only routes are never asked
//! for: a node sends them to each new connection, and whenever they change.

mod admin;
mod append;
mod barrier;
mod cadence;
mod calls;
mod entry;
mod erase;
mod follow;
mod framed;
mod group;
mod history;
mod ids;
mod known_topics;
mod numbering;
mod op_context;
mod operation;
mod page;
mod pings;
mod read;
mod read_stream;
mod regions;
mod session;
mod shared_ends;
mod signed_commits;
mod splits;
mod subscriptions;
mod throttling;
mod topic;
mod topic_change;
mod topic_checks;
mod topic_key;
mod topics;
mod trim;
mod tuning;
mod verify;
mod view;

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use sennit_wire::{
    Anchor, Cluster, Layout, NodeId, NodeInfo, Origin, Outage, ReadAnswer, Receipt, Refusal, RegionUuid,
    Request, Response, Routes, ShardRanges, Stamp, Time,
};

pub use self::admin::{GatherReports, RunAdminCommand, SettingsCall};
use self::append::Appends;
pub use self::append::{
    AppendKey, Conditions, KeyedPending, NamedWriter, NoRoom, OpenWriter, Pending, TokenTag,
};
pub use self::append::{Attendance, CALLERS_PATIENCE, Caller};
pub(crate) use self::append::{Chooser, PlacedBy};
pub use self::append::{Destination, Destinations, Pace, PendingRun, Run, RunReceipt};
use self::barrier::Barriers;
pub(crate) use self::barrier::SeeEpoch;
use self::calls::Calls;
pub use self::calls::Mailbox;
pub use self::entry::Entry;
pub(crate) use self::erase::{AskAboutErasure, AwaitPlaces, FindLastTopic, MarkCatalogue};
pub use self::follow::Follow;
pub(crate) use self::framed::{Framed, MAX_STORED_PLACES};
pub(crate) use self::group::LazyReader;
pub(crate) use self::group::key_shards;
pub use self::group::{
    AsTopics, COMMIT_HEADER, Claim, GroupOptions, GroupOrder, Home, LEASE_WAIT, MAX_GROUP_SHARDS,
    MAX_GROUP_TOPICS, MemberCore, MemberId, Standby, Subscription, planned_topics,
};
pub(crate) use self::group::{GroupLog, GroupRecord, GroupState, MAX_SKIPS, SESSION_TIMEOUT, Tolerance};
pub(crate) use self::numbering::offset_scope;
pub use self::op_context::{OpContext, Operation};
pub use self::operation::PendingOp;
pub(crate) use self::operation::Sleep;
pub use self::page::Received;
pub(crate) use self::read::FindTrims;
pub use self::read::{CountEntries, Counted};
pub use self::read::{FindDeps, OpenReader, ReaderCore, Start, TRIM_LEASE, Until};
pub(crate) use self::read::{FindLandmark, Landmark, Passing, Salvage, SampleStamps, place_of};
use self::read_stream::Answered;
pub(crate) use self::regions::{HearFromRegions, is_retired};
pub use self::session::SessionState;
pub use self::topic_change::ChangeTopic;
pub(crate) use self::topic_change::SwapSettings;
pub(crate) use self::topic_checks::DeletionWatch;
pub use self::topic_key::{KeyLocation, ShardOrKey, TopicKey};
pub use self::topics::{AwaitTopic, CreateTopic, DeleteTopic, FindTopics, ResizeTopic, Topic};
pub(crate) use self::trim::FindTrimmed;
pub use self::trim::TrimShards;
pub use self::tuning::Tuning;
use self::view::{Reach, View};
pub(crate) use self::view::{region_name, region_name_among};

/// One client of one region.
pub struct ClientCore {
    view: View,
    appends: Appends,
    calls: Calls,
    barriers: Barriers,
    topic_checks: topic_checks::TopicChecks,
}

impl ClientCore {
    /// The seed chooses the client's writer, so no two clients may have the same one.
    pub fn new(cluster: Arc<Cluster>, origin: Origin, tuning: Tuning, seed: u64) -> Self {
        let mut view = View::new(cluster, origin, tuning, seed);
        Self {
            appends: Appends::new(&mut view),
            calls: Calls::new(&mut view),
            topic_checks: Default::default(),
            barriers: Barriers::default(),
            view,
        }
    }

    /// Has a trim of any other shard fail before some lanes have carried it out.
    pub fn limit_trims_to(&mut self, granted: ShardRanges) {
        self.view.trimmable = granted;
    }

    /// A new connection to `node` is open. Whatever an earlier one carried may have been lost.
    pub fn handle_connected(&mut self, now: Time, node: NodeId) {
        self.view.connect(now, node);
        for lane in self.view.layout.all_lanes().filter(|lane| self.view.head(*lane) == Some(node)) {
            self.appends.resend(now, lane);
        }
        self.calls.reconsider(now, node, &mut self.view);
    }

    /// The connection to `node` closed, or could not be made.
    pub fn handle_disconnected(&mut self, now: Time, node: NodeId) {
        self.lose(now, node, Reach::Down);
    }

    /// `node` does not accept the client's token. While no node does, everything fails at once.
    pub fn handle_barred(&mut self, now: Time, node: NodeId) {
        self.lose(now, node, Reach::Barred);
    }

    /// `node` will not accept the client until an operator acts. If that is so of the region, everything fails at once.
    pub fn handle_rejected(&mut self, now: Time, node: NodeId, reason: Outage) {
        self.lose(now, node, Reach::Rejected(reason));
    }

    /// The region's nodes, if the client can reach none of them.
    pub(crate) fn nodes_if_all_lost(&self) -> Option<Vec<NodeInfo>> {
        let nodes = || self.view.nodes.values();
        nodes().all(|(_, reach)| reach.is_lost()).then(|| nodes().map(|(node, _)| node.clone()).collect())
    }

    /// Takes the addresses in a newer cluster file, unless routes have come meanwhile.
    pub(crate) fn handle_rediscovered(&mut self, cluster: &Cluster) {
        if let Some(region) = cluster.region(self.view.origin).filter(|_| self.view.offers.is_empty()) {
            region.nodes.iter().for_each(|node| self.view.meet(node));
        }
    }

    /// A node that [`Self::poll_new_node`] gave, as the region last described it.
    pub(crate) fn node(&self, node: NodeId) -> &NodeInfo {
        &self.view.nodes[&node].0
    }

    pub(crate) fn has_connection(&self, node: NodeId) -> bool {
        self.view.reach(node).is_open()
    }

    /// With the splits that the client has heard of.
    pub fn layout(&self) -> Layout {
        self.view.layout
    }

    pub(crate) fn max_entry_bytes(&self) -> u32 {
        self.view.layout.max_entry_bytes
    }

    fn lose(&mut self, now: Time, node: NodeId, how: Reach) {
        self.view.disconnect(node, how);
        self.reroute(now);
        self.calls.reconsider(now, node, &mut self.view);
        if self.view.is_shut_out() {
            self.view.layout.all_lanes().for_each(|lane| self.appends.resend(now, lane));
        }
        self.try_meet_region(now, false);
    }

    pub fn handle_response(&mut self, now: Time, from: NodeId, response: impl Into<Received>) {
        let Received { response, decoded } = response.into();
        let view = &mut self.view;
        view.notice_pause(now);
        match response {
            Response::Pong { clock, region_uuid, is_current } => {
                self.handle_pong(now, from, clock, region_uuid, is_current)
            }
            _ if view.reach(from) == Reach::Recreated => {}
            _ if view.is_beyond_known_splits(&response) => {}
            Response::Challenge(number) => view.outbox.push_back((from, Request::Echo(number))),
            Response::Routes(routes) => self.handle_routes(now, from, *routes),
            Response::Receipt { lane, id, receipt, position, timing, parts, signature, lag_ms } => {
                view.signed_commits.see(Anchor { lane, position }, signature);
                // Such an append got no further than the node's door.
                if receipt == Receipt::Refused(Refusal::Forbidden) {
                    view.signed_commits.resend(from);
                }
                if let Some(sent) = self.appends.sent_at(lane, id) {
                    if let Some(timing) = timing.filter(|_| !view.tuning.linger.is_zero()) {
                        view.cadences.entry(from).or_default().record(now, sent, timing);
                    }
                    // A repeat's stamp may be of any age, and would leave the client's clock behind.
                    if matches!(receipt, Receipt::Stamped(stamp) if stamp > view.after) {
                        view.take_for_pong(now, from, sent);
                    }
                }
                if lag_ms > 0 {
                    view.cadences.entry(from).or_default().hold.renew(now);
                    self.appends.handle_lag(lane, id, Duration::from_millis(lag_ms.into()));
                }
                self.appends.complete(now, Anchor { lane, position }, signature, id, receipt, view);
                if let Receipt::Stamped(stamp) = receipt {
                    parts.into_iter().for_each(|part| view.see_record(stamp, part));
                }
            }
            Response::Verified { id, .. } | Response::End { id, .. } | Response::Clocks { id, .. } => {
                self.calls.answer_all(now, id, response, view);
                self.handle_verified(now);
                self.check_topics(now);
                self.advance_barriers(now);
            }
            Response::Retry { lane } if view.head(lane) == Some(from) => {
                view.signed_commits.resend(from);
                self.appends.back_off(now, lane, view);
                self.calls.back_off(now, lane, view);
            }
            Response::Retry { .. } | Response::PagePart { .. } => {}
            Response::Unheard => view.insist_on_ping(now, from),
            Response::Throttled { appends, flows } => self.handle_throttled(now, from, &appends, &flows),
            Response::Overrules(overrules) => self.handle_overrules(now, overrules),
            Response::RunOffset { lane, id, offset } => {
                self.appends.handle_run_offset(lane, id, *offset, &self.view)
            }
            Response::TopicNews { deleted_shards, fence } => {
                view.topics.hear_of_deletions(deleted_shards);
                view.topics.hear_of_fence(fence.min(view.splits_known_to));
                self.check_topics(now);
            }
            Response::Topics { id, .. } => {
                self.calls.answer(id, response, view);
                self.check_topics(now);
            }
            Response::Trimmed { id, clock } => {
                view.see(clock);
                self.calls.answer(id, response, view);
            }
            Response::Cutoffs { id, .. } => self.calls.answer_cutoffs(now, id, response, view),
            Response::Held { id, coordinator } => self.calls.record_hold(id, coordinator),
            Response::Lagging { lane, id, lag_ms } => {
                self.appends.handle_lag(lane, id, Duration::from_millis(lag_ms.into()))
            }
            Response::Crowded { lane, id } => self.appends.handle_crowded(now, lane, id),
            Response::Read { id, answer: ReadAnswer::Elsewhere } => {
                self.calls.look_elsewhere(now, id, None, view)
            }
            Response::Read { id, answer: ReadAnswer::HeldBy(nodes) } => {
                self.calls.look_elsewhere(now, id, Some(nodes), view)
            }
            Response::Read { id, answer: ReadAnswer::Delayed } => self.calls.wait_longer(now, id),
            Response::Read { id, answer: ReadAnswer::Nearer } => {
                self.calls.record_nearer(now, from, id, view)
            }
            Response::Read { id, answer: ReadAnswer::Queued } => self.calls.spread_or_wait(now, id, view),
            Response::Read { id, answer } => self.calls.answer_read(
                now,
                id,
                Answered { node: from, arrived: view.arrival(now), answer, decoded },
                view,
            ),
            Response::Update(update) => {
                let origins = view.origins;
                self.calls.subscriptions.handle_update(now, from, *update, view);
                // A reader of a quiet shard would not otherwise learn that it lacks a cursor.
                if view.origins > origins {
                    self.calls.wake_all(view);
                }
                self.calls.wake_members(view);
            }
            Response::Unsubscribed { id } => {
                self.calls.subscriptions.handle_unsubscribed(now, from, id, view);
                self.calls.wake_members(view);
            }
            Response::Fenced { id, .. }
            | Response::NameClaimed { id, .. }
            | Response::Report { id, .. }
            | Response::AdminAck { id }
            | Response::Settings { id, .. }
            | Response::Counts { id, .. }
            | Response::ErasureFound { id, .. }
            | Response::Refused { id, .. } => self.calls.answer(id, response, view),
        }
    }

    fn handle_pong(
        &mut self,
        now: Time,
        from: NodeId,
        clock: Stamp,
        region_uuid: RegionUuid,
        is_current: bool,
    ) {
        let was_stranger = self.view.reach(from) == Reach::Recreated;
        let is_stranger = self.view.handle_region_uuid(region_uuid, clock);
        match (was_stranger, is_stranger) {
            (true, true) => return,
            (false, true) => return self.lose(now, from, Reach::Recreated),
            (true, false) => self.handle_connected(now, from),
            (false, false) => {}
        }
        self.view.see(clock);
        self.view.count_pong(from, clock);
        self.view.contact.check(now, self.view.nodes.len());
        self.view.contact.record_pong(now, from);
        self.update_outage(now);
        if !self.view.has_pong {
            self.view.first_pongs.entry(from).or_insert(now);
        }
        self.try_meet_region(now, is_current);
    }

    /// Keys and first attempts are dated by the clocks in pongs, and one with an old date is refused as too old.
    fn try_meet_region(&mut self, now: Time, has_current_clock: bool) {
        if !self.view.has_pong && (has_current_clock || self.view.expects_no_better_pong(now)) {
            self.view.has_pong = true;
            self.wake_everything(now);
        }
    }

    /// Sends again all appends that are under way, and has every operation and reader polled.
    fn wake_everything(&mut self, now: Time) {
        self.view.layout.all_lanes().for_each(|lane| self.appends.resend(now, lane));
        self.calls.wake_all(&mut self.view);
    }

    fn update_outage(&mut self, now: Time) {
        if self.view.update_outage() {
            self.wake_everything(now);
            self.advance_barriers(now);
        }
    }

    fn handle_routes(&mut self, now: Time, from: NodeId, routes: Routes) {
        // A process's map never goes back, and its offer ends with its connection.
        if self.view.offers.get(&from).is_some_and(|newer| newer.version > routes.version) {
            return;
        }
        self.view.offers.insert(from, routes);
        self.reroute(now);
    }

    fn reroute(&mut self, now: Time) {
        let (incarnation, numbering) = (self.view.routes.version.0, self.view.routes.numberings.newest());
        let moved = self.view.reroute();
        self.follow_splits(now, self.view.routes.version.0 != incarnation);
        for lane in moved {
            self.appends.resend(now, lane);
            self.calls.reroute(now, lane, &mut self.view);
        }
        if self.view.routes.numberings.newest() != numbering {
            self.view.history.renumbered_at = Some(now);
        }
        if self.view.routes.version.0 != incarnation {
            self.verify_history(now);
        }
        self.view.history.copies.clear();
        self.update_outage(now);
        self.calls.wake_all(&mut self.view);
    }

    /// Fails all that is under way, and all that is begun from now on.
    pub(crate) fn handle_panic(&mut self, now: Time) {
        self.view.has_panicked = true;
        self.update_outage(now);
    }

    pub(crate) fn has_panicked(&self) -> bool {
        self.view.has_panicked
    }

    /// Whether it has been out of touch with half of its region, at any moment of this last stretch of time.
    pub fn was_cut_off_within(&mut self, now: Time, time: Duration) -> bool {
        self.view.contact.check(now, self.view.nodes.len());
        self.view.contact.was_lost_within(now, time)
    }

    /// Cuts batches, and does whatever is due.
    pub fn advance(&mut self, now: Time) {
        self.view.notice_pause(now);
        self.view.ping(now);
        self.advance_placing(now);
        self.appends.advance(now, &mut self.view);
        self.appends.replay.forwards.advance(&mut self.view.wakers);
        self.verify_guards(now);
        self.check_topics(now);
        self.calls.advance(now, &mut self.view);
        self.advance_barriers(now);
    }

    /// When [`Self::advance`] next has work. It is in the past if there is some already.
    pub fn wake_at(&self) -> Time {
        let topics_at = [self.topic_checks.poll_at, self.appends.replay.retry_at].into_iter().flatten();
        topics_at
            .fold(self.view.ping_at, Time::min)
            .min(self.appends.wake_at())
            .min(self.calls.wake_at(&self.view))
    }

    pub fn poll_request(&mut self) -> Option<(NodeId, Request)> {
        self.view.outbox.pop_front()
    }

    /// The last request to `node` was dropped, though its connection lasts.
    pub(crate) fn handle_dropped(&mut self, node: NodeId) {
        self.view.signed_commits.resend(node);
    }

    pub(crate) fn tuning(&self) -> &Tuning {
        &self.view.tuning
    }

    pub fn has_requests(&self) -> bool {
        !self.view.outbox.is_empty()
    }

    /// A node to stay connected to: first those of the cluster file, then any that routes name.
    pub fn poll_new_node(&mut self) -> Option<NodeInfo> {
        self.view.new_nodes.pop_front()
    }

    /// The wakers whose waits are over. A driver that registers none can ignore this.
    pub fn take_wakers(&mut self) -> Vec<Waker> {
        std::mem::take(&mut self.view.wakers)
    }

    /// Whether a node has told the client the region's time.
    pub fn has_met_region(&self) -> bool {
        self.view.has_pong
    }

    pub(crate) fn is_accepted(&self) -> bool {
        !self.view.first_pongs.is_empty()
    }

    /// The highest local stamp that any node has shown this client. New appends come after it.
    pub fn after(&self) -> Stamp {
        self.view.after
    }

    pub fn has_lost(&self, node: NodeId) -> bool {
        self.view.reach(node).is_lost()
    }

    pub fn routes(&self) -> &Routes {
        &self.view.routes
    }

    /// How many regions the client has heard of. That includes the origin of all that it has read.
    pub(crate) fn origins(&self) -> u8 {
        self.view.origins
    }

    pub fn region_count(&self) -> u8 {
        self.view.origins
    }

    pub fn region_name(&self, origin: Origin) -> String {
        self.view.region_name(origin)
    }

    pub(crate) fn timeout(&self) -> Duration {
        self.view.tuning.timeout
    }

    /// From the client's seed, so that a simulation repeats.
    pub(crate) fn random(&mut self) -> u64 {
        self.view.random.u64(..)
    }

    /// A session that has seen nothing.
    pub fn session(&self) -> SessionState {
        SessionState::new(self.view.cluster.id)
    }
}
