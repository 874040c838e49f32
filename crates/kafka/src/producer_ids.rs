//! Ids for idempotent producers. Each broker makes its own, and asks no other.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::SystemTime;

use anyhow::{Context, Result};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::{InitProducerIdRequest, InitProducerIdResponse};
use sennit::{Client, NodeId, ProducerId};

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
    pub async fn issue(
        &self,
        client: &Client,
        request: InitProducerIdRequest,
    ) -> Result<InitProducerIdResponse> {
        let response = InitProducerIdResponse::default();
        if request.transactional_id.is_some_and(|id| !id.is_empty()) {
            return Ok(response.with_error_code(ResponseError::TransactionalIdAuthorizationFailed.code()));
        }
        if client.topology().restores().is_none() {
            client.barrier().await?;
        }
        let restores = client.topology().restores().context("the region has yet to place its lanes")?;
        let count = self.counter.fetch_add(1, Ordering::Relaxed) % (1 << COUNTER_BITS);
        let id = ProducerId::new(SystemTime::now(), u32::from(self.node.0) << COUNTER_BITS | count);
        Ok(response.with_producer_id((id.after_restores(restores).0 as i64).into()))
    }
}
