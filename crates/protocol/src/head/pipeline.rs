//! The records between the head's pen and their commit, and what each follower has of them.

use std::collections::VecDeque;
use std::time::Duration;

use sennit_storage::Mark;
use sennit_wire::{Generation, Index, Lane, Layout, Links, NodeId, Record, Summary, Time};

use super::{Pen, Reply};
use crate::control::Placement;
use crate::history::RangeMap;
use crate::host::Host;
use crate::lane::{Kind, Log, Nudge, ReplicaMessage, Replicate, Sealed, Synced};
use crate::scheduler::RateWindow;

/// With this many records uncommitted, the draft grows instead of becoming another.
const EAGER_RECORDS: usize = 16;
const MAX_RECORDS: usize = 256;

/// A lane keeps uncommitted about what it commits in this fraction of the failure timeout. Any fixed
/// size would fill some slow link for so long that the follower behind it seemed to have failed.
const WINDOW_FRACTION: u32 = 2;
const MIN_WINDOW_BYTES: usize = 128 << 10;
const MAX_WINDOW_BYTES: usize = 6 << 20;
/// Steps of agreement are taken beyond the window, up to this.
const CHOKED_BYTES: usize = 6 * MAX_WINDOW_BYTES;
/// Once a node's heads have this much uncommitted between them, each keeps to its assured share.
/// More would add to every commit's wait, and nothing to the rate.
const MAX_NODE_BYTES: usize = 6 << 20;
const ASSURED_BYTES: usize = 512 << 10;

/// How long a follower may stand still before the head asks whether it has lost something.
const NUDGE_AFTER: Duration = Duration::from_millis(60);
const KEEP_ALIVE: Duration = Duration::from_millis(500);

/// A lane is reported as not serving once a record, or a follower's answer to keep-alives, is this late.
const STALL_TIMEOUT: Duration = KEEP_ALIVE.saturating_mul(3);

/// Refusals are records too. On a full disk they are written seldom, to make the reserve last.
const FULL_DISK_ROUND: Duration = Duration::from_millis(100);

/// How many failure timeouts a follower may hold up the copying of remote streams. Only staleness
/// is at stake.
const COPY_PATIENCE: u32 = 10;

#[derive(Debug)]
pub(super) struct Pipeline {
    lane: Lane,
    generation: Generation,
    followers: Vec<Peer>,
    in_flight: VecDeque<InFlight>,
    bytes: usize,
    window: RateWindow,
    /// When followers were last sent anything, and when a record.
    last_sent: Time,
    last_record: Time,
    /// The last record that followers were told is committed.
    told: Summary,
    barrier: u64,
    barrier_sent: Time,
    barrier_wanted: bool,
    own_copies: Links,
    /// When every member last had room.
    had_room_at: Time,
}

#[derive(Debug)]
struct InFlight {
    index: Index,
    mark: Mark,
    began: Time,
    bytes: usize,
    /// When some member was first seen to have synced it.
    first_synced: Option<Time>,
    replies: Vec<Reply>,
}

#[derive(Debug)]
struct Peer {
    node: NodeId,
    synced: Synced,
    heard: Time,
    /// What it had synced at the last tick, and how long it may stay there before a nudge.
    stood_at: Index,
    nudge_at: Time,
    transfers: u32,
    /// The last commit that it alone was told of, for its readers.
    told: Index,
    copied: Links,
    /// When its copies last advanced, or were last level with the head's.
    copied_at: Time,
    /// When it last had all the copies that it could get.
    supplied_at: Time,
}

impl Pipeline {
    pub fn new(host: &Host, lane: Lane, placement: &Placement) -> Self {
        let peer = |node| Peer {
            node,
            synced: Synced::default(),
            heard: host.now,
            stood_at: 0,
            nudge_at: host.now + NUDGE_AFTER,
            transfers: 0,
            told: 0,
            copied: Links::default(),
            copied_at: host.now,
            supplied_at: host.now,
        };
        Self {
            lane,
            generation: placement.generation(),
            followers: placement.nodes().skip(1).map(peer).collect(),
            in_flight: VecDeque::new(),
            bytes: 0,
            window: RateWindow::new(host.tuning.failure_timeout / WINDOW_FRACTION),
            last_sent: host.now,
            last_record: host.now,
            told: Summary::default(),
            barrier: 0,
            barrier_sent: host.now,
            barrier_wanted: false,
            own_copies: Links::default(),
            had_room_at: host.now,
        }
    }

    /// Whether the opening record is committed, and with it everything inherited.
    pub fn is_active(&self, host: &Host) -> bool {
        host.tip(self.lane).position.generation == self.generation
    }

    /// Why an append would not be committed now, though the generation is open. It is only for reports: the
    /// controller may have nobody to put in a laggard's place, or may be down.
    pub fn stall(&self, host: &Host) -> Option<String> {
        if let Some(silent) = self.followers.iter().find(|peer| host.now - peer.heard >= STALL_TIMEOUT) {
            return Some(format!("its head does not hear from {}", host.map.name_of(silent.node)));
        }
        let oldest = self.in_flight.front().filter(|oldest| host.now - oldest.began >= STALL_TIMEOUT)?;
        let awaited: Vec<_> = self.awaited(host, oldest).map(|node| host.map.name_of(node)).collect();
        Some(format!("a record has yet to be synced by {}", awaited.join(", ")))
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight.is_empty()
    }

    /// Whether the draft should become a record now.
    pub fn is_ready(&self, host: &Host) -> bool {
        self.in_flight.len() < EAGER_RECORDS
            && (!self.is_disk_full(host) || host.now - self.last_record >= FULL_DISK_ROUND)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn has_room(&self, host: &Host, unsent_bytes: usize) -> bool {
        let share = if host.uncommitted_bytes < MAX_NODE_BYTES { MAX_WINDOW_BYTES } else { ASSURED_BYTES };
        let window_bytes = (self.window.bytes() as usize).clamp(MIN_WINDOW_BYTES, share);
        // A record that is larger than the window must not leave the link idle while it is synced.
        let counted_bytes =
            if self.in_flight.len() == 1 { self.bytes.min(window_bytes / 2) } else { self.bytes };
        counted_bytes + unsent_bytes < window_bytes && !self.is_choked()
    }

    /// Whether it is too full even for what other lanes are waiting on.
    pub fn is_choked(&self) -> bool {
        self.in_flight.len() >= MAX_RECORDS || self.bytes >= CHOKED_BYTES
    }

    pub fn is_disk_full(&self, host: &Host) -> bool {
        host.is_disk_full() || self.followers.iter().any(|peer| peer.synced.disk_full)
    }

    /// Whether appends should wait, and not be refused, because a member that is full is about to be replaced.
    ///
    /// The controller may decide otherwise. The wait and two rounds of refusals must then fit in promise 8's half second.
    pub fn awaits_disk(&self, host: &Host) -> bool {
        self.is_disk_full(host)
            && host.now - self.had_room_at < host.tuning.failure_timeout / 2
            && RangeMap::has_spare_node(host, self.lane)
    }

    /// Stages the pen's sealed records, and sends them on.
    pub fn send(&mut self, host: &mut Host, pen: &mut Pen) {
        while let Some((record, replies)) = pen.take_sealed() {
            let index = record.index();
            let bytes = record.bytes().len() + replies.iter().map(Reply::weight).sum::<usize>();
            assert!(host.store.stage(record.clone()), "a head's record follows its own log");
            self.in_flight.push_back(InFlight {
                index,
                mark: host.store.written(),
                began: host.now,
                bytes,
                first_synced: None,
                replies,
            });
            self.bytes += bytes;
            self.last_record = host.now;
            self.replicate(host, Some(record));
        }
    }

    /// A busy lane stripes its records: the followers take turns to get one, and pass it round.
    fn replicate(&mut self, host: &mut Host, record: Option<Record>) {
        let (committed, count) = (host.tip(self.lane).position, self.followers.len());
        let first =
            record.as_ref().filter(|_| count > 1 && self.is_busy(host)).map(|it| it.index() as usize % count);
        let hops = if first.is_some() { count as u8 - 1 } else { 0 };
        let replicate = Replicate { record, committed: committed.index, barrier: self.barrier, hops };
        for (_, peer) in
            self.followers.iter().enumerate().filter(|(place, _)| first.is_none_or(|it| it == *place))
        {
            self.tell(host, peer.node, Kind::Replicate(replicate.clone()));
        }
        (self.last_sent, self.told) = (host.now, *host.tip(self.lane));
    }

    fn is_busy(&self, host: &Host) -> bool {
        let period = host.tuning.failure_timeout / WINDOW_FRACTION;
        self.is_active(host)
            && self.window.bytes() as f64 >= host.tuning.relay_above_bytes_per_s as f64 * period.as_secs_f64()
    }

    /// Followers ship the lane's records, so they hear at once when an epoch is closed. One with readers
    /// hears of every commit that no record has just carried.
    pub fn send_commit(&mut self, host: &mut Host) {
        let tip = *host.tip(self.lane);
        if tip.closed > self.told.closed && host.remote_origins().next().is_some() {
            self.told = tip;
            self.followers
                .iter()
                .for_each(|peer| self.tell(host, peer.node, Kind::Commit(tip.position.index)));
        }
        for place in 0..self.followers.len() {
            let peer = &mut self.followers[place];
            if peer.synced.has_readers && peer.told.max(self.told.position.index) < tip.position.index {
                peer.told = tip.position.index;
                self.tell(host, self.followers[place].node, Kind::Commit(tip.position.index));
            }
        }
    }

    fn tell(&self, host: &mut Host, node: NodeId, kind: Kind) {
        host.tell_replica(node, self.lane, ReplicaMessage { generation: self.generation, kind });
    }

    fn peer(&mut self, node: NodeId) -> Option<&mut Peer> {
        self.followers.iter_mut().find(|peer| peer.node == node)
    }

    /// Sends a follower whatever it lacks, whether it has just joined or has lost a message.
    pub fn catch_up(&mut self, host: &mut Host, log: &Log, node: NodeId, theirs: &Sealed, transfers: u32) {
        if let Some(peer) = self.peer(node).filter(|peer| peer.transfers == transfers) {
            peer.transfers = transfers.wrapping_add(1);
            log.send_transfer(host, node, self.generation, theirs);
        }
    }

    pub fn hear_synced(&mut self, host: &mut Host, from: NodeId, synced: Synced) {
        // The opening record waits for members to join, which says nothing of their disks or links.
        let is_sample = self.is_active(host);
        let record = self.in_flight.iter().find(|record| is_sample && record.index == synced.index);
        let began = record.map(|record| record.began);
        if let Some(Peer { synced: known, heard, .. }) = self.peer(from) {
            *heard = host.now;
            if let Some(began) = began.filter(|_| synced.index > known.index) {
                host.commit_delays.record(host.now, from, host.now - began);
            }
            *known = Synced {
                index: synced.index.max(known.index),
                barrier: synced.barrier.max(known.barrier),
                ..synced
            };
        }
    }

    pub fn hear_copied(&mut self, host: &Host, from: NodeId, closed: &Links) {
        if let Some(peer) = self.peer(from).filter(|peer| !peer.copied.covers(closed)) {
            peer.copied.merge(closed);
            peer.copied_at = host.now;
        }
    }

    /// The newest epoch of each origin that every member has wholly on disk.
    pub fn copied_by_all(&mut self, own: &Links) -> Links {
        self.own_copies = *own;
        self.followers.iter().fold(*own, |all, peer| all.lowest(&peer.copied))
    }

    /// Commits the oldest record if every member has synced it, and returns what waited for that.
    pub fn commit_next(&mut self, host: &mut Host, log: &mut Log) -> Option<Vec<Reply>> {
        self.in_flight.front().filter(|oldest| self.awaited(host, oldest).next().is_none())?;
        let InFlight { index, bytes, replies, .. } = self.in_flight.pop_front()?;
        self.window.record(host.now, bytes as u64);
        self.bytes -= bytes;

        log.commit(host, index);
        Some(replies)
    }

    fn awaited(&self, host: &Host, record: &InFlight) -> impl Iterator<Item = NodeId> {
        let followers = self.followers.iter().filter(|peer| peer.synced.index < record.index);
        followers.map(|peer| peer.node).chain((host.store.durable() < record.mark).then_some(host.me.node))
    }

    /// Asks for a barrier, and returns its number. Once all followers have echoed it, the head is
    /// known to have led at some moment after this call.
    pub fn next_barrier(&mut self) -> u64 {
        self.barrier_wanted = true;
        self.barrier + 1
    }

    pub fn passed_barrier(&self) -> u64 {
        self.followers.iter().map(|peer| peer.synced.barrier).fold(self.barrier, u64::min)
    }

    /// One barrier is in flight at a time, and later arrivals share the next.
    fn wants_barrier(&self) -> bool {
        self.barrier_wanted && self.passed_barrier() == self.barrier
    }

    pub fn send_barrier(&mut self, host: &mut Host) {
        if self.wants_barrier() {
            (self.barrier, self.barrier_sent, self.barrier_wanted) = (self.barrier + 1, host.now, false);
            self.replicate(host, None);
        }
    }

    pub fn tick(&mut self, host: &mut Host) {
        if !self.is_disk_full(host) {
            self.had_room_at = host.now;
        }
        for place in 0..self.in_flight.len() {
            if self.awaited(host, &self.in_flight[place]).count() <= self.followers.len() {
                self.in_flight[place].first_synced.get_or_insert(host.now);
            }
        }
        let newest = self.in_flight.back().map_or(0, |record| record.index);
        let obtainable = self.obtainable_copies(host);
        for place in 0..self.followers.len() {
            let peer = &mut self.followers[place];
            if peer.copied.covers(&obtainable) {
                peer.supplied_at = host.now;
            }
            if peer.copied.covers(&self.own_copies) {
                peer.copied_at = host.now;
            }
            if std::mem::replace(&mut peer.stood_at, peer.synced.index) != peer.synced.index
                || peer.stood_at >= newest
            {
                peer.nudge_at = host.now + NUDGE_AFTER;
            } else if host.now >= peer.nudge_at {
                reached!("a head nudged a follower that stood still");
                peer.nudge_at = host.now + 3 * NUDGE_AFTER;
                let (node, nudge) = (peer.node, Nudge { newest, transfers: peer.transfers });
                self.tell(host, node, Kind::Nudge(nudge));
            }
        }
        let quiet = host.now - self.last_sent;
        let untold = self.is_empty() && self.told.position.index < host.tip(self.lane).position.index;
        let unanswered = self.passed_barrier() < self.barrier && host.now - self.barrier_sent >= NUDGE_AFTER;
        let uncopied = self.followers.iter().any(|peer| host.now - peer.copied_at >= KEEP_ALIVE);
        if (untold && !quiet.is_zero()) || unanswered || uncopied || host.is_beat(KEEP_ALIVE) {
            self.replicate(host, None);
        }
    }

    /// What a follower can be expected to copy. Beyond what is admitted, that comes only through the
    /// gateway, which may be new and cut off from the origin.
    fn obtainable_copies(&self, host: &Host) -> Links {
        let replicas = self.followers.len() + 1;
        let (mut obtainable, admitted) = (self.own_copies, &host.tip(self.lane).links);
        for origin in host.remote_origins() {
            if let Some(place) = Layout::gateway(host.origin, origin, replicas).checked_sub(1) {
                let offered = self.followers[place].copied[origin].max(admitted[origin]);
                obtainable[origin] = obtainable[origin].min(offered);
            }
        }
        obtainable
    }

    pub fn laggards(&self, host: &Host) -> Vec<NodeId> {
        let timeout = host.tuning.failure_timeout;
        // A member lags only compared with another. If all are slow, none would be better replaced.
        let is_overdue =
            |oldest: &&InFlight| oldest.first_synced.is_some_and(|first| host.now - first >= timeout);
        if let Some(oldest) = self.in_flight.front().filter(is_overdue) {
            return self.awaited(host, oldest).collect();
        }
        let is_lagging = |peer: &&Peer| {
            (peer.synced.barrier < self.barrier && host.now - self.barrier_sent >= timeout)
                || (host.now - peer.copied_at.max(peer.supplied_at) >= COPY_PATIENCE * timeout
                    && !peer.synced.disk_full)
        };
        self.followers.iter().filter(is_lagging).map(|peer| peer.node).collect()
    }
}
