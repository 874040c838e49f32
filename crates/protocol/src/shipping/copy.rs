//! One replica's copy of one remote stream, and the choice of where to pull it from.
//!
//! One replica of a lane, the stream's gateway, pulls from the origin or else from any region that
//! answers. The others pass it round, so each byte crosses to a region once.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use sennit_storage::Mark;
use sennit_wire::{Epoch, Index, Layout, NodeId, Origin, Position, Record, Stamp, Stream, Time};

use super::damage::damage_at;
use super::puller::{Fault, Puller, Source};
use super::scout::{Scout, pull_nothing};
use super::tombstones::MissedCutoffs;
use super::{Neighbours, Subject};
use crate::control::Placement;
use crate::history::RangeMap;
use crate::host::Host;
use crate::lane::{Kind, ReplicaMessage};
use crate::retention::RetentionMessage;

/// How long to stay with a second-best source that has nothing new.
const STALE_AFTER: Duration = Duration::from_secs(1);

/// Other sources are scouted once the best is this silent, or a second-best this unfruitful.
const DOUBT_AFTER: Duration = Duration::from_millis(350);
/// How long to stay with a second-best source before looking for a better.
const RECONSIDER_AFTER: Duration = Duration::from_secs(10);

/// How many records of a hole are asked for at a time.
const HOLE_STEP: Index = 1024;

#[derive(Default)]
pub(super) struct Copy {
    pub puller: Option<Puller>,
    /// The best source when the puller was chosen, and when that was.
    chosen: (Option<Source>, Time),
    /// Chooses the source. It rises with each failure.
    turn: usize,
    /// The best source answered, and did not have what was wanted.
    is_best_lacking: bool,
    pub scout: Scout,
    /// The newest closed epoch that will be on disk at each mark.
    pub unsynced: VecDeque<(Mark, Epoch)>,
    /// When a source last sent records that do not follow on from this copy's.
    diverged: Option<Time>,
    /// The nodes that a source has named for the next records. They come first until the copy has caught up.
    holders: VecDeque<Source>,
    /// The lane's trim at the last tick.
    trimmed: Index,
    /// It began with a [hole](end_of_hole), and reports no epoch as copied until that is filled.
    has_hole: bool,
    missed: MissedCutoffs,
}

impl Copy {
    pub fn new(host: &Host, stream: Stream) -> Self {
        let mut copy = Self { has_hole: end_of_hole(host, stream).is_some(), ..Self::default() };
        copy.note_stored(host, stream);
        copy
    }

    /// Stores the next records, and returns their size.
    pub fn store_next(&mut self, host: &mut Host, stream: Stream) -> u64 {
        let Some(records) = self.puller.as_mut().and_then(|puller| puller.take(host)) else { return 0 };
        let bytes = self.store(host, stream, records);
        self.puller.iter_mut().for_each(|puller| puller.extend_credit(host));
        self.note_stored(host, stream);
        bytes
    }

    fn store(&mut self, host: &mut Host, stream: Stream, records: Vec<Record>) -> u64 {
        let (mut bytes, is_foreign) = (0, self.puller.as_ref().is_some_and(|puller| puller.is_foreign));
        for record in records {
            if contradicts(&record, host.store.tip(stream).position) {
                if self.diverged.replace(host.now).is_none() {
                    tracing::error!(?stream, "the origin has lost records that were copied here; retire it");
                }
                self.puller = None;
                break;
            }
            let screened = if is_foreign { self.missed.screen(host, record) } else { Some(record) };
            let Some(record) = screened else { continue };
            // The last inventory promised the records that a leap passes over.
            host.ranges.is_stale |= record.first_index() > host.store.tip(stream).position.index + 1;
            bytes += record.bytes().len() as u64;
            host.boundaries.handle_record(stream, host.store.tip(stream), &record);
            host.store.add(record);
        }
        bytes
    }

    fn note_stored(&mut self, host: &Host, stream: Stream) {
        if !self.has_hole {
            self.unsynced.push_back((host.store.written(), host.store.tip(stream).closed));
        }
    }

    fn fill_hole(&mut self, host: &mut Host, stream: Stream) {
        if let Some(indexes) = end_of_hole(host, stream) {
            reached!("a member filled a hole before it reported its copy");
            host.ranges.request(host.now, stream, indexes);
        } else {
            self.has_hole = false;
            self.note_stored(host, stream);
        }
    }

    /// A trim can pass a copy that is behind, which then goes on from beyond it.
    fn follow_trim(&mut self, host: &Host, stream: Stream) {
        let trimmed = host.store.trim(stream).index();
        if std::mem::replace(&mut self.trimmed, trimmed) != trimmed {
            self.note_stored(host, stream);
            if self.puller.take_if(|puller| puller.next <= trimmed).is_some() {
                reached!("a trim passed a copy that was behind");
                (self.turn, self.is_best_lacking) = (0, false);
            }
        }
    }

    /// Keeps the puller while its source serves, and otherwise replaces it.
    pub fn tick(&mut self, host: &mut Host, stream: Stream, placement: &Placement) {
        self.follow_trim(host, stream);
        self.missed.tick(host, stream);
        if self.has_hole {
            self.fill_hole(host, stream);
        }
        if self.diverged.is_some_and(|at| host.now - at < RECONSIDER_AFTER) {
            return;
        }
        self.follow_redirect(host, stream, placement);
        let mut sources = sources(host, stream, placement);
        sources.splice(..0, self.holders.front().copied());
        let best = sources.first().copied();
        if let Some(puller) = &mut self.puller {
            puller.tick(host);
            if let Some(Fault::Trimmed(point)) = &puller.fault {
                let kind = Kind::Retention(RetentionMessage::Missed(stream.origin, point.clone()));
                let message = ReplicaMessage { generation: placement.generation(), kind };
                host.tell_replica(placement.head().node, stream.lane, message);
            }
            let is_settled =
                Some(puller.source) == best && puller.source.0 == usual_region(host, stream, placement);
            // On a full link a source that has the records may be slow, and another would only add to the queue.
            let is_promising = is_settled || puller.is_offered();
            let waited = if is_promising { puller.silence(host.now) } else { host.now - puller.advanced };
            let is_stale = !is_promising && waited >= STALE_AFTER;
            let in_doubt = waited >= DOUBT_AFTER;
            let lead = self.scout.take_lead(host, stream).filter(|_| in_doubt);
            if in_doubt {
                let others = sources.iter().copied().filter(|source| *source != puller.source);
                self.scout.ask(host, stream, others);
            } else if let Some(passed_over) = self.scout.passed_over() {
                self.scout.ask(host, stream, [passed_over].into_iter());
            }
            if puller.is_ready() && puller.is_trusted(host) {
                return;
            } else if best != self.chosen.0 || (!is_settled && host.now - self.chosen.1 >= RECONSIDER_AFTER) {
                (self.turn, self.is_best_lacking) = (0, false);
            } else if self.scout.take_return() {
                reached!("the best source answered after it had been passed over");
                self.turn = 0;
            } else if let Some(turn) = sources.iter().position(|(_, node)| Some(*node) == lead) {
                reached!("a scout found a source with more");
                self.turn = turn;
            } else if puller.fault.is_some() || is_stale || is_behind(host, stream, puller) {
                self.is_best_lacking |=
                    Some(puller.source) == best && !matches!(puller.fault, Some(Fault::Silent));
                self.turn = (self.turn + 1) % sources.len().max(1);
            } else {
                return;
            }
        }
        self.choose(host, stream, &sources);
    }

    /// Goes to the nodes that hold a backlog, and comes back to the lane's members afterwards.
    fn follow_redirect(&mut self, host: &Host, stream: Stream, placement: &Placement) {
        let Some(puller) = self.puller.as_ref().filter(|puller| !puller.is_ready()) else { return };
        let (region, is_holder) = (puller.source.0, self.holders.front() == Some(&puller.source));
        match &puller.fault {
            Some(Fault::HeldBy(nodes)) => {
                let usual = sources(host, stream, placement).first().copied();
                let has_usual = usual.is_some_and(|(_, node)| nodes.contains(&node));
                let others = nodes.iter().filter(|node| !has_usual && **node != host.me.node);
                self.holders = others.map(|node| (region, *node)).collect();
                if !self.holders.is_empty() {
                    reached!("a copy was sent to a node that holds a backlog");
                }
            }
            Some(_) if is_holder => _ = self.holders.pop_front(),
            None if is_holder && puller.offered.is_some() && !puller.is_offered() => self.holders.clear(),
            _ if !is_holder => self.holders.clear(),
            _ => {}
        }
    }

    /// Begins to pull from the source whose turn it is.
    fn choose(&mut self, host: &mut Host, stream: Stream, sources: &[Source]) {
        let best = sources.first().copied();
        self.chosen = (best, host.now);
        let earlier = self.puller.take();
        self.puller = best.filter(|_| host.map.births.is_known(stream.origin)).map(|_| {
            let source = sources[self.turn % sources.len()];
            let is_preferred = |best: &Source| best.0 == stream.origin && *best != source;
            self.scout.watch(best.filter(|best| is_preferred(best) && !self.is_best_lacking));
            if source.0 != stream.origin && source.0 != host.origin {
                reached!("a stream was pulled through a third region");
            }
            // What is admitted is safe on the other replicas, and can be filled in later.
            let after = Stamp::end_of(host.tip(stream.lane).links[stream.origin]);
            let range = (host.store.tip(stream).position.index + 1, Index::MAX);
            let mut puller = Puller::new(host, Subject { stream, history: false }, source, range, after)
                .succeeding(earlier.as_ref());
            puller.extend_credit(host);
            if let Some(earlier) = earlier.filter(|earlier| earlier.source != source) {
                pull_nothing(host, stream, earlier.source);
            }
            puller
        });
    }
}

/// H3: the last records of a *hole*, which is a gap that may reach beyond what the region has admitted.
///
/// A power cut can keep the end of a write and lose its middle. That looks like a leap over admitted records,
/// and only the gap's own last record can tell them apart.
fn end_of_hole(host: &Host, stream: Stream) -> Option<RangeInclusive<Index>> {
    let (first, last) = host.store.gaps(stream).last()?.into_inner();
    let next = host.store.pieces(stream, last + 1..=last + 1).next();
    let bound = next.map_or(host.store.tip(stream).clock, |piece| piece.end.clock);
    let is_admitted = bound <= Stamp::end_of(Neighbours::admitted_here(host)[stream.origin]);
    let is_lost = || damage_at(host, stream, last).is_some();
    (!is_admitted && !is_lost()).then(|| first.max(last.saturating_sub(HOLE_STEP))..=last)
}

/// Whether the record is from a log that has some other record in the place of `tip`.
fn contradicts(record: &Record, tip: Position) -> bool {
    record.generation_at(tip.index).is_some_and(|generation| generation != tip.generation)
}

fn lacks_admitted(host: &Host, stream: Stream) -> bool {
    host.store.tip(stream).closed < RangeMap::admitted(host, stream)
}

/// Whether the source has not supplied what some other replica here must have.
fn is_behind(host: &Host, stream: Stream, puller: &Puller) -> bool {
    lacks_admitted(host, stream) && host.now - puller.advanced >= STALE_AFTER / 4
}

fn gateway(host: &Host, stream: Stream, placement: &Placement) -> NodeId {
    let members = &placement.roster.members;
    members[Layout::gateway(host.origin, stream.origin, members.len())].node
}

/// The member before this one, in a ring that begins at the gateway. So each passes a stream on once.
fn upstream(host: &Host, placement: &Placement, gateway: NodeId) -> NodeId {
    let ring = &placement.roster.members;
    let place = ring.iter().position(|member| member.node == host.me.node);
    place.map_or(gateway, |place| ring[(place + ring.len() - 1) % ring.len()].node)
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
    let upstream = upstream(host, placement, gateway);
    sources.sort_by_key(|(_, node)| (*node != upstream, *node != gateway));
    // No local read may wait on a remote link, so what is admitted is fetched from local peers.
    if is_gateway && !lacks_admitted(host, stream) {
        sources.clear();
    } else if is_gateway {
        let former = RangeMap::holders_of_any(host, stream).filter(|node| !placement.has_node(*node));
        sources.extend(former.map(|node| (host.origin, node)));
    }
    if is_gateway {
        let living = || host.remote_origins().filter(|origin| !host.map.retired.contains(origin));
        // A heal waits a moment for the origin's usual replica. Any other source would only send the same records too.
        let is_settled = |origin: &Origin| host.neighbours.is_settled(host.now, *origin);
        let is_origin_back =
            |origin: &Origin| *origin == stream.origin && host.neighbours.is_reachable(host.now, *origin);
        let mut regions: Vec<_> = living().filter(|it| is_settled(it) || is_origin_back(it)).collect();
        regions.sort_by_key(|origin| *origin != stream.origin);
        // Each region has its own follower to pull from. A head's link is kept for appends.
        let replicas = |origin| {
            let nodes = host.neighbours.replicas(origin, stream.lane);
            let followers = nodes.len().saturating_sub(1).max(1);
            let first = 1 + (Layout::gateway(origin, host.origin, usize::MAX) - 1) % followers;
            nodes.iter().cycle().skip(first).take(nodes.len()).map(move |node| (origin, *node))
        };
        // Those come first, so that a relay is tried before a cut-off origin's other replicas.
        sources.extend(regions.iter().flat_map(|origin| replicas(*origin).take(1)));
        sources
            .extend(regions.iter().copied().filter(is_settled).flat_map(|origin| replicas(origin).skip(1)));
        // With no one answering, keep knocking at the origin, to be there the moment that it heals.
        if regions.is_empty() {
            sources.extend(living().filter(|origin| *origin == stream.origin).flat_map(replicas).take(1));
        }
    }
    // If every member is new, what is admitted may be left only on a former one.
    if lacks_admitted(host, stream) {
        let bystanders = host.map.present_nodes().filter(|node| !placement.has_node(*node));
        sources.extend(bystanders.map(|node| (host.origin, node)));
    }
    sources
}

#[cfg(test)]
mod tests {
    use sennit_storage::MemoryDisk;
    use sennit_wire::{Generation, Header, Lane, Region, RunsBuilder, Summary, bundle};

    use super::*;
    use crate::tests::process::{Process, cluster, member};

    const STREAM: Stream = Stream { lane: Lane(0), origin: Origin(1) };

    /// A stream of 40 records, whose second generation opens at the given one.
    fn log(opening: Index) -> Vec<Record> {
        let generation = |index| Generation(if index < opening { 1 } else { 2 });
        let record = |index| {
            let position = Position { generation: generation(index), index };
            let clock = Stamp::new(Epoch(index), 0, STREAM.lane, STREAM.origin);
            let summary = Summary { position, clock, closed: Epoch(index - 1), ..Summary::default() };
            let header =
                Header { stream: STREAM, summary, previous: generation(index - 1), ..Header::default() };
            Record::build(header, &[], &mut RunsBuilder::default())
        };
        (1..=40).map(record).collect()
    }

    fn start() -> Process {
        let mut cluster = cluster(1, 1);
        cluster.regions.push(Region { name: "far".into(), nodes: Vec::new() });
        Process::start(&cluster, member(0, 0), MemoryDisk::new()).0
    }

    /// How far a copy of the first 20 records of generation 1 gets, when it is sent these.
    fn tip_after(records: &[Record]) -> Index {
        let mut process = start();
        let (host, mut copy) = (process.server.parts().0, Copy::default());
        log(Index::MAX).into_iter().take(20).for_each(|record| host.store.add(record));
        copy.store(host, STREAM, records.iter().filter(|record| record.index() > 20).cloned().collect());
        host.store.tip(STREAM).position.index
    }

    #[test]
    fn a_copy_with_a_hole_reports_no_epoch_until_that_is_filled() {
        let mut process = start();
        let (host, mut records) = (process.server.parts().0, log(Index::MAX));
        let torn: Vec<_> = records.drain(10..15).collect();
        records.into_iter().for_each(|record| host.store.add(record));
        let mut copy = Copy::new(host, STREAM);
        for record in torn.into_iter().rev() {
            copy.fill_hole(host, STREAM);
            assert!(copy.unsynced.is_empty());
            host.store.add(record);
        }
        copy.fill_hole(host, STREAM);
        assert_eq!(copy.unsynced, [(host.store.written(), Epoch(39))]);
    }

    #[test]
    fn a_copy_goes_on_only_if_its_origin_still_has_its_tip_however_the_records_are_bundled() {
        for opening in 2..=41 {
            let (records, expected) = (log(opening), if opening > 20 { 40 } else { 20 });
            assert_eq!(tip_after(&records), expected, "opened at {opening}");
            assert_eq!(tip_after(&bundle(&records)), expected, "opened at {opening}, and bundled");
        }
    }
}
