//! The requests of Kafka's admin clients and tools, but for those about groups.

mod configs;
mod settings;
mod topics;

use anyhow::{Result, bail};
use bytes::Bytes;
use kafka_protocol::messages::ApiKey;

use crate::broker::Caller;
use crate::frame::Request;

pub async fn answer(caller: &Caller, request: &Request) -> Result<Bytes> {
    let (client, options) = (&caller.client().await?, &caller.broker.options);
    match request.key {
        ApiKey::CreateTopics => request.answer(&topics::create(caller, client, request.decode()?).await),
        ApiKey::DeleteRecords => {
            request.answer(&topics::delete_records(caller, client, request.decode()?).await)
        }
        ApiKey::DeleteTopics => request.answer(&topics::delete(caller, client, request.decode()?).await),
        ApiKey::CreatePartitions => {
            request.answer(&topics::create_partitions(caller, client, request.decode()?).await)
        }
        ApiKey::DescribeConfigs => {
            request.answer(&configs::describe(client, options, request.decode()?).await)
        }
        ApiKey::IncrementalAlterConfigs => {
            request.answer(&configs::alter(caller, client, request.decode()?).await)
        }
        key => bail!("a {key:?} request is out of place"),
    }
}
