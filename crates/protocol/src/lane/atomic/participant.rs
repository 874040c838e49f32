//! A lane's part in atomic appends that another lane decides.

use std::collections::hash_map;

use rustc_hash::FxHashMap;
use sennit_wire::{Lane, ReservationReport, Shards, Stamp, Tags, Time};

use super::guards::{Locking, TagQueue, Verdict, Waiter};
use super::{Backoff, Outbox};
use crate::context::NodeContext;
use crate::lane::log::RecordBuilder;
use crate::messages::{AtomicMessage, KeyTags, Proposal, ToCoordinator, ToParticipant};
use crate::state::{Attempt, Change, LoggedAt, Reservation, TagChange};

#[derive(Debug)]
pub(crate) struct Participant {
    /// The lane's open reservations, as of the builder's draft.
    open: FxHashMap<(Lane, Attempt), PendingReservation>,
}

#[derive(Debug)]
struct PendingReservation {
    reservation: Reservation,
    logged: LoggedAt,
    backoff: Backoff,
}

/// A9: a watched shard takes no reservation whose keys are not among its tags.
fn ask_for_keys(
    builder: &RecordBuilder,
    attempt: Attempt,
    shards: &Shards,
    keys: KeyTags,
) -> Option<ToCoordinator> {
    let shard = *shards.iter().find(|it| keys == KeyTags::Omitted && builder.guarded.watches(**it))?;
    Some(ToCoordinator::KeysNeeded { attempt, shard })
}

impl Participant {
    pub fn inherit(now: Time, reservations: FxHashMap<(Lane, Attempt), Reservation>) -> Self {
        if !reservations.is_empty() {
            reached!("a new head took over the open reservations");
        }
        let (logged, backoff) = (LoggedAt::INHERITED, Backoff::due_now(now));
        let open = reservations
            .into_iter()
            .map(|(key, reservation)| (key, PendingReservation { reservation, logged, backoff }));
        Self { open: open.collect() }
    }

    pub fn handle(
        &mut self,
        ctx: &NodeContext,
        builder: &mut RecordBuilder,
        queue: &mut TagQueue,
        coordinator: Lane,
        step: ToParticipant,
    ) {
        let answer = match step {
            ToParticipant::Propose(proposal) => {
                return self.handle_proposal(
                    ctx,
                    builder,
                    queue,
                    coordinator,
                    proposal,
                    (KeyTags::Complete, Locking::InOrder),
                );
            }
            ToParticipant::TryPropose(proposal) => {
                return self.handle_proposal(
                    ctx,
                    builder,
                    queue,
                    coordinator,
                    proposal,
                    (KeyTags::Complete, Locking::AtOnce),
                );
            }
            ToParticipant::ProposeKeyed { proposal, keys, may_wait } => {
                let locking = if may_wait { Locking::InOrder } else { Locking::AtOnce };
                return self.handle_proposal(ctx, builder, queue, coordinator, proposal, (keys, locking));
            }
            // The coordinator will repeat it, and by then this lane will have asked for the epoch.
            ToParticipant::Commit { entry, .. } if entry.stamp.epoch() > builder.clock.epoch() => return,
            ToParticipant::Commit { attempt, reservation, entry } => {
                if self.close(builder, queue, coordinator, attempt, reservation) {
                    let stamp = entry.stamp;
                    assert_eq!(stamp.lane(), coordinator, "A1: the lane that stamped {stamp}");
                    assert!(stamp > reservation, "A2: {stamp} is not above its reservation, {reservation}");
                    builder.write_atomic(
                        builder.layout(),
                        entry.stamp,
                        &entry.shards,
                        reservation,
                        &entry.data,
                    );
                    let tags = Self::unlock(ctx, builder, queue, coordinator, attempt);
                    builder.write_tags(ctx, entry.stamp, tags);
                    let shards = entry.shards.iter().copied();
                    let unknown =
                        shards.filter(|it| builder.guarded.predates_watch(*it, reservation)).collect();
                    builder.guarded.note_unknown_keys(unknown, stamp);
                    ToCoordinator::Finished { attempt }
                } else if builder.state.lost_copies.as_ref().is_some_and(|it| entry.stamp <= it.through) {
                    ToCoordinator::FinishedInDoubt { attempt }
                } else {
                    ToCoordinator::Finished { attempt }
                }
            }
            ToParticipant::Abort { attempt, reservation }
            | ToParticipant::AbortInDoubt { attempt, reservation } => {
                // A8: another participant may have had the decision before the coordinator lost it.
                let overrule = builder.state.keys.overrules.get(&coordinator);
                let is_in_doubt = matches!(step, ToParticipant::AbortInDoubt { .. })
                    && overrule.is_none_or(|it| reservation <= it.through);
                let doubted = self.open.get(&(coordinator, attempt)).filter(|_| is_in_doubt);
                let doubted = doubted.map(|open| open.reservation.shards.to_vec());
                if self.close(builder, queue, coordinator, attempt, reservation) {
                    reached!("a head closed an aborted reservation");
                    Self::unlock(ctx, builder, queue, coordinator, attempt);
                    if let Some(shards) = doubted {
                        builder.write_gaps(ctx, shards, reservation.just_before(), Stamp::ZERO);
                    }
                }
                return;
            }
            ToParticipant::Probe => ToCoordinator::Alive,
        };
        builder.send_on_commit(coordinator, &AtomicMessage::ToCoordinator(answer));
    }

    fn handle_proposal(
        &mut self,
        ctx: &NodeContext,
        builder: &mut RecordBuilder,
        queue: &mut TagQueue,
        coordinator: Lane,
        Proposal { attempt, shards, tagging }: Proposal,
        (keys, locking): (KeyTags, Locking),
    ) {
        if let Some(tagging) = &tagging {
            let own_tags = tagging.tags.iter().filter(|_| keys != KeyTags::Added);
            builder
                .watch_keys(ctx, tagging.guards.iter().map(|it| &it.tag).chain(own_tags).map(|it| it.shard));
        }
        let answer = match (self.open.get(&(coordinator, attempt)), tagging) {
            (Some(open), _) => ToCoordinator::Proposed { attempt, reservation: open.reservation.stamp },
            (None, None) => ask_for_keys(builder, attempt, &shards, keys)
                .unwrap_or_else(|| self.reserve(ctx.now, builder, coordinator, attempt, shards)),
            (None, Some(_)) if queue.contains(coordinator, attempt) => ToCoordinator::Alive,
            (None, Some(tagging)) => {
                let waiter =
                    Waiter { coordinator, attempt, tagging, shards: Some(shards), keys, since: ctx.now };
                return self.reserve_tagged(ctx, builder, queue, waiter, locking);
            }
        };
        builder.send_on_commit(coordinator, &AtomicMessage::ToCoordinator(answer));
    }

    fn reserve(
        &mut self,
        now: Time,
        builder: &mut RecordBuilder,
        coordinator: Lane,
        attempt: Attempt,
        shards: Shards,
    ) -> ToCoordinator {
        assert!(!shards.is_empty(), "A3: {attempt:?} reserves no shard");
        let stamp = builder.stamp(now, Stamp::ZERO, 1);
        let reservation = Reservation { stamp, shards };
        let logged = builder.agreements.open_reservation(coordinator, attempt, &reservation);
        let pending = PendingReservation { reservation, logged, backoff: Backoff::new(now) };
        assert!(
            self.open.insert((coordinator, attempt), pending).is_none(),
            "A3: an attempt has one open reservation in a lane"
        );
        ToCoordinator::Proposed { attempt, reservation: stamp }
    }

    /// Opens a reservation and locks its tags, unless one is busy or a guard has failed.
    pub fn reserve_tagged(
        &mut self,
        ctx: &NodeContext,
        builder: &mut RecordBuilder,
        queue: &mut TagQueue,
        waiter: Waiter,
        locking: Locking,
    ) {
        let Waiter { coordinator, attempt, keys, .. } = waiter;
        if let Some(request) = waiter.shards.as_ref().and_then(|it| ask_for_keys(builder, attempt, it, keys))
        {
            return builder.send_on_commit(coordinator, &AtomicMessage::ToCoordinator(request));
        }
        let answer = match queue.judge(ctx.now, builder, &waiter.tagging) {
            Verdict::Blocked if locking == Locking::AtOnce => ToCoordinator::Busy { attempt },
            Verdict::Blocked => return queue.push(waiter),
            // This too waits for a commit, since the entry in the way may not be committed yet.
            Verdict::Refused(refusal) => ToCoordinator::GuardFailed { attempt, refusal },
            Verdict::Clear => {
                builder.change(ctx, Change::Tags(TagChange::Reserve(coordinator, attempt, waiter.tagging)));
                self.reserve(
                    ctx.now,
                    builder,
                    coordinator,
                    attempt,
                    waiter.shards.expect("a proposal names its shards"),
                )
            }
        };
        builder.send_on_commit(coordinator, &AtomicMessage::ToCoordinator(answer));
    }

    /// Releases the locks of a reservation that has closed, and returns the tags that its entry has here.
    fn unlock(
        ctx: &NodeContext,
        builder: &mut RecordBuilder,
        queue: &mut TagQueue,
        coordinator: Lane,
        attempt: Attempt,
    ) -> Tags {
        let Some(tagging) = builder.state.tags.reserved(coordinator, attempt) else { return Tags::new() };
        let tags = tagging.tags.clone();
        builder.change(ctx, Change::Tags(TagChange::Release(coordinator, attempt)));
        queue.wake();
        tags
    }

    /// Returns whether that very reservation was open.
    fn close(
        &mut self,
        builder: &mut RecordBuilder,
        queue: &mut TagQueue,
        coordinator: Lane,
        attempt: Attempt,
        reservation: Stamp,
    ) -> bool {
        match self.open.entry((coordinator, attempt)) {
            hash_map::Entry::Occupied(open) if open.get().reservation.stamp == reservation => {
                let open = open.remove();
                assert_eq!(
                    reservation.lane(),
                    builder.stream.lane,
                    "A3: the lane that reserved {reservation}"
                );
                builder.agreements.close_reservation(coordinator, attempt, &open.reservation, open.logged);
                if open.reservation.shards.iter().any(|it| builder.guarded.predates_watch(*it, reservation)) {
                    queue.wake();
                }
                true
            }
            _ => false,
        }
    }

    pub fn handle_new_head(&mut self, now: Time, lane: Lane) {
        let theirs = self.open.iter_mut().filter(|((coordinator, _), _)| *coordinator == lane);
        theirs.for_each(|(_, open)| open.backoff.reset(now));
    }

    /// Reminds coordinators of the committed reservations that have waited too long.
    pub fn tick(&mut self, ctx: &NodeContext, builder: &RecordBuilder, outbox: &mut Outbox) {
        for (&(coordinator, attempt), open) in &mut self.open {
            if open.backoff.is_due(ctx.now) && builder.has_committed(ctx, open.logged) {
                outbox.add(
                    coordinator,
                    &AtomicMessage::ToCoordinator(ToCoordinator::Proposed {
                        attempt,
                        reservation: open.reservation.stamp,
                    }),
                );
            }
        }
    }

    /// The lane that decides each open reservation.
    pub fn coordinators(&self) -> FxHashMap<Stamp, Lane> {
        self.open.iter().map(|((coordinator, _), open)| (open.reservation.stamp, *coordinator)).collect()
    }

    pub fn open_count(&self) -> usize {
        self.open.len()
    }

    pub fn reports(&self, now: Time) -> Vec<ReservationReport> {
        let mut reports = Vec::new();
        for ((coordinator, _), open) in &self.open {
            let age_ms = (now - open.backoff.since).as_millis() as u64;
            reports.extend(open.reservation.shards.iter().map(|&shard| ReservationReport {
                shard,
                coordinator: *coordinator,
                age_ms,
            }));
        }
        reports.sort_by_key(|report| (report.shard, u64::MAX - report.age_ms));
        reports.dedup_by_key(|report| report.shard);
        reports
    }
}
