//! What the ledger keeps of each reader.

use std::ops::Range;

use super::appends::Content;
use super::{Ledger, NEVER, Step};
use crate::{Ending, Promise, Region, Report, Stamp, Start, Time, Until};

pub(crate) struct Reader {
    pub session: Option<u32>,
    pub client: u32,
    pub region: Region,
    pub shards: Vec<u32>,
    pub start: Start,
    pub until: Until,
    pub begun: Time,
    /// By this time its start was fixed.
    pub opened: Time,
    pub ended: Time,
    pub ending: Option<Ending>,
    pub deliveries: Vec<u32>,
    /// The time of its latest event.
    pub latest: Time,
    /// The waits of a read to the end that were over the header's bound.
    pub long_waits: Vec<Range<Time>>,
    pauses: Vec<Range<Time>>,
}

impl Reader {
    pub(super) fn new(
        at: Time,
        session: Option<u32>,
        client: u32,
        region: Region,
        shards: Vec<u32>,
        start: Start,
        until: Until,
    ) -> Self {
        Self {
            session,
            client,
            region,
            shards,
            start,
            until,
            begun: at,
            opened: NEVER,
            ended: NEVER,
            ending: None,
            deliveries: Vec::new(),
            latest: at,
            long_waits: Vec::new(),
            pauses: Vec::new(),
        }
    }

    pub fn is_asked_throughout(&self, during: &Range<Time>) -> bool {
        self.pauses.iter().all(|pause| pause.end <= during.start || during.end <= pause.start)
    }

    fn progress(&mut self, at: Time, allowance: Option<u64>) {
        let waited = at.saturating_sub(self.latest);
        if self.until == Until::End && allowance.is_some_and(|allowance| waited > allowance) {
            self.long_waits.push(self.latest..at);
        }
        self.latest = at;
    }
}

impl Ledger {
    /// Whether the reader starts before the first entry of every chain.
    pub fn is_owed_everything(&self, reader: &Reader) -> bool {
        reader.start == Start::Beginning || (reader.start == Start::Oldest && !self.header.may_trim)
    }

    /// Whether the reader is from a time, and is known to start after the entry.
    pub fn is_before_start(&self, reader: u32, entry: u32) -> bool {
        let names = (self.reader_ids.names[reader as usize], self.ids.names[entry as usize]);
        self.readers[reader as usize].start == Start::Time && self.before_starts.contains(&names)
    }

    pub(super) fn begin_read(&mut self, id: u64, reader: Reader, report: &mut Report) {
        if self.reader_ids.number(id) as usize == self.readers.len() {
            self.readers.push(reader);
        } else {
            report.violate(Promise::WellFormed, || format!("Reader {id} began twice."));
        }
    }

    pub(super) fn open_read(&mut self, at: Time, id: u64, report: &mut Report) {
        let Some(number) = self.live_reader(id, report) else { return };
        let reader = &mut self.readers[number as usize];
        if reader.start == Start::End {
            reader.opened = reader.opened.min(at);
        }
    }

    /// The waits before and after a pause add up.
    pub(super) fn pause_read(&mut self, during: Range<Time>, id: u64, report: &mut Report) {
        let Some(number) = self.live_reader(id, report) else { return };
        let reader = &mut self.readers[number as usize];
        let counted = reader.pauses.last().map_or(during.start, |last| last.end.max(during.start));
        reader.latest = reader.latest.saturating_add(during.end.saturating_sub(counted));
        reader.pauses.push(during);
    }

    pub(super) fn deliver(
        &mut self,
        at: Time,
        reader: u64,
        id: u64,
        content: &Content,
        stamp: Stamp,
        report: &mut Report,
    ) {
        let Some(number) = self.live_reader(reader, report) else { return };
        if usize::from(content.origin) >= self.regions() {
            return report.violate(Promise::Once, || {
                format!("Append {id} reached {} from a region that does not exist.", self.reader_name(number))
            });
        }
        let how = |ledger: &Self| format!("{} got it", ledger.reader_name(number));
        let entry = self.mention(id, content, how, report);
        self.stamp(entry, stamp, how, report);

        for slot in self.slots_of(entry) {
            if content.shards.len() > 1
                && self.readers[number as usize].shards.contains(&self.slot(slot).shard)
            {
                let first = self.slot_deliveries.entry(slot).or_insert(at);
                *first = at.min(*first);
            }
        }
        let row = entry as usize * self.regions();
        let reader = &mut self.readers[number as usize];
        reader.deliveries.push(entry);
        reader.opened = reader.opened.min(at);
        reader.progress(at, self.header.allowance(self.header.bounds.local_wait_ms));
        let first = &mut self.first_deliveries[row + usize::from(reader.region)];
        *first = at.min(*first);
        if let Some(session) = reader.session {
            self.sessions[session as usize].push(Step::Got(entry));
        }
    }

    pub(super) fn end_read(&mut self, at: Time, id: u64, ending: Ending, report: &mut Report) {
        let Some(number) = self.live_reader(id, report) else { return };
        let reader = &mut self.readers[number as usize];
        (reader.ended, reader.ending) = (at, Some(ending));
        if ending != Ending::Abandoned {
            reader.progress(at, self.header.allowance(self.header.bounds.local_wait_ms));
        }
        if ending == Ending::Trimmed && !self.header.may_trim {
            report.violate(Promise::Durable, || {
                format!(
                    "Retention is off, but {} was told that entries were trimmed.",
                    self.reader_name(number)
                )
            });
        }
    }

    fn live_reader(&self, id: u64, report: &mut Report) -> Option<u32> {
        let number =
            self.reader_ids.find(id).filter(|number| self.readers[*number as usize].ending.is_none());
        if number.is_none() {
            report.violate(Promise::WellFormed, || format!("Reader {id} has an event outside its read."));
        }
        number
    }
}
