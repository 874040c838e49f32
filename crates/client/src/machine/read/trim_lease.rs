//! Q4: a reader gives an entry only under a lease, so that what it has fetched ahead does not outlive a trim or an erasure.
//!
//! A page's arrival begins a lease on its entries. A reader that keeps up gives them within it, and asks nothing. Any other renews
//! it, by asking how far its shards are trimmed. Whoever trims waits the lease out.
//!
//! Retention does not count. It promises a least time, and a reader at its edge [relies](super::lead) on what it has fetched.
//! See journal/bug-5101.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{PerOrigin, Shard, SharedCutoff, Stamp, Time};

use super::cutoffs::FindCutoffs;
use super::failures::trimmed;
use super::pass::{Pass, Until};
use crate::ReadError;
use crate::machine::{ClientCore, Entry, OpContext};

/// How long after a node has vouched for an entry it may still be given out.
pub const TRIM_LEASE: Duration = Duration::from_millis(125);

/// A caller's next poll may come this many times later than its last did.
const POLL_SLACK: u32 = 4;

#[derive(Default)]
pub struct TrimLease {
    /// When the oldest page with a ready entry arrived.
    pub fetched_at: Time,
    /// When the last renewal was answered, and how long that took.
    renewed_at: Time,
    round_trip: Duration,
    renewal: Option<Renewal>,
    /// For a caller that polls and does not wait: how long the client is to keep a renewal's answers fresh for it.
    keep_fresh: Duration,
    /// The trims that were ahead of the reader at the last renewal.
    cutoffs: BTreeMap<Shard, PerOrigin<Stamp>>,
}

struct Renewal {
    find: FindCutoffs,
    began_at: Time,
    /// The lease had already run out.
    is_awaited: bool,
}

impl TrimLease {
    fn ends_at(&self) -> Time {
        // A distant reader would otherwise stand still for most of each round trip.
        let renewal = self.round_trip.clamp(TRIM_LEASE, 2 * TRIM_LEASE);
        (self.fetched_at + TRIM_LEASE).max(self.renewed_at + renewal)
    }

    /// A reader that goes on from renewal to renewal asks early, so that a distant one need not stop.
    fn is_due(&self, now: Time) -> bool {
        let notice = if self.renewed_at > self.fetched_at { 2 * self.round_trip } else { Duration::ZERO };
        self.renewal.is_none() && now + notice >= self.ends_at()
    }

    /// Whether ready entries may be taken, with no exchange first.
    #[inline]
    pub fn allows_taking(&self, now: Time) -> bool {
        now < self.ends_at() && !self.is_due(now)
    }
}

impl Pass {
    /// Renews the lease if that is due, and drops the ready entries from the first that is trimmed.
    pub(super) fn keep_lease(&mut self, client: &mut ClientCore, now: Time) {
        let lease = &self.lease;
        if self.ready.is_empty() || lease.renewal.is_none() && lease.cutoffs.is_empty() && !lease.is_due(now)
        {
            return;
        }
        // A pass that has ended has closed its mailbox.
        client.calls.reopen(self.mailbox);
        let ctx = &mut client.ctx(self.mailbox, now);
        let failure = match self.renew_lease(ctx) {
            Ok(()) => self.first_trimmed().map(|place| (place, trimmed(ctx, self.ready[place].origin()))),
            Err(error) => Some((0, error)),
        };
        if let Some((place, error)) = failure {
            let has_given_none = self.is_from_oldest && self.bookmark.delivered == PerOrigin::default();
            if has_given_none && matches!(error, ReadError::Trimmed { .. }) {
                self.is_seeking = true;
                self.resume(self.until);
            } else if error.is_retryable() && self.until == Until::Forever {
                self.resume(self.until);
            } else {
                ctx.view.passing_failures += u64::from(error.is_retryable());
                self.ready.truncate(place);
                self.ending = Some(Err(error));
            }
            // The entries before a trimmed one may be waiting for the next renewal, and nothing else would wake their reader.
            self.lease.renewal.take_if(|_| self.ready.is_empty());
        }
        if self.ending.is_some() && self.lease.renewal.is_none() {
            client.close(self.mailbox);
        }
    }

    fn renew_lease(&mut self, ctx: &mut OpContext) -> Result<(), ReadError> {
        if let Some(mut renewal) = self.lease.renewal.take_if(|it| !it.find.is_cancelled(ctx)) {
            match renewal.find.poll(ctx, &self.lanes)? {
                Some(cutoffs) => self.finish_renewal(ctx, &renewal, cutoffs),
                None => self.lease.renewal = Some(renewal),
            }
        } else {
            self.lease.renewal = None;
        }
        let has_run_out = ctx.now >= self.lease.ends_at();
        if self.lease.is_due(ctx.now) {
            let mut find = FindCutoffs::of_trims();
            find.poll(ctx, &self.lanes)?;
            if has_run_out && !self.lease.keep_fresh.is_zero() {
                find.keep_fresh(ctx, ctx.now + self.lease.keep_fresh);
            }
            self.lease.renewal = Some(Renewal { find, began_at: ctx.now, is_awaited: has_run_out });
        }
        let Some(renewal) = self.lease.renewal.as_ref().filter(|_| has_run_out) else { return Ok(()) };
        self.check_outage(ctx)?;
        if !ctx.has_come(renewal.began_at + ctx.view.tuning.timeout) {
            return Ok(());
        }
        let lane = renewal.find.awaited().unwrap_or(ctx.view.layout.epoch_lane());
        Err(ctx.view.bar(lane).map_or(ReadError::Unavailable(lane), Into::into))
    }

    fn finish_renewal(&mut self, ctx: &OpContext, renewal: &Renewal, cutoffs: Vec<SharedCutoff>) {
        let (lease, answered_at) = (&mut self.lease, ctx.calls.cutoffs_came(self.mailbox));
        if renewal.began_at < ctx.view.woke_at {
            // The answers may have waited in a socket.
            return;
        } else if lease.keep_fresh.is_zero() {
            lease.round_trip = answered_at.max(renewal.began_at) - renewal.began_at;
        }
        lease.renewed_at = answered_at;
        // The caller came back too late, as one that never waits would every time.
        if renewal.is_awaited && ctx.now >= lease.ends_at() {
            lease.keep_fresh = (ctx.now - renewal.began_at) * POLL_SLACK;
        }
        let passed = self.bookmark.lowest_place();
        let ahead = cutoffs.into_iter().filter(|it| !passed.covers(&it.place));
        lease.cutoffs =
            ahead.flat_map(|it| it.shards.into_iter().map(move |shard| (shard, it.place))).collect();
    }

    /// An atomic entry does not count on a shard where the reader began beyond it.
    fn first_trimmed(&self) -> Option<usize> {
        let is_trimmed = |entry: &Entry| {
            let (stamp, origin) = (entry.stamp, entry.origin());
            entry.shards().iter().any(|shard| {
                self.lease.cutoffs.get(shard).is_some_and(|cutoff| stamp <= cutoff[origin])
                    && self.bookmark.place_on(*shard, origin) < Some(stamp)
            })
        };
        if self.lease.cutoffs.is_empty() { None } else { self.ready.iter().position(is_trimmed) }
    }
}
