//! Turns the keys, tags and guards that a request names for an entry into its shards and conditions.

use std::collections::BTreeMap;

use sennit::json::{OtherKey, TermsInput};
use sennit::{Conditions, MAX_KEY_BYTES, OwnTerms, ShardSet, Topic};

use crate::caller::{HttpCaller, MAX_TOPICS_NAMED};
use crate::problem::Problem;

/// For one entry, or one read.
pub const MAX_KEYS: usize = 64;

/// Where a request's entries go, with the topics that their keys are placed in.
pub struct Target<'a> {
    caller: &'a HttpCaller,
    pub sets: Vec<ShardSet>,
    /// The whole topics among the sets, once an entry has needed them.
    own_topics: Option<Vec<Topic>>,
    other_topics: BTreeMap<String, Topic>,
}

/// Sorts the parameters `key` and `key_on` into the entry's own key, and the others.
pub fn parse_keys(keys: Vec<String>, keys_on: &[String]) -> Result<(Option<String>, Vec<OtherKey>), Problem> {
    let mut keys = keys.into_iter();
    let own = keys.next();
    let mut others = Vec::from_iter(keys.map(|key| OtherKey { topic: None, key: key.into() }));
    for text in keys_on {
        let (topic, key) =
            text.split_once(':').ok_or_else(|| Problem::bad_request("give key_on=TOPIC:KEY"))?;
        others.push(OtherKey { topic: Some(topic.into()), key: key.into() });
    }
    Ok((own, others))
}

impl<'a> Target<'a> {
    pub fn new(caller: &'a HttpCaller, sets: Vec<ShardSet>) -> Self {
        Self { caller, sets, own_topics: None, other_topics: BTreeMap::new() }
    }

    pub async fn resolve(&mut self, own_key: Option<&[u8]>, input: TermsInput) -> Result<OwnTerms, Problem> {
        let TermsInput { keys, tag_keys, tags, guards, unless_changed } = input;
        if keys.len() + usize::from(own_key.is_some()) > MAX_KEYS {
            return Err(Problem::bad_request(format!("an entry may name {MAX_KEYS} keys")));
        } else if keys.iter().any(|other| other.key.len() > MAX_KEY_BYTES) {
            return Err(sennit::AppendError::from(sennit::BadEntry::KeyTooLong).into());
        } else if tag_keys && own_key.is_none() && keys.is_empty() {
            return Err(Problem::bad_request("tag_keys needs a key"));
        }
        let mut shards = self.sets.clone();
        let tagged = tags.into_iter().fold(Conditions::new(), Conditions::tag);
        let mut conditions = guards.into_iter().fold(tagged, Conditions::guard);
        if let Some(key) = own_key.filter(|_| tag_keys) {
            for topic in self.topics(None).await? {
                conditions = conditions.tag_on(topic.key(key), key);
            }
        }
        for OtherKey { topic, key } in keys {
            for topic in self.topics(topic).await? {
                let placed = topic.key(&key);
                // A topic stands for the entry's own key. With none, it would add a shard that the data chose.
                let is_topic =
                    |set: &ShardSet| matches!(set, ShardSet::Topic { id, .. } if *id == topic.id());
                shards.retain(|set| own_key.is_some() || !is_topic(set));
                shards.push(placed.into());
                conditions = if tag_keys { conditions.tag_on(placed, &key) } else { conditions };
            }
        }
        if let Some(bookmark) = unless_changed {
            conditions = conditions.unless_changed(&bookmark.parse().map_err(Problem::bad_request)?);
        }
        Ok(OwnTerms { shards, conditions })
    }

    /// The topic of this name, or else the request's own.
    async fn topics(&mut self, name: Option<String>) -> Result<&[Topic], Problem> {
        let Some(name) = name else { return self.own_topics().await };
        if !self.other_topics.contains_key(&name) {
            if self.other_topics.len() >= MAX_TOPICS_NAMED {
                return Err(Problem::bad_request(format!("a request may name {MAX_TOPICS_NAMED} topics")));
            }
            self.other_topics.insert(name.clone(), self.caller.topic(&name).await?);
        }
        Ok(std::slice::from_ref(&self.other_topics[&name]))
    }

    async fn own_topics(&mut self) -> Result<&[Topic], Problem> {
        if self.own_topics.is_none() {
            let (client, mut topics) = (self.caller.client().await?, Vec::new());
            for set in &self.sets {
                if let ShardSet::Topic { id, .. } = *set {
                    topics.push(client.topic_with_id(id).await?);
                }
            }
            self.own_topics = Some(topics);
        }
        let topics = self.own_topics.as_deref().filter(|topics| (1..=MAX_KEYS).contains(&topics.len()));
        topics.ok_or_else(|| {
            Problem::bad_request(format!(
                "several keys, or tag_keys, need 1 to {MAX_KEYS} whole topics in `topic`"
            ))
        })
    }
}
