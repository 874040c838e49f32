use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;

use super::*;

const SESSION_S: u64 = 10;
const REBALANCE_S: u64 = 60;

struct Group {
    members: Membership,
    now: Instant,
}

fn who(id: &str) -> Identity<'_> {
    Identity { id, instance: None }
}

fn request(id: &str, protocols: &[&str]) -> JoinGroupRequest {
    let protocols = protocols.iter().map(|name| JoinGroupRequestProtocol::default().with_name(text(name)));
    JoinGroupRequest::default()
        .with_member_id(text(id))
        .with_session_timeout_ms(SESSION_S as i32 * 1000)
        .with_rebalance_timeout_ms(REBALANCE_S as i32 * 1000)
        .with_protocol_type("consumer".into())
        .with_protocols(protocols.collect())
}

fn joiner(id: &str) -> Joiner {
    Joiner {
        client_id: String::new(),
        host: format!("/{id}"),
        new_id: id.into(),
        can_be_offered_id: false,
        initial_delay: Duration::ZERO,
    }
}

impl Group {
    /// In generation 2, with the leader `a`, and `b`, whose instance is `host`. Each is assigned its own id.
    fn stable() -> Self {
        let mut group = Self::syncing();
        let mut follower = group.sync("b", 2);
        assert!(follower.try_recv().is_err());
        assert_eq!(group.sync("a", 2).try_recv().unwrap().assignment, "a");
        assert_eq!(follower.try_recv().unwrap().assignment, "b");
        group
    }

    fn syncing() -> Self {
        let mut group = Self { members: Membership::default(), now: Instant::now() };
        assert_eq!(group.add("a", None).try_recv().unwrap().generation_id, 1);
        let mut follower = group.add("b", Some("host"));
        assert!(follower.try_recv().is_err());
        assert_eq!(group.rejoin("a").try_recv().unwrap().members.len(), 2);
        assert!(follower.try_recv().unwrap().members.is_empty());
        group
    }

    fn add(&mut self, id: &str, instance: Option<&str>) -> Receiver<JoinGroupResponse> {
        let request = request("", &["range"]).with_group_instance_id(instance.map(text));
        self.members.join(&request, joiner(id), self.now).unwrap()
    }

    fn rejoin(&mut self, id: &str) -> Receiver<JoinGroupResponse> {
        self.members.join(&request(id, &["sticky", "range"]), joiner(""), self.now).unwrap()
    }

    fn sync(&mut self, id: &str, generation: i32) -> Receiver<SyncGroupResponse> {
        let assign = |id| {
            SyncGroupRequestAssignment::default().with_member_id(text(id)).with_assignment(Bytes::from(id))
        };
        let request = SyncGroupRequest::default().with_member_id(text(id)).with_generation_id(generation);
        self.members.sync(&request.with_assignments(["a", "b"].map(assign).into()), self.now).unwrap()
    }

    fn heartbeat(&mut self, id: &str, generation: i32) -> Result<(), ResponseError> {
        self.members.heartbeat(who(id), generation, self.now)
    }

    fn commit(&mut self, id: &str, generation: i32) -> Result<(), ResponseError> {
        self.members.admit_commit(who(id), generation, self.now)
    }

    fn fail_over(&mut self) {
        self.members =
            Membership::restore(self.members.roster().encoded, self.now, Handover::default()).unwrap();
    }

    fn wait(&mut self, seconds: u64) {
        self.now += Duration::from_secs(seconds);
        self.members.tick(self.now);
    }
}

#[test]
fn a_member_commits_until_the_next_generation_begins_and_nobody_else_does() {
    let mut group = Group::stable();
    assert_eq!(group.commit("", -1), Err(UnknownMemberId));
    group.add("c", None);
    assert_eq!((group.heartbeat("b", 2), group.commit("b", 2)), (Err(RebalanceInProgress), Ok(())));
    group.rejoin("b");
    assert_eq!(group.rejoin("a").try_recv().unwrap().protocol_name.as_deref(), Some("range"));
    assert_eq!(
        (group.commit("b", 2), group.commit("b", 3)),
        (Err(IllegalGeneration), Err(RebalanceInProgress))
    );
    ["a", "b", "c"].into_iter().for_each(|id| group.members.leave(who(id), group.now).unwrap());
    assert_eq!((group.commit("b", 3), group.commit("", -1)), (Err(UnknownMemberId), Ok(())));
}

#[test]
fn a_silent_member_is_dropped() {
    let mut group = Group::stable();
    group.wait(SESSION_S - 1);
    assert_eq!(group.heartbeat("b", 2), Ok(()));
    group.wait(1);
    assert_eq!(
        (group.heartbeat("a", 2), group.heartbeat("b", 2)),
        (Err(UnknownMemberId), Err(RebalanceInProgress))
    );
    assert_eq!(group.rejoin("b").try_recv().unwrap().leader.as_str(), "b");
}

#[test]
fn no_round_waits_for_ever_for_a_member_that_only_sends_heartbeats() {
    let dawdle = |group: &mut Group| {
        for _ in 0..REBALANCE_S {
            assert_ne!(group.heartbeat("a", 2), Err(UnknownMemberId));
            group.wait(1);
        }
    };
    let mut group = Group::stable();
    let mut joining = group.rejoin("b");
    dawdle(&mut group);
    assert_eq!(joining.try_recv().unwrap().members.len(), 1);

    let mut group = Group::syncing();
    let mut syncing = group.sync("b", 2);
    dawdle(&mut group);
    assert_eq!(syncing.try_recv().unwrap().error_code, RebalanceInProgress.code());
    group.wait(1);
    assert_eq!(group.rejoin("b").try_recv().unwrap().generation_id, 3);
}

#[test]
fn a_static_member_keeps_its_assignment_and_fences_its_last_process() {
    let mut group = Group::stable();
    assert_eq!(group.add("new", Some("host")).try_recv().unwrap().generation_id, 2);
    assert_eq!(group.sync("new", 2).try_recv().unwrap().assignment, "b");
    assert_eq!(group.heartbeat("a", 2), Ok(()));
    let old = Identity { id: "b", instance: Some("host") };
    assert_eq!(group.members.admit_commit(old, 2, group.now), Err(FencedInstanceId));
    assert_eq!(group.members.leave(Identity { id: "", ..old }, group.now), Ok(()));
    assert_eq!(group.heartbeat("new", 2), Err(UnknownMemberId));
}

#[test]
fn a_join_that_is_refused_or_only_offered_an_id_disturbs_nobody() {
    let mut group = Group::stable();
    for (bad, error) in [
        (request("", &["sticky"]), InconsistentGroupProtocol),
        (request("", &[]), InconsistentGroupProtocol),
        (request("", &["range"]).with_protocol_type("connect".into()), InconsistentGroupProtocol),
        (request("", &["range"]).with_session_timeout_ms(1), InvalidSessionTimeout),
        (request("stranger", &["range"]), UnknownMemberId),
    ] {
        assert_eq!(group.members.join(&bad, joiner("c"), group.now).err(), Some(error));
    }
    let offer = group.members.join(
        &request("", &["range"]),
        Joiner { can_be_offered_id: true, ..joiner("c") },
        group.now,
    );
    assert_eq!(offer.unwrap().try_recv().unwrap().error_code, MemberIdRequired.code());
    assert_eq!(group.heartbeat("a", 2), Ok(()));
    group.rejoin("c");
    assert_eq!(group.heartbeat("a", 2), Err(RebalanceInProgress));
}

#[test]
fn a_successor_goes_on_with_the_same_generation_and_waits_for_silent_members() {
    let mut group = Group::stable();
    group.fail_over();
    assert_eq!((group.heartbeat("b", 2), group.commit("", -1)), (Ok(()), Err(UnknownMemberId)));
    assert_eq!(group.sync("b", 2).try_recv().unwrap().assignment, "b");
    let mut joining = group.add("c", None);
    group.rejoin("b");
    group.wait(SESSION_S - 1);
    assert!(joining.try_recv().is_err());
    assert_eq!(group.commit("a", 2), Ok(()));
    group.wait(1);
    assert_eq!(joining.try_recv().unwrap().generation_id, 3);
    group.fail_over();
    assert_eq!(group.heartbeat("c", 3), Err(RebalanceInProgress));
}

#[test]
fn a_dismissed_member_stays_in_the_roster_until_it_is_told_or_its_session_ends() {
    let mut group = Group::stable();
    assert!(group.members.dismiss(group.now));
    group.fail_over();
    assert_eq!(group.heartbeat("a", 2), Err(UnknownMemberId));
    group.wait(SESSION_S - 1);
    assert_eq!(group.members.describe().members.len(), 1);
    assert_eq!(group.members.roster().longest_session.as_secs(), SESSION_S);
    group.wait(1);
    assert_eq!(group.members.roster().longest_session, Duration::ZERO);
}

#[test]
fn a_static_leader_that_restarts_leads_and_rebalances_only_for_other_topics_or_partitions() {
    let mut group = Group { members: Membership::default(), now: Instant::now() };
    let mut restart = |id: &'static str, topic: u8, partition: u8| {
        // What follows the topics changes with each restart.
        let subscription = [&[0, 1, 0, 0, 0, 1, 0, 1, topic], id.as_bytes()].concat();
        let assignment = [&subscription[..9], &[0, 0, 0, 1, 0, 0, 0, partition], id.as_bytes()].concat();
        let mut join = request("", &["range"]).with_group_instance_id(Some("host".into()));
        join.protocols[0].metadata = subscription.into();
        let joined = group.members.join(&join, joiner(id), group.now).unwrap().try_recv().unwrap();
        assert_eq!((joined.leader.as_str(), joined.members.len()), (id, 1));
        let given = SyncGroupRequestAssignment::default()
            .with_member_id(id.into())
            .with_assignment(assignment.into());
        let sync =
            SyncGroupRequest::default().with_member_id(id.into()).with_generation_id(joined.generation_id);
        (joined.generation_id, group.members.sync(&sync.with_assignments(vec![given]), group.now).err())
    };
    assert_eq!([restart("a", b'x', 0), restart("b", b'x', 0)], [(1, None); 2]);
    assert_eq!(restart("c", b'y', 0), (2, None));
    assert_eq!(restart("d", b'y', 1), (2, Some(RebalanceInProgress)));
}

#[test]
fn a_leader_that_assigns_to_a_restarted_members_old_id_causes_no_rebalance() {
    let mut group = Group::stable();
    group.add("new", Some("host"));
    assert_eq!(group.sync("a", 2).try_recv().unwrap().assignment, "a");
    assert_eq!(group.heartbeat("new", 2), Ok(()));
}

#[test]
fn a_static_member_that_misses_a_rebalance_has_a_share_until_its_session_ends() {
    let mut group = Group::stable();
    let mut joining = group.rejoin("a");
    for _ in 0..REBALANCE_S {
        assert_eq!(group.heartbeat("b", 2), Err(RebalanceInProgress));
        group.wait(1);
    }
    assert_eq!(joining.try_recv().unwrap().members.len(), 2);
    group.sync("a", 3);
    assert_eq!([group.heartbeat("b", 2), group.commit("b", 2)], [Err(IllegalGeneration); 2]);
    group.wait(SESSION_S - 2);
    assert_eq!(group.heartbeat("a", 3), Ok(()));
    group.wait(1);
    assert_eq!(group.heartbeat("a", 3), Err(RebalanceInProgress));
}

#[test]
fn a_static_leader_that_misses_a_rebalance_no_longer_leads() {
    let mut group = Group::stable();
    group.members.leave(who("a"), group.now).unwrap();
    assert_eq!(group.add("b2", Some("host")).try_recv().unwrap().leader.as_str(), "b2");
    let mut joining = group.add("c", None);
    for _ in 0..REBALANCE_S {
        assert_eq!(group.heartbeat("b2", 3), Err(RebalanceInProgress));
        group.wait(1);
    }
    assert_eq!(joining.try_recv().unwrap().leader.as_str(), "c");
}

#[test]
fn a_successor_knows_each_members_host() {
    let mut group = Group::syncing();
    group.add("c", None);
    group.fail_over();
    assert_eq!(group.members.describe().members[2].client_host.as_str(), "/c");
}

/// BUG-4571.
#[test]
fn a_dead_members_session_ends_however_often_the_coordinator_changes() {
    let mut group = Group::stable();
    group.wait(SESSION_S - 4);
    assert_eq!(group.heartbeat("b", 2), Ok(()));
    (0..3).for_each(|_| group.fail_over());
    group.wait(3);
    assert_eq!(group.heartbeat("b", 2), Ok(()));
    group.wait(1);
    assert_eq!(group.heartbeat("a", 2), Err(UnknownMemberId));
}

#[test]
fn a_heartbeat_waits_for_the_log_only_if_it_ends_a_silence_that_was_noted() {
    let mut group = Group::stable();
    let before = group.members.revision();
    group.wait(4);
    assert_eq!([group.heartbeat("a", 2), group.heartbeat("b", 2)], [Ok(()); 2]);
    assert_eq!((group.members.revision(), group.members.revision_due_to("a")), (before, 0));
    group.wait(7);
    let noted = group.members.revision();
    assert_eq!([group.commit("a", 2), group.heartbeat("a", 2), group.heartbeat("b", 2)], [Ok(()); 3]);
    assert!(before < noted && noted < group.members.revision_due_to("a"));

    let returned = group.members.revision();
    group.wait(7);
    assert_eq!(group.members.revision(), returned, "that is now their usual interval");
    group.fail_over();
    group.wait(SESSION_S - 1);
    assert_eq!(group.heartbeat("a", 2), Ok(()));
}

/// BUG-5314. Each coordinator lasts for a second, and the first one's predecessor may have answered heartbeats for two.
#[test]
fn a_dead_members_session_ends_though_no_coordinator_lasts_for_long() {
    let mut group = Group::stable();
    let handover = Handover { lease: Duration::from_secs(2), is_hasty: true };
    for _ in 0..SESSION_S + 2 {
        assert_eq!(group.heartbeat("b", 2), Ok(()));
        group.members = Membership::restore(group.members.roster().encoded, group.now, handover).unwrap();
        group.wait(1);
    }
    assert_eq!(group.heartbeat("b", 2), Err(RebalanceInProgress));
    assert_eq!(group.heartbeat("a", 2), Err(UnknownMemberId));
}
