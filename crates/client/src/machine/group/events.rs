//! Follows the group's log, and applies each of its records to the member.

use std::task::{Poll, Waker};

use sennit_wire::Time;

use super::home::{Claim, Home};
use super::log::{GroupEvent, GroupState, MAX_MEMBERS, MemberId, RECORDS_PER_POLL};
use super::{Delivered, HEARTBEAT_INTERVAL, Input, MemberCore, SESSION_TIMEOUT};
use crate::GroupError;
use crate::machine::{ClientCore, Start};

impl MemberCore {
    pub(super) fn read_log(
        &mut self,
        client: &mut ClientCore,
        now: Time,
        waker: &Waker,
    ) -> Result<(), GroupError> {
        for _ in 0..RECORDS_PER_POLL {
            match client.in_background(|client| self.log.poll_event(client, now, waker)) {
                Poll::Pending => return Ok(()),
                Poll::Ready(Err(error)) if error.is_retryable() && self.keeps_trying() => {
                    client.ctx(self.mailbox, now).wake_at(now + HEARTBEAT_INTERVAL);
                    return Ok(());
                }
                Poll::Ready(event) => self.handle_event(client, now, event?)?,
            }
        }
        waker.wake_by_ref();
        Ok(())
    }

    fn handle_event(
        &mut self,
        client: &mut ClientCore,
        now: Time,
        event: GroupEvent,
    ) -> Result<(), GroupError> {
        self.records_since_plan += 1;
        let is_led = self.has_other_leader();
        self.needs_review |= self.is_log_long() && !is_led;
        if !matches!(event, GroupEvent::Heartbeat(_) | GroupEvent::Wish(..) | GroupEvent::Planned(_)) {
            self.note_news(now);
        }
        match event {
            GroupEvent::Heartbeat(id)
                if self.heard_at.len() >= MAX_MEMBERS && !self.heard_at.contains_key(&id) => {}
            GroupEvent::Heartbeat(id) => {
                let is_new = self.heard_at.insert(id, now).is_none();
                self.needs_review |= is_new && !is_led;
            }
            GroupEvent::Wish(id, wish) => {
                if let Some(at) = self.heard_at.get_mut(&id) {
                    *at = now;
                    self.leadership.wishes.insert(id, wish);
                    self.needs_review |= !is_led;
                }
            }
            GroupEvent::Planned(author) => {
                self.heard_at.entry(author).and_modify(|at| *at = now);
                self.has_planned |= author == self.id;
                self.is_start_unplanned = false;
                self.leadership.owes_digest |= author == self.id && self.is_large();
                self.options.requires_start &=
                    !self.has_planned || self.claim().is_some_and(Claim::may_drop_starts);
                let had = self.shards.len();
                self.handle_plan(client, now)?;
                // Another member takes only some of its shards if it knows of a count that this one does not.
                if author != self.id && (1..had).contains(&self.shards.len()) {
                    self.topics.look_up_all(client, now);
                }
            }
            GroupEvent::Reset => {
                self.lose_work(client);
                (self.skipped_to, self.known_claim, self.is_newcomer) = (None, None, true);
                self.known_start = None;
                self.handle_plan(client, now)?;
            }
            GroupEvent::Deleted => return Err(GroupError::Deleted),
            GroupEvent::Remote { region, is_commit, is_plan } => {
                // Its plan may have changed the topics.
                self.checked_state()?;
                self.follow_start(client);
                if self.claim() != self.known_claim {
                    self.handle_plan(client, now)?;
                }
                if is_plan && self.other_home().is_some() {
                    self.planned_at = now;
                }
                if self.other_home() == Some(region) {
                    self.home_heard_at = now;
                } else if is_commit && self.claim().is_some_and(|it| it.home == Home::Region(self.here)) {
                    // A former home has done work that this member must not repeat.
                    self.lose_work(client);
                }
            }
            GroupEvent::Other => {}
        }
        Ok(())
    }

    pub(super) fn handle_plan(&mut self, client: &mut ClientCore, now: Time) -> Result<(), GroupError> {
        (self.planned_at, self.records_since_plan, self.needs_review) = (now, 0, true);
        self.leadership.handle_plan();
        self.has_whole_classes = false;
        if self.claim() != self.known_claim {
            self.known_claim = self.claim();
            self.note_news(now);
            self.end_round_trip(client);
        }
        self.follow_start(client);
        let Some(state) = self.checked_state()? else { return Ok(()) };
        let members: Vec<_> = state.owners.keys().copied().collect();
        let shards = state.owners.get(&self.id).cloned().unwrap_or_default();
        let owners = state.owners.clone();
        if owners != self.known_owners {
            self.note_news(now);
        }
        let former = std::mem::replace(&mut self.known_owners, owners);
        self.has_joined |= members.contains(&self.id);
        self.former_ids.retain(|id| members.contains(id));
        // The group has its places, so a bookmark is of no more use, and it can take megabytes.
        if matches!(self.options.start, Start::Bookmark(_)) {
            self.options.start = Start::Beginning;
        }
        // A member that the plan leaves out has left or was taken for dead. If it is alive, it will be heard again.
        // In a large group, one that was in no plan is waiting for the leader.
        let is_large = self.is_large();
        let is_waiting =
            |id: &MemberId, at: Time| is_large && !former.contains_key(id) && now - at < SESSION_TIMEOUT;
        self.heard_at
            .retain(|id, at| *id == self.id || members.binary_search(id).is_ok() || is_waiting(id, *at));
        members.into_iter().for_each(|id| _ = self.heard_at.entry(id).or_insert(now));
        if shards == self.shards {
            return Ok(());
        }
        tracing::debug!(member = %self.id, topics = self.topics.names(), shards = shards.len(), "a group's plan changed its shards");
        if !self.shards.iter().all(|shard| shards.binary_search(shard).is_ok()) {
            self.lose_work(client);
        } else if let Some(Input { reader, .. }) = self.input.take() {
            if let (Delivered::Uncommitted(reached), Some(place)) = (&mut self.work, reader.bookmark()) {
                *reached = Some(Box::new(place));
            }
            reader.close(client);
        }
        let has_gained = shards.iter().any(|shard| self.shards.binary_search(shard).is_err());
        self.leadership.wants_places |= has_gained && !self.log.has_all_places();
        (self.shards, self.trimmed_at) = (shards, None);
        Ok(())
    }

    /// Goes back if another region turns out to have started the group earlier, since its work vouches for nothing before its
    /// own start. A plan is then due, from which every region can tell the start that its next commits name.
    pub(super) fn follow_start(&mut self, client: &mut ClientCore) {
        let start = self.log.state.as_ref().map(|state| state.progress.row().start());
        if self.known_start.is_some() && self.known_start != start {
            self.lose_work(client);
            (self.skipped_to, self.has_whole_classes, self.is_start_unplanned) = (None, false, true);
        }
        self.known_start = start;
    }

    pub(super) fn checked_state(&self) -> Result<Option<&GroupState>, GroupError> {
        self.log.state.iter().try_for_each(|state| state.check_topics(&self.topics))?;
        match &self.log.state {
            Some(state) if self.options.order.is_some_and(|order| order != state.terms.order) => {
                Err(GroupError::OtherOrder(state.terms.order))
            }
            Some(_) if self.options.requires_start && (!self.has_planned || self.other_home().is_some()) => {
                Err(GroupError::Exists)
            }
            state => Ok(state.as_ref()),
        }
    }
}
