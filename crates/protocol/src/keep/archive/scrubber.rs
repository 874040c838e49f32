//! O6: finding out that the bucket has lost something, before any reader or restore needs it.
//!
//! | What is read                         | By whom            | How often                          |
//! |--------------------------------------|--------------------|------------------------------------|
//! | The names of a stream's objects      | Its lane's head    | When it takes over, or finds a new marker |
//! | Whether its latest object is there   | Its lane's head    | With each survey. If not, the names again |
//! | A stream's oldest object             | Its lane's head    | Each minute                        |
//! | The oldest, once the marker is back  | Whoever missed it  | At once                            |
//! | The objects after a lost one         | Whoever found that | At once                            |
//! | Every object, round and round        | Its lane's head    | At [a steady pace](super::scrub_pace) |
//! | What seems to be lost                | Whoever found that, and the head | Every few seconds    |
//!
//! Where requests are [billed](super::cost), the routine reads are slower. The head then lists the names again and again,
//! which finds a missing object at a 160th of the price of reading it. Between its reads of the oldest object, it asks
//! only whether that is there, which takes one request. See journal/505.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use sennit_storage::{Archive, BucketOutcome, Marker, NAMES_PER_PAGE, Object, Standing, Ticket, Unlisted};
use sennit_wire::{Index, Stream, Time};

use super::cost::poll_scale;
use super::scrub_pace::{ScrubPace, Sharing};
use crate::context::{NodeContext, RangeMap};
use crate::lane::log::RecordBuilder;
use crate::lane::replica::Replica;
use crate::state::Change;
use crate::timeouts::{
    BUCKET_LISTING_PAGE_TIME, BUCKET_SCRUB_RETRY_INTERVAL, LOST_OBJECT_INTERVAL, OLDEST_OBJECT_INTERVAL,
    QUICK_SCRUB_ROUND, SURVEY_INTERVAL,
};

#[derive(Default)]
pub(super) struct Scrubber {
    streams: BTreeMap<Stream, StreamScrub>,
}

#[derive(Default)]
struct StreamScrub {
    running: Option<(Ticket, Check)>,
    /// The records from this one on may well be lost, and are looked for before any others.
    suspect: Option<Index>,
    /// The marker has been missing, and there has been a suspect ever since.
    may_be_emptied: bool,
    /// The marker of the bucket whose objects this node has listed as the head.
    listed: Marker,
    /// The records that had no object then, or that an earlier head had found to be lost, and that have yet to be looked for. The oldest are last.
    unlisted: Vec<RangeInclusive<Index>>,
    oldest: Option<Oldest>,
    relist_at: Time,
    /// After the bucket has failed.
    retry_at: Time,
    lost: Cursor,
    /// Only a head has one.
    round: Option<Round>,
    pace: ScrubPace,
    /// When this head began the present round at the oldest object, and when it began the last that it finished.
    round_began: Option<Time>,
    whole_round_began: Option<Time>,
}

#[derive(Clone, Copy)]
struct Round {
    /// The first and last of the records that it has yet to read, or none between rounds. The last was the newest when it
    /// began, so that it ends however fast the stream grows.
    unread: Option<(Index, Index)>,
}

/// What a head knows of a stream's oldest object.
#[derive(Clone, Copy)]
struct Oldest {
    /// None if it was lost.
    object: Option<Object>,
    read_at: Time,
    probed_at: Time,
    /// How far the stream was trimmed at `probed_at`.
    trimmed: Index,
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
    Listing(Marker),
    Unlisted,
    Oldest,
    OldestProbe,
    Lost,
    All,
}

impl Scrubber {
    pub fn tick(&mut self, ctx: &mut NodeContext, replicas: &[Replica], is_head: impl Fn(Stream) -> bool) {
        for stream in super::streams(ctx) {
            let archived = ctx.store.trim(stream).index() + 1..=ctx.store.archived(stream);
            // A node that holds nothing of a lane does not hear what it deletes or replaces.
            if archived.is_empty() || (ctx.is_outside(stream.lane) && ctx.store.first_held(stream).is_none())
            {
                ctx.store.forget_bucket_losses(stream);
                self.streams.remove(&stream);
            } else {
                self.streams.entry(stream).or_default().tick(
                    ctx,
                    stream,
                    archived,
                    replicas,
                    is_head(stream),
                );
            }
        }
    }

    /// A lane may move more often than a scrub goes round, so the next head goes on from here.
    pub fn commit_rounds(&self, ctx: &NodeContext, builder: &mut RecordBuilder) {
        for origin in ctx.setup.cluster.origins() {
            let scrub = self.streams.get(&Stream { lane: builder.stream.lane, origin });
            let Some(scrub) = scrub.filter(|it| it.running.is_none()) else { continue };
            let Some(round) = scrub.round else { continue };
            // A quick round is cheap to repeat, and logging its steps would keep an idle lane writing for ever.
            let is_quick = scrub.whole_round_began.is_some_and(|began| ctx.now - began < QUICK_SCRUB_ROUND);
            let unread = if is_quick { None } else { round.unread };
            if unread != builder.state.unscrubbed.get(&origin).copied().flatten() {
                builder.change(ctx, Change::Unscrubbed(origin, unread));
            }
        }
    }

    /// Whether the bucket that this node sees may have none of the objects that it should.
    pub fn may_be_emptied(&self) -> bool {
        self.streams.values().any(|scrub| scrub.may_be_emptied)
    }

    /// Whether this head knows of every object that is missing from the stream, and has looked for what its lane knew to
    /// be lost. That is how a bucket that was copied or filled in part is found out.
    pub fn has_listed(&self, ctx: &NodeContext, stream: Stream) -> bool {
        let is_done = |scrub: &StreamScrub| {
            scrub.listed.is_present() && scrub.listed == ctx.store.marker() && scrub.unlisted.is_empty()
        };
        ctx.store.archived(stream) <= ctx.store.trim(stream).index()
            || self.streams.get(&stream).is_some_and(is_done)
    }

    /// This head has read every object of the stream since then. It cannot know of a later loss.
    pub fn scrubbed_since(&self, ctx: &NodeContext, stream: Stream) -> Option<Time> {
        match self.streams.get(&stream) {
            Some(scrub) => scrub.whole_round_began.filter(|_| self.has_listed(ctx, stream)),
            None => Some(ctx.now),
        }
    }

    pub fn handle_outcome(&mut self, ctx: &NodeContext, ticket: Ticket, outcome: &BucketOutcome) {
        // Whatever took the latest object may have taken others.
        if let BucketOutcome::Surveyed(Standing::Accounted { lacking: Some((stream, first)), .. }) = outcome
            && ctx.store.lost_in_bucket(*stream).all(|lost| !lost.contains(first))
            && self.has_listed(ctx, *stream)
            && let Some(scrub) = self.streams.get_mut(stream)
        {
            scrub.listed = Marker::Unknown;
            scrub.suspect.get_or_insert(*first);
        }
        let sharing = Sharing {
            poll_scale: poll_scale(ctx),
            node_streams: self.streams.values().filter(|scrub| scrub.round.is_some()).count() as u32,
            region_streams: super::streams(ctx).count() as u32,
        };
        for (stream, scrub) in &mut self.streams {
            if let Some((_, check)) = scrub.running.take_if(|(awaited, _)| *awaited == ticket) {
                scrub.handle_outcome(ctx, *stream, check, outcome, sharing);
            }
        }
    }
}

/// What the stream's lane has committed to be lost.
pub(super) fn committed_losses(replicas: &[Replica], stream: Stream) -> &[(Index, Index)] {
    let state = &replicas[usize::from(stream.lane.0)].log().state;
    state.lost_in_bucket.get(&stream.origin).map_or(&[], Vec::as_slice)
}

fn uploads(ctx: &NodeContext, stream: Stream) -> u64 {
    ctx.store.archive(stream).map_or(0, Archive::version)
}

impl StreamScrub {
    fn tick(
        &mut self,
        ctx: &mut NodeContext,
        stream: Stream,
        archived: RangeInclusive<Index>,
        replicas: &[Replica],
        is_head: bool,
    ) {
        if ctx.store.marker().is_missing() {
            (self.may_be_emptied, self.suspect, self.running) = (true, Some(0), None);
        }
        if ctx.store.marker().is_missing() || !is_head {
            (self.listed, self.unlisted) = Default::default();
        }
        self.unlisted
            .retain(|records| records.end() >= archived.start() && records.start() <= archived.end());
        self.round = self.round.filter(|_| is_head);
        if self.running.is_some() || ctx.now < self.retry_at || !ctx.store.marker().is_present() {
            return;
        }
        if is_head && self.listed != ctx.store.marker() {
            (self.round_began, self.whole_round_began) = (None, None);
            let committed = committed_losses(replicas, stream);
            self.unlisted = committed.iter().map(|(first, last)| *first..=*last).collect();
            return self.running =
                Some((ctx.store.find_unlisted(stream), Check::Listing(ctx.store.marker())));
        }
        if is_head && poll_scale(ctx) > 1 && ctx.now >= self.relist_at && self.unlisted.is_empty() {
            // A listing that keeps failing must not take the place of every other check.
            self.relist_at = ctx.now + BUCKET_LISTING_PAGE_TIME;
            return self.running = Some((ctx.store.find_unlisted(stream), Check::Listing(self.listed)));
        }
        if is_head
            && poll_scale(ctx) > 1
            && let Some(ticket) = self.probe_oldest(ctx, stream)
        {
            return self.running = Some((ticket, Check::OldestProbe));
        }
        let (check, records) = if let Some(suspect) = self.suspect {
            (Check::Suspect, suspect..=*archived.end())
        } else if let Some(records) = self.unlisted.last() {
            (Check::Unlisted, records.clone())
        } else if is_head && self.is_oldest_due(ctx, stream) {
            (Check::Oldest, 0..=*archived.start())
        } else if let Some(records) = self.next_lost(ctx, stream, is_head) {
            (Check::Lost, records)
        } else if is_head && self.pace.is_due(ctx.now, uploads(ctx, stream)) {
            let state = &replicas[usize::from(stream.lane.0)].log().state;
            let inherited = state.unscrubbed.get(&stream.origin).copied().flatten();
            (Check::All, self.continue_round(ctx.now, &archived, inherited)..=*archived.end())
        } else {
            return;
        };
        let records = *records.start().max(archived.start())..=*records.end();
        self.running = Some((ctx.store.verify_archive(stream, records), check));
    }

    /// Asks whether the oldest object is there, if that is due. If it has been trimmed, the next is read in its place,
    /// but only once the trims pause. Until then, each oldest object is about to be deleted anyway.
    fn probe_oldest(&mut self, ctx: &mut NodeContext, stream: Stream) -> Option<Ticket> {
        let last = self.oldest.filter(|it| ctx.now - it.probed_at >= SURVEY_INTERVAL * poll_scale(ctx))?;
        let trimmed = ctx.store.trim(stream).index();
        self.oldest = Some(Oldest { probed_at: ctx.now, trimmed, ..last });
        let object = last.object.filter(|it| it.last() > trimmed);
        if object.is_none() && trimmed == last.trimmed {
            self.oldest = None;
        }
        Some(ctx.store.find_object(stream, object?))
    }

    /// A lifecycle rule takes every stream's oldest object. So one stream keeps the full pace, and a loss wakes the rest.
    fn is_oldest_due(&self, ctx: &NodeContext, stream: Stream) -> bool {
        let Some(age) = self.oldest.map(|it| ctx.now - it.read_at) else { return true };
        let is_watched =
            || stream == ctx.local(ctx.setup.layout.epoch_lane()) || RangeMap::has_loss_in_bucket(ctx);
        age >= OLDEST_OBJECT_INTERVAL && (age >= OLDEST_OBJECT_INTERVAL * poll_scale(ctx) || is_watched())
    }

    /// Returns the next record to read, in a new round if the last has ended. `inherited` is what an earlier head left unread.
    fn continue_round(
        &mut self,
        now: Time,
        archived: &RangeInclusive<Index>,
        inherited: Option<(Index, Index)>,
    ) -> Index {
        let (oldest, newest) = (*archived.start(), *archived.end());
        let unread = self.round.map_or(inherited, |round| round.unread);
        let unread = unread.map(|(first, last)| (first.max(oldest), last.min(newest)));
        let (first, last) = unread.filter(|(first, last)| first <= last).unwrap_or((oldest, newest));
        if (first, last) == (oldest, newest) {
            self.round_began = Some(now);
        }
        self.round = Some(Round { unread: Some((first, last)) });
        first
    }

    fn advance_round(&mut self, next: Index) {
        let Some(round) = &mut self.round else { return };
        round.unread = round.unread.map(|(_, last)| (next, last)).filter(|(first, last)| first <= last);
        if round.unread.is_none() {
            self.whole_round_began = self.round_began.take().or(self.whole_round_began);
        }
    }

    /// A head replaces only what it has itself found to be lost, so it looks for what other nodes miss.
    fn next_lost(&self, ctx: &NodeContext, stream: Stream, is_head: bool) -> Option<RangeInclusive<Index>> {
        if ctx.now < self.lost.at {
            return None;
        }
        let others =
            RangeMap::holdings(ctx, stream).filter(|(node, _)| is_head && *node != ctx.setup.me.node);
        let reported = others.flat_map(|(_, holding)| holding.lost_in_bucket.iter().copied());
        let lost = ctx.store.lost_in_bucket(stream).map(RangeInclusive::into_inner).chain(reported);
        let lost: Vec<_> = lost.filter(|(_, last)| *last > ctx.store.trim(stream).index()).collect();
        let from = |next: Index| {
            lost.iter().filter(|(_, last)| *last >= next).map(|(first, last)| (next.max(*first), *last)).min()
        };
        self.lost.next.and_then(from).or_else(|| from(0)).map(|(first, last)| first..=last)
    }

    fn handle_outcome(
        &mut self,
        ctx: &NodeContext,
        stream: Stream,
        check: Check,
        outcome: &BucketOutcome,
        sharing: Sharing,
    ) {
        let (now, scale) = (ctx.now, poll_scale(ctx));
        if let (Check::Listing(marker), BucketOutcome::Unlisted(Unlisted { records, names })) =
            (check, outcome)
        {
            self.relist_at = now + BUCKET_LISTING_PAGE_TIME * scale * (1 + names / NAMES_PER_PAGE) as u32;
            self.pace.record_listing(*names as u64, uploads(ctx, stream));
            self.unlisted.extend(records.iter().cloned());
            self.unlisted.sort_by_key(|records| Reverse(*records.start()));
            return self.listed = marker;
        }
        if let BucketOutcome::Found(is_there) = outcome {
            // If it is not, a read finds out what is lost.
            return self.oldest = self.oldest.filter(|_| *is_there);
        }
        let BucketOutcome::Verified(verified) = outcome else {
            return self.retry_at = now + BUCKET_SCRUB_RETRY_INTERVAL;
        };
        let next = Some(verified.next);
        self.suspect = next.filter(|_| check != Check::Lost && !verified.lost.is_empty());
        self.may_be_emptied &= self.suspect.is_some();
        match check {
            Check::Suspect | Check::Listing(_) | Check::OldestProbe => {}
            Check::Unlisted => {
                let rest =
                    self.unlisted.pop().map(|records| verified.next.max(*records.start())..=*records.end());
                self.unlisted.extend(rest.filter(|records| !records.is_empty()));
            }
            Check::Oldest => {
                let object = verified.first_object.as_deref().copied().filter(|_| verified.lost.is_empty());
                let trimmed = ctx.store.trim(stream).index();
                self.oldest = Some(Oldest { object, read_at: now, probed_at: now, trimmed });
            }
            Check::Lost => self.lost = Cursor { next, at: now + LOST_OBJECT_INTERVAL },
            Check::All => {
                self.advance_round(verified.next);
                self.pace.record_step(now, verified, uploads(ctx, stream), sharing);
            }
        }
    }
}
