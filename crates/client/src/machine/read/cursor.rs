//! A cursor: a reader's place in one stream, and the one read that it has outstanding.
//!
//! A hold keeps the watermark back while entries pile up behind it. If the buffer fills, the cursor
//! looks ahead for just the entries that end the holds in its way, and then goes back:
//!
//! ```text
//!  buffered ──────────▶│ index, clock
//!                      │ ··· keep only what ends a hold ≤ clock ···▶ no such hold is left
//!                      │◀───────────────────────────────────────────┘
//!                      │ read on, leaving those entries out ──▶
//! ```

use sennit_wire::{Epoch, Index, Page, Read, Seek, Selection, Stamp, Stream, Time, watermark};

use super::buffer::{Buffer, Sieve};
use crate::machine::Desk;
use crate::machine::calls::CallId;
use crate::machine::view::FLOOR_EVERY;

/// A read that has not been answered.
struct Asking {
    need: Stamp,
    since: Time,
}

pub struct Cursor {
    pub stream: Stream,
    pub selection: Selection,
    pub call: CallId,
    pub buffer: Buffer,
    /// Every wanted entry at or below this has been fetched.
    pub watermark: Stamp,
    /// How far the merge needs the watermark to get, if it is waiting for that.
    pub need: Stamp,
    pub has_answered: bool,
    start: Stamp,
    /// The last record that was taken whole, and its clock.
    index: Index,
    clock: Stamp,
    /// While looking ahead, the last record that was searched.
    searched: Option<Index>,
    /// Holds at or below this have been ended by looking ahead.
    found_through: Stamp,
    limit_bytes: usize,
    asking: Option<Asking>,
    in_the_way_since: Option<Time>,
}

impl Cursor {
    pub fn new(
        desk: &mut Desk,
        stream: Stream,
        selection: Selection,
        start: Stamp,
        limit_bytes: usize,
    ) -> Self {
        Self {
            stream,
            selection,
            call: desk.add_cursor(stream.lane),
            buffer: Buffer::default(),
            watermark: start,
            need: Stamp::ZERO,
            has_answered: false,
            start,
            index: 0,
            clock: Stamp::ZERO,
            searched: None,
            found_through: Stamp::ZERO,
            limit_bytes,
            asking: None,
            in_the_way_since: None,
        }
    }

    /// No entry that is still to be delivered from here has an earlier epoch.
    pub fn next_epoch(&self) -> Epoch {
        let epoch = self.watermark.epoch();
        let unfetched = Epoch(epoch.0.saturating_add((self.watermark == Stamp::end_of(epoch)).into()));
        self.buffer.front().map_or(unfetched, |front| front.epoch().min(unfetched))
    }

    pub fn is_in_the_way(&self) -> bool {
        self.need > self.watermark
    }

    pub fn accept(&mut self, page: Page) {
        (self.asking, self.has_answered) = (None, true);
        let index = page.through.position.index;
        if index < self.searched.unwrap_or(self.index) {
            return;
        }
        let Self { start, found_through, watermark: before, .. } = *self;
        let finding_through = self.searched.map(|_| self.clock);
        self.buffer.add(page.chunks, Sieve { start, watermark: before, found_through, finding_through });
        let holds = page.holds.into_iter().filter(|hold| hold.slot > found_through);
        if self.searched.is_none() {
            (self.index, self.clock) = (index, page.through.clock);
        } else if holds.clone().any(|hold| hold.slot <= self.clock) {
            self.searched = Some(index);
        } else {
            (self.searched, self.found_through) = (None, self.clock);
        }
        self.watermark = before.max(watermark(self.clock, holds));
        if self.watermark > before {
            self.in_the_way_since = None;
        }
    }

    /// Asks for the next page if there is room for it, or presses for the one already asked for.
    /// `newest` is the highest local clock that the reader has seen.
    pub fn ask(&mut self, desk: &mut Desk, newest: Stamp) {
        if self.asking.is_none() {
            self.fetch(desk);
        }
        if self.is_in_the_way() {
            self.press(desk, newest);
        } else {
            self.in_the_way_since = None;
        }
    }

    fn fetch(&mut self, desk: &mut Desk) {
        if self.buffer.bytes() >= self.limit_bytes && self.searched.is_none() {
            if !self.buffer.is_decoded() || self.buffer.front().is_some_and(|front| front <= self.watermark) {
                return;
            }
            // The buffer is full and none of it can leave.
            self.searched = (self.watermark < self.clock).then_some(self.index);
        }
        let need = match self.has_answered {
            false => Stamp::ZERO,
            true if self.is_in_the_way() => self.need,
            true => Stamp::MAX,
        };
        let from = self.searched.unwrap_or(self.index) + 1;
        let seek = Seek { from, after: self.watermark, ..Seek::default() };
        let max_bytes = (self.limit_bytes / 2).clamp(1, u32::MAX as usize) as u32;
        let (stream, selection) = (self.stream, self.selection.clone());
        desk.read(self.call, |id| Read { id, stream, selection, seek, need, max_bytes });
        self.asking = Some(Asking { need, since: desk.now });
    }

    /// A busy stream soon answers by itself, so each step here is taken only after a pause.
    fn press(&mut self, desk: &mut Desk, newest: Stamp) {
        let Some(asking) = &mut self.asking else { return };
        let patience = desk.view.tuning.patience;
        if asking.need > self.need && desk.has_come(asking.since + patience) {
            *asking = Asking { need: self.need, since: desk.now };
            desk.hurry(self.call, self.need);
        }
        let since = *self.in_the_way_since.get_or_insert(desk.now);
        if self.stream.origin == desk.view.origin && self.clock < self.need && desk.has_come(since + patience)
        {
            desk.view.floor(desk.now, self.stream.lane, self.need, newest);
            desk.wake_at(desk.now + FLOOR_EVERY);
        }
    }
}
