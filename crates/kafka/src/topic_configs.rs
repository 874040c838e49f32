//! What each of Kafka's topic configs means here. One that promises what the log does not do is refused.

use std::time::Duration;

use kafka_protocol::ResponseError;
use sennit::{Configs, Retain, Topic};
use sennit_wire::RETENTION_CONFIG as RETENTION;

use crate::failure::Failure;

const POLICY: &str = "cleanup.policy";
const COMPRESSION: &str = "compression.type";
const MAX_BATCH_BYTES: &str = "max.message.bytes";
const MIN_REPLICAS: &str = "min.insync.replicas";
const REMOTE_STORAGE: &str = "remote.storage.enable";
const TIMESTAMP_TYPE: &str = "message.timestamp.type";
const MAX_EARLY: &str = "message.timestamp.before.max.ms";
const MAX_LATE: &str = "message.timestamp.after.max.ms";
/// Kafka 3 has this, which stands for both of those.
const MAX_DIFFERENCE: &str = "message.timestamp.difference.max.ms";
/// The configs that decide a topic's retention.
pub const OF_RETENTION: [&str; 2] = [RETENTION, POLICY];

const NEVER: &str = "9223372036854775807";
/// A batch of this much more than `max_entry_bytes` has no record that is too large. So Kafka's default fits Sennit's.
const BATCH_OVERHEAD_BYTES: u32 = 12;

/// As Kafka numbers the types of configs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Boolean = 1,
    Text = 2,
    Int = 3,
    Long = 5,
    Double = 6,
    List = 7,
}

enum Rule {
    /// It tunes Kafka's files or codecs, or allows what never happens here. So any value holds, and it is only stored.
    Harmless,
    /// It can have only its default, for this reason.
    Fixed(&'static str),
    OneOf(&'static [&'static str]),
    NotNegative,
    /// [`check`] has a rule for it.
    Own,
}

/// Each config's name, type, default and rule. [`defaults`] fills in those that depend on the region.
const CONFIGS: &[(&str, Kind, &str, Rule)] = {
    use {Kind::*, Rule::*};
    &[
        (POLICY, List, "delete", OneOf(&["compact", "delete"])),
        ("compression.gzip.level", Int, "-1", Harmless),
        ("compression.lz4.level", Int, "9", Harmless),
        (
            COMPRESSION,
            Text,
            "producer",
            OneOf(&["producer", "uncompressed", "gzip", "snappy", "lz4", "zstd"]),
        ),
        ("compression.zstd.level", Int, "3", Harmless),
        ("delete.retention.ms", Long, "86400000", Harmless),
        ("file.delete.delay.ms", Long, "60000", Harmless),
        ("flush.messages", Long, NEVER, Harmless),
        ("flush.ms", Long, NEVER, Harmless),
        ("follower.replication.throttled.replicas", List, "", Harmless),
        ("index.interval.bytes", Int, "4096", Harmless),
        ("leader.replication.throttled.replicas", List, "", Harmless),
        ("local.retention.bytes", Long, "-2", Harmless),
        ("local.retention.ms", Long, "-2", Harmless),
        ("max.compaction.lag.ms", Long, NEVER, Fixed("a compacted topic keeps every record")),
        (MAX_BATCH_BYTES, Int, "", Own),
        ("message.downconversion.enable", Boolean, "true", Harmless),
        // Kafka has ignored it since 3.0.
        ("message.format.version", Text, "3.0-IV1", Harmless),
        (MAX_LATE, Long, NEVER, NotNegative),
        (MAX_EARLY, Long, NEVER, NotNegative),
        (MAX_DIFFERENCE, Long, NEVER, NotNegative),
        (TIMESTAMP_TYPE, Text, "CreateTime", OneOf(&["CreateTime", "LogAppendTime"])),
        ("min.cleanable.dirty.ratio", Double, "0.5", Harmless),
        ("min.compaction.lag.ms", Long, "0", Harmless),
        (MIN_REPLICAS, Int, "", Own),
        ("preallocate", Boolean, "false", Harmless),
        ("remote.log.copy.disable", Boolean, "false", Fixed("a region's bucket gets all of its topics")),
        ("remote.log.delete.on.disable", Boolean, "false", Harmless),
        (REMOTE_STORAGE, Boolean, "false", Own),
        (
            "retention.bytes",
            Long,
            "-1",
            Fixed("only a whole region has a limit in bytes, which is `retain_bytes`"),
        ),
        (RETENTION, Long, "", Own),
        ("segment.bytes", Int, "1073741824", Harmless),
        ("segment.index.bytes", Int, "10485760", Harmless),
        ("segment.jitter.ms", Long, "0", Harmless),
        ("segment.ms", Long, "604800000", Harmless),
        ("unclean.leader.election.enable", Boolean, "false", Harmless),
    ]
};

/// What a topic's configs depend on.
pub struct Region {
    pub min_replicas: usize,
    pub max_entry_bytes: u32,
    pub retain_age_ms: Option<u64>,
    pub has_bucket: bool,
}

impl Region {
    pub fn max_batch_bytes(&self) -> u32 {
        self.max_entry_bytes + BATCH_OVERHEAD_BYTES
    }

    pub fn retention_ms(&self) -> i64 {
        self.retain_age_ms.and_then(|ms| ms.try_into().ok()).unwrap_or(-1)
    }
}

impl Kind {
    fn admits(self, value: &str) -> bool {
        match self {
            Self::Boolean => ["true", "false"].iter().any(|it| it.eq_ignore_ascii_case(value)),
            Self::Int => value.parse::<i32>().is_ok(),
            Self::Long => value.parse::<i64>().is_ok(),
            Self::Double => value.parse::<f64>().is_ok(),
            Self::Text | Self::List => true,
        }
    }
}

/// None if there is no such config.
pub fn kind_of(name: &str) -> Option<Kind> {
    CONFIGS.iter().find(|it| it.0 == name).map(|it| it.1)
}

pub fn check(name: &str, value: &str, region: &Region) -> Result<(), Failure> {
    let Some(reason) = objection(name, value.trim(), region) else { return Ok(()) };
    Err(Failure::new(ResponseError::InvalidConfig, format!("Sennit cannot honour {name}={value}: {reason}")))
}

fn objection(name: &str, value: &str, region: &Region) -> Option<String> {
    let Some((_, kind, default, rule)) = CONFIGS.iter().find(|it| it.0 == name) else {
        return Some("there is no such setting".into());
    };
    let is_within = |least, most| value.parse::<i64>().is_ok_and(|it| (least..=most).contains(&it));
    let (holds, reason) = match (rule, name) {
        _ if !kind.admits(value) => (false, format!("it must be of the type {kind:?}")),
        (Rule::Harmless, _) => return None,
        (Rule::Fixed(reason), _) => {
            (default.eq_ignore_ascii_case(value), format!("it must be {default}, since {reason}"))
        }
        (Rule::OneOf(choices), _) => {
            let most = if *kind == Kind::List { usize::MAX } else { 1 };
            let holds = value.splitn(most, ',').all(|it| choices.contains(&it.trim()));
            (holds, format!("its choices are {}", choices.join(", ")))
        }
        (Rule::NotNegative, _) => (is_within(0, i64::MAX), "it must not be negative".into()),
        (Rule::Own, MIN_REPLICAS) => {
            let fewest = region.min_replicas;
            (
                is_within(1, fewest as i64),
                format!("a record may be acknowledged once {fewest} replicas have it"),
            )
        }
        (Rule::Own, MAX_BATCH_BYTES) => {
            let most = region.max_batch_bytes();
            (
                is_within(0, most.into()),
                format!("it may be up to {most}; raise the cluster's `max_entry_bytes`"),
            )
        }
        (Rule::Own, REMOTE_STORAGE) => {
            (region.has_bucket || value.eq_ignore_ascii_case("false"), "the region has no bucket".into())
        }
        (Rule::Own, _) => (
            parse_retention(value).is_some(),
            "it must be -1, or a number of milliseconds that a topic's retention can be".into(),
        ),
    };
    (!holds).then_some(reason)
}

/// The retention that checked configs ask for. Compaction keeps each key's last record, and so does keeping them all.
pub fn retention(configs: &Configs) -> Retain {
    if is_only_compacted(configs) {
        return Retain::Forever;
    }
    configs.get(RETENTION).and_then(|ms| parse_retention(ms)).unwrap_or_default()
}

/// A topic's own configs. Its retention may have been changed natively, and then that is what they say.
pub fn of(topic: &Topic) -> Configs {
    let mut configs = topic.configs().clone();
    if retention(&configs) == topic.retain() && !topic.has_doubtful_retention_config() {
        return configs;
    }
    if is_only_compacted(&configs) && topic.retain() != Retain::Forever {
        configs.insert(POLICY.into(), "compact,delete".into());
    }
    match topic.retain().to_config() {
        Some(ms) => configs.insert(RETENTION.into(), ms),
        None => configs.remove(RETENTION),
    };
    configs
}

/// What a topic has unless it says otherwise.
pub fn defaults(region: &Region) -> impl Iterator<Item = (&'static str, String)> {
    CONFIGS.iter().map(|&(name, _, default, _)| {
        let value = match name {
            MAX_BATCH_BYTES => region.max_batch_bytes().to_string(),
            MIN_REPLICAS => region.min_replicas.to_string(),
            REMOTE_STORAGE => region.has_bucket.to_string(),
            RETENTION => region.retention_ms().to_string(),
            _ => default.into(),
        };
        (name, value)
    })
}

pub fn is_only_compacted(configs: &Configs) -> bool {
    configs.get(POLICY).is_some_and(|policy| !policy.contains("delete"))
}

/// Whether its records have the time at which they were logged, in place of their producers'.
pub fn has_log_times(topic: &Topic) -> bool {
    topic.configs().get(TIMESTAMP_TYPE).is_some_and(|it| it.trim() == "LogAppendTime")
}

pub fn compression(topic: &Topic) -> &str {
    topic.configs().get(COMPRESSION).map_or("producer", |it| it.trim())
}

/// What a topic's own configs ask of the batches that Kafka's producers send to it.
pub struct BatchRules {
    /// As it was sent, and so perhaps compressed.
    pub max_bytes: usize,
    pub needs_keys: bool,
    pub has_log_times: bool,
    /// How far a record's timestamp may be before the broker's clock, and how far after.
    pub max_early_ms: u64,
    pub max_late_ms: u64,
}

impl BatchRules {
    pub fn of(topic: &Topic) -> Self {
        let configs = topic.configs();
        let number = |name| configs.get(name)?.trim().parse::<u64>().ok();
        let max_difference_ms = |name| number(name).or(number(MAX_DIFFERENCE)).unwrap_or(u64::MAX);
        Self {
            max_bytes: number(MAX_BATCH_BYTES).map_or(usize::MAX, |bytes| bytes as usize),
            needs_keys: configs.get(POLICY).is_some_and(|policy| policy.contains("compact")),
            has_log_times: has_log_times(topic),
            max_early_ms: max_difference_ms(MAX_EARLY),
            max_late_ms: max_difference_ms(MAX_LATE),
        }
    }

    /// They store a batch as these do, but refuse none.
    pub fn lifted(&self) -> Self {
        Self {
            max_bytes: usize::MAX,
            needs_keys: false,
            max_early_ms: u64::MAX,
            max_late_ms: u64::MAX,
            ..*self
        }
    }

    /// A negative timestamp stands for none.
    pub fn admits_timestamp(&self, ms: i64, now_ms: i64) -> bool {
        ms < 0 || ms.abs_diff(now_ms) <= if ms < now_ms { self.max_early_ms } else { self.max_late_ms }
    }
}

fn parse_retention(ms: &str) -> Option<Retain> {
    match ms.trim().parse().ok()? {
        -1 | i64::MAX => Some(Retain::Forever),
        ms => Retain::For(Duration::from_millis(ms.try_into().ok()?)).validate().ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REGION: Region =
        Region { min_replicas: 2, max_entry_bytes: 1 << 20, retain_age_ms: None, has_bucket: false };

    /// MirrorMaker and Quix Streams create topics with the configs that others describe.
    #[test]
    fn every_default_is_accepted() {
        for (name, value) in defaults(&REGION) {
            assert_eq!(objection(name, &value, &REGION), None, "{name}");
        }
    }

    #[test]
    fn a_malformed_value_or_a_false_promise_is_refused() {
        for (name, value) in [
            ("segment.bytes", "junk"),
            ("preallocate", "1"),
            (COMPRESSION, "gzip,lz4"),
            (POLICY, "compact,"),
            (MAX_BATCH_BYTES, "1048589"),
            (MAX_LATE, "-1"),
            (REMOTE_STORAGE, "true"),
            ("max.compaction.lag.ms", "1000"),
            ("unknown", ""),
        ] {
            assert!(objection(name, value, &REGION).is_some(), "{name}");
        }
    }
}
