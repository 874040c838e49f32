//! A replica's log: the records in the store, and the state that the committed ones add up to.
//!
//! A head adds to it through a [`RecordBuilder`], which stamps entries from the lane's [clock].

mod catch_up_parts;
mod clock;
mod guarded_shards;
mod key_fetch;
mod lease;
mod pending;
mod prefetch;
mod recent_changes;
mod record_builder;
mod region_action;
mod trims;

use std::collections::BTreeMap;

use bytes::Bytes;
use sennit_storage::{RecoveredLane, Store};
use sennit_wire::{
    Anchor, Epoch, Generation, Index, Lane, Malformed, NodeId, Origin, PerOrigin, Position, Record,
    RegionUuid, Rope, Splits, Stamp, Stream, StreamState, UnshippedReport, Wire,
};

pub(crate) use self::catch_up_parts::CatchUpParts;
pub(crate) use self::guarded_shards::{BatchKeys, untagged_keys};
use self::key_fetch::RunFetcher;
pub(crate) use self::pending::{PendingAppend, ReplyTo};
use self::prefetch::Prefetch;
use self::recent_changes::RecentChanges;
pub(crate) use self::record_builder::record_time;
pub(crate) use self::record_builder::{OnCommit, RecordBuilder, RunPlace};
pub(crate) use self::region_action::RegionAction;
use self::trims::{apply_archives, apply_cutoffs, apply_trims, replace_cutoffs};
pub(crate) use self::trims::{doubt_catalogue, has_uncommitted_trim, undo_uncommitted_trim};
use crate::context::NodeContext;
use crate::messages::{
    CatchUp, ClockUpdate, CommitInfo, LogStatus, ReplicaMessage, ReplicationMessage, Subject,
};
use crate::state::{
    Admissions, AdmittedHistories, Change, Comparison, ControllerEpoch, EntryTimes, GenerationHistory,
    LaneState, RunName, SeenCommits, SharedWith, Standing,
};

#[derive(Debug)]
pub(crate) struct Log {
    pub lane: Lane,
    /// As of the committed tip.
    pub state: LaneState,
    /// The highest commit mark that start-up saw, even if damage cut the log short of it.
    commit_seen: Index,
    /// The intact records that start-up found beyond such damage.
    pub orphans: Vec<Record>,
    diverged: bool,
    /// For a node outside the lane: what a member last said of it, if this log was a prefix of that.
    verified: Option<(GenerationHistory, Position)>,
    /// The trims that a member has told of, which may be newer than the state's.
    heard_trims: PerOrigin<Index>,
    /// Likewise, the horizons of those and of the cutoffs that it told of.
    pub heard_expired: sennit_wire::Expired,
    fetcher: RunFetcher,
    pub parts: CatchUpParts,
    pub recent: RecentChanges,
    prefetch: Prefetch,
    /// When this process committed each entry, by its steady clock.
    commit_times: EntryTimes,
    /// The last generation in which this process committed a record as a member.
    member_in: Generation,
    /// The newest epoch that had an entry when its unbroken run of such generations began.
    joined_after: Epoch,
}

impl Log {
    pub fn recover(
        lane: Lane,
        recovered: Option<RecoveredLane>,
        ctx: &NodeContext,
    ) -> Result<Self, Malformed> {
        let (state, heard_trims, fetcher, parts, recent, prefetch) = Default::default();
        let mut log = Self {
            lane,
            state,
            commit_seen: 0,
            orphans: Vec::new(),
            diverged: false,
            verified: None,
            heard_trims,
            heard_expired: Default::default(),
            fetcher,
            parts,
            recent,
            prefetch,
            commit_times: EntryTimes::default(),
            member_in: Generation(0),
            joined_after: Epoch(0),
        };
        if let Some(RecoveredLane { state, records, orphans, commit_seen, attachments }) = recovered {
            (log.commit_seen, log.orphans) = (commit_seen, orphans);
            if let Some(state) = state {
                log.recent = RecentChanges::new(state.len());
                log.state = LaneState::from_versioned_bytes(state)?;
            }
            records.iter().try_for_each(|record| log.state.apply_record(record, &ctx.setup.tuning))?;
            records.iter().for_each(|record| log.recent.push(record));
            log.state.agreements.read_all()?;
            log.diverged = log.has_lost_copy(ctx, &AdmittedHistories::default());
            for (name, body) in attachments {
                log.state.keys.supply(RunName(name), body);
            }
        }
        Ok(log)
    }

    /// The state as it will be if the whole tail is committed.
    pub fn state_after_tail(&self, ctx: &NodeContext) -> LaneState {
        let mut state = self.state.clone();
        for record in ctx.store.tail(self.lane) {
            state.apply_record(record, &ctx.setup.tuning).expect("a head writes only valid changes");
        }
        state
    }

    /// A8: the atomic entries that the state or the tail shares with each other lane that is being overruled.
    pub fn shared_with_overruled(&self, ctx: &NodeContext) -> BTreeMap<Lane, SharedWith> {
        let overruled = ctx.map.placements().filter(|(lane, it)| it.overruled && *lane != self.lane);
        let report = |(lane, _)| {
            let mut shared = self.state.shared.clone();
            let mut lost_through = self.state.lost_copies.as_ref().map_or(Stamp::ZERO, |it| it.through);
            for change in ctx.store.tail(self.lane).flat_map(Change::all_in).flatten() {
                match change {
                    Change::Shared(in_record) => shared.apply(*in_record),
                    Change::LostCopies(lost) => lost_through = lost.through,
                    _ => {}
                }
            }
            let last = ctx.store.tail(self.lane).next_back().map_or(ctx.tip(self.lane), Record::stream_state);
            let living = self.state.catalogue.topics.iter().filter(|(_, it)| !it.is_deleted());
            let topics = living.map(|(id, it)| (*id, it.definition.shards)).collect();
            let standing = Standing { last: last.position, follows: self.known_commits(ctx), lost_through };
            (lane, SharedWith { topics, standing, ..shared.with(ctx.setup.layout, lane, last.clock) })
        };
        overruled.map(report).collect()
    }

    /// C10: has the node know of every commit that the state or the tail follows.
    pub fn recall_commits(&self, ctx: &mut NodeContext) {
        ctx.known.remembered.commits = self.known_commits(ctx);
    }

    /// The commits that the state or the tail follows, and those that the node has heard of.
    fn known_commits(&self, ctx: &NodeContext) -> SeenCommits {
        let mut commits = self.state.commits.clone();
        let changes = ctx.store.tail(self.lane).flat_map(Change::all_in).flatten();
        changes.for_each(|change| change.apply_to_commits(&mut commits));
        for (lane, position) in ctx.known.remembered.commits.iter() {
            commits.raise(Anchor { lane, position });
        }
        commits
    }

    /// The region's region UUID, if the state or the tail has it.
    pub fn region_uuid(&self, store: &Store) -> Option<RegionUuid> {
        let changes = store.tail(self.lane).flat_map(Change::all_in);
        let born = changes.filter_map(|change| {
            if let Ok(Change::SetRegionUuid(region_uuid)) = change { Some(region_uuid) } else { None }
        });
        std::iter::once(self.state.region_uuid).chain(born).find(|region_uuid| region_uuid.is_known())
    }

    pub fn has_diverged(&self) -> bool {
        self.diverged
    }

    fn diverge(&mut self, ctx: &mut NodeContext) {
        if !std::mem::replace(&mut self.diverged, true) {
            tracing::error!(lane = %self.lane, "this disk has committed records that the lane has lost");
            ctx.known.ranges.is_stale = true;
        }
    }

    fn admitted_histories(&self, ctx: &NodeContext) -> AdmittedHistories {
        let (deps, mut newest) = (ctx.tip(self.lane).deps, PerOrigin::default());
        for (origin, end) in ctx.whole_copy_ends(self.lane) {
            newest[origin] = ControllerEpoch::of(end.generation);
        }
        AdmittedHistories { successions: self.state.successions.clone(), deps, newest }
    }

    /// Whether this node's copy of some remote stream is of another history than the region has admitted.
    fn has_lost_copy(&self, ctx: &NodeContext, admitted: &AdmittedHistories) -> bool {
        ctx.remote_origins().any(|origin| {
            let (stream, end) = (Stream { lane: self.lane, origin }, ctx.copy_end(self.lane, origin));
            end.index > self.trimmed_through(origin)
                && admitted.contradict(
                    stream,
                    end,
                    &self.state.successions,
                    &ctx.known.remembered.successions,
                )
        })
    }

    /// The newest committed log that this one is known to be a prefix of. It may be this one.
    pub fn verified_log(&self, ctx: &NodeContext) -> (&GenerationHistory, Position) {
        let own = ctx.tip(self.lane).position;
        let heard = self.verified.as_ref().filter(|(_, tip)| *tip > own);
        heard.map_or((&self.state.generation_history, own), |(generation_history, tip)| {
            (generation_history, *tip)
        })
    }

    pub fn verified_generation(&self, ctx: &NodeContext) -> Generation {
        self.verified_log(ctx).1.generation
    }

    /// How far the lane is known to have committed a trim of the origin's stream.
    pub fn trimmed_through(&self, origin: Origin) -> Index {
        self.state.retention.trimmed_through(origin).max(self.heard_trims[origin])
    }

    pub fn send_commit_info(&mut self, ctx: &mut NodeContext, to: NodeId, generation: Generation) {
        let message = self.parts.repeat_offer(to, Subject::CommitInfo, generation).unwrap_or_else(|| {
            let info = ReplicationMessage::CommitInfo(Box::new(self.commit_info(ctx)));
            self.parts.begin(ctx, to, Subject::CommitInfo, generation, info)
        });
        self.send(ctx, to, generation, message);
    }

    fn commit_info(&self, ctx: &NodeContext) -> CommitInfo {
        let (generation_history, trims) =
            (self.state.generation_history.clone(), self.state.retention.trims.clone());
        let (cutoffs, archives) = (self.state.retention.cutoffs.clone(), self.state.archives.clone());
        let (tip, admitted) = (ctx.tip(self.lane).position, self.admitted_histories(ctx));
        let (holds, expired) = (self.state.retention.holds.clone(), self.state.retention.expired.clone());
        CommitInfo { generation_history, tip, trims, cutoffs, holds, expired, archives, admitted }
    }

    /// Commits or drops the tail, verifies the rest of the log, and drops what the lane has trimmed.
    pub fn handle_commit_info(&mut self, ctx: &mut NodeContext, info: CommitInfo) {
        let CommitInfo { generation_history, tip, trims, cutoffs, holds, expired, archives, admitted } = info;
        // An older account could be from a log that the lane has since gone on without.
        if ctx.map.placement(self.lane).is_none_or(|placement| tip.generation < placement.active) {
            return;
        }
        let before = (self.verified_generation(ctx), ctx.store.tail(self.lane).len());
        self.end_tail(ctx, &generation_history, tip);
        match Comparison::of(ctx.tip(self.lane).position, &generation_history, tip) {
            _ if self.has_lost_copy(ctx, &admitted) => return self.diverge(ctx),
            Comparison::Diverged => return self.diverge(ctx),
            Comparison::Newer(_) => return,
            Comparison::Prefix if tip > self.verified_log(ctx).1 => {
                self.verified = Some((generation_history, tip))
            }
            Comparison::Prefix => {}
        }
        if tip >= self.verified_log(ctx).1 {
            replace_cutoffs(ctx, self.lane, &cutoffs, &holds);
            apply_archives(ctx, self.lane, &archives);
            (self.heard_trims, self.heard_expired) = (PerOrigin::default(), Default::default());
            trims.iter().for_each(|(origin, point)| self.heard_trims[*origin] = point.trim.index());
            for origin in ctx.setup.cluster.origins() {
                undo_uncommitted_trim(&mut ctx.store, self, origin, trims.get(&origin));
            }
        }
        apply_trims(&mut ctx.store, self.lane, &trims);
        self.heard_expired.merge(&expired);
        ctx.known.ranges.is_stale |=
            before != (self.verified_generation(ctx), ctx.store.tail(self.lane).len());
    }

    pub fn send(&self, ctx: &mut NodeContext, to: NodeId, generation: Generation, body: ReplicationMessage) {
        ctx.send_to_replica(to, self.lane, ReplicaMessage { generation, body });
    }

    /// The entries in epochs after `admitted`. Each is at least as old as its commit here, whatever clock dated it.
    pub fn unshipped(&self, ctx: &NodeContext, admitted: Epoch) -> Vec<UnshippedReport> {
        let dated = self.state.entry_times.report(admitted, ctx.heads_wall_ms(self.lane));
        EntryTimes::oldest_of(&dated, &self.commit_times.report(admitted, ctx.clocks.steady_ms))
    }

    /// As in [`sennit_wire::ReplicaReport`].
    pub fn untimed_through(&self, ctx: &NodeContext) -> Epoch {
        let tip = ctx.tip(self.lane);
        if tip.position.generation == self.member_in { self.joined_after } else { tip.newest_entry }
    }

    fn time_commit(&mut self, ctx: &NodeContext, record: &StreamState) {
        self.commit_times.record(&StreamState { wall_ms: ctx.clocks.steady_ms, ..*record });
        let generation = record.position.generation;
        if generation != self.member_in
            && let Some(placement) = ctx.map.placement(self.lane)
            && placement.includes(ctx.setup.me)
            && placement.generation() <= generation
        {
            if generation.0 != self.member_in.0 + 1 {
                self.joined_after = record.newest_entry;
            }
            self.member_in = generation;
        }
    }

    /// Moves the tip along the tail as far as `through`, and applies each record's changes to the lane's state.
    pub fn commit(&mut self, ctx: &mut NodeContext, through: Index) {
        let (key_clock_ms, succession) = (self.state.keys.clock_ms(), self.state.successions.newest());
        let known = (self.state.splits.len(), ctx.tip(self.lane).fence);
        while let Some(record) = ctx.store.commit_next(self.lane, through) {
            let (lane, position) = (self.lane, record.position());
            assert!(position.index <= through, "R5: lane {lane} committed {position:?}, beyond {through}");
            assert_eq!(ctx.tip(lane).position, position, "R7: lane {lane}: its tip after a commit");
            self.state.apply_record(&record, &ctx.setup.tuning).expect("a head writes only valid changes");
            self.recent.push(&record);
            self.time_commit(ctx, record.stream_state());
            self.apply_trims(ctx);
        }
        ctx.known.may_have_new_splits |= (self.state.splits.len(), ctx.tip(self.lane).fence) != known;
        self.orphans.retain(|it| it.position() > ctx.tip(self.lane).position);
        if self.state.successions.newest() != succession
            && self.has_lost_copy(ctx, &AdmittedHistories::default())
        {
            self.diverge(ctx);
        }
        // Runs come and go only as the key clock advances.
        if self.state.keys.clock_ms() != key_clock_ms {
            self.store_key_runs(&mut ctx.store);
        }
    }

    /// Gives the store the runs of keys that the state now names. A checkpoint relies on that.
    pub fn store_key_runs(&self, store: &mut Store) {
        let bodies = self.state.keys.bodies().map(|(name, body)| (name.0, body.clone()));
        store.set_attachments(self.lane, bodies);
    }

    /// Whether this replica has every key that the lane remembers.
    pub fn has_all_keys(&self) -> bool {
        self.fetcher.is_done(&self.state.keys)
    }

    /// Fetches the runs of keys that a member lacks, and frees those that a former member has outlived.
    pub fn tick_keys(&mut self, ctx: &mut NodeContext, generation: Generation) {
        if self.fetcher.is_obsolete(ctx, self.lane) && self.state.keys.bodies().next().is_some() {
            reached!("a former member let go of its keys");
            tracing::info!(lane = %self.lane, "dropped the idempotency keys of a lane that has moved");
            self.state.keys.drop_bodies();
            self.store_key_runs(&mut ctx.store);
        }
        if let Some((node, name)) = self.fetcher.tick(ctx, self.lane, &self.state.keys) {
            self.send(ctx, node, generation, ReplicationMessage::KeyRunRequest(name));
        }
    }

    pub fn send_key_run(&self, ctx: &mut NodeContext, to: NodeId, generation: Generation, name: RunName) {
        let body = self.state.keys.bodies().find(|(held, _)| *held == name).map(|(_, body)| body.clone());
        self.send(ctx, to, generation, ReplicationMessage::KeyRun { name, body });
    }

    pub fn handle_key_run(&mut self, store: &mut Store, name: RunName, body: Option<Bytes>) {
        let was_useful = body.is_some_and(|body| self.state.keys.supply(name, body));
        self.fetcher.handle_answer(was_useful);
        if was_useful {
            reached!("a replica fetched a run of keys");
            self.store_key_runs(store);
            if self.state.keys.missing_runs().next().is_none() {
                tracing::info!(lane = %self.lane, keys = self.state.keys.len(), "fetched all idempotency keys");
            }
        }
    }

    /// Tells the store what is trimmed, and what is in the bucket unless a member has said more of that.
    pub fn apply_trims(&self, ctx: &mut NodeContext) {
        apply_trims(&mut ctx.store, self.lane, &self.state.retention.trims);
        apply_cutoffs(&mut ctx.store, self.lane, &self.state.retention.cutoffs, &self.state.retention.holds);
        if !self.state.archives.is_empty() && self.verified_log(ctx).1 == ctx.tip(self.lane).position {
            apply_archives(ctx, self.lane, &self.state.archives);
        }
    }

    /// R1: stages the records beyond damage that now fit, because another replica's log has bridged it.
    pub fn rejoin_orphans(&mut self, ctx: &mut NodeContext) {
        for record in std::mem::take(&mut self.orphans) {
            if record.position() > ctx.store.last(self.lane) {
                let has_fitted = ctx.store.stage(record.clone());
                self.orphans.extend((!has_fitted).then_some(record));
            }
        }
    }

    /// Commits as much of the tail as another replica's committed generation history confirms.
    pub fn commit_confirmed(
        &mut self,
        ctx: &mut NodeContext,
        generation_history: &GenerationHistory,
        committed: Index,
    ) {
        let confirmed = ctx.store.tail(self.lane).map(Record::position).take_while(|position| {
            position.index <= committed
                && generation_history.generation_at(position.index) == Some(position.generation)
        });
        if let Some(last) = confirmed.last() {
            self.commit(ctx, last.index);
        }
    }

    /// Whether the tail is from a generation that the lane no longer remembers, so that its fate cannot be learned.
    pub fn has_forgotten_tail(&self, store: &Store) -> bool {
        let first = store.tail(self.lane).next();
        first.zip(self.verified.as_ref()).is_some_and(|(it, (generation_history, _))| {
            generation_history.generation_at(it.index()).is_none()
        })
    }

    /// Commits what it can of the tail, and drops the rest if a later generation has passed it over.
    fn end_tail(&mut self, ctx: &mut NodeContext, generation_history: &GenerationHistory, tip: Position) {
        self.commit_confirmed(ctx, generation_history, tip.index);
        let is_replaced = |first: &Record| generation_history.contradicts(first.position());
        if ctx.store.last(self.lane).generation < tip.generation
            && ctx.store.tail(self.lane).next().is_some_and(is_replaced)
        {
            reached!("a former member dropped a tail that was never committed");
            ctx.store.drop_tail(self.lane);
        }
    }

    pub fn status(&self, ctx: &NodeContext) -> LogStatus {
        let committed = ctx.tip(self.lane).position.index;
        let commit_seen = self.commit_seen.max(committed);

        LogStatus {
            boot_id: ctx.setup.me.boot_id,
            boots: ctx.known.remembered.boots.clone(),
            last: ctx.store.last(self.lane),
            committed,
            commit_seen,
            heard: ctx.known.remembered.commits.get(&self.lane).copied().unwrap_or_default(),
        }
    }

    pub fn send_catch_up(
        &mut self,
        ctx: &mut NodeContext,
        to: NodeId,
        generation: Generation,
        theirs: &LogStatus,
    ) {
        let tip = *ctx.tip(self.lane);
        let tail = || ctx.store.tail(self.lane);
        // Logs that share a record share all before it.
        let shared = tail().position(|record| record.position() == theirs.last).map(|place| place + 1);
        let has_tip = shared.is_some()
            || theirs.committed >= tip.position.index
            || (theirs.last.generation == tip.position.generation && theirs.last >= tip.position);
        let changes = Vec::from_iter(self.recent.after(theirs.committed).filter(|_| !has_tip).cloned());
        let needs_state = !has_tip && changes.is_empty();
        if needs_state && let Some(offer) = self.parts.repeat_offer(to, Subject::CatchUp, generation) {
            return self.send(ctx, to, generation, offer);
        }
        let mut catch_up = CatchUp {
            generation_history: self.state.generation_history.clone(),
            tip,
            state: needs_state.then(|| self.state.to_versioned_rope(ctx.store.version())),
            changes,
            tail: tail().skip(shared.unwrap_or(0)).cloned().collect(),
            admitted: self.admitted_histories(ctx),
            is_for_outsider: ctx
                .map
                .placement(self.lane)
                .is_some_and(|it| it.generation() == generation && !it.has_node(to)),
        };
        if catch_up.is_for_outsider {
            prefetch::shorten(&mut catch_up);
        }
        let message = self.parts.begin(
            ctx,
            to,
            Subject::CatchUp,
            generation,
            ReplicationMessage::CatchUp(Box::new(catch_up)),
        );
        self.send(ctx, to, generation, message);
    }

    /// Only records that the sender's log replaces are dropped, and those were never committed.
    pub fn accept(&mut self, ctx: &mut NodeContext, catch_up: CatchUp) {
        let CatchUp { generation_history, tip, state, mut changes, tail, admitted, .. } = catch_up;
        let mine = ctx.tip(self.lane).position;
        let replaced = |record: &Record| record.index() == mine.index && record.position() != mine;
        if (mine.index <= tip.position.index && generation_history.contradicts(mine))
            || tail.iter().any(replaced)
            || self.has_lost_copy(ctx, &admitted)
        {
            return self.diverge(ctx);
        }
        self.commit_confirmed(ctx, &generation_history, tip.position.index);
        if ctx.tip(self.lane).position.index < tip.position.index {
            let (next, given_bytes) = (ctx.tip(self.lane).position.index + 1, ctx.store.given_bytes());
            changes.retain(|record| record.index() >= next);
            if changes.first().is_some_and(|first| first.index() == next) {
                reached!("a replica caught up by changes alone");
                for record in &changes {
                    self.state
                        .apply_record(record, &ctx.setup.tuning)
                        .expect("a head writes only valid changes");
                    self.recent.push(record);
                }
                ctx.store.install_changes(self.lane, changes);
            } else {
                let Some(state) = state.map(Rope::into_bytes) else { return };
                let Ok(mut decoded) = LaneState::from_versioned_bytes(state.clone()) else { return };
                reached!("a replica leapt to another's state");
                decoded.keys.share_bodies(&self.state.keys);
                (self.state, self.recent) = (decoded, RecentChanges::new(state.len()));
                ctx.store.install(self.lane, tip, state);
            }
            self.store_key_runs(&mut ctx.store);
            (ctx.known.ranges.is_stale, ctx.known.may_have_new_splits) = (true, true);
            replace_cutoffs(ctx, self.lane, &self.state.retention.cutoffs, &self.state.retention.holds);
            self.heard_expired = Default::default();
            self.apply_trims(ctx);
            ctx.health.state_writes.record(ctx.now, &ctx.store, ctx.store.given_bytes() - given_bytes);
        }
        for record in tail {
            ctx.store.stage(record);
        }
        let committed = ctx.tip(self.lane).position.index;
        assert!(committed >= mine.index, "R7: lane {}: a catch-up undid a commit", self.lane);
        assert!(committed >= tip.position.index, "R1: lane {}: a catch-up left a gap", self.lane);
    }
}

impl ClockUpdate {
    /// A clock update for a lane that is thought to have `count` admissions.
    pub fn since(ctx: &NodeContext, log: &Log, count: u64) -> Self {
        let Admissions { count: mine, recent } = &log.state.admissions;
        let known = recent.len().saturating_sub(mine.saturating_sub(count) as usize);
        Self {
            clock: ctx.tip(log.lane).clock,
            position: ctx.tip(log.lane).position,
            fence: ctx.tip(log.lane).fence,
            count: *mine,
            latest: recent.range(known..).copied().collect(),
            split_count: log.state.splits.len() as u32,
            splits: Splits::default(),
        }
    }
}
