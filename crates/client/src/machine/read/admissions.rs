//! Which local epoch admitted which remote ones, as far as one reader needs to know.
//!
//! A region admits something a hundred times a second, and most of that is nothing to a reader of
//! a few shards. So the reader says which remote epochs it waits for, and the server leaps to the
//! first admission that reaches one. Often it need not even ask, because every local page ends
//! with the dependencies so far.

use std::collections::VecDeque;

use sennit_wire::{
    Admissions, Damage, Epoch, EpochVector, Lane, Malformed, Origin, Page, Position, Read, Seek, Selection,
    Shard, Stamp, Stream, StreamState, Time, Wire, chunks,
};

use super::cursor::Cursor;
use crate::machine::OpContext;
use crate::machine::calls::CallId;

/// About the size of one admission in a page.
const ADMISSION_BYTES: u32 = 32;

const MAX_UNASKED: usize = 8;

const MAX_PAGE_BYTES: u32 = 32 << 10;
const PAGE_EPOCHS: u64 = (MAX_PAGE_BYTES / ADMISSION_BYTES) as u64;

/// A full page costs a node about as much as so many leaps: from memory, and from disk.
const LEAPS_FOR_RECENT_PAGE: usize = 2;
const LEAPS_FOR_OLD_PAGE: usize = 16;
/// By default a node has the admissions of at least this many epochs in memory.
const RECENT_EPOCHS: u64 = 1 << 14;

#[derive(Clone, Copy)]
pub struct SeenAdmission {
    /// None stands for all the admissions that retention has dropped, or that a gap record stands for.
    pub epoch: Option<Epoch>,
    pub deps: EpochVector,
    /// What a gap record says was lost.
    pub loss: Option<Damage>,
}

/// The highest stamp of `origin` that `deps` admit.
pub fn admitted(deps: &EpochVector, origin: Origin) -> Stamp {
    if deps[origin] == Epoch(0) { Stamp::ZERO } else { Stamp::end_of(deps[origin]) }
}

/// Whether `deps` admit any of the epochs that are awaited.
fn reaches(deps: &EpochVector, awaited: &EpochVector) -> bool {
    awaited.iter().any(|(origin, epoch)| deps[origin] >= epoch)
}

pub struct AdmissionCursor {
    stream: Stream,
    pub call: CallId,
    queue: VecDeque<SeenAdmission>,
    /// Each admission through this epoch is in the queue, or admits nothing that is undelivered.
    pub known_through: Epoch,
    /// For each remote origin, an epoch no later than that of its next undelivered entry.
    awaited: EpochVector,
    /// The merge cannot go on without knowing more.
    pub is_needed: bool,
    pub has_answered: bool,
    pub is_asking: bool,
    /// What its first read awaits, and when that was sent.
    first_read: Option<(EpochVector, Time)>,
    undecoded: Option<Page>,
    /// How many of the last page's admissions gave entries. It sizes the next page.
    pub fruitful: u32,
    /// One of the reader's local streams that comes by subscription. Admissions then come with it.
    pub subscribed: Option<Stream>,
    /// Since when it has waited for those.
    waiting_since: Option<Time>,
    /// Where the reader ends, and what was admitted by then.
    pub end: Option<(Stamp, EpochVector)>,
}

impl AdmissionCursor {
    pub fn new(ctx: &mut OpContext, stream: Stream) -> Self {
        Self {
            stream,
            call: ctx.add_cursor(stream.lane),
            queue: VecDeque::new(),
            known_through: Epoch(0),
            awaited: EpochVector::default(),
            is_needed: false,
            has_answered: false,
            is_asking: false,
            first_read: None,
            undecoded: None,
            fruitful: 0,
            subscribed: None,
            waiting_since: None,
            end: None,
        }
    }

    pub fn lane(&self) -> Lane {
        self.stream.lane
    }

    pub fn accept(&mut self, page: Page) {
        (self.is_asking, self.is_needed, self.has_answered) = (false, false, true);
        self.undecoded = Some(page);
    }

    pub fn decode(&mut self) -> Result<(), Malformed> {
        let Some(page) = self.undecoded.take() else { return Ok(()) };
        let mut found =
            vec![SeenAdmission { epoch: None, deps: page.trimmed_deps.unwrap_or_default(), loss: None }];
        for chunk in page.fragments.iter().flat_map(|fragment| chunks(fragment)) {
            let chunk = chunk?;
            for entry in chunk.entries().filter(|_| chunk.shard == Shard::ADMISSIONS) {
                let entry = entry?;
                if entry.stamp.epoch() > self.known_through {
                    let (data, loss) = entry.admission();
                    let deps = EpochVector::from_bytes(data)?;
                    found.push(SeenAdmission {
                        epoch: (!entry.is_tombstone).then_some(entry.stamp.epoch()),
                        deps,
                        loss,
                    });
                }
            }
        }
        found.sort_by_key(|admission| admission.epoch);
        self.queue.extend(found);
        self.known_through = self.known_through.max(page.through.clock.epoch());
        Ok(())
    }

    /// The first admission that may still give an entry. `newest` is any local stream state.
    pub fn next(&mut self, awaited: EpochVector, newest: &StreamState) -> Option<SeenAdmission> {
        self.awaited = awaited;
        while self.queue.front().is_some_and(|admission| !reaches(&admission.deps, &awaited)) {
            self.queue.pop_front();
        }
        if self.queue.is_empty() && !reaches(&newest.deps, &awaited) {
            self.known_through = self.known_through.max(newest.clock.epoch());
        }
        self.queue.front().copied()
    }

    /// Whether it lacks no admission from before these.
    fn is_covered_by(&self, shared: &Admissions) -> bool {
        let (epoch, deps) = &shared.after;
        // It awaits nothing until the first merge.
        let awaits_only_later = self.awaited.iter().next().is_some() && !reaches(deps, &self.awaited);
        self.subscribed.is_some() && (self.known_through >= *epoch || awaits_only_later)
    }

    /// Takes those that the client has had from its subscriptions. Returns whether the merge was waiting for them.
    pub fn take_shared(&mut self, shared: &Admissions) -> bool {
        if shared.through <= self.known_through || self.undecoded.is_some() || !self.is_covered_by(shared) {
            return false;
        }
        let new = shared.later_than(self.known_through);
        // A reader that has slept needs few of them, and its next merge will tell which.
        if new.len() > MAX_UNASKED && !self.is_needed {
            return false;
        }
        let useful = &new[new.partition_point(|(_, deps)| !reaches(deps, &self.awaited))..];
        self.queue.extend(useful.iter().map(|&(epoch, deps)| SeenAdmission {
            epoch: Some(epoch),
            deps,
            loss: None,
        }));
        (self.known_through, self.waiting_since) = (shared.through, None);
        std::mem::take(&mut self.is_needed)
    }

    /// Returns whether the subscription can be relied on for the next admission.
    fn await_shared(&mut self, ctx: &mut OpContext) -> bool {
        let Some(stream) =
            self.subscribed.filter(|_| self.is_covered_by(&ctx.calls.subscriptions.admissions))
        else {
            return false;
        };
        let since = *self.waiting_since.get_or_insert(ctx.now);
        !ctx.has_come(since + ctx.view.tuning.resend_after) && ctx.watch(stream).is_some()
    }

    /// The reader's end, if one page can hold every admission up to there. That is cheaper than several leaps.
    fn near_end(&self) -> Option<Stamp> {
        let (clock, deps) = self.end.as_ref()?;
        let epochs =
            self.awaited.iter().map(|(origin, awaited)| deps[origin].0.saturating_sub(awaited.0)).max()?;
        (epochs <= PAGE_EPOCHS && clock.epoch() > self.known_through).then_some(*clock)
    }

    /// Whether the entries that the remote cursors hold would take more leaps than a full page is worth.
    fn is_page_cheaper(&self, remote: &[Cursor], admitted: &EpochVector) -> bool {
        let is_recent =
            self.awaited.iter().all(|(origin, it)| admitted[origin].0.saturating_sub(it.0) < RECENT_EPOCHS);
        let leaps = remote.iter().flat_map(|cursor| {
            let page_end = self.awaited[cursor.stream.origin].0.saturating_add(PAGE_EPOCHS);
            cursor.buffer.epochs().take_while(move |epoch| epoch.0 < page_end)
        });
        let worth = if is_recent { LEAPS_FOR_RECENT_PAGE } else { LEAPS_FOR_OLD_PAGE };
        leaps.take(worth).count() == worth
    }

    pub fn ask(&mut self, ctx: &mut OpContext, newest: Stamp, remote: &[Cursor]) {
        // The first read is sent before the cursors have said how far their shards are quiet. So it may be for an
        // admission that is of no use, and that only a failing bucket has.
        let is_outdated = |(awaited, sent): &mut (EpochVector, Time)| {
            *awaited != self.awaited && ctx.has_come(*sent + ctx.view.tuning.resend_after)
        };
        if !self.has_answered && self.first_read.take_if(is_outdated).is_some() {
            self.is_asking = false;
        }
        if !self.is_needed || self.is_asking {
            self.waiting_since = None;
            return;
        }
        if self.await_shared(ctx) {
            return;
        }
        let need = match self.has_answered {
            false => Stamp::ZERO,
            true if newest.epoch() > self.known_through => Stamp::start_of(newest.epoch()),
            true => Stamp::MAX,
        };
        let seek = Seek { from: 0, after: Stamp::end_of(self.known_through), depending_on: self.awaited };
        let fruitful = std::mem::take(&mut self.fruitful);
        let max_bytes = fruitful.saturating_add(1).saturating_mul(4 * ADMISSION_BYTES).min(MAX_PAGE_BYTES);
        let near_end = self.near_end();
        let is_full = near_end.is_some() || self.is_page_cheaper(remote, &ctx.view.deps);
        let max_bytes = if is_full { MAX_PAGE_BYTES } else { max_bytes };
        let (stream, selection) = (self.stream, Selection::Only(vec![Shard::ADMISSIONS]));
        ctx.read(self.call, |id| Read {
            id,
            stream,
            selection,
            seek,
            seen: Position::default(),
            need,
            max_bytes,
            window_bytes: 0,
            until: near_end.unwrap_or(Stamp::MAX),
            is_tailing: true,
            keys: sennit_wire::KeyFilter::NONE,
        });
        self.is_asking = true;
        self.first_read.get_or_insert((self.awaited, ctx.now));
    }
}
