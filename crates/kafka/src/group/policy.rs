//! When a consumer is refused its place, and how an operator lets it go on. See journal/605.
//!
//! **Unless an operator has said otherwise, OffsetFetch gives no answer that would repeat records which the group committed
//! in another region, or skip any, or [fall to a lower numbering](super::falls), or that takes a lost commit for none.**
//! A fetch names no group, so this is the last chance to stop
//! the consumer. The error is the partition's, and is one on which no client resets its offset.

use anyhow::Result;
use futures::future::try_join_all;
use kafka_protocol::ResponseError;
use sennit::kafka_groups::CONSOLE_PREFIX;
use sennit::{AppendError, Client, ReadError, Shard, TopicError};

use super::coordinators::prepare_topic;
use super::filter::{group_named_by, is_streams_consumer};
use super::log::Log;
use super::resumption::{Flaw, Resumption};
use super::stored::{Hazard, Record};
use super::streams::is_seized;
use super::{SHARDS, TOPIC, check_name, shard_numbered, shard_of};
use crate::failure::Failure;

/// For an operator's change that coordinators keep overtaking.
const MAX_ATTEMPTS: usize = 8;

/// What one consumer may be told.
#[derive(Clone, Copy)]
pub struct Policy<'a> {
    group: &'a str,
    /// Its fetches leave out what the group has committed.
    pub is_filtered: bool,
    accepts_repeats: bool,
    may_have_lost_commits: bool,
}

impl<'a> Policy<'a> {
    pub fn of(log: &Log, group: &'a str, client_id: Option<&str>) -> Self {
        let (here, state) = (log.client().origin(), log.state());
        let stored = state.group(group);
        let was_forced = stored.is_some_and(|it| it.claim.lets_work(here) && is_seized(it.claim.term));
        let accepts_repeats = was_forced || state.accepts(group, Hazard::Repeats);
        let client_id = client_id.unwrap_or_default();
        Self {
            group,
            // Streams may load a table from its own topic, and only as far as the commit. The table would lack what the
            // filter leaves out, so its admin client is refused that commit, until the group accepts repeats (BUG-5307).
            is_filtered: group_named_by(client_id) == Some(group)
                && !(accepts_repeats && is_streams_consumer(client_id)),
            accepts_repeats,
            may_have_lost_commits: state.losses().may_affect(stored) && !group.starts_with(CONSOLE_PREFIX),
        }
    }

    /// Whether it would be refused an offset that has [known repeats](Flaw::Repeats).
    pub fn minds_repeats(self) -> bool {
        !self.accepts_repeats && !self.is_filtered
    }

    pub fn refusal_of(self, resumption: &Resumption) -> Option<Failure> {
        let group = self.group;
        let (what, remedy) = match resumption.flaw? {
            Flaw::Skips => {
                let reason = format!(
                    "the group {group} would skip records that lie before the partition's first offset in this region; move it \
                     to a region that has them, or set its offsets with `kafka-consumer-groups --reset-offsets`; then restart \
                     its consumers"
                );
                return Some(Failure::new(ResponseError::PolicyViolation, reason));
            }
            _ if self.accepts_repeats => return None,
            Flaw::Repeats(_) if self.is_filtered => return None,
            Flaw::Repeats(count) => {
                (count.to_string(), format!("set client.id=_group.{group} to leave them out"))
            }
            Flaw::Pending => {
                let reason = format!(
                    "the group {group} waits for the region of its last commit to find that commit's place; to have it try \
                     again, describe the group there, or accept repeats with `sennit group move {group} --kafka --force`"
                );
                return Some(Failure::new(super::offsets::ASK_AGAIN, reason));
            }
            Flaw::UnknownRepeats => {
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
                "the group {} may have had a commit among lost records, or one that an overrule or a restore undid; set \
                 its offsets with `kafka-consumer-groups --reset-offsets`, or delete it, or let every group follow its \
                 auto.offset.reset with `sennit group forget-loss --kafka`; then restart its consumers",
                self.group
            );
            Failure::new(ResponseError::PolicyViolation, reason)
        })
    }
}

/// Says whether a Kafka group may meet a hazard when it moves. The mark belongs to the name, so it can
/// precede the group, and outlasts its deletion. The token must grant reading and appending to `_kafka.groups`.
pub async fn set_accepts(client: &Client, name: &str, hazard: Hazard, are_accepted: bool) -> Result<()> {
    check_name(name)?;
    prepare_topic(client).await?;
    let mark = |log: &Log| Some(hazard.record(name.into(), log.next_version(0), are_accepted));
    amend(client, shard_of(name), mark).await.map(drop)
}

/// What [`set_accepts`] last said, as far as this region has heard.
pub async fn accepts(client: &Client, name: &str, hazard: Hazard) -> Result<bool> {
    match client.topic(TOPIC).await {
        Err(TopicError::Unknown(_)) => return Ok(false),
        found => found?,
    };
    Ok(Log::visit(client, shard_of(name)).await?.state().accepts(name, hazard))
}

/// Lets every Kafka group follow its `auto.offset.reset` where it has no commit, though the losses so far may have taken one.
/// Returns whether there was such a loss. The token must grant reading and appending to `_kafka.groups`.
pub async fn forget_losses(client: &Client) -> Result<bool> {
    match client.topic(TOPIC).await {
        Err(TopicError::Unknown(_)) if client.overrule_mark() == 0 => return Ok(false),
        // A rollback may have taken the topic too.
        Err(TopicError::Unknown(_)) => prepare_topic(client).await?,
        found => _ = found?,
    }
    let forget = |log: &Log| {
        let losses = log.state().losses().clone();
        losses.may_affect(None).then(|| Record::Losses(losses.forgotten()))
    };
    let outcomes = try_join_all((0..SHARDS).map(|number| amend(client, shard_numbered(number), forget)));
    Ok(outcomes.await?.contains(&true))
}

/// Logs the record that `decide` gives for the shard's state, and returns whether it gave one. It begins again if a
/// coordinator takes the shard or trims it meanwhile, as each does just after a loss.
async fn amend(client: &Client, shard: Shard, decide: impl Fn(&Log) -> Option<Record>) -> Result<bool> {
    let attempt = async || {
        let log = Log::visit(client, shard).await?;
        let Some(record) = decide(&log) else { return Ok(false) };
        log.append_leased(&log.renew().await?, vec![record]).await.map(|()| true)
    };
    let is_overtaken = |error: &anyhow::Error| {
        matches!(error.downcast_ref(), Some(ReadError::Trimmed { .. }))
            || error.downcast_ref().is_some_and(AppendError::is_definite)
    };
    for _ in 1..MAX_ATTEMPTS {
        match attempt().await {
            Err(error) if is_overtaken(&error) => {}
            outcome => return outcome,
        }
    }
    attempt().await
}
