//! Changes of a topic's retention and configs, and how those of several regions merge.
//!
//! A change is one compare-and-swap on both, so a retention that is derived from configs is never written from a stale
//! read. The configs are a last-writer-wins map, with a Lamport clock for each name.

use std::collections::BTreeMap;

use ring::digest::{SHA256, digest};

use crate::{BadTopic, Configs, MAX_CONFIGS_BYTES, Origin, Retain, TopicDefinition, Wire, validate_configs};

/// The revision at which each config was last set or removed. A name that is not listed has
/// [the topic's](crate::TopicOptions::configs_revision).
pub type ConfigRevisions = BTreeMap<String, u64>;

/// Where Kafka's tools keep a topic's retention, in milliseconds. It applies again when a spell of compaction ends.
pub const RETENTION_CONFIG: &str = "retention.ms";

impl Retain {
    /// As the value of [`RETENTION_CONFIG`].
    #[doc(hidden)]
    pub fn to_config(self) -> Option<String> {
        match self {
            Self::Default => None,
            Self::For(age) => Some(age.as_millis().to_string()),
            Self::Forever => Some("-1".into()),
        }
    }
}

/// What to change. Whatever is named counts as a choice, even if the topic has that value already.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct TopicChange {
    pub retain: Option<Retain>,
    /// Those with no value are removed.
    pub configs: BTreeMap<String, Option<String>>,
}

impl TopicDefinition {
    /// A digest of its retention and configs, with their histories. So no later change brings it back.
    pub fn settings_digest(&self) -> u64 {
        let revisions = (self.options.configs_revision, self.config_revisions.clone());
        let settings = (self.retention.clone(), (revisions, self.options.configs.clone()));
        let hash = digest(&SHA256, &settings.to_bytes());
        u64::from_be_bytes(*hash.as_ref().first_chunk().expect("a digest is longer"))
    }

    /// The topic after `origin` has made the change.
    pub fn changed(&self, origin: Origin, change: &TopicChange) -> Result<Self, BadTopic> {
        let (mut changed, mut configs) = (self.clone(), change.configs.clone());
        if let Some(retain) = change.retain {
            changed.retention = self.retention.changed(origin, retain.validate_for(&self.name)?);
            if configs.is_empty() && self.options.configs.contains_key(RETENTION_CONFIG) {
                configs.insert(RETENTION_CONFIG.into(), retain.to_config());
            }
        }
        let revision = self.config_revisions.values().max().unwrap_or(&self.options.configs_revision) + 1;
        for (name, value) in &configs {
            set(&mut changed.options.configs, name, value.as_ref());
            changed.config_revisions.insert(name.clone(), revision);
        }
        validate_configs(&changed.options.configs)?;
        // Removed names would pile up for ever. So now and then a change counts as one of every config.
        if changed.config_revisions.keys().map(|name| name.len() + 4).sum::<usize>() > 2 * MAX_CONFIGS_BYTES {
            changed.config_revisions.clear();
            changed.options.configs_revision = revision;
        }
        Ok(changed)
    }

    /// Whether regions chose retentions concurrently, so that [`RETENTION_CONFIG`] may hold the shorter.
    pub fn has_doubtful_retention_config(&self) -> bool {
        self.retention.choices().count() > 1 && self.config_revisions.contains_key(RETENTION_CONFIG)
    }

    /// Each name has its later value. Of concurrent ones, every region keeps the same.
    pub(crate) fn merged_configs(&self, other: &Self) -> (Configs, ConfigRevisions) {
        let sides = [self, other];
        let is_listed = |name: &String| sides.iter().any(|side| side.config_revisions.contains_key(name));
        let [ours, theirs] = sides.map(|side| {
            let mut unlisted = side.options.configs.clone();
            unlisted.retain(|name, _| !is_listed(name));
            (side.options.configs_revision, unlisted)
        });
        let ((floor, mut configs), mut revisions) = (ours.max(theirs), ConfigRevisions::new());
        for name in sides.iter().flat_map(|side| side.config_revisions.keys()) {
            let [ours, theirs] = sides.map(|side| {
                let revision = side.config_revisions.get(name).unwrap_or(&side.options.configs_revision);
                (*revision, side.options.configs.get(name))
            });
            let (revision, value) = ours.max(theirs);
            set(&mut configs, name, value);
            if revision > floor {
                revisions.insert(name.clone(), revision);
            }
        }
        (configs, revisions)
    }
}

fn set(configs: &mut Configs, name: &str, value: Option<&String>) {
    match value {
        Some(value) => configs.insert(name.into(), value.clone()),
        None => configs.remove(name),
    };
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with(topic: &TopicDefinition, name: &str, value: Option<&str>) -> TopicDefinition {
        let change = TopicChange { retain: None, configs: [(name.into(), value.map(String::from))].into() };
        let changed = topic.changed(Origin(0), &change).unwrap();
        assert_eq!(topic.merged(&changed), changed, "the catalogue folds a change in by merging it");
        assert_ne!(topic.settings_digest(), changed.settings_digest());
        changed
    }

    #[test]
    fn removed_names_take_bounded_room_and_stay_removed() {
        let first = with(&TopicDefinition::new("orders", 1, Origin(0), Retain::Default), "old", Some("1"));
        let mut topic = with(&with(&first, "old", None), "kept", Some("2"));
        for number in 0..2000 {
            topic = with(&topic, &format!("name-{number}"), None);
        }
        assert!(topic.to_bytes().len() < 3 * MAX_CONFIGS_BYTES);
        assert_eq!([first.merged(&topic), topic.merged(&first)], [topic.clone(), topic.clone()]);
        assert_eq!(TopicDefinition::from_bytes(topic.to_bytes()), Ok(topic));
    }
}
