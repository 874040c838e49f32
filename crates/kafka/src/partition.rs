//! The shard that a topic's name and a partition's index stand for.

use sennit::{Client, Shard, Topic, TopicError};

use crate::failure::Failure;

/// The offsets of a name's 1,024 topics then fit in the 53 bits of a JavaScript number.
const INCARNATION_SHIFT: u32 = 43;

/// What is added to the log's offsets to give Kafka's. Clients know a topic only by its name, so each topic of a name
/// starts above the one before. A deleted topic's offset is then out of range, and cannot skip records.
pub fn offset_base(topic: &Topic) -> u64 {
    u64::from(topic.incarnation()) << INCARNATION_SHIFT
}

/// The topic that the broker remembers will not do if the caller has a partition or an offset of a later form of it.
pub async fn find_topic(client: &Client, name: &str, index: i32, offset: u64) -> Result<Topic, TopicError> {
    let will_do = |topic: &Topic| {
        i64::from(index) < topic.shard_count().into()
            && offset >> INCARNATION_SHIFT <= topic.incarnation().into()
    };
    client.topic_for(name, will_do).await
}

pub struct Partition {
    pub topic: Topic,
    pub shard: Shard,
}

impl Partition {
    pub fn of(topic: Topic, index: i32) -> Result<Self, Failure> {
        let shard = index.try_into().ok().and_then(|number| topic.shard(number));
        let shard = shard.ok_or_else(|| TopicError::NoSuchShard {
            name: topic.name().into(),
            shards: topic.shard_count(),
        })?;
        Ok(Self { topic, shard })
    }
}
