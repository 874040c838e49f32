//! Moving a group to this region, by [the rule](sennit::machine::Claim) that native groups follow.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use sennit::machine::{Home, LEASE_WAIT};
use sennit::{Bookmark, Client, GroupError, TopicError};

use super::log::{Log, now_ms};
use super::stored::Stored;
use super::{TOPIC, shard_of};

/// A move takes four steps, and two more for each rival.
const MAX_STEPS: usize = 16;
/// How long a region that has asked for a group has for a member to join, before another may ask.
const GRACE_MS: u64 = 15_000;

#[derive(Clone, Copy, PartialEq)]
pub enum Mover {
    /// A client gets the group only if its home is in reach and has left it idle, or is retired.
    Client,
    /// An operator does not wait for it to be idle.
    Operator,
    /// Nor for its home to be in reach.
    OperatorByForce,
}

/// Makes the client's region the home of a Kafka group, as [`Client::move_group`] does for a native one. The token must
/// grant reading and appending to `_kafka.groups`.
pub async fn move_group(client: &Client, name: &str, by_force: bool) -> Result<()> {
    match client.topic(TOPIC).await {
        Err(TopicError::Unknown(_)) => bail!(GroupError::Unknown(name.into())),
        found => found?,
    };
    let mover = if by_force { Mover::OperatorByForce } else { Mover::Operator };
    move_here(&Log::visit(client, shard_of(name)).await?, name, mover).await
}

pub async fn move_here(log: &Log, name: &str, mover: Mover) -> Result<()> {
    let (client, here) = (log.client(), log.client().origin());
    let home = Home::Region(here);
    let mut heard = None;
    for _ in 0..MAX_STEPS {
        let read = log.renew().await?;
        let mut group =
            log.read(name, Stored::without_commits).ok_or_else(|| GroupError::Unknown(name.into()))?;
        let claim = group.claim;
        if claim.lets_work(here) {
            return Ok(());
        }
        if let (Mover::Client, Some(other)) = (mover, claim.other_home(here)) {
            let region = client.region_name(other);
            ensure!(group.activity.busy_until_ms <= now_ms(), "it works in {region}");
            if claim.is_reserved() && client.hear_from(&[other], None, Duration::ZERO).await.is_err() {
                bail!("an operator has moved it to {region}");
            }
        }
        group.claim = match mover {
            Mover::OperatorByForce => claim.forced(home),
            _ if heard != Some(claim) && claim.is_proposed() && claim.home == home => {
                client.hear_from_regions_in_reach(log.mark().await?).await?;
                heard = Some(claim);
                continue;
            }
            _ if heard != Some(claim) => {
                // Silence may be a split, and a request that could not be settled would stop the home when that heals.
                let request = if claim.home == home { claim } else { claim.request(here) };
                if request == claim {
                    log.hear_from(&request.awaited(), LEASE_WAIT).await?;
                }
                log.hear_from(&request.awaited(), Duration::ZERO).await?;
                heard = Some(claim);
                continue;
            }
            _ if claim.home != home => claim.request(here),
            Mover::Client => claim.settled(),
            Mover::Operator => claim.reserved(),
        };
        log_claim(log, &read, name, group).await?;
    }
    Err(GroupError::TimedOut.into())
}

pub async fn log_claim(log: &Log, read: &Bookmark, name: &str, mut group: Stored) -> Result<()> {
    group.activity.version = log.next_version(group.claim.term);
    group.activity.busy_until_ms = now_ms() + GRACE_MS;
    log.write(read, name, &group).await
}
