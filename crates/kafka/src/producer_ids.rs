//! Ids for idempotent producers. Each broker makes its own, and asks no other.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::SystemTime;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::{InitProducerIdRequest, InitProducerIdResponse};
use sennit::{NodeId, ProducerId};

/// The other 16 bits of an id's unique part are the node's.
const COUNTER_BITS: u32 = 15;

pub struct ProducerIds {
    node: NodeId,
    /// It begins at random, in case the node restarts within a second or its clock is set back.
    counter: AtomicU32,
}

impl ProducerIds {
    pub fn new(node: NodeId) -> Self {
        Self { node, counter: fastrand::u32(..).into() }
    }

    /// A producer that asks for a new epoch gets a new id, as it does from Kafka.
    pub fn issue(&self, request: InitProducerIdRequest) -> InitProducerIdResponse {
        let response = InitProducerIdResponse::default();
        if request.transactional_id.is_some_and(|id| !id.is_empty()) {
            return response.with_error_code(ResponseError::TransactionalIdAuthorizationFailed.code());
        }
        let count = self.counter.fetch_add(1, Ordering::Relaxed) % (1 << COUNTER_BITS);
        let id = ProducerId::new(SystemTime::now(), u32::from(self.node.0) << COUNTER_BITS | count);
        response.with_producer_id((id.0 as i64).into())
    }
}
