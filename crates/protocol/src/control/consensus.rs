//! The only module that knows `raft-rs`. It agrees on one map after another, in memory.
//!
//! A member's Raft id is its boot id. A restarted process is a new member that has never voted, so
//! Raft's rule that a member must not forget holds without a disk.
//!
//! See journal/84.

use std::cmp::Reverse;
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{self, ConfChange, ConfChangeType, ConfState, EntryType, MessageType};
use raft::storage::MemStorage;
use raft::{GetEntriesContext, RaftState, RawNode, SnapshotStatus, StateRole, Storage};
use sennit_wire::{BootId, NodeId, Wire};

use crate::messages::{RaftEntry, RaftMessage};
use crate::state::{ClusterMap, Member};
use crate::timeouts::TICK;

const HEARTBEAT_TICKS: usize = 5;

/// Members time out one after another, so that votes are not split.
const STAGGER_TICKS: usize = 2;
const RANKS: usize = 16;
const KEPT_ENTRIES: u64 = 32;

/// The kinds of message that may come from the network, by their place in this list.
const KINDS: [MessageType; 10] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgSnapshot,
    MessageType::MsgTimeoutNow,
];

/// The log, and the map that its applied part comes to.
#[derive(Default)]
struct RaftStorage {
    log: MemStorage,
    map: ClusterMap,
    /// The same as the leader encoded it, for snapshots.
    encoded_map: Bytes,
    applied: u64,
}

pub(super) struct Consensus {
    raft: RawNode<RaftStorage>,
    election_ticks: usize,
    /// The fraction of a tick that is yet to be taken off the election's clock.
    excused_ticks: f64,
    /// The last term in which it tried to give up the lead.
    transferred_in: u64,
    /// Where to answer the member that was last heard, who may not be in the map yet.
    last_sender: Option<Member>,
    /// The index of the map that this member has proposed, while it waits.
    proposed: u64,
}

impl Consensus {
    /// A member that knows nothing, and waits for a snapshot from the leader.
    pub fn join(boot_id: BootId, failure_timeout: Duration) -> Self {
        Self::new(boot_id, failure_timeout, RaftStorage::default())
    }

    /// The only member of a new controller.
    pub fn found(boot_id: BootId, failure_timeout: Duration, map: ClusterMap, version: u32) -> Self {
        let (log, encoded_map) = (MemStorage::new(), map.to_versioned_bytes(version));
        log.wl()
            .apply_snapshot(snapshot(1, 1, &map, encoded_map.clone()))
            .expect("an empty log takes any snapshot");
        let mut consensus =
            Self::new(boot_id, failure_timeout, RaftStorage { log, map, encoded_map, applied: 1 });
        consensus.raft.campaign().expect("a sole member can campaign");
        consensus
    }

    fn new(boot_id: BootId, failure_timeout: Duration, memory: RaftStorage) -> Self {
        let election_ticks =
            (failure_timeout.div_duration_f64(TICK) as usize * 3 / 4).max(2 * HEARTBEAT_TICKS);
        let config = raft::Config {
            id: boot_id.0,
            election_tick: election_ticks,
            heartbeat_tick: HEARTBEAT_TICKS,
            min_election_tick: election_ticks,
            max_election_tick: election_ticks + RANKS * STAGGER_TICKS,
            check_quorum: true,
            pre_vote: true,
            applied: memory.applied,
            max_size_per_msg: 1 << 20,
            ..raft::Config::default()
        };
        let silence = slog::Logger::root(slog::Discard, slog::o!());
        let raft = RawNode::new(&config, memory, &silence).expect("the configuration is valid");
        Self { raft, election_ticks, excused_ticks: 0.0, last_sender: None, proposed: 0, transferred_in: 0 }
    }

    /// The newest map that is known to be agreed.
    pub fn map(&self) -> &ClusterMap {
        &self.raft.store().map
    }

    pub fn is_leader(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    /// Whether it leads, and its map is the last word.
    pub fn can_propose(&self) -> bool {
        self.is_leader()
            && self.raft.raft.lead_transferee.is_none()
            && self.raft.store().applied >= self.raft.raft.raft_log.last_index().max(self.proposed)
    }

    /// The new map may add or remove one controller.
    pub fn propose(&mut self, map: &ClusterMap, version: u32) {
        let (old, new) = (&self.map().controllers, &map.controllers);
        let changes = old.iter().chain(new).filter(|it| old.contains(it) != new.contains(it)).count();
        assert!(changes <= 1, "C5: the controller's members went from {old:?} to {new:?} in one step");
        assert!(self.can_propose(), "C2: a map was planned from one that may not be the last");
        let context = map.to_versioned_bytes(version).to_vec();
        let proposal = match change_of_members(self.map(), map) {
            Some(change) => self.raft.propose_conf_change(context, change),
            None => self.raft.propose(context, Vec::new()),
        };
        if proposal.is_ok() {
            self.proposed = self.raft.raft.raft_log.last_index();
        }
    }

    /// Asks the least busy member that is up to date, and not set aside, to take the lead. It tries once in each term,
    /// and returns whether it did.
    pub fn transfer_lead(&mut self, traffic: impl Fn(NodeId) -> u64) -> bool {
        let raft = &self.raft.raft;
        let is_level =
            |id: &u64| raft.prs().get(*id).is_some_and(|it| it.matched == raft.raft_log.last_index());
        let others = self.map().controllers.iter().filter(|it| !self.map().set_aside.contains(&it.node));
        let heir = others
            .filter(|it| it.boot_id.0 != raft.id && is_level(&it.boot_id.0))
            .min_by_key(|it| traffic(it.node))
            .map(|it| it.boot_id.0);
        let Some(heir) = heir.filter(|_| self.transferred_in < raft.term) else { return false };
        self.transferred_in = raft.term;
        self.raft.transfer_leader(heir);
        true
    }

    /// The election timeout lasts `stretch` times as long. Heartbeats are as frequent as ever.
    pub fn tick(&mut self, stretch: f64) {
        self.excused_ticks += 1.0 - 1.0 / stretch;
        if self.excused_ticks >= 1.0 {
            self.excused_ticks -= 1.0;
            self.raft.raft.election_elapsed = self.raft.raft.election_elapsed.saturating_sub(1);
        }
        // Raft would draw this at random, which a simulation could not repeat.
        let others =
            self.map().controllers.iter().filter(|member| member.boot_id.0 != self.raft.raft.leader_id);
        let rank = others.take_while(|member| member.boot_id.0 != self.raft.raft.id).count().min(RANKS - 1);
        self.raft.raft.set_randomized_election_timeout(self.election_ticks + rank * STAGGER_TICKS);
        self.raft.tick();
    }

    /// If that node led, lets the election timeout pass at once.
    pub fn handle_down(&mut self, node: NodeId) {
        let leader = Member { node, boot_id: BootId(self.raft.raft.leader_id) };
        if !self.is_leader() && self.map().controllers.contains(&leader) {
            (self.raft.raft.election_elapsed..self.election_ticks).for_each(|_| self.tick(1.0));
        }
    }

    pub fn handle(&mut self, from: NodeId, message: RaftMessage) {
        self.last_sender = Some(Member { node: from, boot_id: message.from });
        if let Some(message) = message.into_raft() {
            self.yield_to_rival(&message);
            // Raft refuses messages from non-members, and nothing more need be done about them.
            let _ = self.raft.step(message);
        }
    }

    /// Two pre-candidates would grant each other's pre-votes and then split the vote, which costs a whole election timeout.
    /// So the one with the shorter log, or else the higher id, withdraws.
    fn yield_to_rival(&mut self, message: &eraftpb::Message) {
        let raft = &mut self.raft.raft;
        if message.msg_type != MessageType::MsgRequestPreVote || raft.state != StateRole::PreCandidate {
            return;
        }
        let own = (raft.term + 1, raft.raft_log.last_term(), raft.raft_log.last_index(), Reverse(raft.id));
        if (message.term, message.log_term, message.index, Reverse(message.from)) > own
            && raft.raft_log.is_up_to_date(message.index, message.log_term)
        {
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
    }

    /// Applies what is agreed, and returns the messages to send.
    pub fn advance(&mut self) -> Vec<(NodeId, RaftMessage)> {
        let mut messages = Vec::new();
        while self.raft.has_ready() {
            let mut ready = self.raft.ready();
            messages.extend(ready.take_messages());
            if !ready.snapshot().is_empty() {
                self.restore(ready.snapshot().clone());
            }
            self.apply(ready.take_committed_entries());
            let log = &self.raft.store().log;
            log.wl().append(ready.entries()).expect("Raft's entries follow its log");
            if let Some(state) = ready.hs() {
                log.wl().set_hardstate(state.clone());
            }
            messages.extend(ready.take_persisted_messages());
            let mut rest = self.raft.advance(ready);
            messages.extend(rest.take_messages());
            self.apply(rest.take_committed_entries());
            self.raft.advance_apply();
        }
        // A member may win an election while its own removal is under way. `raft-rs` would let it
        // go on leading, and drop all that it proposed.
        if self.is_leader() && !self.raft.raft.promotable() {
            reached!("a leader found that it had been unseated");
            self.raft.raft.become_follower(self.raft.raft.term, raft::INVALID_ID);
        }
        if !self.is_leader() {
            self.proposed = 0;
        }
        messages.sort_by_key(|message| message.to);
        messages.into_iter().filter_map(|message| self.address(&message)).collect()
    }

    fn address(&mut self, message: &eraftpb::Message) -> Option<(NodeId, RaftMessage)> {
        if message.get_msg_type() == MessageType::MsgSnapshot {
            // If it is lost, the member's next refusal brings another.
            self.raft.report_snapshot(message.to, SnapshotStatus::Finish);
        }
        let member =
            self.map().controllers.iter().chain(&self.last_sender).find(|it| it.boot_id.0 == message.to)?;
        Some((member.node, RaftMessage::from_raft(message)?))
    }

    fn restore(&mut self, snapshot: eraftpb::Snapshot) {
        let memory = self.raft.mut_store();
        memory.map = ClusterMap::from_versioned_bytes(snapshot.data.clone())
            .expect("the map was checked as it arrived");
        memory.encoded_map = snapshot.data.clone();
        memory.applied = snapshot.get_metadata().index;
        memory.log.wl().apply_snapshot(snapshot).expect("Raft takes only newer snapshots");
    }

    fn apply(&mut self, entries: Vec<eraftpb::Entry>) {
        for entry in entries {
            if let Ok(map) = ClusterMap::from_versioned_bytes(entry.context.clone()) {
                if let Some(change) = change_of_members(self.map(), &map) {
                    self.raft.apply_conf_change(&change).expect("members change one at a time");
                }
                let memory = self.raft.mut_store();
                (memory.map, memory.encoded_map) = (map, entry.context.clone());
            }
            let memory = self.raft.mut_store();
            memory.applied = entry.index;
            memory.log.wl().compact(entry.index.saturating_sub(KEPT_ENTRIES)).expect("old entries can go");
        }
    }
}

fn change_of_members(old: &ClusterMap, new: &ClusterMap) -> Option<ConfChange> {
    let only_in = |one: &ClusterMap, other: &ClusterMap| {
        one.controllers.iter().copied().find(|it| !other.controllers.contains(it))
    };
    let added = only_in(new, old).map(|member| (ConfChangeType::AddNode, member));
    let (change_type, member) =
        added.or(only_in(old, new).map(|member| (ConfChangeType::RemoveNode, member)))?;
    Some(ConfChange { change_type, node_id: member.boot_id.0, ..ConfChange::default() })
}

fn members(map: &ClusterMap) -> ConfState {
    ConfState {
        voters: map.controllers.iter().map(|member| member.boot_id.0).collect(),
        ..ConfState::default()
    }
}

fn snapshot(term: u64, index: u64, map: &ClusterMap, encoded_map: Bytes) -> eraftpb::Snapshot {
    let mut snapshot = eraftpb::Snapshot { data: encoded_map, ..Default::default() };
    let metadata = snapshot.mut_metadata();
    (metadata.term, metadata.index) = (term, index);
    metadata.set_conf_state(members(map));
    snapshot
}

impl Storage for RaftStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        self.log.initial_state()
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        self.log.entries(low, high, max, context)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.log.term(index)
    }

    fn first_index(&self) -> raft::Result<u64> {
        self.log.first_index()
    }

    fn last_index(&self) -> raft::Result<u64> {
        self.log.last_index()
    }

    fn snapshot(&self, _at_least: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        Ok(snapshot(self.log.term(self.applied)?, self.applied, &self.map, self.encoded_map.clone()))
    }
}

impl RaftMessage {
    pub fn is_for(&self, boot_id: BootId) -> bool {
        self.to == boot_id
    }

    fn from_raft(message: &eraftpb::Message) -> Option<Self> {
        let entry = |entry: &eraftpb::Entry| RaftEntry {
            term: entry.term,
            index: entry.index,
            changes_members: entry.entry_type == EntryType::EntryConfChange,
            map: entry.context.clone(),
        };
        let snapshot = message.snapshot.as_ref().map(|snapshot| {
            let metadata = snapshot.get_metadata();
            RaftEntry {
                term: metadata.term,
                index: metadata.index,
                changes_members: false,
                map: snapshot.data.clone(),
            }
        });
        Some(Self {
            kind: KINDS.iter().position(|kind| *kind == message.msg_type)? as u8,
            from: BootId(message.from),
            to: BootId(message.to),
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            reject: message.reject,
            reject_hint: message.reject_hint,
            context: message.context.clone(),
            entries: message.entries.iter().map(entry).collect(),
            snapshot,
        })
    }

    fn into_raft(self) -> Option<eraftpb::Message> {
        let entry = |entry: RaftEntry| eraftpb::Entry {
            term: entry.term,
            index: entry.index,
            entry_type: if entry.changes_members {
                EntryType::EntryConfChange
            } else {
                EntryType::EntryNormal
            },
            context: entry.map,
            ..Default::default()
        };
        let mut message = eraftpb::Message {
            msg_type: *KINDS.get(usize::from(self.kind))?,
            from: self.from.0,
            to: self.to.0,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: self.context,
            entries: self.entries.into_iter().map(entry).collect(),
            ..Default::default()
        };
        if let Some(RaftEntry { term, index, map, .. }) = self.snapshot {
            message.set_snapshot(snapshot(
                term,
                index,
                &ClusterMap::from_versioned_bytes(map.clone()).ok()?,
                map,
            ));
        }
        Some(message)
    }
}

#[cfg(test)]
mod tests {
    use sennit_wire::BASE_VERSION;

    use super::*;

    fn run(group: &mut [Consensus]) {
        for turn in 0..100 * group.len() {
            let from = turn % group.len();
            group[from].tick(1.0);
            for (to, message) in group[from].advance() {
                group[usize::from(to.0)].handle(NodeId(from as u16), message);
            }
        }
    }

    /// BUG-3583.
    #[test]
    fn two_members_that_campaign_at_once_elect_one_of_them_without_another_timeout() {
        let members =
            [0, 1, 2].map(|node| Member { node: NodeId(node), boot_id: BootId(u64::from(node) + 1) });
        let seating = |count| ClusterMap { controllers: members[..count].to_vec(), ..ClusterMap::default() };
        let timeout = Duration::from_millis(400);
        let mut group = members.map(|it| Consensus::join(it.boot_id, timeout));
        group[0] = Consensus::found(members[0].boot_id, timeout, seating(1), BASE_VERSION);
        for count in [2, 3] {
            run(&mut group);
            group[0].propose(&seating(count), BASE_VERSION);
        }
        run(&mut group);
        for survivor in &mut group[1..] {
            while survivor.raft.raft.state == StateRole::Follower {
                survivor.tick(1.0);
            }
        }
        for _ in 0..4 {
            for (from, messages) in [1, 2].map(|from| (NodeId(from), group[usize::from(from)].advance())) {
                messages.into_iter().for_each(|(to, it)| group[usize::from(to.0)].handle(from, it));
            }
        }
        assert!(group[1].is_leader() != group[2].is_leader());
    }

    #[test]
    fn a_leader_that_commits_its_own_removal_makes_way() {
        let [first, second] =
            [0, 1].map(|node| Member { node: NodeId(node), boot_id: BootId(u64::from(node) + 1) });
        let seating =
            |members: &[Member]| ClusterMap { controllers: members.to_vec(), ..ClusterMap::default() };
        let timeout = Duration::from_millis(400);
        let mut group = [
            Consensus::found(first.boot_id, timeout, seating(&[first]), BASE_VERSION),
            Consensus::join(second.boot_id, timeout),
        ];
        for members in [&[first, second][..], &[second]] {
            run(&mut group);
            group[0].propose(&seating(members), BASE_VERSION);
        }
        run(&mut group);
        assert!(!group[0].is_leader() && group[1].can_propose());
    }
}
