//! Whether a move may lower a group's offsets, which takes an operator's word. See BUG-5305.
//!
//! A commit shows that for its own partition. Streams also keeps offsets of its changelogs, on which it commits nothing, so
//! for it any numbering that may be higher in the commit's region counts.

use kafka_protocol::ResponseError;
use sennit::Origin;
use sennit_wire::{MAX_ORIGINS, OFFSET_STEP};

use super::log::Log;
use super::resumption::last_commit;
use super::state::State;
use super::stored::{Hazard, Record, Stored, Version};
use super::{shard_of, streams};
use crate::failure::Failure;
use crate::source::Source;

/// A numbering that is higher than another is so by at least twice this.
const HALF_REGION_SPAN: u64 = OFFSET_STEP / MAX_ORIGINS as u64 / 2;

/// What one group's commits are judged by, in this region.
#[derive(Clone, Copy)]
pub struct Falls {
    is_accepted: bool,
    /// A bit for each region in which it has been a Streams program, and whose changelogs may have higher offsets.
    higher_changelogs: u16,
    /// Its newest commit here, if it came under a release that [left no mark](mark_of_a_move). The offsets of the commits
    /// before that have fallen already (BUG-5880).
    fell_before: Option<Version>,
}

impl Falls {
    pub fn of(log: &Log, name: &str) -> Self {
        let restored = log.client().rollbacks_of(shard_of(name)).restore;
        Self::judged(&log.state(), name, log.client().origin(), restored)
    }

    /// `restored` is the [mark](sennit::Client::overrule_mark) of a region that has never been overruled.
    fn judged(state: &State, name: &str, here: Origin, restored: u64) -> Self {
        let group = state.group(name);
        let versions = || group.iter().flat_map(|it| it.commits.values()).map(|(version, _)| *version);
        let is_accepted = state.accepts(name, Hazard::LowerOffsets);
        if is_accepted || versions().all(|it| it.origin == here) {
            return Self { is_accepted, higher_changelogs: 0, fell_before: None };
        }
        let higher = state.pasts(name).into_iter().filter(|(origin, past)| {
            past.protocol == streams::PROTOCOL
                && *origin != here
                && (*origin > here || past.overrule_mark > restored)
        });
        let came_unmarked =
            group.filter(|it| it.claim.lets_work(here) && !state.is_marked(name, Hazard::LowerOffsets));
        Self {
            is_accepted,
            higher_changelogs: higher.fold(0, |bits, (origin, _)| bits | bit(origin)),
            fell_before: came_unmarked.and_then(|group| newest_commit_in(group, here)),
        }
    }

    /// For a commit of this version. `is_higher` says that its own offset is of a higher numbering.
    pub fn refuses(self, version: Version, is_higher: bool) -> bool {
        let may_fall = is_higher || self.higher_changelogs & bit(version.origin) != 0;
        may_fall && !self.is_accepted && self.fell_before.is_none_or(|newest| newest < version)
    }
}

fn bit(origin: Origin) -> u16 {
    1_u16.checked_shl(origin.0.into()).unwrap_or(0)
}

fn newest_commit_in(group: &Stored, region: Origin) -> Option<Version> {
    let versions = group.committed_partitions().map(|partition| group.commits[partition].0);
    versions.filter(|it| it.origin == region).max()
}

/// What a region logs before it takes or creates a group, unless that has a mark. It refuses, and any operator's word outranks it.
pub fn mark_of_a_move(state: &State, name: &str) -> Option<Record> {
    let hazard = Hazard::LowerOffsets;
    (!state.is_marked(name, hazard)).then(|| hazard.record(name.into(), Version::default(), false))
}

/// For a joiner that would take an idle group, and then be refused its offsets. As a member it would keep the group from the
/// region where it can work.
pub async fn refusal_of_takeover(log: &Log, name: &str) -> Result<Option<Failure>, ResponseError> {
    let (client, here) = (log.client(), log.client().origin());
    let partitions = log.read(name, |group| {
        let is_free = !group.claim.lets_work(here) && !group.activity.is_busy() && !group.claim.is_reserved();
        Vec::from_iter(group.committed_partitions().filter(|_| is_free).cloned())
    });
    let falls = Falls::of(log, name);
    for partition in partitions.iter().flatten().filter(|_| !falls.is_accepted) {
        let last = last_commit(client, log, name, partition).await?;
        let Some((version, commit)) = last.filter(|(it, commit)| it.origin != here && !commit.is_negative())
        else {
            continue;
        };
        let source = Source::look_up(client, &partition.0, partition.1 as i32, 0).await;
        let first = source.map(|it| client.offset_numbering(&it.sets(), it.topics()).first_for_kafka);
        if falls.refuses(version, first.is_ok_and(|first| commit.offset >= first + HALF_REGION_SPAN)) {
            return Ok(Some(refusal_of_lower_offsets(name)));
        }
    }
    Ok(None)
}

pub fn refusal_of_lower_offsets(group: &str) -> Failure {
    let reason = format!(
        "the group {group} has lower offsets in this region, so a program that compares offsets would skip records or lose \
         its state; see docs/KAFKA_GROUPS.md, accept that with `sennit group lower-offsets {group} accept --kafka`, and \
         restart its consumers"
    );
    Failure::new(ResponseError::PolicyViolation, reason)
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use kafka_protocol::messages::JoinGroupRequest;
    use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
    use sennit::machine::Claim;

    use super::*;
    use crate::group::membership::{Joiner, Membership};
    use crate::group::stored::Commit;

    const EAST: Origin = Origin(0);
    const FAR: Origin = Origin(1);

    fn commit(state: &mut State, region: Origin, partition: u32) -> Version {
        let term = state.group("billing").map_or(0, |it| it.claim.term + 1);
        let (mut change, version) =
            (Stored::new(Claim::first(region).in_term(term)), state.next_version(term, region));
        change.commits.insert(("orders".into(), partition), (version, Commit::default()));
        state.apply(Record::Group("billing".into(), change.into()));
        version
    }

    fn join(state: &mut State, region: Origin, protocol: &'static str, overrule_mark: u64) {
        let request = JoinGroupRequest::default()
            .with_session_timeout_ms(9000)
            .with_protocol_type("consumer".into())
            .with_protocols(vec![JoinGroupRequestProtocol::default().with_name(protocol.into())]);
        let (client_id, host, initial_delay) = Default::default();
        let joiner = Joiner { client_id, host, new_id: "a".into(), can_be_offered_id: false, initial_delay };
        let mut members = Membership::default();
        members.note_overrules(overrule_mark, Instant::now());
        members.join(&request, joiner, Instant::now()).unwrap();
        for part in members.roster().split((region, state.next_version(0, region).count), 1000) {
            state.apply(Record::Roster("billing".into(), part));
        }
    }

    /// BUG-5880.
    #[test]
    fn only_a_group_that_came_unmarked_and_has_committed_here_is_spared() {
        let state = &mut State::default();
        let quiet = commit(state, FAR, 1);
        let refuses = |state: &State| Falls::judged(state, "billing", EAST, 0).refuses(quiet, true);
        assert!(refuses(state));
        commit(state, EAST, 0);
        assert!(!refuses(state));
        state.apply(mark_of_a_move(state, "billing").unwrap());
        assert!(refuses(state));
    }

    /// BUG-6100. The commit's own offset does not fall.
    #[test]
    fn streams_is_refused_wherever_its_changelogs_may_have_had_higher_offsets() {
        for (from, to, protocol, overrule_mark, is_refused) in [
            (EAST, FAR, "stream", 64, false),
            (EAST, FAR, "stream", 65, true),
            (EAST, FAR, "range", 65, false),
            (FAR, EAST, "stream", 64, true),
            (FAR, EAST, "range", 64, false),
        ] {
            let state = &mut State::default();
            join(state, from, protocol, overrule_mark);
            let version = commit(state, from, 0);
            assert_eq!(Falls::judged(state, "billing", to, 64).refuses(version, false), is_refused);
        }
    }
}
