//! The merge: many cursors in, the region's one order out.
//!
//! That order is `(admitting epoch, stamp)`, so it falls into stretches that take turns:
//!
//! ```text
//! local, before epoch a │ remote, admitted at a │ local, from a until b │ remote, admitted at b │ …
//! ```
//!
//! Each stretch is a plain merge by stamp, up to the lowest watermark among its cursors.
//!
//! A shard whose lane has split is in several streams of one origin. The child's cursor begins at the fence, and the parent's is
//! dropped there unless it has other shards.
//!
//! See journal/05.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};

use sennit_wire::{
    Damage, Epoch, EpochVector, Lane, Origin, PerOrigin, Selection, Shard, SharedCutoff, Stamp, Stream,
    StreamState,
};

use super::admissions::{AdmissionCursor, SeenAdmission, admitted};
use super::cursor::Cursor;
use super::scope::Group;
use crate::ReadError;
use crate::machine::Entry;
use crate::machine::{OpContext, Tuning};

/// The merge pauses after this many entries, so that the next pages are asked for in good time.
pub const BATCH_ENTRIES: usize = 4096;

/// How many pages a cursor may hold. A hot shard fills several while one reservation is open.
const PAGES_AHEAD: usize = 32;

/// Why a merge will give no more.
pub enum Stop {
    Finished,
    /// It has met a tombstone from this origin, or an entry the record of whose admission is gone.
    Trimmed(Origin),
    /// It has come to an entry that a missing one from this origin may have followed.
    Hole(Origin),
    /// It has come to a gap in these shards. No lost entry is above the stamp, if there is one.
    Lost(Damage, Selection, Option<Stamp>),
    Failed(ReadError),
}

pub struct Merge {
    pub local: Vec<Cursor>,
    pub remote: Vec<Cursor>,
    /// It stays idle when there is one origin.
    pub admissions: AdmissionCursor,
    pub origins: u8,
    /// For each origin, the last stamp that was merged, or else where the merge began.
    pub position: PerOrigin<Stamp>,
    /// The local stream state with the highest clock so far.
    pub newest: StreamState,
    /// The last local stamp to deliver.
    pub end: Option<Stamp>,
    /// What the region had admitted by then, if that is known.
    end_deps: Option<EpochVector>,
}

impl Merge {
    pub fn new(ctx: &mut OpContext, groups: &[Group], start: PerOrigin<Stamp>) -> Self {
        let (here, origins, tuning) = (ctx.view.origin, ctx.view.origins, &ctx.view.tuning);
        let mut lanes = BTreeMap::<Lane, Vec<&Group>>::new();
        groups.iter().for_each(|group| lanes.entry(group.lane).or_default().push(group));
        let shared: Vec<Vec<&Group>> = match Self::shares_cursors(tuning, groups) {
            true => lanes.into_values().collect(),
            false => groups.iter().map(|group| vec![group]).collect(),
        };
        let limit_bytes =
            (tuning.reader_bytes / shared.len() / usize::from(origins)).min(PAGES_AHEAD * tuning.page_bytes);
        let streams = (0..origins).map(Origin).flat_map(|origin| shared.iter().map(move |it| (origin, it)));
        let cursors = streams.filter_map(|(origin, groups)| open_cursor(ctx, groups, origin, limit_bytes));
        let (local, remote) = cursors.partition(|cursor| cursor.stream.origin == here);
        // A lane that a split has added lacks the admissions from before it.
        let lane = ctx.view.layout.founding_ancestor(groups[ctx.view.random.usize(..groups.len())].lane);
        let admissions = AdmissionCursor::new(ctx, Stream { lane, origin: here });
        Self {
            local,
            remote,
            admissions,
            origins,
            position: start,
            newest: StreamState::default(),
            end: None,
            end_deps: None,
        }
    }

    /// Has it end just after a local record, and fetch no more than that takes. It may end sooner, once it has given all
    /// that each local lane has up to its `goal`. So it waits for a lane's clock only if an entry does.
    pub fn end_at(&mut self, clock: Stamp, deps: EpochVector, goal: impl Fn(Lane) -> Stamp) {
        (self.end, self.end_deps) = (Some(clock), Some(deps));
        let count = self.local.len() + self.remote.len();
        self.local.iter_mut().for_each(|cursor| cursor.end_at(goal(cursor.stream.lane), count));
        self.remote.iter_mut().for_each(|cursor| cursor.end_at(admitted(&deps, cursor.stream.origin), count));
        self.admissions.end = Some((clock, deps));
    }

    pub fn found_end(&self) -> Option<(Stamp, EpochVector)> {
        self.end.zip(self.end_deps)
    }

    /// Keeps what the merge that it replaces had learned of the region.
    pub fn succeed(&mut self, old: &Self) {
        (self.newest, self.end) = (old.newest, old.end);
        if let Some((clock, deps)) = old.found_end() {
            self.end_at(clock, deps, |_| clock);
        }
    }

    /// A cursor holds a whole record, however small its share. So a bookmark with more parts than this, beyond one for
    /// each lane, gets only one cursor for each stream, which costs a round trip for each part.
    fn max_extra_cursors(tuning: &Tuning) -> usize {
        tuning.reader_bytes / tuning.page_bytes.max(1)
    }

    pub fn shares_cursors(tuning: &Tuning, groups: &[Group]) -> bool {
        let lanes = BTreeSet::from_iter(groups.iter().map(|group| group.lane));
        groups.len() - lanes.len() > Self::max_extra_cursors(tuning)
    }

    pub fn cursors(&mut self) -> impl Iterator<Item = &mut Cursor> {
        self.local.iter_mut().chain(&mut self.remote)
    }

    /// Returns whether there were any.
    pub fn drop_spent_cursors(&mut self, ctx: &mut OpContext) -> bool {
        let mut has_dropped = false;
        for cursors in [&mut self.local, &mut self.remote] {
            for spent in cursors.extract_if(.., |cursor| cursor.last < Stamp::MAX && cursor.is_spent()) {
                ctx.calls.cancel(spent.call, ctx.view);
                has_dropped = true;
            }
        }
        has_dropped
    }

    /// Has it use the client's subscriptions where it can. Returns whether those may have news for it.
    pub fn share(&mut self, ctx: &mut OpContext) -> bool {
        let mut has_joined = false;
        for cursor in self.cursors() {
            let was_subscribed = cursor.is_subscribed();
            cursor.review_membership(ctx);
            has_joined |= cursor.is_subscribed() && !was_subscribed;
        }
        // Whatever it still waits for sets the alarm again. One that is left from an earlier wait would wake it for nothing.
        if self.cursors().all(|cursor| cursor.is_subscribed()) {
            ctx.calls.clear_alarm(ctx.mailbox);
        }
        let subscribed = self.local.iter().find(|cursor| cursor.is_subscribed());
        self.admissions.subscribed =
            subscribed.filter(|_| !self.remote.is_empty()).map(|cursor| cursor.stream);
        self.admissions.take_shared(&ctx.calls.subscriptions.admissions) || has_joined
    }

    /// Whether every stream has been heard from, and so has had its chance to say "trimmed".
    pub fn has_heard_all(&mut self) -> bool {
        if !self.remote.is_empty() && !self.admissions.has_answered {
            // Once the cursors have pages, they know what they await only when those are decoded.
            if !self.admissions.is_asking {
                self.admissions.next(self.awaited(), &StreamState::default());
            }
            self.admissions.is_needed = true;
            return false;
        }
        self.has_all_answers()
    }

    /// The same, but it asks for nothing.
    pub fn has_all_answers(&self) -> bool {
        (self.remote.is_empty() || self.admissions.has_answered)
            && self.local.iter().chain(&self.remote).all(|cursor| cursor.has_answered)
    }

    /// The shards on which it has met tombstones, and their cutoffs.
    pub fn cutoffs(&mut self) -> Vec<SharedCutoff> {
        let mut places = BTreeMap::<Shard, PerOrigin<Stamp>>::new();
        for Cursor { stream, buffer, .. } in self.cursors() {
            buffer
                .trimmed
                .iter()
                .for_each(|(shard, cutoff)| places.entry(*shard).or_default()[stream.origin] = *cutoff);
        }
        SharedCutoff::group(places.into_iter())
    }

    /// Whether it has merged an entry that came after the first end of each of its origin's streams.
    pub fn is_following(&self) -> bool {
        let remote = self.remote.chunk_by(|left, right| left.stream.origin == right.stream.origin);
        let is_past_end = |it: &Cursor| it.first_end.is_some_and(|end| end < self.position[it.stream.origin]);
        remote.chain([&self.local[..]]).any(|cursors| cursors.iter().all(is_past_end))
    }

    /// Moves into `out` what can be delivered, and tells the cursors what it needs to go on.
    pub fn run(&mut self, out: &mut VecDeque<Entry>) -> Result<(), Stop> {
        for cursor in self.local.iter_mut().chain(&mut self.remote) {
            cursor.decode().map_err(Stop::Failed)?;
        }
        // A tombstone may stand for entries from anywhere in its page, so nothing of that page can be delivered.
        if let Some(cursor) = self.cursors().find(|cursor| !cursor.buffer.trimmed.is_empty()) {
            return Err(Stop::Trimmed(cursor.stream.origin));
        }
        self.admissions.decode().map_err(|malformed| Stop::Failed(malformed.into()))?;
        let end = self.end.unwrap_or(Stamp::MAX);
        let watermark = self.local.iter().map(|cursor| cursor.watermark).min().expect("there is a lane");
        let mut next = self.next_admission();
        loop {
            // Local entries go first, as far as the next admission or as far as admissions are known.
            let local_limit = match next {
                Some(SeenAdmission { epoch: Some(epoch), .. }) => Stamp::start_of(epoch).just_before(),
                Some(SeenAdmission { epoch: None, .. }) => Stamp::ZERO,
                None if self.remote.is_empty() => Stamp::MAX,
                None => Stamp::end_of(self.admissions.known_through),
            };
            let limit = local_limit.min(watermark).min(end);
            if !drain(&mut self.local, |_| limit, &mut self.position, out) {
                break;
            }
            if self.end == Some(limit) {
                return Err(Stop::Finished);
            }
            let Some(admission) = next else { break };
            let Some(epoch) = admission.epoch else {
                self.check_orphans(&admission)?;
                break;
            };
            if watermark < Stamp::start_of(epoch) {
                break;
            }
            self.drain_admitted(&admission.deps, out);
            next = self.next_admission();
            if next.is_some_and(|next| next.epoch == admission.epoch) {
                break;
            }
        }
        if self.end_deps.is_some() && self.cursors().all(|cursor| cursor.has_given_all()) {
            return Err(Stop::Finished);
        }
        if let Some(stop) = self.next_loss() {
            return Err(stop);
        }
        self.set_needs(next);
        Ok(())
    }

    /// A gap whose origin has no earlier entry left to give. Its reader will go on beyond it, and so would never get those.
    /// They may be the whole history of a shard, in the lane that it has left.
    fn next_loss(&self) -> Option<Stop> {
        let cursors = || self.local.iter().chain(&self.remote);
        let has_given_up_to = |cursor: &Cursor, stamp| {
            let has_fetched =
                cursor.watermark >= stamp || cursor.first_end.is_some() && cursor.buffer.gap.is_none();
            cursor.has_given_all() || has_fetched && cursor.buffer.front().is_none_or(|front| front > stamp)
        };
        cursors().find_map(|lost| {
            let (loss, mut others) =
                (lost.loss()?, cursors().filter(|it| it.stream.origin == lost.stream.origin));
            others
                .all(|it| has_given_up_to(it, lost.watermark))
                .then(|| Stop::Lost(loss, lost.selection.clone(), Some(lost.buffer.gap_end)))
        })
    }

    fn awaited(&self) -> EpochVector {
        let mut awaited = EpochVector::default();
        for cursors in self.remote.chunk_by(|left, right| left.stream.origin == right.stream.origin) {
            let earliest = cursors.iter().map(Cursor::next_epoch).min().unwrap_or_default();
            awaited[cursors[0].stream.origin] = earliest.max(Epoch(1));
        }
        awaited
    }

    fn next_admission(&mut self) -> Option<SeenAdmission> {
        self.admissions.next(self.awaited(), &self.newest)
    }

    /// Fails if an entry is next whose own admission is gone.
    fn check_orphans(&self, SeenAdmission { deps, loss, .. }: &SeenAdmission) -> Result<(), Stop> {
        let mut fronts = self.remote.iter().filter_map(|cursor| cursor.buffer.front());
        let orphan = fronts.find(|front| *front <= admitted(deps, front.origin()));
        match (orphan, *loss) {
            (None, _) => Ok(()),
            (Some(orphan), None) => Err(Stop::Trimmed(orphan.origin())),
            (Some(_), Some(loss)) => {
                let cursor = self.local.iter().find(|it| it.stream == loss.stream);
                Err(Stop::Lost(loss, cursor.map_or(Selection::All, |it| it.selection.clone()), None))
            }
        }
    }

    fn drain_admitted(&mut self, deps: &EpochVector, out: &mut VecDeque<Entry>) {
        // A cursor that has fetched all that is admitted from its origin holds nobody back.
        let unfinished =
            self.remote.iter().filter(|cursor| cursor.watermark < admitted(deps, cursor.stream.origin));
        let limit = unfinished.map(|cursor| cursor.watermark).min().unwrap_or(Stamp::MAX);
        let before = out.len();
        drain(&mut self.remote, |origin| limit.min(admitted(deps, origin)), &mut self.position, out);
        self.admissions.fruitful = self.admissions.fruitful.saturating_add((out.len() > before).into());
    }

    fn set_needs(&mut self, next: Option<SeenAdmission>) {
        let first_entry = self.local.iter().filter_map(|cursor| cursor.buffer.front()).min();
        let first_entry = first_entry.filter(|first| *first <= self.end.unwrap_or(Stamp::MAX));
        let first_local = first_entry.or(self.end);
        let mut remote_fronts = self.remote.iter().filter_map(|cursor| cursor.buffer.front());
        let (admitting, deps) = match next {
            Some(SeenAdmission { epoch: Some(epoch), .. })
                if self.end.is_some_and(|end| end < Stamp::start_of(epoch)) =>
            {
                self.admissions.is_needed = false;
                (None, EpochVector::default())
            }
            Some(SeenAdmission { epoch, deps, .. }) => {
                self.admissions.is_needed = false;
                let has_entry = remote_fronts.any(|front| front <= admitted(&deps, front.origin()));
                (epoch.filter(|_| has_entry).map(Stamp::start_of), deps)
            }
            None => {
                let unknown = first_local.is_some_and(|first| first.epoch() > self.admissions.known_through);
                self.admissions.is_needed =
                    !self.remote.is_empty() && (unknown || remote_fronts.next().is_some());
                (
                    None,
                    if unknown { self.end_deps.unwrap_or(self.newest.deps) } else { EpochVector::default() },
                )
            }
        };
        let local_need = first_entry.into_iter().chain(admitting).min();
        for cursor in &mut self.local {
            cursor.need = local_need.or(self.end.map(|end| end.min(cursor.goal))).unwrap_or_default();
        }
        self.remote.iter_mut().for_each(|cursor| cursor.need = admitted(&deps, cursor.stream.origin));
    }
}

/// A cursor for some groups of one lane. None if the origin's stream can have none of their entries.
fn open_cursor(ctx: &mut OpContext, groups: &[&Group], origin: Origin, limit_bytes: usize) -> Option<Cursor> {
    let (layout, lane) = (ctx.view.layout, groups[0].lane);
    let stream = layout.stream_of(lane, origin);
    let first = Stamp::start_of(layout.first_epoch(stream)?).just_before();
    let shards_of = |group: &Group| match &group.selection {
        Selection::All => layout.shards_of(lane).collect(),
        Selection::Only(shards) => shards.clone(),
    };
    let end = match layout.splits().is_empty() {
        true => None,
        false => groups.iter().flat_map(|it| shards_of(it)).map(|shard| layout.span(stream, shard).end).max(),
    };
    let last =
        end.filter(|end| end.0 < u64::MAX).map_or(Stamp::MAX, |end| Stamp::start_of(end).just_before());
    let start = |group: &Group| group.start[origin].max(first);
    let mut cursor = match groups {
        _ if last < Stamp::MAX && groups.iter().all(|it| start(it) >= last) => return None,
        [group] => Cursor::new(ctx, stream, group.selection.clone(), start(group), limit_bytes),
        _ => Cursor::for_parts(
            ctx,
            stream,
            groups.iter().map(|it| (start(it), shards_of(it))).collect(),
            limit_bytes,
        ),
    };
    (cursor.last, cursor.keys) = (last, groups[0].keys.clone());
    Some(cursor)
}

/// Merges by stamp the buffered entries at or below their origin's limit. Returns false if it
/// paused with some left.
fn drain(
    cursors: &mut [Cursor],
    limit: impl Fn(Origin) -> Stamp,
    position: &mut PerOrigin<Stamp>,
    out: &mut VecDeque<Entry>,
) -> bool {
    let front = |cursor: &Cursor| cursor.buffer.front().filter(|front| *front <= limit(cursor.stream.origin));
    let fronts =
        cursors.iter().enumerate().filter_map(|(place, cursor)| Some(Reverse((front(cursor)?, place))));
    let mut heap: BinaryHeap<_> = fronts.collect();
    while let Some(mut top) = heap.peek_mut() {
        let Reverse((stamp, place)) = *top;
        let cursor = &mut cursors[place];
        let last = &mut position[cursor.stream.origin];
        // An atomic entry comes once from each of its shards. The merge never pauses among them.
        if stamp == *last {
            if let (Some(copy), Some(first)) = (cursor.buffer.pop(stamp), out.back_mut())
                && first.stamp == stamp
            {
                first.absorb(copy);
            }
        } else if out.len() >= BATCH_ENTRIES {
            return false;
        } else if let Some(entry) = cursor.buffer.pop(stamp) {
            (*last, cursor.merged) = (stamp, stamp);
            out.push_back(entry);
        }
        match front(cursor) {
            Some(next) => top.0.0 = next,
            None => drop(PeekMut::pop(top)),
        }
    }
    true
}
