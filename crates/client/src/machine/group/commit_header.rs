//! The value of a commit's header: `MEMBER@LOG GENERATION:START PLACE`.
//!
//! Before format 9 it had a slash for the colon. Before format 7 it had neither that nor a start.

use sennit_wire::{Bookmark, Shard};

use super::log::MemberId;
use super::places::StartId;
use crate::machine::MAX_STORED_PLACES;

/// Says that on the shards of `place`, the group has had every entry from `start` to there.
pub struct Commit {
    pub member: MemberId,
    pub generation: u64,
    pub start: Option<StartId>,
    /// Whether its member gave atomic entries [their keys' shards](super::places::key_shards) as homes, as all do from format 9.
    pub heeds_keys: bool,
    pub place: Bookmark,
}

impl Commit {
    pub fn format(&self, log: Shard) -> String {
        let Self { member, generation, start, heeds_keys, place } = self;
        let separator = if *heeds_keys { ':' } else { '/' };
        let start = start.map_or(String::new(), |start| format!("{separator}{:x}", start.0));
        format!("{member}@{:x} {generation}{start} {place}", log.0)
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (member, rest) = text.split_once(' ')?;
        let member = member.split_once('@').map_or(member, |(member, _)| member);
        let (generation, place) = rest.split_once(' ')?;
        let heeds_keys = generation.contains(':');
        let (generation, start) = match generation.split_once([':', '/']) {
            Some((generation, start)) => (generation, Some(StartId(u32::from_str_radix(start, 16).ok()?))),
            None => (generation, None),
        };
        Some(Self {
            member: MemberId(u64::from_str_radix(member, 16).ok()?),
            generation: generation.parse().ok()?,
            start,
            heeds_keys,
            place: Bookmark::parse_up_to(place, MAX_STORED_PLACES)?,
        })
    }
}
