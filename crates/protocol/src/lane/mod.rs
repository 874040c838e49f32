//! One node's part in one lane: its replica of the lane's log, and the role that it plays.
//!
//! ```text
//!            named head              knows it has every committed record
//!  Idle ───────────────▶ Recovering ────────────────────────────────────▶ Head
//!    │ named follower
//!    └─────────────────▶ Follower             any role ── sealed ──▶ Idle
//! ```

mod entry_times;
mod follower;
mod keys;
mod lineage;
mod log;
mod recovery;
mod state;
mod tags;
mod writers;

use std::time::Duration;

use bytes::Bytes;
use sennit_storage::{OpenError, RecoveredLane};
use sennit_wire::{
    Append, Generation, Index, Lane, Links, NodeId, Origin, Position, ReadAnswer, Record, ReplicaReport,
    Stream, Time, Wire,
};

use self::follower::Follower;
use self::keys::RunName;
pub(crate) use self::keys::{Aging, KeyClaim, KeyTable};
pub(crate) use self::lineage::Lineage;
pub(crate) use self::log::{CommitInfo, Log, Sealed, Transfer};
use self::recovery::Recovery;
pub(crate) use self::state::{Change, State};
pub(crate) use self::tags::{TagChange, TagIndex, TagLocks, TagLog};
pub(crate) use self::writers::{Known, Name, Settlement};
use crate::control::LaneNews;
use crate::control::Placement;
use crate::head::Head;
use crate::history::RangeMap;
use crate::host::Host;
use crate::retention::{self, RESEND_INTERVAL, RetentionMessage};
use crate::rollback::Comparison;

/// How often a node outside the lane repeats a question about it.
const COMMIT_QUERY_INTERVAL: Duration = Duration::from_millis(100);

/// Between the replicas of one lane. A replica ignores generations older than its own.
#[derive(Clone, Debug, Wire)]
pub struct ReplicaMessage {
    pub generation: Generation,
    pub kind: Kind,
}

#[derive(Clone, Debug, Wire)]
pub enum Kind {
    /// From a head: take no further part in older generations, and say where your log ends.
    Seal,
    Sealed(Sealed),
    /// From a recovering head whose log is not the best, or a node that is to repair history: send me what I lack.
    Fetch(Sealed),
    /// From a head to a follower that stands still: by now you should have all of this.
    Nudge(Nudge),
    /// From a follower that has just joined, or that was nudged and has less: send me what I lack.
    Lacking {
        log: Sealed,
        transfers: u32,
    },
    Transfer(Box<Transfer>),
    Replicate(Replicate),
    /// From a head with no record to send: the log is committed through this index.
    Commit(Index),
    Synced(Synced),
    /// To the head: the newest epoch of each origin that this follower has wholly on disk.
    Copied(Box<Links>),
    /// From a node outside the lane that holds some of its records: what is committed, and what is trimmed?
    CommitQuery,
    CommitInfo(Box<CommitInfo>),
    /// From a member that lacks a run of the lane's idempotency keys, to any node.
    KeyRunRequest(RunName),
    KeyRun {
        name: RunName,
        /// None if the sender lacks it too.
        body: Option<Bytes>,
    },
    Retention(RetentionMessage),
}

/// It travels behind what it asks about, so a follower that is only slow lacks nothing by then.
#[derive(Clone, Copy, Debug, Wire)]
pub(crate) struct Nudge {
    pub newest: Index,
    /// How many transfers the follower has been sent, to be echoed. An answer from before the last
    /// one is out of date.
    pub transfers: u32,
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct Replicate {
    pub record: Option<Record>,
    pub committed: Index,
    /// The head's newest barrier, to be echoed.
    pub barrier: u64,
    /// How many more followers it is to be passed on to.
    pub hops: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Synced {
    pub index: Index,
    pub barrier: u64,
    pub disk_full: bool,
    /// It wants to hear of each commit at once.
    pub has_readers: bool,
}

#[derive(Debug)]
enum Role {
    Idle,
    Follower(Follower),
    Recovering(Recovery),
    Head(Box<Head>),
}

#[derive(Debug)]
pub(crate) struct Replica {
    log: Log,
    /// The newest generation heard of. It need not be on disk, because a restarted process is a
    /// member of no earlier generation.
    generation: Generation,
    role: Role,
    /// It has seen its generation commit, and has been a member ever since.
    caught_up: bool,
    /// It has stopped being the head, and has dropped requests that clients are waiting on.
    deposed: bool,
    commit_query_at: Time,
}

impl Replica {
    pub fn new(lane: Lane, recovered: Option<RecoveredLane>, host: &mut Host) -> Result<Self, OpenError> {
        let log = Log::recover(lane, recovered, host).map_err(|_| OpenError::State(lane))?;
        log.store_key_runs(host);
        let (generation, commit_query_at) = (Generation(0), host.now);
        Ok(Self { log, generation, role: Role::Idle, caught_up: false, deposed: false, commit_query_at })
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    /// The records that are waiting for an earlier one, whose contents `Debug` leaves out.
    #[cfg(test)]
    pub fn early_records(&self) -> Vec<Record> {
        if let Role::Follower(it) = &self.role { it.early.values().cloned().collect() } else { Vec::new() }
    }

    pub fn serves_reads(&self) -> bool {
        self.caught_up && !self.log.has_diverged()
    }

    /// H1: whether its records are known to be the lane's, as of the last generation known to have committed.
    /// It may then give out what it knows to be committed, even while the lane is not serving.
    pub fn is_verified(&self, host: &Host) -> bool {
        let (generation, birth) = (self.log.verified_generation(host), self.log.state.birth.0);
        let is_current = |placement: &Placement| generation > Generation(0) && generation >= placement.active;
        !self.log.has_diverged()
            && (birth == 0 || birth == host.birth())
            && (self.caught_up || host.map.placement(self.log.lane).is_some_and(is_current))
    }

    /// Turns a reader away unless the last record that it was sent is in this log, or is sure to be.
    /// After a rollback it would otherwise go on from the same index in another history.
    pub fn refuse_reader(&self, host: &Host, seen: Position) -> Option<ReadAnswer> {
        let ((lineage, tip), is_active) = (self.log.verified_log(host), self.is_active(host));
        // Outside the lane, this node serves only old records, so a reader may have seen any later one.
        let is_outside = host.is_outside(self.log.lane);
        match Comparison::of(seen, lineage, tip) {
            Comparison::Prefix if is_active || is_outside || seen.index <= tip.index => None,
            Comparison::Diverged if is_active => Some(ReadAnswer::RolledBack),
            _ => Some(ReadAnswer::Elsewhere),
        }
    }

    /// Whether the client that sent an append has yet to check its history against this generation's.
    pub fn is_news_to(&self, append: &Append) -> bool {
        append.incarnation != 0 && append.incarnation != self.generation.incarnation()
    }

    pub fn take_deposed(&mut self) -> bool {
        std::mem::take(&mut self.deposed)
    }

    pub fn as_head(&self) -> Option<&Head> {
        if let Role::Head(head) = &self.role { Some(head) } else { None }
    }

    pub fn head(&mut self) -> Option<(&mut Head, &mut Log)> {
        match &mut self.role {
            Role::Head(head) => Some((head, &mut self.log)),
            _ => None,
        }
    }

    /// Takes up the role that the host's new map gives it.
    pub fn follow_map(&mut self, host: &mut Host) {
        let Some(placement) = host.map.placement(self.log.lane).cloned() else { return };
        let generation = placement.generation();
        self.seal(generation);
        if !placement.includes(host.me) {
            self.caught_up = false;
        } else if generation == self.generation && matches!(self.role, Role::Idle) {
            self.role = if placement.head() == host.me {
                Role::Recovering(Recovery::begin(host, &self.log, placement))
            } else {
                Role::Follower(Follower::join(host, &self.log, &placement))
            };
        }
    }

    fn seal(&mut self, generation: Generation) {
        if generation > self.generation {
            if matches!(self.role, Role::Head(_)) {
                reached!("a head was deposed");
                self.deposed = true;
            }
            (self.generation, self.role) = (generation, Role::Idle);
        }
    }

    pub fn handle(&mut self, host: &mut Host, from: NodeId, message: ReplicaMessage) {
        let ReplicaMessage { generation, kind } = message;
        self.seal(generation);
        if generation < self.generation {
            reached!("a message from an old generation was refused");
            return;
        }
        let is_verified = matches!(kind, Kind::CommitQuery) && self.is_verified(host);
        let log = &mut self.log;
        match (kind, &mut self.role) {
            (Kind::Seal, _) => log.tell(host, from, generation, Kind::Sealed(log.sealed(host))),
            (Kind::Fetch(theirs), _) => log.send_transfer(host, from, generation, &theirs),
            (Kind::Sealed(theirs), Role::Recovering(recovery)) => recovery.hear(host, from, theirs),
            (Kind::Nudge(nudge), Role::Follower(follower)) => follower.hear_nudge(host, log, nudge),
            (Kind::Lacking { log: theirs, .. }, Role::Recovering(recovery)) => {
                recovery.hear_joined(host, from, theirs)
            }
            (Kind::Lacking { log: theirs, transfers }, Role::Head(head)) => {
                head.catch_up(host, log, from, &theirs, transfers)
            }
            (Kind::Transfer(transfer), Role::Recovering(_)) => log.accept(host, *transfer),
            (Kind::Transfer(transfer), Role::Follower(follower)) => follower.accept(host, log, *transfer),
            (Kind::Replicate(replicate), Role::Follower(follower)) => {
                follower.replicate(host, log, replicate)
            }
            (Kind::Commit(index), Role::Follower(follower)) => follower.commit(host, log, index),
            (Kind::Synced(synced), Role::Head(head)) => head.hear_synced(host, from, synced),
            (Kind::Copied(closed), Role::Head(head)) => head.hear_copied(host, from, &closed),
            (Kind::Transfer(transfer), Role::Idle) => log.accept_for_repair(host, *transfer),
            (Kind::CommitQuery, _) if is_verified => {
                log.tell(host, from, generation, Kind::CommitInfo(Box::new(log.commit_info(host))))
            }
            (Kind::CommitInfo(info), Role::Idle) => log.handle_commit_info(host, *info),
            (Kind::KeyRunRequest(name), _) => log.send_key_run(host, from, generation, name),
            (Kind::KeyRun { name, body }, _) => log.handle_key_run(host, name, body),
            (Kind::Retention(message), _) => self.handle_retention(host, from, message),
            _ => {}
        }
    }

    fn handle_retention(&mut self, host: &mut Host, from: NodeId, message: RetentionMessage) {
        let (log, generation, is_verified) = (&self.log, self.generation, self.is_verified(host));
        let reply = match (message, &mut self.role) {
            (RetentionMessage::QueryHoldings, _) => {
                RetentionMessage::Holdings(retention::holdings(host, log.lane))
            }
            (RetentionMessage::Survey(request), Role::Idle)
                if request.trimmed > log.trimmed_through(request.origin) =>
            {
                return log.tell(host, from, generation, Kind::CommitQuery);
            }
            // The head asks again and again, so each request is answered with the result of the one before.
            (RetentionMessage::Survey(request), Role::Idle | Role::Follower(_)) if is_verified => {
                request.begin(host, log);
                let Some(trim) = host.store.take_survey(Stream { lane: log.lane, origin: request.origin })
                else {
                    return;
                };
                reached!("a holder worked out a trim for a head that lacked history");
                RetentionMessage::Surveyed(request.origin, Box::new(trim))
            }
            (RetentionMessage::QuerySizes { origin, first, last }, _) if is_verified => {
                RetentionMessage::Sizes(
                    origin,
                    retention::measure(host, Stream { lane: log.lane, origin }, first..=last),
                )
            }
            // A former member may have records that the lane was overruled to go on without.
            (RetentionMessage::Surveyed(origin, trim), _)
                if origin == host.origin
                    && Comparison::of(
                        trim.through.position,
                        &log.state.lineage,
                        host.tip(log.lane).position,
                    ) != Comparison::Prefix =>
            {
                return;
            }
            (message, Role::Head(head)) => return head.handle_retention(host, from, message),
            _ => return,
        };
        log.tell(host, from, generation, Kind::Retention(reply));
    }

    pub fn tick_retention(&mut self, host: &mut Host) {
        let is_undecided = self.is_active(host) && retention::undo_uncommitted_trims(host, &self.log);
        match (&mut self.role, host.map.placement(self.log.lane).map(Placement::head)) {
            (Role::Head(head), _) => head.tick_retention(host, &self.log),
            (Role::Follower(_), Some(head)) if is_undecided && host.is_beat(RESEND_INTERVAL) => {
                let holdings = RetentionMessage::Holdings(retention::holdings(host, self.log.lane));
                self.log.tell(host, head.node, self.generation, Kind::Retention(holdings));
            }
            _ => {}
        }
    }

    /// Takes a member's word for what is committed, so that a former member can hand on the end of
    /// its log.
    pub fn settle(&mut self, host: &mut Host, lineage: &Lineage, committed: Index) {
        if matches!(self.role, Role::Idle) {
            self.log.settle(host, lineage, committed);
        }
    }

    /// Acts on what the last burst of inputs made possible. `copied` is what this replica has on
    /// disk of each remote stream.
    pub fn advance(&mut self, host: &mut Host, copied: &Links) {
        if let Role::Recovering(recovery) = &mut self.role
            && let Some(head) = recovery.advance(host, &self.log)
        {
            self.role = Role::Head(Box::new(head));
        }
        match &mut self.role {
            Role::Idle | Role::Recovering(_) => return,
            Role::Follower(follower) => follower.advance(host, &self.log, copied),
            Role::Head(head) => head.advance(host, &mut self.log, copied),
        }
        if !self.caught_up && self.is_active(host) {
            (self.caught_up, host.ranges.is_stale) = (true, true);
        }
    }

    pub fn tick(&mut self, host: &mut Host) {
        self.log.tick_keys(host, self.generation);
        match &mut self.role {
            Role::Idle => self.query_commits(host),
            Role::Follower(_) => {}
            Role::Recovering(recovery) => recovery.tick(host, &self.log),
            Role::Head(head) => head.tick(host, &self.log),
        }
    }

    /// Asks a member about the lane, if the lane has got beyond what this node has verified, trimmed or archived.
    ///
    /// That settles a former member's tail too. Every checkpoint repeats a tail, and retention cannot touch it.
    /// Yet it may not just be dropped, since it may be the only copy of some committed records.
    fn query_commits(&mut self, host: &mut Host) {
        let (log, lane) = (&self.log, self.log.lane);
        let Some(placement) = host.map.placement(lane).filter(|_| host.now >= self.commit_query_at) else {
            return;
        };
        let streams = || host.cluster.origins().map(|origin| Stream { lane, origin });
        let tail_end =
            host.store.tail(lane).next_back().map(Record::position).filter(|_| !log.has_forgotten_tail(host));
        let is_behind = |stream: Stream| {
            host.store.held_bytes(stream) > 0
                && (log.verified_generation(host) < placement.active
                    || log.trimmed_through(stream.origin) < RangeMap::trimmed(host, stream)
                    || host.store.archived(stream) < RangeMap::archived(host, stream)
                    || RangeMap::has_newer_cutoffs(host, stream))
        };
        if !log.has_diverged()
            && (tail_end.is_some_and(|last| last.generation < placement.active) || streams().any(is_behind))
        {
            let members = &placement.roster.members;
            let member = members[host.random.usize(..members.len())].node;
            self.commit_query_at = host.now + COMMIT_QUERY_INTERVAL;
            log.tell(host, member, self.generation, Kind::CommitQuery);
        }
    }

    /// Asks for the lane's state, which says what is committed and what is admitted.
    pub fn request_state(&self, host: &mut Host) {
        let placement =
            host.map.placement(self.log.lane).filter(|it| it.is_active() && !it.has_node(host.me.node));
        if let Some(member) = placement.and_then(|placement| placement.nodes().last()) {
            self.log.tell(host, member, self.generation, Kind::Fetch(self.log.sealed(host)));
        }
    }

    /// Whether it knows that its generation has committed a record.
    pub fn is_active(&self, host: &Host) -> bool {
        !matches!(self.role, Role::Idle) && host.tip(self.log.lane).position.generation == self.generation
    }

    /// What the controller should know. `whole` says that it is no learner.
    pub fn news(&self, host: &Host, whole: bool) -> LaneNews {
        let lane = self.log.lane;
        let is_named_head = host.map.placement(lane).is_some_and(|placement| placement.head() == host.me);
        let laggards = match &self.role {
            Role::Head(head) => head.laggards(host),
            // If the map of the generation that sealed it was lost, nothing else would move the lane on.
            Role::Idle if is_named_head => vec![host.me.node],
            _ => Vec::new(),
        };
        let received_bytes =
            host.cluster.origins().map(|origin| host.store.grown_bytes(Stream { lane, origin })).sum();
        let sent_bytes = host.sent_bytes[usize::from(lane.0)];
        let (tip, remote_copies) = (host.tip(lane).position, self.compare_remote_copies(host).collect());
        let is_crowded = self.as_head().is_some_and(|head| head.is_crowded(host));
        LaneNews { lane, tip, received_bytes, sent_bytes, whole, laggards, is_crowded, remote_copies }
    }

    /// Only a serving member compares. Another's log may be one that the lane went on without.
    pub fn compare_remote_copies(&self, host: &Host) -> impl Iterator<Item = (Origin, Comparison)> {
        let (lineage, tip) = (&self.log.state.lineage, host.tip(self.log.lane).position);
        let ends = host.remote_copies.of_lane(self.log.lane).filter(|_| self.is_active(host));
        ends.map(move |(region, end)| (region, Comparison::of(end, lineage, tip)))
    }

    /// Names the other members, since an operator must know whom to bring back.
    fn why_idle(&self, host: &Host) -> String {
        let members =
            host.map.placement(self.log.lane).into_iter().flat_map(|placement| placement.roster.nodes());
        let others = members
            .filter(|node| *node != host.me.node)
            .map(|node| format!("{} and ", host.map.name_of(node)));
        format!(
            "{} has restarted, and needs {}a controller",
            host.map.name_of(host.me.node),
            others.collect::<String>()
        )
    }

    pub fn report(&self, host: &Host) -> ReplicaReport {
        let waiting = match &self.role {
            _ if self.is_active(host) => self.as_head().and_then(|head| head.stall(host)),
            _ if self.log.has_diverged() => {
                Some("its disk holds records that the lane has gone on without; wipe it".into())
            }
            Role::Idle => Some(self.why_idle(host)),
            Role::Recovering(recovery) => Some(recovery.obstacle(host, &self.log)),
            Role::Follower(_) | Role::Head(_) => Some("not every member has joined yet".into()),
        };
        ReplicaReport {
            lane: self.log.lane,
            generation: self.generation,
            head: matches!(self.role, Role::Head(_) | Role::Recovering(_)),
            waiting,
            tip: *host.tip(self.log.lane),
            trimmed: self.log.state.retention.0.trimmed(),
            slots: if let Role::Head(head) = &self.role { head.slot_reports(host) } else { Vec::new() },
            keys: self.log.state.keys.len(),
            key_capacity: host.key_capacity(),
            ..ReplicaReport::default()
        }
    }
}
