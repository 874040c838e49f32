//! Answers that list topics or partitions, and so may be thousands of times the size of their requests.
//!
//! Clients ask for all topics as they connect, and a crowd connects at once. So the requests share one lookup, and each waits
//! for its answer's memory before it builds that.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use sennit::{Client, Topic, TopicError};
use sennit_gateway::KAFKA_GROUPS_TOPIC;
use tokio::sync::Mutex;

use crate::bounds::ITEM_BYTES;
use crate::broker::Caller;
use crate::frame::Request;

/// For the answers that are being built or have yet to be taken, and so for any one of them.
pub const MAX_LISTING_BYTES: usize = 256 << 20;
/// An answer of no more topics and partitions never waits behind larger ones. It is charged once it is built, as any other is.
const FEW_ITEMS: usize = 1024;

/// The newest lookup of all topics. Any token may learn those, so all share it.
#[derive(Default)]
pub struct AllTopics(Mutex<Option<Lookup>>);

struct Lookup {
    began_at: Instant,
    found: Result<Arc<[Topic]>, TopicError>,
}

impl AllTopics {
    /// The topics that clients are told of, by name. The lookup begins after this call, so it has every topic that was created before.
    pub async fn get(&self, client: &Client) -> Result<Arc<[Topic]>, TopicError> {
        let asked_at = Instant::now();
        let mut newest = self.0.lock().await;
        if let Some(lookup) = newest.as_ref().filter(|lookup| lookup.began_at > asked_at) {
            return lookup.found.clone();
        }
        let began_at = Instant::now();
        let is_listed = |topic: &Topic| topic.name() != KAFKA_GROUPS_TOPIC;
        let found = client.topics().await.map(|topics| topics.into_iter().filter(is_listed).collect());
        // Any other failure may be of this token alone.
        if matches!(found, Ok(_) | Err(TopicError::Unavailable)) {
            *newest = Some(Lookup { began_at, found: found.clone() });
        }
        found
    }
}

/// Waits for the memory of an answer with so many topics and partitions.
pub async fn reserve(caller: &Caller, request: &Request, items: usize) -> Result<()> {
    let most = MAX_LISTING_BYTES / ITEM_BYTES;
    ensure!(items <= most, "an answer would list {items} topics and partitions, and the limit is {most}");
    if items > FEW_ITEMS {
        request.reserve_for_answer(
            caller.broker.listing_bytes.acquire(&caller.holder, items * ITEM_BYTES).await,
        );
    }
    Ok(())
}
