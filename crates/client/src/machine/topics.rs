//! Creating topics, and looking them up in the epoch lane's catalogue.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{
    BadTopic, Configs, KeyHash, KeyHashes, MAX_INCARNATIONS, NewTopic, Origin, PlacedKey, Request, Response,
    Retain, Selection, Shard, ShardSet, Stamp, TOPICS_PER_PAGE, Time, TopicDefinition, TopicId, TopicListing,
    after_own_prefix, gcd, validate_configs,
};

use super::calls::{CallId, Target};
use super::{ClientCore, KeyLocation, OpContext, Operation, TopicKey};
use crate::TopicError;

/// How often [`AwaitTopic`] asks again.
const ARRIVAL_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A named set of shards. Give it to an append, whose key picks one of them, or to a read, which takes them all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topic {
    id: TopicId,
    listing: TopicListing,
    /// The region in which it was looked up.
    origin: Origin,
}

impl Topic {
    pub fn name(&self) -> &str {
        &self.listing.definition.name
    }

    /// A topic that takes the name of a deleted one has another id.
    pub fn id(&self) -> TopicId {
        self.id
    }

    pub(crate) fn incarnation(&self) -> u32 {
        self.listing.definition.options.incarnation
    }

    /// Only a lookup by id gives such a topic.
    #[doc(hidden)]
    pub fn is_deleted(&self) -> bool {
        self.listing.definition.options.is_deleted
    }

    pub fn shard_count(&self) -> u32 {
        self.listing.definition.shards
    }

    /// How long it keeps its entries, as of when it was looked up.
    pub fn retain(&self) -> Retain {
        self.listing.definition.retain()
    }

    /// The hash by which the lookup's region places keys.
    pub fn key_hash(&self) -> KeyHash {
        self.listing.definition.options.key_hash
    }

    /// If not, it is *lax*: an entry may be on any shard whatever its key, so reads and guards by key are refused.
    pub fn has_strict_keys(&self) -> bool {
        !self.listing.definition.options.is_lax
    }

    /// Whether an entry with this key belongs on the shard with this number, in the lookup's region. A gateway must ask
    /// this if its clients choose shards.
    pub fn accepts_key(&self, key: impl AsRef<[u8]>, number: u32) -> bool {
        !self.has_strict_keys() || self.key_hash().of(key.as_ref()) % self.key_modulus() == number
    }

    /// As of when it was looked up.
    pub fn configs(&self) -> &Configs {
        &self.listing.definition.options.configs
    }

    pub fn shards(&self) -> impl Iterator<Item = Shard> + use<> {
        ShardSet::from(self).known_shards()
    }

    /// None unless `number` is below the count of shards.
    pub fn shard(&self, number: u32) -> Option<Shard> {
        (number < self.shard_count()).then(|| self.id.shard(number))
    }

    /// Stands for a key. An append goes to the key's shard in its own region, and a read takes every shard that can have
    /// the key in any region, with whatever other entries those have. It stays right through splits and restores.
    pub fn key(&self, key: impl AsRef<[u8]>) -> TopicKey {
        TopicKey(self.place(KeyHashes::of(key.as_ref())))
    }

    /// The same as [`Self::key`].
    pub fn shard_for(&self, key: impl AsRef<[u8]>) -> TopicKey {
        self.key(key)
    }

    /// [The key](Self::key), for a call that takes several shards.
    pub fn shards_for(&self, key: impl AsRef<[u8]>) -> std::iter::Once<TopicKey> {
        std::iter::once(self.key(key))
    }

    /// The key's shards as of this lookup.
    pub fn locate(&self, key: impl AsRef<[u8]>) -> KeyLocation {
        let here = self.key(key).0.shard();
        let anywhere =
            if self.has_strict_keys() { self.key_class(here).collect() } else { self.shards().collect() };
        KeyLocation { here, anywhere }
    }

    pub(crate) fn place(&self, hashes: KeyHashes) -> PlacedKey {
        let TopicListing { first_shards, settled_among, .. } = self.listing;
        let hash = hashes.by(self.key_hash());
        let (number, first_number) = (hash % self.key_modulus(), hash % first_shards);
        PlacedKey { topic: self.id, hashes, number, first_number, settled_among }
    }

    /// The shards that may have a key in common with this one, itself included.
    pub(crate) fn key_class(&self, shard: Shard) -> impl Iterator<Item = Shard> + use<> {
        let (id, stride) = (self.id, self.key_stride());
        (shard.number() % stride..self.shard_count()).step_by(stride as usize).map(move |it| id.shard(it))
    }

    /// The count by which the region places keys.
    pub(crate) fn key_modulus(&self) -> u32 {
        if self.listing.key_modulus == 0 { self.shard_count() } else { self.listing.key_modulus }
    }

    /// A key's shards are a multiple of this apart. It is the count of shards if all regions gave the same.
    pub(crate) fn key_stride(&self) -> u32 {
        let TopicDefinition { key_stride, shards, .. } = self.listing.definition;
        gcd(key_stride, gcd(shards, self.listing.first_shards))
    }

    /// Whether it is a group's or of snapshots. Those place no keys, so their counts do not matter.
    pub(crate) fn has_fixed_count(&self) -> bool {
        after_own_prefix(self.name()).is_some()
    }

    /// Whether each of so many regions had logged it.
    pub(crate) fn is_settled_among(&self, origins: u8) -> bool {
        self.listing.settled_among >= origins
    }

    /// Its count of shards when the region first heard of it.
    pub(crate) fn first_shards(&self) -> u32 {
        self.listing.first_shards
    }

    /// The shard that the key with these hashes had when the region first heard of the topic.
    pub(crate) fn first_shard_of(&self, hashes: KeyHashes) -> Shard {
        self.place(hashes).as_at_first().shard()
    }

    /// Whether every region had heard of it when it was looked up. Until then another may create it with
    /// more shards. That moves no key, and readers of the topic miss nothing either way.
    pub fn is_settled(&self) -> bool {
        self.listing.settled_among > 0
    }

    fn new(listing: TopicListing, origin: Origin) -> Result<Self, TopicError> {
        let id = listing.definition.validate()?;
        let is_sound = (1..=listing.definition.shards).contains(&listing.first_shards)
            && listing.key_modulus <= listing.definition.shards;
        if is_sound { Ok(Self { id, listing, origin }) } else { Err(BadTopic::ShardCount.into()) }
    }
}

impl From<&Topic> for ShardSet {
    #[inline]
    fn from(topic: &Topic) -> Self {
        let TopicListing { settled_among, first_shards, .. } = topic.listing;
        let (id, shards, key_modulus) = (topic.id, topic.shard_count(), topic.key_modulus());
        let agreed = if topic.key_stride() == shards { (1u32 << settled_among.min(16)) - 1 } else { 0 };
        let placed_in = agreed as u16 | 1 << topic.origin.0;
        Self::Topic {
            id,
            shards,
            settled_among,
            first_shards,
            key_modulus,
            key_hash: topic.key_hash(),
            placed_in,
        }
    }
}

impl ClientCore {
    pub fn set_wall_clock(&mut self, now: std::time::SystemTime) {
        self.view.wall_ms = now.duration_since(std::time::UNIX_EPOCH).ok().map(|it| it.as_millis() as u64);
    }

    /// The topic as this client last heard of it.
    pub fn known_topic(&self, id: TopicId) -> Option<&Topic> {
        self.view.topics.get(&id)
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

/// Takes a call's topics and the clock that they are as of, and remembers them. `deleted_shards` is the client's
/// count of those when it asked, or lower.
fn take_topics(
    ctx: &mut OpContext,
    call: CallId,
    deleted_shards: u64,
) -> Result<Option<(Stamp, Vec<Topic>)>, TopicError> {
    match ctx.calls.take(call) {
        None => Ok(None),
        Some(Response::Topics { clock, topics, .. }) => {
            let topics = topics
                .into_iter()
                .map(|it| Topic::new(it, ctx.view.origin))
                .collect::<Result<Vec<_>, _>>()?;
            topics.iter().for_each(|topic| ctx.view.topics.remember(topic, deleted_shards));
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
    deleted_shards: u64,
    /// Whether a settled topic that the client remembers will do. Its retention may have changed since.
    may_be_remembered: bool,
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
            deleted_shards: 0,
            may_be_remembered: false,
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
        let call =
            ctx.ask(Target::Head(ctx.view.layout.epoch_lane()), |id| Request::Topics { id, from, limit });
        self.stage = LookupStage::Listing(call, end);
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
        } else if let Some(outage) = ctx.view.outage {
            return Err(TopicError::Outage(outage));
        }
        match self.stage {
            LookupStage::New => {
                self.deleted_shards = ctx.view.topics.deleted_shards;
                self.ask_end(ctx)
            }
            LookupStage::AskingEnd(call) => {
                if let Some(end) = ctx.take_end(call).transpose().map_err(TopicError::Refused)? {
                    self.ask(ctx, end.clock);
                }
            }
            LookupStage::Listing(call, end) => match take_topics(ctx, call, self.deleted_shards)? {
                None => {}
                Some((clock, _)) if clock < end => self.ask_end(ctx),
                Some((_, mut topics)) => {
                    let is_last = topics.len() < TOPICS_PER_PAGE as usize;
                    self.next = topics.last().map_or(self.next, |last| TopicId(last.id.0 + 1));
                    topics.retain(|it| self.is_wanted(it));
                    self.found.extend(topics);
                    if is_last {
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
    find: FindTopics,
    ask_at: Time,
}

impl AwaitTopic {
    pub fn new(id: TopicId) -> Self {
        Self { id, find: FindTopics::one(id), ask_at: Time(0) }
    }
}

impl Operation for AwaitTopic {
    type Output = Result<(), TopicError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        while ctx.has_come(self.ask_at) {
            match self.find.poll(ctx)? {
                Ok(found) if found.is_empty() => {
                    *self = Self { ask_at: ctx.now + ARRIVAL_POLL_INTERVAL, ..Self::new(self.id) }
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

/// Creates a topic, or finds that it exists with this many shards. Repeating it is safe.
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
        let Some((_, mut topics)) = take_topics(ctx, call, 0)? else { return Ok(None) };
        let topic = topics.pop().ok_or(TopicError::Unavailable)?;
        let (name, shards, retain) = (topic.name().to_owned(), topic.shard_count(), topic.retain());
        if name != wanted.name {
            Err(TopicError::Collision(name))
        } else if topic.is_deleted() && topic.incarnation() + 1 == MAX_INCARNATIONS {
            Err(BadTopic::NameSpent.into())
        } else if topic.is_deleted() {
            (self.ask_at, self.call) = (Some(ctx.now + ARRIVAL_POLL_INTERVAL), None);
            self.step(ctx)
        } else if shards != wanted.shards && !topic.has_fixed_count() {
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
        take_topics(ctx, call, 0).map(|answer| answer.map(drop)).transpose()
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(TopicError::Unavailable)
    }
}

/// Changes a topic's retention, here at once and in the other regions as they hear of it. Repeating it is safe.
pub struct SetRetention {
    name: String,
    /// Known once it has asked.
    topic: Option<TopicId>,
    retain: Retain,
    /// Zero at first, which only asks what the present one is.
    revision: u64,
    call: Option<CallId>,
}

impl SetRetention {
    pub fn new(name: &str, retain: Retain) -> Self {
        Self { name: name.into(), topic: None, retain, revision: 0, call: None }
    }

    fn step(&mut self, ctx: &mut OpContext) -> Result<Option<Topic>, TopicError> {
        let (topic, lane) = (self.topic.unwrap_or(TopicId::of(&self.name)?), ctx.view.layout.epoch_lane());
        self.retain = self.retain.validate_for(&self.name)?;
        if let Some(outage) = ctx.view.outage {
            return Err(TopicError::Outage(outage));
        }
        loop {
            let request =
                |id| Request::SetRetention { id, topic, revision: self.revision, retain: self.retain };
            let call = *self.call.get_or_insert_with(|| ctx.ask(Target::Head(lane), request));
            let Some((_, mut topics)) = take_topics(ctx, call, 0)? else { return Ok(None) };
            let found = topics.pop().filter(|found| {
                found.name() == self.name && !found.is_deleted() && self.topic.is_none_or(|id| id == found.id)
            });
            let found = found.ok_or_else(|| TopicError::Unknown(self.name.clone()))?;
            if found.retain() == self.retain {
                return Ok(Some(found));
            }
            self.topic = Some(found.id);
            (self.revision, self.call) = (found.listing.definition.retention.revision() + 1, None);
        }
    }
}

impl Operation for SetRetention {
    type Output = Result<Topic, TopicError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        self.step(ctx).transpose()
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(TopicError::Unavailable)
    }
}

/// Sets or removes some of a topic's configs, by compare-and-swap on their revision. Repeating it is safe.
pub struct AlterConfigs {
    name: String,
    /// Known once it has asked.
    topic: Option<TopicId>,
    changes: BTreeMap<String, Option<String>>,
    call: Option<CallId>,
}

impl AlterConfigs {
    pub fn new(name: &str, changes: BTreeMap<String, Option<String>>) -> Self {
        Self { name: name.into(), topic: None, changes, call: None }
    }

    fn step(&mut self, ctx: &mut OpContext) -> Result<Option<Topic>, TopicError> {
        let (topic, head) =
            (self.topic.unwrap_or(TopicId::of(&self.name)?), Target::Head(ctx.view.layout.epoch_lane()));
        if let Some(outage) = ctx.view.outage {
            return Err(TopicError::Outage(outage));
        }
        // Revision 0 only asks what they are.
        let question = |id| Request::SetConfigs { id, topic, revision: 0, configs: Configs::new() };
        let call = *self.call.get_or_insert_with(|| ctx.ask(head, question));
        let Some((_, mut topics)) = take_topics(ctx, call, 0)? else { return Ok(None) };
        let found = topics.pop().filter(|found| {
            found.name() == self.name && !found.is_deleted() && self.topic.is_none_or(|id| id == found.id)
        });
        let found = found.ok_or_else(|| TopicError::Unknown(self.name.clone()))?;
        let mut configs = found.configs().clone();
        configs.retain(|name, _| !self.changes.contains_key(name));
        configs.extend(self.changes.iter().filter_map(|(name, value)| Some((name.clone(), value.clone()?))));
        if configs == *found.configs() {
            return Ok(Some(found));
        }
        validate_configs(&configs)?;
        let topic = *self.topic.insert(found.id);
        let revision = found.listing.definition.options.configs_revision + 1;
        self.call = Some(ctx.ask(head, |id| Request::SetConfigs { id, topic, revision, configs }));
        Ok(None)
    }
}

impl Operation for AlterConfigs {
    type Output = Result<Topic, TopicError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        self.step(ctx).transpose()
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(TopicError::Unavailable)
    }
}
