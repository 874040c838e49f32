//! One pass of a reader: from where it was opened until it ends, or must be opened again.

use std::collections::{BTreeSet, VecDeque};
use std::task::Poll;

use sennit_wire::{
    Anchor, Bookmark, EpochVector, FilterDigest, KeysDigest, Lane, NodeId, Origin, Outage, Page, PerOrigin,
    ReadAnswer, Selection, SharedCutoff, SignedCommit, SignedPositions, Splits, Stamp, Stream, Time,
};

use super::cursor::Cursor;
use super::cutoffs::{FindCutoffs, skip_cutoffs};
use super::end::EndSearch;
use super::failures::{forbidden, trimmed};
use super::holes::Holes;
use super::lead::Lead;
use super::merge::{BATCH_ENTRIES, Merge, Stop};
use super::place::{keep_newer, skip_admitted};
use super::probe::ResumeSearch;
use super::raises::Raises;
use super::scope::Scope;
use super::trim_lease::TrimLease;
use crate::ReadError;
use crate::machine::read_stream::Answered;
use crate::machine::subscriptions::News;
use crate::machine::view::View;
use crate::machine::{ClientCore, Entry, Mailbox, OpContext, SessionState};

/// Where a reader stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Until {
    /// After everything that was acknowledged or delivered in the region before it began. If a lane is not
    /// serving, the reader gives the entries that are known to be committed, and then fails with
    /// [`ReadError::EndUnknown`].
    End,
    Forever,
}

pub struct Pass {
    pub mailbox: Mailbox,
    pub session: SessionState,
    pub scope: Scope,
    pub lanes: Vec<(Lane, Selection)>,
    /// Those that the client knew of when the reader last looked.
    splits: &'static Splits,
    pub until: Until,
    pub merge: Merge,
    /// Merged, and not yet taken.
    pub ready: VecDeque<Entry>,
    pub lease: TrimLease,
    /// For the last entry that was merged from each origin, or else for where the reader began.
    pub anchors: PerOrigin<Anchor>,
    /// Those of the pages that have come since an entry was last taken.
    signed: SignedPositions,
    /// For each origin of which the region has yet to admit the reader's start: the controller epoch that its copy is in.
    awaited: PerOrigin<u64>,
    /// Such a copy has passed to another controller epoch, so the place must be verified again.
    may_have_forked: bool,
    /// It moves only as entries are taken.
    pub bookmark: Bookmark,
    /// Some stamp of each origin that has had an entry merged since the bookmark's time, or has shown its clock to be slow.
    started: PerOrigin<Stamp>,
    /// It began at a joined bookmark, and has yet to merge the entry at which the order may start anew.
    is_joining: bool,
    /// It wants the oldest entries that are left and has none ready, so it may still move its start.
    pub is_seeking: bool,
    /// It began so.
    pub is_from_oldest: bool,
    /// While it is seeking, once it has found the log to be trimmed.
    pub lead: Option<Lead>,
    /// While it is seeking, and has yet to hear how far each shard is trimmed.
    pub find_cutoffs: Option<FindCutoffs>,
    /// What it must not give, if it began with the oldest entries and allows no holes.
    pub holes: Option<Holes>,
    /// While it is seeking: the nodes that have answered its reads.
    witnesses: BTreeSet<(Stream, NodeId)>,
    /// It has an end, but began before that could be found.
    pub end_search: Option<Box<EndSearch>>,
    /// Since when it has been delivering new entries while it looks for its end.
    following_since: Option<Time>,
    /// The merge has done all that it can with what has been fetched.
    is_merged: bool,
    /// And an exchange since then has asked for all that it needs.
    is_settled: bool,
    /// The merge has stopped, and the next exchange is to say why.
    pub stop: Option<Stop>,
    /// How it ended. An error is taken out when it is reported.
    pub ending: Option<Result<(), ReadError>>,
    /// Since when it has been waiting with no progress.
    pub stalled_since: Option<Time>,
    /// Since when one of its reads has had only nodes to go to that turn the client away.
    barred_since: Option<Time>,
    /// Another pass is to go on from its bookmark.
    pub needs_reopening: bool,
    /// It has met lost records, and will fail once it can say where to go on.
    resume_search: Option<Box<ResumeSearch>>,
    pub raises: Raises,
}

impl Pass {
    pub fn new(
        ctx: &mut OpContext,
        session: SessionState,
        scope: Scope,
        bookmark: Bookmark,
        until: Until,
    ) -> Result<Self, ReadError> {
        let (lanes, mut start) = (scope.lanes(ctx.view)?, bookmark.began);
        start.merge(&bookmark.delivered);
        Ok(Self {
            mailbox: ctx.mailbox,
            merge: Merge::new(ctx, &scope.groups(ctx.view, &bookmark, start), start),
            session,
            lanes,
            splits: ctx.view.layout.splits(),
            until,
            ready: VecDeque::new(),
            lease: TrimLease::default(),
            anchors: bookmark.anchors.0,
            signed: SignedPositions::default(),
            awaited: PerOrigin::default(),
            may_have_forked: false,
            started: bookmark.context().seen,
            is_joining: !bookmark.ahead.0.is_empty(),
            bookmark: Bookmark {
                keys: KeysDigest::of(&scope.0),
                filter: FilterDigest::of(&scope.1),
                ..bookmark
            },
            scope,
            is_seeking: false,
            is_from_oldest: false,
            lead: None,
            find_cutoffs: None,
            holes: None,
            witnesses: BTreeSet::new(),
            end_search: None,
            following_since: None,
            is_merged: false,
            is_settled: false,
            stop: None,
            ending: None,
            stalled_since: None,
            barred_since: None,
            needs_reopening: false,
            resume_search: None,
            raises: Raises::default(),
        })
    }

    /// Keeps what the pass that it replaces had learned of holes.
    pub fn after(self, old: &mut Self) -> Self {
        old.holes.iter_mut().for_each(|holes| holes.is_met = false);
        Self { holes: old.holes.take(), ..self }
    }

    /// Replaces the end that it has found, or is looking for.
    pub fn end_at(&mut self, end: Option<(Stamp, EpochVector)>) {
        if let Some((clock, deps)) = end.filter(|_| end != self.merge.found_end()) {
            self.merge.end_at(clock, deps, |_| clock);
            self.end_search = None;
        }
    }

    /// Records which history the reader's start is in. The client has seen a record at or beyond it.
    pub fn anchor_start(&mut self, view: &View) {
        let parts = self.bookmark.ahead.0.iter().map(|part| &part.began).chain([&self.bookmark.began]);
        for (origin, _) in parts.flat_map(PerOrigin::iter) {
            self.anchors[origin] = view.newest_anchor(origin);
        }
        self.bookmark.anchors.0 = self.anchors;
    }

    pub fn bookmark(&self) -> Bookmark {
        let mut bookmark = self.bookmark.clone();
        if self.ready.is_empty() {
            self.raises.move_past(&mut bookmark);
        }
        // Beyond what is missing, a read from here would not know of the hole.
        if self.has_met_hole() {
            (bookmark.began, bookmark.ahead) = Default::default();
        }
        if bookmark.from_ms > 0 && bookmark.delivered.iter().count() >= self.merge.origins.into() {
            (bookmark.from_ms, bookmark.opened_at) = (0, Stamp::ZERO);
        }
        bookmark.simplified()
    }

    pub fn is_start_unknown(&self) -> bool {
        self.is_seeking
            && (!self.merge.has_all_answers() || self.find_cutoffs.is_some() || self.has_met_hole())
    }

    fn has_met_hole(&self) -> bool {
        self.holes.as_ref().is_some_and(|holes| holes.is_met)
    }

    pub fn may_meet_holes(&self) -> bool {
        let Some(holes) = &self.holes else { return false };
        let is_before_last = |cursor: &Cursor| {
            let next = cursor.buffer.front().unwrap_or(cursor.watermark);
            holes
                .last_of(cursor.stream.origin)
                .is_some_and(|last| next <= last || !cursor.buffer.is_decoded())
        };
        holes.is_met || self.merge.local.iter().chain(&self.merge.remote).any(is_before_last)
    }

    pub fn resume(&mut self, until: Until) {
        self.ready.clear();
        self.lead = None;
        (self.until, self.stop, self.ending, self.needs_reopening) = (until, None, None, true);
    }

    #[inline]
    pub fn has_output(&self) -> bool {
        !self.ready.is_empty() || self.ending.is_some()
    }

    #[inline]
    pub fn take_entry(&mut self) -> Option<Result<Entry, ReadError>> {
        let Some(entry) = self.ready.pop_front() else { return self.take_error().map(Err) };
        self.bookmark.delivered[entry.origin()] = entry.stamp;
        self.bookmark.anchors.0[entry.origin()] = self.anchors[entry.origin()];
        self.pass_on_signed();
        self.session.see(entry.stamp, self.anchors[entry.origin()], None);
        Some(Ok(entry))
    }

    /// C10: whoever gets the bookmark or the session's context can then name the entries' records as causes.
    #[inline]
    fn pass_on_signed(&mut self) {
        if !self.signed.is_empty() {
            self.bookmark.signed.merge(self.signed.iter());
            self.session.see_signed(&self.signed);
            self.signed.clear();
        }
    }

    pub fn take_batch(&mut self) -> Option<Result<Vec<Entry>, ReadError>> {
        if self.ready.is_empty() {
            return self.take_error().map(Err);
        }
        let room = self.ready.len();
        let entries = Vec::from(std::mem::replace(&mut self.ready, VecDeque::with_capacity(room)));
        entries.iter().for_each(|entry| self.bookmark.delivered[entry.origin()] = entry.stamp);
        self.bookmark.anchors.0 = self.anchors;
        self.pass_on_signed();
        self.session.see_all(&self.bookmark.delivered, &self.anchors);
        Some(Ok(entries))
    }

    fn take_error(&mut self) -> Option<ReadError> {
        let error = std::mem::replace(self.ending.as_mut()?, Ok(())).err()?;
        if error.is_retryable() {
            self.resume(self.until);
        }
        Some(error)
    }

    pub fn merge(&mut self) {
        let is_halted = self.ending.is_some() || self.stop.is_some() || self.needs_reopening;
        if is_halted
            || self.is_merged
            || self.is_seeking && (!self.merge.has_heard_all() || self.find_cutoffs.is_some())
        {
            return;
        }
        if self.ready.is_empty() {
            self.raises.move_past(&mut self.bookmark);
        }
        let before = self.merge.position;
        let merged = self.ready.len();
        self.stop = self.merge.run(&mut self.ready).err();
        if merged == 0 && self.lead.as_ref().is_none_or(Lead::is_empty) {
            self.lease.fetched_at = Time::NEVER;
        }
        for cursor in self.merge.cursors() {
            let arrived =
                cursor.buffer.take_oldest_arrival().filter(|_| cursor.merged > before[cursor.stream.origin]);
            self.lease.fetched_at = self.lease.fetched_at.min(arrived.unwrap_or(Time::NEVER));
        }
        if let Some((place, origin)) = self.find_hole(merged) {
            // A reader that has yet to give an entry gives none.
            self.ready.truncate(if self.is_seeking { 0 } else { place });
            (self.lead, self.stop) = (None, Some(Stop::Hole(origin)));
            self.holes.iter_mut().for_each(|holes| holes.is_met = true);
            return;
        }
        self.is_merged = self.ready.len() < BATCH_ENTRIES && self.stop.is_none() && self.is_follower();
        for cursor in self.merge.local.iter().chain(&self.merge.remote) {
            let origin = cursor.stream.origin;
            if cursor.merged == self.merge.position[origin] && cursor.merged > before[origin] {
                self.anchors[origin] = cursor.anchor();
            }
        }
        self.pass_raises();
        if let Some(first) = self.ready.front_mut() {
            if std::mem::take(&mut self.is_joining) {
                first.mark_unless_after(self.bookmark.lowest_place(), &self.bookmark.context().seen);
            }
            self.stalled_since = None;
            match &mut self.lead {
                Some(lead) => lead.hold(&mut self.ready),
                None => self.is_seeking = false,
            }
        }
    }

    /// Drops the ready entries from before the reader's time, of origins that have had none since. They came after it was
    /// opened, or its search would have passed them. Returns whether there were any.
    pub fn pass_early_entries(&mut self) -> bool {
        let Self { ready, bookmark, started, anchors, .. } = self;
        if bookmark.from_ms == 0 {
            return false;
        }
        let (merged, mut starts_anew) = (ready.len(), false);
        ready.retain_mut(|entry| {
            let origin = entry.origin();
            starts_anew |= entry.starts_anew();
            let opened_at = bookmark.opened_at;
            let follows_opening =
                opened_at > Stamp::ZERO && origin == opened_at.origin() && entry.stamp > opened_at;
            if started[origin] == Stamp::ZERO && entry.time_ms() < bookmark.from_ms && !follows_opening {
                (bookmark.began[origin], bookmark.anchors.0[origin]) = (entry.stamp, anchors[origin]);
                return false;
            }
            started[origin] = entry.stamp;
            entry.set_starts_anew(std::mem::take(&mut starts_anew));
            true
        });
        self.is_joining |= starts_anew;
        self.ready.len() < merged
    }

    /// The first ready entry, from this one on, that a missing entry may have followed, and the origin of that.
    ///
    /// Before its first entry, it also looks at those that it has only fetched. Its caller may stop, and go on from a bookmark.
    fn find_hole(&self, from: usize) -> Option<(usize, Origin)> {
        let holes = self.holes.as_ref().filter(|it| !it.is_empty())?;
        let here = self.merge.local[0].stream.origin;
        let entries = self.ready.iter().enumerate().skip(from);
        let cursors = self.merge.local.iter().chain(&self.merge.remote).filter(|_| self.is_seeking);
        let fetched = cursors.flat_map(|cursor| cursor.buffer.entries()).map(|entry| (0, entry));
        entries.chain(fetched).find_map(|(place, it)| Some((place, holes.after(it, here)?)))
    }

    /// Makes the entries that were held back ready, once the reader is far enough ahead of retention or has ended.
    fn end_lead_if_due(&mut self, ctx: &mut OpContext) {
        let Some(lead) = &mut self.lead else { return };
        let has_fetched_all = self.merge.cursors().all(|cursor| cursor.first_end.is_some());
        if self.ending.is_some()
            || has_fetched_all
            || lead.is_full(ctx.view.tuning.reader_bytes)
            || ctx.has_come(lead.deadline)
        {
            self.ready = lead.take();
            (self.lead, self.is_seeking) = (None, self.ready.is_empty());
        }
    }

    /// Begins again from the bookmark, which has been moved past what is trimmed. Nothing has been delivered.
    fn move_on(&mut self, ctx: &mut OpContext) {
        self.lead.get_or_insert_with(|| Lead::new(ctx.now)).take();
        self.anchors = self.bookmark.anchors.0;
        self.begin_again(ctx, self.bookmark.began);
    }

    pub fn exchange(&mut self, client: &mut ClientCore, now: Time) -> bool {
        if self.ending.is_some() {
            return false;
        }
        let has_mail = client.calls.take_mail(self.mailbox);
        if self.is_settled && !has_mail {
            return false;
        }
        let ctx = &mut client.ctx(self.mailbox, now);
        let mut has_news = self.exchange_at(ctx);
        self.end_lead_if_due(ctx);
        let has_caught_up =
            self.ending == Some(Ok(())) || self.is_seeking && !has_news && self.has_nothing_to_follow();
        // Its caller has had all that there is, so whatever is trimmed from now on was missed.
        if has_caught_up && self.ready.is_empty() && !self.is_start_unknown() {
            (self.is_seeking, self.is_from_oldest) = (false, false);
            has_news |= self.ending.is_none();
        }
        if self.ending.is_some() {
            client.close(self.mailbox);
        } else if self.may_have_forked {
            self.resume(self.until);
            return true;
        }
        has_news
    }

    /// Whether a reader with no end has come to the end of each stream, and holds no entry.
    fn has_nothing_to_follow(&mut self) -> bool {
        let is_drained =
            |it: &mut Cursor| it.first_end.is_some() && it.buffer.is_decoded() && it.buffer.front().is_none();
        !self.has_end()
            && self.ending.is_none()
            && self.lead.is_none()
            && self.merge.cursors().all(is_drained)
    }

    pub fn exchange_at(&mut self, ctx: &mut OpContext) -> bool {
        let outcome = match self.stop.take() {
            None => self.exchange_messages(ctx).map(Some),
            Some(Stop::Finished) => Ok(None),
            Some(Stop::Trimmed(origin)) => self.pass_tombstones(ctx, origin).map(Some),
            Some(Stop::Hole(origin)) => Err(ReadError::Holes { region: ctx.view.region_name(origin) }),
            Some(Stop::Lost(..)) if self.resume_search.is_some() => self.exchange_messages(ctx).map(Some),
            Some(Stop::Lost(damage, selection, end)) => {
                ctx.cancel_all();
                self.resume_search = Some(Box::new(ResumeSearch::new(ctx, damage, selection, end)));
                Ok(Some(true))
            }
            Some(Stop::Failed(error)) => Err(error),
        };
        if self.is_seeking && self.lead.as_ref().is_none_or(Lead::is_empty) {
            self.anchor_start(ctx.view);
        }
        if let Ok(Some(has_news)) = outcome {
            self.is_merged &= !has_news;
            self.is_settled = self.is_merged;
            return has_news;
        }
        ctx.view.passing_failures += u64::from(outcome.as_ref().is_err_and(ReadError::is_retryable));
        self.ending = Some(outcome.map(drop));
        ctx.cancel_all();
        false
    }

    /// A reader that is seeking begins again beyond them, since their cutoffs have risen after it asked.
    fn pass_tombstones(&mut self, ctx: &mut OpContext, origin: Origin) -> Result<bool, ReadError> {
        let cutoffs = self.merge.cutoffs();
        if !self.is_seeking || cutoffs.is_empty() {
            return Err(trimmed(ctx, origin));
        }
        skip_cutoffs(&mut self.bookmark, cutoffs);
        self.find_cutoffs = Some(FindCutoffs::default());
        self.move_on(ctx);
        Ok(true)
    }

    /// Whether it would, once it had skipped these. One cutoff makes a part on each lane of its shards (BUG-1160).
    fn would_share_cursors(&self, view: &View, cutoffs: &[SharedCutoff]) -> bool {
        let mut bookmark = self.bookmark.clone();
        skip_cutoffs(&mut bookmark, cutoffs.to_vec());
        Merge::shares_cursors(&view.tuning, &self.scope.groups(view, &bookmark, bookmark.began))
    }

    pub fn check_outage(&self, ctx: &OpContext) -> Result<(), ReadError> {
        if ctx.view.is_made_anew() {
            return Err(ReadError::MadeAnew);
        }
        match ctx.view.outage {
            Some(Outage::RolledBack) => Err(ReadError::RolledBack),
            Some(outage @ (Outage::Panicked | Outage::Rejected(_) | Outage::Tls(_))) => Err(outage.into()),
            // A follower that has seen the region's history waits for its disks to return.
            Some(Outage::Unfounded) if self.has_end() || ctx.view.after == Stamp::ZERO => {
                Err(Outage::Unfounded.into())
            }
            _ => Ok(()),
        }
    }

    fn exchange_messages(&mut self, ctx: &mut OpContext) -> Result<bool, ReadError> {
        self.check_outage(ctx)?;
        if let Some(search) = &mut self.resume_search {
            return search.poll(ctx).map_or(Ok(false), Err);
        }
        // The client sees each page's dependencies and fence before the reader does, so no new region or shard is ever missed.
        let Poll::Ready(has_grown) = self.learn_of_raises(ctx.view) else {
            return self.check_progress(ctx).map(|()| false);
        };
        let has_split = self.scope.has_split(ctx.view, self.splits, &self.lanes);
        self.splits = ctx.view.layout.splits();
        let mut has_news = ctx.view.origins > self.merge.origins || has_grown || has_split;
        if has_news {
            if self.scope.unsettle_keys(ctx.view.origins) || has_grown {
                self.bookmark.shards = self.scope.ranges();
            }
            self.lanes = self.scope.lanes(ctx.view)?;
            self.begin_again(ctx, self.merge.position);
        }
        has_news |= std::mem::take(&mut self.raises.has_news);
        has_news |= !self.is_seeking && self.merge.drop_spent_cursors(ctx);
        let mut start = PerOrigin::default();
        has_news |= self.take_answers(ctx, &mut start)?;
        if self.resume_search.is_some() {
            return Ok(true);
        }
        if !self.merge.position.covers(&start) {
            self.bookmark.began.merge(&start);
            self.find_cutoffs = Some(FindCutoffs::default());
            self.move_on(ctx);
        }
        if let Some(find) = &mut self.find_cutoffs
            && let Some(cutoffs) = find.poll(ctx, &self.lanes)?
            // Shards that join a cursor late would hear too late what retention has dropped. So that is asked first.
            && (self.merge.has_all_answers() || !self.would_share_cursors(ctx.view, &cutoffs))
        {
            // It forgets what that node told it, and begins again with the others.
            if self.find_cutoffs.as_ref().is_some_and(|find| find.lacks_witness) {
                self.resume(self.until);
                return Ok(true);
            }
            let (before, is_trimmed) = (self.bookmark.clone(), !cutoffs.is_empty());
            skip_cutoffs(&mut self.bookmark, cutoffs);
            // With only local entries, the newest stamp that any shard has lost is already a place in the order.
            if is_trimmed || self.bookmark.began.iter().any(|(origin, _)| origin != ctx.view.origin) {
                self.find_cutoffs.iter().for_each(|find| find.skip_expired(&mut self.bookmark));
            }
            if let (Some(find), Some(holes)) = (self.find_cutoffs.take(), &mut self.holes) {
                find.note_holes(&self.bookmark.began, holes);
            }
            has_news = true;
            if !before.covers(&self.bookmark) {
                self.move_on(ctx);
            }
        }
        if let Some(search) = &mut self.end_search
            && search.poll(ctx, &self.lanes)?
        {
            keep_newer(&mut self.merge.newest, &search.end);
            self.merge.end_at(search.end.clock, search.end.deps, |lane| search.goal(lane));
            (self.end_search, self.stalled_since) = (None, None);
            has_news = true;
        }
        // New entries are no progress towards the end. Otherwise a busy shard would be read for ever.
        if let Some(search) = &self.end_search
            && self.merge.is_following()
            && ctx.has_come(*self.following_since.get_or_insert(ctx.now) + ctx.view.tuning.timeout)
        {
            let lane = search.awaited(ctx);
            return Err(ctx.view.bar(lane).map_or(ReadError::EndUnknown(lane), Into::into));
        }
        let newest = self.merge.newest.clock;
        if self.is_follower() {
            has_news |= self.merge.share(ctx);
        }
        self.merge.cursors().for_each(|cursor| cursor.ask(ctx, newest));
        self.merge.admissions.ask(ctx, newest, &self.merge.remote);
        if !has_news {
            self.check_progress(ctx)?;
            self.check_barred(ctx)?;
        }
        Ok(has_news)
    }

    /// A reader that is seeking raises `start` past whatever it hears was trimmed.
    fn take_answers(&mut self, ctx: &mut OpContext, start: &mut PerOrigin<Stamp>) -> Result<bool, ReadError> {
        let Merge { local, remote, admissions, newest, .. } = &mut self.merge;
        let (here, mut has_news) = (ctx.view.origin, false);
        let mut accept = |ctx: &OpContext, cursor: &mut Cursor, node, arrived, page: Page, decoded| {
            let origin = cursor.stream.origin;
            if origin == here {
                keep_newer(newest, &page.through);
                if let Some(signature) = page.signature {
                    let record = Anchor { lane: cursor.stream.lane, position: page.through.position };
                    self.signed.raise(here, SignedCommit { record, signature });
                }
            } else if page.through.position.index > 0 {
                let controller_epoch = page.through.position.generation.controller_epoch();
                self.may_have_forked |= (1..controller_epoch).contains(&self.awaited[origin]);
                let is_short = ctx.view.deps[origin] < self.bookmark.began[origin].epoch();
                self.awaited[origin] = if is_short { controller_epoch } else { 0 };
            }
            if self.bookmark.shows_slow_clock(origin, &page.through) {
                self.started[origin] = page.through.clock;
            }
            let (before, was_in_the_way) = (cursor.watermark, cursor.is_in_the_way());
            // The way to the end of a reservation can be long, and is not the lane's silence.
            let has_more = !page.at_end;
            cursor.accept(ctx.now, node, arrived, page, decoded);
            if was_in_the_way && (cursor.watermark > before || has_more) {
                self.stalled_since = None;
            }
        };
        for cursor in local.iter_mut().chain(remote) {
            if cursor.is_subscribed() {
                let News { page, arrived, quiet_through } = cursor.take_news(ctx);
                has_news |= page.is_some() || quiet_through.is_some();
                if let Some((node, page)) = page {
                    accept(ctx, cursor, node, arrived, page, None);
                }
                if let Some((index, watermark)) = quiet_through {
                    cursor.pass_over(index, watermark);
                }
                continue;
            }
            let origin = cursor.stream.origin;
            while let Some(Answered { node, arrived, answer, decoded }) = ctx.calls.take_read(cursor.call) {
                has_news = true;
                self.witnesses.extend(self.is_seeking.then_some((cursor.stream, node)));
                match answer {
                    ReadAnswer::Page(page) => accept(ctx, cursor, node, arrived, *page, decoded),
                    // The read was sent again from an earlier place, and what is gone has been fetched already.
                    ReadAnswer::Trimmed(last) if last.clock <= cursor.watermark => cursor.ask_afresh(),
                    ReadAnswer::Trimmed(last) if self.is_seeking => {
                        start[origin] = start[origin].max(last.clock);
                        if origin == here {
                            skip_admitted(start, &last.deps);
                        } else if let Some(holes) = &mut self.holes {
                            holes.note_trim(origin, &last);
                        }
                    }
                    ReadAnswer::Trimmed(_) => return Err(trimmed(ctx, origin)),
                    // Its shards had left the lane by then.
                    ReadAnswer::Damaged { .. } if cursor.watermark >= cursor.last => {
                        (cursor.watermark, cursor.has_answered) = (Stamp::MAX, true)
                    }
                    ReadAnswer::Damaged { loss: damage, .. } => {
                        ctx.cancel_all();
                        self.resume_search =
                            Some(Box::new(ResumeSearch::new(ctx, damage, cursor.selection.clone(), None)));
                        return Ok(true);
                    }
                    ReadAnswer::RolledBack => return Err(ReadError::RolledBack),
                    ReadAnswer::Forbidden
                    | ReadAnswer::Elsewhere
                    | ReadAnswer::HeldBy(_)
                    | ReadAnswer::Delayed
                    | ReadAnswer::Queued
                    | ReadAnswer::Nearer => {
                        return Err(forbidden(ctx));
                    }
                }
            }
        }
        if !admissions.is_asking {
            return Ok(has_news);
        }
        let answered = ctx.calls.take_read(admissions.call);
        let stream = Stream { lane: admissions.lane(), origin: here };
        self.witnesses.extend(answered.as_ref().filter(|_| self.is_seeking).map(|it| (stream, it.node)));
        match answered.map(|it| it.answer) {
            None => return Ok(has_news),
            Some(ReadAnswer::Page(page)) => {
                if self.is_seeking {
                    skip_admitted(start, &page.trimmed_deps.unwrap_or_default());
                }
                keep_newer(newest, &page.through);
                admissions.accept(*page);
            }
            Some(ReadAnswer::Trimmed(_)) => return Err(trimmed(ctx, here)),
            Some(ReadAnswer::Damaged { loss: damage, .. }) => {
                let entries = self.lanes.iter().find(|(lane, _)| *lane == damage.stream.lane);
                let selection = entries.map_or(Selection::All, |(_, it)| it.clone());
                ctx.cancel_all();
                self.resume_search = Some(Box::new(ResumeSearch::new(ctx, damage, selection, None)));
            }
            Some(ReadAnswer::RolledBack) => return Err(ReadError::RolledBack),
            Some(
                ReadAnswer::Forbidden
                | ReadAnswer::Elsewhere
                | ReadAnswer::HeldBy(_)
                | ReadAnswer::Delayed
                | ReadAnswer::Queued
                | ReadAnswer::Nearer,
            ) => {
                return Err(forbidden(ctx));
            }
        }
        Ok(true)
    }

    fn begin_again(&mut self, ctx: &mut OpContext, start: PerOrigin<Stamp>) {
        ctx.cancel_all();
        self.find_cutoffs
            .iter_mut()
            .for_each(|find| *find = FindCutoffs::with_witnesses(self.witnesses.clone()));
        self.end_search.iter_mut().for_each(|search| **search = search.restarted(&self.lanes));
        let groups = self.scope.groups(ctx.view, &self.bookmark, start);
        let old = std::mem::replace(&mut self.merge, Merge::new(ctx, &groups, start));
        self.merge.succeed(&old);
    }

    /// Whether it has found its start, and has no end.
    pub fn is_follower(&self) -> bool {
        !self.has_end() && !self.is_seeking
    }

    fn has_end(&self) -> bool {
        self.merge.end.is_some() || self.end_search.is_some()
    }

    /// Even a reader that follows gives up on nodes that go on turning the client away.
    fn check_barred(&mut self, ctx: &mut OpContext) -> Result<(), ReadError> {
        let bar = ctx.view.is_turned_away_somewhere().then(|| ctx.calls.bar(ctx.mailbox, ctx.view));
        let Some(reason) = bar.flatten() else {
            self.barred_since = None;
            return Ok(());
        };
        let barred_since = *self.barred_since.get_or_insert(ctx.now);
        if ctx.has_come(barred_since + ctx.view.tuning.timeout) { Err(reason.into()) } else { Ok(()) }
    }

    /// A reader that follows waits for ever, but one with an end gives up on a lane that is stuck.
    fn check_progress(&mut self, ctx: &mut OpContext) -> Result<(), ReadError> {
        if !self.has_end() || !self.ready.is_empty() {
            return Ok(());
        }
        let stalled_since =
            ctx.calls.came_nearer(ctx.mailbox).max(*self.stalled_since.get_or_insert(ctx.now));
        if !ctx.has_come(stalled_since + ctx.view.tuning.timeout) {
            return Ok(());
        } else if let Some(reason) = ctx.calls.bar(ctx.mailbox, ctx.view) {
            return Err(reason.into());
        }
        // An operator takes this error to mean that the read has all that the region holds.
        if ctx.view.outage == Some(Outage::Stopped) && self.merge.cursors().all(|it| it.first_end.is_some()) {
            return Err(Outage::Stopped.into());
        }
        if let Some(search) = &self.end_search {
            return Err(ReadError::EndUnknown(search.awaited(ctx)));
        }
        let stuck = self.merge.cursors().find(|cursor| cursor.is_in_the_way() || !cursor.has_answered);
        let lane = stuck.map(|cursor| cursor.stream.lane);
        Err(ReadError::Unavailable(lane.unwrap_or(self.merge.admissions.lane())))
    }
}
