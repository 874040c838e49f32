//! A fenced writer can change nothing.
//!
//! What it had in flight is settled by the time of the fence; `due` holds reads to that.

use rustc_hash::FxHashMap;

use super::chains::Chains;
use super::outcomes::sighting;
use super::timeline::Timeline;
use crate::ledger::{Ledger, NEVER};
use crate::report::Seconds;
use crate::{Promise, Report};

pub(super) fn check(ledger: &Ledger, chains: &Chains, timeline: &Timeline, report: &mut Report) {
    if ledger.writers.is_empty() {
        return;
    }
    let mut at_risk = 0;
    for (number, entry) in ledger.numbered_entries() {
        let fenced = timeline.fenced(ledger, number);
        at_risk += usize::from(fenced != NEVER && entry.ended >= fenced);
        if entry.exists && ledger.header.is_before(fenced, entry.begun) {
            report.violate(Promise::DeadClients, || {
                let (seen, begun, fenced) = (sighting(ledger, number), Seconds(entry.begun), Seconds(fenced));
                format!("{seen},\nbut it began at {begun}, and its writer had been fenced at {fenced}.")
            });
        }
    }
    report.weigh(Promise::DeadClients, at_risk, "appends of fenced writers");
    for piece in chains.chains.iter().flat_map(|chain| chains.pieces(chain.slots())) {
        check_incarnations_rise(ledger, piece, report);
    }
}

fn check_incarnations_rise(ledger: &Ledger, piece: &[u32], report: &mut Report) {
    let mut newest = FxHashMap::default();
    for slot in piece.iter().map(|slot| ledger.slot(*slot)) {
        let Some(writer) = ledger.writers.get(&slot.entry) else { continue };
        let (incarnation, entry) = *newest.entry(writer.name).or_insert((writer.incarnation, slot.entry));
        if writer.incarnation > incarnation {
            newest.insert(writer.name, (writer.incarnation, slot.entry));
        } else if writer.incarnation < incarnation {
            report.violate(Promise::DeadClients, || {
                format!(
                    "Incarnation {incarnation} of writer {} wrote {}.\n\
                     After it on shard {} comes {}, from incarnation {}.",
                    writer.name,
                    ledger.entry_name(entry),
                    ledger.shard_name(slot.shard),
                    ledger.entry_name(slot.entry),
                    writer.incarnation,
                )
            });
        }
    }
}
