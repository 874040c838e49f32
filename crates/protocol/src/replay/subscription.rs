//! One read: how far it has got, and what its next page is.
//!
//! A remote stream counts as grown only as far as the region has admitted it. The reader could not
//! deliver the rest, which would only queue ahead of local entries on its connection (journal/95).

use std::collections::VecDeque;
use std::time::Duration;

use sennit_storage::{Answer, Query, Store, Ticket, Want};
use sennit_wire::{
    Epoch, Index, Page, Principal, Read, ReadAnswer, Seek, Selection, Shard, Stamp, Stream, Summary, Time,
    runs, runs_with_tombstones,
};

use super::searches::{Search, Searches};
use super::turns::Turns;
use super::{ReadKey, answer};
use crate::ConnectionId;
use crate::history::RangeMap;
use crate::host::{Asker, Host};
use crate::read_slots::{Class, Place};
use crate::scheduler::Background;

/// A read lasts this long. If it has had no page by then, an empty one says that the server is there.
const LEASE: Duration = Duration::from_secs(2);

const MAX_PAGE_BYTES: u32 = 4 << 20;
const MAX_WINDOW_BYTES: u32 = 8 << 20;

/// A replay's page is a few milliseconds' worth at the scheduler's rate: long enough for a disk to fill.
const REPLAY_PAGE_QUANTA: u64 = 4;
const MIN_REPLAY_PAGE_BYTES: u64 = 32 << 10;

/// A reader is told before it is sent more than this, which a slow link may take longer to carry than the reader waits.
const MAX_PROMPT_BYTES: usize = 16 << 10;

/// A read with no more of its stream left than this is as good as a tail, and must not queue behind long replays.
const MAX_TAIL_BYTES: u64 = 256 << 10;

const MAX_FEW_SHARDS: usize = 64;

/// What a read is waiting for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Wait {
    /// A renewal, to make room in its window.
    Window,
    /// Any change in its stream.
    Record,
    /// An entry on one of its shards.
    Entry,
    /// Its connection's turn.
    Turn,
    /// One of the [read slots](crate::read_slots).
    Slot(Place),
    Disk(Ticket),
}

pub(super) struct Subscription {
    from: ConnectionId,
    pub principal: Principal,
    pub wait: Wait,
    /// Its seek moves on as records are sent, or are found to have nothing for it.
    read: Read,
    /// What the next page follows on from.
    next: Index,
    /// The newest epoch that the records covered so far have closed.
    closed: Epoch,
    /// If its last attempt found nothing and it wants only entries: the last record, and its closed epoch.
    pub quiet_through: Option<(Index, Epoch)>,
    /// What it began by looking for, for as long as it has found nothing.
    search: Option<Search>,
    /// The pages that the reader has yet to confirm: the index after each, and its size.
    unconfirmed: VecDeque<(Index, usize)>,
    renewed: Time,
    pub was_renewed: bool,
    /// It has been sent a page since then.
    is_answered: bool,
    /// It has been told since then that its next page will be late.
    is_warned: bool,
    /// Its `need` may be met already, so it is to be tried even if the stream has not grown.
    is_untried: bool,
    /// It is no tail, and needs the disk or more than one page, so the scheduler paces it.
    is_replay: bool,
    is_crowded: bool,
    /// How long its connection waited for its present turn.
    lingered: Duration,
}

impl Subscription {
    pub fn new(now: Time, from: ConnectionId, principal: Principal, read: Read) -> Self {
        let after = read.seek.after;
        let closed = Epoch(after.epoch().0.saturating_sub((after < Stamp::end_of(after.epoch())).into()));
        Self {
            from,
            principal,
            wait: Wait::Window,
            next: read.seek.from,
            search: Searches::of(&read),
            read,
            closed,
            quiet_through: None,
            unconfirmed: VecDeque::new(),
            renewed: now,
            was_renewed: false,
            is_answered: false,
            is_warned: false,
            is_untried: true,
            is_replay: false,
            is_crowded: false,
            lingered: Duration::ZERO,
        }
    }

    /// It resumes at a record that is here. Only a page tells the reader how far it has got, and without one
    /// it would be sent to the next range's holders, and by them back to this node.
    pub fn resume_search(&mut self, host: &Host, searches: &Searches) {
        let (stream, mut next) =
            (self.read.stream, self.search.as_ref().map_or(0, |it| searches.resume_at(it)));
        if host.is_outside(stream.lane) || next <= host.store.tip(stream).position.index {
            let earlier = host.store.held(stream).take_while(|range| *range.start() <= next).last();
            next = earlier.map_or(0, |range| next.min(*range.end()));
        }
        self.read.seek.from = self.read.seek.from.max(next);
    }

    /// A quiet shard's bookmark may be older than all that the disks have. It must not need the bucket for that.
    pub fn skip_archive(&mut self, host: &Host) {
        let Read { stream, selection, seek, max_bytes, .. } = &mut self.read;
        let next = host.store.skip_archive(*stream, selection, seek.after).filter(|_| *max_bytes > 0);
        seek.from = seek.from.max(next.unwrap_or(0));
    }

    pub fn end_search(self, searches: &mut Searches) {
        self.search.into_iter().for_each(|search| searches.record(search, self.read.seek.from));
    }

    /// Its shards, unless it has so many that it is best taken for a reader of the whole lane.
    pub fn few_shards(&self) -> Option<&[Shard]> {
        match &self.read.selection {
            Selection::Only(shards) if shards.len() <= MAX_FEW_SHARDS => Some(shards),
            _ => None,
        }
    }

    pub fn is_newer_than(&self, read: &Read) -> bool {
        self.read.id.serial > read.id.serial
    }

    pub fn is_renewed_by(&self, read: &Read) -> bool {
        self.read.id == read.id && read.seek.from <= self.next
    }

    pub fn renew(&mut self, host: &mut Host, renewal: &Read, is_crowded: bool) {
        self.unconfirmed.retain(|(next, _)| *next > renewal.seek.from);
        (self.read.need, self.read.window_bytes) = (renewal.need, renewal.window_bytes);
        self.read.is_tailing = renewal.is_tailing;
        self.is_replay &= !renewal.is_tailing;
        (self.renewed, self.is_answered, self.is_crowded) = (host.now, false, is_crowded);
        self.is_warned = false;
        if self.unconfirmed_bytes() > MAX_PROMPT_BYTES {
            self.warn(host, ReadAnswer::Delayed);
        } else if matches!(self.wait, Wait::Slot(_)) {
            self.warn(host, ReadAnswer::Queued);
        }
        if renewal.need != Stamp::MAX {
            (self.is_untried, self.quiet_through) = (true, None);
        }
    }

    /// Passes over records that are known to have nothing for it.
    pub fn skip_through(&mut self, (index, closed): (Index, Epoch)) {
        if index >= self.read.seek.from {
            (self.read.seek.from, self.closed) = (index + 1, self.closed.max(closed));
            self.quiet_through = Some((index, closed));
        }
    }

    /// A reader that has a `need` asks another replica if it hears nothing for a moment. Any other waits anyway.
    fn warn(&mut self, host: &mut Host, warning: ReadAnswer) {
        if self.read.need != Stamp::MAX && !self.is_answered && !std::mem::replace(&mut self.is_warned, true)
        {
            answer(host, self.from, self.read.id, warning);
        }
    }

    fn unconfirmed_bytes(&self) -> usize {
        self.unconfirmed.iter().map(|(_, bytes)| bytes).sum()
    }

    pub fn has_room(&self) -> bool {
        let has_room = self.unconfirmed.len() < Read::WINDOW_PAGES
            && self.unconfirmed_bytes() < self.read.window_bytes.min(MAX_WINDOW_BYTES) as usize;
        self.unconfirmed.is_empty() || has_room
    }

    pub fn wants_page(&self, host: &Host) -> bool {
        (self.is_untried || !self.is_at_tip(host)) && !self.awaits_admission(host)
    }

    fn is_at_tip(&self, host: &Host) -> bool {
        self.read.seek.from > host.store.tip(self.read.stream).position.index
    }

    /// Whether it has had all that is admitted, and is owed no word of the watermark.
    fn awaits_admission(&self, host: &Host) -> bool {
        self.read.need == Stamp::MAX && self.last_epoch(host).is_some_and(|last| self.closed >= last)
    }

    /// How far it may read a remote stream. A reader may hear of an admission before this replica does.
    fn last_epoch(&self, host: &Host) -> Option<Epoch> {
        let needed = if self.read.need == Stamp::MAX { Epoch(0) } else { self.read.need.epoch() };
        admitted(host, self.read.stream).map(|admitted| admitted.max(needed))
    }

    /// Queues for its next page.
    pub fn await_page(&mut self, host: &mut Host, turns: &mut Turns) {
        if self.is_replay {
            self.await_slot(host);
        } else {
            turns.add(host.now, self.from, self.read.stream, self.read.id.cursor);
            self.wait = Wait::Turn;
        }
    }

    fn await_slot(&mut self, host: &mut Host) {
        if host.read_slots.has_queue(self.class(host)) {
            self.warn(host, ReadAnswer::Queued);
        }
        self.wait = Wait::Slot(host.read_slots.enqueue(self.class(host), self.principal, self.key()));
    }

    fn class(&self, host: &Host) -> Class {
        match self.is_replay {
            _ if self.needs_bucket(host) => Class::Bucket,
            true => Class::Replay,
            false => Class::Tail,
        }
    }

    fn needs_bucket(&self, host: &Host) -> bool {
        let Read { stream, seek, .. } = self.read;
        host.store.is_archived(stream, &seek)
            && RangeMap::is_only_archived(host, stream, &RangeMap::narrow(host, stream, seek))
    }

    fn key(&self) -> ReadKey {
        (self.read.stream, self.from, self.read.id.cursor)
    }

    /// Whether [`Self::tick`] has anything to do.
    pub fn is_tick_due(&self, host: &Host, is_serving: bool) -> bool {
        !matches!(self.wait, Wait::Turn | Wait::Slot(_) | Wait::Disk(_))
            && (!is_serving || host.now - self.renewed >= LEASE)
    }

    /// Returns whether the read goes on.
    pub fn tick(&mut self, host: &mut Host, is_serving: bool) -> bool {
        // A replica that is not up to date finishes what it has, and then sends the reader on.
        if !is_serving && (self.is_at_tip(host) || self.awaits_admission(host)) {
            let redirect = RangeMap::redirect(host, self.read.stream, self.read.seek);
            answer(host, self.from, self.read.id, redirect);
            return false;
        }
        host.now - self.renewed < LEASE || !self.is_answered && self.has_room() && self.attempt(host)
    }

    /// Looks for a page, if it wants one. Returns whether the read goes on.
    pub fn take_turn(&mut self, host: &mut Host, lingered: Duration) -> bool {
        (self.wait, self.lingered) = (Wait::Window, lingered);
        !(self.has_room() && self.wants_page(host)) || self.attempt(host)
    }

    fn attempt(&mut self, host: &mut Host) -> bool {
        let is_tail = self.is_tail(host, self.read.seek.from);
        let may_use_disk = is_tail && host.read_slots.is_free_for(self.principal);
        if !self.needs_bucket(host) && (may_use_disk || !host.store.needs_disk(&self.query(host, 0))) {
            return self.find(host);
        }
        self.is_replay = !is_tail;
        self.await_slot(host);
        true
    }

    fn is_tail(&self, host: &Host, from: Index) -> bool {
        let Read { stream, seek, is_tailing, .. } = self.read;
        is_tailing || host.store.is_near_end(stream, &Seek { from, ..seek }, MAX_TAIL_BYTES)
    }

    fn query(&self, host: &Host, max_bytes: u32) -> Query {
        let (Read { stream, seek, .. }, want) = (&self.read, Want::Runs(self.read.selection.clone()));
        Query {
            stream: *stream,
            seek: RangeMap::narrow(host, *stream, *seek),
            want,
            max_bytes,
            last_epoch: self.last_epoch(host),
        }
    }

    /// Looks for a page, with leave to use the disk. Returns whether the read goes on.
    pub fn find(&mut self, host: &mut Host) -> bool {
        (self.wait, self.is_untried) = (Wait::Window, false);
        let paced_bytes = (REPLAY_PAGE_QUANTA * host.scheduler.quantum_bytes()).max(MIN_REPLAY_PAGE_BYTES);
        let max_bytes = self.read.max_bytes.min(MAX_PAGE_BYTES);
        let max_bytes = if self.is_replay { paced_bytes.min(max_bytes.into()) as u32 } else { max_bytes };
        let query = self.query(host, max_bytes);
        let found = host.find_with(query, if self.is_replay { Store::find_for_replay } else { Store::find });
        match host.await_found(found, Asker::Reader(self.key())) {
            Ok(answer) => self.handle_answer(host, answer),
            Err(ticket) => {
                let reserved_bytes = if self.is_replay { max_bytes.into() } else { 0 };
                host.scheduler.reserve(Background::Replay, reserved_bytes);
                host.read_slots.acquire(self.class(host), self.principal, ticket, reserved_bytes);
                self.wait = Wait::Disk(ticket);
                true
            }
        }
    }

    /// Returns whether the read goes on.
    pub fn handle_answer(&mut self, host: &mut Host, mut found: Answer) -> bool {
        let stream = self.read.stream;
        (self.wait, self.quiet_through) = (Wait::Window, None);
        if let Answer::Page(page) = &mut found {
            page.at_end &= !host.is_outside(stream.lane);
            let cutoffs = host.store.cutoffs(stream);
            if cutoffs.is_any_above(&self.read.selection, self.read.seek.after) {
                reached!("a read began before a cutoff");
                page.chunks
                    .iter_mut()
                    .for_each(|it| *it = runs_with_tombstones(it, |shard| cutoffs.of(shard)));
            }
            if self.is_replay {
                host.scheduler.record_sent(Background::Replay, page.bytes() as u64);
            }
            self.search.take_if(|(after, selection)| {
                let mut runs = page.chunks.iter().flat_map(|chunk| runs(chunk)).flatten();
                runs.any(|run| run.newest > *after && selection.contains(run.shard))
            });
            self.closed = self.closed.max(page.through.closed);
            self.is_replay = !page.at_end && !self.is_tail(host, page.next_after(self.read.seek.from));
        }
        let last_word = match found {
            Answer::Page(page) if self.is_worth_sending(host, &page) => {
                self.send(host, page);
                return self.read.window_bytes > 0;
            }
            Answer::Page(page) if !lacks_admitted(host, stream) => {
                self.read.seek.from = page.next_after(self.read.seek.from);
                let through = (page.through.position.index, page.through.closed);
                self.quiet_through = (self.read.need == Stamp::MAX).then_some(through);
                return true;
            }
            Answer::Trimmed => {
                let trim = host.store.trim(stream);
                let clock = trim.newest_dropped(&self.read.selection);
                ReadAnswer::Trimmed(Box::new(Summary { clock, ..trim.through }))
            }
            Answer::Missing => RangeMap::redirect(host, stream, self.read.seek),
            _ => ReadAnswer::Elsewhere,
        };
        answer(host, self.from, self.read.id, last_word);
        false
    }

    fn is_worth_sending(&self, host: &Host, page: &Page) -> bool {
        !page.chunks.is_empty()
            || !page.at_end
            || page.trimmed_links.is_some()
            || page.watermark() >= self.read.need
            || !self.is_answered && host.now - self.renewed >= LEASE
    }

    fn send(&mut self, host: &mut Host, mut page: Box<Page>) {
        if page.bytes() > MAX_PROMPT_BYTES {
            answer(host, self.from, self.read.id, ReadAnswer::Delayed);
        }
        let Read { id, stream, seek, need, .. } = &mut self.read;
        (page.from, self.next) = (self.next, page.next_after(self.next));
        (seek.from, seek.after) = (seek.from.max(self.next), seek.after.max(page.watermark()));
        if page.watermark() >= *need {
            *need = Stamp::MAX;
        }
        self.unconfirmed.push_back((self.next, page.bytes()));
        if self.unconfirmed.len() == Read::WINDOW_PAGES {
            reached!("a read had as many pages on their way as it may");
        }
        (self.is_answered, page.is_crowded) = (true, self.is_crowded);
        page.lingered_us = std::mem::take(&mut self.lingered).as_micros().try_into().unwrap_or(u32::MAX);
        host.totals.read_bytes += page.bytes() as u64;
        host.record_sent(stream.lane, if self.is_replay { 0 } else { page.bytes() as u64 });
        answer(host, self.from, *id, ReadAnswer::Page(page));
    }
}

/// The newest admitted epoch of a remote stream. A lane logs only admissions that the epoch lane has
/// committed, so a follower need not wait for its own lane's commit. Its pages then reach a reader no later
/// than the head's word of the admission does.
pub(super) fn admitted(host: &Host, stream: Stream) -> Option<Epoch> {
    // A node outside the lane holds little that is not admitted, and does not hear of admissions.
    (stream.origin != host.origin && !host.is_outside(stream.lane))
        .then(|| host.store.last_links(stream.lane)[stream.origin])
}

/// Whether this replica's copy ends before what the region has admitted.
pub(super) fn lacks_admitted(host: &Host, stream: Stream) -> bool {
    host.store.tip(stream).closed < host.tip(stream.lane).links[stream.origin]
}
