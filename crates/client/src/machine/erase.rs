//! Ordering an erasure. Each operation ends once no reader of this region gets the entries, and is safe to repeat.

use sennit_wire::{Bookmark, Erasure, PerOrigin, Refusal, Request, Response, Shard, TopicId, has_shard};

use super::calls::{CallId, Target};
use super::topics::take_topics;
use super::{Follow, OpContext, Operation, SessionState};
use crate::{TopicError, TrimError};

/// The parts of an order that the epoch lane's head has yet to answer.
struct Order(Vec<CallId>);

impl Order {
    fn send(ctx: &mut OpContext, erasure: &Erasure) -> Self {
        let head = Target::Head(ctx.view.layout.epoch_lane());
        let send = |part| ctx.ask(head, |id| Request::Erase { id, erasure: Box::new(part) });
        Self(erasure.parts().into_iter().map(send).collect())
    }

    /// Returns whether all are answered.
    fn poll(&mut self, ctx: &mut OpContext) -> Result<bool, Refusal> {
        while let Some(response) = self.0.last().and_then(|call| ctx.calls.take(*call)) {
            if let Response::Refused { refusal, .. } = response {
                return Err(refusal);
            }
            self.0.pop();
        }
        Ok(self.0.is_empty())
    }
}

/// Erases every topic that has had a name so far.
pub(crate) struct EraseTopic {
    name: String,
    lookup: Option<CallId>,
    order: Option<Order>,
}

impl EraseTopic {
    pub fn new(name: &str) -> Self {
        Self { name: name.into(), lookup: None, order: None }
    }

    fn step(&mut self, ctx: &mut OpContext) -> Result<bool, TopicError> {
        if let Some(outage) = ctx.view.outage {
            return Err(TopicError::Outage(outage));
        }
        if let Some(order) = &mut self.order {
            return order.poll(ctx).map_err(TopicError::Refused);
        }
        let (first, head) = (TopicId::of(&self.name)?, Target::Head(ctx.view.layout.epoch_lane()));
        let call = *self
            .lookup
            .get_or_insert_with(|| ctx.ask(head, |id| Request::Topics { id, from: first, limit: 1 }));
        let Some((_, mut topics)) = take_topics(ctx, call)? else { return Ok(false) };
        let last = topics
            .pop()
            .filter(|it| it.name() == self.name)
            .ok_or_else(|| TopicError::Unknown(self.name.clone()))?;
        let topics = (0..=last.incarnation())
            .map(|number| (first.incarnation(number), PerOrigin::default()))
            .collect();
        self.order = Some(Order::send(ctx, &Erasure { topics, ..Erasure::default() }));
        Ok(false)
    }
}

impl Operation for EraseTopic {
    type Output = Result<(), TopicError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        self.step(ctx).map(|is_done| is_done.then_some(())).transpose()
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(TopicError::Unavailable)
    }
}

/// Erases all that a bookmark's reader had of some shards.
pub(crate) struct EraseShards {
    erasure: Erasure,
    /// Until the region has what that reader had, and it is known to be of this history.
    follow: Follow,
    order: Option<Order>,
}

impl EraseShards {
    pub fn new(session: &SessionState, shards: Vec<Shard>, before: &Bookmark) -> Result<Self, TrimError> {
        let parts = before.parts();
        let place = |shard| Some((shard, parts.iter().find(|part| has_shard(&part.shards, shard))?.place()));
        let shards = shards.into_iter().map(place).collect::<Option<_>>().ok_or(TrimError::OtherShards)?;
        let (erasure, follow) = (Erasure { shards, ..Erasure::default() }, Follow::bookmark(session, before));
        if erasure.is_empty() { Err(TrimError::NoShards) } else { Ok(Self { erasure, follow, order: None }) }
    }

    fn step(&mut self, ctx: &mut OpContext) -> Result<bool, TrimError> {
        if let Some(outage) = ctx.view.outage {
            return Err(TrimError::Outage(outage));
        }
        if let Some(order) = &mut self.order {
            return order.poll(ctx).map_err(TrimError::Refused);
        }
        if self.follow.poll(ctx).transpose().map_err(TrimError::Bookmark)?.is_some() {
            ctx.cancel_all();
            self.order = Some(Order::send(ctx, &self.erasure));
        }
        Ok(false)
    }
}

impl Operation for EraseShards {
    type Output = Result<(), TrimError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        self.step(ctx).map(|is_done| is_done.then_some(())).transpose()
    }

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output {
        match self.order {
            None => self.follow.timeout_error(ctx).map_err(TrimError::Bookmark),
            Some(_) => Err(TrimError::Unavailable(ctx.view.layout.epoch_lane())),
        }
    }
}
