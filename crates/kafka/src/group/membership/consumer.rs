//! The little that a coordinator must understand of Kafka's consumer protocol, to know when a rebalance is needed.
//!
//! ```text
//! subscription  version, count, topic…, and more that is ignored
//! assignment    version, count, (topic, count, partition…)…, and more that is ignored
//! ```

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, Bytes};

const PROTOCOL_TYPE: &str = "consumer";

/// Whether two subscriptions name the same topics. Any that is not understood must be the same in full.
pub fn has_same_topics(protocol_type: &str, one: &[u8], other: &[u8]) -> bool {
    one == other || protocol_type == PROTOCOL_TYPE && topics(one).is_some_and(|it| Some(it) == topics(other))
}

/// Whether two lists of assignments hand out the same partitions, to whomever. Likewise.
pub fn has_same_partitions(protocol_type: &str, one: &[Bytes], other: &[Bytes]) -> bool {
    one == other
        || protocol_type == PROTOCOL_TYPE && partitions(one).is_some_and(|it| Some(it) == partitions(other))
}

fn topics(mut input: &[u8]) -> Option<BTreeSet<&[u8]>> {
    input.try_get_i16().ok()?;
    (0..input.try_get_u32().ok()?).map(|_| take_name(&mut input)).collect()
}

fn partitions(assignments: &[Bytes]) -> Option<BTreeMap<&[u8], BTreeSet<i32>>> {
    let mut all = BTreeMap::<_, BTreeSet<_>>::new();
    for mut input in assignments.iter().map(|it| &it[..]).filter(|it| !it.is_empty()) {
        input.try_get_i16().ok()?;
        for _ in 0..input.try_get_u32().ok()? {
            let indexes = all.entry(take_name(&mut input)?).or_default();
            for _ in 0..input.try_get_u32().ok()? {
                indexes.insert(input.try_get_i32().ok()?);
            }
        }
    }
    all.retain(|_, indexes| !indexes.is_empty());
    Some(all)
}

fn take_name<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = input.try_get_u16().ok()?;
    input.split_off(..usize::from(length))
}
