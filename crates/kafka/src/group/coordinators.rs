//! Which shards of groups this broker coordinates. It loads each without waiting to be asked, since only a coordinator
//! ends the sessions of members that have died, and lets their group go to another region.
//!
//! Brokers may disagree on that for a moment. The log then fences all but the last to begin.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::metadata_response::MetadataResponseBroker;
use sennit::{Client, Origin, Retain, Shard, TopicError};
use sennit_gateway::Host;
use sennit_wire::MIN_KAFKA_GROUPS_AGE;
use tokio::sync::Mutex;
use tokio::task::spawn_local;
use tokio::time::sleep;
use tracing::info;

use super::coordinator::{Coordinator, unavailable};
use super::log::Log;
use super::takeover::is_retired;
use super::{SHARDS, TOPIC, shard_numbered};
use crate::broker::adjust;
use crate::metadata::choose_coordinator;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// How often it loads the shards that no client has asked for, and looks for retired regions.
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

pub struct Coordinators {
    host: Arc<dyn Host>,
    /// The node's own, since no caller's token may touch other groups' records.
    client: Mutex<Option<Client>>,
    shards: [Mutex<Option<Arc<Coordinator>>>; SHARDS as usize],
    visited: [Mutex<Option<Arc<Log>>>; SHARDS as usize],
    retired: Arc<parking_lot::Mutex<BTreeSet<Origin>>>,
}

impl Coordinators {
    pub fn new(host: Arc<dyn Host>) -> Self {
        Self {
            host,
            client: Mutex::default(),
            shards: Default::default(),
            visited: Default::default(),
            retired: Arc::default(),
        }
    }

    pub async fn locate(&self, shard: Shard) -> Result<MetadataResponseBroker> {
        Ok(choose_coordinator(&self.client().await?, self.host.me(), shard))
    }

    pub async fn get(&self, shard: Shard) -> Result<Arc<Coordinator>, ResponseError> {
        let mut slot = self.shards[shard.number() as usize].lock().await;
        // A shard can go to another broker and come back while this one is paused.
        if let Some(coordinator) = slot.as_ref().filter(|it| !it.has_resigned() && !it.log.is_fenced()) {
            return Ok(coordinator.clone());
        }
        if let Some(former) = slot.take() {
            former.resign();
        }
        let client = self.client().await.map_err(unavailable)?;
        if !leads(&client, &*self.host, shard) {
            return Err(ResponseError::NotCoordinator);
        }
        // A broker that has been paused or cut off would otherwise fence its successor.
        client.barrier().await.map_err(unavailable)?;
        if !leads(&client, &*self.host, shard) {
            return Err(ResponseError::NotCoordinator);
        }
        prepare_topic(&client).await.map_err(unavailable)?;
        let coordinator =
            Arc::new(Coordinator::new(Log::take(&client, shard).await.map_err(unavailable)?.into()));
        spawn_local(serve(self.host.clone(), shard, coordinator.clone(), self.retired.clone()));
        Ok(slot.insert(coordinator).clone())
    }

    /// A shard's groups as they are now, whichever broker coordinates them. None if there has never been a group.
    pub(super) async fn visit(&self, shard: Shard) -> Result<Option<Arc<Log>>, ResponseError> {
        let mut slot = self.visited[shard.number() as usize].lock().await;
        // This fails if a snapshot has replaced what it had yet to read. A visitor forgets nothing, so it also begins again
        // whenever a coordinator would write a snapshot.
        if let Some(log) = &*slot
            && !log.is_snapshot_due()
            && log.catch_up().await.is_ok()
        {
            return Ok(slot.clone());
        }
        *slot = None;
        let client = self.client().await.map_err(unavailable)?;
        if has_topic(&client).await? {
            *slot = Some(Arc::new(Log::visit(&client, shard).await.map_err(unavailable)?));
        }
        Ok(slot.clone())
    }

    pub async fn all(&self) -> Result<Vec<Arc<Coordinator>>, ResponseError> {
        let (client, mut all) = (self.client().await.map_err(unavailable)?, Vec::new());
        if has_topic(&client).await? {
            for shard in (0..SHARDS).map(shard_numbered).filter(|shard| leads(&client, &*self.host, *shard)) {
                all.push(self.get(shard).await?);
            }
        }
        Ok(all)
    }

    pub async fn sweep(&self) {
        while self.can_coordinate() {
            sleep(SWEEP_INTERVAL).await;
            let all = self.all().await.unwrap_or_default();
            let Some(client) = all.first().map(|coordinator| coordinator.log.client()) else { continue };
            for origin in self.host.cluster().origins().filter(|origin| *origin != client.origin()) {
                let is_known = self.retired.lock().contains(&origin);
                if !is_known && is_retired(client, origin).await {
                    self.retired.lock().insert(origin);
                }
            }
        }
    }

    /// Where tokens are required, the node's own client needs a certificate.
    pub fn can_coordinate(&self) -> bool {
        !self.host.requires_tokens() || self.host.tls().is_some()
    }

    async fn client(&self) -> Result<Client> {
        let mut slot = self.client.lock().await;
        match slot.as_ref().filter(|client| !client.has_panicked()) {
            Some(client) => Ok(client.clone()),
            None => Ok(slot.insert(Client::connect(adjust(self.host.own_client_options())).await?).clone()),
        }
    }
}

async fn serve(
    host: Arc<dyn Host>,
    shard: Shard,
    coordinator: Arc<Coordinator>,
    retired: Arc<parking_lot::Mutex<BTreeSet<Origin>>>,
) {
    info!(shard = shard.number(), "coordinating Kafka groups");
    let ticks = async {
        while leads(coordinator.log.client(), &*host, shard) {
            coordinator.tick();
            sleep(TICK_INTERVAL).await;
        }
        bail!("their shard has another coordinator")
    };
    if let Err(reason) = tokio::try_join!(ticks, coordinator.keep_up(&retired)).map(|((), ())| ()) {
        info!(shard = shard.number(), "no longer coordinating Kafka groups: {reason:#}");
    }
    coordinator.resign();
}

fn leads(client: &Client, host: &dyn Host, shard: Shard) -> bool {
    choose_coordinator(client, host.me(), shard).node_id.0 == host.me().id.0 as i32
}

/// Creates the topic, or adds the shards that it lacks if a client created it under release 0.5.0.
pub async fn prepare_topic(client: &Client) -> Result<(), TopicError> {
    // A topic that is kept for ever would stop the bucket from deleting anything.
    let retain = Retain::For(MIN_KAFKA_GROUPS_AGE);
    let topic = match client.describe_topic(TOPIC).await {
        Err(TopicError::Unknown(_)) => client.create_topic_with(TOPIC, SHARDS, retain).await?,
        found => found?,
    };
    if topic.shard_count() < SHARDS {
        client.create_topic_with(TOPIC, SHARDS, topic.retain()).await?;
    }
    Ok(())
}

async fn has_topic(client: &Client) -> Result<bool, ResponseError> {
    match client.topic(TOPIC).await {
        Err(TopicError::Unknown(_)) => Ok(false),
        found => found.map(|_| true).map_err(unavailable),
    }
}
