//! The server: it owns the parts, and gives each its turn.

mod inputs;
mod report;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sennit_storage::{OpenError, Recovered, Store};
use sennit_wire::{Lane, Links, Outage, Response, RunId, Time, Totals, Wire};

use crate::addresses::AddressBook;
use crate::archive::Archiver;
use crate::config::TICK;
use crate::control::{Control, HardState, Map, Member, Placement};
use crate::head::Head;
use crate::history::{History, RangeMap};
use crate::host::Host;
use crate::lane::Replica;
use crate::replay::Replay;
use crate::rollback::{Comparison, RemoteCopies, VERIFICATION_TIMEOUT};
use crate::scheduler::{Batching, Scheduler};
use crate::shipping::{Backlog, Copies, Feeds, Neighbours};
use crate::{Config, ConnectionId, Now, Output};

const MAINTAIN_EVERY: Duration = Duration::from_millis(100);
const MEASURE_STATES_INTERVAL: Duration = Duration::from_secs(1);
/// A store that is given nothing for this long writes down what is committed.
const RECORD_COMMITS_EVERY: Duration = Duration::from_millis(250);

/// The controller hears of an opened generation this soon. Lanes that open together share a heartbeat.
const GATHER_OPENINGS_FOR: Duration = Duration::from_millis(2);

/// One node's whole protocol.
///
/// Call [`handle`](Self::handle) for a burst of inputs and [`advance`](Self::advance) once, drain
/// [`poll_output`](Self::poll_output), and sleep until another input or [`wake_at`](Self::wake_at).
/// The larger the burst, the less each append costs.
pub struct Server {
    host: Host,
    control: Control,
    /// One for every lane, whether or not this node is a member.
    replicas: Vec<Replica>,
    copies: Copies,
    history: History,
    archiver: Archiver,
    feeds: Feeds,
    replay: Replay,
    clients: BTreeSet<ConnectionId>,
    /// The map that the parts above have been told of.
    followed: Arc<Map>,
    began: Now,
    tick_at: Time,
    maintain_at: Time,
    batching: Batching,
    writing_since: Option<Time>,
    /// What the store had been given when commits were last due to be recorded.
    given_bytes: u64,
    was_rolled_back: bool,
    /// What clients were last told with their routes.
    announced_outage: Option<Outage>,
    /// Until then, appends wait for the other regions to be verified.
    verify_until: Time,
    was_disk_full: bool,
    life: Life,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Life {
    Serving,
    Leaving,
    Left,
    Halted,
}

impl Server {
    /// `run` must be random and not zero.
    pub fn new(
        config: Config,
        run: RunId,
        store: Store,
        mut recovered: Recovered,
        now: Now,
    ) -> Result<Self, OpenError> {
        let Config { cluster, node, tuning } = config;
        let (origin, info) =
            cluster.nodes().find(|(_, info)| info.id == node).expect("the node is in the cluster");
        let info = info.clone();
        let HardState { promised, map, baseline, addresses, boots } =
            recovered.note.and_then(|note| HardState::load(note).ok()).unwrap_or_default();
        let mut host = Host {
            now: now.time,
            wall_ms: now.wall_ms,
            ticked_ms: (0, 0),
            me: Member { node, run },
            boots: boots.and(run),
            origin,
            layout: cluster.layout().of(origin),
            commit_delays: Default::default(),
            sent_bytes: cluster.layout().all_lanes().map(|_| 0).collect(),
            backlog: Backlog::new(baseline, cluster.regions.len() as u8),
            cluster,
            tuning,
            map: Arc::new(map),
            neighbours: Neighbours::default(),
            addresses: AddressBook::default(),
            remote_copies: RemoteCopies::default(),
            boundaries: Default::default(),
            ranges: RangeMap::default(),
            store,
            uncommitted_bytes: 0,
            scheduler: Scheduler::default(),
            random: fastrand::Rng::with_seed(run.0),
            totals: Totals::default(),
            outputs: VecDeque::new(),
            loopback: VecDeque::new(),
            damaged: BTreeMap::new(),
            read_slots: Default::default(),
            lookups: Default::default(),
            tailed_lanes: Vec::new(),
            askers: BTreeMap::new(),
        };
        let lanes = host.layout.all_lanes();
        let replica = |lane| Replica::new(lane, recovered.lanes.remove(&lane), &mut host);
        let replicas = lanes.map(replica).collect::<Result<_, _>>()?;
        let mut server = Self {
            control: Control::new(&host, info, promised),
            history: History::new(&mut host),
            replicas,
            // The addresses in this map are not followed, since the cluster file may be newer.
            followed: Arc::new(Map { nodes: host.map.nodes.clone(), ..Map::default() }),
            host,
            copies: Copies::default(),
            archiver: Archiver::default(),
            feeds: Feeds::default(),
            replay: Replay::default(),
            clients: BTreeSet::new(),
            began: now,
            tick_at: now.time,
            maintain_at: now.time,
            batching: Batching::default(),
            writing_since: None,
            given_bytes: 0,
            was_rolled_back: false,
            announced_outage: None,
            verify_until: now.time,
            was_disk_full: false,
            life: Life::Serving,
        };
        server.host.restore_addresses(addresses);
        server.recall_birth();
        if server.host.birth() == 0 {
            tracing::warn!(
                "the data folder is empty, so this node waits for another that has the region's data, \
                 or for `sennit admin found` if the region is new"
            );
        }
        server.checkpoint();
        server.host.store.set_regions(server.host.cluster.regions.len() as u8);
        server.replicas.iter().for_each(|replica| replica.log().apply_trims(&mut server.host));
        server.follow_map();
        server.announced_outage = server.outage();
        Ok(server)
    }

    /// A history must keep its birth, or clients and other regions would take it for a stranger's.
    fn recall_birth(&mut self) {
        let host = &mut self.host;
        if host.birth() == 0
            && let Some(birth) = self.replicas.iter().find_map(|replica| replica.log().birth(host))
        {
            reached!("a birth was recalled from a log");
            Arc::make_mut(&mut host.map).births.0[host.origin] = birth;
        }
    }

    fn follow_map(&mut self) {
        if Arc::ptr_eq(&self.followed, &self.host.map) {
            return;
        }
        let host = &mut self.host;
        let before = std::mem::replace(&mut self.followed, host.map.clone());
        for (node, (info, _)) in &self.followed.nodes {
            if before.nodes.get(node).is_none_or(|(known, _)| known != info) {
                host.learn_address(host.origin, info);
            }
        }
        // A process that the last controller knew of has not just been restored from a backup.
        let was_running =
            before.controllers.contains(&host.me) || before.lanes.iter().any(|it| it.includes(host.me));
        let is_new_controller = before.version.incarnation != host.map.version.incarnation;
        if is_new_controller && host.map.has_history() && !was_running {
            self.verify_until = host.now + VERIFICATION_TIMEOUT;
        }
        for replica in &mut self.replicas {
            replica.follow_map(host);
            if let Some((head, _)) = replica.head() {
                head.follow_map(host);
            }
        }
        self.copies.follow_map(host);
        host.ranges.is_stale = true;
        let (old, new) = (before.routes(&host.cluster), host.map.routes(&host.cluster));
        if old.lanes != new.lanes && host.map.lanes.last().is_some_and(|it| it.head() == host.me) {
            Neighbours::announce_routes(host);
        }
        if before.births.0[host.origin] != host.birth() {
            self.clients.clone().into_iter().for_each(|client| self.pong(client));
        }
        if (old.lanes, old.nodes) != (new.lanes, new.nodes) {
            self.clients.clone().into_iter().for_each(|client| self.send_routes(client));
        }
    }

    pub fn advance(&mut self, now: Now) {
        if self.life == Life::Halted {
            return;
        }
        (self.host.now, self.host.wall_ms) = (now.time, now.wall_ms);
        self.host.scheduler.begin_round();
        if now.time >= self.tick_at {
            self.tick();
        }
        loop {
            self.advance_parts();
            if self.host.loopback.is_empty() {
                break;
            }
            while let Some(message) = self.host.loopback.pop_front() {
                self.hear(self.host.me.node, message);
            }
        }
        self.make_records();
        self.host.uncommitted_bytes =
            self.replicas.iter().filter_map(Replica::as_head).map(Head::uncommitted_bytes).sum();
        self.history.advance(&mut self.host, &self.replicas);
        self.archiver.advance(&mut self.host, &self.replicas);
        self.feeds.advance(&mut self.host);
        self.replay.advance(&mut self.host);
        let outage = self.outage();
        if std::mem::replace(&mut self.announced_outage, outage) != outage {
            self.clients.clone().into_iter().for_each(|client| self.send_routes(client));
        }
        self.write();
    }

    /// The protocol version that the cluster runs at, as far as this node has heard.
    pub fn version(&self) -> u32 {
        self.host.version()
    }

    /// Why no node of the region takes appends, as far as this one knows.
    fn outage(&self) -> Option<Outage> {
        match self.control.is_founded(&self.host) {
            true => self.host.is_rolled_back().then_some(Outage::Stopped),
            false => Some(Outage::Unfounded),
        }
    }

    /// All heads do so together, so that one write to the disk and one to each peer carry them all.
    fn make_records(&mut self) {
        let (is_due, host) = (!self.is_batching(), &mut self.host);
        self.replicas.iter_mut().filter_map(Replica::head).for_each(|(head, _)| head.end_round(host, is_due));
        if is_due {
            self.batching.record_turn(host.now, host.store.given_bytes(), host.tuning.round);
        }
    }

    /// Stops this node as soon as one of its replicas finds that its log has been rolled back.
    fn detect_rollback(&mut self) {
        let host = &mut self.host;
        let comparisons = self.replicas.iter().flat_map(|replica| replica.compare_remote_copies(host));
        let diverged = comparisons.filter(|(_, comparison)| *comparison == Comparison::Diverged);
        host.remote_copies.witnesses = diverged.map(|(region, _)| region).collect();

        if std::mem::replace(&mut self.was_rolled_back, host.is_rolled_back()) != self.was_rolled_back {
            self.control.hurry(host.now);
            match host.rollback_witnesses().next().and_then(|region| host.cluster.region(region)) {
                Some(witness) => {
                    reached!("a region found that it had been rolled back");
                    tracing::error!(
                        witness = witness.name,
                        "another region holds entries that this one has lost, so it has stopped serving; \
                         see \"A restored region\" in docs/OPERATIONS.md"
                    );
                }
                None => tracing::warn!("no region holds lost entries any more, so this one serves again"),
            }
        }
    }

    fn advance_parts(&mut self) {
        if self.host.remote_copies.take_news() {
            self.detect_rollback();
            self.control.hurry(self.host.now + GATHER_OPENINGS_FOR);
        }
        if std::mem::replace(&mut self.was_disk_full, self.host.is_disk_full()) != self.was_disk_full {
            self.control.hurry(self.host.now);
        }
        if self.control.is_heartbeat_due(self.host.now) {
            let health = self.health();
            self.control.send_heartbeat(&mut self.host, health);
        }
        self.control.advance(&mut self.host);
        self.follow_map();
        self.copies.advance(&mut self.host, &self.replicas);
        let mut has_opened = false;
        for (lane, replica) in (0..).map(Lane).zip(&mut self.replicas) {
            // A client that heard of the new generation elsewhere has already sent again, to no avail.
            if replica.take_deposed() {
                self.clients.iter().for_each(|client| self.host.respond(*client, Response::Retry { lane }));
            }
            let was_active = replica.is_active(&self.host);
            replica.advance(&mut self.host, self.copies.closed(lane).unwrap_or(&Links::default()));
            has_opened |= !was_active && replica.is_active(&self.host);
        }
        if has_opened {
            self.detect_rollback();
            self.control.hurry(self.host.now + GATHER_OPENINGS_FOR);
        }
    }

    fn write(&mut self) {
        if self.host.store.wants_checkpoint() {
            self.checkpoint();
        }
        let may_compact = self.host.scheduler.may_compact(self.host.now, self.host.store.compaction_bytes());
        self.host.store.pause_compaction(!may_compact);
        while let Some(job) = self.host.store.poll_job() {
            self.host.outputs.push_back(Output::Disk(job));
        }
        while let Some(job) = self.host.store.poll_bucket_job() {
            self.host.outputs.push_back(Output::Bucket(job));
        }
        if self.host.store.is_writing() {
            self.writing_since.get_or_insert(self.host.now);
        }
    }

    fn states(&self) -> Vec<(Lane, Bytes)> {
        let logs =
            self.replicas.iter().map(Replica::log).filter(|log| self.host.tip(log.lane).position.index > 0);
        logs.map(|log| (log.lane, log.state.to_versioned_bytes(self.host.version()))).collect()
    }

    fn checkpoint(&mut self) {
        let states = self.states();
        self.host.store.checkpoint(states);
        self.host.weigh_backlog();
    }

    fn tick(&mut self) {
        self.detect_rollback();
        if self.host.is_beat(MEASURE_STATES_INTERVAL) && self.host.store.wants_state_bytes() {
            let bytes = self.states().iter().map(|(_, state)| state.len() as u64).sum();
            self.host.store.revise_state_bytes(bytes);
        }
        let host = &mut self.host;
        // Ticks fall on multiples of the wall clock, so nodes whose clocks agree tick together.
        let steady = Duration::from_millis(self.began.wall_ms) + (host.now - self.began.time);
        self.tick_at = host.now + (TICK - Duration::from_nanos((steady.as_nanos() % TICK.as_nanos()) as u64));
        host.ticked_ms = (host.ticked_ms.1, steady.as_millis() as u64);
        host.scheduler.tick(host.now);
        self.feeds.tick();
        self.control.tick(host);
        Neighbours::tick(host);
        self.replicas.iter_mut().for_each(|replica| replica.tick(host));
        self.replicas.iter_mut().for_each(|replica| replica.tick_retention(host));
        self.archiver.tick(host, &mut self.replicas);
        self.history.tick(host, &self.replicas);
        self.copies.tick(host, &self.replicas, self.history.repairs());
        self.replay.tick(host, |lane| self.replicas[usize::from(lane.0)].serves_reads());
        // Each record says that those before it are committed. After a power cut nothing would say so
        // of the last, and readers could not have it until every node was back.
        if host.is_beat(RECORD_COMMITS_EVERY)
            && std::mem::replace(&mut self.given_bytes, host.store.given_bytes()) == self.given_bytes
        {
            host.store.record_commits();
        }
        if host.now >= self.maintain_at {
            self.maintain_at = host.now + MAINTAIN_EVERY;
            let shipped = Neighbours::shipped(host);
            host.store.maintain(host.wall_ms, &shipped);
            host.weigh_backlog();
        }
        // Until the next generation has committed, this process may be its only witness.
        let is_needed = |placement: &Placement| {
            placement.includes(host.me)
                || placement.earlier.iter().any(|roster| roster.members.contains(&host.me))
        };
        if self.life == Life::Leaving && !host.map.lanes.iter().any(is_needed) {
            self.life = Life::Left;
            host.outputs.push_back(Output::Left);
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.host.outputs.pop_front()
    }

    /// Whether the heads are gathering appends for their next beat. The driver should then let its
    /// inputs gather a little too.
    pub fn is_batching(&self) -> bool {
        self.batching.until(self.host.now).is_some()
    }

    pub fn wake_at(&self) -> Time {
        if self.life == Life::Halted {
            return Time::NEVER;
        }
        let epoch =
            self.replicas.last().and_then(Replica::as_head).map_or(Time::NEVER, |head| head.wake_at());
        let beat = self.batching.until(self.host.now).unwrap_or(Time::NEVER);
        let paced = self.replay.wake_at(self.host.now).min(self.host.scheduler.wake_at());
        self.tick_at.min(beat).min(epoch).min(self.control.heartbeat_at()).min(paced)
    }

    #[cfg(test)]
    pub(crate) fn promised(&self) -> crate::control::Incarnation {
        self.control.promised
    }

    #[cfg(test)]
    pub(crate) fn parts(&mut self) -> (&mut Host, &[Replica]) {
        (&mut self.host, &self.replicas)
    }
}
