//! Copying the ranges of one lane that the [plan](crate::history) has given to this node.

use std::time::Duration;

use sennit_wire::{Index, Record, Stamp, Summary, Time};

use super::damage::{DamageDetector, Gap, damage_at};
use super::puller::{Fault, Puller, Source};
use super::tombstones::foreign_tombstones;
use super::{Neighbours, Subject};
use crate::history::{RangeMap, Repair};
use crate::host::Host;
use crate::lane::{Log, Replica};

/// The rest after a source has failed, so that a gap which no one can fill costs little.
const PAUSE: Duration = Duration::from_millis(60);

/// A lane's state can be large, so it is asked for no more often than this.
const STATE_REQUEST_INTERVAL: Duration = Duration::from_millis(500);

/// Works on one gap at a time.
#[derive(Default)]
pub(super) struct Backfill {
    pub puller: Option<Puller>,
    /// Chooses the gap and the source. It rises with each failure.
    turn: usize,
    resume_at: Time,
    /// The requested ranges that were lacking at the last tick.
    requests: Vec<Repair>,
    /// The lane's state here is too old to verify what is to be copied.
    needs_state: bool,
    state_request_at: Time,
    /// Whether it has had its one go at the part that exists in no other region.
    tried_unshipped: bool,
    damage: DamageDetector,
}

impl Backfill {
    /// `repairs` are the lane's, the most urgent first.
    pub fn tick(&mut self, host: &mut Host, replica: &Replica, repairs: &[Repair]) {
        if let Some(puller) = &mut self.puller {
            puller.tick(host);
        }
        if let Some(puller) = self.puller.take_if(|puller| puller.fault.is_some() && !puller.is_ready()) {
            self.fail(host, &puller);
        }
        if self.puller.take_if(|puller| puller.next > puller.until).is_some() {
            (self.turn, host.ranges.is_stale) = (0, true);
        }
        // Its holder may have come back, or another node may have been quicker.
        let is_wanted = |puller: &Puller| {
            repairs.iter().any(|it| {
                it.stream == puller.subject.stream && it.first <= puller.until && puller.next <= it.last
            })
        };
        self.puller.take_if(|puller| !is_wanted(puller));
        self.yield_to_new_requests(host, repairs);

        let tip = host.tip(replica.log().lane).position.index;
        self.needs_state |=
            tip == 0 || repairs.iter().any(|it| it.stream.origin == host.origin && it.last > tip);
        if host.now >= self.state_request_at && std::mem::take(&mut self.needs_state) {
            self.state_request_at = host.now + STATE_REQUEST_INTERVAL;
            replica.request_state(host);
        }
        if self.puller.is_none() && host.now >= self.resume_at {
            self.begin(host, replica.log(), repairs);
        }
    }

    fn fail(&mut self, host: &Host, puller: &Puller) {
        self.damage.handle_failure(puller);
        self.turn += 1;
        self.resume_at = host.now + PAUSE;
    }

    /// A repair can take hours, so it is interrupted for records that something waits for. Those come first
    /// among the gaps.
    fn yield_to_new_requests(&mut self, host: &Host, repairs: &[Repair]) {
        let is_awaited = |it: &Repair| it.is_requested && !lacking(host, it).is_empty();
        let earlier =
            std::mem::replace(&mut self.requests, repairs.iter().copied().filter(is_awaited).collect());
        if self.requests.iter().any(|request| !earlier.contains(request)) {
            self.puller = None;
            self.turn %= all_sources(host).len().max(1);
        }
    }

    /// Whether requested records have arrived, and are ready to be stored.
    pub fn has_requested_records(&self) -> bool {
        self.puller.as_ref().filter(|puller| puller.is_ready()).is_some_and(|puller| {
            let mut requests = self.requests.iter().filter(|it| it.stream == puller.subject.stream);
            requests.any(|it| (it.first..=it.last).contains(&puller.next))
        })
    }

    fn begin(&mut self, host: &mut Host, log: &Log, repairs: &[Repair]) {
        let mut gaps: Vec<_> = repairs.iter().flat_map(|repair| lacking(host, repair)).collect();
        let everyone = all_sources(host);
        self.damage.judge(host, log.lane, &everyone, &mut gaps);
        if gaps.is_empty() || everyone.is_empty() {
            return;
        }
        let (stream, range) = gaps[self.turn / everyone.len() % gaps.len()];
        let holders = RangeMap::holders(host, stream, range.0);
        let source = match holders.first() {
            Some(holder) if self.turn % everyone.len() < holders.len() => (host.origin, *holder),
            _ => everyone[self.turn % everyone.len()],
        };
        let is_local = stream.origin == host.origin;
        let shipped = Neighbours::shipped(host)[host.origin];
        let unshipped_first = is_local
            && !std::mem::replace(&mut self.tried_unshipped, true)
            && shipped < host.store.tip(stream).newest_entry;
        let after = if unshipped_first { Stamp::end_of(shipped) } else { Stamp::ZERO };
        let committed = is_local.then(|| (log.state.lineage.clone(), host.tip(log.lane).position.index));
        let mut puller =
            Puller::new(host, Subject { stream, history: true }, source, range, after).vouching(committed);
        puller.extend_credit(host);
        self.puller = Some(puller);
    }

    /// Stores the next records, and returns their size.
    pub fn store_next(&mut self, host: &mut Host, log: &Log) -> u64 {
        let Some(puller) = &mut self.puller else { return 0 };
        let (stream, wanted) = (puller.subject.stream, puller.next);
        let records = puller.take(host).unwrap_or_default();
        let tip = host.store.tip(stream).position.index;
        let is_unfit = if stream.origin == host.origin {
            // A bundle may go beyond the range that was asked for. It can be stored only behind the tip.
            self.needs_state |= records.iter().any(|record| record.index() > tip);
            records.iter().any(|record| log.state.lineage.contradicts(record.position()))
        } else {
            // H3: a node that joins the lane reports its tip as whole, so only admitted records may lie in a gap before that.
            // A bundle of those may end with the record that closes the last admitted epoch.
            let admitted = host.tip(stream.lane).links[stream.origin];
            let is_early = |record: &Record| {
                let Summary { closed, newest_entry, .. } = *record.summary();
                record.index() > tip && closed.max(newest_entry) > admitted
            };
            self.needs_state |= records.iter().any(is_early);
            records.first().is_some_and(|first| first.first_index() > tip + 1 && is_early(first))
        };
        if is_unfit {
            puller.fault = Some(Fault::Missing);
            puller.until = Index::MAX;
            return 0;
        }
        reached!("a gap was filled from a peer");
        let bytes = records.iter().map(Record::bytes).map(|bytes| bytes.len() as u64).sum();
        host.totals.repaired_bytes += bytes;
        for record in records {
            let is_incomplete =
                |record: &Record| puller.is_foreign && foreign_tombstones(host, record).next().is_some();
            let Some(record) = (if is_incomplete(&record) { record.tail_from(wanted) } else { Some(record) })
            else {
                continue;
            };
            // Another region's tombstones will do only once no node of any region has the entries.
            let first = record.first_index().max(wanted);
            if is_incomplete(&record) && damage_at(host, stream, first).is_none() {
                reached!("a repair passed over records that another region had trimmed");
                let mut puller = self.puller.take().expect("it has just given records");
                (puller.next, puller.lacks) = (first, Some(first..=puller.until.max(first)));
                self.fail(host, &puller);
                return bytes;
            }
            host.store.add(record);
        }
        puller.extend_credit(host);
        bytes
    }
}

/// The parts of the range that are not here, and that the store would take.
fn lacking(host: &Host, &Repair { stream, first, last, .. }: &Repair) -> Vec<Gap> {
    let tip = host.store.tip(stream).position.index;
    let beyond_tip = (stream.origin != host.origin).then_some(tip + 1..=Index::MAX);
    let gaps = host.store.gaps(stream).chain(beyond_tip);
    let clipped = gaps.map(|gap| (first.max(*gap.start()), last.min(*gap.end())));
    clipped.filter(|(first, last)| first <= last).map(|range| (stream, range)).collect()
}

/// Every other node of this region, and then of the regions that answer.
fn all_sources(host: &Host) -> Vec<Source> {
    let local = host.map.present_nodes().filter(|node| *node != host.me.node).map(|node| (host.origin, node));
    let reachable = host.remote_origins().filter(|origin| host.neighbours.is_reachable(host.now, *origin));
    let remote = reachable.flat_map(|origin| host.neighbours.nodes(origin).map(move |node| (origin, node)));
    local.chain(remote).collect()
}
