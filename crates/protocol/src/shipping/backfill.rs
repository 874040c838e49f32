//! Filling the gaps in a replica's streams: a learner's history, and whatever a disk has damaged.

use std::time::Duration;

use sennit_wire::{Index, Record, Stamp, Stream, Time};

use super::damage::DamageDetector;
use super::puller::{Fault, Puller, Source};
use super::{Neighbours, Subject};
use crate::control::Placement;
use crate::host::Host;
use crate::lane::Log;

/// The rest after a source has failed, so that a gap which no one can fill costs little.
const PAUSE: Duration = Duration::from_millis(60);

/// Works on one gap at a time.
#[derive(Default)]
pub(super) struct Backfill {
    pub puller: Option<Puller>,
    /// Chooses the gap and the source. It rises with each failure.
    turn: usize,
    resume_at: Time,
    /// Whether it has had its one go at the part that exists in no other region.
    tried_unshipped: bool,
    damage: DamageDetector,
}

/// Every gap in the lane, local ones first, and newer before older.
pub(super) fn gaps(host: &Host, log: &Log) -> Vec<(Stream, (Index, Index))> {
    let mut gaps = Vec::new();
    for origin in host.remote_origins().chain([host.origin]) {
        let stream = Stream { lane: log.lane, origin };
        gaps.extend(host.store.gaps(stream).map(|gap| (stream, gap.into_inner())));
    }
    gaps.reverse();
    gaps
}

impl Backfill {
    pub fn tick(&mut self, host: &mut Host, log: &Log, placement: &Placement) {
        if let Some(puller) = &mut self.puller {
            puller.tick(host);
        }
        if let Some(puller) = self.puller.take_if(|puller| puller.fault.is_some() && !puller.is_ready()) {
            self.damage.handle_failure(&puller);
            self.turn += 1;
            self.resume_at = host.now + PAUSE;
        }
        self.puller.take_if(|puller| puller.next > puller.until);
        if self.puller.is_none() && host.now >= self.resume_at {
            self.begin(host, log, placement);
        }
    }

    fn begin(&mut self, host: &mut Host, log: &Log, placement: &Placement) {
        let mut gaps = gaps(host, log);
        if gaps.is_empty() {
            self.damage.judge(host, log.lane, &[], &mut gaps);
            self.turn = usize::from(host.me.node.0) % 2;
            return;
        }
        let sources = sources(host, log, placement);
        self.damage.judge(host, log.lane, &sources, &mut gaps);
        if sources.is_empty() {
            return;
        }
        let (stream, range) = gaps[self.turn / sources.len() % gaps.len()];
        let is_local = stream.origin == host.origin;
        let shipped = Neighbours::shipped(host)[host.origin];
        let unshipped_first = is_local
            && !std::mem::replace(&mut self.tried_unshipped, true)
            && shipped < host.store.tip(stream).newest_entry;
        let after = if unshipped_first { Stamp::end_of(shipped) } else { Stamp::ZERO };
        let committed = is_local.then(|| (log.state.lineage.clone(), host.tip(log.lane).position.index));
        let source = sources[self.turn % sources.len()];
        let mut puller =
            Puller::new(host, Subject { stream, history: true }, source, range, after).vouching(committed);
        puller.extend_credit(host);
        self.puller = Some(puller);
    }

    /// Stores the next records, and returns their size.
    pub fn store_next(&mut self, host: &mut Host, log: &Log) -> u64 {
        let Some(puller) = &mut self.puller else { return 0 };
        let records = puller.take(host).unwrap_or_default();
        let is_local = puller.subject.stream.origin == host.origin;
        if is_local && records.iter().any(|record| log.state.lineage.contradicts(record.position())) {
            puller.fault = Some(Fault::Missing);
            puller.until = Index::MAX;
            return 0;
        }
        reached!("a gap was filled from a peer");
        let bytes = records.iter().map(Record::bytes).map(|bytes| bytes.len() as u64).sum();
        records.into_iter().for_each(|record| host.store.add(record));
        puller.extend_credit(host);
        bytes
    }
}

/// The members, followers first; then nodes that may once have been members; then other regions.
fn sources(host: &Host, log: &Log, placement: &Placement) -> Vec<Source> {
    let mut nodes: Vec<_> = placement.nodes().collect();
    nodes.reverse();
    nodes.extend(host.map.present_nodes().filter(|node| !placement.has_node(*node)));
    let local = nodes.into_iter().filter(|node| *node != host.me.node).map(|node| (host.origin, node));
    let reachable = host.remote_origins().filter(|origin| host.neighbours.is_reachable(host.now, *origin));
    let remote = reachable.flat_map(|origin| {
        host.neighbours.replicas(origin, log.lane).iter().map(move |node| (origin, *node))
    });
    local.chain(remote).collect()
}
