//! Conditional appends: no entry with a guarded tag lies between a guard and its append, and a conflict
//! names an entry that would have.
//!
//! The promise speaks of stamps, so this also checks that readers get tagged entries in stamp order.

use std::collections::{BTreeMap, BTreeSet};

use super::chains::Chains;
use crate::ledger::Ledger;
use crate::{Event, Guard, Promise, Region, Report, Stamp, Tag};

/// The entries of one origin that have one tag.
#[derive(Default)]
struct Writers {
    stamped: BTreeMap<Stamp, u32>,
    /// Whether some may exist that nobody has seen.
    has_unseen: bool,
}

pub(super) fn check(ledger: &Ledger, chains: &Chains, report: &mut Report) {
    if !ledger
        .marks
        .iter()
        .any(|(_, mark)| matches!(mark, Event::AppendTagged { .. } | Event::GuardFailed { .. }))
    {
        return;
    }
    let mut writers = BTreeMap::<(Region, Tag), Writers>::new();
    let mut guarded = BTreeMap::<u32, &[Guard]>::new();
    for (_, mark) in &ledger.marks {
        let Event::AppendTagged { id, tags, guards } = mark else { continue };
        let Some(number) = ledger.ids.find(*id) else {
            report.violate(Promise::WellFormed, || format!("Append {id} has tags, yet never began."));
            continue;
        };
        let entry = ledger.entry(number);
        guarded.insert(number, guards);
        for tag in tags {
            let writers = writers.entry((entry.origin, *tag)).or_default();
            writers.stamped.extend(entry.stamped.then_some((entry.stamp, number)));
            writers.has_unseen |= !entry.stamped && !entry.refused;
        }
    }
    check_order(ledger, chains, &guarded.keys().copied().collect(), report);

    let mut passed = 0;
    for (number, guards) in guarded.iter().filter(|(number, _)| ledger.entry(**number).stamped) {
        let entry = ledger.entry(*number);
        passed += guards.len();
        for Guard { tag: tag @ (shard, name), since } in *guards {
            let before =
                writers.get(&(entry.origin, *tag)).and_then(|it| it.stamped.range(..entry.stamp).next_back());
            if let Some((stamp, rival)) = before.filter(|(stamp, _)| *stamp > since) {
                report.violate(Promise::Guarded, || {
                    format!(
                        "The guard of {} forbids tag {name} on shard {shard} after {since}, and it got {},\n\
                         but {} has that tag, and got {stamp}.",
                        ledger.entry_name(*number),
                        entry.stamp,
                        ledger.entry_name(*rival),
                    )
                });
            }
        }
    }
    report.weigh(Promise::Guarded, passed, "guards that passed");

    let mut failed = 0;
    for (_, mark) in &ledger.marks {
        let Event::GuardFailed { id, entry: named, stale } = *mark else { continue };
        failed += 1;
        let is_deserved = ledger.ids.find(id).is_some_and(|number| {
            let origin = ledger.entry(number).origin;
            let mut guards = guarded.get(&number).into_iter().flat_map(|guards| *guards);
            guards.any(|Guard { tag: (shard, name), since }| {
                let (first, last) = if stale { (0, u64::MAX) } else { (*name, *name) };
                let mut rivals = writers.range((origin, (*shard, first))..=(origin, (*shard, last)));
                let is_named =
                    |it: &Writers| it.stamped.get(&named).map_or(it.has_unseen, |rival| *rival != number);
                named > *since && rivals.any(|(_, writers)| is_named(writers))
            })
        });
        if !is_deserved {
            report.violate(Promise::Guarded, || {
                format!("Append {id} was told that the entry stamped {named} is in its way,\nbut it is not.")
            });
        }
    }
    report.weigh(Promise::Guarded, failed, "conflicts");
}

fn check_order(ledger: &Ledger, chains: &Chains, conditional: &BTreeSet<u32>, report: &mut Report) {
    for piece in chains.chains.iter().flat_map(|chain| chains.pieces(chain.slots())) {
        let entries = piece.iter().map(|slot| ledger.slot(*slot).entry);
        let entries: Vec<_> = entries.filter(|entry| conditional.contains(entry)).collect();
        for pair in
            entries.windows(2).filter(|pair| ledger.entry(pair[0]).stamp > ledger.entry(pair[1]).stamp)
        {
            report.violate(Promise::Guarded, || {
                let (first, second) = (ledger.entry_name(pair[0]), ledger.entry_name(pair[1]));
                format!("Readers get {first} before {second},\nbut it has the higher stamp.")
            });
        }
    }
}
