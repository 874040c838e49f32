//! Writes a member's heartbeats and plans, one at a time.

use std::task::{Poll, Waker, ready};

use sennit_wire::{Bookmark, Shard, Time};

use super::assign::assign_classes;
use super::commit::CommitResult;
use super::home::Claim;
use super::lazy_reader::LazyReader;
use super::log::{Assignment, GroupRecord, GroupState, Host, MAX_MEMBERS, MemberId, Owners, Wish};
use super::places::Places;
use super::progress::Progress;
use super::takeover::RoundTrip;
use super::terms::{GroupOrder, Terms};
use super::{
    AppendState, Delivered, HEARTBEAT_INTERVAL, MemberCore, MemberState, PLAN_INTERVAL,
    PLAN_INTERVAL_RECORDS, PLAN_INTERVAL_RECORDS_EACH, PendingWrite, SESSION_TIMEOUT, STANDBY_PLAN_INTERVAL,
    encode_record, poll_append,
};
use crate::machine::{ClientCore, Conditions, Until};
use crate::{AppendError, GroupError, Topic};

impl MemberCore {
    pub(super) fn finish_write(&mut self, waker: &Waker) -> Result<(), GroupError> {
        let keeps_trying = self.keeps_trying();
        let Some(write) = &mut self.write else { return Ok(()) };
        if let AppendState::Sent(pending) = &mut write.append {
            let Poll::Ready(outcome) = poll_append(pending, waker) else { return Ok(()) };
            // A stale guard may name no entry, and only the next heartbeat then takes the reader past it.
            let refusal = outcome.as_ref().err().and_then(AppendError::refusal);
            let is_stale = matches!(refusal, Some(sennit_wire::Refusal::StaleGuard(_)));
            write.append = match outcome.or_else(|error| error.conflict().ok_or(GroupError::from(error))) {
                Ok(_) if is_stale => AppendState::Unsent,
                Ok(stamp) => AppendState::Behind(stamp),
                Err(error) if error.is_retryable() && keeps_trying => AppendState::Unsent,
                Err(error) => return Err(error),
            };
        }
        let write = self.write.as_ref().expect("it is still there");
        match write.append {
            AppendState::Behind(stamp) if !self.log.has_read(stamp) => return Ok(()),
            AppendState::Behind(stamp) if !write.is_plan => {
                self.unheard_since = None;
                self.round_trip.iter_mut().for_each(|trip| trip.handle_echo(stamp));
                // While the group is being created, a rival with a later start may still win.
                self.has_joined |=
                    self.claim().is_some_and(|it| !it.lets_work(self.here) && !it.may_drop_starts());
                (self.echoed_at, self.needs_review) = (self.heartbeat_at, true)
            }
            AppendState::Behind(_) => {
                self.unheard_since = None;
                (self.needs_review, self.must_announce) = (true, !self.has_planned && !self.has_announced)
            }
            // A plan that failed is tried again after the next heartbeat, and not at once.
            _ => self.needs_review = false,
        }
        self.write = None;
        Ok(())
    }

    pub(super) fn begin_write(
        &mut self,
        client: &mut ClientCore,
        now: Time,
        waker: &Waker,
    ) -> Result<(), GroupError> {
        let is_leaving = matches!(self.state, MemberState::Leaving);
        let is_idle = !is_leaving && now - self.used_at >= self.options.max_idle;
        let is_due = self.is_heartbeat_due(client, now);
        if is_idle {
            return Ok(());
        }
        // It leaves once its commit has ended, for which a heartbeat may have to renew its lease.
        let wants_plan = if is_leaving {
            self.commit.is_none() && (self.needs_review || !self.is_large())
        } else {
            self.needs_review && !self.must_announce
        };
        let plan = if wants_plan { self.review(client, now, waker)? } else { None };
        let is_plan = plan.is_some();
        let is_giving = plan.as_ref().is_some_and(|plan| plan.takes_from(self.id, &self.shards));
        let is_waiting = self.log.state.as_ref().is_some_and(|state| state.owners.contains_key(&self.id))
            && self.is_large()
            || self.leadership.wants_places;
        let has_news = matches!(self.leadership.wish, Some((_, None))) || self.must_announce;
        let (payload, conditions) = match plan {
            Some(plan) => {
                let (record, conditions) = plan.into_append(self.claim())?;
                (encode_record(record), conditions)
            }
            None if is_leaving && wants_plan && !is_waiting => return Err(GroupError::Left),
            None if is_due || has_news => {
                (self.heartbeat_at, self.must_announce, self.has_announced) = (now, false, true);
                self.topics.allow_lookups();
                (self.encode_heartbeat(now), Conditions::new())
            }
            None => return Ok(()),
        };
        self.unheard_since.get_or_insert(now);
        match client.submit_if(now, &self.session, &[self.log_shard], &payload, &conditions) {
            Ok(mut pending) => {
                if poll_append(&mut pending, waker).is_ready() {
                    waker.wake_by_ref();
                }
                if !is_plan {
                    self.round_trip.iter_mut().for_each(RoundTrip::handle_sent);
                }
                self.write = Some(PendingWrite { is_plan, is_giving, append: AppendState::Sent(pending) });
            }
            Err(full) => {
                self.needs_review = true;
                client.wake_on_room(full, waker);
            }
        }
        Ok(())
    }

    /// While its region may not work and hears no plans, retention there would take the last. And the home may lack
    /// places that only this region still has.
    fn must_keep_places(&self, now: Time) -> bool {
        self.claim().is_some_and(|claim| !claim.lets_work(self.here))
            && (now - self.planned_at >= STANDBY_PLAN_INTERVAL
                || self.log.can_fill_gap
                || self.has_found_old_plan(now))
    }

    /// Every member may leave before its own wait is over. But a repeated plan would put off the takeover of a group
    /// with no members, so that is tried first.
    fn has_found_old_plan(&self, now: Time) -> bool {
        let is_home_away = matches!(self.round_trip, Some(RoundTrip::Paused(_, until)) if now < until);
        self.log.plan_age() >= STANDBY_PLAN_INTERVAL
            && (is_home_away || self.log.state.as_ref().is_some_and(|state| state.is_attended))
    }

    /// A member that stands by for another region is in no plan, so it sends only those that it needs to read back.
    fn is_heartbeat_due(&mut self, client: &mut ClientCore, now: Time) -> bool {
        let is_elsewhere = self.other_home().is_some();
        let is_quiet = is_elsewhere
            && !self.round_trip.as_ref().is_some_and(RoundTrip::awaits_echo)
            && !self.must_keep_places(now);
        if is_quiet && now >= self.heartbeat_at + HEARTBEAT_INTERVAL {
            self.heartbeat_at = now;
        }
        client.ctx(self.mailbox, now).has_come(self.heartbeat_at + HEARTBEAT_INTERVAL)
            || is_elsewhere && !self.has_joined && !self.claim().is_some_and(Claim::may_drop_starts)
            || self.round_trip.as_ref().is_some_and(RoundTrip::wants_heartbeat)
    }

    /// It is a commit while `skipped_to` has yet to be stored. That needs no guard: whoever owns the shards by then
    /// would skip the same entries.
    fn encode_heartbeat(&mut self, now: Time) -> Vec<u8> {
        if let Some((wish, sent @ None)) = &mut self.leadership.wish {
            *sent = Some(now);
            return encode_record(GroupRecord::Wish(self.id, *wish));
        }
        let is_stored = |place: &Bookmark| place.parts().iter().all(|part| self.stored().covers(part));
        match self.skipped_to.clone().filter(|place| !is_stored(place) && self.other_home().is_none()) {
            Some(place) => self.encode_commit(place, &CommitResult::default()),
            None => {
                self.skipped_to = None;
                let is_known = self.log.state.iter().any(|state| state.notes.hosts.contains_key(&self.id));
                encode_record(match self.host().filter(|_| !is_known) {
                    Some(host) => GroupRecord::Hello(self.id, host),
                    None => GroupRecord::Heartbeat(self.id),
                })
            }
        }
    }

    fn host(&self) -> Option<Host> {
        self.options.host.as_deref().map(Host::new)
    }

    /// The plan that this member should write now, if any.
    fn review(
        &mut self,
        client: &mut ClientCore,
        now: Time,
        waker: &Waker,
    ) -> Result<Option<Assignment>, GroupError> {
        let is_leaving = matches!(self.state, MemberState::Leaving);
        let mut state = match self.checked_state()? {
            Some(state) => state.clone(),
            None if is_leaving => return Ok(None),
            None => {
                let Poll::Ready(start) = self.poll_start(client, now, waker)? else { return Ok(None) };
                let progress =
                    Progress::new(self.here, self.topics.topics().map(Topic::id).collect(), &start);
                let start = progress.row().places().bookmark();
                let claim = if client.view.origins > 1 { Claim::proposed } else { Claim::first }(self.here);
                let terms = Terms::new(self.options.order.unwrap_or_default(), claim, start);
                GroupState::new(self.topics.names(), progress, terms)
            }
        };
        if !self.has_joined && self.options.start.is_oldest() && state.progress.may_set_floor() {
            let Poll::Ready(oldest) = self.poll_start(client, now, waker)? else { return Ok(None) };
            state.progress.set_floor(Places::new(self.topics.topics().map(Topic::id).collect(), &oldest));
        }
        self.needs_review = false;
        let unchanged = (!is_leaving && self.must_keep_places(now)).then_some(state.terms.claim);
        let Some(claim) = self.next_claim(state.terms.claim, is_leaving).or(unchanged) else {
            return Ok(None);
        };
        if !claim.lets_work(self.here) {
            self.leadership.wants_places |= !self.log.has_all_places();
            return Ok(self
                .log
                .has_all_places()
                .then(|| self.log.plan(self.id, state, claim, &Owners::new())));
        }
        let (owners, wishes) = (std::mem::take(&mut state.owners), &self.leadership.wishes);
        let others = self.heard_at.iter().filter(|(id, at)| {
            **id != self.id && self.echoed_at - **at < SESSION_TIMEOUT && wishes.get(id) != Some(&Wish::Leave)
        });
        let live: Vec<_> = others.map(|(id, _)| *id).chain((!is_leaving).then_some(self.id)).collect();
        if live.len() > MAX_MEMBERS {
            return Ok(None);
        }
        let shards = self.topics.shards(owners.values().flatten().copied());
        let stride = if state.terms.order == GroupOrder::Causal {
            1
        } else {
            self.topics.stride(state.places(), client.view.origins)
        };
        let silent_leader = self.silent_leader(now);
        let is_late = |id: &&MemberId| {
            **id != self.id
                && (self.echoed_at - self.heard_at[id] >= 2 * HEARTBEAT_INTERVAL
                    || silent_leader == Some(**id))
        };
        let late = Vec::from_iter(live.iter().filter(is_late).copied());
        let share = |givers: &[MemberId]| assign_classes(&owners, &live, &late, &shards, stride, givers);
        let (given, kept) = (share(&[self.id]), share(&[]));
        let has_surplus = given != kept;
        let is_held_up =
            has_surplus && (self.commit.is_some() || matches!(self.work, Delivered::Uncommitted(_)));
        self.surplus_since = is_held_up.then(|| self.surplus_since.unwrap_or(now));
        let offers =
            wishes.iter().filter(|(id, wish)| **wish == Wish::Give && **id != self.id).map(|(id, _)| *id);
        let next = match &Vec::from_iter(offers.chain((!is_held_up).then_some(self.id)))[..] {
            [] => kept,
            [only] if *only == self.id => given,
            givers => share(givers),
        };
        let is_due =
            (now - self.planned_at >= PLAN_INTERVAL || self.is_log_long() || self.is_start_unplanned)
                && owners.keys().next() == Some(&self.id);
        let is_wanted = if is_leaving { owners.contains_key(&self.id) } else { next != owners || is_due };
        let wish =
            if is_leaving { Some(Wish::Leave) } else { (has_surplus && !is_held_up).then_some(Wish::Give) };
        if !is_wanted {
            self.leadership.handle_nothing_wanted();
            return Ok(None);
        }
        let has_turn = self.takes_turn_to_plan(now, wish);
        if !has_turn {
            self.must_announce = !self.has_announced;
            return Ok(None);
        }
        state.notes.hosts.extend(self.host().map(|host| (self.id, host)));
        if let Some(place) = &self.skipped_to {
            state.apply_commit(self.here, self.stored_row().start(), place);
        }
        Ok(Some(self.log.plan(self.id, state, claim, &next)))
    }

    /// Turns the options' start into a bookmark.
    fn poll_start(
        &mut self,
        client: &mut ClientCore,
        now: Time,
        waker: &Waker,
    ) -> Poll<Result<Bookmark, GroupError>> {
        let Self { session, topics, options, .. } = self;
        let open = || LazyReader::new(session, topics.sets(), options.start.clone(), Until::End);
        let start = ready!(self.start_search.get_or_insert_with(open).poll_start(client, now, waker));
        self.start_search.take().inspect(|search| search.close(client));
        Poll::Ready(Ok(start?))
    }

    pub(super) fn is_log_long(&self) -> bool {
        self.records_since_plan
            >= PLAN_INTERVAL_RECORDS.max(PLAN_INTERVAL_RECORDS_EACH * self.heard_at.len() as u64)
    }
}

impl Assignment {
    fn takes_from(&self, member: MemberId, shards: &[Shard]) -> bool {
        let kept = self.owners.iter().find(|(id, _)| *id == member).map_or(&[][..], |(_, ranges)| ranges);
        !shards.iter().all(|shard| sennit_wire::has_shard(kept, *shard))
    }
}
