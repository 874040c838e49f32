//! Promise 10: an entry stays readable until retention permits it to go, and a reader is told of what is gone.
//!
//! An entry's *expiry* is the earliest time at which retention may drop it. It follows from the
//! header's limits and from when the appends began, so no server's opinion counts.
//!
//! | A read that | must |
//! |---|---|
//! | goes from the beginning to the end | get every entry that was due |
//! | goes from the oldest to the end | get every entry that was due, and had not expired by its end |
//! | ends as trimmed | have had an expired entry still ahead of it |

use rustc_hash::FxHashMap;

use super::due;
use super::timeline::Timeline;
use crate::ledger::{Ledger, NEVER, Reader};
use crate::report::Seconds;
use crate::{Ending, Promise, Region, Report, Retention, Start, Time, Until};

pub(super) fn check(ledger: &Ledger, timeline: &Timeline, report: &mut Report) {
    // Without retention, `completeness` and the ledger already hold every reader to all of this.
    if !ledger.header.may_trim {
        return;
    }
    let judge = Judge { ledger, timeline, expiries: expiries(ledger) };
    let has_limit = ledger.header.retention != Retention::default();
    let (mut found, mut trimmed) = (0, 0);
    for (number, reader) in ledger.numbered_readers() {
        let is_replay =
            matches!(reader.start, Start::Beginning | Start::Oldest) && reader.until == Until::End;
        match reader.ending {
            Some(Ending::ReachedEnd) if is_replay => found += judge.check_replay(number, reader, report),
            Some(Ending::Trimmed) if has_limit => {
                judge.check_trimmed(number, reader, report);
                trimmed += 1;
            }
            _ => {}
        }
    }
    report.weigh(Promise::Kept, found, "entries that a replay had to find");
    if has_limit {
        report.weigh(Promise::Kept, trimmed, "readers told of a trim");
    }
}

/// By entry. If the header states no limit, any entry may go at once.
fn expiries(ledger: &Ledger) -> Vec<Time> {
    let Retention { age_ms, appends } = ledger.header.retention;
    let mut beginnings: Vec<_> = ledger.entries.iter().filter(|it| !it.refused).map(|it| it.begun).collect();
    beginnings.sort_unstable();
    let expiry = |begun: Time| {
        let by_age = age_ms.map(|age_ms| begun.saturating_add(age_ms.saturating_mul(1_000_000)));
        let by_size = appends.map(|appends| {
            let place = beginnings.partition_point(|other| *other < begun).saturating_add(appends as usize);
            beginnings.get(place).copied().unwrap_or(NEVER)
        });
        by_age.into_iter().chain(by_size).min().unwrap_or(0)
    };
    ledger.entries.iter().map(|entry| expiry(entry.begun)).collect()
}

struct Judge<'a> {
    ledger: &'a Ledger,
    timeline: &'a Timeline,
    expiries: Vec<Time>,
}

impl Judge<'_> {
    fn has_expired(&self, entry: u32, at: Time) -> bool {
        !self.ledger.header.is_before(at, self.expiries[entry as usize])
    }

    /// The entries that exist on any of the reader's shards.
    fn entries_for(&self, reader: &Reader) -> impl Iterator<Item = u32> {
        let ledger = self.ledger;
        let mut is_read = vec![false; ledger.shards.names.len()];
        reader.shards.iter().for_each(|shard| is_read[*shard as usize] = true);
        let existing = ledger.numbered_entries().filter(|(_, entry)| entry.exists).map(|(number, _)| number);
        existing.filter(move |entry| ledger.shards_of(*entry).any(|shard| is_read[shard as usize]))
    }

    /// Returns how many entries the read had to get.
    fn check_replay(&self, number: u32, reader: &Reader, report: &mut Report) -> usize {
        let ledger = self.ledger;
        let is_owed = |entry: &u32| {
            let times = due::times(ledger, self.timeline, *entry, reader.region);
            times.iter().any(|(_, due)| ledger.header.is_before(*due, reader.begun))
                && (reader.start == Start::Beginning || !self.has_expired(*entry, reader.ended))
        };
        let owed: Vec<_> = self.entries_for(reader).filter(is_owed).collect();
        let mut has_got = vec![false; ledger.entries.len()];
        reader.deliveries.iter().for_each(|entry| has_got[*entry as usize] = true);
        let missing = || owed.iter().copied().filter(|entry| !has_got[*entry as usize]);
        if let Some(newest) = missing().max_by_key(|entry| ledger.entry(*entry).begun) {
            report.violate(Promise::Kept, || {
                let (start, demand) = match reader.start {
                    Start::Beginning => ("the beginning", "It had to get them all, or fail.".into()),
                    _ => ("the oldest entry", format!("Retention had to keep that {}.", self.until(newest))),
                };
                format!(
                    "From {} to {}, {} read from {start} to the end, and lacked {} of {} entries.\n\
                     The newest is {}, which began at {}.\n{demand}",
                    Seconds(reader.begun),
                    Seconds(reader.ended),
                    ledger.reader_name(number),
                    missing().count(),
                    owed.len(),
                    ledger.entry_name(newest),
                    Seconds(ledger.entry(newest).begun),
                )
            });
        }
        owed.len()
    }

    fn check_trimmed(&self, number: u32, reader: &Reader, report: &mut Report) {
        let (ledger, position) = (self.ledger, Position::of(self.ledger, reader));
        let ahead = self.entries_for(reader).filter(|entry| !position.has_passed(ledger, *entry));
        let first = ahead.min_by_key(|entry| self.expiries[*entry as usize]);
        if first.is_some_and(|first| self.has_expired(first, reader.ended)) {
            return;
        }
        report.violate(Promise::Kept, || {
            let ahead = first.map_or("It had no entry ahead of it.".into(), |first| {
                let (name, until) = (ledger.entry_name(first), self.until(first));
                format!("The oldest ahead of it was {name}, which retention had to keep {until}.")
            });
            let (at, name) = (Seconds(reader.ended), ledger.reader_name(number));
            format!("At {at}, {name} was told that entries were trimmed.\n{ahead}")
        });
    }

    fn until(&self, entry: u32) -> String {
        match self.expiries[entry as usize] {
            NEVER => "to the end of the history".into(),
            expiry => format!("until {}", Seconds(expiry)),
        }
    }
}

/// How far a reader had certainly come, counting the readers whose bookmarks it resumed.
struct Position<'a> {
    /// The first of those readers.
    root: &'a Reader,
    has_got: Vec<bool>,
    /// For each of its shards and each origin: when the newest entry that it got began.
    newest: FxHashMap<(u32, Region), Time>,
}

impl<'a> Position<'a> {
    fn of(ledger: &'a Ledger, reader: &'a Reader) -> Self {
        let has_got = vec![false; ledger.entries.len()];
        let mut position = Self { root: reader, has_got, newest: FxHashMap::default() };
        let mut count = reader.deliveries.len();
        // `lineage` reports bookmarks that lead nowhere, or round a ring.
        for _ in 0..ledger.readers.len() {
            position.root.deliveries.iter().take(count).for_each(|entry| position.pass(ledger, *entry));
            let Start::Bookmark { reader, deliveries } = position.root.start else { break };
            let Some(parent) = ledger.reader_ids.find(reader) else { break };
            (position.root, count) = (&ledger.readers[parent as usize], deliveries as usize);
        }
        position
    }

    fn pass(&mut self, ledger: &Ledger, number: u32) {
        self.has_got[number as usize] = true;
        let entry = ledger.entry(number);
        for shard in ledger.shards_of(number).filter(|shard| self.root.shards.contains(shard)) {
            let newest = self.newest.entry((shard, entry.origin)).or_default();
            *newest = entry.begun.max(*newest);
        }
    }

    fn has_passed(&self, ledger: &Ledger, number: u32) -> bool {
        let (entry, root) = (ledger.entry(number), self.root);
        let acknowledged_there = if entry.origin == root.region { entry.acknowledged } else { NEVER };
        let known_there = ledger.first_deliveries(number)[usize::from(root.region)].min(acknowledged_there);
        // What had its place before another entry began comes before it on their chain.
        let is_overtaken = |slot| {
            let newest = self.newest.get(&(ledger.slot(slot).shard, entry.origin));
            newest.is_some_and(|newest| ledger.header.is_before(ledger.first_placed(slot), *newest))
        };
        self.has_got[number as usize]
            || (root.start == Start::End && ledger.header.is_before(known_there, root.begun))
            || ledger.slots_of(number).any(is_overtaken)
    }
}
