//! Reading: a server only finds chunks, and the reader merges them into the region's order.
//!
//! A reader's work has two halves. [`ReaderCore::exchange`] trades pages for requests with the client,
//! and is quick. [`ReaderCore::merge`] decodes and sorts, and does not need the client at all, so a
//! driver can do it outside the client's lock while the next pages are on their way.

mod admissions;
mod buffer;
mod count;
mod cursor;
mod cutoffs;
mod deps;
mod end;
mod failures;
mod frontier;
mod holes;
mod landmark;
mod lead;
mod lease;
mod membership;
mod merge;
mod open;
mod pass;
mod place;
mod probe;
mod raises;
mod salvage;
mod scope;
mod seek;
mod stamps;
mod trim_lease;

use std::task::Poll;

use sennit_wire::{Bookmark, EpochVector, KeyFilter, KeyMatch, ShardSet, Stamp, Time};

pub use self::count::{CountEntries, Counted};
pub(crate) use self::cutoffs::FindTrims;
pub(super) use self::cutoffs::{FindCutoffs, skip_cutoffs};
pub use self::deps::FindDeps;
pub(super) use self::end::EndSearch;
pub use self::landmark::{FindLandmark, Landmark};
use self::open::OpenPass;
pub use self::open::Start;
use self::pass::Pass;
pub use self::pass::Until;
pub use self::place::place_of;
pub use self::salvage::{Passing, Salvage};
pub(super) use self::scope::Scope;
pub use self::stamps::SampleStamps;
pub use self::trim_lease::TRIM_LEASE;
use super::{ClientCore, Entry, Mailbox, OpContext, Operation, PendingOp, SessionState};
use crate::ReadError;

pub struct OpenReader(OpenPass);

impl OpenReader {
    /// The shards may be in any order.
    pub fn new(session: &SessionState, shards: Vec<impl Into<ShardSet>>, start: Start, until: Until) -> Self {
        Self(OpenPass::new(session, shards, start, until))
    }

    /// Has the reader give only the entries that named these keys. Its shards must be all that can have them.
    pub fn only(self, keys: KeyFilter) -> Self {
        Self(self.0.only(keys))
    }
}

impl Operation for OpenReader {
    type Output = Result<ReaderCore, ReadError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        Some(self.0.poll(ctx)?.map(ReaderCore::of))
    }

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output {
        self.0.timeout_error(ctx).map(ReaderCore::of)
    }

    fn take_progress(&mut self) -> bool {
        self.0.take_progress()
    }
}

/// Some shards, merged. One that is dropped before it ends must be [closed](ClientCore::close).
pub struct ReaderCore {
    pass: Pass,
    /// The next pass, while it is being opened at this one's bookmark.
    next: Option<Box<PendingOp<OpenPass>>>,
    /// It has passed over an entry at which the order starts anew, so it does that at the next.
    starts_anew: bool,
    /// Where each pass ends, if it is not to look for itself.
    kept_end: Option<(Stamp, EpochVector)>,
    /// The ready entries have had their exchange, and only wait for their lease.
    awaits_lease: bool,
}

impl ReaderCore {
    fn of(pass: Pass) -> Self {
        Self { pass, next: None, starts_anew: false, kept_end: None, awaits_lease: false }
    }

    pub fn mailbox(&self) -> Mailbox {
        self.pass.mailbox
    }

    /// The place just after the last entry that was taken.
    pub fn bookmark(&self) -> Bookmark {
        self.pass.bookmark()
    }

    /// Whether it wants the oldest entries, and has yet to hear how far its shards are trimmed.
    pub fn is_start_unknown(&self) -> bool {
        self.pass.is_start_unknown()
    }

    /// Whether it began with the oldest entries, and may yet fail with [`ReadError::Holes`].
    pub fn may_meet_holes(&self) -> bool {
        self.pass.may_meet_holes()
    }

    /// Whether it holds more than so many bytes of entries.
    pub fn holds_more_than(&self, bytes: usize) -> bool {
        let Pass { merge, ready, lead, .. } = &self.pass;
        let buffered = merge.local.iter().chain(&merge.remote).map(|cursor| cursor.buffer.bytes());
        let mut sizes = buffered.chain(ready.iter().map(|entry| entry.bytes() + size_of::<Entry>()));
        lead.as_ref().is_some_and(|lead| lead.is_full(bytes))
            || sizes.try_fold(bytes, usize::checked_sub).is_none()
    }

    /// Whether it has yet to hear that it is at the end of its streams.
    pub fn may_be_behind(&self) -> bool {
        let Pass { merge, needs_reopening, .. } = &self.pass;
        *needs_reopening || merge.local.iter().chain(&merge.remote).any(|cursor| cursor.may_be_behind())
    }

    /// Goes on from the bookmark, whether or not it had ended. [`Until::End`] is the end as of its next poll.
    pub fn resume(&mut self, until: Until) {
        self.pass.resume(until);
        (self.next, self.kept_end) = (None, None);
    }

    /// Has it end where an earlier reader of this region would have, or else at the end that it has found, even if it must be
    /// opened again. Returns that end, if there is one yet.
    pub fn keep_end(&mut self, earlier: Option<(Stamp, EpochVector)>) -> Option<(Stamp, EpochVector)> {
        self.kept_end = earlier.or(self.pass.merge.found_end());
        self.pass.end_at(self.kept_end);
        self.kept_end
    }

    /// Does both halves of the work and takes an entry, for a driver with no lock to care about.
    pub fn poll(&mut self, client: &mut ClientCore, now: Time) -> Poll<Option<Result<Entry, ReadError>>> {
        while !self.has_output(now) {
            self.merge();
            if !self.exchange(client, now) && !self.has_output(now) {
                return Poll::Pending;
            }
        }
        Poll::Ready(self.take_entry())
    }

    /// Whether there is an entry or an ending to take at this time.
    #[inline]
    pub fn has_output(&self, now: Time) -> bool {
        self.pass.has_output() && (self.pass.ready.is_empty() || self.pass.lease.allows_taking(now))
    }

    /// Once [`Self::has_output`], the next entry. None is the end, and so is whatever follows an error that is
    /// not [retryable](ReadError::is_retryable).
    #[inline]
    pub fn take_entry(&mut self) -> Option<Result<Entry, ReadError>> {
        let entry = self.pass.take_entry();
        self.pass_other_keys();
        entry
    }

    /// Takes and drops entries until the next is one of the filter's, so the bookmark moves past them as past any other.
    /// Returns whether there were any. This follows all that can put another entry in front.
    #[inline]
    fn pass_other_keys(&mut self) -> bool {
        let (pass, mut has_passed) = (&mut self.pass, false);
        while !pass.scope.1.is_empty()
            && let Some(next) = pass.ready.front_mut()
        {
            self.starts_anew |= next.starts_anew();
            match next.matches(&pass.scope.1) {
                KeyMatch::Yes => {
                    next.set_starts_anew(std::mem::take(&mut self.starts_anew));
                    break;
                }
                KeyMatch::No => has_passed = pass.take_entry().is_some(),
                KeyMatch::Unrecorded => {
                    pass.ending = Some(Err(ReadError::UnrecordedKeys(next.stamp)));
                    pass.ready.clear();
                }
            }
        }
        has_passed
    }

    /// Like [`Self::take_entry`], but takes all that are ready.
    pub fn take_batch(&mut self) -> Option<Result<Vec<Entry>, ReadError>> {
        if self.pass.scope.1.is_empty() { self.pass.take_batch() } else { self.take_some(usize::MAX) }
    }

    /// Like [`Self::take_batch`], but adds at most `limit` to `entries`. It adds none at the end.
    pub(super) fn take_up_to(&mut self, limit: usize, entries: &mut Vec<Entry>) -> Result<(), ReadError> {
        for taken in 1.. {
            let Some(entry) = self.take_entry() else { break };
            entries.push(entry?);
            if taken >= limit || self.pass.ready.is_empty() {
                break;
            }
        }
        Ok(())
    }

    pub(crate) fn take_place_after_raise(&mut self) -> Option<Bookmark> {
        self.pass.take_place_after_raise()
    }

    pub(crate) fn end_with(&mut self, error: ReadError) {
        self.pass.ready.clear();
        (self.pass.ending, self.next) = (Some(Err(error)), None);
    }

    /// Decodes and merges what has been fetched. An exchange must follow.
    pub fn merge(&mut self) {
        self.awaits_lease = !self.pass.ready.is_empty();
        if self.awaits_lease {
            return;
        }
        self.pass.merge();
        // A merge pauses when it has many ready, and only this goes on with it.
        loop {
            let (has_passed_early, has_passed_keys) =
                (self.pass.pass_early_entries(), self.pass_other_keys());
            if !(has_passed_early || has_passed_keys) || self.pass.has_output() {
                return;
            }
            self.pass.merge();
        }
    }

    /// Takes pages from the client and asks it for more. Returns whether another merge is called for.
    pub fn exchange(&mut self, client: &mut ClientCore, now: Time) -> bool {
        let has_news = match self.pass.needs_reopening && self.pass.ending.is_none() {
            true => self.reopen(client, now),
            // On a thin link, more pages would keep the lease's answer waiting.
            false if self.awaits_lease => false,
            false => self.pass.exchange(client, now),
        };
        let has_passed = self.pass_other_keys();
        self.pass.keep_lease(client, now);
        has_passed
            || has_news
            || self.pass.needs_reopening && self.next.is_none() && self.pass.ending.is_none()
    }

    /// Returns whether it is open again. A follower keeps trying for as long as that may help.
    fn reopen(&mut self, client: &mut ClientCore, now: Time) -> bool {
        let pass = &mut self.pass;
        loop {
            let next = self.next.get_or_insert_with(|| {
                client.close(pass.mailbox);
                let start = match (pass.is_seeking, &pass.holes) {
                    (true, Some(_)) => Start::Oldest,
                    (true, None) => Start::Remains,
                    (false, _) => Start::Bookmark(pass.bookmark()),
                };
                let Scope(shards, keys) = pass.scope.clone();
                let next =
                    client.begin(now, OpenPass::new(&pass.session, shards, start, pass.until).only(keys));
                pass.mailbox = next.mailbox();
                Box::new(next)
            });
            let Some(opened) = next.poll(client, now) else { return false };
            self.next = None;
            match opened {
                Ok(next) => {
                    *pass = next.after(pass);
                    pass.end_at(self.kept_end);
                }
                Err(error) if error.is_retryable() && pass.until == Until::Forever => continue,
                Err(error) => (pass.ending, pass.needs_reopening) = (Some(Err(error)), false),
            }
            return pass.ending.is_none();
        }
    }
}
