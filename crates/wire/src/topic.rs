//! Topics: names for sets of shards. docs/reference/formats.md specifies their ids, with these test vectors.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;
use std::sync::LazyLock;
use std::time::Duration;

use ring::digest::{SHA256, digest};

use crate::{
    ConfigRevisions, Decoder, Encoder, Epoch, KeyHash, MAX_ORIGINS, MAX_TOPIC_SHARDS, Malformed, Origin,
    Schema, Shard, Stamp, TopicId, Trailing, Wire,
};

/// Once a region knows of this many topics, only administrators may create more, and only [`MAX_TOPICS_PER_TOKEN`].
pub const MAX_TOPICS: usize = 10_000;

/// How many topics a token without `admin` may create in one region, so that it cannot take every name.
pub const MAX_TOPICS_PER_TOKEN: u32 = 1000;

/// A region remembers each deleted topic. With this many topics in all, it counts as full.
pub const MAX_TOPICS_WITH_DELETED: usize = 50_000;

/// How many topics may have one name, one after another.
pub const MAX_INCARNATIONS: u32 = 1024;

/// For all of a group's topics. Its plan has a place and an owner for each shard.
pub const MAX_GROUP_SHARDS: u32 = 2048;

pub const MAX_TOPIC_NAME_BYTES: usize = 249;

/// For all of a topic's configs. Each counts as its name, its value and four bytes more.
pub const MAX_CONFIGS_BYTES: usize = 2048;

/// Names and values that are kept with a topic. The log gives them no meaning.
pub type Configs = BTreeMap<String, String>;

/// No topic's name begins with this. It is how Kafka's clients name several topics that are read as one.
pub const MERGED_PREFIX: &str = "_merged.";

/// A consumer group keeps its log in the topic of this prefix and its name.
pub const GROUP_PREFIX: &str = "_group.";

/// Such a topic begins with one shard. A large group adds another, for its leader's digests.
pub const GROUP_SHARDS: u32 = 2;

/// How many different topics one region lets the members of such a group name, over its life.
pub const MAX_NAMED_BY_GROUP: usize = 128;

/// The shortest retention of such a topic. So a group keeps its place through a pause of this long.
pub const MIN_GROUP_AGE: Duration = Duration::from_secs(3600);

/// Holds the commits of every Kafka group. Brokers know it by its first id, so it cannot be deleted.
pub const KAFKA_GROUPS_TOPIC: &str = "_kafka.groups";
/// Stored groups are found by this count, so it cannot change.
pub const KAFKA_GROUPS_SHARDS: u32 = 16;
/// A Kafka group may be idle for 30 days, and its records are written again each day.
pub const MIN_KAFKA_GROUPS_AGE: Duration = Duration::from_secs(31 * 24 * 3600);

/// Snapshots are kept in the topic of this prefix and their name.
pub const SNAPSHOT_PREFIX: &str = "_snapshot.";

/// Such a topic has a shard for its index, and one for each origin's chunks.
pub const SNAPSHOT_SHARDS: u32 = 1 + MAX_ORIGINS as u32;

/// The most topics in one answer.
pub const TOPICS_PER_PAGE: u32 = 256;

impl Shard {
    /// Whether its entries are *control records*, for which a full disk keeps room: it is a consumer group's log, or the
    /// index of some snapshots. The id of a native group's log does not show that, so the caller must say.
    pub fn is_control(self, is_group_log: impl FnOnce(TopicId) -> bool) -> bool {
        (self.holds_snapshots() && self.number() == 0)
            || self.holds_kafka_groups()
            || self.topic().is_some_and(is_group_log)
    }

    #[inline]
    pub fn holds_kafka_groups(self) -> bool {
        static KAFKA_GROUPS: LazyLock<TopicId> =
            LazyLock::new(|| TopicId::of(KAFKA_GROUPS_TOPIC).expect("the name is valid"));
        self.topic() == Some(*KAFKA_GROUPS)
    }
}

/// A topic that a client asks for.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct NewTopic {
    pub name: String,
    pub shards: u32,
    pub retain: Retain,
    /// Whether every entry with a key is to be on that key's shard. Reads and guards by key need that. Without it, a
    /// Kafka producer may place keys as it likes.
    pub strict_keys: bool,
    pub configs: Configs,
    /// For a group's own topic, what to add to [`TopicOptions::group_topics`].
    #[doc(hidden)]
    pub group_topics: BTreeSet<TopicId>,
    /// For a group's own topic, what to raise [`TopicDefinition::group_life`] to.
    #[doc(hidden)]
    pub group_life: GroupLife,
}

/// What must outlast a consumer group's log. Without it, a deleted group and one whose places have expired would look alike.
/// The greater is the newer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub struct GroupLife {
    /// Each deletion or reset begins the next.
    pub generation: u64,
    /// Whether the group may have had places in that generation.
    pub has_begun: bool,
}

impl GroupLife {
    pub fn is_deleted(self) -> bool {
        self.generation > 0 && !self.has_begun
    }
}

/// One record of the catalogue. It is encoded with its length, so a later version can add a topic's settings
/// as [`Trailing`](crate::Trailing) fields, and this one will pass over them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopicDefinition {
    pub name: String,
    pub shards: u32,
    pub retention: TopicRetention,
    /// If regions created it with different counts of shards, the greatest common divisor of those. Otherwise zero.
    /// Version 0.3 passes over it. Each region places keys by its own count, so a key's shards are a multiple of
    /// this apart.
    pub key_stride: u32,
    pub options: TopicOptions,
    /// Only a group's own topic has any but the default.
    pub group_life: GroupLife,
    /// The last period of each origin and stride.
    pub loose_periods: BTreeMap<(Origin, u32), LoosePeriod>,
    pub config_revisions: ConfigRevisions,
    /// Whether its offsets [differ by region](crate::OffsetNumberings) from the start. Those of a topic from before format 8
    /// do not, since users hold them. A region keeps what it had first.
    pub is_numbered_apart: bool,
    /// Whether an overrule of any lane renumbers it. That holds for a topic that has taken a deleted one's name since format 9,
    /// or it could begin where that one did. A region keeps what it had first.
    pub is_numbered_by_all_lanes: bool,
    /// The [first counts](TopicListing::key_moduli) that older regions have told an added one, which never saw them logged.
    pub first_moduli: BTreeMap<Origin, u32>,
}

/// The default is what a topic from before format 6 has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct TopicOptions {
    pub key_hash: KeyHash,
    /// The opposite of [`NewTopic::strict_keys`].
    pub is_lax: bool,
    /// The revision of each config that has [none of its own](ConfigRevisions).
    pub configs_revision: u64,
    pub configs: Configs,
    /// How many topics had the name before this one, and were deleted. Each has [an id of its own](TopicId::incarnation).
    pub incarnation: u32,
    pub is_deleted: bool,
    /// The highest count that anyone has raised it to, or zero.
    pub raised_to: u32,
    pub raises: BTreeSet<Raise>,
    /// For a group's own topic, every topic that members have come to read. A trim that may not read the group goes by this.
    /// None if the group is from before format 6.
    pub group_topics: Option<BTreeSet<TopicId>>,
}

/// From this epoch of its own, a region places a topic's keys by a higher count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub struct Raise {
    pub origin: Origin,
    pub epoch: Epoch,
    pub modulus: u32,
}

impl Raise {
    /// All that the region placed by a lower count is stamped at or below this, or in a [`LoosePeriod`]. All else is above.
    pub fn boundary(self) -> Stamp {
        if self.epoch > Epoch(1) { Stamp::end_of(Epoch(self.epoch.0 - 1)) } else { Stamp::ZERO }
    }
}

/// A time after a raise in which a region takes a key on any shard that is a multiple of some stride from its own. Kafka's
/// producers choose shards themselves, by a count that may be minutes old. Both ends are fences. The greater one is newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub struct LoosePeriod {
    pub began: Epoch,
    pub ended: Option<Epoch>,
}

/// How long a topic keeps its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Retain {
    /// As the region's `retain_age` and `retain_bytes` say.
    #[default]
    Default,
    /// For at least this long after an entry is appended or admitted in a region, whatever those say.
    For(Duration),
    /// Until they are trimmed explicitly. A disk that fills with them refuses appends.
    Forever,
}

/// A topic's setting: a multi-value register (Shapiro et al., 2011) with a slot for each origin.
///
/// A change replaces every choice that its region has heard of, and no other. So the choices that are left were made
/// concurrently, and the longest of them applies. Merging is the join of a semilattice, so regions agree whatever
/// order they hear of changes in. See journal/185.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct TopicRetention(Vec<RetentionChoice>);

/// One origin's last choice of a topic's retention.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
struct RetentionChoice {
    /// How many choices the origin has made. Creating the topic is one.
    count: u64,
    /// None once a later change has replaced it.
    retain: Option<Retain>,
}

/// A topic as one region knows it.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct TopicListing {
    pub definition: TopicDefinition,
    /// None of the first so many origins can still create it with more shards. Zero while one may.
    pub settled_among: u8,
    /// Its count of shards when this region first logged it, which never changes.
    pub first_shards: u32,
    /// The count by which this region placed keys before any [`Raise`]. Zero stands for the count of shards.
    pub key_modulus: u32,
    /// The same for each origin, once the topic has had several counts.
    #[wire(since = 8)]
    pub key_moduli: BTreeMap<Origin, u32>,
    /// The region's [newest fence](crate::StreamState::fence).
    pub fence: Epoch,
    /// The fence at which it took a deleted topic's name in this region. Zero if it did not, or before a restore.
    pub recreated_in: Epoch,
}

/// A name or a count of shards that no topic can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadTopic {
    #[error(
        "a topic's name has up to 249 ASCII letters, digits, dots, dashes and underscores; it does not begin with a dot, \
         a dash or `_merged.`, and is not `all`, `none`, or only digits and dashes"
    )]
    Name,
    #[error("a topic has 1 to {MAX_TOPIC_SHARDS} shards")]
    ShardCount,
    #[error("a consumer group's own topic has one shard, or two")]
    GroupShardCount,
    #[error("a topic of snapshots has {SNAPSHOT_SHARDS} shards")]
    SnapshotShardCount,
    #[error(
        "a topic's retention is `default`, `forever`, or a time of a second or more, such as 90s, 12h or 30d"
    )]
    Retention,
    #[error("a consumer group's own topic is kept for an hour at least")]
    GroupRetention,
    #[error("a topic of snapshots is kept for ever; saving a snapshot trims the older ones")]
    SnapshotRetention,
    #[error("a topic's configs may take {MAX_CONFIGS_BYTES} bytes in all")]
    ConfigsTooLarge,
    #[error("{MAX_INCARNATIONS} topics of this name have been deleted, and no more can have it")]
    NameSpent,
    #[error("{KAFKA_GROUPS_TOPIC} holds every Kafka group, and cannot be deleted")]
    Permanent,
    #[error(
        "{KAFKA_GROUPS_TOPIC} holds every Kafka group, so it needs {KAFKA_GROUPS_SHARDS} shards and a retention of at least 31d"
    )]
    KafkaGroups,
    #[error("the topic has {0} shards, and can only be raised to a multiple of that")]
    NotAMultiple(u32),
    #[error("the topics of groups and snapshots cannot be resized")]
    FixedCount,
}

impl TopicRetention {
    /// The setting after `origin`, which knows of this one, has chosen `retain`.
    pub fn changed(&self, origin: Origin, retain: Retain) -> Self {
        let slot = usize::from(origin.0);
        let mut choices: Vec<_> = self.0.iter().map(|it| RetentionChoice { retain: None, ..*it }).collect();
        choices.resize(choices.len().max(slot + 1), RetentionChoice::default());
        choices[slot] = RetentionChoice { count: choices[slot].count + 1, retain: Some(retain) };
        Self(choices)
    }

    /// The setting as if a region had created the topic with `retain` too. A retention that was set since stays as it is.
    pub fn created_again(&self, retain: Retain) -> Self {
        let is_as_created = self.0.iter().all(|it| it.count == u64::from(it.retain.is_some()));
        let longer =
            |it: &RetentionChoice| RetentionChoice { retain: it.retain.map(|it| it.longer(retain)), ..*it };
        if is_as_created { Self(self.0.iter().map(longer).collect()) } else { self.clone() }
    }

    /// How many choices led to it. In any one region it rises with each change that is made or heard of.
    pub fn revision(&self) -> u64 {
        self.0.iter().fold(0, |sum, choice| sum.saturating_add(choice.count))
    }

    /// Whether regions chose different retentions concurrently, and no change has replaced those.
    pub fn has_conflict(&self) -> bool {
        self.choices().min() != self.choices().max()
    }

    /// Those that no later change has replaced.
    pub fn choices(&self) -> impl Iterator<Item = Retain> {
        self.0.iter().filter_map(|choice| choice.retain)
    }

    fn merged(&self, other: &Self) -> Self {
        let slot = |of: &Self, slot: usize| of.0.get(slot).copied().unwrap_or_default();
        let slots = 0..self.0.len().max(other.0.len());
        Self(slots.map(|it| slot(self, it).merged(slot(other, it))).collect())
    }
}

impl RetentionChoice {
    fn merged(self, other: Self) -> Self {
        if self.count != other.count {
            return if self.count > other.count { self } else { other };
        }
        // It is one choice, which is replaced if either side knows that it is.
        Self { retain: self.retain.zip(other.retain).map(|(one, other)| one.longer(other)), ..self }
    }
}

impl Retain {
    /// One that keeps all that either does. The default differs by region and can change, so only `Forever` is sure
    /// to outlast both it and an age.
    pub fn longer(self, other: Self) -> Self {
        match (self, other) {
            (Self::Default, Self::Default) => Self::Default,
            (Self::For(one), Self::For(other)) => Self::For(one.max(other)),
            _ => Self::Forever,
        }
    }

    /// What the log of a group needs, if the group reads a topic with this. A place must last as long as any entry that it covers.
    pub fn for_group_log(self) -> Self {
        if let Self::For(age) = self { Self::For(age.max(MIN_GROUP_AGE)) } else { self }
    }

    /// Checks that the topic of this name may have it.
    pub fn validate_for(self, name: &str) -> Result<Self, BadTopic> {
        match self.validate()? {
            Self::Default | Self::For(_) if name.starts_with(SNAPSHOT_PREFIX) => {
                Err(BadTopic::SnapshotRetention)
            }
            Self::For(age) if age < MIN_GROUP_AGE && name.starts_with(GROUP_PREFIX) => {
                Err(BadTopic::GroupRetention)
            }
            Self::Default if name == KAFKA_GROUPS_TOPIC => Err(BadTopic::KafkaGroups),
            Self::For(age) if age < MIN_KAFKA_GROUPS_AGE && name == KAFKA_GROUPS_TOPIC => {
                Err(BadTopic::KafkaGroups)
            }
            retain => Ok(retain),
        }
    }

    /// Checks it, and drops any fraction of a millisecond.
    pub fn validate(self) -> Result<Self, BadTopic> {
        match self {
            Self::For(age) if age < Duration::from_secs(1) => Err(BadTopic::Retention),
            other => Ok(Self::from_number(other.number())),
        }
    }

    fn number(self) -> u64 {
        match self {
            Self::Default => 0,
            Self::For(age) => age.as_millis().try_into().unwrap_or(u64::MAX),
            Self::Forever => u64::MAX,
        }
    }

    fn from_number(number: u64) -> Self {
        match number {
            0 => Self::Default,
            u64::MAX => Self::Forever,
            age_ms => Self::For(Duration::from_millis(age_ms)),
        }
    }
}

impl Wire for Retain {
    fn describe(schema: &mut Schema) {
        u64::describe(schema);
    }

    fn encode(&self, out: &mut Encoder) {
        self.number().encode(out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        u64::decode(input).map(Self::from_number)
    }
}

impl FromStr for Retain {
    type Err = BadTopic;

    fn from_str(text: &str) -> Result<Self, BadTopic> {
        match text {
            "default" => Ok(Self::Default),
            "forever" => Ok(Self::Forever),
            age => Self::For(crate::parse_duration(age).map_err(|_| BadTopic::Retention)?).validate(),
        }
    }
}

/// An age is given in the largest unit that divides it, such as `30d`.
impl fmt::Display for Retain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const UNITS: [(u64, &str); 4] = [(86_400_000, "d"), (3_600_000, "h"), (60_000, "m"), (1000, "s")];
        match (self, self.number()) {
            (Self::Default, _) => f.write_str("default"),
            (Self::Forever, _) => f.write_str("forever"),
            (Self::For(_), age_ms) => {
                let (unit_ms, unit) = UNITS.into_iter().find(|(ms, _)| age_ms % ms == 0).unwrap_or((1, "ms"));
                write!(f, "{}{unit}", age_ms / unit_ms)
            }
        }
    }
}

/// If the topic is a group's or holds snapshots, their name.
pub fn after_own_prefix(topic: &str) -> Option<&str> {
    topic.strip_prefix(GROUP_PREFIX).or(topic.strip_prefix(SNAPSHOT_PREFIX))
}

pub fn validate_configs(configs: &Configs) -> Result<(), BadTopic> {
    let bytes: usize = configs.iter().map(|(name, value)| name.len() + value.len() + 4).sum();
    if bytes <= MAX_CONFIGS_BYTES { Ok(()) } else { Err(BadTopic::ConfigsTooLarge) }
}

impl TopicOptions {
    /// A region keeps the hash that it had first (K1). Hashes differ only if regions of two releases created one name.
    fn merged(&self, other: &Self, configs: Configs) -> Self {
        let configs_revision = self.configs_revision.max(other.configs_revision);
        let is_lax = self.is_lax || other.is_lax || self.key_hash != other.key_hash;
        let is_deleted = self.is_deleted || other.is_deleted;
        let (raised_to, raises) = (self.raised_to.max(other.raised_to), &self.raises | &other.raises);
        let group_topics =
            self.group_topics.as_ref().zip(other.group_topics.as_ref()).map(|(one, other)| one | other);
        Self { group_topics, is_lax, configs_revision, configs, is_deleted, raised_to, raises, ..*self }
    }
}

impl TopicId {
    /// The first 52 bits of the name's SHA-256, except that the first says whether it is a topic of snapshots.
    pub fn of(name: &str) -> Result<Self, BadTopic> {
        let is_valid = name.len() <= MAX_TOPIC_NAME_BYTES
            && after_own_prefix(name).unwrap_or(name).starts_with(|first| !matches!(first, '.' | '-'))
            && !name.starts_with(MERGED_PREFIX)
            // That would be a shard's number, or a range of those.
            && !name.bytes().all(|byte| byte.is_ascii_digit() || byte == b'-')
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
            && !matches!(name, "all" | "none");
        let kind = if name.starts_with(SNAPSHOT_PREFIX) { Self::SNAPSHOT_BIT } else { 0 };
        let id = Self::hash(name.as_bytes()) | kind;
        if is_valid { Ok(Self(id)) } else { Err(BadTopic::Name) }
    }

    /// The id of a later topic of the name whose first id this is. It is hashed whole, so that finding a name whose grant
    /// covers it is as hard as for a first id.
    pub fn incarnation(self, number: u32) -> Self {
        if number == 0 {
            return self;
        }
        let hash = Self::hash([self.0, number.into()].map(u64::to_be_bytes).as_flattened());
        Self(Self::RECREATED.0 | self.0 & Self::SNAPSHOT_BIT | hash)
    }

    fn hash(bytes: &[u8]) -> u64 {
        let hash = digest(&SHA256, bytes);
        let word = u64::from_be_bytes(*hash.as_ref().first_chunk().expect("a digest is longer"));
        (word >> (u64::BITS - Self::BITS)) & !Self::SNAPSHOT_BIT
    }

    /// The first and last shards that the topic could ever have.
    pub fn shard_range(self) -> (Shard, Shard) {
        (self.shard(0), self.shard(MAX_TOPIC_SHARDS - 1))
    }

    /// The shard for a key: its hash, modulo the count by which the region places the topic's keys.
    #[inline]
    pub fn shard_for(self, key: &[u8], hash: KeyHash, modulus: u32) -> Shard {
        self.shard(hash.of(key) % modulus)
    }
}

/// A key of a topic, and where one lookup puts it. A client goes only by its own lookup, so it places each key again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlacedKey {
    pub topic: TopicId,
    pub hashes: crate::KeyHashes,
    /// The one of those that the lookup's region goes by.
    pub hash: u32,
    /// The number of the shard to which the lookup's region appends it.
    pub number: u32,
    /// That of the shard which it had there at first. They differ only if version 0.3 moved it.
    pub first_number: u32,
    /// As in [`TopicListing`].
    pub settled_among: u8,
}

impl PlacedKey {
    #[inline]
    pub fn shard(self) -> Shard {
        self.topic.shard(self.number)
    }

    /// The same key, on the shard that it had first.
    pub fn as_at_first(self) -> Self {
        Self { number: self.first_number, ..self }
    }
}

/// One shard, a key or a whole topic. An append to a topic goes to one of its shards, and a read takes them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardSet {
    One(Shard),
    /// While its topic is not settled, any shard may yet have it.
    Key(PlacedKey),
    /// The fields are as in [`TopicListing`], but `key_modulus` is never zero.
    Topic {
        id: TopicId,
        shards: u32,
        settled_among: u8,
        first_shards: u32,
        key_modulus: u32,
        key_hash: KeyHash,
        /// One bit for each origin that is known to place keys by `key_modulus`.
        placed_in: u16,
    },
}

impl ShardSet {
    /// Every shard that it could ever have.
    pub fn range(self) -> (Shard, Shard) {
        match self {
            Self::One(shard) => (shard, shard),
            Self::Topic { id, .. } | Self::Key(PlacedKey { topic: id, .. }) => id.shard_range(),
        }
    }

    /// The shards that it is known to have.
    pub fn known_shards(self) -> impl Iterator<Item = Shard> {
        self.possible_shards(0)
    }

    /// Those of all the sets, ascending and each once. None if one is a key, whose shards only a client can tell.
    pub fn all_known_shards(sets: impl IntoIterator<Item = impl Into<Self>>) -> Option<Vec<Shard>> {
        let mut shards = Vec::new();
        for set in sets {
            match set.into() {
                Self::Key(_) => return None,
                set => shards.extend(set.known_shards()),
            }
        }
        shards.sort_unstable();
        shards.dedup();
        Some(shards)
    }

    /// The shards that can have entries, in a cluster with this many origins. For a key of a settled topic that is only
    /// its own region's shard, and a reader adds those of the others.
    pub fn possible_shards(self, origins: u8) -> impl Iterator<Item = Shard> {
        let (first, count) = match self {
            Self::One(shard) => (shard, 1),
            Self::Key(key) if key.settled_among >= origins => (key.shard(), 1),
            Self::Topic { id, shards, settled_among, .. } if settled_among >= origins => {
                (id.shard(0), shards)
            }
            Self::Key(_) | Self::Topic { .. } => (self.range().0, MAX_TOPIC_SHARDS),
        };
        (0..count).map(move |number| Shard(first.0 + u64::from(number)))
    }
}

impl<T: Into<Shard>> From<T> for ShardSet {
    #[inline]
    fn from(shard: T) -> Self {
        Self::One(shard.into())
    }
}

impl TopicDefinition {
    /// As `origin` creates it.
    pub fn new(name: &str, shards: u32, origin: Origin, retain: Retain) -> Self {
        let retention = TopicRetention::default().changed(origin, retain);
        // Sennit's own topics place no keys, and regions of two releases must agree on them.
        let key_hash = if after_own_prefix(name).is_some() { KeyHash::Crc32c } else { KeyHash::Murmur2 };
        Self {
            name: name.into(),
            shards,
            retention,
            key_stride: 0,
            options: TopicOptions { key_hash, ..TopicOptions::default() },
            group_life: GroupLife::default(),
            loose_periods: BTreeMap::new(),
            config_revisions: ConfigRevisions::new(),
            is_numbered_apart: false,
            is_numbered_by_all_lanes: false,
            first_moduli: BTreeMap::new(),
        }
    }

    /// The same, with the offsets of a topic that is created now.
    pub fn numbered_as_new(self) -> Self {
        Self { is_numbered_apart: true, is_numbered_by_all_lanes: self.options.incarnation > 0, ..self }
    }

    /// How long the topic keeps its entries.
    pub fn retain(&self) -> Retain {
        // After a collision, the name that wins may be one that cannot have the other's retention.
        let longest = self.retention.choices().reduce(Retain::longer);
        // Release 0.5 let Kafka's groups have a short one. Keeping them for ever would keep a whole bucket.
        let fallback =
            if self.name == KAFKA_GROUPS_TOPIC { Retain::For(MIN_KAFKA_GROUPS_AGE) } else { Retain::Forever };
        longest.and_then(|retain| retain.validate_for(&self.name).ok()).unwrap_or(fallback)
    }

    /// What two regions' definitions of one id come to. The names differ only if their hashes collide.
    pub fn merged(&self, other: &Self) -> Self {
        let (shards, name, incarnation) = (self.shards, &self.name, self.options.incarnation).max((
            other.shards,
            &other.name,
            other.options.incarnation,
        ));
        let is_same_hash = self.options.key_hash == other.options.key_hash;
        let key_stride = if is_same_hash { gcd(self.key_stride, other.key_stride) } else { 1 };
        let mut loose_periods = self.loose_periods.clone();
        for (key, theirs) in &other.loose_periods {
            loose_periods.entry(*key).and_modify(|ours| *ours = *theirs.max(ours)).or_insert(*theirs);
        }
        let (configs, config_revisions) = self.merged_configs(other);
        let options = TopicOptions { incarnation, ..self.options.merged(&other.options, configs) };
        Self {
            name: name.clone(),
            shards,
            retention: self.retention.merged(&other.retention),
            key_stride,
            options,
            group_life: self.group_life.max(other.group_life),
            loose_periods,
            config_revisions,
            is_numbered_apart: self.is_numbered_apart,
            is_numbered_by_all_lanes: self.is_numbered_by_all_lanes,
            first_moduli: self.first_moduli.clone(),
        }
        .with_first_moduli(&other.first_moduli)
    }

    /// Counts only rise, so the lowest that anyone has seen of an origin is its first.
    pub fn with_first_moduli(mut self, moduli: &BTreeMap<Origin, u32>) -> Self {
        for (&origin, &count) in moduli {
            self.first_moduli.entry(origin).and_modify(|known| *known = count.min(*known)).or_insert(count);
        }
        self
    }

    /// The same, once some region is known to have placed keys by this count.
    pub fn with_keys_placed_by(self, count: u32) -> Self {
        let key_stride = gcd(self.key_stride, gcd(self.shards, count));
        if key_stride == self.shards { self } else { Self { key_stride, ..self } }
    }

    /// The same topic with more shards. Each key then stays in its class, unless the topic is lax and takes any count.
    pub fn raised_to(&self, shards: u32) -> Result<Self, BadTopic> {
        if after_own_prefix(&self.name).is_some() || self.name == KAFKA_GROUPS_TOPIC {
            return Err(BadTopic::FixedCount);
        }
        let mut raised = Self { shards, ..self.clone() }.with_keys_placed_by(self.shards);
        raised.options.raised_to = shards;
        raised.validate()?;
        let is_allowed = shards.is_multiple_of(self.shards) || self.options.is_lax && shards > self.shards;
        if is_allowed { Ok(raised) } else { Err(BadTopic::NotAMultiple(self.shards)) }
    }

    /// Oldest first.
    pub fn raises_in(&self, origin: Origin) -> impl DoubleEndedIterator<Item = Raise> {
        self.options.raises.iter().copied().filter(move |it| it.origin == origin)
    }

    /// Each with its stride.
    pub fn loose_periods_in(&self, origin: Origin) -> impl Iterator<Item = (u32, LoosePeriod)> {
        self.loose_periods
            .range((origin, 0)..=(origin, u32::MAX))
            .map(|((_, stride), period)| (*stride, *period))
    }

    /// Whether the region now takes keys that are a multiple of `stride` from their own shards.
    pub fn is_loose_in(&self, origin: Origin, stride: u32) -> bool {
        self.loose_periods_in(origin)
            .any(|(open, period)| period.ended.is_none() && stride.is_multiple_of(open))
    }

    /// Whether the region has yet to place keys by the raised count.
    pub fn is_being_raised_in(&self, origin: Origin) -> bool {
        self.raises_in(origin).next_back().map_or(0, |it| it.modulus) < self.options.raised_to
            && !self.options.is_deleted
    }

    /// Checks the name and the count of shards, and returns the topic's id.
    pub fn validate(&self) -> Result<TopicId, BadTopic> {
        let id = TopicId::of(&self.name)?.incarnation(self.options.incarnation);
        if self.options.incarnation >= MAX_INCARNATIONS {
            return Err(BadTopic::NameSpent);
        }
        validate_configs(&self.options.configs)?;
        if self.name.starts_with(GROUP_PREFIX) && self.shards > GROUP_SHARDS {
            return Err(BadTopic::GroupShardCount);
        } else if self.name.starts_with(SNAPSHOT_PREFIX) && self.shards != SNAPSHOT_SHARDS {
            return Err(BadTopic::SnapshotShardCount);
        }
        if (1..=MAX_TOPIC_SHARDS).contains(&self.shards) { Ok(id) } else { Err(BadTopic::ShardCount) }
    }
}

/// The greatest common divisor. Zero is its identity.
pub fn gcd(one: u32, other: u32) -> u32 {
    if other == 0 { one } else { gcd(other, one % other) }
}

impl NewTopic {
    /// It has the default retention, strict keys and no configs.
    pub fn new(name: &str, shards: u32) -> Self {
        Self {
            name: name.into(),
            shards,
            retain: Retain::Default,
            strict_keys: true,
            configs: Configs::new(),
            group_topics: BTreeSet::new(),
            group_life: GroupLife::default(),
        }
    }

    /// The topic's id, and its definition as `origin` would create it.
    pub fn define(&self, origin: Origin) -> Result<(TopicId, TopicDefinition), BadTopic> {
        let retain = self.retain.validate_for(&self.name)?;
        if self.name == KAFKA_GROUPS_TOPIC && self.shards != KAFKA_GROUPS_SHARDS {
            return Err(BadTopic::KafkaGroups);
        }
        let mut definition = TopicDefinition::new(&self.name, self.shards, origin, retain);
        definition.options.is_lax = !self.strict_keys && after_own_prefix(&self.name).is_none();
        definition.options.configs = self.configs.clone();
        definition.options.group_topics =
            self.name.starts_with(GROUP_PREFIX).then(|| self.group_topics.clone());
        Ok((definition.validate()?, definition))
    }
}

impl TopicDefinition {
    /// The catalogue keeps each region's count inside the definition, where format 4 put it.
    pub fn encode_with(&self, key_moduli: BTreeMap<Origin, u32>, out: &mut Encoder) {
        let fields = (((self.name.clone(), self.shards), self.retention.clone()), self.key_stride);
        let of_format_7 = ((self.loose_periods.clone(), self.config_revisions.clone()), self.group_life);
        let since_format_9 = Trailing((self.is_numbered_by_all_lanes, Trailing(self.first_moduli.clone())));
        let since_format_8 = Trailing((self.is_numbered_apart, since_format_9));
        let since_format_7 = Trailing((of_format_7, since_format_8));
        (((fields, key_moduli), self.options.clone()), since_format_7).to_bytes().encode(out);
    }

    pub fn decode_with(input: &mut Decoder) -> Result<(Self, BTreeMap<Origin, u32>), Malformed> {
        let input = &mut Decoder::new(Wire::decode(input)?);
        let (((name, shards), retention), Trailing(key_stride)) = Wire::decode(input)?;
        let (Trailing(key_moduli), Trailing(options)) = Wire::decode(input)?;
        let Trailing((((loose_periods, config_revisions), group_life), Trailing(since_format_8))) =
            Wire::decode(input)?;
        let (is_numbered_apart, Trailing((is_numbered_by_all_lanes, Trailing(first_moduli)))) =
            since_format_8;
        Ok((
            Self {
                name,
                shards,
                retention,
                key_stride,
                options,
                group_life,
                loose_periods,
                config_revisions,
                is_numbered_apart,
                is_numbered_by_all_lanes,
                first_moduli,
            },
            key_moduli,
        ))
    }
}

impl Wire for TopicDefinition {
    /// It leaves out the trailing fields, which older formats lack.
    fn describe(schema: &mut Schema) {
        schema.group("sized", "TopicDefinition", <((String, u32), TopicRetention)>::describe);
    }

    fn encode(&self, out: &mut Encoder) {
        self.encode_with(BTreeMap::new(), out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        Ok(Self::decode_with(input)?.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Lane, Layout};

    /// BUG-3075.
    #[test]
    fn kafkas_groups_get_their_least_retention_in_place_of_a_shorter_one_that_was_stored() {
        let stored = TopicDefinition::new(KAFKA_GROUPS_TOPIC, 16, Origin(0), Retain::Default);
        assert_eq!(stored.retain(), Retain::For(MIN_KAFKA_GROUPS_AGE));
    }

    #[test]
    fn the_documented_hashes_never_change() {
        let orders = TopicId::of("orders").unwrap();
        assert_eq!(orders, TopicId(0x1c168adb00d20));
        assert_eq!(TopicId::of("payments"), Ok(TopicId(0x5f384ae97c77a)));
        assert_eq!(TopicId::of("_snapshot.ledger"), Ok(TopicId(0x8949b785e346b)));
    }

    #[test]
    fn small_topics_spread_over_the_lanes_and_one_topic_fills_them_evenly() {
        let layout = Layout::new(400, 16, 1);
        let lanes = |shards: Vec<Shard>| {
            shards
                .into_iter()
                .map(|it| layout.founding_lane(it))
                .collect::<std::collections::BTreeSet<Lane>>()
                .len()
        };
        let topic = |number| TopicId::of(&format!("topic-{number}")).unwrap();
        assert_eq!(lanes((0..200).map(|number| topic(number).shard(0)).collect()), 16);
        assert_eq!(lanes((0..16).map(|number| topic(0).shard(number)).collect()), 16);
    }

    #[test]
    fn a_name_cannot_be_mistaken_for_anything_else_in_a_list_of_shards() {
        for name in [
            "",
            "3",
            "3-7",
            "a,b",
            "a/1",
            "all",
            "none",
            "_group.",
            "_merged.a",
            "-a",
            "a b",
            "é",
            &"a".repeat(250),
        ] {
            assert_eq!(TopicId::of(name), Err(BadTopic::Name), "{name}");
        }
        for name in ["_schemas", "2027-orders", "1.0", "_group.7", &"a".repeat(249)] {
            assert_eq!(name.parse(), Ok(crate::ShardRanges(vec![TopicId::of(name).unwrap().shard_range()])));
        }
    }

    #[test]
    fn fields_of_a_later_version_are_passed_over() {
        let definition = TopicDefinition::new("orders", 8, Origin(1), Retain::Forever);
        let known = (("orders".to_string(), 8u32), definition.retention.clone());
        let known =
            (((known, definition.key_stride), BTreeMap::<Origin, u32>::new()), definition.options.clone());
        let of_format_7 =
            ((definition.loose_periods.clone(), definition.config_revisions.clone()), definition.group_life);
        let later = (
            (
                (known, of_format_7),
                (
                    definition.is_numbered_apart,
                    (definition.is_numbered_by_all_lanes, definition.first_moduli.clone()),
                ),
            ),
            "settings".to_string(),
        )
            .to_bytes()
            .to_bytes();
        assert_eq!(TopicDefinition::from_bytes(later), Ok(definition));
    }

    #[test]
    fn a_stored_topic_keeps_its_hash_and_a_rival_with_another_may_have_a_key_anywhere() {
        let stored = (("orders".to_string(), 8u32), TopicRetention::default()).to_bytes().to_bytes();
        let old = TopicDefinition::from_bytes(stored).unwrap();
        let new = TopicDefinition::new("orders", 8, Origin(1), Retain::Default);
        let keys = |it: &TopicDefinition| (it.options.key_hash, it.options.is_lax, it.key_stride);
        assert_eq!([keys(&old), keys(&new)], [(KeyHash::Crc32c, false, 0), (KeyHash::Murmur2, false, 0)]);
        assert_eq!(keys(&old.merged(&new)), (KeyHash::Crc32c, true, 1));
        assert_eq!(keys(&new.merged(&old)), (KeyHash::Murmur2, true, 1));
    }

    /// Tries every sequence of six steps, in each of which one of three regions chooses an age or hears from another.
    /// The model keeps each choice together with those that its region had heard of.
    #[test]
    fn a_retention_is_the_longest_of_the_choices_that_no_later_one_has_replaced() {
        #[derive(Clone, Default)]
        struct Region {
            retention: TopicRetention,
            /// A bit for each step.
            heard: u8,
            replaced: u8,
        }
        fn explore(regions: &[Region; 3], step: usize) {
            let ages = [4, 6, 2, 5, 1, 3].map(|seconds| Retain::For(Duration::from_secs(seconds)));
            for region in regions {
                let left = (0..step).filter(|step| (region.heard & !region.replaced) >> step & 1 == 1);
                assert_eq!(region.retention.choices().max(), left.map(|step| ages[step]).max());
            }
            for (to, from) in (0..9).map(|pair| (pair / 3, pair % 3)).filter(|_| step < ages.len()) {
                let (mut next, Region { retention, heard, replaced }) = (regions.clone(), &regions[from]);
                let region = &mut next[to];
                if to == from {
                    region.retention = retention.changed(Origin(to as u8), ages[step]);
                    (region.heard, region.replaced) = (heard | 1 << step, *heard);
                } else {
                    region.retention = region.retention.merged(retention);
                    (region.heard, region.replaced) = (region.heard | heard, region.replaced | replaced);
                }
                explore(&next, step + 1);
            }
        }
        explore(&Default::default(), 0);
    }

    #[test]
    fn a_retention_is_written_as_it_is_read() {
        for text in ["default", "forever", "30d", "36h", "90s", "1500ms"] {
            assert_eq!(text.parse::<Retain>().unwrap().to_string(), text);
        }
        for text in ["", "0s", "999ms", "7", "never", "-1h", "18446744073709551615s 1000ms"] {
            assert_eq!(text.parse::<Retain>(), Err(BadTopic::Retention), "{text}");
        }
    }
}
