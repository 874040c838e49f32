//! The requests of Kafka's admin clients and tools, but for those about groups.

mod absent;
mod alter_configs;
mod describe_configs;
mod log_dirs;
mod topics;

use std::collections::HashSet;
use std::hash::Hash;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::ApiKey;
use sennit::Client;

use crate::broker::Caller;
use crate::failure::Failure;
use crate::frame::Request;
use crate::topic_configs::Region;

/// The kinds of things that have configs.
const TOPIC_RESOURCE: i8 = 2;
const BROKER_RESOURCE: i8 = 4;

pub async fn answer(caller: &Caller, request: &Request) -> Result<Bytes> {
    let client = &caller.client().await?;
    let region = || describe_region(caller, client);
    match request.key {
        ApiKey::CreateTopics => {
            request.answer(&topics::create(caller, client, &region().await?, request.decode()?).await)
        }
        ApiKey::DeleteRecords => {
            request.answer(&topics::delete_records(caller, client, request.decode()?).await)
        }
        ApiKey::DeleteTopics => request.answer(&topics::delete(caller, client, request.decode()?).await),
        ApiKey::CreatePartitions => {
            request.answer(&topics::create_partitions(caller, client, request.decode()?).await)
        }
        ApiKey::DescribeConfigs => request
            .answer(&describe_configs::describe(caller, client, &region().await?, request.decode()?).await),
        ApiKey::ListConfigResources => {
            request.answer(&describe_configs::list(caller, client, request).await?)
        }
        ApiKey::AlterConfigs => {
            request.answer(&alter_configs::replace(caller, client, &region().await?, request.decode()?).await)
        }
        ApiKey::IncrementalAlterConfigs => {
            request.answer(&alter_configs::alter(caller, client, &region().await?, request.decode()?).await)
        }
        ApiKey::DescribeLogDirs => request.answer(&log_dirs::describe(caller, client, request).await?),
        ApiKey::AlterReplicaLogDirs => request.answer(&log_dirs::alter(request.decode()?)),
        ApiKey::DescribeAcls => request.answer(&absent::describe_acls(request.decode()?)),
        ApiKey::CreateAcls => request.answer(&absent::create_acls(request.decode()?)),
        ApiKey::DeleteAcls => request.answer(&absent::delete_acls(request.decode()?)),
        ApiKey::ListPartitionReassignments => request.answer(&absent::list_reassignments(request.decode()?)),
        ApiKey::AlterPartitionReassignments => request.answer(&absent::reassign(request.decode()?)),
        ApiKey::ElectLeaders => request.answer(&absent::elect_leaders(client, request.decode()?).await),
        key => bail!("a {key:?} request is out of place"),
    }
}

async fn describe_region(caller: &Caller, client: &Client) -> Result<Region> {
    let settings = caller.broker.host.report().await.context("the node has stopped")?.settings;
    Ok(Region {
        min_replicas: caller.broker.options.min_replicas,
        max_entry_bytes: client.max_entry_bytes(),
        retain_age_ms: settings.retain_age_ms,
        has_bucket: settings.bucket.is_some(),
    })
}

/// The things that a request would change twice. As in Kafka, none of those changes is made.
struct Repeats<T>(HashSet<T>);

impl<T: Clone + Eq + Hash> Repeats<T> {
    fn among(things: impl IntoIterator<Item = T>) -> Self {
        let mut seen = HashSet::new();
        Self(things.into_iter().filter(|it| !seen.insert(it.clone())).collect())
    }

    fn check(&self, thing: &T) -> Result<(), Failure> {
        match self.0.contains(thing) {
            true => Err(Failure::new(ResponseError::InvalidRequest, "the request names it twice")),
            false => Ok(()),
        }
    }
}
