//! DescribeConfigs, which gives the values that are in force, and ListConfigResources.

use std::collections::HashSet;

use anyhow::Result;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::describe_configs_response::{
    DescribeConfigsResourceResult, DescribeConfigsResult,
};
use kafka_protocol::messages::list_config_resources_response::ConfigResource;
use kafka_protocol::messages::{
    DescribeConfigsRequest, DescribeConfigsResponse, ListConfigResourcesRequest, ListConfigResourcesResponse,
};
use sennit::{Client, Configs};

use super::{BROKER_RESOURCE, TOPIC_RESOURCE};
use crate::broker::Caller;
use crate::failure::Failure;
use crate::frame::Request;
use crate::listing;
use crate::topic_configs::{self, Kind, Region};

/// Where a value comes from.
const TOPIC_SOURCE: i8 = 1;
const BROKERS_FILE_SOURCE: i8 = 4;
const DEFAULT_SOURCE: i8 = 5;

pub async fn describe(
    caller: &Caller,
    client: &Client,
    region: &Region,
    request: DescribeConfigsRequest,
) -> DescribeConfigsResponse {
    let mut results = Vec::new();
    for resource in request.resources {
        let result = DescribeConfigsResult::default()
            .with_resource_type(resource.resource_type)
            .with_resource_name(resource.resource_name.clone());
        results.push(match describe_one(caller, client, region, resource).await {
            Ok(configs) => result.with_configs(configs),
            Err(failure) => result.with_error_code(failure.code()).with_error_message(failure.message()),
        });
    }
    DescribeConfigsResponse::default().with_results(results)
}

async fn describe_one(
    caller: &Caller,
    client: &Client,
    region: &Region,
    resource: DescribeConfigsResource,
) -> Result<Vec<DescribeConfigsResourceResult>, Failure> {
    let mut configs = match resource.resource_type {
        TOPIC_RESOURCE => {
            of_topic(topic_configs::of(&client.describe_topic(&resource.resource_name).await?), region)
        }
        // No name stands for what has been set for all brokers through Kafka's protocol.
        BROKER_RESOURCE if resource.resource_name.is_empty() => Vec::new(),
        BROKER_RESOURCE => of_broker(caller, region),
        _ => return Err(Failure::new(ResponseError::InvalidRequest, "only topics and brokers have configs")),
    };
    if let Some(wanted) = resource.configuration_keys.filter(|wanted| !wanted.is_empty()) {
        let wanted = HashSet::<_>::from_iter(wanted);
        configs.retain(|config| wanted.contains(&config.name));
    }
    Ok(configs)
}

pub fn of_topic(mut own: Configs, region: &Region) -> Vec<DescribeConfigsResourceResult> {
    let describe = |(name, default): (&'static str, String)| {
        let (value, source) = own.remove(name).map_or((default, DEFAULT_SOURCE), |it| (it, TOPIC_SOURCE));
        config(name, topic_configs::kind_of(name).unwrap_or(Kind::Text), value).with_config_source(source)
    };
    topic_configs::defaults(region).map(describe).collect()
}

fn of_broker(caller: &Caller, region: &Region) -> Vec<DescribeConfigsResourceResult> {
    let (host, options) = (&caller.broker.host, &caller.broker.options);
    let protocol = match (host.requires_tokens(), host.tls().is_some()) {
        (true, true) => "SASL_SSL",
        (true, false) => "SASL_PLAINTEXT",
        (false, true) => "SSL",
        (false, false) => "PLAINTEXT",
    };
    let address = host.me().kafka.as_deref().unwrap_or_default();
    let configs = [
        config("advertised.listeners", Kind::List, format!("{protocol}://{address}")),
        config("auto.create.topics.enable", Kind::Boolean, options.creates_topics),
        config("default.replication.factor", Kind::Int, options.replicas),
        config("delete.topic.enable", Kind::Boolean, true),
        config("log.cleanup.policy", Kind::List, "delete"),
        config("log.retention.ms", Kind::Long, region.retention_ms()),
        config("message.max.bytes", Kind::Int, region.max_batch_bytes()),
        config("min.insync.replicas", Kind::Int, region.min_replicas),
        config("num.partitions", Kind::Int, options.partitions),
    ];
    configs.map(|it| it.with_config_source(BROKERS_FILE_SOURCE).with_read_only(true)).into()
}

fn config(name: &'static str, kind: Kind, value: impl ToString) -> DescribeConfigsResourceResult {
    DescribeConfigsResourceResult::default()
        .with_name(name.into())
        .with_value(Some(value.to_string().into()))
        .with_config_type(kind as i8)
        .with_documentation(None)
}

pub async fn list(caller: &Caller, client: &Client, asked: &Request) -> Result<ListConfigResourcesResponse> {
    let (request, version) = (asked.decode::<ListConfigResourcesRequest>()?, asked.version());
    // Version 0 lists only subscriptions to clients' metrics.
    let is_wanted =
        |kind| version > 0 && (request.resource_types.is_empty() || request.resource_types.contains(&kind));
    let resource = |kind, name: String| {
        ConfigResource::default().with_resource_type(kind).with_resource_name(name.into())
    };
    let mut resources = Vec::new();
    if is_wanted(BROKER_RESOURCE) {
        let topology = client.topology();
        let brokers = topology.nodes().iter().filter(|node| node.kafka.is_some());
        resources.extend(brokers.map(|node| resource(BROKER_RESOURCE, node.id.0.to_string())));
    }
    if is_wanted(TOPIC_RESOURCE) {
        let topics = caller.broker.all_topics.get(client).await?;
        listing::reserve(caller, asked, topics.len()).await?;
        resources.extend(topics.iter().map(|topic| resource(TOPIC_RESOURCE, topic.name().into())));
    }
    Ok(ListConfigResourcesResponse::default().with_config_resources(resources))
}
