//! A cursor: a reader's place in one stream, and the read that keeps its buffer filled.
//!
//! A reservation keeps the watermark back while entries pile up behind it. Those may get [room of their own](HELD_ROOM).
//! If that fills too, the cursor looks ahead for just the entries that end reservations, and then goes back:
//!
//! ```text
//!  buffered ──────────▶│ index, clock
//!                      │ ··· keep only what ends a reservation ···▶│ no reservation ≤ clock is left
//!                      │◀───────────────────────────────────┘
//!                      │ read on ──▶ full again             │ ··· the next search starts here ···▶
//! ```
//!
//! So however slow the open reservations, a stream is fetched about twice, unless what ends them overflows the
//! buffer too. An entry that both passes keep is dropped by the merge, like any repeated stamp.
//!
//! Shards that start further on can *join* a cursor. It stops at their start, lets the merge empty its buffer, and
//! begins again there with them. So a bookmark's parts need not each hold a record (BUG-383).

use std::cmp::Reverse;
use std::time::Duration;

use sennit_wire::{
    Anchor, Damage, Epoch, Index, KeyFilter, NodeId, Page, Position, RateWindow, Read, Seek, Selection,
    Shard, Stamp, Stream, Time, watermark,
};

use super::buffer::{Buffer, Filter, PageOrigin};
use super::lease::ReadLease;
use super::membership::{Membership, Phase};
use crate::ReadError;
use crate::machine::OpContext;
use crate::machine::calls::CallId;
use crate::machine::page::DecodedPage;
use crate::machine::subscriptions::{News, Standing};
use crate::machine::view::ADVANCE_CLOCK_INTERVAL;

/// A read's window is twice what lately came in this long. With a fixed one, pages could queue on a slow
/// link for longer than a read's timeout, and each would then arrive after it had been asked for again.
const WINDOW_PERIOD: Duration = Duration::from_millis(125);

/// A client's cursors share this while they are behind and get little. Hundreds of least windows would be a long queue.
const CLIENT_WINDOW_BYTES: usize = 16 << 20;

/// The cursors of a reader that has an end share this for their first pages. A short read then takes one round trip.
const FIRST_PAGES_BYTES: usize = 768 << 10;
const MAX_FIRST_PAGE_BYTES: usize = 256 << 10;

/// Entries that a reservation holds back may take this many times the buffer's limit, beside the limit itself. A search
/// doubles what is fetched, and a busy shard with slow atomic appends would never be without one (BUG-4541).
const HELD_ROOM: usize = 2;
/// A search may fill the buffer to this many times its limit before it narrows.
const SEARCH_ROOM: usize = 4;
/// How many ordinary pages go into a large one. Those are for a search, which gets one page in each round trip, and for a
/// tail that has fallen behind, which may get one in each of the disk's.
const LARGE_PAGE_PAGES: usize = 4;
/// A search adds at least this many endings to the buffer, however large they are and however many earlier
/// ones still wait there. With room for only one, it would cross the stream again for each hold.
const MIN_SEARCH_ENTRIES: usize = 16;

/// A replica that stalled may report a longer linger than it will repeat.
const MAX_LINGER: Duration = Duration::from_millis(50);

/// A look ahead that is under way.
#[derive(Clone, Copy)]
struct LookAhead {
    /// The last record that was searched.
    index: Index,
    /// It keeps what ends the open reservations at or below this, which is all of them until room runs out.
    through: Stamp,
    /// How many atomic entries the buffer held as it began.
    entries_before: usize,
}

pub struct Cursor {
    pub stream: Stream,
    pub selection: Selection,
    pub keys: KeyFilter,
    /// The plain size of its pages so far, before any filter.
    pub scanned_bytes: u64,
    pub call: CallId,
    pub buffer: Buffer,
    /// Every wanted entry at or below this has been fetched.
    pub watermark: Stamp,
    /// How far the merge needs the watermark to get, if it is waiting for that.
    pub need: Stamp,
    pub has_answered: bool,
    /// Where the stream ended when a replica first had nothing further.
    pub first_end: Option<Stamp>,
    /// The last entry that the merge took from here.
    pub merged: Stamp,
    /// Its shards have all left its lane beyond this.
    pub last: Stamp,
    start: Stamp,
    /// It fetches nothing beyond this, unless the merge needs that.
    pub goal: Stamp,
    first_page_bytes: usize,
    /// The shards that have yet to join it, each with their start. The earliest are last.
    joining: Vec<(Stamp, Vec<Shard>)>,
    /// The furthest record that a page has covered. The lane checks that it still has it.
    seen: Position,
    /// The last record that was taken whole, and its clock.
    index: Index,
    clock: Stamp,
    search: Option<LookAhead>,
    /// The last record, and its clock, through which searches have kept all that ends a reservation.
    found_ahead: (Index, Stamp),
    /// Holds at or below this have been ended by looking ahead.
    found_through: Stamp,
    limit_bytes: usize,
    /// [`HELD_ROOM`], or zero if its client allows none.
    held_room: usize,
    page_bytes: usize,
    received: RateWindow,
    lease: Option<ReadLease>,
    membership: Membership,
    /// Its last page reached the stream's end.
    is_at_end: bool,
    /// The client's count of overrun members, when it last joined a feed.
    overruns: u64,
    /// It has lost its feed, perhaps for not keeping up, and has had no page since.
    may_be_overrun: bool,
    in_the_way_since: Option<Time>,
    /// When the last page came, and how long the replica had held it back.
    paged_at: Time,
    linger: Duration,
}

impl Cursor {
    pub fn new(
        ctx: &mut OpContext,
        stream: Stream,
        selection: Selection,
        start: Stamp,
        limit_bytes: usize,
    ) -> Self {
        Self {
            stream,
            selection,
            keys: KeyFilter::NONE,
            scanned_bytes: 0,
            call: ctx.add_cursor(stream.lane),
            buffer: Buffer::default(),
            watermark: start,
            need: Stamp::ZERO,
            has_answered: false,
            first_end: None,
            merged: Stamp::ZERO,
            last: Stamp::MAX,
            start,
            goal: Stamp::MAX,
            first_page_bytes: 0,
            joining: Vec::new(),
            seen: Position::default(),
            index: 0,
            clock: Stamp::ZERO,
            search: None,
            found_ahead: (0, Stamp::ZERO),
            found_through: Stamp::ZERO,
            limit_bytes,
            held_room: if ctx.view.tuning.has_room_for_held_entries { HELD_ROOM } else { 0 },
            page_bytes: ctx.view.tuning.page_bytes,
            received: RateWindow::new(WINDOW_PERIOD),
            lease: None,
            membership: Membership::default(),
            is_at_end: false,
            overruns: 0,
            may_be_overrun: false,
            in_the_way_since: None,
            paged_at: Time::default(),
            linger: Duration::ZERO,
        }
    }

    /// A cursor for several sets of one lane's shards, each with a start of its own. There must be one at least.
    pub fn for_parts(
        ctx: &mut OpContext,
        stream: Stream,
        mut parts: Vec<(Stamp, Vec<Shard>)>,
        limit_bytes: usize,
    ) -> Self {
        parts.sort_by_key(|(start, _)| Reverse(*start));
        let start = parts.last().expect("there is a part").0;
        let empty = Self::new(ctx, stream, Selection::Only(Vec::new()), start, limit_bytes);
        let mut cursor = Self { joining: parts, ..empty };
        cursor.begin_again();
        cursor
    }

    /// How far it may go before more shards must join it.
    fn end(&self) -> Stamp {
        self.joining.last().map_or(Stamp::MAX, |(start, _)| *start)
    }

    /// Takes on the shards that start at its watermark, and forgets the records that it has read beyond there.
    fn begin_again(&mut self) {
        let Selection::Only(shards) = &mut self.selection else { unreachable!("its shards are listed") };
        while let Some((_, joined)) = self.joining.pop_if(|(start, _)| *start <= self.watermark) {
            shards.extend(joined);
        }
        shards.sort();
        (self.start, self.index, self.clock) = (self.watermark, 0, Stamp::ZERO);
        (self.search, self.found_ahead, self.found_through) = (None, (0, Stamp::ZERO), Stamp::ZERO);
        (self.has_answered, self.lease) = (false, None);
    }

    /// Lets it fetch pages of this size, however small the client's are.
    pub fn allow_pages_of(&mut self, bytes: usize) {
        (self.page_bytes, self.limit_bytes) = (self.page_bytes.max(bytes), self.limit_bytes.max(4 * bytes));
    }

    /// Tells it where its reader ends in this stream, and how many cursors that has.
    pub fn end_at(&mut self, goal: Stamp, cursors: usize) {
        (self.goal, self.first_page_bytes) = (goal, MAX_FIRST_PAGE_BYTES.min(FIRST_PAGES_BYTES / cursors));
    }

    /// Whether the merge has taken every entry up to its goal.
    pub fn has_given_all(&self) -> bool {
        self.watermark >= self.goal && self.buffer.front().is_none_or(|front| front > self.goal)
    }

    /// The watermark beyond which it wants no page.
    fn until(&self) -> Stamp {
        if self.search.is_none() && self.joining.is_empty() { self.goal.max(self.need) } else { Stamp::MAX }
    }

    /// No entry that is still to be delivered from here has an earlier epoch.
    pub fn next_epoch(&self) -> Epoch {
        let epoch = self.watermark.epoch();
        let unfetched = Epoch(epoch.0.saturating_add((self.watermark == Stamp::end_of(epoch)).into()));
        self.buffer.front().map_or(unfetched, |front| front.epoch().min(unfetched))
    }

    /// An anchor for every entry that has been fetched.
    pub fn anchor(&self) -> Anchor {
        Anchor { lane: self.stream.lane, position: self.seen }
    }

    /// Takes the pages apart. After a gap, only what comes before that can still be delivered.
    pub fn decode(&mut self) -> Result<(), ReadError> {
        self.buffer.decode(&self.selection)?;
        // Nothing of its shards can be lost from after they have left the lane.
        self.buffer.gap.take_if(|gap| gap.after >= self.last);
        // Nor from before its start, as a child's gap may seem to be.
        self.watermark =
            self.buffer.gap.map_or(self.watermark, |gap| gap.after.max(self.start).min(self.watermark));
        Ok(())
    }

    /// The loss that it has come to, once all before that has been merged.
    pub fn loss(&self) -> Option<Damage> {
        let gap = self.buffer.gap?;
        self.buffer.front().is_none_or(|front| front > self.watermark).then_some(gap.loss)
    }

    /// Whether the merge has had all that its stream will ever have of its shards.
    pub fn is_spent(&self) -> bool {
        let Buffer { gap, trimmed, counted_tombstone, .. } = &self.buffer;
        let has_nothing_to_say =
            gap.is_none() && trimmed.is_empty() && *counted_tombstone <= Some(Stamp::ZERO);
        self.watermark >= self.last
            && self.joining.is_empty()
            && self.buffer.is_decoded()
            && self.buffer.front().is_none()
            && has_nothing_to_say
    }

    /// Whether its stream may have much that it has yet to fetch.
    pub fn may_be_behind(&self) -> bool {
        !self.is_at_end || self.may_be_overrun
    }

    pub fn is_in_the_way(&self) -> bool {
        self.need > self.watermark
    }

    /// How much more its buffer may take.
    fn spare_bytes(&self) -> usize {
        let held_bytes = self.buffer.bytes_above(self.watermark).min(self.held_room * self.limit_bytes);
        (self.limit_bytes + held_bytes).saturating_sub(self.buffer.bytes())
    }

    fn last_index(&self) -> Index {
        self.search.map_or(self.index, |search| search.index)
    }

    pub fn accept(
        &mut self,
        now: Time,
        node: NodeId,
        arrived: Time,
        page: Page,
        decoded: Option<DecodedPage>,
    ) {
        (self.has_answered, self.is_at_end, self.may_be_overrun) = (true, page.at_end, false);
        (self.paged_at, self.linger) = (now, MAX_LINGER.min(Duration::from_micros(page.lingered_us.into())));
        self.received.record(now, page.plain_bytes() as u64);
        self.scanned_bytes += page.plain_bytes() as u64;
        self.lease.iter_mut().for_each(|lease| lease.record_page(now, &page));
        let (index, clock) = (page.through.position.index, page.through.clock);
        if index < self.last_index() || self.buffer.gap.is_some() {
            return;
        }
        self.seen = self.seen.max(page.through.position);
        let end = self.end();
        self.first_end = self.first_end.or((page.at_end && clock <= end).then_some(clock.max(self.start)));
        let Self { stream, start, found_through, watermark: before, found_ahead, .. } = *self;
        let (from, taken) = (self.last_index().saturating_add(1), (self.index, self.clock));
        let provenance =
            PageOrigin { stream, node, arrived, from, through: (index, clock), taken, found_ahead };
        // A reservation that has been looked past may hide later ones on its shard.
        let held_at = watermark(Stamp::MAX, page.open_reservations.iter().copied()).max(found_through);
        let finding_through = match self.search {
            Some(search) => Some(self.search_on(search, &page, held_at)),
            None => {
                (self.index, self.clock) = (index, clock);
                None
            }
        };
        // A feed's first page may repeat entries. The merge drops those that it has yet to pass.
        let start = if self.is_subscribed() { before } else { start };
        let filter = Filter { start, end, watermark: before, found_through, finding_through };
        self.buffer.add(page, decoded, filter, provenance);
        self.watermark = before.max(self.clock.min(held_at).min(end));
        if self.watermark > before {
            self.in_the_way_since = None;
        }
    }

    /// Moves the search past `page`, and returns the newest hold whose ending is to be kept from it.
    fn search_on(&mut self, search: LookAhead, page: &Page, held_at: Stamp) -> Stamp {
        let LookAhead { mut through, entries_before, .. } = search;
        let (index, clock) = (page.through.position.index, page.through.clock);
        if through == Stamp::MAX
            && self.buffer.bytes() >= SEARCH_ROOM * self.limit_bytes
            && self.buffer.atomic_entries() >= entries_before + MIN_SEARCH_ENTRIES
        {
            through = self.found_ahead.1.max(self.clock);
        } else if through == Stamp::MAX {
            self.found_ahead = (index, clock);
        }
        self.found_through = self.found_through.max(through.min(clock).min(held_at.just_before()));
        // A narrowed search must be repeated, so it gets all that it can out of this pass.
        let goal = if through == Stamp::MAX || page.at_end { self.clock } else { through };
        self.search = (self.found_through < goal).then_some(LookAhead { index, through, entries_before });
        through
    }

    /// Forgets the last read, so that the next begins at the present watermark.
    pub fn ask_afresh(&mut self) {
        self.lease = None;
    }

    pub fn is_subscribed(&self) -> bool {
        self.membership.phase == Phase::Joined
    }

    /// What the client's subscriptions have for it.
    pub fn take_news(&self, ctx: &mut OpContext) -> News {
        ctx.calls.subscriptions.take_news(self.call, self.seen, self.watermark)
    }

    /// Moves on over records of its present generation that have nothing for it.
    pub fn pass_over(&mut self, index: Index, watermark: Stamp) {
        if self.buffer.gap.is_none() && watermark > self.watermark {
            (self.index, self.seen.index) = (self.index.max(index), self.seen.index.max(index));
            (self.watermark, self.clock) = (watermark, self.clock.max(watermark));
            self.in_the_way_since = None;
        }
    }

    /// For a reader that follows. The cursor is a member for as long as it keeps up, and its feed does not keep it waiting.
    pub fn review_membership(&mut self, ctx: &mut OpContext) {
        // Until it has joined, what keeps it waiting is its own read. To give up then would keep a busy node busy (BUG-2761).
        let waiting_since = self.in_the_way_since.filter(|_| self.is_subscribed());
        let stalled_at = waiting_since.map(|since| since + ctx.view.tuning.resend_after);
        let is_keeping_up = self.spare_bytes() > 0
            && stalled_at.is_none_or(|stalled_at| ctx.now < stalled_at)
            && self.search.is_none()
            && self.joining.is_empty()
            && self.buffer.gap.is_none();
        if is_keeping_up
            && (self.keys.is_empty() || ctx.view.tuning.filters_tails_itself)
            && self.is_at_end
            && self.has_answered
            && self.index == self.seen.index
            && self.membership.phase == Phase::Alone
            && ctx.has_come(self.membership.may_join_at())
        {
            let (ids, selection) = ((ctx.mailbox, self.call), self.selection.clone());
            ctx.calls.subscriptions.join(
                ctx.now,
                ids,
                self.stream,
                selection,
                self.limit_bytes / 2,
                ctx.view,
            );
            self.overruns = ctx.calls.subscriptions.overruns;
            self.membership.phase = Phase::Joining { has_hurried: false };
        }
        if self.membership.phase == Phase::Alone {
            return;
        }
        let standing = if is_keeping_up {
            ctx.calls.subscriptions.standing(self.call, self.seen)
        } else {
            Standing::Dropped
        };
        match (self.membership.phase, standing) {
            (Phase::Joined, Standing::Covered) => {}
            (Phase::Joined, _) | (_, Standing::Dropped) => {
                ctx.calls.subscriptions.leave(self.call);
                self.may_be_overrun = ctx.calls.subscriptions.overruns > self.overruns;
                self.membership.end(ctx.now);
                ctx.wake_at(self.membership.may_join_at());
            }
            (_, Standing::Covered) => {
                ctx.calls.stop_reading(self.call, ctx.view);
                (self.membership.phase, self.lease) = (Phase::Joined, None);
                self.in_the_way_since = self.in_the_way_since.map(|_| ctx.now);
            }
            (Phase::Joining { has_hurried: false }, Standing::Behind(watermark)) => {
                self.membership.phase = Phase::Joining { has_hurried: true };
                self.read(ctx, if self.is_in_the_way() { watermark.min(self.need) } else { watermark });
            }
            _ => {}
        }
    }

    /// Asks for more if there is room for it, and presses for it if the merge is waiting.
    /// `newest` is the highest local clock that the reader has seen.
    pub fn ask(&mut self, ctx: &mut OpContext, newest: Stamp) {
        if self.buffer.gap.is_some() {
            return;
        }
        if !self.joining.is_empty() && self.watermark == self.end() {
            // Only an empty buffer is sure to send the new read at once, after which the old one's pages are dropped.
            if self.buffer.bytes() > 0 {
                return;
            }
            self.begin_again();
        }
        if self.has_answered && self.watermark >= self.until() {
            return;
        }
        self.lease.take_if(|lease| lease.wants_renewing(ctx, self.call, self.linger));
        if self.lease.is_none() && !self.is_subscribed() {
            self.fetch(ctx);
        }
        if self.is_in_the_way() {
            self.hurry_source(ctx, newest);
        } else {
            self.in_the_way_since = None;
        }
    }

    fn fetch(&mut self, ctx: &mut OpContext) {
        if self.spare_bytes() == 0 && self.search.is_none() {
            if !self.buffer.is_decoded() || self.buffer.front().is_some_and(|front| front <= self.watermark) {
                return;
            }
            // The buffer is full and none of it can leave.
            let search = LookAhead {
                index: self.index.max(self.found_ahead.0),
                through: Stamp::MAX,
                entries_before: self.buffer.atomic_entries(),
            };
            self.search = (self.watermark < self.clock).then_some(search);
        }
        let need = match self.has_answered {
            false => Stamp::ZERO,
            // The merge wants nothing, but only because the search keeps the next entries from it.
            true if self.search.is_some() && self.watermark == self.clock => self.clock.plus(1),
            true if self.is_in_the_way() => self.need,
            true => Stamp::MAX,
        };
        self.read(ctx, need);
    }

    fn read(&mut self, ctx: &mut OpContext, need: Stamp) {
        // The shards that are to join may have entries, so it must hear when it has reached them.
        let need = need.min(self.end());
        let from = self.last_index().saturating_add(1);
        let seek = Seek { from, after: self.watermark, ..Seek::default() };
        let (limit_bytes, is_tailing) = (self.limit_bytes, self.first_end.is_some());
        let is_large = self.search.is_some() || is_tailing && !self.is_at_end;
        let page_bytes = if is_large { LARGE_PAGE_PAGES * self.page_bytes } else { self.page_bytes };
        let carried_bytes = (2 * self.received.bytes() as usize).max(ctx.view.tuning.min_window_bytes);
        let (max_bytes, window_bytes) = match self.search {
            // A search may end with any page, so it asks for one at a time.
            Some(_) => ((limit_bytes / 2).min(page_bytes).min(carried_bytes), 0),
            None => {
                ((limit_bytes.min(carried_bytes) / 4).min(page_bytes), self.spare_bytes().min(carried_bytes))
            }
        };
        let share_bytes = CLIENT_WINDOW_BYTES / ctx.calls.count();
        let is_shared = !is_tailing && carried_bytes == ctx.view.tuning.min_window_bytes;
        let window_bytes = if is_shared { window_bytes.min(share_bytes.max(1)) } else { window_bytes };
        let first_page_bytes = self.first_page_bytes.min(page_bytes).min(limit_bytes / 4).min(share_bytes);
        let max_bytes = if self.has_answered { max_bytes } else { max_bytes.max(first_page_bytes) };
        let narrow = |bytes| u32::try_from(bytes).unwrap_or(u32::MAX);
        let (max_bytes, window_bytes) = (narrow(max_bytes).max(1), narrow(window_bytes.min(limit_bytes / 2)));
        let (stream, selection, seen) = (self.stream, self.selection.clone(), self.seen);
        let (until, keys) = (self.until(), self.keys.clone());
        ctx.read(self.call, |id| Read {
            id,
            stream,
            selection,
            seek,
            seen,
            need,
            until,
            max_bytes,
            window_bytes,
            is_tailing,
            keys,
        });
        self.lease = Some(ReadLease::new(ctx.now, need, until, window_bytes));
    }

    /// A busy stream soon answers by itself, so each step here is taken only after a pause.
    fn hurry_source(&mut self, ctx: &mut OpContext, newest: Stamp) {
        let mut patience = ctx.view.tuning.patience;
        match &self.lease {
            None if self.is_subscribed() => patience += 2 * ctx.watch(self.stream).unwrap_or_default(),
            None => return,
            Some(_) if !ctx.has_come(self.paged_at + self.linger * 3 / 2) => return,
            Some(lease) if lease.need > self.need && ctx.has_come(lease.quiet_since + patience) => {
                self.read(ctx, self.need)
            }
            Some(_) => {}
        }
        let since = *self.in_the_way_since.get_or_insert(ctx.now);
        if self.stream.origin == ctx.view.origin && self.clock < self.need && ctx.has_come(since + patience) {
            ctx.view.advance_clock(ctx.now, self.stream.lane, self.need, newest);
            ctx.wake_at(ctx.now + ADVANCE_CLOCK_INTERVAL);
        }
    }
}
