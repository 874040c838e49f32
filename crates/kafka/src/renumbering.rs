//! Whether a producer that has taken a new epoch had the answers to its old one.
//!
//! If it did not, it sends those batches again under new numbers. The lane knows them by their records, and refuses them
//! (BUG-3057). But a producer may also send an equal record on purpose (BUG-3201), and only its connection can tell.
//!
//! An answer that was written may have come too late. Most clients then close the connection. librdkafka may keep it, and
//! takes a new epoch for the timeout. So an answer counts as received in two cases:
//!
//! - The new epoch began soon after it, and a refusal on this connection explains that epoch.
//! - The client was refused as renumbered, and took yet another epoch. librdkafka never does that.

use std::collections::HashMap;
use std::time::Instant;

use kafka_protocol::ResponseError;
use sennit::{ProducerId, RecordSequence, Refusal};
use sennit_gateway::CALLERS_PATIENCE;

use crate::failure::Failure;

/// A connection forgets what it has answered once it has served so many producers, counting each for every partition.
const MAX_ROWS: usize = 4096;

/// What one connection has told its producers.
#[derive(Default)]
pub struct Answers {
    /// By a hash of the partition and the producer.
    rows: HashMap<u64, Row>,
    /// The last batch that was refused for good.
    refused: Option<(ProducerId, Instant)>,
}

#[derive(Default)]
struct Row {
    /// The sequence after the last batch that was acknowledged, and when that batch came.
    acknowledged: Option<(RecordSequence, Instant)>,
    /// The first epoch since then that was refused as renumbered.
    renumbered_in: Option<u16>,
}

impl Answers {
    /// How far the producer is known to have had its answers, under an earlier epoch than this.
    pub fn received_before(&self, row: u64, sequence: RecordSequence) -> Option<RecordSequence> {
        let row = self.rows.get(&row)?;
        let (next, came_at) = row.acknowledged.filter(|(next, _)| next.epoch < sequence.epoch)?;
        let is_explained = came_at.elapsed() < CALLERS_PATIENCE
            && self.refused.is_some_and(|(producer, at)| producer == sequence.producer && at >= came_at);
        let has_persisted = row.renumbered_in.is_some_and(|epoch| epoch < sequence.epoch);
        (is_explained || has_persisted).then_some(next)
    }

    pub fn record_acknowledged(&mut self, row: u64, next: RecordSequence, came_at: Instant) {
        *self.row(row) = Row { acknowledged: Some((next, came_at)), renumbered_in: None };
    }

    pub fn record_refused(&mut self, producer: ProducerId) {
        self.refused = Some((producer, Instant::now()));
    }

    /// What to tell a producer whose batch the lane has called renumbered. The first code stops librdkafka. Java's client
    /// answers it with another epoch, and only the second stops that.
    pub fn refuse_renumbered(&mut self, row: u64, epoch: u16) -> Failure {
        let first_epoch = *self.row(row).renumbered_in.get_or_insert(epoch);
        let kind = match first_epoch < epoch {
            false => ResponseError::OutOfOrderSequenceNumber,
            true => ResponseError::ProducerFenced,
        };
        Failure::new(kind, Refusal::Renumbered)
    }

    fn row(&mut self, row: u64) -> &mut Row {
        if self.rows.len() >= MAX_ROWS && !self.rows.contains_key(&row) {
            self.rows.clear();
        }
        self.rows.entry(row).or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Whether a batch that came at this time counts as received, once a refusal of this producer's has followed it.
    fn is_received(came_at: Instant, refused: u64) -> bool {
        let next = RecordSequence { producer: ProducerId(1), epoch: 0, first: 1 };
        let mut answers = Answers { refused: Some((ProducerId(refused), came_at)), ..Answers::default() };
        answers.record_acknowledged(0, next, came_at);
        answers.received_before(0, RecordSequence { epoch: 1, first: 0, ..next }) == Some(next)
    }

    #[test]
    #[ignore = "open bug: BUG-3057"]
    #[should_panic(expected = "it counts as received")]
    fn open_bug_an_answer_that_came_too_late_beside_a_refusal_does_not_count() {
        assert!(!is_received(Instant::now() + Duration::from_secs(3600), 1), "it counts as received");
    }

    /// BUG-3201.
    #[test]
    fn only_its_own_refusal_explains_a_new_epoch_and_not_for_long() {
        let (recent, old) = (Instant::now() + Duration::from_secs(3600), Instant::now() - CALLERS_PATIENCE);
        assert_eq!(
            [is_received(recent, 1), is_received(recent, 2), is_received(old, 1)],
            [true, false, false]
        );
    }
}
