//! IncrementalAlterConfigs, and the older AlterConfigs, which replaces all of a topic's configs.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::ResponseError;
use kafka_protocol::messages::incremental_alter_configs_request::{AlterConfigsResource, AlterableConfig};
use kafka_protocol::messages::incremental_alter_configs_response::AlterConfigsResourceResponse;
use kafka_protocol::messages::{
    AlterConfigsRequest, AlterConfigsResponse, IncrementalAlterConfigsRequest,
    IncrementalAlterConfigsResponse, alter_configs_request, alter_configs_response,
};
use sennit::{BadTopic, Client, Refusal, Topic, TopicError, TopicId};
use sennit_wire::{MAX_CONFIGS_BYTES, TopicChange, validate_configs};

use super::{Repeats, TOPIC_RESOURCE};
use crate::broker::Caller;
use crate::config_refresh::CONFIGS_LEASE;
use crate::failure::Failure;
use crate::topic_configs::{self, Kind, Region};

const SET: i8 = 0;
const DELETE: i8 = 1;
const APPEND: i8 = 2;
const SUBTRACT: i8 = 3;

/// What becomes of the configs that a request does not name.
#[derive(Clone, Copy, PartialEq)]
enum Others {
    Kept,
    Removed,
}

pub async fn alter(
    caller: &Caller,
    client: &Client,
    region: &Region,
    request: IncrementalAlterConfigsRequest,
) -> IncrementalAlterConfigsResponse {
    let responses = alter_all(caller, client, region, request, Others::Kept).await;
    IncrementalAlterConfigsResponse::default().with_responses(responses)
}

pub async fn replace(
    caller: &Caller,
    client: &Client,
    region: &Region,
    request: AlterConfigsRequest,
) -> AlterConfigsResponse {
    let setting = |it: alter_configs_request::AlterableConfig| {
        let operation = if it.value.is_some() { SET } else { DELETE };
        AlterableConfig::default().with_name(it.name).with_value(it.value).with_config_operation(operation)
    };
    let resources = request.resources.into_iter().map(|it| {
        AlterConfigsResource::default()
            .with_resource_type(it.resource_type)
            .with_resource_name(it.resource_name)
            .with_configs(it.configs.into_iter().map(setting).collect())
    });
    let request = IncrementalAlterConfigsRequest::default()
        .with_resources(resources.collect())
        .with_validate_only(request.validate_only);
    let responses = alter_all(caller, client, region, request, Others::Removed).await.into_iter().map(|it| {
        alter_configs_response::AlterConfigsResourceResponse::default()
            .with_resource_type(it.resource_type)
            .with_resource_name(it.resource_name)
            .with_error_code(it.error_code)
            .with_error_message(it.error_message)
    });
    AlterConfigsResponse::default().with_responses(responses.collect())
}

async fn alter_all(
    caller: &Caller,
    client: &Client,
    region: &Region,
    request: IncrementalAlterConfigsRequest,
    others: Others,
) -> Vec<AlterConfigsResourceResponse> {
    let identity = |it: &AlterConfigsResource| (it.resource_type, it.resource_name.clone());
    let (repeats, mut responses) = (Repeats::among(request.resources.iter().map(identity)), Vec::new());
    for resource in request.resources {
        let outcome = async {
            repeats.check(&identity(&resource))?;
            alter_one(caller, client, region, &resource, others, request.validate_only).await
        };
        let failure = outcome.await.err();
        responses.push(
            AlterConfigsResourceResponse::default()
                .with_resource_type(resource.resource_type)
                .with_resource_name(resource.resource_name)
                .with_error_code(failure.as_ref().map_or(0, Failure::code))
                .with_error_message(failure.and_then(|failure| failure.message())),
        );
    }
    // Until then a broker may judge batches by the old configs.
    if !request.validate_only && responses.iter().any(|it| it.error_code == 0) {
        tokio::time::sleep(CONFIGS_LEASE).await;
    }
    responses
}

async fn alter_one(
    caller: &Caller,
    client: &Client,
    region: &Region,
    resource: &AlterConfigsResource,
    others: Others,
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
        let change = work_out(&topic, &resource.configs, others, region)?;
        caller.presence.check()?;
        if is_dry_run || client.change_found_topic(&topic, change).await? {
            return Ok(());
        }
    }
}

fn work_out(
    topic: &Topic,
    asked: &[AlterableConfig],
    others: Others,
    region: &Region,
) -> Result<TopicChange, Failure> {
    let (mut configs, mut changes) = (topic_configs::of(topic), BTreeMap::new());
    if others == Others::Removed {
        let names = std::mem::take(&mut configs).into_keys().chain(topic.configs().keys().cloned());
        changes.extend(names.map(|name| (name, None)));
    }
    let repeats = Repeats::among(asked.iter().map(|it| &it.name));
    for change in asked {
        repeats.check(&&change.name)?;
        let name = change.name.to_string();
        let default = || topic_configs::defaults(region).find(|(it, _)| *it == name).map(|(_, value)| value);
        let value = changed(configs.get(&name).cloned().or_else(default).as_deref(), change)?;
        if let Some(value) = &value {
            topic_configs::check(&name, value, region)?;
            configs.insert(name.clone(), value.clone());
        } else {
            configs.remove(&name);
        }
        changes.insert(name, value);
    }
    validate_configs(&configs).map_err(TopicError::Bad)?;
    if !topic_configs::OF_RETENTION.iter().any(|name| changes.contains_key(*name)) {
        return Ok(TopicChange { retain: None, configs: changes });
    }
    // A retention that was set natively shows as configs. They are stored, so that it outlasts a spell of compaction.
    for name in topic_configs::OF_RETENTION {
        if configs.get(name) != topic.configs().get(name) {
            changes.insert(name.into(), configs.get(name).cloned());
        }
    }
    Ok(TopicChange { retain: Some(topic_configs::retention(&configs)), configs: changes })
}

fn changed(old: Option<&str>, change: &AlterableConfig) -> Result<Option<String>, Failure> {
    let mut items: Vec<_> = old.into_iter().flat_map(|list| list.split(',')).map(str::trim).collect();
    match (change.config_operation, change.value.as_deref()) {
        (DELETE, _) => Ok(None),
        (SET, Some(value)) => Ok(Some(value.into())),
        (APPEND | SUBTRACT, _) if topic_configs::kind_of(&change.name) != Some(Kind::List) => {
            Err(Failure::new(ResponseError::InvalidConfig, format!("{} is not a list", change.name)))
        }
        (operation @ (APPEND | SUBTRACT), Some(value)) => {
            let given = value.split(',').map(str::trim);
            let distinct = BTreeSet::from_iter(given.clone());
            items.retain(|item| !item.is_empty() && !distinct.contains(item));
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
