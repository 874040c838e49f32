//! Entries to append, in the form that [`EntryJson`](crate::json::EntryJson) gives them.

use std::collections::{BTreeMap, BTreeSet};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::{AsEntry, Metadata, RichEntry};

/// An entry that is read from JSON. What the log gave it, such as its stamp and its shards, is ignored.
#[derive(Debug, Deserialize)]
#[serde(try_from = "Fields")]
pub struct EntryInput(Form, Option<Box<TermsInput>>);

/// What an entry of a batch may ask for, beyond being appended by its own key.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct TermsInput {
    /// Further keys, to which it goes atomically.
    pub keys: Vec<OtherKey>,
    /// Whether each of its keys is also a tag, on that key's shard.
    pub tag_keys: bool,
    pub tags: Vec<Vec<u8>>,
    pub guards: Vec<Vec<u8>>,
    /// A bookmark's text.
    pub unless_changed: Option<String>,
}

#[derive(Debug, Deserialize, PartialEq, Eq)]
#[serde(from = "KeyFields")]
pub struct OtherKey {
    /// None for the topics that the entry is appended to anyway.
    pub topic: Option<String>,
    pub key: Vec<u8>,
}

#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields, expecting = "a key is a string, or an object with `topic` and `key`")]
enum KeyFields {
    Alone(String),
    OfTopic { topic: String, key: String },
}

impl From<KeyFields> for OtherKey {
    fn from(fields: KeyFields) -> Self {
        match fields {
            KeyFields::Alone(key) => Self { topic: None, key: key.into() },
            KeyFields::OfTopic { topic, key } => Self { topic: Some(topic), key: key.into() },
        }
    }
}

impl EntryInput {
    /// Whoever appends the entry must take these, and meet or refuse them.
    pub fn take_terms(&mut self) -> Option<Box<TermsInput>> {
        self.1.take()
    }
}

#[derive(Debug)]
enum Form {
    Plain(Vec<u8>, Metadata),
    Rich(RichEntry<Vec<u8>>),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an entry, such as {\"key\": \"17\", \"data\": \"refund\"}")]
#[expect(dead_code, reason = "the ignored fields are named so that no other is taken")]
struct Fields {
    key: Option<String>,
    key_base64: Option<String>,
    headers: Option<BTreeMap<String, String>>,
    raw_headers: Option<Vec<HeaderFields>>,
    timestamp_ms: Option<i64>,
    #[serde(default)]
    is_null: bool,
    data: Option<String>,
    data_base64: Option<String>,
    #[serde(default)]
    keys: Vec<OtherKey>,
    #[serde(default)]
    tag_keys: bool,
    #[serde(default)]
    tags: Vec<String>,
    #[serde(default)]
    guards: Vec<String>,
    unless_changed: Option<String>,
    named_keys: Option<IgnoredAny>,
    origin: Option<IgnoredAny>,
    stamp: Option<IgnoredAny>,
    shards: Option<IgnoredAny>,
    time: Option<IgnoredAny>,
    links: Option<IgnoredAny>,
    context: Option<IgnoredAny>,
    starts_anew: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct HeaderFields {
    name: Option<String>,
    name_base64: Option<String>,
    value: Option<String>,
    value_base64: Option<String>,
}

fn bytes(field: &str, text: Option<String>, base64: Option<String>) -> Result<Option<Vec<u8>>, String> {
    match (text, base64) {
        (text, None) => Ok(text.map(String::into_bytes)),
        (None, Some(base64)) => {
            BASE64_STANDARD.decode(base64).map(Some).map_err(|_| format!("{field}_base64 is not base64"))
        }
        (Some(_), Some(_)) => Err(format!("give {field} or {field}_base64, and not both")),
    }
}

impl TryFrom<Fields> for EntryInput {
    type Error = String;

    fn try_from(fields: Fields) -> Result<Self, String> {
        // Long keys cannot be printed, and entries with several keys are appended in no order. See journal/bug-5214.
        if fields.named_keys.is_some() {
            return Err("a copy of this entry would lack its named_keys, so reads by those would miss it; \
                        append it to each of its keys, or delete that field to copy it without them"
                .into());
        }
        let Fields { headers, raw_headers, timestamp_ms, is_null, .. } = fields;
        let Fields { keys, tag_keys, tags, guards, unless_changed, .. } = fields;
        let [tags, guards] = [tags, guards].map(|names| names.into_iter().map(String::into_bytes).collect());
        let terms = TermsInput { keys, tag_keys, tags, guards, unless_changed };
        let terms = (terms != TermsInput::default()).then(|| Box::new(terms));
        let key = bytes("key", fields.key, fields.key_base64)?;
        let data = match (bytes("data", fields.data, fields.data_base64)?, is_null) {
            (None, false) => return Err("an entry needs data or data_base64".into()),
            (Some(data), true) if !data.is_empty() => return Err("an entry with is_null has no data".into()),
            (data, _) => data.filter(|_| !is_null),
        };
        let mut headers = headers.into_iter().flatten();
        let raw = |header: HeaderFields| {
            let name = bytes("name", header.name, header.name_base64)?.ok_or("a raw header needs a name")?;
            Ok::<_, String>((name, bytes("value", header.value, header.value_base64)?))
        };
        let (data, headers) = match (data, raw_headers, timestamp_ms) {
            (Some(data), None, None) => {
                return Ok(Self(Form::Plain(data, Metadata { key, headers: headers.collect() }), terms));
            }
            (data, None, _) => {
                (data, headers.map(|(name, value)| (name.into(), Some(value.into()))).collect())
            }
            (data, Some(all), _) => {
                let all: Vec<_> = all.into_iter().map(raw).collect::<Result<_, _>>()?;
                let listed =
                    BTreeSet::from_iter(all.iter().map(|(name, value)| (&name[..], value.as_deref())));
                if headers.any(|(name, value)| !listed.contains(&(name.as_bytes(), Some(value.as_bytes())))) {
                    return Err(
                        "raw_headers must list every header, and headers has one that it lacks".into()
                    );
                }
                (data, all)
            }
        };
        Ok(Self(Form::Rich(RichEntry { key, data, timestamp_ms, headers }), terms))
    }
}

impl AsEntry for EntryInput {
    fn data(&self) -> &[u8] {
        match &self.0 {
            Form::Plain(data, _) => data,
            Form::Rich(rich) => rich.data(),
        }
    }

    fn metadata(&self) -> Option<&Metadata> {
        if let Form::Plain(_, metadata) = &self.0 { Some(metadata) } else { None }
    }

    fn routing_key(&self) -> Option<&[u8]> {
        match &self.0 {
            Form::Plain(_, metadata) => metadata.key.as_deref(),
            Form::Rich(rich) => rich.routing_key(),
        }
    }

    fn as_rich(&self) -> Option<RichEntry<&[u8]>> {
        if let Form::Rich(rich) = &self.0 { rich.as_rich() } else { None }
    }
}
