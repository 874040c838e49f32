//! A gateway's way round a link that is slow, or that carries small messages and no records.
//!
//! Signal: in [`DETOUR_WINDOW`], under half of the records that the source had offered arrived, at under [`FAST_BYTES`].
//! Begin:  the gateway pulls from the first other region that says that it has the records.
//! End:    after [`SOURCE_RECONSIDER_INTERVAL`], or as soon as that proves no faster. The fault may be in this region's own
//!         link, and each change sends some records twice, so it then waits before it tries again, twice as long each time.
//!
//! A link is *blocked* if next to nothing comes over it, for any stream. One of its two nodes is then a likelier fault than a
//! region. So the gateway also tries the origin's other replicas, and if that fails, has a peer [stand in](super::stand_in).
//!
//! See journal/bug-391.

use std::time::Duration;

use sennit_wire::{Index, NodeId, Origin, Stream, Time};

use super::receiver::{MirrorReceiver, Source};
use crate::context::NodeContext;
use crate::timeouts::{BLOCKED_LINK_DELAY, DETOUR_WINDOW, SOURCE_PROBE_DELAY, SOURCE_RECONSIDER_INTERVAL};

/// A feed that takes this much in a window is left alone. A large backlog drains best from its origin, which has bundled it.
const FAST_BYTES: u64 = 4 << 20;

/// A link is blocked if it takes [`BLOCKED_LINK_DELAY`] to carry this much.
const BLOCKED_BYTES: u64 = 64 << 10;

/// A backlog gets longer to begin arriving. Other lanes' may be queued ahead of it, and to pull it twice costs more.
const PATIENCE_PER_RECORD: Duration = Duration::from_millis(200);

/// The wait after a detour that failed is doubled at most this often.
const MAX_DOUBLINGS: u32 = 3;

#[derive(Default)]
pub(super) struct Detour {
    window: Option<Window>,
    /// What the usual source has delivered since it became too slow.
    usual: Delivered,
    taken: Option<Taken>,
    /// How many have failed since the usual source last kept up.
    failures: u32,
    retry_at: Time,
    link: Option<Link>,
}

/// Where a gateway should look for another source.
pub(super) enum Way {
    OtherRegions,
    OtherReplicas,
    Peers,
}

/// What has come from the usual source's node since it was behind.
struct Link {
    from: NodeId,
    since: Time,
    bytes: u64,
    /// It is lengthened whenever the records turn out to have been queued, as behind other nodes' on a thin link.
    patience: Duration,
}

/// The source in use instead of the usual one.
struct Taken {
    source: Source,
    since: Time,
    delivered: Delivered,
}

/// Feeds that share a link get their records in bursts, so one window says little.
#[derive(Default)]
struct Delivered {
    bytes: u64,
    windows: u64,
}

impl Delivered {
    fn add(&mut self, bytes: u64) {
        (self.bytes, self.windows) = (self.bytes + bytes, self.windows + 1);
    }

    fn mean_bytes(&self) -> u64 {
        self.bytes / self.windows.max(1)
    }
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
        self.taken.as_ref().map(|it| it.source)
    }

    pub fn wanted(&self, now: Time) -> Option<Way> {
        match (self.is_blocked(now), now >= self.retry_at) {
            _ if self.usual.windows == 0 || self.taken.is_some() => None,
            (false, false) => None,
            (false, true) => Some(Way::OtherRegions),
            (true, true) => Some(Way::OtherReplicas),
            (true, false) => Some(Way::Peers),
        }
    }

    pub fn is_blocked(&self, now: Time) -> bool {
        self.link.as_ref().is_some_and(|link| now - link.since >= link.patience)
    }

    /// For records of any stream.
    pub fn handle_traffic(&mut self, now: Time, from: NodeId, bytes: u64) {
        let Some(link) = self.link.as_mut().filter(|link| link.from == from) else { return };
        link.bytes += bytes;
        if link.bytes >= BLOCKED_BYTES {
            link.patience = link.patience.max(4 * (now - link.since)).min(SOURCE_RECONSIDER_INTERVAL);
            (link.since, link.bytes) = (now, 0);
        }
    }

    pub fn begin(&mut self, now: Time, source: Source) {
        self.taken = Some(Taken { source, since: now, delivered: Delivered::default() });
    }

    pub fn tick(&mut self, ctx: &NodeContext, stream: Stream, receiver: &MirrorReceiver) {
        let (now, region) = (ctx.now, receiver.source.0);
        let (tip, grown_bytes) = (ctx.store.tip(stream).position.index, ctx.store.grown_bytes(stream));
        // A link that was blocked has one window to show that it no longer is.
        if self.taken.take_if(|it| now - it.since >= SOURCE_RECONSIDER_INTERVAL).is_some()
            && self.is_blocked(now)
        {
            self.usual = Delivered::default();
        }
        // A link that carries nothing at all is cut, and at a heal the usual source is the best.
        self.link.take_if(|_| receiver.silence(now) >= SOURCE_PROBE_DELAY);
        // The gateway has left it for silence. On a full link, that is only its answer queueing.
        if self.source().is_some_and(|source| source.0 != region) {
            self.fail(now, 2 * DETOUR_WINDOW);
        }
        // Records that wait for the disk are no fault of the link.
        let has_kept_up = self.window.take_if(|it| tip >= it.offered || receiver.is_ready()).is_some();
        self.window.take_if(|it| it.region != region);
        if has_kept_up {
            self.handle_kept_up();
        }
        if let Some(window) = self.window.take_if(|it| now - it.began >= DETOUR_WINDOW) {
            let bytes = grown_bytes.saturating_sub(window.grown_bytes);
            let is_slow = tip < window.tip.midpoint(window.offered + 1) && bytes < FAST_BYTES;
            if let Some(Taken { delivered, .. }) = &mut self.taken {
                delivered.add(bytes);
                if is_slow && delivered.mean_bytes() <= self.usual.mean_bytes() * 5 / 4 {
                    self.fail(now, SOURCE_RECONSIDER_INTERVAL);
                }
            } else if is_slow {
                self.usual.add(bytes);
            } else {
                self.handle_kept_up();
            }
        }
        let offered = receiver.offered.map_or(0, |it| it.position.index);
        if self.window.is_none() && offered > tip && region != ctx.origin {
            self.window = Some(Window { began: now, region, tip, offered, grown_bytes });
            let (from, records) = (receiver.source.1, (offered - tip).try_into().unwrap_or(u32::MAX));
            let patience =
                (PATIENCE_PER_RECORD * records).clamp(BLOCKED_LINK_DELAY, SOURCE_RECONSIDER_INTERVAL);
            self.link.get_or_insert(Link { from, since: now, bytes: 0, patience });
        } else if self.window.is_none()
            && receiver.is_answered()
            && !(region == ctx.origin && self.is_blocked(now))
        {
            self.handle_kept_up();
        }
    }

    fn handle_kept_up(&mut self) {
        if self.taken.is_none() {
            (self.usual, self.failures, self.link) = Default::default();
        }
    }

    fn fail(&mut self, now: Time, wait: Duration) {
        (self.taken, self.retry_at) = (None, now + wait * (1 << self.failures.min(MAX_DOUBLINGS)));
        self.failures += 1;
    }
}
