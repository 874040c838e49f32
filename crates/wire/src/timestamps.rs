//! What servers know of producers' timestamps, so that a search by those can be one by the log's own times.
//!
//! A producer may give an entry any timestamp, but nearly all are a little before the time at which it is logged. So it is
//! enough to know each topic's *lead*: the most by which any has been after that time. See journal/692.

use std::collections::BTreeMap;

use crate::{HAS_TIMESTAMP, Record, SECOND_FORM, TopicId, Wire, take_number, take_slice, take_varint};

/// In milliseconds. A topic with no lead is left out.
pub type TimestampLeads = BTreeMap<TopicId, u64>;

/// No entry that was logged before `through_ms` has a lead above `lead_ms`. The default says nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub struct TimestampBound {
    pub lead_ms: u64,
    pub through_ms: u64,
}

impl TimestampBound {
    /// What holds for the entries of both.
    pub fn and(self, other: Self) -> Self {
        Self { lead_ms: self.lead_ms.max(other.lead_ms), through_ms: self.through_ms.min(other.through_ms) }
    }

    /// Every entry that was logged before this time has a timestamp before `timestamp_ms`.
    pub fn earliest_logged_ms(self, timestamp_ms: u64) -> u64 {
        timestamp_ms.saturating_sub(self.lead_ms).min(self.through_ms)
    }
}

/// It walks every entry of a topic.
pub fn timestamp_leads(records: &[Record]) -> TimestampLeads {
    let mut leads = TimestampLeads::new();
    for chunk in records.iter().flat_map(Record::chunks) {
        let Some(topic) = chunk.shard.topic() else { continue };
        let entries = chunk.entries().flatten().filter(|entry| !entry.is_tombstone);
        let lead = entries.filter_map(|entry| timestamp_of(&entry.data)?.checked_sub(entry.time_ms)).max();
        if let Some(lead @ 1..) = lead {
            leads.entry(topic).and_modify(|it| *it = lead.max(*it)).or_insert(lead);
        }
    }
    leads
}

/// None if it has none, or a negative one.
fn timestamp_of(payload: &[u8]) -> Option<u64> {
    let mut payload = crate::split_named_keys(payload).1;
    let length = take_number(&mut payload).ok()?;
    let mut metadata = take_slice(&mut payload, length).ok()?;
    let flags = take_varint(&mut metadata).ok()?.checked_sub(SECOND_FORM)?;
    take_varint(&mut metadata).ok().filter(|ms| flags & HAS_TIMESTAMP != 0 && *ms <= i64::MAX as u64)
}
