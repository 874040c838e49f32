//! The batches of idempotent producers that a connection has carried, and that have not succeeded.
//!
//! A lane lets a producer that it may have forgotten begin at any number. That must be the producer's oldest unanswered
//! batch, or the older ones would be lost or reordered (BUG-2660). A batch's first attempt says nothing of those, since
//! they may be on their way to another broker (BUG-2710). But a producer retries in order, once its earlier requests
//! have ended. So a retry is the oldest, unless the batch before it has been sent again meanwhile, and has not succeeded.
//! One that has not been sent again was refused for good, or given up (BUG-3061).

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::time::Instant;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_request::PartitionProduceData;
use parking_lot::Mutex;
use sennit::RecordSequence;

use crate::batch::Batch;
use crate::failure::Failure;
use crate::renumbering::Answers;

#[derive(Default)]
pub struct Unacknowledged(Mutex<Attempts>);

#[derive(Default)]
struct Attempts {
    /// The serial number of each batch's last attempt, by a hash of its partition and the sequence that follows it.
    last: HashMap<u64, u64>,
    count: u64,
    answers: Answers,
}

#[derive(Clone, Copy)]
pub struct Noted {
    end: u64,
    producer: u64,
    next: RecordSequence,
    came_at: Instant,
    /// How far its producer has had its answers, under an earlier epoch.
    pub answered_before: Option<RecordSequence>,
    /// Its producer is known to await no earlier batch of the partition.
    pub is_oldest: bool,
}

impl Unacknowledged {
    /// None unless the producer is idempotent.
    pub fn note(&self, topic: &str, data: &PartitionProduceData) -> Option<Noted> {
        let (sequence, count) = Batch::claimed_numbers(data.records.as_deref()?)?;
        let attempts = &mut *self.0.lock();
        let [start, end] =
            [sequence, sequence.after(count)].map(|RecordSequence { producer, epoch, first }| {
                attempts.last.hasher().hash_one((topic, data.index, producer, epoch, first))
            });
        attempts.count += 1;
        let previous = attempts.last.insert(end, attempts.count);
        let producer = attempts.last.hasher().hash_one((topic, data.index, sequence.producer));
        let answered_before = attempts.answers.received_before(producer, sequence);
        Some(Noted {
            end,
            producer,
            next: sequence.after(count),
            came_at: Instant::now(),
            answered_before,
            is_oldest: previous > attempts.last.get(&start).copied(),
        })
    }

    pub fn acknowledge(&self, batch: Noted) {
        let attempts = &mut *self.0.lock();
        attempts.last.remove(&batch.end);
        attempts.answers.record_acknowledged(batch.producer, batch.next, batch.came_at);
    }

    pub fn record_failure(&self, batch: Noted, failure: &Failure) {
        if !failure.kind.is_retriable() && failure.kind != ResponseError::OutOfOrderSequenceNumber {
            self.0.lock().answers.record_refused(batch.next.producer);
        }
    }

    pub fn refuse_renumbered(&self, batch: Noted) -> Failure {
        self.0.lock().answers.refuse_renumbered(batch.producer, batch.next.epoch)
    }

    pub fn count(&self) -> usize {
        self.0.lock().last.len()
    }
}
