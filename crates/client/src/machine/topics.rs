//! Creating topics, and looking them up in the epoch lane's catalogue.

use std::time::Duration;

use sennit_wire::{
    BadTopic, Epoch, MAX_INCARNATIONS, NewTopic, Outage, Request, Response, Retain, Selection, Shard, Shards,
    Stamp, TOPICS_PER_PAGE, Time, TopicId,
};

use super::calls::{CallId, Target};
use super::known_topics::TopicNews;
pub use super::topic::Topic;
use super::topic_checks::RAISE_POLL_INTERVAL;
use super::{ClientCore, Destination, OpContext, Operation};
use crate::TopicError;

/// How often [`AwaitTopic`] asks again.
const ARRIVAL_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl ClientCore {
    pub fn set_wall_clock(&mut self, now: std::time::SystemTime) {
        self.view.wall_ms = now.duration_since(std::time::UNIX_EPOCH).ok().map(|it| it.as_millis() as u64);
    }

    /// The topic as this client last heard of it.
    pub fn known_topic(&self, id: TopicId) -> Option<&Topic> {
        self.view.topics.get(&id)
    }

    /// The shards that an entry would have had, from each epoch on at which its keys may have moved.
    pub(crate) fn placements(&self, to: &[Destination]) -> Vec<(Epoch, Shards)> {
        self.view.topics.placements(to)
    }

    pub(crate) fn known_topic_named(&self, name: &str) -> Option<&Topic> {
        self.view.topics.live(TopicId::of(name).ok()?, |topic| topic.name() == name)
    }

    /// The first of these that is a topic's shard, and that this client has not heard of. A topic never loses one.
    #[inline]
    pub fn first_unknown(&self, shards: &[Shard]) -> Option<Shard> {
        let has =
            |id, shard: &Shard| self.known_topic(id).is_some_and(|it| shard.number() < it.shard_count());
        shards.iter().copied().find(|shard| shard.topic().is_some_and(|id| !has(id, shard)))
    }
}

/// Takes a call's topics and the clock that they are as of, and remembers them.
pub(super) fn take_topics(
    ctx: &mut OpContext,
    call: CallId,
) -> Result<Option<(Stamp, Vec<Topic>)>, TopicError> {
    take_topics_since(ctx, call, TopicNews::default(), Stamp::ZERO)
}

/// The same for a lookup. `asked` was the client's news before the lane's head gave its clock as `end`. An answer from
/// before that clock may know nothing of the news, and so is not remembered (K4).
fn take_topics_since(
    ctx: &mut OpContext,
    call: CallId,
    asked: TopicNews,
    end: Stamp,
) -> Result<Option<(Stamp, Vec<Topic>)>, TopicError> {
    match ctx.calls.take(call) {
        None => Ok(None),
        Some(Response::Topics { clock, mut topics, .. }) => {
            // It is no part of a topic, and would make equal ones differ.
            let fence = topics.iter_mut().map(|it| std::mem::take(&mut it.fence)).max().unwrap_or_default();
            let topics = topics
                .into_iter()
                .map(|it| Topic::new(it, ctx.view.origin))
                .collect::<Result<Vec<_>, _>>()?;
            if clock >= end {
                topics.iter().for_each(|topic| ctx.view.topics.remember(topic, fence, asked));
            }
            Ok(Some((clock, topics)))
        }
        Some(Response::Refused { refusal, .. }) => Err(TopicError::Refused(refusal)),
        Some(_) => unreachable!("a call takes only answers that fit it"),
    }
}

/// Gives the topics that were created in the region, or admitted to it, before it began.
pub struct FindTopics {
    /// None asks for all of them.
    only: Option<TopicId>,
    /// If given, the last topic of this name is wanted, unless it is deleted. `only` is the first one's id.
    name: Option<String>,
    asked: TopicNews,
    /// Whether a settled topic that the client remembers will do. Its retention may have changed since.
    may_be_remembered: bool,
    /// The shard and the stride of a loose period to ask for.
    loosens: Option<(Shard, u32)>,
    stage: LookupStage,
    /// Where the next page begins.
    next: TopicId,
    found: Vec<Topic>,
}

enum LookupStage {
    New,
    /// The head proves that it still leads, and gives its clock.
    AskingEnd(CallId),
    /// An answer from before that clock is a deposed head's.
    Listing(CallId, Stamp),
}

impl FindTopics {
    pub fn all() -> Self {
        Self {
            only: None,
            name: None,
            asked: TopicNews::default(),
            may_be_remembered: false,
            loosens: None,
            stage: LookupStage::New,
            next: TopicId(0),
            found: Vec::new(),
        }
    }

    pub fn one(id: TopicId) -> Self {
        Self { may_be_remembered: true, ..Self::fresh(id) }
    }

    /// Like [`Self::one`], but it always asks.
    pub fn fresh(id: TopicId) -> Self {
        Self { only: Some(id), ..Self::all() }
    }

    /// Looks the shard's topic up, once it has a [loose period](sennit_wire::LoosePeriod) for this stride.
    pub(super) fn loosening(shard: Shard, stride: u32) -> Self {
        Self { only: shard.topic(), loosens: Some((shard, stride)), ..Self::all() }
    }

    /// Turns a lookup of a name's first id into one of the topic that has the name now.
    pub fn by_name(self, name: &str) -> Self {
        Self { name: Some(name.into()), ..self }
    }

    fn is_wanted(&self, topic: &Topic) -> bool {
        match (&self.name, self.only) {
            (None, Some(id)) => topic.id == id,
            (name, _) => !topic.is_deleted() && name.as_ref().is_none_or(|name| name == topic.name()),
        }
    }

    fn ask(&mut self, ctx: &mut OpContext, end: Stamp) {
        let (from, limit) = self.only.map_or((self.next, TOPICS_PER_PAGE), |id| (id, 1));
        let target = if self.reads_history(ctx) { Target::Replica } else { Target::Head };
        let call = ctx.ask(target(ctx.view.layout.epoch_lane()), |id| match self.loosens {
            Some((shard, stride)) => Request::LoosenKeys { id, shard, stride },
            None => Request::Topics { id, from, limit },
        });
        self.stage = LookupStage::Listing(call, end);
    }

    /// A stopped region still gives its history, and so names the topics to read. It has no end to ask for.
    fn reads_history(&self, ctx: &OpContext) -> bool {
        ctx.view.outage == Some(Outage::Stopped) && (self.may_be_remembered || self.only.is_none())
    }

    fn ask_end(&mut self, ctx: &mut OpContext) {
        self.stage =
            LookupStage::AskingEnd(ctx.ask_end(ctx.view.layout.epoch_lane(), Selection::Only(Vec::new())));
    }

    /// Returns whether all are found.
    fn step(&mut self, ctx: &mut OpContext) -> Result<bool, TopicError> {
        let known = self
            .only
            .filter(|_| self.may_be_remembered)
            .and_then(|id| ctx.view.topics.live(id, |it| self.is_wanted(it)));
        if let Some(topic) = known.filter(|topic| topic.listing.settled_among >= ctx.view.origins) {
            self.found = vec![topic.clone()];
            return Ok(true);
        } else if let Some(outage) = ctx.view.outage.filter(|_| !self.reads_history(ctx)) {
            return Err(TopicError::Outage(outage));
        }
        match self.stage {
            LookupStage::New | LookupStage::AskingEnd(_) if self.reads_history(ctx) => {
                self.asked = ctx.view.topics.news;
                self.ask(ctx, Stamp::ZERO)
            }
            LookupStage::New => {
                self.asked = ctx.view.topics.news;
                self.ask_end(ctx)
            }
            LookupStage::AskingEnd(call) => {
                if let Some(end) = ctx.take_end(call).transpose().map_err(TopicError::Refused)? {
                    self.ask(ctx, end.clock);
                }
            }
            LookupStage::Listing(call, end) => match take_topics_since(ctx, call, self.asked, end)? {
                None => {}
                Some((clock, _)) if clock < end => self.ask_end(ctx),
                Some((_, mut topics)) => {
                    let is_last = topics.len() < TOPICS_PER_PAGE as usize;
                    self.next = topics.last().map_or(self.next, |last| TopicId(last.id.0 + 1));
                    topics.retain(|it| self.is_wanted(it));
                    self.found.extend(topics);
                    if is_last && self.only.is_some() && self.found.is_empty() && self.reads_history(ctx) {
                        // Another region may have it.
                        return Err(TopicError::Outage(Outage::Stopped));
                    } else if is_last {
                        return Ok(true);
                    }
                    self.ask(ctx, end);
                }
            },
        }
        Ok(false)
    }
}

impl Operation for FindTopics {
    type Output = Result<Vec<Topic>, TopicError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        self.step(ctx).map(|is_done| is_done.then(|| std::mem::take(&mut self.found))).transpose()
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(TopicError::Unavailable)
    }
}

/// Waits until the region has a topic that another region is known to have.
pub struct AwaitTopic {
    id: TopicId,
    /// The number of a shard that it must have.
    shard: u32,
    find: FindTopics,
    ask_at: Time,
}

impl AwaitTopic {
    pub fn new(id: TopicId) -> Self {
        Self { id, shard: 0, find: FindTopics::one(id), ask_at: Time(0) }
    }

    /// It waits for a raise too, if the topic lacks the shard with this number.
    pub fn with_shard(self, shard: u32) -> Self {
        Self { shard, ..self }
    }
}

impl Operation for AwaitTopic {
    type Output = Result<(), TopicError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        while ctx.has_come(self.ask_at) {
            match self.find.poll(ctx)? {
                Ok(found) if found.iter().all(|it| it.shard_count() <= self.shard && !it.is_deleted()) => {
                    (self.find, self.ask_at) = (FindTopics::fresh(self.id), ctx.now + ARRIVAL_POLL_INTERVAL)
                }
                outcome => return Some(outcome.map(drop)),
            }
        }
        None
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(TopicError::Unavailable)
    }
}

/// Creates a topic, or finds that it exists with this many shards, or was raised from that. Repeating it is safe.
///
/// If the last topic of that name is deleted, it waits until every region has heard that.
pub struct CreateTopic {
    wanted: NewTopic,
    /// When to ask again whether the name is free.
    ask_at: Option<Time>,
    call: Option<CallId>,
}

impl CreateTopic {
    pub fn new(name: &str, shards: u32) -> Self {
        Self::of(NewTopic::new(name, shards))
    }

    /// A topic that exists keeps its own configs and strictness.
    pub fn of(wanted: NewTopic) -> Self {
        let retain = wanted.retain;
        Self { wanted, ask_at: None, call: None }.retaining(retain)
    }

    /// A topic that exists must then have this retention too, unless this is the default.
    pub fn retaining(mut self, retain: Retain) -> Self {
        self.wanted.retain = retain.validate().unwrap_or(retain);
        self
    }

    fn step(&mut self, ctx: &mut OpContext) -> Result<Option<Topic>, TopicError> {
        let (wanted, lane) = (&self.wanted, ctx.view.layout.epoch_lane());
        wanted.define(ctx.view.origin)?;
        if let Some(outage) = ctx.view.outage {
            return Err(TopicError::Outage(outage));
        }
        if self.ask_at.is_some_and(|at| !ctx.has_come(at)) {
            return Ok(None);
        }
        let request = |id| Request::CreateTopic { id, topic: wanted.clone() };
        let call = *self.call.get_or_insert_with(|| ctx.ask(Target::Head(lane), request));
        let Some((_, mut topics)) = take_topics(ctx, call)? else { return Ok(None) };
        let topic = topics.pop().ok_or(TopicError::Unavailable)?;
        let (name, shards, retain) = (topic.name().to_owned(), topic.shard_count(), topic.retain());
        if name != wanted.name {
            Err(TopicError::Collision(name))
        } else if topic.is_deleted() && topic.incarnation() + 1 == MAX_INCARNATIONS {
            Err(BadTopic::NameSpent.into())
        } else if topic.is_deleted() {
            (self.ask_at, self.call) = (Some(ctx.now + ARRIVAL_POLL_INTERVAL), None);
            self.step(ctx)
        } else if !topic.may_have_had(wanted.shards) && !topic.has_fixed_count() {
            Err(TopicError::Exists { name, shards })
        } else if ![Retain::Default, retain].contains(&wanted.retain) {
            Err(TopicError::OtherRetention { name, retain })
        } else {
            Ok(Some(topic))
        }
    }
}

impl Operation for CreateTopic {
    type Output = Result<Topic, TopicError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        self.step(ctx).transpose()
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(self
            .ask_at
            .map_or(TopicError::Unavailable, |_| TopicError::BeingDeleted(self.wanted.name.clone())))
    }
}

/// Deletes a topic, and waits until every lane of the region refuses it. Repeating it is safe.
pub struct DeleteTopic {
    topic: TopicId,
    call: Option<CallId>,
}

impl DeleteTopic {
    pub fn new(topic: TopicId) -> Self {
        Self { topic, call: None }
    }
}

impl Operation for DeleteTopic {
    type Output = Result<(), TopicError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        if let Some(outage) = ctx.view.outage {
            return Some(Err(TopicError::Outage(outage)));
        }
        let (topic, head) = (self.topic, Target::Head(ctx.view.layout.epoch_lane()));
        let call = *self.call.get_or_insert_with(|| ctx.ask(head, |id| Request::DeleteTopic { id, topic }));
        take_topics(ctx, call).map(|answer| answer.map(drop)).transpose()
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(TopicError::Unavailable)
    }
}

/// Raises a topic's count of shards, and waits until the region places keys by that. Repeating it is safe.
pub struct ResizeTopic {
    topic: Topic,
    shards: u32,
    ask_at: Time,
    call: Option<CallId>,
}

impl ResizeTopic {
    pub fn new(topic: &Topic, shards: u32) -> Self {
        Self { topic: topic.clone(), shards, ask_at: Time(0), call: None }
    }

    fn step(&mut self, ctx: &mut OpContext) -> Result<Option<Topic>, TopicError> {
        let (topic, shards, head) = (self.topic.id, self.shards, Target::Head(ctx.view.layout.epoch_lane()));
        if let Some(outage) = ctx.view.outage {
            return Err(TopicError::Outage(outage));
        }
        while ctx.has_come(self.ask_at) {
            let request = |id| Request::ResizeTopic { id, topic, shards };
            let call = *self.call.get_or_insert_with(|| ctx.ask(head, request));
            let Some((_, topics)) = take_topics(ctx, call)? else { break };
            let found = topics.into_iter().find(|it| it.id == topic && !it.is_deleted());
            let found = found.ok_or_else(|| TopicError::Unknown(self.topic.name().into()))?;
            found.check_resize(shards)?;
            if found.shard_count() == shards && !found.is_being_raised() {
                return Ok(Some(found));
            }
            (self.ask_at, self.call) = (ctx.now + RAISE_POLL_INTERVAL, None);
        }
        Ok(None)
    }
}

impl Operation for ResizeTopic {
    type Output = Result<Topic, TopicError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        self.step(ctx).transpose()
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(TopicError::Unavailable)
    }
}
