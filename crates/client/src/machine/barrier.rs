//! A barrier raises the client's `after` above all that its region has acknowledged or delivered, to any client.
//!
//! All of that lies at or below some lane's clock, so the barrier asks every node for the clocks of its lanes. A head's
//! clock counts only if all members of its generation say that they are still in it (Q1). Otherwise that head is asked
//! for the lane's end. If an answer is slow, the barrier has a new epoch opened instead, which is above every clock.
//! See journal/237.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sennit_wire::{Anchor, Epoch, Lane, LaneClock, NodeId, Refusal, Request, Response, Selection, Time};

use super::append::Completion;
use super::calls::{CallId, Calls, Mailbox, Target};
use super::view::{Reach, SHORT_WAIT, View};
use super::{ClientCore, OpContext, Operation, Pending, PendingOp};
use crate::{AppendError, Refused};

/// How long the lanes have before the epoch lane is asked too.
const PATIENCE: Duration = Duration::from_millis(20);
/// A node that is batching would hold the appends that follow a barrier. So there is then one barrier in each of its
/// intervals, which begins this long before they are [due](super::cadence::Cadence). See journal/312.
const LEAD: Duration = Duration::from_micros(250);

/// One barrier runs at a time. It may have asked a lane before a later caller came, so those share the next.
#[derive(Default)]
pub(super) struct Barriers {
    running: Option<(PendingOp<Barrier>, Arc<Completion>)>,
    next: Option<Planned>,
}

struct Planned {
    begin_at: Time,
    /// It has an alarm for that time.
    mailbox: Mailbox,
    completion: Arc<Completion>,
}

impl Planned {
    fn new(now: Time, view: &mut View, calls: &mut Calls) -> Self {
        let send_at = view.cadences.values_mut().filter_map(|cadence| cadence.send_at(now + LEAD)).min();
        let (begin_at, mailbox) =
            (send_at.map_or(now, |at| now + (at - now).saturating_sub(LEAD)), calls.open());
        calls.set_alarm(mailbox, begin_at);
        Self { begin_at, mailbox, completion: Arc::default() }
    }
}

impl ClientCore {
    /// See [`Client::barrier`](crate::Client::barrier).
    pub fn barrier(&mut self, now: Time) -> Pending {
        let plan = || Planned::new(now, &mut self.view, &mut self.calls);
        let pending = Pending::new(&self.barriers.next.get_or_insert_with(plan).completion, 0);
        if self.barriers.running.is_none() {
            self.advance_barriers(now);
        }
        pending
    }

    pub(super) fn advance_barriers(&mut self, now: Time) {
        while let Some((mut barrier, completion)) =
            self.barriers.running.take().or_else(|| self.begin_barrier(now))
        {
            let Some(outcome) = barrier.poll(self, now) else {
                self.barriers.running = Some((barrier, completion));
                return;
            };
            completion.complete(
                outcome.map(|()| (self.view.after, Anchor::default(), None)),
                &mut self.view.wakers,
            );
        }
    }

    fn begin_barrier(&mut self, now: Time) -> Option<(PendingOp<Barrier>, Arc<Completion>)> {
        let Planned { mailbox, completion, .. } = self.barriers.next.take_if(|next| next.begin_at <= now)?;
        self.calls.close(mailbox, &mut self.view);
        let is_lane_down = self.view.layout.data_lanes().any(|lane| self.view.head(lane).is_none());
        let ask_at = if is_lane_down { now } else { now + PATIENCE };
        let new_epoch = NewEpoch { ask_at, call: None, first_seen: None };
        Some((
            self.begin(
                now,
                Barrier { stage: Stage::Unasked, lanes: self.view.layout.lane_count(), new_epoch },
            ),
            completion,
        ))
    }
}

struct Barrier {
    stage: Stage,
    /// How many lanes the stage knows of.
    lanes: usize,
    new_epoch: NewEpoch,
}

enum Stage {
    Unasked,
    AskingNodes {
        unanswered: Vec<(NodeId, CallId)>,
        clocks: BTreeMap<NodeId, Vec<LaneClock>>,
    },
    /// About the lanes whose members did not agree.
    AskingHeads {
        unanswered: Vec<(Lane, CallId)>,
    },
}

/// Waits for an epoch that was opened after the barrier began.
struct NewEpoch {
    ask_at: Time,
    call: Option<CallId>,
    /// No lane was beyond this epoch when the barrier began (E1).
    first_seen: Option<Epoch>,
}

impl Barrier {
    /// Returns whether it has passed. It has then raised `after`.
    fn step(&mut self, ctx: &mut OpContext) -> Result<bool, AppendError> {
        if let Some(outage) = ctx.view.outage {
            return Err(AppendError::Refused(Refused::Outage(outage)));
        }
        if self.lanes != ctx.view.layout.lane_count() {
            (self.stage, self.lanes) = (Stage::Unasked, ctx.view.layout.lane_count());
        }
        Ok(self.stage.step(ctx)? || self.new_epoch.step(ctx)?)
    }
}

impl Stage {
    /// Returns whether the client has seen every lane's clock.
    fn step(&mut self, ctx: &mut OpContext) -> Result<bool, Refusal> {
        let lanes = ctx.view.layout.data_lanes();
        if let Self::Unasked = self {
            let mut nodes = Vec::from_iter(lanes.clone().flat_map(|lane| ctx.view.replicas(lane)).copied());
            nodes.sort_unstable();
            nodes.dedup();
            nodes.retain(|node| ctx.view.reach(*node) == Reach::Connected);
            let ask = |node| (node, ctx.ask(Target::Node(node), |id| Request::Clocks { id }));
            *self = Self::AskingNodes {
                unanswered: nodes.into_iter().map(ask).collect(),
                clocks: BTreeMap::new(),
            };
        }
        if let Self::AskingNodes { unanswered, clocks } = self {
            while let Some(&(node, call)) = unanswered.last() {
                match ctx.calls.take(call) {
                    Some(Response::Clocks { lanes, .. }) => _ = clocks.insert(node, lanes),
                    None if ctx.view.reach(node) == Reach::Connected => return Ok(false),
                    _ => {}
                }
                unanswered.pop();
            }
            let mut unanswered = Vec::new();
            for lane in lanes {
                match agreed_clock(ctx.view, clocks, lane) {
                    Some(LaneClock { newest, clock }) => {
                        ctx.view.see(clock);
                        ctx.view.see_record(clock, newest);
                    }
                    None => unanswered.push((lane, ask_clock(ctx, lane))),
                }
            }
            *self = Self::AskingHeads { unanswered };
        }
        let Self::AskingHeads { unanswered } = self else { unreachable!("the earlier stages are over") };
        while let Some(answer) = unanswered.last().and_then(|(_, call)| ctx.take_end(*call)) {
            answer?;
            unanswered.pop();
        }
        Ok(unanswered.is_empty())
    }
}

/// Q1: the head's clock, if every member has said that it is in the route's generation. No later one had committed
/// anything when the barrier began, since it would first have sealed one of them.
fn agreed_clock(view: &View, clocks: &BTreeMap<NodeId, Vec<LaneClock>>, lane: Lane) -> Option<LaneClock> {
    let route = view.routes.lanes.get(usize::from(lane.0))?;
    let clock_at = |node: &NodeId| {
        let lanes = clocks.get(node)?;
        let found = lanes[lanes.binary_search_by_key(&lane, |it| it.newest.lane).ok()?];
        (found.newest.position.generation == route.generation).then_some(found)
    };
    let (head, followers) = route.replicas.split_first()?;
    clock_at(head).filter(|_| followers.iter().all(|node| clock_at(node).is_some()))
}

impl NewEpoch {
    /// Returns whether the client has seen such an epoch.
    fn step(&mut self, ctx: &mut OpContext) -> Result<bool, Refusal> {
        let lane = ctx.view.layout.epoch_lane();
        if let Some(end) = self.call.and_then(|call| ctx.take_end(call)).transpose()? {
            let after = *self.first_seen.get_or_insert(end.clock.epoch());
            if end.clock.epoch() > after {
                return Ok(true);
            }
            if let Some(head) = ctx.view.head(lane) {
                ctx.view.outbox.push_back((head, Request::OpenEpoch { after }));
            }
            (self.call, self.ask_at) = (None, ctx.now + SHORT_WAIT);
        }
        if self.call.is_none() && ctx.has_come(self.ask_at) {
            self.call = Some(ask_clock(ctx, lane));
        }
        Ok(false)
    }
}

/// It names no shard, and so waits for no reservation and needs no grant.
fn ask_clock(ctx: &mut OpContext, lane: Lane) -> CallId {
    ctx.ask_end(lane, Selection::Only(Vec::new()))
}

impl Operation for Barrier {
    type Output = Result<(), AppendError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        self.step(ctx).map(|has_passed| has_passed.then_some(())).transpose()
    }

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output {
        let silent = match &self.stage {
            Stage::AskingHeads { unanswered } => unanswered.last().map(|(lane, _)| *lane),
            _ => None,
        };
        Err(AppendError::Refused(Refused::NeverSent(silent.unwrap_or(ctx.view.layout.epoch_lane()))))
    }
}

/// Raises `after` to the epoch lane's clock, which a barrier need not do.
#[derive(Default)]
pub(crate) struct SeeEpoch(Option<CallId>);

impl Operation for SeeEpoch {
    type Output = Result<(), AppendError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        if let Some(outage) = ctx.view.outage {
            return Some(Err(AppendError::Refused(Refused::Outage(outage))));
        }
        let call = *self.0.get_or_insert_with(|| ask_clock(ctx, ctx.view.layout.epoch_lane()));
        Some(ctx.take_end(call)?.map(drop).map_err(AppendError::from))
    }

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output {
        Err(AppendError::Refused(Refused::NeverSent(ctx.view.layout.epoch_lane())))
    }
}
