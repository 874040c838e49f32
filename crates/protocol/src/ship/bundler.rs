//! Getting a backlog ready while it cannot be sent.
//!
//! A quiet lane's records lie scattered among other lanes', a disk block for each, and reading them
//! back would be most of a catch-up's work. So while some region is out of reach, each replica writes
//! its lane's small records once more as bundles, while it still has them in memory.
//!
//! See journal/61.

use sennit_storage::{Answer, Query, Ticket, Want};
use sennit_wire::{Index, LARGE_RECORD_BYTES, Lane, Record, Seek, Time};

use crate::context::{NodeContext, ReadWaiter};
use crate::timeouts::BUNDLE_INTERVAL;

const PACK_BYTES: u32 = 1 << 20;

pub(super) struct Bundler {
    lane: Lane,
    /// The first record that has been neither packed nor passed over.
    next: Index,
    /// The stream's tip and size when it was last looked at.
    seen: (Index, u64),
    look_at: Time,
    reading: Option<Ticket>,
}

impl Bundler {
    pub fn new(ctx: &mut NodeContext, lane: Lane) -> Self {
        let seen = (ctx.tip(lane).position.index, ctx.store.grown_bytes(ctx.local(lane)));
        // Lanes take turns, so that no append waits behind all of their bundles.
        let look_at = ctx.now + BUNDLE_INTERVAL * ctx.random.u32(..100) / 100;
        Self { lane, next: seen.0 + 1, seen, look_at, reading: None }
    }

    pub fn tick(&mut self, ctx: &mut NodeContext, is_split: bool) {
        if ctx.now < self.look_at || self.reading.is_some() {
            return;
        }
        self.look_at = ctx.now + BUNDLE_INTERVAL;
        let (tip, bytes) = (ctx.tip(self.lane).position.index, ctx.store.grown_bytes(ctx.local(self.lane)));
        let (earlier_tip, earlier_bytes) = std::mem::replace(&mut self.seen, (tip, bytes));
        let are_small = bytes - earlier_bytes < (tip - earlier_tip) * LARGE_RECORD_BYTES as u64 / 2;
        if are_small && is_split && !ctx.is_disk_full() {
            self.read(ctx);
        } else {
            self.next = tip + 1;
        }
    }

    fn read(&mut self, ctx: &mut NodeContext) {
        let (stream, seek) = (ctx.local(self.lane), Seek { from: self.next, ..Seek::default() });
        let query = Query { stream, seek, want: Want::Bundles, max_bytes: PACK_BYTES, last_epoch: None };
        let is_newest = |last: &Record| last.index() >= self.seen.0;
        let found = ctx.store.find(query);
        match ctx.await_found(found, ReadWaiter::Bundler(self.lane)) {
            Err(ticket) => self.reading = Some(ticket),
            // There are too few for a bundle so far.
            Ok(Answer::Records(records)) if records.last().is_none_or(is_newest) => {}
            Ok(_) => self.next = self.seen.0 + 1,
        }
    }

    pub fn handle_answer(&mut self, ctx: &mut NodeContext, ticket: Ticket, answer: Answer) {
        if self.reading.take_if(|reading| *reading == ticket).is_none() {
            return;
        }
        let records = if let Answer::Records(records) = answer { records } else { Vec::new() };
        self.next = records.last().map_or(self.seen.0, Record::index) + 1;
        for bundle in records.into_iter().filter(Record::is_bundle) {
            reached!("a backlog was packed during a split");
            ctx.store.repack(bundle);
        }
        if self.next <= self.seen.0 {
            self.read(ctx);
        }
    }
}
