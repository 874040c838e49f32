//! Commits a member's place, with a result if there is one, and finds out what became of the commit.

use std::task::{Poll, Waker};

use sennit_wire::{Bookmark, ShardSet, Stamp, Time};

use super::commit_header::Commit;
use super::log::{COMMIT_HEADER, MemberId};
use super::places::StartId;
use super::{AppendState, Delivered, MemberCore, MemberState, PLAN_TAG, poll_append};
use crate::machine::{ClientCore, Conditions, Destination, Destinations};
use crate::metadata::{choose_destinations, list_named_keys};
use crate::{AppendError, AsEntry, BadEntry, GroupError, RichEntry};

#[derive(Default, PartialEq)]
pub(super) struct CommitResult {
    shards: Destinations,
    /// What goes before its payload.
    named_keys: Vec<u8>,
    entry: RichEntry<Vec<u8>>,
    mistake: Option<BadEntry>,
}

pub(super) struct PendingCommit {
    shards: Vec<Destination>,
    payload: Vec<u8>,
    place: Bookmark,
    generation: u64,
    start: StartId,
    append: AppendState,
}

impl MemberCore {
    /// Begins to store the place after every entry that was handed out. With a result, the same atomic append puts
    /// that on `sets`. [`Self::poll_commit`] gives the outcome.
    pub fn begin_commit(
        &mut self,
        client: &mut ClientCore,
        result: Option<(Vec<ShardSet>, &impl AsEntry)>,
    ) -> Result<(), GroupError> {
        let result = result.map(|(sets, entry)| CommitResult::new(client, sets, entry));
        if self.has_untaken_commit() {
            // The caller stopped waiting for the last one, and has had no entry since. That outcome is no answer for
            // another result.
            let is_repeat = result.is_none() || result == self.result;
            return if is_repeat { Ok(()) } else { Err(GroupError::NothingToCommit) };
        }
        self.check_last_outcome_is_known()?;
        self.check_alive()?;
        match &mut self.work {
            Delivered::Lost { why, is_reported } => {
                *is_reported = true;
                return Err(why.clone());
            }
            Delivered::None if result.is_some() => return Err(GroupError::NothingToCommit),
            Delivered::None => self.committed = Some(Ok(None)),
            Delivered::Uncommitted(_) => {
                match result.as_ref().and_then(|it| it.mistake).map_or(Ok(()), Err) {
                    Ok(()) => {
                        self.commit =
                            Some(self.prepare_commit(result.as_ref().unwrap_or(&CommitResult::default())))
                    }
                    Err(mistake) => self.fail_commit(client, AppendError::from(mistake).into()),
                }
            }
        }
        self.result = result;
        Ok(())
    }

    /// Whether a commit has begun whose outcome no caller has taken.
    pub fn has_untaken_commit(&self) -> bool {
        self.commit.is_some() || self.committed.is_some()
    }

    /// Until the next entry, a commit is a repeat of the last. No other error may then hide that it may be stored.
    pub fn check_last_outcome_is_known(&self) -> Result<(), GroupError> {
        match &self.work {
            Delivered::Lost { why: why @ GroupError::Append(AppendError::Unknown(_)), .. } => {
                Err(why.clone())
            }
            _ => Ok(()),
        }
    }

    fn prepare_commit(&self, result: &CommitResult) -> PendingCommit {
        let reached = self.input.as_ref().and_then(|input| input.reader.bookmark());
        let place = reached.unwrap_or_else(|| self.own_part_of(self.reached().places()));
        PendingCommit {
            shards: [&[self.log_shard.into()], &result.shards[..]].concat(),
            payload: self.encode_commit(place.clone(), result),
            place,
            generation: self.log.generation,
            start: self.stored_row().start(),
            append: AppendState::Unsent,
        }
    }

    /// The payload of a commit. The member may have begun from a place for each shard, and leaves out those that are
    /// stored already. The header does not count against the result's limits, since the application cannot shorten it.
    pub(super) fn encode_commit(&self, mut place: Bookmark, result: &CommitResult) -> Vec<u8> {
        place.ahead.0.retain(|part| !self.stored().covers(part));
        let commit = Commit {
            member: self.id,
            generation: self.log.generation,
            start: Some(self.stored_row().start()),
            heeds_keys: true,
            place,
        };
        let entry = result.entry.clone().with_header(COMMIT_HEADER, &commit.format(self.log_shard));
        [&result.named_keys[..], &entry.encode()].concat()
    }

    /// The stamp of the commit that was begun, or None if there was nothing to store.
    pub fn poll_commit(
        &mut self,
        client: &mut ClientCore,
        now: Time,
        waker: &Waker,
    ) -> Poll<Result<Option<Stamp>, GroupError>> {
        self.used_at = now;
        self.advance(client, now, waker);
        let Some(outcome) = self.committed.take() else { return Poll::Pending };
        self.result = None;
        Poll::Ready(outcome)
    }

    pub(super) fn drive_commit(&mut self, client: &mut ClientCore, now: Time, waker: &Waker) {
        while let Some(mut commit) = self.commit.take() {
            if let (MemberState::Ended(error), AppendState::Unsent | AppendState::Behind(_)) =
                (&self.state, &commit.append)
            {
                return self.committed = Some(Err(error.clone()));
            }
            commit.append = match commit.append {
                AppendState::Behind(plan) if self.log.has_read(plan) => AppendState::Unsent,
                AppendState::Unsent | AppendState::Behind(_)
                    if matches!(self.work, Delivered::Lost { .. }) =>
                {
                    return self.fail_commit(client, GroupError::Replaced);
                }
                AppendState::Unsent => {
                    let (shards, payload) = (&commit.shards, &commit.payload);
                    // G7. Another region fences this member by waiting for its lease to end. It may be one that was added
                    // while the member was paused.
                    let conditions = Conditions::new().guard_on(self.log_shard, PLAN_TAG);
                    let conditions = conditions.unless_changed(&self.log.bookmark()).leased();
                    match client.submit_if(now, &self.session, shards, payload, &conditions) {
                        Ok(pending) => AppendState::Sent(pending),
                        Err(full) => {
                            client.wake_on_room(full, waker);
                            return self.commit = Some(commit);
                        }
                    }
                }
                AppendState::Sent(ref mut pending) => match poll_append(pending, waker) {
                    Poll::Pending => return self.commit = Some(commit),
                    Poll::Ready(Ok(stamp)) => {
                        if let Some(state) = &mut self.log.state
                            && commit.generation == self.log.generation
                        {
                            state.apply_commit(self.here, commit.start, &commit.place);
                            state.progress.note_commit(stamp, state.terms.claim.home);
                        }
                        self.needs_review |= self.surplus_since.take().is_some();
                        return (self.work, self.committed) = (Delivered::None, Some(Ok(Some(stamp))));
                    }
                    Poll::Ready(Err(error)) => match error.conflict() {
                        Some(plan) => AppendState::Behind(plan),
                        None => return self.fail_commit(client, error.into()),
                    },
                },
                AppendState::Behind(_) => return self.commit = Some(commit),
            };
            self.commit = Some(commit);
        }
    }

    fn fail_commit(&mut self, client: &mut ClientCore, error: GroupError) {
        self.lose_work(client);
        let mut why = GroupError::Replaced;
        if matches!(error, GroupError::Append(AppendError::Unknown(_))) {
            // G3.
            self.heard_at.remove(&self.id);
            self.former_ids.push(self.id);
            (self.id, self.shards) = (MemberId(client.view.random.u64(..)), Vec::new());
            // A repeat must not be told that nothing was stored.
            why = error.clone();
        }
        (self.work, self.committed) = (Delivered::Lost { why, is_reported: true }, Some(Err(error)));
    }
}

impl CommitResult {
    fn new(client: &ClientCore, sets: Vec<ShardSet>, entry: &impl AsEntry) -> Self {
        let named_keys = list_named_keys(&sets, entry.routing_key());
        let (copy, shards) = (RichEntry::copy_of(entry), choose_destinations(sets, entry));
        let misplaced = entry.routing_key().and_then(|key| client.check_key(&shards, key).err());
        let mistake = copy.as_ref().err().copied().or(misplaced);
        Self { shards, named_keys, entry: copy.unwrap_or_default(), mistake }
    }
}
