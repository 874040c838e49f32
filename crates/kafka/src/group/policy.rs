//! When a consumer is refused its place, and how an operator lets it go on. See journal/605.
//!
//! **Unless an operator has said otherwise, OffsetFetch gives no answer that would repeat records which the group committed
//! in another region, or that takes a lost commit for none.** A fetch names no group, so this is the last chance to stop
//! the consumer. The error is the partition's, and is one on which no client resets its offset.

use anyhow::Result;
use futures::future::try_join_all;
use kafka_protocol::ResponseError;
use sennit::{Client, TopicError};

use super::coordinators::prepare_topic;
use super::filter::group_named_by;
use super::log::Log;
use super::stored::Record;
use super::streams::is_seized;
use super::{SHARDS, TOPIC, check_name, shard_numbered, shard_of};
use crate::failure::Failure;

/// The records that a group has committed, and that lie beyond the offset at which it would resume.
#[derive(Clone, Copy)]
pub enum Repeats {
    /// So many, since the regions order the partition differently.
    Known(u64),
    /// The commit has no bookmark, so nothing says which they are.
    Unknown,
}

/// What one consumer may be told.
#[derive(Clone, Copy)]
pub struct Policy<'a> {
    group: &'a str,
    /// Its fetches leave out what the group has committed.
    is_filtered: bool,
    accepts_repeats: bool,
    may_have_lost_commits: bool,
}

impl<'a> Policy<'a> {
    pub fn of(log: &Log, group: &'a str, client_id: Option<&str>) -> Self {
        let (here, state) = (log.client().origin(), log.state());
        let stored = state.group(group);
        let was_forced = stored.is_some_and(|it| it.claim.lets_work(here) && is_seized(it.claim.term));
        Self {
            group,
            is_filtered: client_id.and_then(group_named_by) == Some(group),
            accepts_repeats: was_forced || state.accepts_repeats(group),
            may_have_lost_commits: state.losses().may_affect(stored),
        }
    }

    pub fn refusal_of(self, repeats: Repeats) -> Option<Failure> {
        let group = self.group;
        let (what, remedy) = match repeats {
            _ if self.accepts_repeats => return None,
            Repeats::Known(count) if count == 0 || self.is_filtered => return None,
            Repeats::Known(count) => {
                (count.to_string(), format!("set client.id=_group.{group} to leave them out"))
            }
            Repeats::Unknown => {
                ("its".into(), "set its offsets with `kafka-consumer-groups --reset-offsets`".into())
            }
        };
        let reason = format!(
            "the group {group} would get {what} committed records again in this region; {remedy}, or accept them once with \
             `sennit group move {group} --kafka --force`, or always with `sennit group repeats {group} accept --kafka`; \
             then restart its consumers"
        );
        Some(Failure::new(ResponseError::PolicyViolation, reason))
    }

    /// For a partition that has no commit. The consumer would follow its `auto.offset.reset`, which may skip records.
    pub fn refusal_without_commit(self) -> Option<Failure> {
        self.may_have_lost_commits.then(|| {
            let reason = format!(
                "the group {} may have had a commit among lost records; set its offsets with `kafka-consumer-groups \
                 --reset-offsets`, or delete it, or let every group follow its auto.offset.reset with \
                 `sennit group forget-loss --kafka`; then restart its consumers",
                self.group
            );
            Failure::new(ResponseError::PolicyViolation, reason)
        })
    }
}

/// Says whether a Kafka group may get committed records again when it moves. The mark belongs to the name, so it can
/// precede the group, and outlasts its deletion. The token must grant reading and appending to `_kafka.groups`.
pub async fn set_accepts_repeats(client: &Client, name: &str, are_accepted: bool) -> Result<()> {
    check_name(name)?;
    prepare_topic(client).await?;
    let log = Log::visit(client, shard_of(name)).await?;
    let read = log.renew().await?;
    let mark = Record::Repeats { name: name.into(), version: log.next_version(0), are_accepted };
    log.append_leased(&read, vec![mark]).await
}

/// What [`set_accepts_repeats`] last said, as far as this region has heard.
pub async fn accepts_repeats(client: &Client, name: &str) -> Result<bool> {
    match client.topic(TOPIC).await {
        Err(TopicError::Unknown(_)) => return Ok(false),
        found => found?,
    };
    Ok(Log::visit(client, shard_of(name)).await?.state().accepts_repeats(name))
}

/// Lets every Kafka group follow its `auto.offset.reset` where it has no commit, though the losses so far may have taken one.
/// Returns whether there was such a loss. The token must grant reading and appending to `_kafka.groups`.
pub async fn forget_losses(client: &Client) -> Result<bool> {
    match client.topic(TOPIC).await {
        Err(TopicError::Unknown(_)) => return Ok(false),
        found => found?,
    };
    let forget = async |number| {
        let log = Log::visit(client, shard_numbered(number)).await?;
        let losses = log.state().losses().clone();
        if !losses.may_affect(None) {
            return anyhow::Ok(false);
        }
        log.append_leased(&log.renew().await?, vec![Record::Losses(losses.forgotten())]).await?;
        Ok(true)
    };
    Ok(try_join_all((0..SHARDS).map(forget)).await?.contains(&true))
}
