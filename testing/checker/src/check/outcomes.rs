//! Whether the entries that exist are those that may: sent, not refused, and each with its own stamp.

use crate::ledger::{Ledger, NEVER};
use crate::report::Seconds;
use crate::{Event, Promise, Report};

pub(super) fn check(ledger: &mut Ledger, report: &mut Report) {
    check_answers_to_writers(ledger, report);
    check_fates(ledger, report);
    check_stamps_differ(ledger, report);
    super::keys::check(ledger, report);
    // A phantom has been reported. Dating it from the start keeps it out of every check on real time.
    ledger.entries.iter_mut().filter(|entry| entry.begun == NEVER).for_each(|entry| entry.begun = 0);
}

fn check_fates(ledger: &Ledger, report: &mut Report) {
    for (number, entry) in ledger.numbered_entries().filter(|(_, entry)| entry.stamped) {
        let known = ledger.first_known(number);
        if entry.begun == NEVER {
            report.violate(Promise::Once, || format!("{},\nbut nobody sent it.", sighting(ledger, number)));
        } else if ledger.header.is_before(known, entry.begun) {
            report.violate(Promise::Once, || {
                format!("{},\nbut it was not sent until {}.", sighting(ledger, number), Seconds(entry.begun))
            });
        } else if entry.refused {
            report.violate(Promise::Once, || {
                let seen = sighting(ledger, number);
                match entry.keyed {
                    true => {
                        format!("{seen},\nbut an attempt under its key was told that it was not appended.")
                    }
                    false => format!("{seen},\nbut it was refused at {}.", Seconds(entry.ended)),
                }
            });
        }
    }
    let entries = || ledger.entries.iter();
    report.weigh(Promise::Once, entries().filter(|entry| entry.stamped).count(), "entries");
    report.weigh(Promise::Once, entries().filter(|entry| entry.refused).count(), "refusals");
    let unknown = entries().filter(|entry| entry.acknowledged == NEVER && !entry.refused).count();
    report.weigh(Promise::Once, unknown, "unknown outcomes");
    let repeated = ledger.repeats.values().filter(|repeats| repeats.attempts > 1).count();
    report.weigh(Promise::Once, repeated, "repeated keys");
}

fn check_answers_to_writers(ledger: &mut Ledger, report: &mut Report) {
    let mut denials = Vec::new();
    let mut answers = 0;
    for (at, mark) in &ledger.marks {
        let Event::WriterTold { id, committed } = *mark else { continue };
        answers += 1;
        match (ledger.ids.find(id), committed) {
            (Some(number), false) => denials.push((*at, number)),
            (Some(number), true) if !ledger.entry(number).refused => {
                ledger.entries[number as usize].exists = true
            }
            (_, true) => report.violate(Promise::Once, || {
                format!(
                    "A writer was told that append {id} was committed,\nbut it was refused or never sent."
                )
            }),
            (None, false) => {}
        }
    }
    for (at, number) in denials.into_iter().filter(|(_, number)| ledger.entry(*number).exists) {
        report.violate(Promise::DeadClients, || {
            let seen = sighting(ledger, number);
            format!("{seen},\nbut its reopened writer was told at {} that it was not committed.", Seconds(at))
        });
    }
    report.weigh(Promise::DeadClients, answers, "answers to reopened writers");
}

fn check_stamps_differ(ledger: &Ledger, report: &mut Report) {
    let stamped = ledger.numbered_entries().filter(|(_, entry)| entry.stamped);
    // Sorting only brings equal stamps together. Their order means nothing here.
    let mut stamps: Vec<_> = stamped.map(|(number, entry)| (entry.stamp.0, number)).collect();
    stamps.sort_unstable();
    for pair in stamps.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
        report.violate(Promise::Once, || {
            let (first, second) = (ledger.entry_name(pair[0].1), ledger.entry_name(pair[1].1));
            format!("Both {first} and {second} have the stamp {:x}.", pair[0].0)
        });
    }
}

/// How the history knows that an entry exists, as the start of a sentence.
pub(super) fn sighting(ledger: &Ledger, entry: u32) -> String {
    let (name, known) = (ledger.entry_name(entry), ledger.first_known(entry));
    match (0..=u8::MAX).zip(ledger.first_deliveries(entry)).find(|(_, at)| **at == known) {
        _ if known == NEVER => format!("A writer was told that {name} was committed"),
        Some((region, _)) => {
            format!("At {}, {name} was delivered in {}", Seconds(known), ledger.header.name(region))
        }
        None => format!("At {}, {name} was acknowledged", Seconds(known)),
    }
}
