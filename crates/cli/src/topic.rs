//! `sennit topic`: creates, lists, describes and deletes named sets of shards, and sets their retention.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use clap::{Subcommand, value_parser};
use sennit::json::TopicJson;
use sennit::{Retain, TopicSize};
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
        /// How many shards it has. `topic resize` can raise that
        #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=i64::from(MAX_TOPIC_SHARDS)))]
        shards: u32,
        /// How long it keeps entries: an age such as 12h or 30d, `forever` (until trimmed), or the cluster's `default`
        #[arg(long, value_name = "AGE", default_value = "default")]
        retain: Retain,
        /// Print {"name": "…", "shards": 8, "settled": true, "retain": "30d"}
        #[arg(long)]
        json: bool,
    },
    /// Change how long a topic keeps entries, in every region
    SetRetention {
        #[arg(value_parser = topic_name)]
        name: String,
        /// An age such as 12h or 30d, `forever` (until trimmed), or the cluster's `default`
        #[arg(value_name = "AGE")]
        retain: Retain,
        /// Print the topic as one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Raise a topic's count of shards, in every region. Each key keeps its order and its guards
    Resize {
        #[arg(value_parser = topic_name)]
        name: String,
        /// A multiple of the present count. It cannot be lowered again
        #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=i64::from(MAX_TOPIC_SHARDS)))]
        shards: u32,
        /// Print the topic as one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Delete a topic and all of its entries, in every region. Its name is free once they have all heard
    Delete {
        #[arg(value_parser = topic_name)]
        name: String,
        /// Confirm it. It cannot be undone
        #[arg(long, required = true)]
        yes: bool,
        /// Do not wait for the other regions to answer. All that one appends to the topic until it hears is lost
        #[arg(long)]
        force: bool,
    },
    /// Show each topic that the region knows of, and its count of shards
    List {
        /// Print a JSON object for each
        #[arg(long)]
        json: bool,
    },
    /// Show a topic's size, its rate, and its shards' lanes
    Describe {
        #[arg(value_parser = topic_name)]
        name: String,
        /// Also show which shard this key goes to here, and which can have it from any region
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
            Self::Create { name, shards, retain, json } => {
                print(&client.create_topic_with(&name, shards, retain).await?, json)
            }
            Self::SetRetention { name, retain, json } => {
                print(&client.set_retention(&name, retain).await?, json)
            }
            Self::Resize { name, shards, json } => print(&client.resize_topic(&name, shards).await?, json),
            Self::Delete { name, force: true, .. } => client.force_delete_topic(&name).await?,
            Self::Delete { name, .. } => client.delete_topic(&name).await?,
            Self::List { json } => client.topics().await?.iter().for_each(|topic| print(topic, json)),
            Self::Describe { name, key, json } => {
                let (topic, layout) = (client.topic(&name).await?, client.layout());
                let lanes: Vec<_> = topic.shards().map(|shard| layout.lane_of(shard)).collect();
                let location = key.map(|key| topic.locate(key.as_bytes()));
                let key_shard = location.as_ref().map(|it| client.shard_name(it.here));
                let key_shards = location
                    .map(|it| Vec::from_iter(it.anywhere.into_iter().map(|it| client.shard_name(it))));
                let measured = TopicJson::measured(&client, &topic).await;
                if json {
                    let mut described = json!(measured);
                    (described["lanes"], described["key_shard"]) = (json!(lanes), json!(key_shard));
                    described["key_shards"] = json!(key_shards);
                    described["key_hash"] = json!(topic.key_hash().to_string());
                    described["strict_keys"] = json!(topic.has_strict_keys());
                    described["configs"] = json!(topic.configs());
                    println!("{described}");
                    return Ok(());
                }
                println!("{name} has {} shards", topic.shard_count());
                match measured.size.zip(measured.entries_per_s) {
                    Some((TopicSize { entries, bytes, .. }, rate)) => {
                        println!(
                            "it has {entries} entries, of about {bytes} bytes, and got {rate:.1} a second in the last minute"
                        )
                    }
                    None => {
                        println!("its size is unknown: the token may not read it, or a lane did not answer")
                    }
                }
                match topic.retain() {
                    Retain::Default => {}
                    Retain::Forever => println!("it keeps entries until they are trimmed"),
                    age => println!("it keeps entries for {age}"),
                }
                if let TopicJson { key_modulus: Some(modulus), key_stride: Some(stride), .. } =
                    (&topic).into()
                {
                    println!(
                        "it has had several counts: this region puts keys on the first {modulus} shards"
                    );
                    println!(
                        "a key's older or remote entries may be on any shard that is a multiple of {stride} away"
                    );
                }
                if !topic.has_strict_keys() {
                    println!("it is lax: a key may be on any shard");
                }
                topic.configs().iter().for_each(|(name, value)| println!("config {name:?} is {value:?}"));
                if !topic.is_settled() {
                    println!("some region has yet to hear of it, and could still create it with more");
                }
                lanes
                    .iter()
                    .enumerate()
                    .for_each(|(number, lane)| println!("  {name}/{number}\tlane {lane}"));
                key_shard.inspect(|shard| println!("the key goes to {shard}"));
                if let Some(shards) = key_shards.filter(|shards| shards.len() > 1) {
                    println!("its entries from all regions are on {}", shards.join(", "));
                }
            }
        }
        Ok(())
    }
}

fn print(topic: &sennit::Topic, json: bool) {
    match json {
        true => println!("{}", json!(TopicJson::from(topic))),
        false if topic.retain() == Retain::Default => println!("{}\t{}", topic.name(), topic.shard_count()),
        false => println!("{}\t{}\t{}", topic.name(), topic.shard_count(), topic.retain()),
    }
}
