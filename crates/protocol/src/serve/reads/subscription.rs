//! One read: how far it has got, and what its next page is.
//!
//! A remote stream counts as grown only as far as the region has admitted it. The reader could not
//! deliver the rest, which would only queue ahead of local entries on its connection (journal/95).

use std::collections::VecDeque;
use std::time::Duration;

use sennit_storage::{Answer, Query, Store, Ticket, Want};
use sennit_wire::{
    Anchor, Epoch, Index, Page, Principal, Read, ReadAnswer, Seek, Selection, Shard, Stamp, StreamState,
    Time, chunks, chunks_with_tombstones, saved_bytes_of,
};

use super::answer;
use super::pace::Pace;
use super::queue::{SearchKey, Searches};
use super::slots::{QueuePlace, ReadClass, ReadSlots};
use super::turns::Turns;
use crate::context::{NodeContext, RangeMap, ReadKey, ReadWaiter};
use crate::flow::Background;
use crate::messages::ConnectionId;
use crate::timeouts::{QUEUED_READ_INTERVAL, READ_LEASE, READ_REMINDER_INTERVAL};

const MAX_PAGE_BYTES: u32 = 4 << 20;
const MAX_WINDOW_BYTES: u32 = 8 << 20;

/// A replay's page is a few milliseconds' worth at the scheduler's rate: long enough for a disk to fill.
const REPLAY_PAGE_QUANTA: u64 = 4;
const MIN_REPLAY_PAGE_BYTES: u64 = 32 << 10;

/// A reader is told before it is sent more than this, which a slow link may take longer to carry than the reader waits.
const MAX_PROMPT_BYTES: usize = 16 << 10;

/// A read that needs no more than this is as good as a tail, and must not queue behind long replays.
const MAX_TAIL_BYTES: u64 = 256 << 10;

/// What a read needs is a guess, since its shards may be the busy ones. One that has been sent this much was misjudged.
const MAX_GUESSED_BYTES: u64 = 4 * MAX_TAIL_BYTES;

const MAX_FEW_SHARDS: usize = 64;

/// This many shards of a selection take about as much memory as the rest of a read.
const SHARDS_PER_WEIGHT: usize = 128;
/// And a key of its filter as much as this many shards.
const SHARDS_PER_KEY: usize = 4;

/// In the units of [`Store::scan_cost`]: what any attempt costs, and how many bytes of a page cost one more.
const ATTEMPT_COST: usize = 16;
const BYTES_PER_COST: usize = 512;
/// The same for a page that is filtered by key, and so expanded and walked.
const FILTERED_BYTES_PER_COST: usize = 128;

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
    /// One of the [read slots](ReadSlots).
    Slot(QueuePlace),
    Disk(Ticket),
}

/// A read's stay in a queue for a slot, or at the disk.
#[derive(Clone, Copy)]
struct Stay {
    class: ReadClass,
    /// When it joined or its reader was last reminded, and how many reads the queue had served by then.
    reminded: Time,
    served: u64,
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
    search: Option<SearchKey>,
    /// The pages that the reader has yet to confirm.
    unconfirmed: VecDeque<SentPage>,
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
    /// The disk has failed it. Until then it tries that, since a seek by stamp may well pass over all that is evicted.
    has_missed: bool,
    /// Its last page stopped short of all that it may read.
    is_behind: bool,
    pace: Pace,
    /// It is a replay that the scheduler has kept below its pace, and counts as a tail until it has made that up.
    is_hurried: bool,
    stay: Stay,
    /// When it began, or a tick last looked at it in a queue.
    checked: Time,
    is_crowded: bool,
    /// How long its connection waited for its present turn.
    lingered: Duration,
}

struct SentPage {
    /// The index after it.
    next: Index,
    bytes: usize,
    plain_bytes: usize,
}

impl Subscription {
    pub fn new(ctx: &NodeContext, from: ConnectionId, principal: Principal, read: Read) -> Self {
        let (now, after) = (ctx.now, read.seek.after);
        let closed = Epoch(after.epoch().0.saturating_sub((after < Stamp::end_of(after.epoch())).into()));
        Self {
            from,
            principal,
            wait: Wait::Window,
            next: read.seek.from,
            search: Searches::of(&read),
            pace: Pace::new(&ctx.store, read.stream),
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
            has_missed: false,
            is_behind: false,
            is_hurried: false,
            stay: Stay { class: ReadClass::Tail, reminded: now, served: 0 },
            checked: now,
            is_crowded: false,
            lingered: Duration::ZERO,
        }
    }

    /// It resumes at a record that is here. Only a page tells the reader how far it has got, and without one
    /// it would be sent to the next range's holders, and by them back to this node.
    pub fn resume_search(&mut self, ctx: &NodeContext, searches: &Searches) {
        let (stream, mut next) =
            (self.read.stream, self.search.as_ref().map_or(0, |it| searches.resume_at(it)));
        if ctx.is_outside(stream.lane) || next <= ctx.committed(stream).tip().position.index {
            let earlier = ctx.store.held(stream).take_while(|range| *range.start() <= next).last();
            next = earlier.map_or(0, |range| next.min(*range.end()));
        }
        self.read.seek.from = self.read.seek.from.max(next);
    }

    /// A quiet shard's bookmark may be older than all that the disks have. It must not need the bucket for that.
    pub fn skip_archive(&mut self, store: &Store) {
        let Read { stream, selection, seek, max_bytes, .. } = &mut self.read;
        let next = store.skip_archive(*stream, selection, seek.after).filter(|_| *max_bytes > 0);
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

    /// How many reads it counts as, against the limit on those that wait. Its selection never changes.
    pub fn weight(&self) -> usize {
        match &self.read.selection {
            Selection::Only(shards) => {
                1 + (shards.len() + SHARDS_PER_KEY * self.read.keys.len()) / SHARDS_PER_WEIGHT
            }
            Selection::All => 1 + SHARDS_PER_KEY * self.read.keys.len() / SHARDS_PER_WEIGHT,
        }
    }

    pub fn is_newer_than(&self, read: &Read) -> bool {
        self.read.id.serial > read.id.serial
    }

    pub fn is_renewed_by(&self, read: &Read) -> bool {
        self.read.id == read.id && read.seek.from <= self.next
    }

    pub fn renew(&mut self, ctx: &mut NodeContext, renewal: &Read, is_crowded: bool) {
        let unconfirmed_before = self.unconfirmed_bytes();
        self.unconfirmed.retain(|page| page.next > renewal.seek.from);
        if self.is_replay {
            ctx.flow.scheduler.record_replayed((unconfirmed_before - self.unconfirmed_bytes()) as u64);
        }
        self.read.need = renewal.need;
        (self.read.max_bytes, self.read.window_bytes) = (renewal.max_bytes, renewal.window_bytes);
        (self.read.is_tailing, self.read.until) = (renewal.is_tailing, renewal.until);
        self.is_replay &= !renewal.is_tailing;
        (self.renewed, self.is_answered, self.is_crowded) = (ctx.now, false, is_crowded);
        self.is_warned = false;
        if self.unconfirmed_bytes() > MAX_PROMPT_BYTES {
            self.warn(ctx, ReadAnswer::Delayed);
        } else if matches!(self.wait, Wait::Slot(_)) {
            self.warn(ctx, ReadAnswer::Queued);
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
    fn warn(&mut self, ctx: &mut NodeContext, warning: ReadAnswer) {
        if self.read.need != Stamp::MAX && !self.is_answered && !std::mem::replace(&mut self.is_warned, true)
        {
            answer(ctx, self.from, self.read.id, warning);
        }
    }

    fn unconfirmed_bytes(&self) -> usize {
        self.unconfirmed.iter().map(|page| page.bytes).sum()
    }

    /// The window counts these, since it bounds the reader's memory.
    fn unconfirmed_plain_bytes(&self) -> usize {
        self.unconfirmed.iter().map(|page| page.plain_bytes).sum()
    }

    pub fn has_room(&self) -> bool {
        let has_room = self.read.seek.after < self.read.until
            && self.unconfirmed.len() < Read::WINDOW_PAGES
            && self.unconfirmed_plain_bytes() < self.read.window_bytes.min(MAX_WINDOW_BYTES) as usize;
        self.unconfirmed.is_empty() || has_room
    }

    pub fn wants_page(&self, ctx: &NodeContext) -> bool {
        (self.is_untried || !self.is_at_tip(ctx)) && !self.awaits_admission(ctx)
    }

    fn is_at_tip(&self, ctx: &NodeContext) -> bool {
        self.read.seek.from > ctx.committed(self.read.stream).tip().position.index
    }

    /// Whether it has had all that is admitted, and is owed no word of the watermark.
    fn awaits_admission(&self, ctx: &NodeContext) -> bool {
        self.wants_only_entries() && self.last_epoch(ctx).is_some_and(|last| self.closed >= last)
    }

    fn has_end(&self) -> bool {
        self.read.until != Stamp::MAX
    }

    fn wants_only_entries(&self) -> bool {
        self.read.need == Stamp::MAX && !self.has_end()
    }

    /// How far it may read. A reader may hear of an admission before this replica does.
    fn last_epoch(&self, ctx: &NodeContext) -> Option<Epoch> {
        if self.has_end() {
            return Some(self.read.until.epoch());
        }
        let needed = if self.read.need == Stamp::MAX { Epoch(0) } else { self.read.need.epoch() };
        ctx.committed(self.read.stream).admitted().map(|admitted| admitted.max(needed))
    }

    /// Queues for its next page.
    pub fn await_page(&mut self, ctx: &mut NodeContext, slots: &mut ReadSlots, turns: &mut Turns) {
        if self.is_replay {
            self.await_slot(ctx, slots);
        } else if self.has_end() || self.is_behind {
            // Its pages will not grow by waiting.
            self.enqueue(ctx, slots, ReadClass::Memory);
        } else {
            turns.add(ctx.now, self.from, self.read.stream, self.read.id.cursor);
            self.wait = Wait::Turn;
        }
    }

    fn await_slot(&mut self, ctx: &mut NodeContext, slots: &mut ReadSlots) {
        if slots.has_queue(self.class(ctx)) {
            self.warn(ctx, ReadAnswer::Queued);
        }
        self.enqueue(ctx, slots, self.class(ctx));
    }

    fn enqueue(&mut self, ctx: &mut NodeContext, slots: &mut ReadSlots, class: ReadClass) {
        self.stay = Stay { class, reminded: ctx.now, served: slots.served(class) };
        self.wait = Wait::Slot(slots.enqueue(class, self.principal, self.key()));
    }

    /// Its reader would otherwise join the back of the next replica's queue too, and each would send the same page.
    /// If the queue has not moved, as on a disk that hangs, the reader had better do that.
    fn remind(&mut self, ctx: &mut NodeContext, slots: &mut ReadSlots) {
        // It was not warned as it joined this queue, which mostly takes a round or two.
        if self.stay.class == ReadClass::Memory && ctx.now - self.stay.reminded >= QUEUED_READ_INTERVAL {
            self.warn(ctx, ReadAnswer::Delayed);
        } else if slots.served(self.stay.class) > self.stay.served {
            self.warn(ctx, ReadAnswer::Nearer);
        }
        if ctx.now - self.stay.reminded >= READ_REMINDER_INTERVAL {
            let served = slots.served(self.stay.class);
            if served > self.stay.served {
                answer(ctx, self.from, self.read.id, ReadAnswer::Nearer);
            }
            (self.stay.reminded, self.stay.served) = (ctx.now, served);
        }
    }

    /// Returns whether the read goes on.
    fn tick_in_queue(&mut self, ctx: &mut NodeContext, slots: &mut ReadSlots) -> bool {
        self.checked = ctx.now;
        if self.stay.class == ReadClass::Replay && self.pace.is_too_slow(&ctx.store, self.read.stream) {
            (self.is_hurried, self.is_replay, self.wait) = (true, false, Wait::Window);
            return self.attempt(ctx, slots);
        }
        self.remind(ctx, slots);
        true
    }

    fn class(&self, ctx: &NodeContext) -> ReadClass {
        match self.is_replay {
            _ if self.needs_bucket(ctx) => ReadClass::Bucket,
            true => ReadClass::Replay,
            false => ReadClass::Tail,
        }
    }

    fn needs_bucket(&self, ctx: &NodeContext) -> bool {
        self.has_missed && self.may_need_bucket(ctx)
    }

    fn may_need_bucket(&self, ctx: &NodeContext) -> bool {
        let Read { stream, seek, .. } = self.read;
        ctx.store.is_archived(stream, &seek)
            && RangeMap::is_only_archived(ctx, stream, &RangeMap::narrow(ctx, stream, seek))
    }

    /// Whether it wants one shard at most, of which the bucket can give it a small part.
    fn is_narrow(&self) -> bool {
        matches!(&self.read.selection, Selection::Only(shards) if shards.len() <= 1)
    }

    fn key(&self) -> ReadKey {
        (self.read.stream, self.from, self.read.id.cursor)
    }

    /// Whether [`Self::tick`] has anything to do.
    pub fn is_tick_due(&self, now: Time, is_serving: bool) -> bool {
        match self.wait {
            Wait::Turn => false,
            Wait::Disk(_) => now - self.checked >= QUEUED_READ_INTERVAL,
            Wait::Slot(_) => now - self.checked >= QUEUED_READ_INTERVAL,
            _ => !is_serving || now - self.renewed >= READ_LEASE,
        }
    }

    /// Returns whether the read goes on.
    pub fn tick(&mut self, ctx: &mut NodeContext, slots: &mut ReadSlots, is_serving: bool) -> bool {
        if matches!(self.wait, Wait::Slot(_)) {
            return self.tick_in_queue(ctx, slots);
        } else if matches!(self.wait, Wait::Disk(_)) {
            self.checked = ctx.now;
            self.remind(ctx, slots);
            return true;
        }
        // A replica that is not up to date finishes what it has, and then sends the reader on.
        if !is_serving && (self.is_at_tip(ctx) || self.awaits_admission(ctx)) {
            let redirect = RangeMap::redirect(ctx, self.read.stream, self.read.seek);
            answer(ctx, self.from, self.read.id, redirect);
            return false;
        }
        ctx.now - self.renewed < READ_LEASE
            || !self.is_answered && self.has_room() && self.attempt(ctx, slots)
    }

    /// Looks for a page, if it wants one. Returns whether the read goes on.
    pub fn take_turn(&mut self, ctx: &mut NodeContext, slots: &mut ReadSlots, lingered: Duration) -> bool {
        (self.wait, self.lingered) = (Wait::Window, lingered);
        !(self.has_room() && self.wants_page(ctx)) || self.attempt(ctx, slots)
    }

    fn attempt(&mut self, ctx: &mut NodeContext, slots: &mut ReadSlots) -> bool {
        if slots.has_time_for(self.principal) {
            return self.attempt_now(ctx, slots);
        }
        self.enqueue(ctx, slots, ReadClass::Memory);
        true
    }

    /// Looks for a page, with leave to use this round's time. Returns whether the read goes on.
    pub fn attempt_now(&mut self, ctx: &mut NodeContext, slots: &mut ReadSlots) -> bool {
        slots.charge(self.principal, ATTEMPT_COST * self.weight());
        let is_tail = self.is_tail(ctx, self.read.seek.from);
        let may_use_disk = is_tail && slots.is_free_for(self.principal);
        if !self.needs_bucket(ctx) && (may_use_disk || !ctx.store.needs_disk(&self.query(ctx, 0))) {
            return self.find(ctx, slots);
        }
        self.is_replay = !is_tail;
        self.await_slot(ctx, slots);
        true
    }

    fn is_tail(&self, ctx: &NodeContext, from: Index) -> bool {
        let Read { stream, seek, is_tailing, .. } = self.read;
        let stream_bytes = match &self.read.selection {
            Selection::Only(shards) if self.pace.sent_bytes() < MAX_GUESSED_BYTES => {
                let lane_shards =
                    u64::from(ctx.setup.layout.shards) / ctx.setup.layout.data_lane_count() as u64;
                MAX_TAIL_BYTES * (lane_shards / shards.len().max(1) as u64).max(1)
            }
            _ => MAX_TAIL_BYTES,
        };
        is_tailing || self.is_hurried || ctx.store.is_near_end(stream, &Seek { from, ..seek }, stream_bytes)
    }

    fn query(&self, ctx: &NodeContext, max_bytes: u32) -> Query {
        let (Read { stream, seek, .. }, want) = (&self.read, Want::Chunks(self.read.selection.clone()));
        Query {
            stream: *stream,
            seek: RangeMap::narrow(ctx, *stream, *seek),
            want,
            max_bytes,
            last_epoch: self.last_epoch(ctx),
        }
    }

    /// Looks for a page, with leave to use the disk. Returns whether the read goes on.
    pub fn find(&mut self, ctx: &mut NodeContext, slots: &mut ReadSlots) -> bool {
        (self.wait, self.is_untried) = (Wait::Window, false);
        let paced_bytes =
            (REPLAY_PAGE_QUANTA * ctx.flow.scheduler.quantum_bytes()).max(MIN_REPLAY_PAGE_BYTES);
        let max_bytes = self.read.max_bytes.min(MAX_PAGE_BYTES);
        let max_bytes = if self.is_replay { paced_bytes.min(max_bytes.into()) as u32 } else { max_bytes };
        // A read that has an end asks for a page larger than its window, in the hope that it needs no other.
        let is_long = self.has_end() && (self.is_replay || self.is_hurried || self.pace.sent_bytes() > 0);
        let max_bytes = match self.read.window_bytes {
            window_bytes @ 1.. if is_long && window_bytes < max_bytes => {
                max_bytes.min(MIN_REPLAY_PAGE_BYTES as u32).max(window_bytes / 4)
            }
            _ => max_bytes,
        };
        let (query, cost_before) = (self.query(ctx, max_bytes), ctx.store.scan_cost());
        let find = if self.is_replay { Store::find_for_replay } else { Store::find };
        let found = match self.may_need_bucket(ctx) {
            true if self.has_missed => ctx.store.find_in_bucket(query),
            true => find(&mut ctx.store, query),
            false => ctx.find_with(query, find),
        };
        slots.charge(self.principal, (ctx.store.scan_cost() - cost_before) as usize);
        match ctx.await_found(found, ReadWaiter::Reader(self.key())) {
            Ok(answer) => self.handle_answer(ctx, slots, answer),
            Err(ticket) => {
                let reserved_bytes = if self.is_replay { max_bytes.into() } else { 0 };
                ctx.flow.scheduler.reserve(Background::Replay, reserved_bytes);
                let class = self.class(ctx);
                self.stay = Stay { class, reminded: ctx.now, served: slots.served(class) };
                slots.acquire(class, self.principal, ticket, reserved_bytes, self.is_narrow());
                self.wait = Wait::Disk(ticket);
                true
            }
        }
    }

    /// Returns whether the read goes on.
    pub fn handle_answer(&mut self, ctx: &mut NodeContext, slots: &mut ReadSlots, mut found: Answer) -> bool {
        let stream = self.read.stream;
        (self.wait, self.quiet_through) = (Wait::Window, None);
        if let Answer::Page(page) = &mut found {
            page.at_end &= !ctx.is_outside(stream.lane);
            let cutoffs = ctx.store.cutoffs(stream);
            if cutoffs.is_any_above(&self.read.selection, self.read.seek.after) {
                reached!("a read began before a cutoff");
                let erasable = |shard| cutoffs.erasable(shard, ctx.store.trim_holds(stream));
                page.fragments
                    .iter_mut()
                    .for_each(|it| *it = chunks_with_tombstones(it, |shard| cutoffs.of(shard), erasable));
                page.saved_bytes = page.fragments.iter().map(|it| saved_bytes_of(it) as u64).sum();
            }
            if self.is_replay {
                ctx.flow.scheduler.record_sent(Background::Replay, page.bytes() as u64);
            }
            self.search.take_if(|(after, selection)| {
                let mut chunks = page.fragments.iter().flat_map(|fragment| chunks(fragment)).flatten();
                chunks.any(|chunk| chunk.newest > *after && selection.contains(chunk.shard))
            });
            self.closed = self.closed.max(page.through.closed);
            self.pace.record(page);
            self.is_hurried &= self.pace.is_too_slow(&ctx.store, stream);
            self.is_behind = !page.at_end;
            self.is_replay = !page.at_end && !self.is_tail(ctx, page.next_after(self.read.seek.from));
        }
        let last_word = match found {
            Answer::Page(page) if self.is_worth_sending(ctx.now, &page) => {
                // Each earlier page may yet bring a renewal, which would begin a forgotten read again.
                let is_over = self.read.window_bytes == 0
                    || (page.watermark() >= self.read.until && self.unconfirmed.is_empty());
                self.send(ctx, slots, page);
                return !is_over;
            }
            Answer::Page(page) if !ctx.committed(stream).lacks_admitted() => {
                self.read.seek.from = page.next_after(self.read.seek.from);
                let through = (page.through.position.index, page.through.closed);
                self.quiet_through = self.wants_only_entries().then_some(through);
                return true;
            }
            Answer::Trimmed => {
                let trim = ctx.store.trim(stream);
                let clock = trim.newest_dropped(&self.read.selection);
                ReadAnswer::Trimmed(Box::new(StreamState { clock, ..trim.through }))
            }
            Answer::Missing if !self.has_missed && self.may_need_bucket(ctx) => {
                (self.has_missed, self.is_untried) = (true, true);
                self.is_replay = !self.is_tail(ctx, self.read.seek.from);
                self.await_slot(ctx, slots);
                return true;
            }
            Answer::Missing => RangeMap::redirect(ctx, stream, self.read.seek),
            Answer::Lost(loss) => ReadAnswer::Damaged { loss, is_final: true },
            _ => ReadAnswer::Elsewhere,
        };
        answer(ctx, self.from, self.read.id, last_word);
        false
    }

    fn is_worth_sending(&self, now: Time, page: &Page) -> bool {
        !page.fragments.is_empty()
            || !page.at_end
            || page.trimmed_deps.is_some()
            || page.watermark() >= self.read.need.min(self.read.until)
            || !self.is_answered && now - self.renewed >= READ_LEASE
    }

    fn send(&mut self, ctx: &mut NodeContext, slots: &mut ReadSlots, mut page: Box<Page>) {
        if page.bytes() > MAX_PROMPT_BYTES {
            answer(ctx, self.from, self.read.id, ReadAnswer::Delayed);
        }
        let Read { id, stream, seek, need, keys, until, .. } = &mut self.read;
        (page.from, self.next) = (self.next, page.next_after(self.next));
        (seek.from, seek.after) = (seek.from.max(self.next), seek.after.max(page.watermark()));
        if page.watermark() >= *need {
            *need = Stamp::MAX;
        }
        self.unconfirmed.push_back(SentPage {
            next: self.next,
            bytes: page.bytes(),
            plain_bytes: page.plain_bytes(),
        });
        assert!(self.next >= page.from, "Q3: a page of {stream:?} ends before it begins");
        assert!(self.unconfirmed.len() <= Read::WINDOW_PAGES, "B2: a read of {stream:?} overran its window");
        if self.unconfirmed.len() == Read::WINDOW_PAGES {
            reached!("a read had as many pages on their way as it may");
        }
        (self.is_answered, page.is_crowded) = (true, self.is_crowded);
        page.lingered_us = std::mem::take(&mut self.lingered).as_micros().try_into().unwrap_or(u32::MAX);
        if stream.origin == ctx.setup.origin && page.bytes() > 0 {
            page.signature = ctx.sign_commit(Anchor { lane: stream.lane, position: page.through.position });
        }
        slots.charge(self.principal, page.bytes() / BYTES_PER_COST);
        if !keys.is_empty() {
            slots.charge(self.principal, page.plain_bytes() / FILTERED_BYTES_PER_COST);
            keys.narrow(&mut page, *until);
        }
        ctx.totals.read_bytes += page.bytes() as u64;
        ctx.health.record_sent(stream.lane, if self.is_replay { 0 } else { page.bytes() as u64 });
        answer(ctx, self.from, *id, ReadAnswer::Page(page));
    }
}
