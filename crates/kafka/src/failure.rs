//! Why one part of a request failed, in Kafka's terms. The code decides whether a client tries again.

use std::cell::RefCell;
use std::collections::HashMap;
use std::time::{Duration, Instant};

use kafka_protocol::ResponseError;
use kafka_protocol::protocol::StrBytes;
use sennit::{AppendError, ReadError, Refusal, TopicError};
use tracing::warn;

/// Clients repeat what was refused, so each code is logged only this often.
const LOG_INTERVAL: Duration = Duration::from_secs(1);

thread_local! {
    static LOGGED_AT: RefCell<HashMap<i16, Instant>> = RefCell::default();
}

#[derive(Clone, Debug)]
pub struct Failure {
    pub kind: ResponseError,
    /// Only some answers have room for it.
    pub reason: String,
    /// The indexes of the records to blame, if a batch is refused for only some of them (KIP-467).
    pub records: Vec<i32>,
}

impl Failure {
    pub fn new(kind: ResponseError, reason: impl ToString) -> Self {
        Self { kind, reason: reason.to_string(), records: Vec::new() }
    }

    pub fn code(&self) -> i16 {
        self.kind.code()
    }

    /// Tells the operator a reason that the client may not show.
    pub fn log(&self, topic: &str, partition: i32) {
        LOGGED_AT.with_borrow_mut(|logged_at| {
            if logged_at.get(&self.code()).is_none_or(|at| at.elapsed() >= LOG_INTERVAL) {
                logged_at.insert(self.code(), Instant::now());
                warn!(topic, partition, reason = self.reason, "refused a Kafka client");
            }
        });
    }

    pub fn message(&self) -> Option<StrBytes> {
        Some(self.reason.clone().into())
    }
}

impl From<TopicError> for Failure {
    fn from(error: TopicError) -> Self {
        let kind = match error {
            TopicError::Bad(_) | TopicError::Collision(_) => ResponseError::InvalidTopicException,
            TopicError::Unknown(_) | TopicError::BeingDeleted(_) | TopicError::NoSuchShard { .. } => {
                ResponseError::UnknownTopicOrPartition
            }
            TopicError::Refused(Refusal::Forbidden) => ResponseError::TopicAuthorizationFailed,
            TopicError::Refused(Refusal::TooManyForGroup) => ResponseError::PolicyViolation,
            _ => ResponseError::LeaderNotAvailable,
        };
        Self::new(kind, error)
    }
}

impl From<AppendError> for Failure {
    fn from(error: AppendError) -> Self {
        let kind = match error.refusal() {
            Some(Refusal::Forbidden) => ResponseError::TopicAuthorizationFailed,
            Some(Refusal::UnknownShard(_) | Refusal::TopicDeleted) => ResponseError::UnknownTopicOrPartition,
            Some(Refusal::TooLarge { .. }) => ResponseError::MessageTooLarge,
            Some(Refusal::OutOfSequence { .. } | Refusal::Renumbered) => {
                ResponseError::OutOfOrderSequenceNumber
            }
            Some(Refusal::StaleProducer) => ResponseError::InvalidProducerEpoch,
            Some(Refusal::ProducerPredatesRestore) => ResponseError::ProducerFenced,
            Some(Refusal::DiskFull) => ResponseError::KafkaStorageError,
            _ if !error.is_definite() => ResponseError::RequestTimedOut,
            // Clients take this code to mean that nothing was appended, and that they should try again.
            _ if error.is_retryable() => ResponseError::NotEnoughReplicas,
            _ => ResponseError::UnknownServerError,
        };
        Self::new(kind, error)
    }
}

impl From<ReadError> for Failure {
    fn from(error: ReadError) -> Self {
        let kind = match error {
            ReadError::Forbidden => ResponseError::TopicAuthorizationFailed,
            ReadError::NoSuchOffset { .. } | ReadError::Trimmed { .. } => ResponseError::OffsetOutOfRange,
            // Most clients would answer `OFFSET_OUT_OF_RANGE` by skipping to the end.
            ReadError::ForeignOffset(_) => ResponseError::PolicyViolation,
            ReadError::Deleted(_) => ResponseError::UnknownTopicOrPartition,
            ReadError::Uncounted(_) => ResponseError::UnsupportedForMessageFormat,
            ReadError::Damaged { .. } | ReadError::Corrupt(_) => ResponseError::CorruptMessage,
            _ => ResponseError::NotLeaderOrFollower,
        };
        Self::new(kind, error)
    }
}
