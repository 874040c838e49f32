//! A large group has a **leader**: its live member with the lowest id. Otherwise its work grows as the square of its size,
//! since all members race to write each plan, and each reads every other's commits.
//!
//! - The leader writes the plans. The others ask it to, and write one themselves only if it does not.
//! - The leader says in a [`Digest`] which stretch of the log has only heartbeats, commits and repeated plans. The others
//!   pass over that stretch unread (G8). They read the log again as soon as it has anything else, or the digests stop.
//!
//! Safety does not depend on there being one leader: every plan is guarded, and every digest is true. See journal/325.

use std::collections::BTreeMap;
use std::task::{Poll, Waker};
use std::time::Duration;

use sennit_wire::{GROUP_SHARDS, PerOrigin, Stamp, Time, Wire};

use super::lazy_reader::LazyReader;
use super::log::{GroupLog, MemberId, Tolerance, Wish};
use super::{HEARTBEAT_INTERVAL, MemberCore, MemberState, SESSION_TIMEOUT};
use crate::machine::{ClientCore, CreateTopic, Framed, PendingOp, Start, Topic, Until};
use crate::{GroupError, Metadata};

/// A group with more members than this is large.
const MAX_SMALL_GROUP: usize = 12;

/// The leader's plans are this far apart, so that each takes in many changes.
const PLAN_SPACING: Duration = Duration::from_millis(100);

/// A member writes a plan itself once it has wanted one for this long with none coming, and up to as long again.
const LEADER_PATIENCE: Duration = Duration::from_secs(1);

/// It is well within a guard's lease, which a digest renews.
const DIGEST_TIMEOUT: Duration = Duration::from_millis(1200);

/// One change is usually followed by others, so a member reads on for this long.
const CALM_AFTER: Duration = Duration::from_millis(700);

/// A record on the second shard of the group's topic.
#[derive(Wire)]
struct Digest {
    /// The log has no news after the first place, up to the second.
    quiet_since: PerOrigin<Stamp>,
    as_of: Framed,
    /// For how many milliseconds. It vouches that the other members are alive.
    unheard: BTreeMap<MemberId, u64>,
}

pub(super) struct Leadership {
    /// The group's own topic.
    topic: Topic,
    /// What members have asked for since the last plan.
    pub wishes: BTreeMap<MemberId, Wish>,
    /// This member's wish, and when it was sent.
    pub wish: Option<(Wish, Option<Time>)>,
    /// When this member stops waiting for the leader's plan.
    patient_until: Option<Time>,
    /// When the leader may write the plan that it has put off.
    review_at: Option<Time>,
    /// The place after the last news in the log, and when that was read.
    quiet_since: (PerOrigin<Stamp>, Time),
    digests: Option<LazyReader>,
    /// When it last sent or read a digest.
    digest_at: Time,
    is_digest_due: bool,
    /// It has written a plan, and must say so even if that plan ends its lead.
    pub owes_digest: bool,
    has_second_shard: bool,
    /// Gives the topic its second shard.
    growth: Option<PendingOp<CreateTopic>>,
    /// Finds the places that were committed in the stretches which it passed over.
    reload: Option<Box<GroupLog>>,
    pub wants_places: bool,
}

impl Leadership {
    pub fn new(topic: &Topic, now: Time) -> Self {
        Self {
            topic: topic.clone(),
            wishes: BTreeMap::new(),
            wish: None,
            patient_until: None,
            review_at: None,
            quiet_since: (PerOrigin::default(), now),
            digests: None,
            digest_at: now,
            is_digest_due: false,
            owes_digest: false,
            has_second_shard: topic.shard_count() == GROUP_SHARDS,
            growth: None,
            reload: None,
            wants_places: false,
        }
    }

    /// Any plan fails the guards of those that have yet to pass it, so they need a digest at once.
    pub fn handle_plan(&mut self) {
        self.wishes.clear();
        (self.wish, self.patient_until, self.is_digest_due) = (None, None, true);
    }

    pub fn handle_nothing_wanted(&mut self) {
        (self.wish, self.patient_until) = (None, None);
    }

    pub fn close(&mut self, client: &mut ClientCore) {
        self.digests.take().inspect(|digests| digests.close(client));
        self.growth.take().inspect(|growth| client.close(growth.mailbox()));
        self.reload.take().inspect(|reload| reload.close(client));
    }
}

impl MemberCore {
    pub(super) fn is_large(&self) -> bool {
        self.heard_at.len() > MAX_SMALL_GROUP
    }

    /// Whether the group is large, and another member leads it.
    pub(super) fn has_other_leader(&self) -> bool {
        self.is_large() && self.leader().is_some_and(|id| id != self.id)
    }

    fn leader(&self) -> Option<MemberId> {
        let is_live = |id: &&MemberId| {
            **id == self.id || self.heard_at.get(id).is_some_and(|at| self.echoed_at - *at < SESSION_TIMEOUT)
        };
        let owners = self.log.state.iter().flat_map(|state| state.owners.keys());
        owners.chain(self.heard_at.keys()).find(is_live).copied()
    }

    /// The leader, if this member reads its digests, and those have stopped.
    pub(super) fn silent_leader(&self, now: Time) -> Option<MemberId> {
        let Leadership { digests, digest_at, .. } = &self.leadership;
        self.leader().filter(|_| digests.is_some() && now - *digest_at >= DIGEST_TIMEOUT)
    }

    /// Notes that the last record was more than a heartbeat, a commit or a repeated plan.
    pub(super) fn note_news(&mut self, now: Time) {
        let was_calm = now - self.leadership.quiet_since.1 >= CALM_AFTER;
        self.leadership.quiet_since = (self.log.bookmark().lowest_place(), now);
        self.leadership.is_digest_due |= was_calm;
    }

    /// Whether it may write the plan that it wants now. If not, it asks the leader for `wish`, or reviews again later.
    pub(super) fn takes_turn_to_plan(&mut self, now: Time, wish: Option<Wish>) -> bool {
        let (is_led, is_large) = (self.has_other_leader(), self.is_large());
        let for_leader = if self.silent_leader(now).is_some() { Duration::ZERO } else { LEADER_PATIENCE };
        let leadership = &mut self.leadership;
        let patience = for_leader + LEADER_PATIENCE * (self.id.0 % 256) as u32 / 256;
        if is_led && now < *leadership.patient_until.get_or_insert(now + patience) {
            if leadership.wish.map(|(wish, _)| wish) != wish {
                leadership.wish = wish.map(|wish| (wish, None));
            }
            leadership.review_at = leadership.patient_until;
            return false;
        } else if is_large && now < self.planned_at + PLAN_SPACING {
            leadership.review_at = Some(self.planned_at + PLAN_SPACING);
            return false;
        }
        leadership.wants_places |= !self.log.has_all_places();
        self.log.has_all_places()
    }

    /// Whether it has offered shards to the leader, and so must take no work on them.
    pub(super) fn is_offering(&self, now: Time) -> bool {
        matches!(self.leadership.wish, Some((Wish::Give, sent)) if sent.is_none_or(|at| now - at < LEADER_PATIENCE))
    }

    pub(super) fn read_digests(&mut self, client: &mut ClientCore, now: Time, waker: &Waker) {
        let is_member = self.log.state.as_ref().is_some_and(|state| state.owners.contains_key(&self.id));
        let may_pass_over = is_member
            && matches!(self.state, MemberState::Active)
            && self.options.until == Until::Forever
            && self.has_other_leader();
        if !may_pass_over {
            self.leadership.digests.take().inspect(|digests| digests.close(client));
            return self.log.resume();
        } else if self.leadership.digests.is_none() {
            self.leadership.digest_at = now;
        }
        loop {
            let shard = self.leadership.topic.id().shard(GROUP_SHARDS - 1);
            let open = || LazyReader::new(&self.session, vec![shard.into()], Start::End, Until::Forever);
            let digests = self.leadership.digests.get_or_insert_with(open);
            match client.in_background(|client| digests.poll(client, now, waker)) {
                Poll::Ready(Some(Ok(entry))) if entry.origin() == self.here => Digest::from_bytes(entry.data)
                    .into_iter()
                    .for_each(|it| self.handle_digest(client, now, it)),
                Poll::Ready(Some(Ok(_))) => {}
                // The member does without them.
                _ => break,
            }
        }
        if self.log.is_paused()
            && client.ctx(self.mailbox, now).has_come(self.leadership.digest_at + DIGEST_TIMEOUT)
        {
            self.log.resume();
        }
    }

    fn handle_digest(&mut self, client: &mut ClientCore, now: Time, digest: Digest) {
        self.leadership.has_second_shard = true;
        let Leadership { quiet_since: (_, news_at), wish, wants_places, digest_at, .. } =
            &mut self.leadership;
        *digest_at = now;
        let is_calm = now - *news_at >= CALM_AFTER && wish.is_none() && !*wants_places;
        if !is_calm || !self.log.bookmark().lowest_place().covers(&digest.quiet_since) {
            return self.log.resume();
        }
        self.log.pause_at(client, digest.as_of.0);
        let owners = &self.log.state.as_ref().expect("it is a member").owners;
        self.heard_at.retain(|id, _| owners.contains_key(id));
        for (id, at) in &mut self.heard_at {
            // Earlier digests vouched for it after it fell silent. But the leader may be the slow one, so none makes it dead.
            let silence = digest
                .unheard
                .get(id)
                .map(|ms| Duration::from_millis(*ms).min(DIGEST_TIMEOUT + HEARTBEAT_INTERVAL));
            *at =
                silence.map_or(now, |silence| Time(now.0.saturating_sub(silence.as_nanos() as u64)).min(*at));
        }
    }

    /// Loads the log afresh, if the member needs places that it has passed over.
    pub(super) fn find_places(
        &mut self,
        client: &mut ClientCore,
        now: Time,
        waker: &Waker,
    ) -> Result<(), GroupError> {
        if !self.leadership.wants_places {
            return Ok(());
        }
        if self.log.is_paused() {
            self.log.resume();
            waker.wake_by_ref();
        }
        if !self.log.has_all_places() {
            let open = || Box::new(GroupLog::new(&self.session, &self.leadership.topic, Tolerance::Nothing));
            let reload = self.leadership.reload.get_or_insert_with(open);
            match client.in_background(|client| reload.poll_load(client, now, waker)) {
                Poll::Pending => return Ok(()),
                Poll::Ready(Ok(())) => self.log.take_places_of(reload),
                Poll::Ready(Err(error)) if error.is_retryable() => {}
                Poll::Ready(Err(error)) => return Err(error),
            }
            self.follow_start(client);
        }
        self.leadership.reload.take().inspect(|reload| reload.close(client));
        (self.leadership.wants_places, self.needs_review) = (!self.log.has_all_places(), true);
        waker.wake_by_ref();
        Ok(())
    }

    pub(super) fn review_when_due(&mut self, client: &mut ClientCore, now: Time, waker: &Waker) {
        if self.leadership.review_at.is_some_and(|at| client.ctx(self.mailbox, now).has_come(at)) {
            (self.leadership.review_at, self.needs_review) = (None, true);
            waker.wake_by_ref();
        }
    }

    pub(super) fn send_digest_if_due(&mut self, client: &mut ClientCore, now: Time, waker: &Waker) {
        let owes_digest = std::mem::take(&mut self.leadership.owes_digest);
        let is_leader =
            self.is_large() && !self.has_other_leader() && now - self.used_at < self.options.max_idle;
        if !is_leader && !owes_digest {
            return;
        }
        let Leadership { topic, growth, has_second_shard, digest_at, is_digest_due, quiet_since, .. } =
            &mut self.leadership;
        if let Some(creating) = growth {
            let Some(grown) = client.in_background(|client| creating.poll(client, now)) else {
                return client.wake_on_mail(creating.mailbox(), waker);
            };
            (*has_second_shard, *growth) = (grown.is_ok(), None);
        }
        if !*is_digest_due
            && !owes_digest
            && !client.ctx(self.mailbox, now).has_come(*digest_at + HEARTBEAT_INTERVAL)
        {
            return;
        }
        (*digest_at, *is_digest_due) = (now, false);
        if !*has_second_shard {
            *growth = Some(
                client.begin(now, CreateTopic::new(topic.name(), GROUP_SHARDS).retaining(topic.retain())),
            );
            return waker.wake_by_ref();
        }
        let shard = topic.id().shard(GROUP_SHARDS - 1);
        let unheard = self
            .heard_at
            .iter()
            .filter(|(_, at)| now - **at >= DIGEST_TIMEOUT)
            .map(|(id, at)| (*id, (now - *at).as_millis() as u64));
        let digest = Digest {
            quiet_since: quiet_since.0,
            as_of: Framed(self.log.bookmark()),
            unheard: unheard.collect(),
        };
        // If it is lost, the others read the log.
        client.submit(now, &self.session, shard, &Metadata::default().encode(&digest.to_bytes())).ok();
    }
}
