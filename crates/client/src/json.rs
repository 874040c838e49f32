//! Entries, topics and snapshots as the command line and HTTP give them, for any serializer.

use std::collections::BTreeMap;
use std::fmt;

use base64::prelude::{BASE64_STANDARD, Engine};
use sennit_wire::{KeyName, Shard, TopicId};
use serde::Serialize;

pub use crate::json_input::{EntryInput, OtherKey, TermsInput};
use crate::{Client, Entry, Snapshot, Topic, TopicSize};

/// Bytes are given as text if they are UTF-8, and otherwise in the field that ends in `_base64`.
#[derive(Debug, Serialize)]
pub struct EntryJson<'a> {
    pub origin: String,
    pub stamp: String,
    pub shards: Vec<ShardJson>,
    /// In RFC 3339.
    pub time: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key_base64: Option<String>,
    /// The keys that it was appended to, besides its own.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub named_keys: Vec<NamedKeyJson>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub headers: BTreeMap<&'a str, &'a str>,
    /// Every header in order, if some repeat, are null, are not UTF-8 or are not sorted by name, so that `headers` cannot show them all.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub raw_headers: Vec<HeaderJson<'a>>,
    /// See [`Entry::timestamp_ms`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timestamp_ms: Option<i64>,
    /// See [`Entry::is_null`].
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_null: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data_base64: Option<String>,
    /// See [`Entry::starts_anew`].
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub starts_anew: bool,
}

/// The log keeps only a hash of a key of over 23 bytes, which then has neither field.
#[derive(Debug, Serialize)]
pub struct NamedKeyJson {
    pub topic: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key_base64: Option<String>,
}

impl NamedKeyJson {
    fn new(client: &Client, topic: TopicId, name: KeyName) -> Self {
        let (key, key_base64) = match name.key().map(String::from_utf8).transpose() {
            Ok(text) => (text, None),
            Err(error) => (None, Some(BASE64_STANDARD.encode(error.as_bytes()))),
        };
        let shard = client.shard_name(topic.shard(0));
        Self { topic: shard.strip_suffix("/0").unwrap_or(&shard).into(), key, key_base64 }
    }
}

/// A header with neither kind of value is null.
#[derive(Debug, Serialize)]
pub struct HeaderJson<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value_base64: Option<String>,
}

/// Such as `3` or `"orders/2"`. The id of a topic's shard is too wide for many readers of JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum ShardJson {
    Numbered(u32),
    OfTopic(String),
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TopicJson {
    pub name: String,
    pub shards: u32,
    /// See [`Topic::is_settled`].
    pub settled: bool,
    /// `default`, `forever`, or an age such as `30d`.
    pub retain: String,
    /// The count by which this region places keys. It and the next are given only if regions created the topic with
    /// different counts of shards.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key_modulus: Option<u32>,
    /// A key's shards in all regions are a multiple of this apart. See [`Topic::shards_for`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key_stride: Option<u32>,
    #[serde(flatten)]
    pub size: Option<TopicSize>,
    /// Over the last minute.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub entries_per_s: Option<f64>,
}

/// The fields are as in [`Snapshot`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SnapshotJson {
    pub name: String,
    pub origin: String,
    pub stamp: String,
    pub bookmark: String,
    pub bytes: u64,
    pub sha256: String,
    /// In RFC 3339.
    pub time: String,
    /// See [`Snapshot::left_for`].
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub left_for: Vec<String>,
}

impl SnapshotJson {
    pub fn new(client: &Client, snapshot: &Snapshot) -> Self {
        Self {
            name: snapshot.name.clone(),
            origin: client.region_name(snapshot.stamp.origin()),
            stamp: snapshot.stamp.to_string(),
            bookmark: snapshot.bookmark.to_string(),
            bytes: snapshot.bytes,
            sha256: snapshot.sha256.clone(),
            time: humantime::format_rfc3339_millis(snapshot.time).to_string(),
            left_for: snapshot.left_for.clone(),
        }
    }
}

impl<'a> EntryJson<'a> {
    /// An atomic entry may name topics that the client has not [learned](Client::learn_names).
    pub fn new(client: &Client, entry: &'a Entry) -> Self {
        let spell = |bytes: &'a [u8]| match str::from_utf8(bytes) {
            Ok(text) => (Some(text), None),
            Err(_) => (None, Some(BASE64_STANDARD.encode(bytes))),
        };
        let ((key, key_base64), (data, data_base64)) =
            (entry.key().map(spell).unwrap_or_default(), spell(&entry.data));
        let headers = BTreeMap::from_iter(entry.headers());
        let spell_header = |(name, value): (&'a [u8], Option<&'a [u8]>)| {
            let ((name, name_base64), (value, value_base64)) =
                (spell(name), value.map(spell).unwrap_or_default());
            HeaderJson { name, name_base64, value, value_base64 }
        };
        let shows_all = entry
            .raw_headers()
            .eq(headers.iter().map(|(name, value)| (name.as_bytes(), Some(value.as_bytes()))));
        Self {
            origin: client.region_name(entry.origin()),
            stamp: entry.stamp.to_string(),
            shards: entry.shards().iter().map(|shard| ShardJson::new(client, *shard)).collect(),
            time: humantime::format_rfc3339_millis(entry.time()).to_string(),
            key,
            key_base64,
            named_keys: entry
                .other_keys()
                .map(|(topic, name)| NamedKeyJson::new(client, topic, name))
                .collect(),
            headers,
            raw_headers: if shows_all { Vec::new() } else { entry.raw_headers().map(spell_header).collect() },
            timestamp_ms: entry.timestamp_ms(),
            is_null: entry.is_null(),
            data,
            data_base64,
            starts_anew: entry.starts_anew(),
        }
    }
}

impl EntryJson<'_> {
    /// Appends what `serde_json` would. That looks at each byte of a string by itself, which is most of a large entry's cost.
    pub fn write_to(mut self, out: &mut Vec<u8>) {
        let needs_escape =
            |block: &[u8]| block.iter().fold(false, |any, it| any | matches!(it, ..b' ' | b'"' | b'\\'));
        let plain = self.data.take_if(|text| !text.as_bytes().chunks(256).any(needs_escape));
        let base64 = self.data_base64.take();
        serde_json::to_writer(&mut *out, &self).expect("an entry is valid JSON");
        if let Some((name, text)) =
            plain.map(|it| ("data", it)).or(base64.as_deref().map(|it| ("data_base64", it)))
        {
            out.pop();
            out.reserve(name.len() + text.len() + 8);
            [",\"", name, "\":\"", text, "\"}"]
                .iter()
                .for_each(|part| out.extend_from_slice(part.as_bytes()));
        }
    }
}

impl ShardJson {
    pub fn new(client: &Client, shard: Shard) -> Self {
        if shard.is_numbered() {
            Self::Numbered(shard.number())
        } else {
            Self::OfTopic(client.shard_name(shard))
        }
    }
}

impl fmt::Display for ShardJson {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Numbered(number) => number.fmt(f),
            Self::OfTopic(name) => name.fmt(f),
        }
    }
}

impl TopicJson {
    /// With the topic's size and rate, if the token may read it and its lanes answer within two seconds.
    pub async fn measured(client: &Client, topic: &Topic) -> Self {
        let measure = futures::future::try_join(client.topic_size(topic), client.topic_rate(topic));
        let measured = tokio::time::timeout(std::time::Duration::from_secs(2), measure).await;
        let (size, entries_per_s) = measured.ok().and_then(Result::ok).unzip();
        Self { size, entries_per_s, ..topic.into() }
    }
}

impl From<&Topic> for TopicJson {
    fn from(topic: &Topic) -> Self {
        let has_several_counts = topic.key_stride() < topic.shard_count();
        Self {
            name: topic.name().into(),
            shards: topic.shard_count(),
            settled: topic.is_settled(),
            retain: topic.retain().to_string(),
            key_modulus: has_several_counts.then(|| topic.key_modulus()),
            key_stride: has_several_counts.then(|| topic.key_stride()),
            size: None,
            entries_per_s: None,
        }
    }
}
