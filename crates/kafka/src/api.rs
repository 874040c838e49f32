//! The requests that the broker understands, and the handler of each.

use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::ready;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::{ApiKey, ApiVersionsRequest, ApiVersionsResponse};
use sennit::{Client, Pending};
use sennit_gateway::while_awaited;

use crate::broker::Caller;
use crate::fetch::Fetcher;
use crate::frame::{Answer, Frame, Request};
use crate::in_flight::Streak;
use crate::peer::Software;
use crate::{admin, group, list_offsets, metadata, produce, sasl};

/// Each kind of request, with the newest version that is understood.
const NEWEST: &[(ApiKey, i16)] = &[
    (ApiKey::Produce, 11),
    (ApiKey::Fetch, 12),
    (ApiKey::ListOffsets, 7),
    (ApiKey::Metadata, 12),
    (ApiKey::DescribeTopicPartitions, 0),
    (ApiKey::SaslHandshake, 1),
    (ApiKey::ApiVersions, 3),
    (ApiKey::InitProducerId, 4),
    (ApiKey::SaslAuthenticate, 2),
    (ApiKey::CreateTopics, 7),
    (ApiKey::DeleteTopics, 5),
    (ApiKey::DeleteRecords, 2),
    (ApiKey::CreatePartitions, 3),
    (ApiKey::DescribeConfigs, 4),
    (ApiKey::IncrementalAlterConfigs, 1),
    (ApiKey::AlterConfigs, 2),
    (ApiKey::ListConfigResources, 1),
    (ApiKey::DescribeLogDirs, 4),
    (ApiKey::AlterReplicaLogDirs, 2),
    (ApiKey::DescribeAcls, 3),
    (ApiKey::CreateAcls, 3),
    (ApiKey::DeleteAcls, 3),
    (ApiKey::ListPartitionReassignments, 0),
    (ApiKey::AlterPartitionReassignments, 0),
    (ApiKey::ElectLeaders, 2),
    (ApiKey::OffsetDelete, 0),
    (ApiKey::OffsetCommit, 8),
    (ApiKey::OffsetFetch, 7),
    (ApiKey::FindCoordinator, 3),
    (ApiKey::JoinGroup, 7),
    (ApiKey::Heartbeat, 4),
    (ApiKey::LeaveGroup, 4),
    (ApiKey::SyncGroup, 5),
    (ApiKey::DescribeGroups, 5),
    (ApiKey::ListGroups, 4),
    (ApiKey::DeleteGroups, 2),
    (ApiKey::ConsumerGroupHeartbeat, 1),
];

/// As Kafka's `socket.request.max.bytes`, which franz-go fills when it has a backlog.
const MAX_PRODUCE_BYTES: usize = 100 << 20;
const MAX_OTHER_BYTES: usize = 1 << 20;

/// A request that is waiting for the connection's earlier ones to begin.
pub enum Arrival {
    /// Its barrier is already under way, and holds only for that client.
    Produce {
        request: Request,
        client: Client,
        barrier: Pending,
        is_at_limit: bool,
    },
    Other(Request),
}

pub async fn arrive(caller: &Caller, request: Request, is_at_limit: bool) -> Result<Arrival> {
    check_version(&request)?;
    Ok(match request.key {
        ApiKey::Produce => {
            let client = caller.client().await?;
            let barrier = client.barrier();
            Arrival::Produce { request, client, barrier, is_at_limit }
        }
        _ => Arrival::Other(request),
    })
}

/// Does the part of a request that must come before the connection's next. That is all of it, but for waiting on appends.
pub async fn begin(
    caller: &Arc<Caller>,
    fetcher: &mut Fetcher,
    streak: &mut Streak,
    arrival: Arrival,
) -> Result<Answer> {
    let request = match arrival {
        Arrival::Produce { request, client, barrier, is_at_limit } => {
            return produce::begin(caller, request, client, barrier, is_at_limit, streak).await;
        }
        Arrival::Other(request) => request,
    };
    if changes_a_group(request.key) && caller.presence.check().is_err() {
        return Ok(ready(Ok(Frame::default())).boxed_local());
    }
    if matches!(request.key, ApiKey::OffsetDelete | ApiKey::DeleteGroups | ApiKey::JoinGroup) {
        // Their handlers use the broker's own client, but it is the token's that tells whether the caller has gone.
        caller.client().await?;
    }
    let host = &*caller.broker.host;
    let frame = match request.key {
        ApiKey::ApiVersions => {
            if let Some(name) = software_named_in(&request) {
                caller.peer.note_software(&name);
                caller.unacknowledged.note_software(&name);
            }
            list_versions(&request)
        }
        ApiKey::Fetch => return Ok(ready(fetcher.fetch(caller, &request).await).boxed_local()),
        ApiKey::ListOffsets => request.answer(&list_offsets::list(caller, request.decode()?).await?),
        ApiKey::InitProducerId => request
            .answer(&caller.broker.producer_ids.issue(&caller.client().await?, request.decode()?).await?),
        ApiKey::Metadata => request.answer(&metadata::describe(caller, &request).await?),
        ApiKey::DescribeTopicPartitions => {
            request.answer(&metadata::describe_partitions(caller, &request).await?)
        }
        // A client may be set up for SASL though the node asks for no tokens.
        ApiKey::SaslHandshake if !host.requires_tokens() => {
            request.answer(&sasl::shake_hands(request.decode()?, request.version()))
        }
        ApiKey::SaslAuthenticate if !host.requires_tokens() => {
            request.answer(&sasl::authenticate(host, request.decode()?).1)
        }
        ApiKey::CreateTopics
        | ApiKey::DeleteTopics
        | ApiKey::DeleteRecords
        | ApiKey::CreatePartitions
        | ApiKey::DescribeConfigs
        | ApiKey::AlterConfigs
        | ApiKey::ListConfigResources
        | ApiKey::DescribeLogDirs
        | ApiKey::AlterReplicaLogDirs
        | ApiKey::DescribeAcls
        | ApiKey::CreateAcls
        | ApiKey::DeleteAcls
        | ApiKey::ListPartitionReassignments
        | ApiKey::AlterPartitionReassignments
        | ApiKey::ElectLeaders
        | ApiKey::IncrementalAlterConfigs => admin::answer(caller, &request).await,
        ApiKey::OffsetDelete | ApiKey::DeleteGroups => {
            match while_awaited(|| caller.has_gone(), group::answer(caller, &request)).await {
                Some(frame) => frame,
                None => return Ok(ready(Ok(Frame::default())).boxed_local()),
            }
        }
        ApiKey::OffsetCommit
        | ApiKey::OffsetFetch
        | ApiKey::FindCoordinator
        | ApiKey::JoinGroup
        | ApiKey::Heartbeat
        | ApiKey::LeaveGroup
        | ApiKey::SyncGroup
        | ApiKey::DescribeGroups
        | ApiKey::ListGroups
        | ApiKey::ConsumerGroupHeartbeat => group::answer(caller, &request).await,
        key => bail!("a {key:?} request is out of place"),
    };
    // These wait by design, as a fetch does, and their callers know it.
    if !matches!(request.key, ApiKey::JoinGroup | ApiKey::SyncGroup) {
        caller.presence.end_request();
    }
    Ok(ready(frame.and_then(|frame| request.charge_for(frame))).boxed_local())
}

/// These name their targets outright, so they are checked as they begin, and again if they wait for a takeover. The handlers of
/// other changes check once they have bound theirs.
fn changes_a_group(key: ApiKey) -> bool {
    use ApiKey::*;
    matches!(key, OffsetCommit | OffsetDelete | JoinGroup | Heartbeat | LeaveGroup | SyncGroup | DeleteGroups)
}

/// A decoded request can be a hundred times the size of its frame, so only one that carries records may be large.
pub fn max_request_bytes(key: ApiKey) -> usize {
    match key {
        ApiKey::Produce => MAX_PRODUCE_BYTES,
        _ => MAX_OTHER_BYTES,
    }
}

fn versions(key: ApiKey, newest: i16) -> RangeInclusive<i16> {
    let oldest = if key == ApiKey::OffsetCommit { 1 } else { key.valid_versions().min };
    oldest..=newest
}

fn is_understood(request: &Request) -> bool {
    NEWEST
        .iter()
        .any(|&(key, newest)| key == request.key && versions(key, newest).contains(&request.version()))
}

/// `ApiVersions` is answered at any version, since it is how a client learns of the others.
pub fn check_version(request: &Request) -> Result<()> {
    let (key, version) = (request.key, request.version());
    ensure!(
        key == ApiKey::ApiVersions || is_understood(request),
        "version {version} of {key:?} is not supported"
    );
    Ok(())
}

/// The name that a client gives itself in `ApiVersions`.
pub fn software_named_in(request: &Request) -> Option<String> {
    let asked: ApiVersionsRequest = is_understood(request).then(|| request.decode())?.ok()?;
    Some(asked.client_software_name.to_string())
}

pub fn list_versions(request: &Request) -> Result<Bytes> {
    // This request is only ever refused. Other clients say so if it is not listed, but librdkafka would wait in silence.
    let is_librdkafka =
        software_named_in(request).is_some_and(|name| Software::named(&name) == Software::Librdkafka);
    let listed = NEWEST.iter().filter(|(key, _)| is_librdkafka || *key != ApiKey::ConsumerGroupHeartbeat);
    let describe = |&(key, newest): &(ApiKey, i16)| {
        // librdkafka compresses only if version 0 of Produce is listed, so Kafka lists it too (KAFKA-18659).
        let oldest = if key == ApiKey::Produce { 0 } else { *versions(key, newest).start() };
        ApiVersion::default().with_api_key(key as i16).with_min_version(oldest).with_max_version(newest)
    };
    let list = ApiVersionsResponse::default().with_api_keys(listed.map(describe).collect());
    if is_understood(request) {
        request.answer(&list)
    } else {
        request.answer_at(0, &list.with_error_code(ResponseError::UnsupportedVersion.code()))
    }
}
