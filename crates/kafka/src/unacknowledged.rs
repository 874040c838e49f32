//! The batches of idempotent producers that a connection has carried, and that have not succeeded.
//!
//! A lane lets a producer that it may have forgotten begin at any number. That must be the producer's oldest unanswered
//! batch, or the older ones would be lost or reordered (BUG-2660). A batch's first attempt says nothing of those, since
//! they may be on their way to another broker (BUG-2710). But a producer retries in order, once its earlier requests
//! have ended. So a retry is the oldest, unless the batch before it is unacknowledged on this connection too.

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
    /// Its producer is known to await no earlier batch of the partition.
    pub is_oldest: bool,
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
        let is_retry = !ends.insert(end);
        Some(Noted { end, is_oldest: is_retry && !ends.contains(&start) })
    }

    pub fn acknowledge(&self, batch: Noted) {
        self.0.lock().remove(&batch.end);
    }

    pub fn count(&self) -> usize {
        self.0.lock().len()
    }
}
