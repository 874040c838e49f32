//! Opening a named writer: fencing its earlier incarnations, learning what they committed, and claiming its name.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use sennit_wire::{
    Epoch, Lane, Layout, OtherOwner, Ownership, PerLane, Request, Response, Shard, ShardRanges, Shards, Time,
    WriterId, WriterState,
};

use super::key;
use crate::machine::calls::{CallId, Target};
use crate::machine::{OpContext, Operation, SessionState};
use crate::{Undecided, WriterError};

/// Rivals that each take the other for themselves would otherwise begin again for ever.
const MAX_FRESH_STARTS: u32 = 2;

/// How long the first opening of a name waits for the other regions to confirm that it is the first.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
/// The same if some region seems out of reach. One does for a moment after a start or a heal.
const SPLIT_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
const CONFIRMATION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A named writer that every lane has fenced in. See [`Writer`](crate::Writer).
#[derive(Clone, Debug)]
pub struct NamedWriter {
    id: WriterId,
    layout: Layout,
    session: SessionState,
    /// One for each lane that was in use at the opening. Later lanes inherit its fence, and have nothing of earlier openings.
    writer_states: PerLane<WriterState>,
    ownership: Ownership,
    next_number: u64,
    /// The last number that was submitted, or the end of those straight after it that were found to be committed.
    accounted_through: Arc<AtomicU64>,
}

impl NamedWriter {
    pub fn id(&self) -> WriterId {
        self.id
    }

    /// The session that its acknowledgements add to.
    pub fn session(&self) -> &SessionState {
        &self.session
    }

    /// One more than the highest number that earlier incarnations committed.
    pub fn next_number(&self) -> u64 {
        self.next_number
    }

    /// See [`Writer::was_committed`](crate::Writer::was_committed).
    pub fn was_committed(&self, number: u64, shards: &[Shard]) -> Result<bool, Undecided> {
        self.was_committed_among(number, &[(Epoch(0), shards.into())])
    }

    /// The same for an append whose shards depend on when it was made. Each list holds from its epoch until the next one's.
    pub(crate) fn was_committed_among(
        &self,
        number: u64,
        placements: &[(Epoch, Shards)],
    ) -> Result<bool, Undecided> {
        let was_committed =
            self.was_committed_here_among(number, placements).ok_or(Undecided::Forgotten(number))?;
        if was_committed
            && number > taken_over_at(self.ownership)
            && placements.iter().any(|(_, shards)| self.may_have_lost_a_part(shards))
        {
            return Err(Undecided::Restored);
        } else if was_committed {
            // To pass over this number now leaves no gap.
            _ = self.accounted_through.compare_exchange(
                number - 1,
                number,
                Ordering::Relaxed,
                Ordering::Relaxed,
            );
            return Ok(true);
        }
        match self.ownership {
            Ownership::Own { overrules, .. }
                if self
                    .spans(placements)
                    .any(|(_, lane, shards)| self.may_have_lost_its_decision(lane, shards, overrules)) =>
            {
                Err(Undecided::Restored)
            }
            Ownership::Own { .. } => Ok(false),
            Ownership::Unconfirmed { .. } => Err(Undecided::Unconfirmed),
            Ownership::Foreign { owner: OtherOwner::Token, .. } => Err(Undecided::OtherToken),
            Ownership::Foreign { owner: OtherOwner::Region, .. } => Err(Undecided::OtherRegion),
            Ownership::Foreign { owner: OtherOwner::Restored, .. } => Err(Undecided::Restored),
        }
    }

    /// Whether an append is atomic, and the lane that decides it may have been overruled since the name was claimed.
    fn may_have_lost_its_decision(&self, lane: Lane, shards: &[Shard], overrules_at_claim: u64) -> bool {
        shards.len() > 1
            && self.writer_states[lane].overruled_ms > 0
            && overrules(self.writer_states.values()) != overrules_at_claim
    }

    /// The same, for any of its lanes. The one that decided it would still say that it is committed.
    fn may_have_lost_a_part(&self, shards: &[Shard]) -> bool {
        let is_overruled = |shard: &Shard| {
            self.layout
                .streams_of(*shard, self.layout.origin)
                .any(|it| self.writer_states[it.lane].overruled_ms > 0)
        };
        let is_claimed_since = matches!(self.ownership, Ownership::Own { overrules: then, .. } if then == overrules(self.writer_states.values()));
        shards.len() > 1 && shards.iter().any(is_overruled) && !is_claimed_since
    }

    /// As [`Self::was_committed`], for this token in this region, whoever else has used the name. None if its lane has forgotten.
    pub fn was_committed_here(&self, number: u64, shards: &[Shard]) -> Option<bool> {
        self.was_committed_here_among(number, &[(Epoch(0), shards.into())])
    }

    pub(super) fn was_committed_here_among(
        &self,
        number: u64,
        placements: &[(Epoch, Shards)],
    ) -> Option<bool> {
        if number == 0 || placements[0].1.is_empty() {
            return Some(false);
        } else if number <= taken_over_at(self.ownership) {
            return Some(true);
        }
        let answers = self.spans(placements).map(|(eras, lane, shards)| {
            let state = &self.writer_states[lane];
            if shards.len() > 1 {
                self.has_atomic(state, number, placements)
            } else {
                has_batched(state, eras, number)
            }
        });
        any_of(answers.chain([self.was_committed_before(placements[0].0, number)]))
    }

    /// Cuts the placements at each split. Gives each piece's epochs, the lane that would have decided the append, and its shards.
    fn spans<'a>(
        &'a self,
        placements: &'a [(Epoch, Shards)],
    ) -> impl Iterator<Item = (Range<Epoch>, Lane, &'a Shards)> {
        let ends = placements[1..].iter().map(|(epoch, _)| *epoch).chain([Epoch(u64::MAX)]);
        placements.iter().zip(ends).flat_map(move |(&(from, ref shards), end)| {
            let fences =
                || self.layout.own_splits().map(|it| it.epoch).filter(move |it| from < *it && *it < end);
            let pieces = [from].into_iter().chain(fences()).zip(fences().chain([end]));
            pieces.map(move |(from, end)| (from..end, self.lane_for(shards, from), shards))
        })
    }

    /// For an append that may have gone to a deleted topic, and so to any lane, before another took its name at this fence.
    fn was_committed_before(&self, fence: Epoch, number: u64) -> Option<bool> {
        let in_lane = |state: &WriterState| match state.atomics.binary_search(&number) {
            Ok(_) => Some(true),
            Err(_) if number <= state.forgotten_through => None,
            // A lane that has passed the number has it only if it went there.
            Err(_) => has_batched(state, Epoch(0)..fence, number).filter(|has_passed| !has_passed),
        };
        if fence == Epoch(0) { Some(false) } else { any_of(self.writer_states.values().map(in_lane)) }
    }

    fn has_atomic(&self, state: &WriterState, number: u64, placements: &[(Epoch, Shards)]) -> Option<bool> {
        let is_vouched_for = || {
            self.writer_states.values().any(|it| number <= it.multiples_through)
                || self.writer_states.values().any(|it| number <= it.atomics_through)
                    && (is_always_atomic(placements) || self.was_passed_while_atomic(number, placements))
        };
        match state.atomics.binary_search(&number) {
            Ok(_) => Some(true),
            Err(_) if number > state.forgotten_through => Some(false),
            Err(_) => is_vouched_for().then_some(true),
        }
    }

    /// Whether an opening went past the number, and left no gap, when raises had already parted its keys (BUG-3621).
    fn was_passed_while_atomic(&self, number: u64, placements: &[(Epoch, Shards)]) -> bool {
        let parted = placements.iter().rev().take_while(|(_, shards)| shards.len() > 1).last();
        parted.is_some_and(|&(since, _)| {
            self.writer_states
                .values()
                .any(|it| has_batched(it, since..Epoch(u64::MAX), number) == Some(true))
        })
    }

    /// The lane that decided an append of that epoch to these shards, of which there is at least one.
    fn lane_for(&self, shards: &[Shard], epoch: Epoch) -> Lane {
        let mut shards = Shards::from_slice(shards);
        shards.sort_unstable();
        self.layout.as_of(epoch).coordinator(self.id, None, None, &shards)
    }

    pub(super) fn writer_states(&self) -> &PerLane<WriterState> {
        &self.writer_states
    }

    /// Notes a number that is submitted. Returns how far those before it were submitted or found to be committed.
    pub(super) fn account_through(&self, number: u64) -> u64 {
        self.accounted_through.swap(number, Ordering::Relaxed)
    }
}

/// Whether an append had several shards whenever it was made. A deleted topic of the same name may have had any count.
fn is_always_atomic(placements: &[(Epoch, Shards)]) -> bool {
    let (since, first) = &placements[0];
    let spans_topics = first.iter().any(|shard| shard.topic() != first[0].topic());
    spans_topics || *since == Epoch(0) && placements.iter().all(|(_, shards)| shards.len() > 1)
}

/// Whether a lane has a batched entry with this number, if that would have gone there in these eras.
fn has_batched(state: &WriterState, eras: Range<Epoch>, number: u64) -> Option<bool> {
    let has_number = |&(first, last): &(u64, u64)| (first..=last).contains(&number);
    let earlier = state.earlier.iter().map(|it| (it.fence, it.batched_through, &it.gaps, it.forgotten_gaps));
    let all = earlier.chain([(state.era, state.batched_through, &state.gaps, state.forgotten_gaps)]);
    let answers = all.filter(|(era, ..)| eras.contains(era)).map(|(_, through, gaps, forgotten)| {
        let gap = gaps.get(gaps.partition_point(|(_, last)| *last < number));
        (!forgotten.as_ref().is_some_and(has_number))
            .then(|| number <= through && !gap.is_some_and(has_number))
    });
    any_of(answers.chain((number <= state.forgotten_eras_through).then_some(None)))
}

/// Kleene's disjunction, in which None is unknown.
fn any_of(answers: impl Iterator<Item = Option<bool>>) -> Option<bool> {
    answers.max_by_key(|answer| answer.map_or(1, |it| 2 * u8::from(it))).unwrap_or(Some(false))
}

fn highest_number(state: &WriterState) -> u64 {
    let forgotten = [state.forgotten_through, state.forgotten_eras_through];
    let listed = state.earlier.iter().map(|era| era.batched_through).chain(state.atomics.last().copied());
    listed.chain(forgotten).fold(state.batched_through, u64::max)
}

/// How far the name's earlier owners had got.
fn taken_over_at(ownership: Ownership) -> u64 {
    if let Ownership::Own { committed_through, .. } = ownership { committed_through } else { 0 }
}

/// As in [`Request::ClaimName`].
fn overrules<'a>(lanes: impl IntoIterator<Item = &'a WriterState>) -> u64 {
    lanes.into_iter().map(|it| it.overruled_ms).fold(0, u64::wrapping_add)
}

/// Gets a new incarnation from the name's home lane, fences every lane with it, and then claims the name.
pub struct OpenWriter {
    /// The incarnation is zero until the home lane has answered.
    id: WriterId,
    asked: BTreeMap<Lane, CallId>,
    writer_states: BTreeMap<Lane, WriterState>,
    /// A repeat of the first request can make a newer incarnation, so we may be our own rival.
    asked_twice: bool,
    fresh_starts: u32,
    reach: ShardRanges,
    takeover: Option<u64>,
    claim: Claim,
    /// When it first heard that the claim was committed, and the layout whose lanes it had then fenced.
    claimed: Option<(Time, Layout)>,
}

enum Claim {
    Due(Time),
    Asked(CallId),
}

impl OpenWriter {
    pub fn new(name: &str) -> Self {
        let id = WriterId { key: key::hash(name.as_bytes()).0, incarnation: 0 };
        Self {
            id,
            asked: BTreeMap::new(),
            writer_states: BTreeMap::new(),
            asked_twice: false,
            fresh_starts: 0,
            reach: ShardRanges::all(),
            takeover: None,
            claim: Claim::Due(Time::default()),
            claimed: None,
        }
    }

    pub(super) fn claiming(self, reach: ShardRanges, takeover: Option<u64>) -> Self {
        Self { reach, takeover, ..self }
    }

    fn poll_claim(&mut self, ctx: &mut OpContext) -> Option<Result<Ownership, WriterError>> {
        loop {
            match self.claim {
                Claim::Due(at) if !ctx.has_come(at) => return None,
                Claim::Due(_) => {
                    let (name, reach, takeover) = (self.id.key, self.reach.clone(), self.takeover);
                    let overrules = overrules(self.writer_states.values());
                    let request = |id| Request::ClaimName { id, name, reach, takeover, overrules };
                    self.claim = Claim::Asked(ctx.ask(Target::Head(ctx.view.layout.epoch_lane()), request));
                }
                Claim::Asked(call) => {
                    let ownership = match ctx.calls.take(call)? {
                        Response::NameClaimed { ownership, .. } => self.allowing_for_its_age(ownership),
                        Response::Refused { refusal, .. } => return Some(Err(WriterError::Refused(refusal))),
                        _ => unreachable!("a call takes only answers that fit it"),
                    };
                    let timeout = match ownership {
                        Ownership::Unconfirmed { is_split: true } => SPLIT_CONFIRMATION_TIMEOUT,
                        Ownership::Unconfirmed { is_split: false } => CONFIRMATION_TIMEOUT,
                        _ => Duration::ZERO,
                    };
                    let (claimed_at, _) = *self.claimed.get_or_insert((ctx.now, ctx.view.layout));
                    if ctx.now >= claimed_at + timeout {
                        return Some(Ok(ownership));
                    }
                    self.claim = Claim::Due(ctx.now + CONFIRMATION_POLL_INTERVAL);
                }
            }
        }
    }

    /// Before version 0.5, each region and token could have a name for itself. Those keep theirs until it is taken over.
    fn allowing_for_its_age(&self, ownership: Ownership) -> Ownership {
        match ownership {
            Ownership::Foreign { owner: OtherOwner::Restored, .. } => ownership,
            Ownership::Unconfirmed { .. } | Ownership::Foreign { has_taken_over: false, .. }
                if self.writer_states.values().any(|it| it.predates_owners) =>
            {
                Ownership::Own { committed_through: 0, overrules: 0 }
            }
            _ => ownership,
        }
    }

    fn finish(&mut self, ctx: &OpContext, ownership: Ownership) -> NamedWriter {
        let highest =
            self.writer_states.values().map(highest_number).fold(taken_over_at(ownership), u64::max);
        NamedWriter {
            next_number: highest.saturating_add(1),
            id: self.id,
            layout: self.claimed.expect("it has claimed the name").1,
            session: SessionState::new(ctx.view.cluster.id),
            writer_states: std::mem::take(&mut self.writer_states).into_iter().collect(),
            ownership,
            accounted_through: Arc::new(taken_over_at(ownership).into()),
        }
    }

    fn fence(&mut self, ctx: &mut OpContext, incarnation: u64) {
        ctx.cancel_all();
        self.id.incarnation = incarnation;
        self.asked.clear();
        self.writer_states.clear();
        self.ask_other_lanes(ctx);
    }

    /// A lane that answers from beyond a split may have handed over an older fence, so its child is asked too.
    fn ask_other_lanes(&mut self, ctx: &mut OpContext) {
        let (layout, writer) = (ctx.view.layout, self.id);
        let lanes =
            layout.lanes_in_use().filter(|lane| writer.incarnation > 0 || *lane == layout.home(writer.key));
        for lane in lanes.filter(|lane| !self.writer_states.contains_key(lane)) {
            let request = |id| Request::Fence { id, lane, writer };
            self.asked.entry(lane).or_insert_with(|| ctx.ask(Target::Head(lane), request));
        }
    }
}

impl Operation for OpenWriter {
    type Output = Result<NamedWriter, WriterError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        if let Some(outage) = ctx.view.outage {
            return Some(Err(WriterError::Outage(outage)));
        }
        if self.claimed.is_none() {
            self.ask_other_lanes(ctx);
        }
        for (lane, call) in self.asked.clone() {
            let was_repeated = ctx.calls.was_repeated(call);
            let writer_state = match ctx.calls.take(call) {
                Some(Response::Fenced { writer_state, .. }) => *writer_state,
                Some(Response::Refused { refusal, .. }) => return Some(Err(WriterError::Refused(refusal))),
                _ => continue,
            };
            if self.id.incarnation == 0 {
                self.asked_twice |= was_repeated;
                self.fence(ctx, writer_state.incarnation);
                return None;
            } else if writer_state.incarnation == self.id.incarnation {
                self.asked.remove(&lane);
                self.writer_states.insert(lane, writer_state);
            } else if self.asked_twice && self.fresh_starts < MAX_FRESH_STARTS {
                (self.asked_twice, self.fresh_starts) = (false, self.fresh_starts + 1);
                self.fence(ctx, 0);
                return None;
            } else {
                return Some(Err(WriterError::LostRace));
            }
        }
        if !self.asked.is_empty() {
            return None;
        }
        // Earlier openings may have placed keys by counts that this client has yet to hear of.
        self.writer_states.values().for_each(|state| ctx.view.topics.hear_of_fence(state.era));
        if ctx.view.topics.has_outdated() {
            return None;
        }
        Some(self.poll_claim(ctx)?.map(|ownership| self.finish(ctx, ownership)))
    }

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output {
        if self.claimed.is_some() {
            return Ok(self.finish(ctx, Ownership::Unconfirmed { is_split: false }));
        }
        Err(WriterError::Unavailable(
            self.asked.keys().next().copied().unwrap_or(ctx.view.layout.epoch_lane()),
        ))
    }
}

#[cfg(test)]
mod tests {
    use sennit_wire::ClusterId;

    use super::*;

    /// What is known of number 1, whose keys a raise parted in epoch 5, from a lane that release 0.5 has written.
    fn was_committed(era: u64, gaps: Vec<(u64, u64)>) -> Option<bool> {
        let busy = WriterState {
            era: Epoch(era),
            batched_through: 9000,
            gaps,
            forgotten_through: 4000,
            atomics_through: 8000,
            ..WriterState::default()
        };
        let writer = NamedWriter {
            id: WriterId { key: 1, incarnation: 1 },
            layout: Layout::new(2, 2, 100),
            session: SessionState::new(ClusterId(1)),
            writer_states: PerLane::from_iter([(Lane(0), WriterState::default()), (Lane(1), busy)]),
            ownership: Ownership::Own { committed_through: 0, overrules: 0 },
            next_number: 9001,
            accounted_through: Arc::default(),
        };
        let shards = |count| Shards::from_iter((0..count).map(Shard));
        writer.was_committed_here_among(1, &[(Epoch(0), shards(1)), (Epoch(5), shards(2))])
    }

    /// BUG-3621 and BUG-3002.
    #[test]
    fn an_old_mark_counts_for_a_number_that_its_writer_passed_after_the_raise() {
        assert_eq!(was_committed(5, Vec::new()), Some(true));
        assert_eq!([was_committed(0, Vec::new()), was_committed(5, vec![(1, 8500)])], [None; 2]);
    }
}
