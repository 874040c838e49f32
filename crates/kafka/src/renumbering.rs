//! Whether a producer that has taken a new epoch had the answers to its old one.
//!
//! If it did not, it sends those batches again under new numbers. The lane knows them by their records, and refuses them
//! (BUG-3057). But a producer may also send an equal record on purpose (BUG-3201), having had every answer.
//!
//! An answer that was written may have come too late. Most clients then close the connection. librdkafka may keep it, and
//! takes a new epoch for the timeout. So an answer counts as received in two cases:
//!
//! - This broker was not slow to give it, and a final refusal explains why its epoch ended. Any broker may have given that
//!   refusal, so each sets a flag in the region first.
//! - The client was refused as renumbered, and took yet another epoch. librdkafka never does that.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::Duration;

use kafka_protocol::ResponseError;
use parking_lot::Mutex;
use sennit::{AppendKey, RecordSequence, Refusal, Session};
use tokio::time::timeout;

use crate::failure::Failure;

/// A connection forgets what it has answered once it has served so many producers, counting each for every partition.
const MAX_ROWS: usize = 4096;

/// A flag's lane may be down. The cost of going on without it is only that an equal record may be refused.
const FLAG_TIMEOUT: Duration = Duration::from_secs(5);

/// As many batches as a producer may have unanswered on one partition.
const MAX_IN_FLIGHT: u8 = 5;

/// What one connection has told its producers. A row is named by a hash of a partition and a producer.
#[derive(Default)]
pub struct Answers {
    rows: Mutex<HashMap<u64, Row>>,
    /// The flags that it has set or asked about.
    flags: Mutex<HashMap<AppendKey, bool>>,
}

#[derive(Clone, Copy, Default)]
struct Row {
    /// The sequence after the last batch that was acknowledged.
    acknowledged: Option<RecordSequence>,
    /// The first epoch since then that was refused as renumbered.
    renumbered_in: Option<u16>,
    /// How many more batches must be acknowledged before the producer is surely done with one that had a slow answer.
    doubtful_for: u8,
}

impl Answers {
    /// How far the producer is known to have had its answers, if this is the first batch of a later epoch.
    pub async fn received_before(
        &self,
        session: &Session,
        row: u64,
        sequence: RecordSequence,
    ) -> Option<RecordSequence> {
        let row = *self.rows.lock().get(&row)?;
        let next = row.acknowledged.filter(|next| next.epoch < sequence.epoch && sequence.first == 0)?;
        let has_persisted = row.renumbered_in.is_some_and(|epoch| epoch < sequence.epoch);
        (has_persisted || row.doubtful_for == 0 && self.was_refused(session, next).await).then_some(next)
    }

    async fn was_refused(&self, session: &Session, sequence: RecordSequence) -> bool {
        let flag = refusal_flag(sequence);
        if let Some(&is_set) = self.flags.lock().get(&flag) {
            return is_set;
        }
        let is_set = timeout(FLAG_TIMEOUT, session.has_flag(&flag)).await == Ok(true);
        *bounded_entry(&mut self.flags.lock(), flag) = is_set;
        is_set
    }

    pub fn record_acknowledged(&self, row: u64, next: RecordSequence, is_slow: bool) {
        let rows = &mut self.rows.lock();
        let row = bounded_entry(rows, row);
        let doubtful_for = if is_slow { MAX_IN_FLIGHT } else { row.doubtful_for.saturating_sub(1) };
        *row = Row { acknowledged: Some(next), renumbered_in: None, doubtful_for };
    }

    /// It must end before the producer is answered.
    pub async fn record_failure(&self, session: &Session, sequence: RecordSequence, failure: &Failure) {
        if failure.kind.is_retriable() || failure.kind == ResponseError::OutOfOrderSequenceNumber {
            return;
        }
        let flag = refusal_flag(sequence);
        let was_set = std::mem::replace(bounded_entry(&mut self.flags.lock(), flag), true);
        if !was_set {
            timeout(FLAG_TIMEOUT, session.set_flag(&flag)).await.ok();
        }
    }

    /// What to tell a producer whose batch the lane has called renumbered. The first code stops librdkafka. Java's client
    /// answers it with another epoch, and only the second stops that.
    pub fn refuse_renumbered(&self, row: u64, epoch: u16) -> Failure {
        let first_epoch = *bounded_entry(&mut self.rows.lock(), row).renumbered_in.get_or_insert(epoch);
        let kind = match first_epoch < epoch {
            false => ResponseError::OutOfOrderSequenceNumber,
            true => ResponseError::ProducerFenced,
        };
        Failure::new(kind, Refusal::Renumbered)
    }
}

/// It says that some batch of this producer and epoch was refused for good.
fn refusal_flag(RecordSequence { producer, epoch, .. }: RecordSequence) -> AppendKey {
    AppendKey::undated(format!("\0refused producer {} in epoch {epoch}", producer.0))
}

fn bounded_entry<K: Eq + Hash, V: Default>(map: &mut HashMap<K, V>, key: K) -> &mut V {
    if map.len() >= MAX_ROWS && !map.contains_key(&key) {
        map.clear();
    }
    map.entry(key).or_default()
}
