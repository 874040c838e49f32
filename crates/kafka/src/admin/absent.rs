//! Requests about ACLs, and about placing replicas and leaders, none of which an operator does here.
//!
//! Tools send these unasked, and some call a cluster offline if it does not know them.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::create_acls_response::AclCreationResult;
use kafka_protocol::messages::delete_acls_response::DeleteAclsFilterResult;
use kafka_protocol::messages::elect_leaders_response::{PartitionResult, ReplicaElectionResult};
use kafka_protocol::messages::*;
use sennit::Client;

use crate::failure::Failure;
use crate::source::Source;

pub fn placed_by_sennit() -> Failure {
    Failure::new(ResponseError::InvalidReplicaAssignment, "Sennit places replicas itself")
}

/// The code is that of a Kafka cluster with no authorizer.
fn no_acls() -> Failure {
    Failure::new(ResponseError::SecurityDisabled, "Sennit has tokens with grants, and no ACLs")
}

pub fn describe_acls(_: DescribeAclsRequest) -> DescribeAclsResponse {
    DescribeAclsResponse::default().with_error_code(no_acls().code()).with_error_message(no_acls().message())
}

pub fn create_acls(request: CreateAclsRequest) -> CreateAclsResponse {
    let refusal = AclCreationResult::default().with_error_code(no_acls().code());
    CreateAclsResponse::default()
        .with_results(vec![refusal.with_error_message(no_acls().message()); request.creations.len()])
}

pub fn delete_acls(request: DeleteAclsRequest) -> DeleteAclsResponse {
    let refusal = DeleteAclsFilterResult::default().with_error_code(no_acls().code());
    DeleteAclsResponse::default()
        .with_filter_results(vec![refusal.with_error_message(no_acls().message()); request.filters.len()])
}

pub fn list_reassignments(_: ListPartitionReassignmentsRequest) -> ListPartitionReassignmentsResponse {
    ListPartitionReassignmentsResponse::default().with_error_message(None)
}

pub fn reassign(_: AlterPartitionReassignmentsRequest) -> AlterPartitionReassignmentsResponse {
    AlterPartitionReassignmentsResponse::default()
        .with_error_code(placed_by_sennit().code())
        .with_error_message(placed_by_sennit().message())
}

/// Metadata lists each partition's leader first, and Kafka calls that replica the preferred one.
pub async fn elect_leaders(client: &Client, request: ElectLeadersRequest) -> ElectLeadersResponse {
    let mut topics = Vec::new();
    for asked in request.topic_partitions.into_iter().flatten() {
        let mut partitions = Vec::new();
        for index in asked.partitions {
            let failure = Source::find(client, &asked.topic, index).await.err();
            let code = failure.map_or(ResponseError::ElectionNotNeeded.code(), |it| it.code());
            partitions.push(
                PartitionResult::default()
                    .with_partition_id(index)
                    .with_error_code(code)
                    .with_error_message(None),
            );
        }
        topics
            .push(ReplicaElectionResult::default().with_topic(asked.topic).with_partition_result(partitions));
    }
    ElectLeadersResponse::default().with_replica_election_results(topics)
}
