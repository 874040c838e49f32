//! A history folded into compact tables.
//!
//! Appends, readers, sessions and shards get dense numbers at their first mention, so a delivery is kept
//! as four bytes, and may come before its append, as it does when files are concatenated. A *slot* is one
//! entry's place on one of its shards.

mod appends;
mod reads;

use std::hash::Hash;
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

pub(crate) use appends::Entry;
use appends::Repeats;
pub(crate) use reads::Reader;

use crate::{Event, Header, Promise, Region, Report, Shards, Time, Writer};

/// No entry, slot, reader or session.
pub(crate) const NONE: u32 = u32::MAX;
/// The time of what has not happened.
pub(crate) const NEVER: Time = Time::MAX;

/// Gives names dense numbers, in the order of their first mention.
#[derive(Default)]
pub(crate) struct Numbering<T> {
    numbers: FxHashMap<T, u32>,
    pub names: Vec<T>,
}

impl<T: Copy + Eq + Hash> Numbering<T> {
    fn number(&mut self, name: T) -> u32 {
        *self.numbers.entry(name).or_insert_with(|| {
            self.names.push(name);
            self.names.len() as u32 - 1
        })
    }

    pub fn find(&self, name: T) -> Option<u32> {
        self.numbers.get(&name).copied()
    }
}

/// One thing that a session did or learned.
#[derive(Clone, Copy)]
pub(crate) enum Step {
    Began(u32),
    /// The entry was acknowledged or delivered to it.
    Got(u32),
    Exported(u32),
    Imported(u32),
}

#[derive(Clone, Copy)]
pub(crate) struct Slot {
    pub entry: u32,
    pub shard: u32,
}

pub(crate) struct Ledger {
    pub header: Header,
    pub ids: Numbering<u64>,
    pub entries: Vec<Entry>,
    pub slots: Vec<Slot>,
    /// When each entry was first delivered in each region.
    first_deliveries: Vec<Time>,
    pub repeats: FxHashMap<u32, Repeats>,
    pub writers: FxHashMap<u32, Writer>,
    /// For each slot of an atomic entry, when a reader of that very shard first got it.
    slot_deliveries: FxHashMap<u32, Time>,
    pub shards: Numbering<u64>,
    pub reader_ids: Numbering<u64>,
    pub readers: Vec<Reader>,
    /// The names of a reader and an append, for each [`Event::BeforeStart`].
    before_starts: FxHashSet<(u64, u64)>,
    pub session_ids: Numbering<u64>,
    pub sessions: Vec<Vec<Step>>,
    pub contexts: Numbering<u64>,
    pub clients: Numbering<u64>,
    /// The rare events, kept whole.
    pub marks: Vec<(Time, Event)>,
    pub last_time: Time,
}

impl Ledger {
    pub fn new(header: Header) -> Self {
        Self {
            header,
            ids: Numbering::default(),
            entries: Vec::new(),
            slots: Vec::new(),
            first_deliveries: Vec::new(),
            repeats: FxHashMap::default(),
            writers: FxHashMap::default(),
            slot_deliveries: FxHashMap::default(),
            shards: Numbering::default(),
            reader_ids: Numbering::default(),
            readers: Vec::new(),
            before_starts: FxHashSet::default(),
            session_ids: Numbering::default(),
            sessions: Vec::new(),
            contexts: Numbering::default(),
            clients: Numbering::default(),
            marks: Vec::new(),
            last_time: 0,
        }
    }

    /// Files an event, and reports what is wrong with it on its face.
    pub fn record(&mut self, at: Time, event: &Event, report: &mut Report) {
        let regions = match event {
            // It is a fact about the logs, and says nothing of how long the history ran.
            Event::BeforeStart { reader, id } => {
                self.before_starts.insert((*reader, *id));
                return;
            }
            Event::AppendBegun { region, .. }
            | Event::ReadBegun { region, .. }
            | Event::TopicSeen { region, .. }
            | Event::WriterOpened { region, .. }
            | Event::NodeFault { region, .. }
            | Event::NodeRecovered { region, .. }
            | Event::RegionDestroyed { region } => std::slice::from_ref(region),
            Event::Split { between } => between,
            _ => &[],
        };
        if regions.iter().any(|region| usize::from(*region) >= self.regions()) {
            return report
                .violate(Promise::WellFormed, || format!("The header lacks a region of {event:?}."));
        }
        self.last_time = self.last_time.max(at);
        match *event {
            Event::AppendBegun { id, session, client, region, ref shards, digest, keyed, writer } => {
                let content = appends::Content { origin: region, shards: &ascending(shards), digest };
                let attempt = appends::Attempt { at, session, client, keyed, writer };
                self.begin_append(id, &content, attempt, report);
            }
            Event::AppendEnded { id, session, outcome } => self.end_append(at, id, session, outcome, report),
            Event::ContextExported { session, context } => {
                let (session, context) = (self.session(session), self.contexts.number(context));
                self.sessions[session as usize].push(Step::Exported(context));
            }
            Event::ContextImported { session, context } => {
                let (session, context) = (self.session(session), self.contexts.number(context));
                self.sessions[session as usize].push(Step::Imported(context));
            }
            Event::ReadBegun { reader, session, client, region, ref shards, start, until } => {
                let shards = ascending(shards).iter().map(|shard| self.shards.number(*shard)).collect();
                let (session, client) = (session.map(|id| self.session(id)), self.clients.number(client));
                self.begin_read(
                    reader,
                    Reader::new(at, session, client, region, shards, start, until),
                    report,
                );
            }
            Event::ReadOpened { reader } => self.open_read(at, reader, report),
            Event::ReadPaused { reader, nanos } => {
                self.pause_read(at..at.saturating_add(nanos), reader, report)
            }
            Event::Delivered { reader, id, digest, origin, ref shards, stamp } => {
                let content = appends::Content { origin, shards: &ascending(shards), digest };
                self.deliver(at, reader, id, &content, stamp, report);
            }
            Event::ReadEnded { reader, ending } => self.end_read(at, reader, ending, report),
            _ => self.marks.push((at, event.clone())),
        }
    }

    fn session(&mut self, id: u64) -> u32 {
        let session = self.session_ids.number(id);
        self.sessions.resize_with(self.session_ids.names.len(), Vec::new);
        session
    }

    pub fn regions(&self) -> usize {
        self.header.regions.len()
    }

    pub fn entry(&self, entry: u32) -> &Entry {
        &self.entries[entry as usize]
    }

    pub fn numbered_entries(&self) -> impl Iterator<Item = (u32, &Entry)> {
        (0..).zip(&self.entries)
    }

    pub fn numbered_readers(&self) -> impl Iterator<Item = (u32, &Reader)> {
        (0..).zip(&self.readers)
    }

    pub fn slot(&self, slot: u32) -> Slot {
        self.slots[slot as usize]
    }

    pub fn slots_of(&self, entry: u32) -> Range<u32> {
        let entry = self.entry(entry);
        entry.first_slot..entry.first_slot + u32::from(entry.width)
    }

    pub fn shards_of(&self, entry: u32) -> impl Iterator<Item = u32> {
        self.slots_of(entry).map(|slot| self.slot(slot).shard)
    }

    /// When the entry was first delivered in each region.
    pub fn first_deliveries(&self, entry: u32) -> &[Time] {
        &self.first_deliveries[entry as usize * self.regions()..][..self.regions()]
    }

    /// When the entry was first acknowledged or delivered anywhere.
    pub fn first_known(&self, entry: u32) -> Time {
        self.first_deliveries(entry).iter().fold(self.entry(entry).acknowledged, |first, at| first.min(*at))
    }

    /// When the entry was first known to be in this slot's shard, so that all later appends follow it.
    /// An atomic entry may be delivered on one shard while another still holds a place for it.
    pub fn first_placed(&self, slot: u32) -> Time {
        let number = self.slot(slot).entry;
        let entry = self.entry(number);
        if entry.width == 1 {
            return self.first_known(number);
        }
        let deliveries = (0..=Region::MAX).zip(self.first_deliveries(number));
        let abroad = deliveries.filter(|(region, _)| *region != entry.origin).map(|(_, at)| at);
        abroad.chain(self.slot_deliveries.get(&slot)).fold(entry.acknowledged, |first, at| first.min(*at))
    }

    pub fn shard_name(&self, shard: u32) -> u64 {
        self.shards.names[shard as usize]
    }

    pub fn entry_name(&self, entry: u32) -> String {
        let shards: Vec<u64> = self.shards_of(entry).map(|shard| self.shard_name(shard)).collect();
        format!(
            "append {} ({})",
            self.ids.names[entry as usize],
            self.place_name(self.entry(entry).origin, &shards)
        )
    }

    fn place_name(&self, origin: Region, shards: &[u64]) -> String {
        let list: Vec<String> = shards.iter().map(u64::to_string).collect();
        let noun = if list.len() == 1 { "shard" } else { "shards" };
        format!("from {}, {noun} {}", self.header.name(origin), list.join("+"))
    }

    pub fn reader_name(&self, reader: u32) -> String {
        let (id, region) = (self.reader_ids.names[reader as usize], self.readers[reader as usize].region);
        format!("reader {id} in {}", self.header.name(region))
    }
}

fn ascending(shards: &Shards) -> Shards {
    let mut shards = Shards::from_slice(shards);
    shards.sort_unstable();
    shards.dedup();
    shards
}
