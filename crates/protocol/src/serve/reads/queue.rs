//! The reads of one stream, indexed by what would give each its next page.
//!
//! A read that has caught up *watches* the stream, and is tried at its next change. If that brings it
//! nothing it is *parked* under its shards, and costs nothing until one of them gains an entry.

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{Epoch, Index, Read, Selection, Shard, Shares, Stamp, Stream};

use super::slots::ReadSlots;
use super::subscription::{Subscription, Wait};
use super::turns::Turns;
use crate::context::NodeContext;
use crate::messages::ConnectionId;

/// A replica with more readers of a shard than this tells them to spread over the lane's replicas.
const UNCROWDED_READERS: usize = 2;

/// A search is kept until later ones take at least this much memory, and at most twice as much.
const GENERATION_BYTES: usize = 2 << 20;

const SEARCH_BYTES: usize = 128;

pub(super) type CursorKey = (ConnectionId, u64);

pub(super) struct SubscriptionIndex {
    stream: Stream,
    reads: BTreeMap<CursorKey, Box<Subscription>>,
    /// The weight of each principal's `reads`.
    pub shares: Shares,
    /// The stream's tip and admitted epoch when its reads were last woken.
    woken_at: (Index, Option<Epoch>),
    watching: BTreeSet<CursorKey>,
    parked: BTreeMap<Shard, BTreeSet<CursorKey>>,
    /// Through this record, which has closed this epoch, there is nothing for a parked read.
    scanned: (Index, Epoch),
    /// How many renewed reads want each shard, and how many want many.
    shard_readers: Shares<Shard>,
    lane_readers: usize,
    searches: Searches,
}

impl SubscriptionIndex {
    pub fn new(stream: Stream) -> Self {
        Self {
            stream,
            reads: BTreeMap::new(),
            shares: Shares::default(),
            woken_at: (0, None),
            watching: BTreeSet::new(),
            parked: BTreeMap::new(),
            scanned: (0, Epoch(0)),
            shard_readers: Shares::default(),
            lane_readers: 0,
            searches: Searches::default(),
        }
    }

    pub fn get(&self, cursor: CursorKey) -> Option<&Subscription> {
        self.reads.get(&cursor).map(Box::as_ref)
    }

    pub fn len(&self) -> usize {
        self.reads.len()
    }

    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    pub fn cursors(&self, mut wanted: impl FnMut(&Subscription) -> bool) -> Vec<CursorKey> {
        self.reads.iter().filter(|(_, read)| wanted(read)).map(|(cursor, _)| *cursor).collect()
    }

    pub fn insert(&mut self, ctx: &NodeContext, cursor: CursorKey, mut read: Subscription) {
        read.resume_search(ctx, &self.searches);
        read.skip_archive(&ctx.store);
        self.shares.add(read.principal, read.weight());
        assert!(self.reads.insert(cursor, Box::new(read)).is_none(), "Q3: a cursor has one read of a stream");
    }

    pub fn remove(&mut self, cursor: CursorKey) {
        self.stop_waiting(cursor);
        let Some(read) = self.reads.remove(&cursor) else { return };
        self.shares.remove(read.principal, read.weight());
        match read.few_shards() {
            _ if !read.was_renewed => {}
            None => self.lane_readers -= 1,
            Some(shards) => shards.iter().for_each(|shard| self.shard_readers.remove(*shard, 1)),
        }
        read.end_search(&mut self.searches);
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        while let Some((&cursor, _)) = self.reads.range((connection, 0)..=(connection, u64::MAX)).next() {
            self.remove(cursor);
        }
    }

    /// Counts a read that is being renewed, and returns whether any of its shards has many readers here.
    pub fn count_renewal(&mut self, cursor: CursorKey) -> bool {
        let read = self.reads.get_mut(&cursor).expect("only a read that is here is renewed");
        let added = usize::from(!std::mem::replace(&mut read.was_renewed, true));
        let busiest = match read.few_shards() {
            None => {
                self.lane_readers += added;
                self.shard_readers.largest()
            }
            Some(shards) => {
                shards.iter().for_each(|shard| self.shard_readers.add(*shard, added));
                shards.iter().copied().max_by_key(|shard| self.shard_readers.held(*shard))
            }
        };
        self.lane_readers + busiest.map_or(0, |shard| self.shard_readers.held(shard)) > UNCROWDED_READERS
    }

    /// Lets `step` work on a read, and then has the read wait for whatever it needs next. The read is
    /// dropped if `step` returns false.
    pub fn update(
        &mut self,
        ctx: &mut NodeContext,
        turns: &mut Turns,
        slots: &mut ReadSlots,
        cursor: CursorKey,
        step: impl FnOnce(&mut Subscription, &mut NodeContext, &mut ReadSlots) -> bool,
    ) {
        self.stop_waiting(cursor);
        let Some(read) = self.reads.get_mut(&cursor) else { return };
        if !step(read, ctx, slots) {
            return self.remove(cursor);
        }
        if read.wait != Wait::Window || !read.has_room() {
            return;
        }
        if read.wants_page(ctx) {
            return read.await_page(ctx, slots, turns);
        }
        let quiet =
            read.quiet_through.filter(|(index, _)| self.parked.is_empty() || *index >= self.scanned.0);
        if let (Some(through), Some(shards)) = (quiet, read.few_shards()) {
            if self.parked.is_empty() {
                self.scanned = through;
            }
            shards.iter().for_each(|shard| _ = self.parked.entry(*shard).or_default().insert(cursor));
            read.wait = Wait::Entry;
        } else {
            self.watching.insert(cursor);
            read.wait = Wait::Record;
        }
    }

    fn stop_waiting(&mut self, cursor: CursorKey) {
        let Some(read) = self.reads.get_mut(&cursor) else { return };
        match (read.wait, read.few_shards()) {
            (Wait::Record, _) => drop(self.watching.remove(&cursor)),
            (Wait::Entry, Some(shards)) => {
                for shard in shards {
                    let cursors = self.parked.get_mut(shard).expect("a read is parked under all its shards");
                    cursors.remove(&cursor);
                    if cursors.is_empty() {
                        self.parked.remove(shard);
                    }
                }
                if !shards.is_empty() {
                    read.skip_through(self.scanned);
                }
            }
            _ => return,
        }
        read.wait = Wait::Window;
    }

    /// Wakes the reads that the stream's growth may have something for.
    pub fn wake(&mut self, ctx: &mut NodeContext, turns: &mut Turns, slots: &mut ReadSlots) {
        let stream = ctx.committed(self.stream);
        let (tip, admitted) = (stream.tip().position.index, stream.admitted());
        if std::mem::replace(&mut self.woken_at, (tip, admitted)) == (tip, admitted) {
            return;
        }
        let mut woken = Vec::from_iter(self.watching.iter().copied());
        while !self.parked.is_empty() && self.scanned.0 < tip {
            // A read that this replica cannot follow in memory finds out for itself what to do.
            let next = stream.recent(self.scanned.0 + 1);
            let before = woken.len();
            let scanned = match next.filter(|_| !stream.lacks_admitted()) {
                Some(_) if admitted.is_some_and(|admitted| self.scanned.1 >= admitted) => break,
                Some(record) => {
                    woken.extend(record.shards().filter_map(|shard| self.parked.get(&shard)).flatten());
                    (record.index(), record.stream_state().closed)
                }
                None => {
                    woken.extend(self.parked.values().flatten());
                    self.scanned
                }
            };
            woken[before..].iter().for_each(|cursor| self.stop_waiting(*cursor));
            self.scanned = scanned;
        }
        for cursor in woken {
            self.update(ctx, turns, slots, cursor, |read, _, _| {
                read.quiet_through = None;
                true
            });
        }
    }
}

/// A search from a stream's beginning, for entries above a stamp.
pub(super) type SearchKey = (Stamp, Selection);

/// Two generations, which approximate an LRU cache.
#[derive(Default)]
pub(super) struct Searches {
    /// For each search, the first record that may have something for it.
    new: BTreeMap<SearchKey, Index>,
    old: BTreeMap<SearchKey, Index>,
    new_bytes: usize,
}

impl Searches {
    /// The search that a new read makes, if it is of that kind. A read of one page may want its header instead.
    pub fn of(read: &Read) -> Option<SearchKey> {
        let is_plain =
            read.seek.depending_on.iter().next().is_none() && !read.selection.contains(Shard::ADMISSIONS);
        (is_plain && read.seek.from <= 1 && read.window_bytes > 0)
            .then(|| (read.seek.after, read.selection.clone()))
    }

    pub fn resume_at(&self, search: &SearchKey) -> Index {
        self.new.get(search).or_else(|| self.old.get(search)).copied().unwrap_or(0)
    }

    pub fn record(&mut self, search: SearchKey, next: Index) {
        let next = next.max(self.resume_at(&search));
        let shard_bytes = if let Selection::Only(shards) = &search.1 { size_of_val(&shards[..]) } else { 0 };
        if self.new.insert(search, next).is_none() {
            self.new_bytes += SEARCH_BYTES + shard_bytes;
        }
        if self.new_bytes >= GENERATION_BYTES {
            (self.old, self.new_bytes) = (std::mem::take(&mut self.new), 0);
        }
    }
}
