//! `sennit topic`: creates, lists and describes named sets of shards.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use clap::{Subcommand, value_parser};
use sennit::json::TopicJson;
use sennit_wire::MAX_TOPIC_SHARDS;
use serde_json::json;

use crate::shards::topic_name;
use crate::target::Target;

#[derive(Subcommand)]
pub enum Topic {
    /// Create a topic. It is no error if it exists with this many shards
    Create {
        #[arg(value_parser = topic_name)]
        name: String,
        /// How many shards it has, for good
        #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=i64::from(MAX_TOPIC_SHARDS)))]
        shards: u32,
        /// Print {"name": "…", "shards": 8, "settled": true}
        #[arg(long)]
        json: bool,
    },
    /// Show each topic that the region knows of, and its count of shards
    List {
        /// Print a JSON object for each
        #[arg(long)]
        json: bool,
    },
    /// Show a topic's shards and their lanes
    Describe {
        #[arg(value_parser = topic_name)]
        name: String,
        /// Also show which shard this key goes to
        #[arg(long)]
        key: Option<OsString>,
        /// Print it all as one JSON object
        #[arg(long)]
        json: bool,
    },
}

impl Topic {
    pub async fn run(self, target: &Target) -> anyhow::Result<()> {
        let client = target.connect().await?;
        match self {
            Self::Create { name, shards, json } => print(&client.create_topic(&name, shards).await?, json),
            Self::List { json } => client.topics().await?.iter().for_each(|topic| print(topic, json)),
            Self::Describe { name, key, json } => {
                let (topic, layout) = (client.topic(&name).await?, client.cluster().layout());
                let lanes: Vec<_> = topic.shards().map(|shard| layout.lane_of(shard)).collect();
                let key_shard = key.map(|key| client.shard_name(topic.shard_for(key.as_bytes())));
                if json {
                    let mut described = json!(TopicJson::from(&topic));
                    (described["lanes"], described["key_shard"]) = (json!(lanes), json!(key_shard));
                    println!("{described}");
                    return Ok(());
                }
                println!("{name} has {} shards", topic.shard_count());
                if !topic.is_settled() {
                    println!("some region has yet to hear of it, and could still create it with more");
                }
                lanes
                    .iter()
                    .enumerate()
                    .for_each(|(number, lane)| println!("  {name}/{number}\tlane {lane}"));
                key_shard.inspect(|shard| println!("the key goes to {shard}"));
            }
        }
        Ok(())
    }
}

fn print(topic: &sennit::Topic, json: bool) {
    match json {
        true => println!("{}", json!(TopicJson::from(topic))),
        false => println!("{}\t{}", topic.name(), topic.shard_count()),
    }
}
