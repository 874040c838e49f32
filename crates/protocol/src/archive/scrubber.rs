//! O6: finding out that the bucket has lost something, before any reader or restore needs it.
//!
//! | What is read                         | By whom            | How often                          |
//! |--------------------------------------|--------------------|------------------------------------|
//! | The region's marker                  | Every node         | Every few seconds                  |
//! | A stream's oldest object             | Its lane's head    | Each minute                        |
//! | The oldest, once the marker is back  | Whoever missed it  | At once                            |
//! | The objects after a lost one         | Whoever found that | At once                            |
//! | Every object, round and round        | Its lane's head    | At a steady pace                   |
//! | What seems to be lost                | Whoever found that, and the head | Every few seconds    |
//!
//! A bucket gets the marker only when most of the region's nodes miss it, and none finds it. So a bucket that is new or
//! was emptied is taken into use, and a folder that one node has in its place is not. If that ever goes wrong, only
//! uploads are wasted, since no node evicts what it has not itself read (O2).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use sennit_storage::{BucketOutcome, Marker, Ticket};
use sennit_wire::{Index, Stream, Time};

use crate::context::{NodeContext, RangeMap};
use crate::timeouts::{
    BUCKET_SCRUB_BLOCK_TIME, BUCKET_SCRUB_INTERVAL, BUCKET_SCRUB_RETRY_INTERVAL, LOST_OBJECT_INTERVAL,
    MARKER_INTERVAL, MARKER_RETRY_INTERVAL, MARKER_WRITE_DELAY, OLDEST_OBJECT_INTERVAL,
};

/// For all of a node's streams together. Its disk is scrubbed as fast.
const SCRUB_BYTES_PER_MS: u64 = 4096;

#[derive(Default)]
pub(super) struct Scrubber {
    marker_check: Option<Ticket>,
    marker_checked_at: Option<Time>,
    /// Since when it has been this node's turn to write the marker.
    missed_since: Option<Time>,
    streams: BTreeMap<Stream, StreamScrub>,
}

#[derive(Default)]
struct StreamScrub {
    running: Option<(Ticket, Check)>,
    /// The records from this one on may well be lost, and are looked for before any others.
    suspect: Option<Index>,
    /// The marker has been missing, and there has been a suspect ever since.
    may_be_emptied: bool,
    oldest_at: Time,
    /// After the bucket has failed.
    retry_at: Time,
    lost: Cursor,
    all: Cursor,
}

/// Where a check that goes round and round goes on, and when.
#[derive(Default)]
struct Cursor {
    next: Option<Index>,
    at: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Check {
    Suspect,
    Oldest,
    Lost,
    All,
}

impl Scrubber {
    pub fn tick(&mut self, ctx: &mut NodeContext, is_head: impl Fn(Stream) -> bool) {
        self.check_marker(ctx);
        for stream in super::streams(ctx) {
            let archived = ctx.store.trim(stream).index() + 1..=ctx.store.archived(stream);
            // A node that holds nothing of a lane does not hear what it deletes or replaces.
            if archived.is_empty() || (ctx.is_outside(stream.lane) && ctx.store.first_held(stream).is_none())
            {
                ctx.store.forget_bucket_losses(stream);
                self.streams.remove(&stream);
            } else {
                self.streams.entry(stream).or_default().tick(ctx, stream, archived, is_head(stream));
            }
        }
    }

    /// Whether the bucket that this node sees may have none of the objects that it should.
    pub fn may_be_emptied(&self) -> bool {
        self.streams.values().any(|scrub| scrub.may_be_emptied)
    }

    fn check_marker(&mut self, ctx: &mut NodeContext) {
        let with = |marker| RangeMap::live(ctx).filter(move |(_, it)| it.inventory.marker == marker);
        let is_calm = ctx.store.marker() == Marker::Present && with(Marker::Absent).next().is_none();
        let interval = if is_calm { MARKER_INTERVAL } else { MARKER_RETRY_INTERVAL };
        if self.marker_check.is_some()
            || self.marker_checked_at.is_some_and(|last| ctx.now - last < interval)
            || !ctx.knows_of_records()
        {
            return;
        }
        let is_missed = ctx.store.marker() == Marker::Absent
            && with(Marker::Present).next().is_none()
            && 2 * with(Marker::Absent).count() > ctx.map.present_nodes().count()
            && with(Marker::Absent).all(|(node, _)| node >= ctx.me.node);
        self.missed_since = is_missed.then(|| self.missed_since.unwrap_or(ctx.now));
        // What the others found may be out of date. A new region has no right bucket to be mistaken about.
        let is_to_be_written = self
            .missed_since
            .is_some_and(|since| ctx.now - since >= MARKER_WRITE_DELAY || self.streams.is_empty());
        self.marker_check = Some(ctx.store.check_marker(ctx.region_uuid(), is_to_be_written));
    }

    pub fn handle_outcome(&mut self, ctx: &mut NodeContext, ticket: Ticket, outcome: &BucketOutcome) {
        if self.marker_check.take_if(|awaited| *awaited == ticket).is_some() {
            self.marker_checked_at = Some(ctx.now);
            ctx.ranges.is_stale |= ctx
                .ranges
                .nodes
                .get(&ctx.me.node)
                .is_some_and(|own| own.inventory.marker != ctx.store.marker());
        }
        let sharing = self.streams.values().filter(|scrub| scrub.all.next.is_some()).count() as u32;
        for scrub in self.streams.values_mut() {
            if let Some((_, check)) = scrub.running.take_if(|(awaited, _)| *awaited == ticket) {
                scrub.handle_outcome(ctx.now, check, outcome, sharing);
            }
        }
    }
}

impl StreamScrub {
    fn tick(
        &mut self,
        ctx: &mut NodeContext,
        stream: Stream,
        archived: RangeInclusive<Index>,
        is_head: bool,
    ) {
        if ctx.store.marker().is_missing() {
            (self.may_be_emptied, self.suspect, self.running) = (true, Some(0), None);
        }
        self.all.next = self.all.next.filter(|_| is_head);
        if self.running.is_some() || ctx.now < self.retry_at || ctx.store.marker() != Marker::Present {
            return;
        }
        let (check, records) = if let Some(suspect) = self.suspect {
            (Check::Suspect, suspect..=*archived.end())
        } else if ctx.now >= self.oldest_at && is_head {
            (Check::Oldest, 0..=*archived.start())
        } else if let Some(records) = self.next_lost(ctx, stream, is_head) {
            (Check::Lost, records)
        } else if ctx.now >= self.all.at && is_head {
            // A lane may move more often than a scrub goes round, so each head begins somewhere else.
            let next = self.all.next.unwrap_or_else(|| ctx.random.u64(archived.clone()));
            let first = if archived.contains(&next) { next } else { *archived.start() };
            (Check::All, first..=*archived.end())
        } else {
            return;
        };
        let records = *records.start().max(archived.start())..=*records.end();
        self.running = Some((ctx.store.verify_archive(stream, records), check));
    }

    /// A head replaces only what it has itself found to be lost, so it looks for what other nodes miss.
    fn next_lost(&self, ctx: &NodeContext, stream: Stream, is_head: bool) -> Option<RangeInclusive<Index>> {
        if ctx.now < self.lost.at {
            return None;
        }
        let others = RangeMap::holdings(ctx, stream).filter(|(node, _)| is_head && *node != ctx.me.node);
        let reported = others.flat_map(|(_, holding)| holding.lost_in_bucket.iter().copied());
        let lost = ctx.store.lost_in_bucket(stream).map(RangeInclusive::into_inner).chain(reported);
        let lost: Vec<_> = lost.filter(|(_, last)| *last > ctx.store.trim(stream).index()).collect();
        let from = |next: Index| {
            lost.iter().filter(|(_, last)| *last >= next).map(|(first, last)| (next.max(*first), *last)).min()
        };
        self.lost.next.and_then(from).or_else(|| from(0)).map(|(first, last)| first..=last)
    }

    /// `sharing` is how many streams this node scrubs.
    fn handle_outcome(&mut self, now: Time, check: Check, outcome: &BucketOutcome, sharing: u32) {
        let BucketOutcome::Verified(verified) = outcome else {
            return self.retry_at = now + BUCKET_SCRUB_RETRY_INTERVAL;
        };
        let next = Some(verified.next);
        self.suspect = next.filter(|_| check != Check::Lost && !verified.lost.is_empty());
        self.may_be_emptied &= self.suspect.is_some();
        match check {
            Check::Suspect => {}
            Check::Oldest => self.oldest_at = now + OLDEST_OBJECT_INTERVAL,
            Check::Lost => self.lost = Cursor { next, at: now + LOST_OBJECT_INTERVAL },
            Check::All => {
                let for_bytes = Duration::from_millis(verified.read_bytes / SCRUB_BYTES_PER_MS);
                let pause = for_bytes.max(BUCKET_SCRUB_BLOCK_TIME * verified.intact.len() as u32) * sharing;
                self.all = Cursor { next, at: now + pause.max(BUCKET_SCRUB_INTERVAL) };
            }
        }
    }
}
