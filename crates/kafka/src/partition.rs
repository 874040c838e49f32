//! The shard that a topic's name and a partition's index stand for.

use sennit::{Client, Shard, Topic, TopicError};

use crate::failure::Failure;

pub struct Partition {
    pub topic: Topic,
    pub shard: Shard,
}

impl Partition {
    pub async fn find(client: &Client, name: &str, index: i32) -> Result<Self, Failure> {
        Self::of(client.topic(name).await?, index)
    }

    pub fn of(topic: Topic, index: i32) -> Result<Self, Failure> {
        let shard = index.try_into().ok().and_then(|number| topic.shard(number));
        let shard = shard.ok_or_else(|| TopicError::NoSuchShard {
            name: topic.name().into(),
            shards: topic.shard_count(),
        })?;
        Ok(Self { topic, shard })
    }
}
