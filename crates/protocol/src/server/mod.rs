//! The server: it owns the parts, and gives each its turn.

mod idle;
mod inputs;
mod report;
mod stalls;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use sennit_storage::{OpenError, Recovered, Store};
use sennit_wire::{BootId, EpochVector, Lane, Outage, Response, Rope, Time, Totals, Wire};

use self::idle::IdleState;
use self::stalls::StallLog;
use crate::archive::Archiver;
use crate::config::Config;
use crate::context::{AddressBook, DiskQuota, NodeContext, RangeMap, RemoteCopies, RemoteRegions};
use crate::controller::Controller;
use crate::head::Head;
use crate::history::HistoryKeeper;
use crate::log::Log;
use crate::messages::{ConnectionId, Now, Output};
use crate::reads::ReadService;
use crate::region::Region;
use crate::replica::Replica;
use crate::retention::Retention;
use crate::scheduler::{Batching, Scheduler};
use crate::settings::SettingsLearner;
use crate::shipping::{MirrorSenders, Mirrors};
use crate::state::{ClusterMap, Comparison, HardState, Member, Placement};
use crate::timeouts::{
    COMMIT_MARK_INTERVAL, FULL_DISK_HOLD_DOWN, MAINTENANCE_INTERVAL, MEASURE_STATES_INTERVAL,
    OPENING_HEARTBEAT_DELAY, STALL_CHECK_INTERVAL, TICK, VERIFICATION_TIMEOUT,
};

/// One node's whole protocol.
///
/// Call [`handle`](Self::handle) for a burst of inputs and [`advance`](Self::advance) once, drain
/// [`poll_output`](Self::poll_output), and sleep until another input or [`wake_at`](Self::wake_at).
/// The larger the burst, the less each append costs.
pub struct Server {
    ctx: NodeContext,
    controller: Controller,
    /// One for every lane, whether or not this node is a member.
    replicas: Vec<Replica>,
    region: Region,
    retention: Retention,
    mirrors: Mirrors,
    history: HistoryKeeper,
    archiver: Archiver,
    settings: SettingsLearner,
    senders: MirrorSenders,
    reads: ReadService,
    clients: BTreeSet<ConnectionId>,
    /// The map that the parts above have been told of.
    followed: Arc<ClusterMap>,
    began: Now,
    tick_at: Time,
    idle: IdleState,
    maintain_at: Time,
    writing_since: Option<Time>,
    /// What the store had been given when commits were last due to be recorded.
    given_bytes: u64,
    was_rolled_back: bool,
    /// What clients were last told with their routes.
    announced_outage: Option<Outage>,
    /// Until then, appends wait for the other regions to be verified.
    verify_until: Time,
    was_disk_full: bool,
    /// Until then it is reported as full, since a disk that hovers there will refuse appends again.
    full_until: Time,
    lifecycle: Lifecycle,
    stalls: StallLog,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lifecycle {
    Serving,
    Leaving,
    Left,
    Halted,
}

impl Server {
    /// `boot_id` must be random and not zero.
    pub fn new(
        config: Config,
        boot_id: BootId,
        store: Store,
        mut recovered: Recovered,
        now: Now,
    ) -> Result<Self, OpenError> {
        let Config { cluster, node, tuning, spare_signing_key } = config;
        let (origin, info) =
            cluster.nodes().find(|(_, info)| info.id == node).expect("the node is in the cluster");
        let info = info.clone();
        let HardState { promised, map, baseline, addresses, boots, mut successions, commits } = recovered
            .hard_state
            .and_then(|bytes| HardState::from_versioned_bytes(bytes).ok())
            .unwrap_or_default();
        successions.truncate(|stream| store.tip(stream).position.index);
        let mut ctx = NodeContext {
            now: now.time,
            wall_ms: now.wall_ms,
            wall_clocks: BTreeMap::new(),
            ticked_ms: (0, 0),
            me: Member { node, boot_id },
            boots: boots.and(boot_id),
            origin,
            layout: cluster.layout().of(origin),
            commit_delays: Default::default(),
            transfers: Default::default(),
            state_writes: Default::default(),
            clients_heard: Default::default(),
            sent_bytes: cluster.layout().all_lanes().map(|_| 0).collect(),
            disk_quota: DiskQuota::new(baseline, cluster.regions.len() as u8),
            cluster,
            batching: Batching::new(now, tuning.round),
            tuning,
            spare_signing_key,
            plays_old_catalogue: false,
            plays_old_retention: false,
            map: Arc::new(map),
            regions: RemoteRegions::default(),
            addresses: AddressBook::default(),
            remote_copies: RemoteCopies::default(),
            successions,
            commits,
            has_unsaved_commits: false,
            is_hard_state_stale: false,
            ranges: RangeMap::default(),
            store,
            uncommitted_bytes: 0,
            may_mark_bucket_until: Time(0),
            scheduler: Scheduler::default(),
            random: fastrand::Rng::with_seed(boot_id.0),
            totals: Totals::default(),
            outputs: VecDeque::new(),
            loopback: VecDeque::new(),
            damaged: BTreeMap::new(),
            accepted_damage: Vec::new(),
            read_slots: Default::default(),
            lookups: Default::default(),
            tailed_lanes: Vec::new(),
            read_waiters: BTreeMap::new(),
        };
        let lanes = ctx.layout.all_lanes();
        let replica = |lane| Replica::new(lane, recovered.lanes.remove(&lane), &mut ctx);
        let replicas = lanes.map(replica).collect::<Result<_, _>>()?;
        let mut server = Self {
            controller: Controller::new(&ctx, info, promised),
            history: HistoryKeeper::new(&mut ctx),
            replicas,
            region: Region::default(),
            retention: Retention::new(&ctx),
            // The addresses in this map are not followed, since the cluster file may be newer.
            followed: Arc::new(ClusterMap { nodes: ctx.map.nodes.clone(), ..ClusterMap::default() }),
            ctx,
            mirrors: Mirrors::default(),
            archiver: Archiver::default(),
            settings: SettingsLearner::default(),
            senders: MirrorSenders::default(),
            reads: ReadService::default(),
            clients: BTreeSet::new(),
            began: now,
            tick_at: now.time,
            idle: IdleState::default(),
            maintain_at: now.time,
            writing_since: None,
            given_bytes: 0,
            was_rolled_back: false,
            announced_outage: None,
            verify_until: now.time,
            was_disk_full: false,
            full_until: Time(0),
            lifecycle: Lifecycle::Serving,
            stalls: StallLog::default(),
        };
        server.ctx.restore_addresses(addresses);
        server.recover_region_uuid();
        if !server.ctx.region_uuid().is_known() {
            tracing::warn!(
                "the data folder is empty, so this node waits for another that has the region's data, \
                 or for `sennit admin found` if the region is new"
            );
        }
        server.checkpoint();
        server.ctx.store.set_regions(server.ctx.cluster.regions.len() as u8);
        server.replicas.iter().for_each(|replica| replica.log().apply_trims(&mut server.ctx));
        server.follow_map();
        server.announced_outage = server.outage();
        Ok(server)
    }

    /// A history must keep its region UUID, or clients and other regions would take it for another cluster's.
    fn recover_region_uuid(&mut self) {
        let ctx = &mut self.ctx;
        if !ctx.region_uuid().is_known()
            && let Some(region_uuid) =
                self.replicas.iter().find_map(|replica| replica.log().region_uuid(&ctx.store))
        {
            reached!("a node learned its region's UUID from a lane's log");
            Arc::make_mut(&mut ctx.map).region_uuids.0[ctx.origin] = region_uuid;
        }
    }

    /// Drops the map and the opening records of a founding that came to nothing. Their numbers may be above those of the
    /// region's history, so the checkpoint must be on disk before any map of that.
    fn forget_founding(&mut self) {
        tracing::warn!("the data folder is from a founding that stored nothing, so it counts as empty");
        for (lane, replica) in self.ctx.layout.all_lanes().zip(&mut self.replicas) {
            self.ctx.store.drop_tail(lane);
            *replica = Replica::new(lane, None, &mut self.ctx).expect("an empty log has no state to decode");
        }
        (self.region, self.retention) = (Region::default(), Retention::new(&self.ctx));
        self.checkpoint();
        self.controller.forget_founding(&mut self.ctx);
        self.ctx.regions = RemoteRegions::default();
        self.follow_map();
    }

    fn follow_map(&mut self) {
        if Arc::ptr_eq(&self.followed, &self.ctx.map) {
            return;
        }
        let ctx = &mut self.ctx;
        let before = std::mem::replace(&mut self.followed, ctx.map.clone());
        for (node, (info, _)) in &self.followed.nodes {
            if before.nodes.get(node).is_none_or(|(known, _)| known != info) {
                ctx.learn_address(ctx.origin, info);
            }
        }
        // A process that the last controller knew of has not just been restored from a backup.
        let was_running =
            before.controllers.contains(&ctx.me) || before.lanes.iter().any(|it| it.includes(ctx.me));
        let is_new_controller = before.version.controller_epoch != ctx.map.version.controller_epoch;
        if is_new_controller && ctx.map.has_history() && !was_running {
            self.verify_until = ctx.now + VERIFICATION_TIMEOUT;
        }
        for replica in &mut self.replicas {
            replica.follow_map(ctx);
            if let Some((head, _)) = replica.head() {
                head.follow_map(ctx);
            }
        }
        self.mirrors.follow_map(ctx);
        ctx.ranges.is_stale = true;
        let (old, new) = (before.routes(&ctx.cluster), ctx.map.routes(&ctx.cluster));
        if old.lanes != new.lanes && ctx.map.lanes.last().is_some_and(|it| it.head() == ctx.me) {
            RemoteRegions::announce_routes(ctx);
        }
        if before.region_uuids.0[ctx.origin] != ctx.region_uuid() {
            self.clients.clone().into_iter().for_each(|client| self.send_pong(client));
        }
        if (old.lanes, old.nodes) != (new.lanes, new.nodes) {
            self.clients.clone().into_iter().for_each(|client| self.send_routes(client));
        }
    }

    /// Does all that the last inputs, or the time, have made possible. No part is told of an fsync or a commit:
    /// each looks at the store when its turn comes here.
    ///
    /// First the roles store copies, ack and commit. Then the heads make records, what is committed goes to
    /// feeds and readers, and the store's writes become jobs for the disk.
    pub fn advance(&mut self, now: Now) {
        if self.lifecycle == Lifecycle::Halted {
            return;
        }
        (self.ctx.now, self.ctx.wall_ms) = (now.time, now.wall_ms);
        self.ctx.scheduler.begin_round();
        self.count_skipped_ticks();
        if now.time >= self.tick_at {
            self.tick();
            self.skip_ticks_if_idle();
        }
        loop {
            self.advance_parts();
            if self.ctx.loopback.is_empty() {
                break;
            }
            while let Some(message) = self.ctx.loopback.pop_front() {
                self.handle_message(self.ctx.me.node, message);
            }
        }
        self.make_records();
        self.ctx.uncommitted_bytes =
            self.replicas.iter().filter_map(Replica::as_head).map(Head::uncommitted_bytes).sum();
        self.history.advance(&mut self.ctx, &self.replicas);
        self.archiver.advance(&mut self.ctx, &self.replicas);
        self.senders.advance(&mut self.ctx);
        self.reads.advance(&mut self.ctx);
        let outage = self.outage();
        if std::mem::replace(&mut self.announced_outage, outage) != outage {
            self.clients.clone().into_iter().for_each(|client| self.send_routes(client));
        }
        self.write();
        self.detect_work();
    }

    /// The protocol version that the cluster runs at, as far as this node has heard.
    pub fn version(&self) -> u32 {
        self.ctx.version()
    }

    /// For a simulator, which cannot run version 0.3: until an upgrade is finalized, a raised count of shards moves keys.
    #[doc(hidden)]
    pub fn move_keys_as_0_3(mut self, moves_keys: bool) -> Self {
        self.ctx.plays_old_catalogue = moves_keys;
        self
    }

    /// For a simulator likewise: a head drops a suspension of version 4, and acts on horizons however late they are.
    #[doc(hidden)]
    pub fn retain_as_0_3(mut self, is_old: bool) -> Self {
        self.ctx.plays_old_retention = is_old;
        self
    }

    /// The bucket on which to run each [`Output::Bucket`].
    pub fn bucket_url(&self) -> Option<String> {
        self.ctx.store.settings().bucket_in(&self.ctx.region_name(self.ctx.origin))
    }

    /// Why no node of the region takes appends, as far as this one knows.
    fn outage(&self) -> Option<Outage> {
        match self.controller.is_founded(&self.ctx) {
            _ if self.controller.divergence.is_stopped() => Some(Outage::Stopped),
            true if RemoteRegions::is_home_retired(&self.ctx) => Some(Outage::Stopped),
            true => self.ctx.is_rolled_back().then_some(Outage::Stopped),
            false => Some(Outage::Unfounded),
        }
    }

    /// Has every head make a record of its draft, unless the node is batching. They do so together, so that one
    /// write to the disk and one to each peer carry all the records.
    fn make_records(&mut self) {
        let (is_due, ctx) = (!self.is_batching(), &mut self.ctx);
        self.replicas.iter_mut().filter_map(Replica::head).for_each(|(head, _)| head.end_round(ctx, is_due));
        if is_due {
            ctx.batching.record_turn(ctx.now);
        }
    }

    /// Stops this node as soon as one of its replicas finds that its log has been rolled back.
    fn detect_rollback(&mut self) {
        let ctx = &mut self.ctx;
        let comparisons = self.replicas.iter().flat_map(|replica| replica.compare_remote_copies(ctx));
        let diverged = comparisons.filter(|(_, comparison)| *comparison == Comparison::Diverged);
        ctx.remote_copies.regions_ahead = diverged.map(|(region, _)| region).collect();

        if std::mem::replace(&mut self.was_rolled_back, ctx.is_rolled_back()) != self.was_rolled_back {
            self.controller.send_heartbeat_by(ctx.now);
            match ctx.regions_ahead().next().and_then(|region| ctx.cluster.region(region)) {
                Some(ahead) => {
                    reached!("a region found that it had been rolled back");
                    tracing::error!(
                        witness = ahead.name,
                        "another region holds entries that this one has lost, so it has stopped serving; \
                         see \"A restored region\" in docs/OPERATIONS.md"
                    );
                }
                None => tracing::warn!("no region holds lost entries any more, so this one serves again"),
            }
        }
    }

    fn advance_parts(&mut self) {
        if self.ctx.remote_copies.take_has_new_region() {
            self.detect_rollback();
            self.controller.send_heartbeat_by(self.ctx.now + OPENING_HEARTBEAT_DELAY);
        }
        if std::mem::replace(&mut self.was_disk_full, self.ctx.is_disk_full()) != self.was_disk_full {
            self.controller.send_heartbeat_by(self.ctx.now);
            self.full_until = self.ctx.now + FULL_DISK_HOLD_DOWN;
        }
        if self.controller.is_heartbeat_due(self.ctx.now) {
            self.send_heartbeat();
        }
        self.controller.advance(&mut self.ctx);
        self.follow_map();
        self.mirrors.advance(&mut self.ctx, &self.replicas);
        let mut has_opened = false;
        for (lane, replica) in (0..).map(Lane).zip(&mut self.replicas) {
            // A client that heard of the new generation elsewhere has already sent again, to no avail.
            if replica.take_deposed() {
                self.clients.iter().for_each(|client| self.ctx.respond(*client, Response::Retry { lane }));
            }
            let was_active = replica.is_active(&self.ctx);
            replica.advance(&mut self.ctx, self.mirrors.closed(lane).unwrap_or(&EpochVector::default()));
            has_opened |= !was_active && replica.is_active(&self.ctx);
        }
        self.region.advance(&mut self.ctx, epoch_lane_mut(&mut self.replicas));
        if self.region.take_are_horizons_due() {
            self.retention.send_horizons(&mut self.ctx, epoch_lane_mut(&mut self.replicas));
        }
        let led = led_epoch_lane(&self.ctx, &self.replicas);
        self.settings.advance(&mut self.ctx, led);
        if has_opened {
            self.detect_rollback();
            self.controller.send_heartbeat_by(self.ctx.now + OPENING_HEARTBEAT_DELAY);
        }
        // A later heartbeat would have more of the record ahead of it.
        if self.ctx.transfers.take_unannounced_record() {
            self.send_heartbeat();
        }
    }

    fn send_heartbeat(&mut self) {
        let mut heads = self.replicas.iter().filter_map(Replica::as_head);
        let is_sending = heads.any(|head| head.is_sending_large_record(&self.ctx));
        self.ctx.transfers.update_sending(self.ctx.now, is_sending, self.ctx.tuning.failure_timeout);
        let health = self.health();
        self.controller.send_heartbeat(&mut self.ctx, health);
    }

    /// Outputs the store's jobs. This is where all that was staged in the round becomes one write and one fsync.
    fn write(&mut self) {
        self.controller.save_if_stale(&mut self.ctx);
        if self.ctx.store.wants_checkpoint() {
            self.checkpoint();
        }
        let may_compact = self.ctx.scheduler.may_compact(self.ctx.now, self.ctx.store.compaction_bytes());
        self.ctx.store.pause_compaction(!may_compact);
        while let Some(job) = self.ctx.store.poll_job() {
            self.ctx.outputs.push_back(Output::Disk(job));
        }
        while let Some(job) = self.ctx.store.poll_bucket_job() {
            self.ctx.outputs.push_back(Output::Bucket(job));
        }
        if self.ctx.store.is_writing() {
            self.writing_since.get_or_insert(self.ctx.now);
        }
    }

    fn states(&self) -> Vec<(Lane, Rope)> {
        let logs =
            self.replicas.iter().map(Replica::log).filter(|log| self.ctx.tip(log.lane).position.index > 0);
        logs.map(|log| (log.lane, log.state.to_versioned_rope(self.ctx.version()))).collect()
    }

    fn checkpoint(&mut self) {
        let (states, ctx) = (self.states(), &mut self.ctx);
        let before = ctx.store.given_bytes() + ctx.store.tail_bytes();
        ctx.store.checkpoint_ropes(states);
        ctx.state_writes.record(ctx.now, &ctx.store, ctx.store.given_bytes().saturating_sub(before));
        ctx.update_disk_quota();
    }

    fn tick(&mut self) {
        self.detect_rollback();
        if self.ctx.is_period_start(MEASURE_STATES_INTERVAL) && self.ctx.store.wants_state_bytes() {
            let bytes = self.states().iter().map(|(_, state)| state.len() as u64).sum();
            self.ctx.store.revise_state_bytes(bytes);
        }
        let ctx = &mut self.ctx;
        // Ticks fall on multiples of the wall clock, so nodes whose clocks agree tick together.
        let steady = Duration::from_millis(self.began.wall_ms) + (ctx.now - self.began.time);
        self.tick_at = ctx.now + (TICK - Duration::from_nanos((steady.as_nanos() % TICK.as_nanos()) as u64));
        ctx.ticked_ms = (ctx.ticked_ms.1, steady.as_millis() as u64);
        ctx.scheduler.tick(ctx.now);
        ctx.batching.tick(ctx.now, ctx.store.given_bytes());
        self.senders.tick();
        self.controller.tick(ctx);
        RemoteRegions::tick(ctx);
        self.settings.tick(ctx, led_epoch_lane(ctx, &self.replicas));
        self.replicas.iter_mut().for_each(|replica| replica.tick(ctx));
        self.region.tick(ctx, epoch_lane_mut(&mut self.replicas));
        self.retention.tick(ctx, &mut self.replicas, &mut self.region);
        self.archiver.tick(ctx, &mut self.replicas);
        self.history.tick(ctx, &self.replicas);
        self.mirrors.tick(ctx, &self.replicas, self.history.repairs());
        self.reads.tick(ctx, |lane| self.replicas[usize::from(lane.0)].serves_reads());
        // Each record says that those before it are committed. After a power cut nothing would say so
        // of the last, and readers could not have it until every node was back.
        if ctx.is_period_start(COMMIT_MARK_INTERVAL)
            && std::mem::replace(&mut self.given_bytes, ctx.store.given_bytes()) == self.given_bytes
        {
            ctx.store.record_commits();
        }
        if ctx.now >= self.maintain_at {
            self.maintain_at = ctx.now + MAINTENANCE_INTERVAL;
            let shipped = RemoteRegions::shipped(ctx);
            ctx.store.maintain(ctx.wall_ms, &shipped);
            ctx.update_disk_quota();
        }
        // Until the next generation has committed, this process may be its only intact member.
        let is_needed = |placement: &Placement| {
            placement.includes(ctx.me)
                || placement.earlier.iter().any(|replica_set| replica_set.members.contains(&ctx.me))
        };
        if self.lifecycle == Lifecycle::Leaving && !ctx.map.lanes.iter().any(is_needed) {
            self.lifecycle = Lifecycle::Left;
            ctx.outputs.push_back(Output::Left);
        }
        if ctx.is_period_start(STALL_CHECK_INTERVAL) {
            self.log_stalls();
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.ctx.outputs.pop_front()
    }

    /// Whether the heads are gathering appends for their next batch interval. The driver should then let its
    /// inputs gather a little too.
    pub fn is_batching(&self) -> bool {
        self.batch_due_at().is_some()
    }

    /// When that batch interval is. The driver should be punctual, since clients aim for it.
    pub fn batch_due_at(&self) -> Option<Time> {
        self.ctx.batching.until(self.ctx.now)
    }

    pub fn wake_at(&self) -> Time {
        if self.lifecycle == Lifecycle::Halted {
            return Time::NEVER;
        }
        let epoch = self.region.wake_at(epoch_lane(&self.replicas));
        let batch_due = self.batch_due_at().unwrap_or(Time::NEVER);
        let paced = self.reads.wake_at(self.ctx.now).min(self.ctx.scheduler.wake_at());
        self.tick_at.min(batch_due).min(epoch).min(self.controller.heartbeat_at()).min(paced)
    }

    #[cfg(test)]
    pub(crate) fn promised(&self) -> crate::state::ControllerEpoch {
        self.controller.promised
    }

    #[cfg(test)]
    pub(crate) fn parts(&mut self) -> (&mut NodeContext, &[Replica]) {
        (&mut self.ctx, &self.replicas)
    }
}

/// The epoch lane's log, if this node is its head and has committed a record as such.
fn led_epoch_lane<'a>(ctx: &NodeContext, replicas: &'a [Replica]) -> Option<&'a Log> {
    replicas.last().filter(|it| it.as_head().is_some() && it.is_active(ctx)).map(Replica::log)
}

fn epoch_lane(replicas: &[Replica]) -> &Replica {
    replicas.last().expect("every region has an epoch lane")
}

fn epoch_lane_mut(replicas: &mut [Replica]) -> &mut Replica {
    replicas.last_mut().expect("every region has an epoch lane")
}
