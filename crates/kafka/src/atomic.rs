//! How Kafka's consumers get an atomic entry.
//!
//! The entry has a *copy* on each of its partitions, and a consumer cannot tell that they are one. So in each topic one
//! copy is *primary*: that on the partition of the entry's key, or else that on the lowest. Only the primary has the key,
//! which is all that Kafka Streams needs to count the entry once. Every copy has a header, the *mark*, for other consumers.
//!
//! Copies are fetched apart, through any broker and at any time. So the choice rests only on the entry, and on the count by
//! which its own region placed keys when it was appended. No later raise changes that. See journal/610.

use sennit::{COMMIT_HEADER, Client, Entry, Shard, Topic, TopicError};

use crate::batch::Record;
use crate::source::Source;

/// Its value is the entry's stamp, a space, and `primary` or `copy`.
const MARK: &[u8] = b"sennit.atomic";
/// What a mark becomes in a record that is produced. It is as long, so that the record's size stays the same.
const COPIED_MARK: &[u8] = b"sennit-copied";

/// Finds the primary copies of some entries that a reader has been given.
#[derive(Default)]
pub struct Primaries {
    /// Those in which a key decides.
    topics: Vec<Topic>,
}

/// What sets one copy of an atomic entry apart from a plain record.
pub struct Mark {
    is_primary: bool,
    value: String,
}

impl Primaries {
    /// A client hears of a raise before any entry that follows it, so the topics that it remembers will usually do.
    pub async fn look_up(client: &Client, source: &Source, entries: &[Entry]) -> Result<Self, TopicError> {
        let mut topics = Vec::<Topic>::new();
        for entry in entries.iter().filter(|entry| entry.shards().len() > 1 && entry.own_key().is_some()) {
            for copies in by_topic(entry).filter(|it| it.len() > 1 && it.iter().any(|it| source.has(*it))) {
                if let Some(id) = copies[0].topic().filter(|id| topics.iter().all(|it| it.id() != *id)) {
                    topics.push(client.topic_with_id(id).await?);
                }
            }
        }
        Ok(Self { topics })
    }

    /// The shard whose copy a merged topic gives at the offset that it has for this one, if any. A topic's primary takes the
    /// last of that topic's offsets, so that a consumer which has had an entry's records commits past all of the entry.
    pub fn merged_at(&self, entry: &Entry, shard: Shard) -> Option<Shard> {
        let copies = copies_with(entry, shard);
        (copies.last() == Some(&shard)).then(|| self.among(entry, copies))
    }

    /// None unless the entry is atomic. A group's result is not, though its commit puts it on the group's log too.
    #[inline]
    pub fn mark(&self, entry: &Entry, shard: Shard) -> Option<Mark> {
        let shards = entry.shards().len();
        if shards == 1 || shards == 2 && is_result_of_a_commit(entry) {
            return None;
        }
        let is_primary = self.among(entry, copies_with(entry, shard)) == shard;
        let role = if is_primary { "primary" } else { "copy" };
        Some(Mark { is_primary, value: format!("{} {role}", entry.stamp) })
    }

    fn among(&self, entry: &Entry, copies: &[Shard]) -> Shard {
        let topic = self.topics.iter().find(|topic| copies[0].topic() == Some(topic.id()));
        let of_key = topic.and_then(|topic| Some(topic.shard_of_key_at(entry.own_key()?, entry.stamp)));
        of_key.filter(|shard| copies.contains(shard)).unwrap_or(copies[0])
    }
}

impl Mark {
    pub fn put_on<'a>(&'a self, record: &mut Record<'a>) {
        record.key = record.key.filter(|_| self.is_primary);
        record.headers.push((MARK, Some(self.value.as_bytes())));
    }
}

/// Streams and MirrorMaker produce the headers that they fetched, so a mark cannot be refused. But the new record is no copy
/// of that entry, and only a broker may say that one is. So the header takes another name.
#[inline]
pub fn rename_copied_marks(record: &mut Record) {
    for (name, _) in record.headers.iter_mut().filter(|(name, _)| *name == MARK) {
        *name = COPIED_MARK;
    }
}

/// How many of the offsets that the source has for an entry are empty, and come before its first record.
pub fn empty_offsets_before(source: &Source, entry: &Entry) -> u64 {
    let counts = by_topic(entry).map(|copies| copies.iter().filter(|shard| source.has(**shard)).count());
    counts.filter_map(|count| count.checked_sub(1)).next().unwrap_or(0) as u64
}

fn by_topic(entry: &Entry) -> impl Iterator<Item = &[Shard]> {
    entry.shards().chunk_by(|one, other| one.topic() == other.topic())
}

/// The entry's shards in the topic of this one.
fn copies_with(entry: &Entry, shard: Shard) -> &[Shard] {
    by_topic(entry).find(|copies| copies.contains(&shard)).expect("the entry is on that shard")
}

fn is_result_of_a_commit(entry: &Entry) -> bool {
    let log = |value: &str| sennit_wire::CommitHeader::log_of(COMMIT_HEADER.as_bytes(), value.as_bytes());
    entry.header(COMMIT_HEADER).and_then(log).is_some_and(|log| entry.shards().contains(&log))
}
