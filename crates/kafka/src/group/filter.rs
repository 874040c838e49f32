//! Spares a group that has moved the records that it consumed in another region.
//!
//! Regions order concurrent records differently, so some of those lie beyond the offset at which it resumes. A fetch
//! names no group. So a consumer asks for this by taking `_group.NAME` as its `client.id`. See journal/313.

use kafka_protocol::ResponseError;
use sennit::{Bookmark, Client};
use sennit_wire::GROUP_PREFIX;

use super::policy::Policy;
use super::resumption::{bookmark_unless_rewound, last_commit};
use super::stored::PartitionName;
use super::{Access, authorize, shard_of};
use crate::broker::Caller;
use crate::failure::Failure;

pub fn group_named_by(client_id: &str) -> Option<&str> {
    let name = client_id.strip_prefix(GROUP_PREFIX)?;
    // Streams extends its `client.id` for each consumer. Those that load state must get every record.
    match name.rsplit_once("-StreamThread-") {
        Some((group, rest)) => rest.strip_suffix("-consumer")?.parse::<u32>().ok().map(|_| group),
        None => {
            Some(name).filter(|it| !it.ends_with("-restore-consumer") && !it.ends_with("-global-consumer"))
        }
    }
}

pub fn is_streams_consumer(client_id: &str) -> bool {
    client_id.contains("-StreamThread-")
}

/// Streams asks for a commit through its admin client only to load a table as far as that.
pub fn is_streams_admin_of(client_id: &str, group: &str) -> bool {
    client_id.strip_suffix("-admin").and_then(group_named_by) == Some(group)
}

/// What a fetch from this offset leaves out. A consumer that has gone back before the group's commit gets everything.
pub async fn consumed_by(
    caller: &Caller,
    client: &Client,
    client_id: &str,
    partition: &PartitionName,
    offset: u64,
) -> Result<Option<Bookmark>, Failure> {
    let Some(group) = group_named_by(client_id) else { return Ok(None) };
    let forbidden = |error| Failure::new(ResponseError::TopicAuthorizationFailed, error);
    let unavailable = |error| Failure::new(ResponseError::NotLeaderOrFollower, error);
    authorize(caller, group, Access::Read).map_err(forbidden)?;
    let log = caller.broker.groups.visit(shard_of(group)).await.map_err(unavailable)?;
    let Some(log) = log.filter(|log| Policy::of(log, group, Some(client_id)).is_filtered) else {
        return Ok(None);
    };
    let last = last_commit(client, &log, group, partition).await.map_err(unavailable)?;
    bookmark_unless_rewound(client, partition, last, offset).await.map_err(unavailable)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_the_consumers_of_streams_only_the_main_one_names_its_group() {
        for (client_id, group) in [
            ("sums", None),
            ("_group.sums", Some("sums")),
            ("_group.sums-StreamThread-12-consumer", Some("sums")),
            ("_group.sums-StreamThread-1-restore-consumer", None),
            ("_group.sums-StateUpdater-1-restore-consumer", None),
            ("_group.sums-global-consumer", None),
        ] {
            assert_eq!(group_named_by(client_id), group);
        }
    }
}
