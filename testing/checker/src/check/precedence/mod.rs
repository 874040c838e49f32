//! Every reason for one entry to come before another in a region, as a graph that must have no cycle.
//!
//! A reader's last delivery comes before all that the reader is still owed. That edge turns a missing
//! cause into a cycle, so nothing has to carry a causal past around.
//!
//! The nodes are the entries, and then junctions that keep the edges few: the rest of each chain, each
//! context, and each state of a session's knowledge.
//!
//! See journal/20.

mod sessions;
mod story;

use super::chains::{Beyond, Chains};
use super::cycle::{self, Edge, Graph};
use crate::ledger::Ledger;
use crate::{Promise, Region, Report, Start};
use sessions::Sessions;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Why {
    /// This session knew of the one when it began the other.
    Session(u32),
    /// This session pipelined them to one shard.
    Pipeline(u32),
    /// This reader, of the region being judged, got them in this order.
    Reader(u32),
    /// This reader, of any region, got them in this order on a chain.
    Chain(u32),
    /// The one is on a chain's stem, and the other is not.
    Stem,
    /// This reader got the one, and is still owed the other.
    Owed(u32),
    /// This reader started after the one, and got the other.
    Skipped(u32),
}

pub(super) fn check(ledger: &Ledger, chains: &Chains, report: &mut Report) {
    let sessions = Sessions::new(ledger, (ledger.entries.len() + chains.chains.len()) as u32);
    for region in (0..=Region::MAX).take(ledger.regions()) {
        if ledger.readers.iter().any(|reader| reader.region == region)
            && let Some(cycle) = cycle::find(&Precedence { ledger, chains, sessions: &sessions, region })
        {
            story::report(ledger, region, cycle, report);
        }
    }
    sessions.weigh(report);
    let is_atomic = |entry: &&u32| ledger.entry(**entry).width > 1;
    let atomic = ledger.readers.iter().map(|reader| reader.deliveries.iter().filter(is_atomic).count());
    report.weigh(Promise::Atomic, atomic.sum(), "deliveries of atomic appends");
    let merging =
        ledger.readers.iter().filter(|reader| reader.shards.len() > 1 && reader.deliveries.len() > 1);
    report.weigh(Promise::Atomic, merging.count(), "readers of several shards");
    report.weigh(
        Promise::Causal,
        chains.places.iter().filter(|place| place.has_moved).count(),
        "moved bookmarks",
    );
}

struct Precedence<'a> {
    ledger: &'a Ledger,
    chains: &'a Chains,
    sessions: &'a Sessions<'a>,
    region: Region,
}

impl Graph for Precedence<'_> {
    type Why = Why;

    fn nodes(&self) -> usize {
        self.sessions.end_of_nodes()
    }

    fn counts(&self, node: u32) -> bool {
        (node as usize) < self.ledger.entries.len()
    }

    fn edges(&self, visit: &mut impl FnMut(Edge<Why>)) {
        self.reader_edges(visit);
        self.chain_edges(visit);
        self.sessions.edges(visit);
    }
}

impl Precedence<'_> {
    fn rest_of(&self, chain: usize) -> u32 {
        (self.ledger.entries.len() + chain) as u32
    }

    fn entry_of(&self, slot: u32) -> u32 {
        self.ledger.slot(slot).entry
    }

    fn reader_edges(&self, visit: &mut impl FnMut(Edge<Why>)) {
        let Self { ledger, chains, region, .. } = *self;
        for (number, reader) in ledger.numbered_readers().filter(|(_, reader)| reader.region == region) {
            for pair in reader.deliveries.windows(2) {
                visit(Edge { from: pair[0], to: pair[1], why: Why::Reader(number) });
            }
            let Some(&from) = reader.deliveries.last() else { continue };
            for debt in chains.debts(ledger, number) {
                let beyond = match debt.beyond {
                    Beyond::Rest => Some(self.rest_of(debt.chain)),
                    Beyond::BegunSince(position) => {
                        chains.chains[debt.chain].by_beginning.get(position).map(|(_, entry)| *entry)
                    }
                };
                let owed = debt.next.map(|slot| self.entry_of(slot)).into_iter().chain(beyond);
                owed.for_each(|to| visit(Edge { from, to, why: Why::Owed(number) }));
            }
        }
        for arrival in
            chains.arrivals.iter().filter(|arrival| ledger.readers[arrival.reader as usize].region == region)
        {
            let link = chains.links.link_to(arrival.slot).filter(|link| chains.links.is_slot(link.before));
            if let Some((link, to)) = link.zip(arrival.cut) {
                visit(Edge { from: self.entry_of(link.before), to, why: Why::Skipped(arrival.reader) });
            }
        }
    }

    fn chain_edges(&self, visit: &mut impl FnMut(Edge<Why>)) {
        let links = &self.chains.links;
        for link in (0..self.ledger.slots.len() as u32).filter_map(|slot| links.link_to(slot)) {
            // A reader of this region has given its own edges already.
            if links.is_slot(link.before) && !self.is_plain_witness(link.reader) {
                let (from, to) = (self.entry_of(link.before), self.entry_of(link.after));
                visit(Edge { from, to, why: Why::Chain(link.reader) });
            }
        }
        for (number, chain) in self.chains.chains.iter().enumerate() {
            let rest = self.rest_of(number);
            if let Some(last) = chain.stem().last() {
                visit(Edge { from: self.entry_of(*last), to: rest, why: Why::Stem });
            }
            for piece in self.chains.pieces(chain.rest()) {
                visit(Edge { from: rest, to: self.entry_of(piece[0]), why: Why::Stem });
            }
        }
    }

    /// Whether both ends of the reader's links are among its own deliveries, in this region.
    fn is_plain_witness(&self, reader: u32) -> bool {
        let reader = &self.ledger.readers[reader as usize];
        reader.region == self.region && !matches!(reader.start, Start::Bookmark { .. })
    }
}
