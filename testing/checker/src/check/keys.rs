//! Idempotency keys: each stands for one entry, and is remembered for the whole of its window.
//!
//! A key's window begins when its entry is stamped, which is after the entry's first attempt began. So
//! whatever is known to have happened within the window of that beginning happened inside the real one.

use std::collections::BTreeMap;

use super::outcomes::sighting;
use crate::ledger::{Ledger, NEVER};
use crate::report::Seconds;
use crate::{Event, Promise, Report, Time};

pub(super) fn check(ledger: &Ledger, report: &mut Report) {
    // For each key that several appends have, those appends. The first names the key.
    let mut keys = BTreeMap::<u32, Vec<u32>>::new();
    for (_, mark) in &ledger.marks {
        if let Event::KeyShared { id, first } = *mark
            && let (Some(id), Some(first)) = (ledger.ids.find(id), ledger.ids.find(first))
        {
            keys.entry(first).or_insert_with(|| vec![first]).push(id);
        }
    }
    let rivals: BTreeMap<u32, &[u32]> =
        keys.values().flat_map(|appends| appends.iter().map(|append| (*append, &appends[..]))).collect();
    report.weigh(Promise::Once, keys.len(), "keys given to several entries");

    for (number, entry) in ledger.numbered_entries().filter(|(_, entry)| entry.keyed) {
        let (repeats, known) = (&ledger.repeats[&number], ledger.first_known(number));
        let others = rivals.get(&number).into_iter().flat_map(|all| *all).copied().filter(|it| *it != number);
        let owner = others.clone().find(|other| {
            let other = ledger.entry(*other);
            other.stamped && is_in_window(ledger, other.begun.min(entry.begun), known)
        });
        let is_in_time = |other: &u32| is_in_window(ledger, entry.begun, ledger.first_known(*other));
        if let Some(other) = owner.filter(is_in_time).filter(|other| *other < number) {
            report.violate(Promise::Once, || {
                format!(
                    "{},\nbut {} was appended under the same key.",
                    sighting(ledger, number),
                    ledger.entry_name(other)
                )
            });
        }
        if let Some(told) = repeats.reused {
            let is_possible = |other: u32| !ledger.header.is_before(told, ledger.entry(other).begun);
            let first_use =
                others.clone().map(|other| ledger.entry(other).begun).fold(entry.begun, Time::min);
            if !others.clone().any(is_possible) || is_in_window(ledger, first_use, known.max(told)) {
                report.violate(Promise::Once, || {
                    let name = ledger.entry_name(number);
                    format!(
                        "At {}, {name} was told that its key was another entry's,\nbut it was not.",
                        Seconds(told)
                    )
                });
            }
        }
        let is_early =
            |began, ended| ledger.header.is_before(known, began) && is_in_window(ledger, entry.begun, ended);
        if ledger.header.bounds.key_window_ms.is_some()
            && let Some(attempt) = repeats.too_old.iter().find(|it| is_early(it.began, it.ended))
        {
            report.violate(Promise::Once, || {
                let (seen, at) = (sighting(ledger, number), Seconds(attempt.ended));
                format!(
                    "{seen},\nbut at {at}, inside its key's window, a repeat was told that it was too old."
                )
            });
        }
    }
    let too_old = ledger.repeats.values().map(|repeats| repeats.too_old.len()).sum();
    report.weigh(Promise::Once, too_old, "repeats that were too old");
}

/// Whether a key that was first sent at `begun` must still be remembered `at` that time.
fn is_in_window(ledger: &Ledger, begun: Time, at: Time) -> bool {
    let window = ledger.header.bounds.key_window_ms.map_or(NEVER, |ms| ms.saturating_mul(1_000_000));
    at != NEVER && (window == NEVER || ledger.header.is_before(at, begun.saturating_add(window)))
}
