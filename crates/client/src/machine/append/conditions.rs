//! Tags and guards as an application gives them, before they are tied to an append's shards.

use std::borrow::Cow;
use std::collections::BTreeSet;

use sennit_wire::{
    Anchor, Bookmark, ClusterId, Context, Guard, KeyHashes, Origin, PlacedKey, Shard, ShardSet, SignedCommit,
    Stamp, Tag, Tagging, Tags, TopicId, has_shard,
};

use super::Destination;
use crate::BadConditions;
use crate::machine::follow::admits;
use crate::machine::known_topics::KnownTopics;
use crate::machine::view::View;
use crate::machine::{ShardOrKey, Topic};
use crate::metadata::split_payload;
use crate::rich_entry::Decoded;

/// The tags of an entry, and the guards under which it is appended.
///
/// A *tag* is any name for what an entry changes, such as an account. A *guard* refuses the append if an
/// entry of this region with that tag has come since the writer last read. So read, check, and append:
///
/// ```no_run
/// # async fn example(session: sennit::Session) -> Result<(), Box<dyn std::error::Error>> {
/// use sennit::{Conditions, Start, Until};
///
/// let (mut start, mut balance) = (Start::Beginning, 0);
/// loop {
///     let mut reader = session.read([3], start, Until::End).await?;
///     while let Some(entry) = reader.next().await.transpose()? {
///         balance += std::str::from_utf8(&entry.data)?.parse::<i64>()?;
///     }
///     if balance < 20 {
///         return Err("not enough money".into());
///     }
///     let conditions = Conditions::new().tag("account-17").unless_changed(&reader.bookmark());
///     match session.append_if([3], "-20", &conditions).await {
///         Err(error) if error.conflict().is_some() => start = Start::Bookmark(reader.bookmark()),
///         outcome => return Ok(outcome.map(drop)?),
///     }
/// }
/// # }
/// ```
///
/// On a topic, an entry's keys count as its tags, except those that it only [guards](Self::guard). On numbered shards, every
/// writer of the account must tag its entries. Guards do not see other regions' entries, or a split would block them.
///
/// On a topic of several shards, name each tag and guard after a key that the entry is appended by. Any other is
/// [refused](BadConditions::TagNotAKey), unless you choose its shard and the topic was never [raised](crate::Client::resize_topic).
#[derive(Clone, Debug, Default)]
pub struct Conditions {
    /// A name without a shard is on all of the entry's.
    tags: Vec<(Option<Shard>, TagName)>,
    /// Each is on its key's shard, which is [found last](Self::with_keys_placed). So it cannot be on a wrong one.
    tags_by_key: Vec<(PlacedKey, TagName)>,
    /// Guarded at the bookmark, as the tags are.
    guards: Vec<(Option<Shard>, TagName)>,
    guards_on_keys: Vec<(PlacedKey, TagName)>,
    bookmark: Option<Box<Bookmark>>,
    /// The hash of a guard that each guarded shard also gets, and that its lane judges by a rule of its own.
    lane_guard: Option<u64>,
    /// Only a state machine's own entries have its tags, so it does not matter where others put their keys.
    pub(crate) allows_lax_keys: bool,
}

/// What chose an entry's shards of topics.
#[derive(Clone, Copy)]
pub(crate) enum Chooser<'a> {
    Key,
    /// Some were given by their ids. The entry may have a key too.
    Caller(Option<&'a [u8]>),
}

/// None if the name is empty, which is never meant.
type TagName = Option<NameHashes>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct NameHashes {
    /// What a lane compares.
    tag: u64,
    /// What chooses its shard of a topic, if the name is a key.
    as_key: KeyHashes,
}

fn hash(name: impl AsRef<[u8]>) -> TagName {
    let name = Some(name.as_ref()).filter(|name| !name.is_empty())?;
    Some(NameHashes { tag: Tag::hash_of(name), as_key: KeyHashes::of(name) })
}

impl Conditions {
    pub fn new() -> Self {
        Self::default()
    }

    /// Tags the entry on all of its shards.
    pub fn tag(mut self, name: impl AsRef<[u8]>) -> Self {
        self.tags.push((None, hash(name)));
        self
    }

    /// Tags the entry on one of its shards. A bookmark for [`Self::unless_changed`] then needs only that one.
    ///
    /// For a topic, give [the key](Topic::key). If regions created it with different counts, a name on a shard that is given
    /// by its id must be a key, and be on that key's shard.
    pub fn tag_on(mut self, shard: impl Into<ShardOrKey>, name: impl AsRef<[u8]>) -> Self {
        match shard.into() {
            ShardOrKey::Shard(shard) => self.tags.push((Some(shard), hash(name))),
            ShardOrKey::Key(key) => self.tags_by_key.push((key.0, hash(name))),
        }
        self
    }

    /// Has [`Self::unless_changed`] guard one more tag on all of the entry's shards. The entry does not carry it.
    ///
    /// Appends that only guard a tag do not conflict with each other, so they can be pipelined. That makes
    /// a fence: an owner guards `"owner"`, and whoever replaces it appends an entry with that tag.
    pub fn guard(mut self, name: impl AsRef<[u8]>) -> Self {
        self.guards.push((None, hash(name)));
        self
    }

    /// Like [`Self::guard`], on one of the entry's shards. That is given as for [`Self::tag_on`].
    pub fn guard_on(mut self, shard: impl Into<ShardOrKey>, name: impl AsRef<[u8]>) -> Self {
        match shard.into() {
            ShardOrKey::Shard(shard) => self.guards.push((Some(shard), hash(name))),
            ShardOrKey::Key(key) => self.guards_on_keys.push((key.0, hash(name))),
        }
        self
    }

    /// Has [`Self::unless_changed`] refuse a bookmark that is over [`GUARD_LEASE`](sennit_wire::GUARD_LEASE) behind its lane.
    #[doc(hidden)]
    pub fn leased(mut self) -> Self {
        self.lane_guard = Some(Tag::LEASE);
        self
    }

    /// Has [`Self::unless_changed`] refuse the append once the region has admitted another beyond the first so many.
    pub(crate) fn while_regions_are(mut self, regions: u8) -> Self {
        self.lane_guard = Some(Tag::REGIONS + u64::from(regions));
        self
    }

    /// Appends only if no entry of this region follows the bookmark with one of the entry's tags, or one
    /// given to [`Self::guard`]. The bookmark must have every shard that those are on, or the append is refused.
    ///
    /// The entry follows all that the bookmark's reader had, so it waits if that was in another region which is ahead.
    pub fn unless_changed(mut self, bookmark: &Bookmark) -> Self {
        self.bookmark = Some(Box::new(bookmark.clone()));
        self
    }

    /// Whether there are none, so that an append under them is like any other.
    pub fn is_empty(&self) -> bool {
        self.tags.is_empty()
            && self.tags_by_key.is_empty()
            && self.guards.is_empty()
            && self.guards_on_keys.is_empty()
            && self.bookmark.is_none()
    }

    /// The same, with shards for keys. An entry has no shard of a topic that its client has not looked up, so a tag there is
    /// refused wherever it is put.
    pub(super) fn with_keys_placed(&self, view: &View) -> Cow<'_, Self> {
        let mut placed = Cow::Borrowed(self);
        let on_shards = |&(key, name): &(PlacedKey, TagName)| {
            let key = view.topics.get(&key.topic).map_or(key, |topic| topic.place(key.hashes));
            [key, key.as_at_first()].map(|key| (Some(key.shard()), name))
        };
        self.tags_by_key.iter().for_each(|tag| placed.to_mut().tags.extend(on_shards(tag)));
        self.guards_on_keys.iter().for_each(|guard| placed.to_mut().guards.extend(on_shards(guard)));
        placed
    }

    /// The tags, and then the guards.
    fn names(&self) -> impl Iterator<Item = &(Option<Shard>, TagName)> {
        self.tags.iter().chain(&self.guards)
    }

    /// What says which history the bookmark's places in the region `here` are in.
    pub(super) fn anchors(&self, here: Origin) -> Vec<(Stamp, Anchor)> {
        let anchors = self.bookmark.iter().flat_map(|bookmark| bookmark.anchors_to_verify());
        anchors.filter_map(|(origin, place, anchor)| (origin == here).then_some((place, anchor))).collect()
    }

    /// What the bookmark's reader had, if the append might not otherwise follow it. A guard's own `since` is a floor for the
    /// entry's stamp, so that leaves other regions' entries, and those of a joined bookmark's other shards.
    pub(crate) fn unfollowed_causes(&self, view: &View) -> Option<Context> {
        let bookmark = self.bookmark.as_ref().filter(|it| it.cluster == view.cluster.id)?;
        let causes = bookmark.context();
        let is_followed = |(origin, stamp): (Origin, Stamp)| match origin == view.origin {
            true => bookmark.ahead.0.is_empty() || stamp <= view.after,
            false => admits(&view.deps, stamp),
        };
        let follows_all = causes.seen.iter().all(is_followed);
        (!follows_all).then_some(causes)
    }

    /// C10: the bookmark's signed positions in the client's region, where it has seen none as far itself.
    pub(super) fn unseen_commits(&self, view: &View) -> Vec<SignedCommit> {
        let is_news = |Anchor { lane, position }| {
            view.layout.has_lane(lane)
                && view.signed_commits.furthest(lane).is_none_or(|own| own.record.position < position)
        };
        let signed = self.bookmark.iter().flat_map(|bookmark| bookmark.signed.iter());
        signed.filter(|(origin, it)| *origin == view.origin && is_news(it.record)).map(|(_, it)| it).collect()
    }

    /// Refuses to tag or guard a shard of a topic that only the entry's data has chosen. The next entry with the
    /// same tag would go to another shard, where no guard sees it.
    ///
    /// If the topic's count of shards was raised at version 4, writers may disagree on a key's shard. So the entry
    /// also goes to the one that the key had at first, where they all meet.
    pub(crate) fn place(&self, sets: &mut Vec<ShardSet>, key: Option<&[u8]>) -> Result<(), BadConditions> {
        let is_conditional = |(first, last): (Shard, Shard)| {
            let read = self.bookmark.iter().flat_map(|bookmark| &bookmark.shards);
            self.tags.iter().any(|(shard, _)| shard.is_none_or(|shard| (first..=last).contains(&shard)))
                || self.tags_by_key.iter().any(|(key, _)| (first..=last).contains(&key.shard()))
                || { read }.any(|range| range.0 <= last && first <= range.1)
        };
        for index in 0..sets.len() {
            if let set @ ShardSet::Key(key) = sets[index]
                && key.first_number != key.number
                && is_conditional(set.range())
            {
                sets.push(ShardSet::Key(key.as_at_first()));
            }
            let set @ ShardSet::Topic {
                id,
                shards: shards @ 2..,
                settled_among,
                first_shards,
                key_modulus,
                key_hash,
                placed_in,
            } = sets[index]
            else {
                continue;
            };
            if is_conditional(set.range()) {
                let key = key.ok_or(BadConditions::NoKey)?;
                if id.shard_for(key, key_hash, first_shards) != id.shard_for(key, key_hash, key_modulus) {
                    let key_modulus = first_shards;
                    sets.push(ShardSet::Topic {
                        id,
                        shards,
                        settled_among,
                        first_shards,
                        key_modulus,
                        key_hash,
                        placed_in,
                    });
                }
            }
        }
        Ok(())
    }

    /// Whether they guard a shard of the topic that a key has chosen.
    fn guards_by_key(&self, topic: TopicId, chooser: Chooser) -> bool {
        let (first, last) = topic.shard_range();
        let is_read =
            self.bookmark.iter().flat_map(|it| &it.shards).any(|read| read.0 <= last && first <= read.1);
        let mut on_keys = self.tags_by_key.iter().chain(&self.guards_on_keys);
        is_read && (matches!(chooser, Chooser::Key) || on_keys.any(|(key, _)| key.topic == topic))
    }

    /// Whether the bookmark has some of the topic's shards, and not the whole topic.
    fn has_read_part_of(&self, topic: TopicId) -> bool {
        let (first, last) = topic.shard_range();
        let mut ranges = self.bookmark.iter().flat_map(|it| &it.shards);
        ranges.any(|read| read.0 <= last && first <= read.1 && (first < read.0 || read.1 < last))
    }

    /// K2. Where regions gave a topic different counts of shards, a key has several. This refuses a guard whose reader
    /// saw only some of them, and a shard on which the key's other guards in this region may not look.
    pub(crate) fn check_counts(
        &self,
        topic: &Topic,
        shards: &[Shard],
        chooser: Chooser,
    ) -> Result<(), BadConditions> {
        if !topic.has_strict_keys() && !self.allows_lax_keys && self.guards_by_key(topic.id(), chooser) {
            return Err(BadConditions::LaxKeys);
        }
        // A bookmark from before a raise is stale, which is no mistake. An append waits for a raise that is under way,
        // and is checked again then.
        // Brokers place Kafka's groups by one count, whatever count their topic was created with.
        if topic.key_stride() == topic.shard_count()
            || topic.name() == sennit_wire::KAFKA_GROUPS_TOPIC
            || topic.is_being_raised()
            || self.unread_raise_of(topic, shards).is_some()
        {
            return Ok(());
        }
        self.check_placement(topic, topic.key_stride(), shards, chooser)?;
        let is_read = |shard: &Shard| self.bookmark.as_ref().is_some_and(|it| has_shard(&it.shards, *shard));
        // The reader may have had only the shard that the key has elsewhere, with the guard met on another topic.
        let is_guarded = |shard: &Shard| topic.key_class(*shard).any(|it| is_read(&it));
        let guarded = shards.iter().filter(|it| it.topic() == Some(topic.id()) && is_guarded(it));
        let unread = guarded.flat_map(|it| topic.key_class(*it)).find(|it| !is_read(it));
        unread.map_or(Ok(()), |shard| Err(BadConditions::KeyPartlyRead(shard)))
    }

    /// The same check for the topics that have been raised, perhaps while the append was waiting. Its keys must be
    /// [placed](Self::with_keys_placed).
    pub(super) fn check_raised(
        &self,
        topics: &KnownTopics,
        to: &[Destination],
        shards: &[Shard],
        payload: &[u8],
    ) -> Result<(), BadConditions> {
        for to in to {
            let Some(topic) = topics.raised(to.shard) else { continue };
            let key = split_payload(payload).ok().and_then(|(metadata, _)| Decoded::new(metadata).key);
            let chooser = to.hash.map_or(Chooser::Caller(key), |_| Chooser::Key);
            // A9: a key counts only on the shard that its entry goes to, and a guard is only on its key's present one.
            if topic.is_loose() && topic.has_strict_keys() && self.guards_by_key(topic.id(), chooser) {
                return Err(BadConditions::LooseKeys);
            }
            // A group's commit guards only its own log, wherever its result goes.
            if !self.tags.is_empty() || self.guards_by_key(topic.id(), Chooser::Key) {
                self.check_counts(topic, shards, chooser)?;
                self.check_names_meet(topic, shards)?;
            }
        }
        Ok(())
    }

    /// Refuses a name that is on all of the entry's shards, if other keys than that name chose those of some topic. Another entry
    /// with the name would then meet this one only by chance.
    pub(super) fn check_names_are_keys(
        &self,
        topics: &KnownTopics,
        to: &[Destination],
    ) -> Result<(), BadConditions> {
        let names = self.names().filter(|(shard, _)| shard.is_none()).filter_map(|(_, name)| *name);
        for name in names {
            let known = to.iter().filter_map(|it| topics.get(&it.shard.topic()?));
            for topic in known.filter(|topic| topic.shard_count() > 1) {
                let hash = name.as_key.by(topic.key_hash());
                let mut on_topic = to.iter().filter(|it| it.shard.topic() == Some(topic.id()));
                if on_topic.all(|it| it.hash.is_some_and(|chosen_by| chosen_by != hash)) {
                    return Err(BadConditions::TagNotAKey(topic.first_shard_of(name.as_key)));
                }
            }
        }
        Ok(())
    }

    /// K4: a raise parts keys that shared a shard, and their entries may have relied on sharing a tag there. No client can tell,
    /// so each name that is on the topic at all must also be on the shard that it has as a key. All of its guards meet there.
    fn check_names_meet(&self, topic: &Topic, shards: &[Shard]) -> Result<(), BadConditions> {
        let is_guarded = self.guards_by_key(topic.id(), Chooser::Key);
        let guards = self.guards.iter().filter(|_| is_guarded).copied();
        let names = self.tags.iter().copied().chain(guards);
        for (shard, name) in names.filter(|(shard, _)| shard.is_none_or(|it| it.topic() == Some(topic.id())))
        {
            let home = topic.first_shard_of(name.ok_or(BadConditions::EmptyTag)?.as_key);
            let is_on = |on| shard == on || self.tags.contains(&(on, name));
            if !(shards.contains(&home) && (is_on(None) || is_on(Some(home)))) {
                return Err(BadConditions::TagNotAKey(home));
            }
        }
        Ok(())
    }

    /// K4: a key's tags stay behind when it moves, so a guard's reader must have passed the raise, and the end of any
    /// loose period. If it has not, this is the stamp that it must reach.
    pub(super) fn unread_raise(&self, topics: &KnownTopics, shards: &[Shard]) -> Option<Stamp> {
        shards.iter().filter_map(|shard| self.unread_raise_of(topics.raised(*shard)?, &[*shard])).max()
    }

    fn unread_raise_of(&self, topic: &Topic, shards: &[Shard]) -> Option<Stamp> {
        let (raise, bookmark) = (topic.last_boundary()?, self.bookmark.as_ref()?);
        let classes =
            shards.iter().filter(|it| it.topic() == Some(topic.id())).flat_map(|it| topic.key_class(*it));
        let mut places = classes.filter_map(|shard| bookmark.place_on(shard, raise.origin));
        places.any(|place| place < raise.boundary()).then_some(raise.boundary())
    }

    pub(super) fn without_guards(&self) -> Self {
        Self { guards: Vec::new(), guards_on_keys: Vec::new(), bookmark: None, ..self.clone() }
    }

    /// Whether [`Self::check_counts`] would refuse them under some count that another region may yet give the topic.
    /// The worst has a stride of one, at which any shard may be any key's.
    pub(crate) fn depends_on_counts(
        &self,
        id: TopicId,
        known: Option<&Topic>,
        shards: &[Shard],
        chooser: Chooser,
    ) -> bool {
        self.has_read_part_of(id)
            || known.map_or(
                self.names().any(|(shard, _)| shard.is_some_and(|it| it.topic() == Some(id))),
                |topic| self.check_placement(topic, 1, shards, chooser).is_err(),
            )
    }

    /// A key's guards meet at the shard that it had first in this region. A shard that the caller chose may be from any
    /// lookup, and for the entry's key or for a name. So each of those that could have chosen one must be at its own.
    fn check_placement(
        &self,
        topic: &Topic,
        stride: u32,
        shards: &[Shard],
        chooser: Chooser,
    ) -> Result<(), BadConditions> {
        let is_of_topic = |shard: &Shard| shard.topic() == Some(topic.id());
        for list in [&self.tags, &self.guards] {
            for (_, name) in list.iter().filter(|(shard, _)| shard.as_ref().is_some_and(is_of_topic)) {
                let home = topic.first_shard_of(name.ok_or(BadConditions::EmptyTag)?.as_key);
                let is_everywhere = list.contains(&(None, *name)) && shards.contains(&home);
                if !is_everywhere && !list.contains(&(Some(home), *name)) {
                    return Err(BadConditions::TagElsewhere(home));
                }
            }
        }
        let on_all_shards = self.names().filter(|(shard, _)| shard.is_none()).map(|(_, name)| name);
        let mut names = on_all_shards.flatten().peekable();
        let (Chooser::Caller(key), Some(_)) = (chooser, names.peek()) else { return Ok(()) };
        let keys =
            std::iter::once(KeyHashes::of(key.ok_or(BadConditions::NoKey)?)).chain(names.map(|it| it.as_key));
        let is_bypassed = |home: &Shard| {
            let is_alike =
                |shard: &Shard| is_of_topic(shard) && shard.number() % stride == home.number() % stride;
            shards.iter().any(is_alike) && !shards.contains(home)
        };
        let bypassed = keys.map(|key| topic.first_shard_of(key)).find(is_bypassed);
        bypassed.map_or(Ok(()), |home| Err(BadConditions::KeyElsewhere(home)))
    }

    /// What they come to for an append to `shards`, in the region `here`.
    pub fn resolve(
        &self,
        cluster: ClusterId,
        here: Origin,
        shards: &[Shard],
    ) -> Result<Tagging, BadConditions> {
        let mut tagging = Tagging { tags: spread(&self.tags, shards)?, ..Tagging::default() };
        let Some(bookmark) = &self.bookmark else {
            return if self.guards.is_empty() { Ok(tagging) } else { Err(BadConditions::NoBookmark) };
        };
        if bookmark.cluster != cluster {
            return Err(BadConditions::OtherCluster);
        } else if self.tags.is_empty() && self.guards.is_empty() {
            return Err(BadConditions::NothingToGuard);
        }
        let mut guarded = tagging.tags.clone();
        guarded.extend(spread(&self.guards, shards)?);
        if !shards.iter().any(|shard| has_shard(&bookmark.shards, *shard)) {
            return Err(BadConditions::NoSharedShard);
        }
        if let Some(hash) = self.lane_guard {
            let shards = BTreeSet::from_iter(guarded.iter().map(|tag| tag.shard));
            guarded.extend(shards.into_iter().map(|shard| Tag { shard, hash }));
        }
        for tag in guarded {
            // A reader delivers an origin's entries in stamp order, so it has had all of them up to here.
            let since = bookmark.place_on(tag.shard, here).ok_or(BadConditions::UnreadShard(tag.shard))?;
            tagging.guards.push(Guard { tag, since });
        }
        Ok(tagging)
    }
}

/// Puts each name on its own shard, or else on all of `shards`.
fn spread(names: &[(Option<Shard>, TagName)], shards: &[Shard]) -> Result<Tags, BadConditions> {
    let mut tags = Tags::new();
    for (shard, name) in names {
        let hash = name.ok_or(BadConditions::EmptyTag)?.tag;
        let shards = shard.as_ref().map_or(shards, std::slice::from_ref);
        tags.extend(shards.iter().map(|&shard| Tag { shard, hash }));
    }
    // A key's fingerprint covers the tags, and must not depend on the order that they were given in.
    tags.sort_unstable();
    tags.dedup();
    Ok(tags)
}
