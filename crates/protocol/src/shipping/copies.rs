//! Keeping a node's copies of remote streams up to date, from whichever source will serve.
//!
//! One replica of a lane, the stream's gateway, pulls from the origin or else from any region that
//! answers. The others pull from it, so each byte crosses to a region once.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use sennit_storage::{Answer, Mark, Space, Ticket};
use sennit_wire::{
    CopyReport, Epoch, Index, Lane, Layout, Links, NodeId, Origin, Record, Stamp, Stream, Time,
};

use super::backfill::{Backfill, gaps};
use super::packer::Packer;
use super::puller::{Fault, Puller, Source};
use super::scout::Scout;
use super::{Neighbours, Status, Subject};
use crate::control::{Births, Placement};
use crate::host::Host;
use crate::lane::{Log, Replica};

/// How long to stay with a second-best source that has nothing new.
const STALE_AFTER: Duration = Duration::from_secs(1);

/// Other sources are scouted once the best is this silent, or a second-best this unfruitful.
const DOUBT_AFTER: Duration = Duration::from_millis(350);
/// How long to stay with a second-best source before looking for a better.
const RECONSIDER_AFTER: Duration = Duration::from_secs(10);

/// Each write is padded to a whole block, so a disk that is short of space copies in bulk.
const THRIFTY_COPY_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(crate) struct Copies {
    /// The lanes that this node is a member of.
    lanes: BTreeMap<Lane, LaneCopies>,
    /// What has been stored and is not yet on disk. Local appends queue behind it, so it is capped.
    unsynced: VecDeque<(Mark, u64)>,
    unsynced_bytes: u64,
}

struct LaneCopies {
    copies: BTreeMap<Origin, Copy>,
    backfill: Backfill,
    packer: Packer,
    /// The newest epoch of each origin that is wholly on disk.
    closed: Links,
}

#[derive(Default)]
struct Copy {
    puller: Option<Puller>,
    /// The best source when the puller was chosen, and when that was.
    chosen: (Option<Source>, Time),
    /// Chooses the source. It rises with each failure.
    turn: usize,
    scout: Scout,
    unsynced: VecDeque<(Mark, Epoch)>,
}

impl Copies {
    pub fn follow_map(&mut self, host: &mut Host) {
        for lane in host.layout.all_lanes() {
            if host.map.placement(lane).is_some_and(|placement| placement.includes(host.me)) {
                self.lanes.entry(lane).or_insert_with(|| LaneCopies::new(host, lane));
            } else {
                self.lanes.remove(&lane);
            }
        }
    }

    pub fn closed(&self, lane: Lane) -> Option<&Links> {
        self.lanes.get(&lane).map(|copies| &copies.closed)
    }

    pub fn is_whole(host: &Host, log: &Log) -> bool {
        let admitted = host.tip(log.lane).links;
        let has_admitted =
            |(origin, epoch)| host.store.tip(Stream { lane: log.lane, origin }).closed >= epoch;
        gaps(host, log).is_empty() && admitted.iter().all(has_admitted)
    }

    fn puller(&mut self, Subject { stream, history }: Subject) -> Option<&mut Puller> {
        let lane = self.lanes.get_mut(&stream.lane)?;
        let puller = if history {
            &mut lane.backfill.puller
        } else {
            &mut lane.copies.get_mut(&stream.origin)?.puller
        };
        puller.as_mut()
    }

    pub fn hear_records(
        &mut self,
        host: &Host,
        batch: (Subject, u64, Index),
        births: &Births,
        records: Vec<Record>,
    ) {
        let (subject, token, index) = batch;
        // Records name other origins' epochs, so they mean something only if the origins are the same.
        let origins = records.last().map(|last| last.summary().links).unwrap_or_default();
        let is_pinned = |origin| host.map.births.is_same(births, origin);
        if is_pinned(subject.stream.origin)
            && origins.iter().all(|(origin, _)| is_pinned(origin))
            && records.iter().all(|record| record.header().stream == subject.stream)
            && let Some(puller) = self.puller(subject)
        {
            puller.hear_records(host, token, index, records);
        }
    }

    pub fn hear_status(
        &mut self,
        host: &mut Host,
        from: NodeId,
        subject: Subject,
        token: u64,
        status: Status,
    ) {
        let stream = subject.stream;
        let copy = self.lanes.get_mut(&stream.lane).and_then(|lane| lane.copies.get_mut(&stream.origin));
        if let Some(copy) = copy.filter(|_| !subject.history) {
            copy.scout.hear(host, stream, (from, token), &status);
        }
        if let Some(puller) = self.puller(subject).filter(|puller| puller.source.1 == from) {
            puller.hear_status(host, token, status);
        }
    }

    pub fn hear_packed(&mut self, host: &mut Host, lane: Lane, ticket: Ticket, answer: Answer) {
        if let Some(lane) = self.lanes.get_mut(&lane) {
            lane.packer.hear_answer(host, ticket, answer);
        }
    }

    /// Stops waiting for a node whose process is known to be gone.
    pub fn hear_down(&mut self, node: NodeId) {
        self.pullers_of(node).for_each(|puller| _ = puller.fault.get_or_insert(Fault::Missing));
    }

    pub fn hear_traffic(&mut self, host: &Host, from: NodeId, serial: u64) {
        self.pullers_of(from).for_each(|puller| puller.loss.hear_traffic(host.now, serial));
    }

    fn pullers_of(&mut self, node: NodeId) -> impl Iterator<Item = &mut Puller> {
        let pullers = self.lanes.values_mut().flat_map(|lane| {
            lane.copies.values_mut().map(|copy| &mut copy.puller).chain([&mut lane.backfill.puller])
        });
        pullers.flatten().filter(move |puller| puller.source.1 == node)
    }

    /// Stores what has arrived as far as the disk can take it: the oldest epochs first, so that the
    /// region's view advances during a catch-up, and history last.
    pub fn advance(&mut self, host: &mut Host, replicas: &[Replica]) {
        self.note_synced(host);
        let cap = match host.store.space() {
            Space::Exhausted => 0,
            _ if host.is_disk_full() => host.tuning.unsynced_copy_bytes.max(THRIFTY_COPY_BYTES),
            _ => host.tuning.unsynced_copy_bytes,
        };
        let before = self.unsynced_bytes;
        while self.unsynced_bytes < cap
            && let Some((stream, copy)) = oldest_ready(&mut self.lanes, host)
        {
            self.unsynced_bytes += copy.store_next(host, stream);
        }
        for (lane, LaneCopies { backfill, .. }) in &mut self.lanes {
            if self.unsynced_bytes <= cap / 4
                && cap > 0
                && host.ration.may_store()
                && backfill.puller.as_ref().is_some_and(Puller::is_ready)
            {
                let bytes = backfill.store_next(host, replicas[usize::from(lane.0)].log());
                host.ration.note_stored(bytes);
                host.strain.note_backlog(host.now);
                self.unsynced_bytes += bytes;
            }
        }
        if self.unsynced_bytes > before {
            self.unsynced.push_back((host.store.written(), self.unsynced_bytes - before));
        }
    }

    fn note_synced(&mut self, host: &Host) {
        let durable = host.store.durable();
        while let Some((_, bytes)) = self.unsynced.pop_front_if(|(mark, _)| *mark <= durable) {
            self.unsynced_bytes -= bytes;
        }
        for LaneCopies { copies, closed, .. } in self.lanes.values_mut() {
            for (origin, copy) in copies {
                while let Some((_, epoch)) = copy.unsynced.pop_front_if(|(mark, _)| *mark <= durable) {
                    closed[*origin] = epoch;
                }
            }
        }
    }

    pub fn tick(&mut self, host: &mut Host, replicas: &[Replica]) {
        let map = host.map.clone();
        host.ration.tick(host.store.given_bytes(), host.strain.is_high);
        let is_split = Neighbours::is_split(host);
        host.strain.tick(host.now, host.tuning.catch_up_slowdown_percent.into(), is_split);
        for (&lane, LaneCopies { copies, backfill, packer, .. }) in &mut self.lanes {
            packer.tick(host, is_split);
            let replica = &replicas[usize::from(lane.0)];
            // Before it has caught up, a replica does not know what its region has admitted.
            if let Some(placement) = map.placement(lane).filter(|_| replica.serves_reads()) {
                copies
                    .iter_mut()
                    .for_each(|(&origin, copy)| copy.tick(host, Stream { lane, origin }, placement));
                backfill.tick(host, replica.log(), placement);
            }
        }
    }

    pub fn reports(&self, host: &Host, lane: Lane) -> Vec<CopyReport> {
        let report = |(&origin, copy): (&Origin, &Copy)| {
            let puller = copy.puller.as_ref().filter(|puller| puller.is_answered());
            CopyReport {
                origin,
                tip: *host.store.tip(Stream { lane, origin }),
                offered: puller.map(|puller| puller.offered).unwrap_or_default(),
                source: puller.map(|puller| puller.source.0),
            }
        };
        self.lanes.get(&lane).map_or_else(Vec::new, |lane| lane.copies.iter().map(report).collect())
    }
}

fn oldest_ready<'a>(
    lanes: &'a mut BTreeMap<Lane, LaneCopies>,
    host: &Host,
) -> Option<(Stream, &'a mut Copy)> {
    let copies = lanes.iter_mut().flat_map(|(&lane, it)| {
        it.copies.iter_mut().map(move |(&origin, copy)| (Stream { lane, origin }, copy))
    });
    let ready = copies.filter(|(_, copy)| copy.puller.as_ref().is_some_and(Puller::is_ready));
    // A stream that is level with what is admitted comes before any that is ahead of it.
    ready.min_by_key(|(stream, _)| {
        host.store.tip(*stream).closed.0.saturating_sub(host.tip(stream.lane).links[stream.origin].0)
    })
}

impl LaneCopies {
    fn new(host: &mut Host, lane: Lane) -> Self {
        let copy = |origin| {
            let unsynced =
                VecDeque::from([(host.store.written(), host.store.tip(Stream { lane, origin }).closed)]);
            (origin, Copy { unsynced, ..Copy::default() })
        };
        Self {
            copies: host.remote_origins().map(copy).collect(),
            backfill: Backfill::default(),
            packer: Packer::new(host, lane),
            closed: Links::default(),
        }
    }
}

impl Copy {
    /// Stores the next records, and returns their size.
    fn store_next(&mut self, host: &mut Host, stream: Stream) -> u64 {
        let Some(puller) = &mut self.puller else { return 0 };
        let mut bytes = 0;
        for record in puller.take(host).unwrap_or_default() {
            let tip = host.store.tip(stream).position;
            if record.first_index() == tip.index + 1 && record.header().previous != tip.generation {
                tracing::error!(?stream, "the origin has lost records that were copied here; retire it");
                puller.fault = Some(Fault::Missing);
                self.puller = None;
                return bytes;
            }
            bytes += record.bytes().len() as u64;
            host.store.add(record);
        }
        puller.extend_credit(host);
        self.note_stored(host, stream);
        bytes
    }

    fn note_stored(&mut self, host: &Host, stream: Stream) {
        self.unsynced.push_back((host.store.written(), host.store.tip(stream).closed));
    }

    fn tick(&mut self, host: &mut Host, stream: Stream, placement: &Placement) {
        let sources = sources(host, stream, placement);
        let (best, mut passed_over) = (sources.first().copied(), None);
        if let Some(puller) = &mut self.puller {
            puller.tick(host);
            let is_settled =
                Some(puller.source) == best && puller.source.0 == usual_region(host, stream, placement);
            let is_stale = !is_settled && host.now - puller.advanced >= STALE_AFTER;
            let in_doubt =
                DOUBT_AFTER <= if is_settled { puller.silence(host.now) } else { host.now - puller.advanced };
            let lead = self.scout.take_lead(host, stream).filter(|_| in_doubt);
            if in_doubt {
                self.scout.ask(
                    host,
                    stream,
                    sources.iter().copied().filter(|source| *source != puller.source),
                );
            }
            if puller.is_ready() {
                return;
            } else if best != self.chosen.0 || (!is_settled && host.now - self.chosen.1 >= RECONSIDER_AFTER) {
                self.turn = 0;
            } else if let Some(Fault::Trimmed(trim)) = &puller.fault {
                reached!("a copy began after its source's trim");
                host.store.adopt_trim(stream, trim);
                self.note_stored(host, stream);
            } else if self.scout.take_return() {
                reached!("the best source answered just after a scout had passed it over");
                self.turn = 0;
            } else if let Some(turn) = sources.iter().position(|(_, node)| Some(*node) == lead) {
                reached!("a scout found a source with more");
                self.turn = turn;
                passed_over = best.filter(|best| *best == puller.source && best.0 != sources[turn].0);
            } else if puller.fault.is_some() || is_stale || is_behind(host, stream, puller) {
                self.turn += 1;
            } else {
                return;
            }
        }
        self.chosen = (best, host.now);
        self.scout.watch(passed_over.map(|(_, node)| node));
        let earlier = self.puller.take();
        self.puller = best.filter(|_| host.map.births.is_known(stream.origin)).map(|_| {
            let source = sources[self.turn % sources.len()];
            if source.0 != stream.origin && source.0 != host.origin {
                reached!("a stream was pulled through a third region");
            }
            // What is admitted is safe on the other replicas, and can be filled in later.
            let after = Stamp::end_of(host.tip(stream.lane).links[stream.origin]);
            let range = (host.store.tip(stream).position.index + 1, Index::MAX);
            let mut puller = Puller::new(host, Subject { stream, history: false }, source, range, after)
                .succeeding(earlier.as_ref());
            puller.extend_credit(host);
            puller
        });
    }
}

fn lacks_admitted(host: &Host, stream: Stream) -> bool {
    host.store.tip(stream).closed < host.tip(stream.lane).links[stream.origin]
}

/// Whether the source has not supplied what some other replica here must have.
fn is_behind(host: &Host, stream: Stream, puller: &Puller) -> bool {
    lacks_admitted(host, stream) && host.now - puller.advanced >= STALE_AFTER / 4
}

/// A member that is only there for a move is passed over, so that the move changes no gateway twice.
fn gateway(host: &Host, stream: Stream, placement: &Placement) -> NodeId {
    let members = &placement.roster.members;
    members[Layout::gateway(host.origin, stream.origin, members.len().min(host.tuning.replicas.into()))].node
}

/// Where a replica pulls from when all is well.
fn usual_region(host: &Host, stream: Stream, placement: &Placement) -> Origin {
    if gateway(host, stream, placement) == host.me.node { stream.origin } else { host.origin }
}

/// Where the stream might be had, the best first.
fn sources(host: &Host, stream: Stream, placement: &Placement) -> Vec<Source> {
    let gateway = gateway(host, stream, placement);
    let is_gateway = gateway == host.me.node;
    let mut sources: Vec<_> =
        placement.nodes().filter(|node| *node != host.me.node).map(|node| (host.origin, node)).collect();
    sources.sort_by_key(|(_, node)| *node != gateway);
    // No local read may wait on a remote link, so what is admitted is fetched from local peers.
    if is_gateway && !lacks_admitted(host, stream) {
        sources.clear();
    }
    if is_gateway {
        let living = || host.remote_origins().filter(|origin| !host.map.retired.contains(origin));
        let mut regions: Vec<_> =
            living().filter(|origin| host.neighbours.is_reachable(host.now, *origin)).collect();
        regions.sort_by_key(|origin| *origin != stream.origin);
        let replicas =
            |origin| host.neighbours.replicas(origin, stream.lane).iter().map(move |node| (origin, *node));
        // Heads come first, so that a relay is tried before a cut-off origin's followers.
        sources.extend(regions.iter().flat_map(|origin| replicas(*origin).take(1)));
        sources.extend(regions.iter().flat_map(|origin| replicas(*origin).skip(1)));
        // With no one answering, keep knocking at the origin, to be there the moment that it heals.
        if regions.is_empty() {
            sources.extend(living().filter(|origin| *origin == stream.origin).flat_map(replicas).take(1));
        }
    }
    // If every member is new, what is admitted may be left only on a former one.
    if lacks_admitted(host, stream) {
        let bystanders =
            host.map.present_nodes().filter(|node| placement.nodes().all(|member| member != *node));
        sources.extend(bystanders.map(|node| (host.origin, node)));
    }
    sources
}
