//! The little that a coordinator must understand of Kafka's consumer protocol, to know when a rebalance is needed.
//!
//! ```text
//! subscription  version, count, topic…, and more that is ignored
//! assignment    version, count, (topic, count, partition…)…, and more that is ignored
//! ```

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, Bytes};
use kafka_protocol::messages::JoinGroupRequest;

const PROTOCOL_TYPE: &str = "consumer";

/// Some partitions of each of some topics.
type Work<'a> = BTreeMap<&'a [u8], BTreeSet<i32>>;

pub fn subscribed_topics(request: &JoinGroupRequest) -> BTreeSet<&str> {
    let protocols = request.protocols.iter();
    protocols.filter_map(|protocol| topics_of(&request.protocol_type, &protocol.metadata)).flatten().collect()
}

/// None if the subscription is not understood.
pub fn topics_of<'a>(protocol_type: &str, subscription: &'a [u8]) -> Option<Vec<&'a str>> {
    let names = topics(subscription).filter(|_| protocol_type == PROTOCOL_TYPE)?;
    Some(names.into_iter().filter_map(|name| str::from_utf8(name).ok()).collect())
}

/// Whether two subscriptions name the same topics. Any that is not understood must be the same in full.
pub fn has_same_topics(protocol_type: &str, one: &[u8], other: &[u8]) -> bool {
    one == other || protocol_type == PROTOCOL_TYPE && topics(one).is_some_and(|it| Some(it) == topics(other))
}

/// Whether two lists of assignments hand out the same partitions, to whomever. Likewise.
pub fn has_same_partitions(protocol_type: &str, one: &[Bytes], other: &[Bytes]) -> bool {
    one == other
        || protocol_type == PROTOCOL_TYPE && partitions(one).is_some_and(|it| Some(it) == partitions(other))
}

fn topics(mut subscription: &[u8]) -> Option<BTreeSet<&[u8]>> {
    take_topics(&mut subscription)
}

fn partitions(assignments: &[Bytes]) -> Option<Work<'_>> {
    let mut all = Work::new();
    for assignment in assignments.iter().filter(|it| !it.is_empty()) {
        for (topic, indexes) in take_work(&mut assignment.get(size_of::<i16>()..)?)? {
            all.entry(topic).or_default().extend(indexes);
        }
    }
    Some(all)
}

/// It takes the subscription's version too.
pub fn take_topics<'a>(input: &mut &'a [u8]) -> Option<BTreeSet<&'a [u8]>> {
    input.try_get_i16().ok()?;
    (0..input.try_get_u32().ok()?).map(|_| take_name(input)).collect()
}

pub fn take_work<'a>(input: &mut &'a [u8]) -> Option<Work<'a>> {
    let mut work = Work::new();
    for _ in 0..input.try_get_u32().ok()? {
        let indexes = work.entry(take_name(input)?).or_default();
        for _ in 0..input.try_get_u32().ok()? {
            indexes.insert(input.try_get_i32().ok()?);
        }
    }
    work.retain(|_, indexes| !indexes.is_empty());
    Some(work)
}

pub fn take_name<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = input.try_get_u16().ok()?;
    input.split_off(..usize::from(length))
}
