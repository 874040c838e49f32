//! Reads from a stamp, and of the last so many entries. `lineage` sees that they skip nothing once they have begun.
//!
//! | A read to the end | must get | and not |
//! |---|---|---|
//! | from a stamp | that entry, and what its region began after it was known | what was acknowledged there, on a shard of it, before it began |
//! | of the last N | N entries, or else all that were due | more than N |

use super::due;
use super::timeline::Timeline;
use crate::ledger::{Ledger, Reader};
use crate::{Ending, Promise, Report, Start, Until};

pub(super) fn check(ledger: &Ledger, timeline: &Timeline, report: &mut Report) {
    let mut judged = 0;
    for (number, reader) in ledger.numbered_readers().filter(|(_, reader)| reader.until == Until::End) {
        let fault = match reader.start {
            Start::Entry { id } => {
                ledger.ids.find(id).and_then(|first| from_stamp(ledger, timeline, reader, first))
            }
            Start::Last { count } => of_last(ledger, timeline, reader, count as usize),
            _ => continue,
        };
        judged += 1;
        if let Some(fault) = fault {
            report.violate(Promise::OneOrder, || {
                format!("Starting {fault}, for {}.", ledger.reader_name(number))
            });
        }
    }
    if judged > 0 {
        report.weigh(Promise::OneOrder, judged, "reads from a stamp or of the last entries");
    }
}

fn from_stamp(ledger: &Ledger, timeline: &Timeline, reader: &Reader, first: u32) -> Option<String> {
    let (start, name) = (ledger.entry(first), |entry| ledger.entry_name(entry));
    let is_earlier = |entry: &&u32| {
        ledger.entry(**entry).origin == start.origin
            && ledger.header.is_before(ledger.entry(**entry).acknowledged, start.begun)
            && ledger.shards_of(**entry).any(|shard| ledger.shards_of(first).any(|it| it == shard))
    };
    if let Some(early) = reader.deliveries.iter().find(is_earlier) {
        return Some(format!("at {} gave the earlier {}", name(first), name(*early)));
    }
    let follows = |entry: u32| {
        let is_after = |slot| {
            ledger.shards_of(entry).any(|shard| shard == ledger.slot(slot).shard)
                && ledger.header.is_before(ledger.first_placed(slot), ledger.entry(entry).begun)
        };
        entry == first || ledger.entry(entry).origin == start.origin && ledger.slots_of(first).any(is_after)
    };
    let lacked = lacked(ledger, timeline, reader).find(|entry| follows(*entry))?;
    Some(format!("at {} left out {}", name(first), name(lacked)))
}

fn of_last(ledger: &Ledger, timeline: &Timeline, reader: &Reader, count: usize) -> Option<String> {
    let got = reader.deliveries.len();
    if got > count {
        return Some(format!("at the last {count} entries gave {got}"));
    }
    let lacked = lacked(ledger, timeline, reader).next().filter(|_| got < count)?;
    Some(format!("at the last {count} entries gave only {got}, and not {}", ledger.entry_name(lacked)))
}

/// The entries on its shards that were due, and that it reached the end without.
fn lacked(ledger: &Ledger, timeline: &Timeline, reader: &Reader) -> impl Iterator<Item = u32> {
    let mut has_got = vec![reader.ending != Some(Ending::ReachedEnd); ledger.entries.len()];
    reader.deliveries.iter().for_each(|entry| has_got[*entry as usize] = true);
    let existing = ledger.numbered_entries().filter(|(_, entry)| entry.exists).map(|(number, _)| number);
    existing.filter(move |entry| {
        !has_got[*entry as usize]
            && ledger.shards_of(*entry).any(|shard| reader.shards.contains(&shard))
            && (due::times(ledger, timeline, *entry, reader.region).iter())
                .any(|(_, due)| ledger.header.is_before(*due, reader.begun))
    })
}
