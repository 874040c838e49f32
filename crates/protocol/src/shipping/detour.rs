//! A gateway's way round a link that is slow, or that carries small messages and no records.
//!
//! Signal: in [`DETOUR_WINDOW`], under half of the records that the source had offered arrived, at under [`FAST_BYTES`].
//! Begin:  the gateway pulls from the first other region that says that it has the records.
//! End:    after [`SOURCE_RECONSIDER_INTERVAL`], or as soon as that proves no faster. The fault may be in this region's own
//!         link, and each change sends some records twice, so it then waits as long before it tries again.
//!
//! See journal/bug-391.

use sennit_wire::{Index, Origin, Stream, Time};

use super::receiver::{MirrorReceiver, Source};
use crate::context::NodeContext;
use crate::timeouts::{DETOUR_WINDOW, SOURCE_RECONSIDER_INTERVAL};

/// A feed that takes this much in a window is left alone. A large backlog drains best from its origin, which has bundled it.
const FAST_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub(super) struct Detour {
    window: Option<Window>,
    /// What the usual source delivered in its last window, if that was too little.
    slow_bytes: Option<u64>,
    /// The source in use instead, and since when.
    taken: Option<(Source, Time)>,
    retry_at: Time,
}

/// The copy as it was when a measurement began.
struct Window {
    began: Time,
    region: Origin,
    tip: Index,
    offered: Index,
    grown_bytes: u64,
}

impl Detour {
    pub fn source(&self) -> Option<Source> {
        self.taken.map(|(source, _)| source)
    }

    pub fn is_wanted(&self, now: Time) -> bool {
        self.slow_bytes.is_some() && self.taken.is_none() && now >= self.retry_at
    }

    pub fn begin(&mut self, now: Time, source: Source) {
        self.taken = Some((source, now));
    }

    pub fn tick(&mut self, ctx: &NodeContext, stream: Stream, receiver: &MirrorReceiver) {
        let (now, region) = (ctx.now, receiver.source.0);
        let (tip, grown_bytes) = (ctx.store.tip(stream).position.index, ctx.store.grown_bytes(stream));
        self.taken
            .take_if(|(source, since)| source.0 != region || now - *since >= SOURCE_RECONSIDER_INTERVAL);
        // Records that wait for the disk are no fault of the link.
        let is_over = |it: &mut Window| it.region != region || tip >= it.offered || receiver.is_ready();
        if self.window.take_if(is_over).is_some() && self.taken.is_none() {
            self.slow_bytes = None;
        }
        if let Some(window) = self.window.take_if(|it| now - it.began >= DETOUR_WINDOW) {
            let bytes = grown_bytes.saturating_sub(window.grown_bytes);
            let is_slow = tip < window.tip.midpoint(window.offered + 1) && bytes < FAST_BYTES;
            if self.taken.is_none() {
                self.slow_bytes = is_slow.then_some(bytes);
            } else if is_slow && self.slow_bytes.is_some_and(|usual| bytes <= usual + usual / 4) {
                (self.taken, self.retry_at) = (None, now + SOURCE_RECONSIDER_INTERVAL);
            }
        }
        let offered = receiver.offered.map_or(0, |it| it.position.index);
        if self.window.is_none() && offered > tip && region != ctx.origin {
            self.window = Some(Window { began: now, region, tip, offered, grown_bytes });
        } else if self.window.is_none() && self.taken.is_none() {
            self.slow_bytes = None;
        }
    }
}
