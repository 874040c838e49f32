//! What each of Kafka's topic configs means here. One that promises what the log does not do is refused.

use std::time::Duration;

use kafka_protocol::ResponseError;
use sennit::{Configs, Retain, Topic};
use sennit_wire::RETENTION_CONFIG as RETENTION;

use crate::Options;
use crate::failure::Failure;

const POLICY: &str = "cleanup.policy";
/// The configs that decide a topic's retention.
pub const OF_RETENTION: [&str; 2] = [RETENTION, POLICY];

/// These tune Kafka's files, or allow what never happens here. So any value holds, and it is only stored.
const HARMLESS: &[&str] = &[
    "delete.retention.ms",
    "file.delete.delay.ms",
    "flush.messages",
    "flush.ms",
    "index.interval.bytes",
    "min.cleanable.dirty.ratio",
    "min.compaction.lag.ms",
    "preallocate",
    "segment.bytes",
    "segment.index.bytes",
    "segment.jitter.ms",
    "segment.ms",
    "unclean.leader.election.enable",
];

/// Each of these has one value, for this reason.
const FIXED: &[(&str, &str, &str)] = &[
    ("compression.type", "producer", "a topic has no compression of its own"),
    ("max.compaction.lag.ms", "9223372036854775807", "a compacted topic keeps every record"),
    ("message.timestamp.type", "CreateTime", "a record keeps its producer's timestamp"),
    ("retention.bytes", "-1", "only a whole region has a limit in bytes, which is `retain_bytes`"),
];

pub fn check(name: &str, value: &str, options: &Options) -> Result<(), Failure> {
    let fewest = options.min_replicas;
    let reason = match name {
        RETENTION if parse_retention(value).is_some() => return Ok(()),
        RETENTION => "it must be -1, or a number of milliseconds that a topic's retention can be".into(),
        POLICY if value.split(',').all(|policy| matches!(policy.trim(), "compact" | "delete")) => {
            return Ok(());
        }
        POLICY => "it must be `delete`, `compact` or both".into(),
        "min.insync.replicas" if value.parse().is_ok_and(|least| (1..=fewest).contains(&least)) => {
            return Ok(());
        }
        "min.insync.replicas" => format!("a record may be acknowledged once {fewest} replicas have it"),
        "max.message.bytes" => "every topic has the cluster's limit, which is `max_entry_bytes`".into(),
        _ if HARMLESS.contains(&name) => return Ok(()),
        _ => match FIXED.iter().find(|(fixed, ..)| *fixed == name) {
            Some((_, only, _)) if *only == value => return Ok(()),
            Some((_, only, reason)) => format!("it must be {only}, since {reason}"),
            None => "there is no such setting".into(),
        },
    };
    Err(Failure::new(ResponseError::InvalidConfig, format!("Sennit cannot honour {name}={value}: {reason}")))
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
pub fn defaults() -> impl Iterator<Item = (&'static str, &'static str)> {
    FIXED.iter().map(|&(name, value, _)| (name, value)).chain([(POLICY, "delete")])
}

pub fn is_only_compacted(configs: &Configs) -> bool {
    configs.get(POLICY).is_some_and(|policy| !policy.contains("delete"))
}

fn parse_retention(ms: &str) -> Option<Retain> {
    match ms.trim().parse().ok()? {
        -1 | i64::MAX => Some(Retain::Forever),
        ms => Retain::For(Duration::from_millis(ms.try_into().ok()?)).validate().ok(),
    }
}
