//! The shards that a command is for: `--shard 3,7`, `--shard 0-399`, `--topic orders`, `--shard orders/2`.

use std::str::FromStr;

use clap::Args;
use sennit::{Bookmark, Client, ShardSet, TopicId};
use sennit_wire::{Shard, ShardRanges};

/// No cluster has more numbered shards.
const MAX_SHARDS: u32 = 1 << 20;

#[derive(Args)]
#[group(required = true, multiple = true)]
pub struct Shards {
    /// Shards by number, such as 3 or 3,7 or 0-399, or a topic's, such as orders/2
    #[arg(long, value_name = "LIST")]
    shard: Option<ShardList>,
    /// Whole topics. A read takes all of their shards, and an append one of each, which its key picks
    #[arg(long, value_name = "NAME[,…]", value_delimiter = ',', value_parser = topic_name)]
    topic: Vec<String>,
}

/// At least one shard, each once.
#[derive(Clone, Debug, PartialEq, Eq)]
struct ShardList {
    text: String,
    ranges: ShardRanges,
}

impl Shards {
    pub async fn resolve(&self, client: &Client) -> anyhow::Result<Vec<ShardSet>> {
        self.resolve_at(client, None).await
    }

    /// It waits for the bookmark's topics, if they are still on their way from another region.
    pub async fn resolve_at(
        &self,
        client: &Client,
        bookmark: Option<&Bookmark>,
    ) -> anyhow::Result<Vec<ShardSet>> {
        let parts: Vec<_> =
            self.shard.iter().map(|list| &*list.text).chain(self.topic.iter().map(|it| &**it)).collect();
        Ok(client.resolve_at(&parts.join(","), bookmark).await?)
    }

    /// The topics' names, if there are only whole topics.
    pub fn only_topics(&self) -> Option<&[String]> {
        self.shard.is_none().then_some(&self.topic)
    }

    /// Every shard that they could come to. This needs no cluster.
    pub fn ranges(&self) -> Vec<(Shard, Shard)> {
        let topics = self.topic.iter().flat_map(|name| TopicId::of(name)).map(TopicId::shard_range);
        self.shard.iter().flat_map(|list| list.ranges.0.iter().copied()).chain(topics).collect()
    }

    /// How many shards an append to them has.
    pub fn width(&self) -> u64 {
        let width = |(first, last): (Shard, Shard)| match first.topic() {
            Some(topic) if (first, last) == topic.shard_range() => 1,
            _ => last.0 - first.0 + 1,
        };
        self.ranges().into_iter().map(width).sum()
    }
}

pub fn topic_name(text: &str) -> Result<String, sennit::BadTopic> {
    TopicId::of(text).map(|_| text.into())
}

impl FromStr for ShardList {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let ranges = text.parse::<ShardRanges>().ok().filter(|it| !it.is_empty() && !it.is_all());
        let ranges = ranges.ok_or("a list of shards looks like 3 or 3,7 or 0-399 or orders/2")?;
        let is_beyond = |last: &Shard| last.topic().is_none() && last.number() >= MAX_SHARDS;
        if let Some(last) = ranges.0.iter().map(|(_, last)| *last).find(is_beyond) {
            Err(format!("there is no shard {last}"))
        } else if ranges.has_repeats() {
            Err("a shard is named twice".into())
        } else if text.split(',').any(|part| TopicId::of(part.trim()).is_ok()) {
            Err("a list of shards looks like 3 or 3,7 or 0-399 or orders/2; for a whole topic, use --topic"
                .into())
        } else {
            Ok(Self { text: text.into(), ranges })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_ranges_and_topics_mix_in_any_order() {
        let shards = Shards { shard: "7, 2-4,0,orders/1-2".parse().ok(), topic: vec!["ledger".into()] };
        assert_eq!(
            shards.ranges()[..3],
            [(7, 7), (2, 4), (0, 0)].map(|(first, last)| (Shard(first), Shard(last)))
        );
        assert_eq!(shards.width(), 8);
    }

    #[test]
    fn an_empty_repeated_backward_or_endless_list_is_refused() {
        for text in ["", "3,", "x", "-1", "3,3", "1-4,4", "5-2", "0-4000000000", "x/1024", "x/1,x/0-1"] {
            assert!(text.parse::<ShardList>().is_err(), "{text:?}");
        }
    }
}
