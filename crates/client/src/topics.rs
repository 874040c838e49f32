//! Topics by name, and shards as people write them: `3`, `orders`, `orders/2`.

use std::collections::BTreeMap;
use std::ops::Range;

use sennit_wire::{
    Bookmark, Malformed, NewTopic, Outage, PlacedKey, Refusal, Retain, Shard, ShardRanges, ShardSet,
    TopicChange, TopicId, after_own_prefix,
};

use crate::machine::{
    AwaitTopic, ChangeTopic, Chooser, CreateTopic, DeleteTopic, Destination, FindTopics, Follow,
    HearFromRegions, MarkCatalogue, ResizeTopic, SwapSettings,
};
use crate::{
    AppendError, BadConditions, BadEntry, Client, Conditions, ContextError, ReadError, Refused, Topic,
    TopicError, TrimError,
};

impl Client {
    /// Creates a topic, here at once and in the other regions as entries reach them. It succeeds if the topic
    /// exists with this many shards, or was [raised](Self::resize_topic) from that.
    /// Regions that create one name in a split get one topic, with the larger count.
    pub async fn create_topic(&self, name: &str, shards: u32) -> Result<Topic, TopicError> {
        self.shared().run(CreateTopic::new(name, shards)).await
    }

    /// Like [`Self::create_topic`], with a retention of the topic's own. It fails if the topic exists with another.
    pub async fn create_topic_with(
        &self,
        name: &str,
        shards: u32,
        retain: Retain,
    ) -> Result<Topic, TopicError> {
        self.shared().run(CreateTopic::new(name, shards).retaining(retain)).await
    }

    /// Like [`Self::create_topic_with`], with every choice. A topic that exists keeps its own configs and strictness. If
    /// regions create one name in a split and any makes it lax, it is lax.
    pub async fn create_topic_from(&self, topic: NewTopic) -> Result<Topic, TopicError> {
        self.shared().run(CreateTopic::of(topic)).await
    }

    /// Sets the [configs](Topic::configs) that are given a value, and removes those that are given none. It needs the grant
    /// to trim the topic. If regions change one config concurrently, all end up with one region's value.
    pub async fn alter_configs(
        &self,
        name: &str,
        changes: BTreeMap<String, Option<String>>,
    ) -> Result<Topic, TopicError> {
        self.shared().run(ChangeTopic::new(name, TopicChange { retain: None, configs: changes })).await
    }

    /// Changes how long a topic keeps its entries, here at once and in the other regions as they hear of it. Unless it shortens
    /// what they all have, it then waits for them, and [fails](TopicError::RetentionUnheard) while one may still delete by the old retention.
    pub async fn set_retention(&self, name: &str, retain: Retain) -> Result<Topic, TopicError> {
        retain.validate_for(name)?;
        let is_safe = self.is_shorter_everywhere(self.describe_topic(name).await?.retain(), retain).await;
        let topic = self.shared().run(ChangeTopic::retention(name, retain)).await?;
        if !is_safe {
            self.hear_from_regions(TopicError::RetentionUnheard).await?;
        }
        Ok(topic)
    }

    /// Whether it shortens the retention, and every living region has admitted this one's catalogue, and so has that retention too.
    /// One that changes nothing here may repeat one that failed.
    async fn is_shorter_everywhere(&self, before: Retain, after: Retain) -> bool {
        if before == after || before.longer(after) != before {
            return false;
        } else if self.shared().with(|state, _| state.machine.origins()) == 1 {
            return true;
        }
        let (reports, lane) = (self.reports().await, self.layout().epoch_lane());
        let reports = || reports.iter().filter_map(|(_, report)| report.as_ref());
        let catalogues = reports().flat_map(|it| &it.replicas).filter(|it| it.lane == lane);
        let Some(newest) = catalogues.map(|it| it.tip.newest_entry).max() else { return false };
        let regions = || reports().flat_map(|it| &it.regions).filter(|it| it.origin != self.origin());
        regions()
            .all(|one| regions().any(|it| it.origin == one.origin && (it.retired || it.admitted >= newest)))
    }

    /// Makes a change unless the topic's retention or configs have changed since this lookup. After false, look the
    /// topic up again, and work the change out afresh.
    #[doc(hidden)]
    pub async fn change_found_topic(&self, topic: &Topic, change: TopicChange) -> Result<bool, TopicError> {
        let is_safe = match change.retain {
            Some(retain) => self.is_shorter_everywhere(topic.retain(), retain).await,
            None => true,
        };
        let has_succeeded = self.shared().run(SwapSettings::new(topic.clone(), change)).await?.has_succeeded;
        if has_succeeded && !is_safe {
            self.hear_from_regions(TopicError::RetentionUnheard).await?;
        }
        Ok(has_succeeded)
    }

    /// Deletes a topic and all of its entries, here at once and in the other regions as they hear of it. Whatever those
    /// append to it meanwhile is deleted too, so it is [refused](TopicError::DeletionUnheard) unless they all answer first. It needs
    /// the grant to trim the topic.
    ///
    /// The name is free once every region has heard. A [`Topic`], bookmark or group of the old topic never stands for the new one.
    pub async fn delete_topic(&self, name: &str) -> Result<(), TopicError> {
        self.delete_found_topic(&self.find_to_delete(name).await?).await
    }

    /// Like [`Self::delete_topic`], though some region does not answer. **All that it appends to the topic until it hears is lost.**
    pub async fn force_delete_topic(&self, name: &str) -> Result<(), TopicError> {
        self.force_delete_found_topic(&self.find_to_delete(name).await?).await
    }

    async fn find_to_delete(&self, name: &str) -> Result<Topic, TopicError> {
        if name == sennit_wire::KAFKA_GROUPS_TOPIC {
            return Err(crate::BadTopic::Permanent.into());
        }
        self.describe_topic(name).await
    }

    /// Like [`Self::delete_topic`], but it never deletes a later topic of the same name.
    #[doc(hidden)]
    pub async fn delete_found_topic(&self, topic: &Topic) -> Result<(), TopicError> {
        self.hear_from_regions(TopicError::DeletionUnheard).await?;
        self.force_delete_found_topic(topic).await
    }

    #[doc(hidden)]
    pub async fn force_delete_found_topic(&self, topic: &Topic) -> Result<(), TopicError> {
        self.shared().run(DeleteTopic::new(topic.id())).await
    }

    /// Raises a topic's count of shards to a multiple of that, here at once and in the other regions as they hear of it.
    /// It needs the grant to trim the topic, and is safe to repeat.
    ///
    /// Keys spread over the new shards, and each keeps its order and its guards. Writers, readers, groups and state machines
    /// go on by themselves, with the [`Topic`] that they have. But **tags that are not keys are
    /// [refused](BadConditions::TagNotAKey) from then on**, since their entries might no longer meet.
    pub async fn resize_topic(&self, name: &str, shards: u32) -> Result<Topic, TopicError> {
        self.resize_found_topic(&self.describe_topic(name).await?, shards).await
    }

    /// Like [`Self::resize_topic`], but it never raises a later topic of the same name.
    #[doc(hidden)]
    pub async fn resize_found_topic(&self, topic: &Topic, shards: u32) -> Result<Topic, TopicError> {
        self.shared().run(ResizeTopic::new(topic, shards)).await
    }

    /// Gives each whole topic the shards that it has now. It always asks, since an idle client may not have heard of a raise.
    pub(crate) async fn with_present_counts(
        &self,
        mut sets: Vec<ShardSet>,
    ) -> Result<Vec<ShardSet>, TopicError> {
        for set in &mut sets {
            if let ShardSet::Topic { id, .. } = *set
                && let Some(found) = self.shared().run(FindTopics::fresh(id)).await?.pop()
                && found.id() == id
                && found.is_raised()
            {
                *set = (&found).into();
            }
        }
        Ok(sets)
    }

    pub(crate) async fn for_trim(&self, sets: Vec<ShardSet>) -> Result<Vec<ShardSet>, TrimError> {
        self.with_present_counts(sets).await.map_err(|error| self.as_trim_error(error))
    }

    pub(crate) fn as_trim_error(&self, error: TopicError) -> TrimError {
        match error {
            TopicError::Outage(outage) => TrimError::Outage(outage),
            TopicError::Refused(refusal) => refusal.into(),
            _ => TrimError::Unavailable(self.cluster().layout().epoch_lane()),
        }
    }

    /// Waits until this region has all that the other living ones had written before the call. It needs a grant to trim or erase.
    /// `unheard` makes the error from the name of one that does not answer.
    #[doc(hidden)]
    pub async fn hear_from_regions(&self, unheard: fn(String) -> TopicError) -> Result<(), TopicError> {
        if self.shared().with(|state, _| state.machine.origins()) == 1 {
            return Ok(());
        }
        let epoch = self.shared().run(MarkCatalogue::default()).await?;
        self.shared().run(HearFromRegions::new(Some(epoch), None)).await.map_err(unheard)
    }

    /// Looks a topic up. Once it is [settled](Topic::is_settled), the client remembers it, and asks no node until it hears that some topic is deleted or resized.
    pub async fn topic(&self, name: &str) -> Result<Topic, TopicError> {
        self.find_topic(name, FindTopics::one).await
    }

    /// Like [`Self::topic`], but it always asks, and so has the present [retention](Topic::retain).
    pub async fn describe_topic(&self, name: &str) -> Result<Topic, TopicError> {
        self.find_topic(name, FindTopics::fresh).await
    }

    /// Like [`Self::topic`], but it asks again if the topic that it remembers will not do. So no refusal rests on that.
    #[doc(hidden)]
    pub async fn topic_for(&self, name: &str, will_do: impl Fn(&Topic) -> bool) -> Result<Topic, TopicError> {
        match self.topic(name).await? {
            topic if will_do(&topic) => Ok(topic),
            _ => self.describe_topic(name).await,
        }
    }

    /// Like [`Self::topic`], but it never gives another topic that has taken the name, and may give a deleted one.
    #[doc(hidden)]
    pub async fn topic_with_id(&self, id: TopicId) -> Result<Topic, TopicError> {
        let found = self.shared().run(FindTopics::one(id)).await?.pop();
        found.ok_or_else(|| TopicError::Unknown(self.shard_name(id.shard(0))))
    }

    /// What the client's last lookup of a topic found, if it still has that. It asks no node.
    #[doc(hidden)]
    pub fn remembered_topic(&self, id: TopicId) -> Option<Topic> {
        self.shared().state.lock().machine.known_topic(id).cloned()
    }

    /// The client's own lookup of a topic. None if another has taken its name.
    pub(crate) async fn same_topic(&self, name: &str, id: TopicId) -> Result<Option<Topic>, TopicError> {
        let is_same = |topic: &Topic| topic.id() == id;
        Ok(Some(self.topic_for(name, is_same).await?).filter(is_same))
    }

    /// Whether another topic has taken the name of one that the client has looked up. It always asks.
    #[doc(hidden)]
    pub async fn has_successor(&self, id: TopicId) -> Result<bool, TopicError> {
        let name = self.shared().state.lock().machine.known_topic(id).map(|it| it.name().to_owned());
        let Some(name) = name else { return Ok(false) };
        match self.describe_topic(&name).await {
            // A stopped region still gives its history, and creates no topic.
            Err(TopicError::Unknown(_) | TopicError::Outage(Outage::Stopped)) => Ok(false),
            found => Ok(found?.id() != id),
        }
    }

    async fn find_topic(&self, name: &str, find: fn(TopicId) -> FindTopics) -> Result<Topic, TopicError> {
        let found = self.shared().run(find(TopicId::of(name)?).by_name(name)).await?.pop();
        found.ok_or_else(|| TopicError::Unknown(name.into()))
    }

    /// Every topic that this region knows of, by name, but for those that hold [groups](Self::groups) and
    /// [snapshots](Self::snapshots).
    pub async fn topics(&self) -> Result<Vec<Topic>, TopicError> {
        let mut topics = self.shared().run(FindTopics::all()).await?;
        topics.retain(|topic| after_own_prefix(topic.name()).is_none());
        topics.sort_by(|one, other| one.name().cmp(other.name()));
        Ok(topics)
    }

    /// The rest of the name of each topic that has this prefix, in order.
    pub(crate) async fn names_after(&self, prefix: &str) -> Result<Vec<String>, TopicError> {
        let topics = self.shared().run(FindTopics::all()).await?;
        let names = topics.iter().filter_map(|topic| topic.name().strip_prefix(prefix));
        let mut names: Vec<_> = names.map(String::from).collect();
        names.sort();
        Ok(names)
    }

    /// Spells out a list such as `3,10-19,orders,ledger/0-3`. `all` is every numbered shard.
    pub async fn resolve(&self, list: &str) -> Result<Vec<ShardSet>, TopicError> {
        let (ranges, count) =
            (list.parse::<ShardRanges>().map_err(TopicError::BadList)?, self.cluster().shards);
        if ranges.is_all() {
            return Ok((0..count).map(ShardSet::from).collect());
        } else if ranges.has_repeats() {
            return Err(TopicError::BadList(Malformed("the list repeats shards")));
        }
        // Ranges are spelled out only after the last lookup, so that a list takes little memory while it waits.
        let mut parts = Vec::new();
        for (part, (first, last)) in list.split(',').map(str::trim).zip(ranges.0) {
            let name = part.split('/').next().unwrap_or(part);
            let has_shards = |topic: &Topic| part == name || last.number() < topic.shard_count();
            let topic =
                if first.topic().is_some() { Some(self.topic_for(name, has_shards).await?) } else { None };
            match topic {
                Some(topic) if part == name => parts.push((Some(ShardSet::from(&topic)), 0..0)),
                Some(topic) if last.number() >= topic.shard_count() => {
                    return Err(TopicError::NoSuchShard { name: name.into(), shards: topic.shard_count() });
                }
                None if last.number() >= count => {
                    return Err(TopicError::Refused(Refusal::UnknownShard(last)));
                }
                Some(topic) => parts
                    .push((None, topic.id().shard(first.number()).0..topic.id().shard(last.number()).0 + 1)),
                None => parts.push((None, first.0..last.0 + 1)),
            }
        }
        let spell =
            |(topic, ids): (Option<_>, Range<u64>)| topic.into_iter().chain(ids.map(|id| Shard(id).into()));
        Ok(parts.into_iter().flat_map(spell).collect())
    }

    /// Adds tags and guards that are each on one shard, and are written as `3:owner` or `ledger/2:ann`.
    #[doc(hidden)]
    pub async fn resolve_conditions(
        &self,
        mut conditions: Conditions,
        tags: &[String],
        guards: &[String],
    ) -> Result<Conditions, TopicError> {
        for text in tags {
            let (shard, name) = self.resolve_name_on_shard(text).await?;
            conditions = conditions.tag_on(shard, name);
        }
        for text in guards {
            let (shard, name) = self.resolve_name_on_shard(text).await?;
            conditions = conditions.guard_on(shard, name);
        }
        Ok(conditions)
    }

    async fn resolve_name_on_shard<'a>(&self, text: &'a str) -> Result<(Shard, &'a str), TopicError> {
        let mistake =
            || TopicError::BadList(Malformed("a tag on one shard looks like 3:NAME or orders/2:NAME"));
        let (shard, name) = text.split_once(':').ok_or_else(mistake)?;
        // A list is refused before it is spelled out, since that takes memory and lookups.
        let ranges = shard.parse::<ShardRanges>().map_err(|_| mistake())?;
        if !matches!(ranges.0[..], [(first, last)] if first == last) {
            return Err(mistake());
        }
        match self.resolve(shard).await?[..] {
            [ShardSet::One(shard)] => Ok((shard, name)),
            _ => Err(mistake()),
        }
    }

    /// Like [`Self::resolve`], for use with a bookmark. That may have come from another region ahead of its topics.
    #[doc(hidden)]
    pub async fn resolve_at(
        &self,
        list: &str,
        bookmark: Option<&Bookmark>,
    ) -> Result<Vec<ShardSet>, TopicError> {
        match (self.resolve(list).await, bookmark) {
            (Err(TopicError::Unknown(_) | TopicError::NoSuchShard { .. }), Some(bookmark)) => {
                Box::pin(self.await_topics_of(bookmark)).await?;
                self.resolve(list).await
            }
            (outcome, _) => outcome,
        }
    }

    /// Waits until the region has every shard of the bookmark, unless that is from another history.
    async fn await_topics_of(&self, bookmark: &Bookmark) -> Result<(), TopicError> {
        match self.shared().run(Follow::bookmark(self.session().state(), bookmark)).await {
            Ok(()) => {}
            Err(error) if error.is_retryable() => return Err(TopicError::NotYetHere),
            Err(_) => return Ok(()),
        }
        for &(first, last) in &bookmark.shards {
            let Some(id) = last.topic() else { continue };
            // A whole topic's range has every shard that it could ever have.
            let needed = if last == id.shard_range().1 { first.max(id.shard(0)) } else { last };
            match self.shared().run(AwaitTopic::new(id).with_shard(needed.number())).await {
                Err(TopicError::Unavailable) => return Err(TopicError::NotYetHere),
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// Looks up the topics of these shards, unless the client knows them, for [`Self::shard_name`].
    pub async fn learn_names(&self, shards: &[Shard]) -> Result<(), TopicError> {
        for id in shards.iter().filter_map(|shard| shard.topic()) {
            if self.shared().state.lock().machine.known_topic(id).is_none() {
                self.shared().run(FindTopics::one(id)).await?;
            }
        }
        Ok(())
    }

    /// Refuses a shard that its topic lacks, or whose topic the region lacks, since no reader of a topic would get an
    /// entry there. A lane's head cannot tell, because only the epoch lane has the catalogue.
    pub(crate) async fn expect_shards(&self, shards: &[Shard]) -> Result<(), AppendError> {
        while let Some(shard) = self.first_unknown(shards) {
            // The box keeps the future of every append small.
            let lookup =
                Box::pin(self.shared().run(FindTopics::fresh(shard.topic().expect("it is a topic's"))));
            lookup.await.map_err(|error| self.refuse_for(error))?;
            if self.first_unknown(&[shard]).is_some() {
                return Err(Refusal::UnknownShard(shard).into());
            }
        }
        Ok(())
    }

    /// Applies [`ClientCore::check_key`](crate::machine::ClientCore::check_key). The entry's topics must have been looked up.
    #[inline]
    pub(crate) fn check_key(&self, to: &[Destination], key: Option<&[u8]>) -> Result<(), BadEntry> {
        key.map_or(Ok(()), |key| self.shared().state.lock().machine.check_key(to, key))
    }

    fn refuse_for(&self, failed_lookup: TopicError) -> AppendError {
        match failed_lookup {
            TopicError::Outage(outage) => AppendError::Refused(Refused::Outage(outage)),
            TopicError::Refused(refusal) => refusal.into(),
            _ => AppendError::Refused(Refused::NeverSent(self.cluster().layout().epoch_lane())),
        }
    }

    /// Replaces each topic that was looked up in another region, or before a restore, and so may place keys otherwise (K1).
    /// Only the client's own lookup can tell. It waits for a topic that has yet to arrive here.
    pub(crate) async fn localize(&self, sets: &mut [ShardSet]) -> Result<(), AppendError> {
        while let Some(id) = self.replace_known(sets) {
            // The box keeps the future of every append small.
            Box::pin(self.shared().run(AwaitTopic::new(id))).await.map_err(|error| self.refuse_for(error))?;
        }
        Ok(())
    }

    /// Like [`Self::localize`], for an append that cannot wait for a lookup.
    #[inline]
    pub(crate) fn localize_known(&self, sets: &mut [ShardSet]) -> Result<(), AppendError> {
        self.replace_known(sets)
            .map_or(Ok(()), |id| Err(AppendError::Refused(Refused::NotLookedUp(id.shard(0)))))
    }

    /// Returns the first topic that must be looked up.
    #[inline]
    fn replace_known(&self, sets: &mut [ShardSet]) -> Option<TopicId> {
        for set in sets {
            if let ShardSet::Key(key) = set {
                let machine = &self.shared().state.lock().machine;
                let Some(known) = machine.known_topic(key.topic) else { return Some(key.topic) };
                *key = known.place(key.hashes);
            } else if let ShardSet::Topic { id, placed_in, first_shards, key_hash, .. } = *set {
                let is_foreign = placed_in & 1 << self.origin().0 == 0;
                let machine = &self.shared().state.lock().machine;
                let Some(known) = machine.known_topic(id) else { return Some(id) };
                if is_foreign || first_shards != known.first_shards() || key_hash != known.key_hash() {
                    *set = known.into();
                }
            }
        }
        None
    }

    pub(crate) async fn find_for_reader(&self, find: FindTopics) -> Result<Vec<Topic>, ReadError> {
        self.shared().run(find).await.map_err(|error| self.fail_read_for(error))
    }

    pub(crate) fn fail_read_for(&self, failed_lookup: TopicError) -> ReadError {
        match failed_lookup {
            TopicError::Outage(outage) => outage.into(),
            TopicError::Refused(refusal) => refusal.into(),
            _ => ReadError::Unavailable(self.cluster().layout().epoch_lane()),
        }
    }

    /// What a reader takes for this set. Until a topic is settled, any shard may yet have any key.
    pub(crate) async fn for_reader(&self, set: ShardSet) -> Result<Vec<ShardSet>, ReadError> {
        let ShardSet::Key(key) = set else { return Ok(vec![self.unsettle_unless_known(set)]) };
        let found = self.find_for_reader(FindTopics::one(key.topic)).await?;
        // The topic may be on its way from another region.
        let Some(topic) = found.first() else {
            return Ok(vec![ShardSet::Key(PlacedKey { settled_among: 0, ..key })]);
        };
        if !topic.has_strict_keys() {
            return Err(ReadError::LaxKeys);
        }
        let key = topic.place(key.hashes);
        let elsewhere = topic.key_class(key.shard()).filter(|shard| *shard != key.shard());
        Ok(elsewhere.map(ShardSet::One).chain([ShardSet::Key(key)]).collect())
    }

    /// Puts this key of each whole topic in the place of that topic. It fails if there is none.
    pub async fn narrow_to_key(&self, sets: &mut [ShardSet], key: &[u8]) -> Result<(), TopicError> {
        sets.copy_from_slice(&self.narrow_to_keys(sets.to_vec(), &[key]).await?);
        Ok(())
    }

    /// The same, for several keys.
    pub async fn narrow_to_keys(
        &self,
        sets: Vec<ShardSet>,
        keys: &[impl AsRef<[u8]>],
    ) -> Result<Vec<ShardSet>, TopicError> {
        if !sets.iter().any(|set| matches!(set, ShardSet::Topic { .. })) {
            return Err(TopicError::BadList(Malformed("a key needs a whole topic to be read from")));
        }
        let mut narrowed = Vec::new();
        for set in sets {
            match set {
                ShardSet::Topic { id, .. } => {
                    let topic = self.topic_with_id(id).await?;
                    narrowed.extend(keys.iter().map(|key| ShardSet::from(topic.key(key))));
                }
                other => narrowed.push(other),
            }
        }
        Ok(narrowed)
    }

    /// A topic that was settled before a restore may have been created again since, with more shards. So unless the
    /// client's own lookup agrees, a reader takes every shard that it could have.
    pub(crate) fn unsettle_unless_known(&self, mut set: ShardSet) -> ShardSet {
        if let ShardSet::Topic { id, shards, settled_among, .. } = &mut set {
            let machine = &self.shared().state.lock().machine;
            if !machine.known_topic(*id).is_some_and(|it| it.is_settled() && it.shard_count() == *shards) {
                *settled_among = 0;
            }
        }
        set
    }

    /// Waits for what the conditions' bookmark has read, and refuses those that rival counts of shards would defeat (K2). If that
    /// turns on a count which the client may not have heard of, it looks the topic up first.
    pub(crate) async fn check_conditions(
        &self,
        conditions: &Conditions,
        shards: &[Shard],
        chooser: Chooser<'_>,
    ) -> Result<(), AppendError> {
        if let Some(causes) = self.unfollowed_causes(conditions) {
            Box::pin(self.session().follow(&causes)).await.map_err(|error| self.refuse_for_causes(error))?;
        }
        for id in self.topics_in_doubt(conditions, shards, chooser) {
            // The box keeps the future of every append small.
            let lookup = Box::pin(self.shared().run(FindTopics::fresh(id)));
            let found = lookup.await.map_err(|error| self.refuse_for(error))?;
            // A late answer to an older lookup may yet replace what the client remembers of this one.
            let checked = found.iter().try_for_each(|topic| conditions.check_counts(topic, shards, chooser));
            checked.map_err(|mistake| AppendError::Refused(Refused::BadConditions(mistake)))?;
        }
        self.check_last_counts(conditions, shards, chooser)
    }

    /// Like [`Self::check_conditions`], for an append that cannot wait. It is refused where that would.
    pub(crate) fn check_known_conditions(
        &self,
        conditions: &Conditions,
        shards: &[Shard],
        chooser: Chooser<'_>,
    ) -> Result<(), AppendError> {
        if self.unfollowed_causes(conditions).is_some() {
            return Err(AppendError::Refused(Refused::NotYetHere));
        }
        let doubt = self.topics_in_doubt(conditions, shards, chooser).pop();
        self.check_last_counts(conditions, shards, chooser)?;
        doubt.map_or(Ok(()), |_| Err(AppendError::Refused(Refused::BadConditions(BadConditions::Unsettled))))
    }

    fn unfollowed_causes(&self, conditions: &Conditions) -> Option<sennit_wire::Context> {
        self.shared().state.lock().machine.unfollowed_causes(conditions)
    }

    fn refuse_for_causes(&self, error: ContextError) -> AppendError {
        AppendError::Refused(match error {
            ContextError::NotYetHere { .. } => Refused::NotYetHere,
            ContextError::Unavailable => Refused::NeverSent(self.cluster().layout().epoch_lane()),
            ContextError::Outage(outage) => Refused::Outage(outage),
            ContextError::Refused(refusal) => Refused::Because(refusal),
            ContextError::Forged(_) => Refused::Because(Refusal::UnknownContext),
            ContextError::OtherCluster => Refused::BadConditions(BadConditions::OtherCluster),
            ContextError::OtherHistory { .. } => Refused::BadConditions(BadConditions::OtherHistory),
        })
    }

    /// Those whose last lookups are not enough to judge the conditions by.
    fn topics_in_doubt(&self, conditions: &Conditions, shards: &[Shard], chooser: Chooser) -> Vec<TopicId> {
        let machine = &self.shared().state.lock().machine;
        let is_final = |topic: &Topic| topic.is_settled_among(machine.origins()) || topic.has_fixed_count();
        let mut topics = Vec::new();
        for id in shards.iter().filter_map(|shard| shard.topic()) {
            let known = machine.known_topic(id);
            if !known.is_some_and(is_final)
                && !topics.contains(&id)
                && conditions.depends_on_counts(id, known, shards, chooser)
            {
                topics.push(id);
            }
        }
        topics
    }

    fn check_last_counts(
        &self,
        conditions: &Conditions,
        shards: &[Shard],
        chooser: Chooser<'_>,
    ) -> Result<(), AppendError> {
        for id in shards.iter().filter_map(|shard| shard.topic()) {
            let machine = &self.shared().state.lock().machine;
            let checked = machine
                .known_topic(id)
                .filter(|topic| !topic.has_fixed_count())
                .map(|topic| conditions.check_counts(topic, shards, chooser));
            checked.transpose().map_err(|mistake| AppendError::Refused(Refused::BadConditions(mistake)))?;
        }
        Ok(())
    }

    /// Like [`Self::expect_shards`], for an append that cannot wait for a lookup.
    pub(crate) fn expect_known_shards(&self, shards: &[Shard]) -> Result<(), AppendError> {
        self.first_unknown(shards)
            .map_or(Ok(()), |shard| Err(AppendError::Refused(Refused::NotLookedUp(shard))))
    }

    fn first_unknown(&self, shards: &[Shard]) -> Option<Shard> {
        self.shared().state.lock().machine.first_unknown(shards)
    }

    /// Such as `3` or `orders/2`. A topic that the client has never looked up goes by its id.
    pub fn shard_name(&self, shard: Shard) -> String {
        let name = |id| Some(self.shared().state.lock().machine.known_topic(id)?.name().to_owned());
        shard
            .topic()
            .and_then(name)
            .map_or_else(|| shard.to_string(), |name| format!("{name}/{}", shard.number()))
    }
}
