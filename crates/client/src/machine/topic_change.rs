//! Changing a topic's retention and configs, by compare-and-swap on both.

use sennit_wire::{Request, Retain, TopicChange, TopicId};

use super::calls::{CallId, Target};
use super::topics::take_topics;
use super::{OpContext, Operation, Topic};
use crate::TopicError;

/// Makes a change unless the topic's settings have changed since a lookup.
pub(crate) struct SwapSettings {
    basis: Topic,
    change: TopicChange,
    /// With the digest that the settings have if it succeeds.
    call: Option<(CallId, u64)>,
}

pub(crate) struct Swapped {
    pub topic: Topic,
    /// It may be false of a change that was made, if another has followed.
    pub has_succeeded: bool,
}

impl SwapSettings {
    pub fn new(basis: Topic, change: TopicChange) -> Self {
        Self { basis, change, call: None }
    }

    fn step(&mut self, ctx: &mut OpContext) -> Result<Option<Swapped>, TopicError> {
        let (id, definition) = (self.basis.id, &self.basis.listing.definition);
        let (call, wanted) = match self.call {
            Some(asked) => asked,
            None => {
                let wanted = definition.changed(ctx.view.origin, &self.change)?.settings_digest();
                let call = ask(ctx, id, Some(definition.settings_digest()), self.change.clone());
                *self.call.insert((call, wanted))
            }
        };
        let Some(topic) = take_topic(ctx, call, self.basis.name())? else { return Ok(None) };
        if topic.id != id {
            return Err(TopicError::Unknown(topic.name().into()));
        }
        let has_succeeded = topic.listing.definition.settings_digest() == wanted;
        Ok(Some(Swapped { topic, has_succeeded }))
    }
}

impl Operation for SwapSettings {
    type Output = Result<Swapped, TopicError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        self.step(ctx).transpose()
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(TopicError::Unavailable)
    }
}

/// Makes a change whatever the settings are, here at once and in the other regions as they hear of it. Repeating it is safe.
pub struct ChangeTopic {
    name: String,
    change: TopicChange,
    stage: Stage,
}

enum Stage {
    New,
    Asking(CallId),
    Swapping(Box<SwapSettings>),
}

impl ChangeTopic {
    pub fn new(name: &str, change: TopicChange) -> Self {
        Self { name: name.into(), change, stage: Stage::New }
    }

    pub fn retention(name: &str, retain: Retain) -> Self {
        Self::new(name, TopicChange { retain: Some(retain), ..TopicChange::default() })
    }

    fn step(&mut self, ctx: &mut OpContext) -> Result<Option<Topic>, TopicError> {
        loop {
            let found = match &mut self.stage {
                Stage::New => {
                    let id = TopicId::of(&self.name)?;
                    self.change.retain.map(|retain| retain.validate_for(&self.name)).transpose()?;
                    self.stage = Stage::Asking(ask(ctx, id, None, TopicChange::default()));
                    continue;
                }
                Stage::Asking(call) => take_topic(ctx, *call, &self.name)?,
                Stage::Swapping(swap) => match swap.step(ctx)? {
                    Some(Swapped { topic, has_succeeded: true }) => return Ok(Some(topic)),
                    swapped => swapped.map(|it| it.topic),
                },
            };
            let Some(basis) = found else { return Ok(None) };
            self.stage = Stage::Swapping(Box::new(SwapSettings::new(basis, self.change.clone())));
        }
    }
}

impl Operation for ChangeTopic {
    type Output = Result<Topic, TopicError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        self.step(ctx).transpose()
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(TopicError::Unavailable)
    }
}

fn ask(ctx: &mut OpContext, topic: TopicId, digest: Option<u64>, change: TopicChange) -> CallId {
    let head = Target::Head(ctx.view.layout.epoch_lane());
    ctx.ask(head, |id| Request::ChangeTopic { id, topic, digest, change })
}

/// The topic that has this name now, once the call is answered.
fn take_topic(ctx: &mut OpContext, call: CallId, name: &str) -> Result<Option<Topic>, TopicError> {
    if let Some(outage) = ctx.view.outage {
        return Err(TopicError::Outage(outage));
    }
    let Some((_, mut topics)) = take_topics(ctx, call)? else { return Ok(None) };
    let found = topics.pop().filter(|found| found.name() == name && !found.is_deleted());
    found.map(Some).ok_or_else(|| TopicError::Unknown(name.into()))
}
