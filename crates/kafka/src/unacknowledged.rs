//! The batches of idempotent producers that a connection has carried, and that have not succeeded.
//!
//! A lane lets a producer that it may have forgotten begin at any number. But librdkafka takes a batch's success to mean
//! that all before it were stored too. So the lane is told if the batch before is in doubt (BUG-2660). On a new
//! connection, a producer begins with its oldest batch.

use std::collections::HashSet;
use std::hash::BuildHasher;

use kafka_protocol::messages::produce_request::PartitionProduceData;
use parking_lot::Mutex;
use sennit::RecordSequence;

use crate::batch::Batch;

/// A hash for each batch, of its partition and the sequence that follows it.
#[derive(Default)]
pub struct Unacknowledged(Mutex<HashSet<u64>>);

#[derive(Clone, Copy)]
pub struct Noted {
    end: u64,
    pub follows_unacknowledged: bool,
}

impl Unacknowledged {
    /// None unless the producer is idempotent.
    pub fn note(&self, topic: &str, data: &PartitionProduceData) -> Option<Noted> {
        let (sequence, count) = Batch::claimed_numbers(data.records.as_deref()?)?;
        let mut ends = self.0.lock();
        let [start, end] =
            [sequence, sequence.after(count)].map(|RecordSequence { producer, epoch, first }| {
                ends.hasher().hash_one((topic, data.index, producer, epoch, first))
            });
        ends.insert(end);
        Some(Noted { end, follows_unacknowledged: ends.contains(&start) })
    }

    pub fn acknowledge(&self, batch: Noted) {
        self.0.lock().remove(&batch.end);
    }

    pub fn count(&self) -> usize {
        self.0.lock().len()
    }
}
