//! DescribeConfigs and IncrementalAlterConfigs.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::ResponseError;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::describe_configs_response::{
    DescribeConfigsResourceResult, DescribeConfigsResult,
};
use kafka_protocol::messages::incremental_alter_configs_request::{AlterConfigsResource, AlterableConfig};
use kafka_protocol::messages::incremental_alter_configs_response::AlterConfigsResourceResponse;
use kafka_protocol::messages::{
    DescribeConfigsRequest, DescribeConfigsResponse, IncrementalAlterConfigsRequest,
    IncrementalAlterConfigsResponse,
};
use sennit::{BadTopic, Client, Refusal, Topic, TopicError, TopicId};
use sennit_wire::{MAX_CONFIGS_BYTES, TopicChange, validate_configs};

use super::settings;
use crate::Options;
use crate::broker::Caller;
use crate::failure::Failure;

const TOPIC_RESOURCE: i8 = 2;
const BROKER_RESOURCE: i8 = 4;

const TOPIC_SOURCE: i8 = 1;
const DEFAULT_SOURCE: i8 = 5;

const SET: i8 = 0;
const DELETE: i8 = 1;
const APPEND: i8 = 2;
const SUBTRACT: i8 = 3;

pub async fn describe(
    client: &Client,
    options: &Options,
    request: DescribeConfigsRequest,
) -> DescribeConfigsResponse {
    let mut results = Vec::new();
    for resource in request.resources {
        let result = DescribeConfigsResult::default()
            .with_resource_type(resource.resource_type)
            .with_resource_name(resource.resource_name.clone());
        results.push(match describe_one(client, options, resource).await {
            Ok(configs) => result.with_configs(configs),
            Err(failure) => result.with_error_code(failure.code()).with_error_message(failure.message()),
        });
    }
    DescribeConfigsResponse::default().with_results(results)
}

async fn describe_one(
    client: &Client,
    options: &Options,
    resource: DescribeConfigsResource,
) -> Result<Vec<DescribeConfigsResourceResult>, Failure> {
    let mut configs = BTreeMap::<String, (String, i8)>::new();
    match resource.resource_type {
        TOPIC_RESOURCE => {
            let own = settings::of(&client.describe_topic(&resource.resource_name).await?);
            configs.extend(
                settings::defaults().map(|(name, value)| (name.into(), (value.into(), DEFAULT_SOURCE))),
            );
            configs.insert("min.insync.replicas".into(), (options.min_replicas.to_string(), DEFAULT_SOURCE));
            configs.extend(own.into_iter().map(|(name, value)| (name, (value, TOPIC_SOURCE))));
        }
        BROKER_RESOURCE => configs.extend([
            ("default.replication.factor".into(), (options.replicas.to_string(), DEFAULT_SOURCE)),
            ("message.max.bytes".into(), (client.max_entry_bytes().to_string(), DEFAULT_SOURCE)),
        ]),
        _ => return Err(Failure::new(ResponseError::InvalidRequest, "only topics and brokers have configs")),
    }
    if let Some(wanted) = resource.configuration_keys.filter(|wanted| !wanted.is_empty()) {
        configs.retain(|name, _| wanted.iter().any(|it| it.as_str() == name));
    }
    let describe = |(name, (value, source)): (String, (String, i8))| {
        DescribeConfigsResourceResult::default()
            .with_name(name.into())
            .with_value(Some(value.into()))
            .with_config_source(source)
    };
    Ok(configs.into_iter().map(describe).collect())
}

pub async fn alter(
    caller: &Caller,
    client: &Client,
    request: IncrementalAlterConfigsRequest,
) -> IncrementalAlterConfigsResponse {
    let mut responses = Vec::new();
    for resource in request.resources {
        let failure = alter_one(caller, client, &resource, request.validate_only).await.err();
        responses.push(
            AlterConfigsResourceResponse::default()
                .with_resource_type(resource.resource_type)
                .with_resource_name(resource.resource_name)
                .with_error_code(failure.as_ref().map_or(0, Failure::code))
                .with_error_message(failure.and_then(|failure| failure.message())),
        );
    }
    IncrementalAlterConfigsResponse::default().with_responses(responses)
}

async fn alter_one(
    caller: &Caller,
    client: &Client,
    resource: &AlterConfigsResource,
    is_dry_run: bool,
) -> Result<(), Failure> {
    if resource.resource_type != TOPIC_RESOURCE {
        return Err(Failure::new(
            ResponseError::InvalidRequest,
            "only a topic's configs can be changed this way",
        ));
    }
    let (name, grants) = (&resource.resource_name, &caller.credentials.authorization.grants);
    if !grants.trimmable().contains_topic(TopicId::of(name).map_err(TopicError::Bad)?) {
        return Err(TopicError::Refused(Refusal::Forbidden).into());
    }
    // A request may remove every config that a topic has, and set as many.
    let bytes = |it: &AlterableConfig| it.name.len() + it.value.as_deref().map_or(0, str::len) + 4;
    if resource.configs.iter().map(bytes).sum::<usize>() > 2 * MAX_CONFIGS_BYTES {
        return Err(TopicError::Bad(BadTopic::ConfigsTooLarge).into());
    }
    loop {
        let topic = client.describe_topic(name).await?;
        let change = work_out(&topic, &resource.configs, &caller.broker.options)?;
        caller.presence.check()?;
        if is_dry_run || client.change_found_topic(&topic, change).await? {
            return Ok(());
        }
    }
}

fn work_out(topic: &Topic, asked: &[AlterableConfig], options: &Options) -> Result<TopicChange, Failure> {
    let (mut configs, mut changes) = (settings::of(topic), BTreeMap::new());
    for change in asked {
        let name = change.name.to_string();
        let default = settings::defaults().find(|(it, _)| *it == name).map(|(_, value)| value);
        let value = changed(configs.get(&name).map(String::as_str).or(default), change)?;
        if let Some(value) = &value {
            settings::check(&name, value, options)?;
            configs.insert(name.clone(), value.clone());
        } else {
            configs.remove(&name);
        }
        changes.insert(name, value);
    }
    validate_configs(&configs).map_err(TopicError::Bad)?;
    if !settings::OF_RETENTION.iter().any(|name| changes.contains_key(*name)) {
        return Ok(TopicChange { retain: None, configs: changes });
    }
    // A retention that was set natively shows as configs. They are stored, so that it outlasts a spell of compaction.
    for name in settings::OF_RETENTION {
        if configs.get(name) != topic.configs().get(name) {
            changes.insert(name.into(), configs.get(name).cloned());
        }
    }
    Ok(TopicChange { retain: Some(settings::retention(&configs)), configs: changes })
}

fn changed(old: Option<&str>, change: &AlterableConfig) -> Result<Option<String>, Failure> {
    let mut items: Vec<_> = old.into_iter().flat_map(|list| list.split(',')).map(str::trim).collect();
    match (change.config_operation, change.value.as_deref()) {
        (DELETE, _) => Ok(None),
        (SET, Some(value)) => Ok(Some(value.into())),
        (operation @ (APPEND | SUBTRACT), Some(value)) => {
            let given = value.split(',').map(str::trim);
            let distinct = BTreeSet::from_iter(given.clone());
            items.retain(|item| !distinct.contains(item));
            if operation == APPEND {
                items.extend(given);
            }
            Ok(Some(items.join(",")))
        }
        _ => {
            Err(Failure::new(ResponseError::InvalidRequest, "a change needs a known operation, and a value"))
        }
    }
}
