//! Hands a member's entries to its application, from the shards that it owns.

use std::task::{Poll, Waker, ready};

use sennit_wire::{EpochVector, ShardSet, Time};

use super::lazy_reader::LazyReader;
use super::log::MemberId;
use super::places::key_shards;
use super::{Delivered, Input, MemberCore, SESSION_TIMEOUT};
use crate::machine::{ClientCore, Entry, Start, Until};
use crate::{GroupError, ReadError, TopicError};

impl MemberCore {
    /// Up to `limit` entries, and at least one. None is the end, which comes only with [`Until::End`].
    pub fn poll_entries(
        &mut self,
        client: &mut ClientCore,
        now: Time,
        waker: &Waker,
        limit: usize,
    ) -> Poll<Result<Option<Vec<Entry>>, GroupError>> {
        self.used_at = now;
        // An application that reads on and never commits must not keep other members idle for ever. The plan that gives
        // shards away must be written at once, or it would have new work by then.
        if self.surplus_since.is_some_and(|since| now - since >= SESSION_TIMEOUT)
            && self.commit.is_none()
            && self.write.is_none()
        {
            self.lose_work(client);
        }
        // G5. An application that reads on after any of its client's calls has failed may have dropped its work.
        if self.has_missed_a_failure(client) {
            self.abandon_work(client);
        }
        self.advance(client, now, waker);
        self.check_alive()?;
        if self.commit.is_some()
            || self.write.as_ref().is_some_and(|write| write.is_giving)
            || self.is_offering(now)
        {
            return Poll::Pending;
        } else if let Some(Err(error)) = self.committed.take() {
            // Nobody waited for this commit.
            return Poll::Ready(Err(error));
        } else if let Delivered::Lost { why, is_reported: is_reported @ false } = &mut self.work {
            *is_reported = true;
            return Poll::Ready(Err(why.clone()));
        }
        let entries = ready!(self.poll_input(client, now, waker, limit))?;
        if entries.is_empty() {
            ready!(self.poll_end(client, now))?;
            self.input.iter_mut().for_each(|input| input.has_ended = true);
            return Poll::Ready(Ok(None));
        } else if !matches!(self.work, Delivered::Uncommitted(_)) {
            self.work = Delivered::Uncommitted(None);
        }
        self.failures_seen = client.view.passing_failures;
        Poll::Ready(Ok(Some(entries)))
    }

    /// Whether a call of its client has failed, for a reason that passes, since it last handed out an entry.
    pub fn has_missed_a_failure(&self, client: &ClientCore) -> bool {
        self.failures_seen != client.view.passing_failures
    }

    /// Gives no entries at the input's end, or if it owns no shard.
    fn poll_input(
        &mut self,
        client: &mut ClientCore,
        now: Time,
        waker: &Waker,
        limit: usize,
    ) -> Poll<Result<Vec<Entry>, GroupError>> {
        let mut entries = Vec::new();
        if self.shards.is_empty() {
            return Poll::Ready(Ok(entries));
        }
        if self.input.is_none() {
            // G2.
            if self.leadership.wants_places || self.trimmed_at.is_some_and(|at| self.echoed_at <= at) {
                return Poll::Pending;
            }
            let (shards, start) = (self.shards.iter().map(|shard| ShardSet::One(*shard)), self.reached());
            let own = self.own_part_of(start.places());
            let (began, bookmark) = (Some(own.lowest_place()), Start::Bookmark(own));
            let reader = LazyReader::new(&self.session, shards.collect(), bookmark, self.options.until);
            self.input = Some(Input { reader, start, admitted: None, began, has_ended: false });
        }
        let error = loop {
            let input = self.input.as_mut().expect("it was just opened");
            if !input.reader.has_output(now) {
                input.admitted = None;
            }
            let fetched = input.reader.poll_output(client, now, waker).map_ok(drop);
            // Classes part only once every shard's place has passed a raise, even a shard that has no entries.
            if !matches!(self.work, Delivered::Uncommitted(_))
                && let Some(place) = input.reader.take_place_after_raise()
            {
                self.skipped_to = Some(place);
            }
            let fetched = ready!(fetched);
            if fetched.is_ok() {
                let admitted = *input.admitted.get_or_insert(client.view.deps);
                if let Err(error) = ready!(self.poll_whole_keys(client, now, waker, &admitted)) {
                    break error.into();
                }
            }
            let Input { reader, start, began, .. } = self.input.as_mut().expect("it is still open");
            let skips = &self.log.state.as_ref().expect("an owner has read a plan").notes.skips;
            let is_mine = |entry: &Entry| {
                let home = start.unread_home(entry, &key_shards(entry, self.topics.topics()));
                !skips.contains_key(&entry.stamp)
                    && home.is_some_and(|it| self.shards.binary_search(&it).is_ok())
            };
            match fetched.and_then(|()| reader.take_up_to(limit, &mut entries)) {
                Ok(()) => {
                    self.trimmed_at = None;
                    if entries.is_empty() {
                        return Poll::Ready(Ok(entries));
                    }
                    entries.retain(is_mine);
                    if let Some(first) = entries.first_mut() {
                        began.take().inspect(|began| first.mark_unless_after(*began, &self.given));
                        if std::mem::take(&mut self.is_newcomer) {
                            first.set_starts_anew(true);
                        }
                        for entry in &entries {
                            self.given[entry.origin()] = self.given[entry.origin()].max(entry.stamp);
                        }
                        return Poll::Ready(Ok(entries));
                    } else if !matches!(self.work, Delivered::Uncommitted(_)) {
                        self.skipped_to = reader.bookmark();
                    }
                }
                Err(error) if error.is_retryable() && self.options.until == Until::Forever => {}
                // A member that was paused may have yet to read that its successor committed those entries.
                Err(ReadError::Trimmed { .. }) if self.trimmed_at.is_none() => {
                    self.trimmed_at = Some(now);
                    self.lose_work(client);
                    return Poll::Pending;
                }
                Err(error) => break GroupError::from(error),
            }
        };
        if error.is_retryable() {
            self.rewind(client);
        } else {
            self.end(client, error.clone());
        }
        Poll::Ready(Err(error))
    }

    /// G6. Waits until it owns every shard that can share a key with one of its own, going by all that was `admitted`.
    fn poll_whole_keys(
        &mut self,
        client: &mut ClientCore,
        now: Time,
        waker: &Waker,
        admitted: &EpochVector,
    ) -> Poll<Result<(), TopicError>> {
        match ready!(self.topics.poll_current(client, now, waker, admitted)) {
            Err(_) if self.options.until == Until::Forever => return Poll::Pending,
            outcome => outcome?,
        }
        let look = || {
            self.topics
                .are_whole_classes(&self.shards, self.topics.stride(self.stored(), client.view.origins))
        };
        self.has_whole_classes = self.has_whole_classes || look();
        if self.has_whole_classes { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// A member with an end waits to hear from the other shards' owners. In an outage it gives up, as a reader with an end does.
    fn poll_end(&mut self, client: &mut ClientCore, now: Time) -> Poll<Result<(), GroupError>> {
        if self.is_all_attended() {
            return Poll::Ready(Ok(()));
        }
        let since = self.unheard_since.filter(|_| self.options.until == Until::End);
        let deadline = since.map(|since| since + client.view.tuning.timeout);
        if !deadline.is_some_and(|deadline| client.ctx(self.mailbox, now).has_come(deadline)) {
            return Poll::Pending;
        }
        self.unheard_since = Some(now);
        self.rewind(client);
        Poll::Ready(Err(GroupError::TimedOut))
    }

    fn is_all_attended(&self) -> bool {
        let owners = || self.log.state.iter().flat_map(|state| &state.owners);
        let is_heard = |id: &MemberId| self.heard_at.get(id).is_some_and(|at| *at > self.joined_at);
        let is_alive = |id: &MemberId| *id == self.id || is_heard(id) && !self.former_ids.contains(id);
        if self.other_home().is_some() {
            let is_attended = self.log.state.as_ref().is_some_and(|state| state.is_attended);
            return self.options.until == Until::End && is_attended && self.home_heard_at > self.joined_at;
        }
        self.options.until == Until::End
            && owners().filter(|(id, _)| is_alive(id)).map(|(_, shards)| shards.len()).sum::<usize>()
                >= self.topics.shard_count()
    }

    /// Forgets what was handed out since the last commit, so that it comes again. After the end, it reads on to the present end.
    pub fn rewind(&mut self, client: &mut ClientCore) {
        self.abandon_work(client);
        if self.commit.is_none() && self.input.as_ref().is_some_and(|input| input.has_ended) {
            self.lose_work(client);
        }
        if let (Delivered::Lost { is_reported, .. }, None) = (&mut self.work, &self.commit) {
            *is_reported = true;
        }
    }

    /// Like [`Self::rewind`], for an application that may not know. Its next call fails with [`GroupError::Replaced`].
    ///
    /// Without uncommitted work the input is at the stored place already, and may be slow to open again.
    pub fn abandon_work(&mut self, client: &mut ClientCore) {
        if self.commit.is_none() && matches!(self.work, Delivered::Uncommitted(_)) {
            self.lose_work(client);
        }
    }

    /// Goes back to the stored place.
    pub(super) fn lose_work(&mut self, client: &mut ClientCore) {
        self.input.take().inspect(|input| input.reader.close(client));
        if matches!(self.work, Delivered::Uncommitted(_)) {
            self.work = Delivered::Lost { why: GroupError::Replaced, is_reported: false };
        }
        (self.surplus_since, self.needs_review) = (None, true);
    }
}
