//! Z5: the steps of ordering an erasure. Each is safe to repeat.

use std::time::Duration;

use sennit_wire::{
    Epoch, Erasure, Lane, Origin, PerOrigin, Report, Request, Response, Shard, Stamp, StreamState, Time,
    TopicId,
};

use super::calls::{CallId, Target};
use super::topics::take_topics;
use super::view::View;
use super::{GatherReports, OpContext, Operation, Topic, is_retired, place_of};
use crate::{ContextError, TopicError};

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// Sends the epoch lane's head a request about each part of an erasure, and gives the answers unless one is a refusal.
pub(crate) struct AskAboutErasure {
    parts: Vec<Erasure>,
    request: fn(u64, Box<Erasure>) -> Request,
    calls: Vec<CallId>,
    answers: Vec<Response>,
}

impl AskAboutErasure {
    pub fn new(erasure: &Erasure, request: fn(u64, Box<Erasure>) -> Request) -> Self {
        Self { parts: erasure.parts(), request, calls: Vec::new(), answers: Vec::new() }
    }
}

impl Operation for AskAboutErasure {
    type Output = Result<Vec<Response>, TopicError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        if let Some(outage) = ctx.view.outage {
            return Some(Err(TopicError::Outage(outage)));
        }
        let head = Target::Head(ctx.view.layout.epoch_lane());
        self.calls
            .extend(self.parts.drain(..).map(|part| ctx.ask(head, |id| (self.request)(id, part.into()))));
        while let Some(call) = self.calls.last() {
            match ctx.calls.take(*call)? {
                Response::Refused { refusal, .. } => return Some(Err(TopicError::Refused(refusal))),
                answer => self.answers.push(answer),
            }
            self.calls.pop();
        }
        Some(Ok(std::mem::take(&mut self.answers)))
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(TopicError::Unavailable)
    }
}

/// Asks the epoch lane's head for the last topic that has had a name, whether or not it is deleted.
pub(crate) struct FindLastTopic {
    name: String,
    call: Option<CallId>,
}

impl FindLastTopic {
    pub fn new(name: &str) -> Self {
        Self { name: name.into(), call: None }
    }

    fn step(&mut self, ctx: &mut OpContext) -> Result<Option<Topic>, TopicError> {
        if let Some(outage) = ctx.view.outage {
            return Err(TopicError::Outage(outage));
        }
        let (from, head) = (TopicId::of(&self.name)?, Target::Head(ctx.view.layout.epoch_lane()));
        let call =
            *self.call.get_or_insert_with(|| ctx.ask(head, |id| Request::Topics { id, from, limit: 1 }));
        let Some((_, mut topics)) = take_topics(ctx, call)? else { return Ok(None) };
        let last = topics.pop().filter(|it| it.name() == self.name);
        last.map(Some).ok_or_else(|| TopicError::Unknown(self.name.clone()))
    }
}

impl Operation for FindLastTopic {
    type Output = Result<Topic, TopicError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        self.step(ctx).transpose()
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(TopicError::Unavailable)
    }
}

/// Logs an entry that says nothing in the catalogue, and gives its epoch, for the other regions to [answer](super::HearFromRegions).
#[derive(Default)]
pub(crate) struct MarkCatalogue(Option<CallId>);

impl Operation for MarkCatalogue {
    type Output = Result<Epoch, TopicError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        if let Some(outage) = ctx.view.outage {
            return Some(Err(TopicError::Outage(outage)));
        }
        let head = Target::Head(ctx.view.layout.epoch_lane());
        let call = *self.0.get_or_insert_with(|| ctx.ask(head, |id| Request::MarkCatalogue { id }));
        Some(match ctx.calls.take(call)? {
            Response::Trimmed { clock, .. } => Ok(clock.epoch()),
            Response::Refused { refusal, .. } => Err(TopicError::Refused(refusal)),
            _ => unreachable!("a call takes only answers that fit it"),
        })
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(TopicError::Unavailable)
    }
}

/// Waits until the region has admitted every entry before some shards' places, and then lowers those to what is admitted.
///
/// Where a reader began is a bound and no entry, so [following](super::Follow::bookmark) a bookmark does not wait for it. Nor can
/// this wait for the bound's epoch, which may be empty and never admitted. It waits until the copies show that nothing is missing.
pub(crate) struct AwaitPlaces {
    erasure: Erasure,
    reports: Option<GatherReports>,
    /// When the next reports are due, or when those that were asked for are too late.
    due_at: Time,
    missing: Option<Stamp>,
}

impl AwaitPlaces {
    pub fn new(erasure: Erasure) -> Self {
        Self { erasure, reports: None, due_at: Time::default(), missing: None }
    }

    /// Gives the order, unless an entry before some place may be missing.
    fn resolve(&mut self, view: &View, reports: &[Report]) -> Option<Erasure> {
        let mut end = StreamState { clock: Stamp::MAX, deps: view.deps, ..StreamState::default() };
        let replicas = || reports.iter().flat_map(|it| &it.replicas);
        replicas().for_each(|it| end.deps.merge(&it.tip.deps));
        let end: PerOrigin<Stamp> = place_of(&end, view.origin);
        let has_all = |shard: Shard, origin: Origin, bound: Stamp| {
            let layout = view.layout.of(origin).as_of(bound.epoch());
            // Any other lane may have an entry that changes the shards, or decide one of theirs.
            let goal = |lane: Lane| {
                if layout.has_held(lane, shard) { bound } else { Stamp::start_of(bound.epoch()) }
            };
            layout.lanes_in_use().chain([layout.epoch_lane()]).all(|lane| {
                let copies = replicas().filter(|it| it.lane == lane).flat_map(|it| &it.copies);
                let newest =
                    copies.filter(|it| it.origin == origin).map(|it| it.tip).max_by_key(|it| it.position);
                newest.is_some_and(|tip| {
                    (tip.clock >= goal(lane) || is_retired(reports, origin))
                        && tip.entry_ceiling().min(bound).epoch() <= end[origin].epoch()
                })
            })
        };
        let places = self.erasure.shards.iter();
        let mut bounds = places
            .flat_map(|(shard, place)| place.iter().map(move |(origin, bound)| (*shard, origin, bound)));
        self.missing = bounds
            .find(|&(shard, origin, bound)| bound > end[origin] && !has_all(shard, origin, bound))
            .map(|(.., bound)| bound);
        self.missing.is_none().then(|| {
            let shards =
                self.erasure.shards.iter().map(|(shard, place)| (*shard, place.lowest(&end))).collect();
            Erasure { shards, ..Erasure::default() }
        })
    }
}

impl Operation for AwaitPlaces {
    type Output = Result<Erasure, ContextError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        let mut reports = Vec::new();
        loop {
            if let Some(outage) = ctx.view.outage {
                return Some(Err(ContextError::Outage(outage)));
            } else if let Some(erasure) = self.resolve(ctx.view, &reports) {
                return Some(Ok(erasure));
            } else if self.reports.is_none() {
                ctx.has_come(self.due_at).then_some(())?;
                let gather = self.reports.insert(GatherReports::default());
                self.due_at = ctx.now + gather.time_allowed(ctx.view.tuning.timeout / 2);
            }
            let gather = self.reports.as_mut().expect("it is asking");
            let answers = match gather.poll(ctx) {
                None if ctx.has_come(self.due_at) => gather.timeout_error(ctx),
                answers => answers?,
            };
            ctx.cancel_all();
            (self.reports, self.due_at) = (None, ctx.now + REPORT_INTERVAL);
            // A node that has stopped has another history.
            reports =
                answers.into_iter().filter_map(|(_, it)| it).filter(|it| !it.controller.is_stopped).collect();
        }
    }

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output {
        let not_yet_here =
            |stamp: Stamp| ContextError::NotYetHere { region: ctx.view.region_name(stamp.origin()), stamp };
        Err(self.missing.map_or(ContextError::Unavailable, not_yet_here))
    }
}
