//! The chains against the clock: an append acknowledged before another began comes first, and a reader
//! from the end starts at the end.
//!
//! Only appends to one region are compared. One that is acknowledged abroad takes time to arrive.

use super::chains::{Chain, Chains};
use crate::ledger::Ledger;
use crate::report::Seconds;
use crate::{Promise, Report, Start, Time};

pub(super) fn check(ledger: &Ledger, chains: &Chains, report: &mut Report) {
    let mut pairs = 0;
    for chain in &chains.chains {
        pairs += chains.pieces(chain.slots()).map(|piece| check_piece(ledger, piece, report)).sum::<usize>();
        check_nothing_was_passed_over(ledger, chains, chain, report);
    }
    report.weigh(Promise::OneOrder, pairs, "neighbours ordered in real time");
    check_starts_are_not_late(ledger, chains, report);
    check_starts_are_not_early(ledger, report);
}

/// Returns how many neighbours had to be in this order.
fn check_piece(ledger: &Ledger, piece: &[u32], report: &mut Report) -> usize {
    let (mut pairs, mut previous, mut newest) = (0, piece[0], piece[0]);
    for &slot in &piece[1..] {
        if precedes(ledger, slot, newest) {
            report.violate(Promise::OneOrder, || story(ledger, slot, newest, "the later one came first"));
        }
        pairs += usize::from(precedes(ledger, previous, slot));
        newest = if begun(ledger, slot) > begun(ledger, newest) { slot } else { newest };
        previous = slot;
    }
    pairs
}

/// Finds an entry that is missing from a piece although real time puts it inside.
fn check_nothing_was_passed_over(ledger: &Ledger, chains: &Chains, chain: &Chain, report: &mut Report) {
    if chain.rest().is_empty() {
        return;
    }
    let newest_of = |piece: &[u32]| piece.iter().copied().max_by_key(|slot| begun(ledger, *slot));
    let known = |slot: &u32| ledger.first_placed(*slot);
    // For each time, the newest slot of all the pieces that had begun by then.
    let pieces = chains.pieces(chain.rest()).filter(|piece| piece.len() > 1);
    let mut spans: Vec<(Time, u32)> =
        pieces.filter_map(|piece| piece.iter().map(known).min().zip(newest_of(piece))).collect();
    spans.sort_unstable();
    for position in 1..spans.len() {
        if begun(ledger, spans[position - 1].1) > begun(ledger, spans[position].1) {
            spans[position].1 = spans[position - 1].1;
        }
    }
    let newest_on_stem = newest_of(chain.stem());
    for piece in chains.pieces(chain.rest()) {
        let first = piece[0];
        let earlier =
            spans.partition_point(|(since, _)| ledger.header.is_before(*since, begun(ledger, first)));
        let rivals = newest_on_stem.into_iter().chain(spans[..earlier].last().map(|(_, newest)| *newest));
        if let Some(later) = rivals.into_iter().find(|later| precedes(ledger, first, *later)) {
            let outcome = "a reader went past it to the later one";
            report.violate(Promise::OneOrder, || story(ledger, first, later, outcome));
        }
    }
}

fn check_starts_are_not_late(ledger: &Ledger, chains: &Chains, report: &mut Report) {
    for arrival in &chains.arrivals {
        let Some(link) = chains.links.link_to(arrival.slot) else { continue };
        if chains.links.is_slot(link.before)
            && ledger.header.is_before(arrival.opened, begun(ledger, link.before))
            && !ledger
                .is_before_start(chains.places[arrival.reader as usize].root, ledger.slot(link.before).entry)
        {
            report.violate(Promise::OneOrder, || {
                format!(
                    "At {}, {} had its start. It skipped {}, which began at {},\n\
                     and got the next: {}.",
                    Seconds(arrival.opened),
                    ledger.reader_name(arrival.reader),
                    ledger.entry_name(ledger.slot(link.before).entry),
                    Seconds(begun(ledger, link.before)),
                    chains.links.describe(ledger, link),
                )
            });
        }
    }
}

fn check_starts_are_not_early(ledger: &Ledger, report: &mut Report) {
    let tails = || ledger.numbered_readers().filter(|(_, reader)| reader.start == Start::End);
    for (number, reader) in tails() {
        let known_here = |entry: u32| {
            let delivered = ledger.first_deliveries(entry)[usize::from(reader.region)];
            let entry = ledger.entry(entry);
            if entry.origin == reader.region { delivered.min(entry.acknowledged) } else { delivered }
        };
        let is_old = |entry: &&u32| ledger.header.is_before(known_here(**entry), reader.begun);
        if let Some(&entry) = reader.deliveries.iter().find(is_old) {
            report.violate(Promise::Fresh, || {
                format!(
                    "At {}, {} began from the end.\nIt got {}, which the region already had at {}.",
                    Seconds(reader.begun),
                    ledger.reader_name(number),
                    ledger.entry_name(entry),
                    Seconds(known_here(entry)),
                )
            });
        }
    }
    report.weigh(Promise::Fresh, tails().filter(|(_, tail)| !tail.deliveries.is_empty()).count(), "tails");
}

fn begun(ledger: &Ledger, slot: u32) -> Time {
    ledger.entry(ledger.slot(slot).entry).begun
}

fn precedes(ledger: &Ledger, earlier: u32, later: u32) -> bool {
    ledger.header.is_before(ledger.entry(ledger.slot(earlier).entry).acknowledged, begun(ledger, later))
}

fn story(ledger: &Ledger, earlier: u32, later: u32, outcome: &str) -> String {
    let (earlier, later) = (ledger.slot(earlier), ledger.slot(later));
    format!(
        "At {}, {} was acknowledged.\nAt {}, {} began.\nYet on shard {} {outcome}.",
        Seconds(ledger.entry(earlier.entry).acknowledged),
        ledger.entry_name(earlier.entry),
        Seconds(ledger.entry(later.entry).begun),
        ledger.entry_name(later.entry),
        ledger.shard_name(earlier.shard),
    )
}
