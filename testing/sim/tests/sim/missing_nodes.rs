//! What a region can do while it waits for a node, and how it goes on without one.

use std::time::Duration;

use sennit::ReadError;
use sennit::machine::{Start, Until};
use sennit_sim::{AppendId, Death, Party, SessionId, Shape, World};
use sennit_wire::{AdminCommand, Lane, NodeId, Origin, Request};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const SHARDS: [u32; 4] = [0, 1, 2, 3];
const AMPLE: Duration = Duration::from_secs(5);
const EXCLUDE_AFTER: Duration = Duration::from_secs(10);

/// One append to each shard. Those of one session replay in the order that they were made.
fn append_everywhere(world: &mut World, session: SessionId) -> Vec<AppendId> {
    let append = |shard| {
        let append = world.append(session, &[shard]);
        world.await_append(append).unwrap();
        append
    };
    SHARDS.map(append).into()
}

fn cut_power(world: &mut World, missing: &[NodeId]) {
    let nodes = world.nodes_of(EAST);
    nodes.iter().for_each(|node| world.kill(*node, Death::PowerLoss));
    nodes.iter().filter(|node| !missing.contains(node)).for_each(|node| world.start(*node));
}

fn is_serving(world: &World, lane: Lane) -> bool {
    let reports = world.nodes_of(EAST).into_iter().filter_map(|node| Some(world.server(node)?.report()));
    reports.flat_map(|it| it.replicas).any(|it| it.lane == lane && it.head && it.waiting.is_none())
}

fn give(world: &mut World, order: AdminCommand) {
    for _ in 0..25 {
        world.order(EAST, order);
        world.run_for(AMPLE / 25);
    }
}

fn impatient(nodes: u16) -> World {
    let mut shape = Shape::of(&[nodes], 4, 4);
    shape.tuning.exclude_after = Some(EXCLUDE_AFTER);
    World::healthy(shape)
}

/// Cuts the power of a region whose history is an entry on each shard from each region, and starts all but one node.
fn wait_for(missing: NodeId) -> (World, Vec<AppendId>, Vec<u32>) {
    let mut world = World::healthy(Shape::of(&[4, 3], 4, 4));
    let [session, remote] = [EAST, CENTRAL].map(|region| world.new_session(region));
    let mut history = append_everywhere(&mut world, remote);
    world.await_health();
    history.extend(append_everywhere(&mut world, session));
    world.run_for(Duration::from_secs(2));
    let is_whole = |shard: &u32| !world.replicas(EAST, Lane(*shard as u16)).contains(&missing);
    let whole = Vec::from_iter(SHARDS.into_iter().filter(is_whole));
    cut_power(&mut world, &[missing]);
    world.run_for(AMPLE);
    assert_eq!(world.leader(EAST), None);
    (world, history, whole)
}

#[test]
fn a_lane_with_all_its_members_stays_readable_while_a_region_waits_after_a_power_cut() {
    let mut tried = 0;
    for missing in (0..4).map(NodeId) {
        let (mut world, history, whole) = wait_for(missing);
        if whole.is_empty() {
            continue;
        }
        tried += 1;
        let on_shards = history.into_iter().zip(SHARDS.into_iter().cycle());
        let history = Vec::from_iter(on_shards.filter(|(_, shard)| whole.contains(shard)).map(|it| it.0));
        let session = world.new_session(EAST);
        let reader = world.read(session, &whole, Start::Beginning, Until::End);
        world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
        assert_eq!(world.reading(reader).delivered, history);
        assert!(matches!(world.reading(reader).ending, Some(Err(ReadError::EndUnknown(_)))));

        // A read that began without its end finds it once the region is back.
        let reader = world.read(session, &whole, Start::Beginning, Until::End);
        world.run_until("the history", |world| world.reading(reader).delivered == history);
        world.start(missing);
        world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
        assert_eq!(world.reading(reader).ending, Some(Ok(())));
        world.finish();
    }
    assert!(tried > 1);
}

/// BUG-3304. The disks that have come back may be old copies, and the missing node alone may know of a trim.
#[test]
fn the_other_lanes_can_be_read_once_the_missing_node_is_started_or_excluded() {
    for (missing, is_excluded) in (0..4).flat_map(|node| [(NodeId(node), false), (NodeId(node), true)]) {
        let (mut world, history, whole) = wait_for(missing);
        let session = world.new_session(EAST);
        let rest = Vec::from_iter(SHARDS.into_iter().filter(|shard| !whole.contains(shard)));
        let reader = world.read(session, &rest, Start::Beginning, Until::End);
        world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
        assert_eq!(world.reading(reader).delivered, []);
        assert!(matches!(world.reading(reader).ending, Some(Err(_))));

        let reader = world.read(session, &SHARDS, Start::Beginning, Until::End);
        world.run_for(Duration::from_secs(1));
        if is_excluded {
            give(&mut world, AdminCommand::Exclude(missing));
        } else {
            world.start(missing);
        }
        world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
        assert_eq!(world.reading(reader).delivered, history);
        assert_eq!(world.reading(reader).ending, Some(Ok(())));
        if is_excluded {
            world.start(missing);
        }
        world.finish();
    }
}

#[test]
fn a_read_that_cannot_find_its_end_does_not_follow_a_busy_shard_for_ever() {
    for writer in [EAST, CENTRAL] {
        let mut world = World::healthy(Shape::of(&[4, 3], 4, 4));
        world.drop_messages(|it| matches!(it.request(), Some(Request::End { lane, .. }) if *lane != Lane(0)));
        let [writing, reading] = [writer, EAST].map(|region| world.new_session(region));
        let reader = world.read(reading, &[0], Start::Beginning, Until::End);
        for _ in 0..120 {
            world.append(writing, &[0]);
            world.run_for(Duration::from_millis(500));
        }
        assert!(!world.reading(reader).delivered.is_empty());
        assert!(matches!(world.reading(reader).ending, Some(Err(ReadError::EndUnknown(_)))));
        world.finish();
    }
}

/// Stops every replica of a lane while it coordinates an append to another lane's shard, and then reads that shard.
fn read_behind_a_stopped_coordinator() -> (Lane, Result<(), ReadError>) {
    let mut world = World::healthy(Shape::of(&[7], 7, 7));
    let mut pairs = (0..7).flat_map(|one| (0..one).map(move |other| (Lane(one), Lane(other))));
    let are_apart = |(one, other): &(Lane, Lane)| {
        world.replicas(EAST, *one).iter().all(|node| !world.replicas(EAST, *other).contains(node))
    };
    let (coordinator, lane) = pairs.find(are_apart).unwrap();
    let stopped = world.replicas(EAST, coordinator);
    let (shard, serving) = (u32::from(lane.0), world.replicas(EAST, lane));
    // A client's id chooses which of the two lanes coordinates.
    world.drop_messages(
        move |it| matches!(it.request(), Some(Request::Append(append)) if append.lane == lane),
    );
    for _ in 0..24 {
        let session = world.new_session(EAST);
        world.append(session, &[shard, coordinator.0.into()]);
    }
    world.run_until("a reservation", |world| {
        let report = world.server(serving[0]).unwrap().report();
        report.replicas.iter().any(|it| !it.reservations.is_empty())
    });
    stopped.into_iter().for_each(|node| world.crash(node));
    // The reservation holds readers only once it is committed.
    world.run_for(Duration::from_millis(50));
    let session = world.new_session(EAST);
    let reader = world.read(session, &[shard], Start::Beginning, Until::End);
    world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
    (coordinator, world.reading(reader).ending.clone().unwrap())
}

/// BUG-3306.
#[test]
fn a_read_behind_an_undecided_append_names_the_lane_that_has_stopped() {
    let (stopped, ending) = read_behind_a_stopped_coordinator();
    assert_eq!(ending, Err(ReadError::EndUnknown(stopped)));
}

#[test]
#[ignore = "open bug: BUG-3306"]
#[should_panic(expected = "EndUnknown")]
fn open_bug_a_stopped_lane_blocks_no_other_lanes_readers() {
    read_behind_a_stopped_coordinator().1.unwrap();
}

#[test]
fn a_lane_whose_members_are_intact_goes_on_without_a_controller() {
    let mut world = World::healthy(Shape::of(&[7], 4, 4));
    let intact = world.replicas(EAST, Lane(0));
    let mut others = world.nodes_of(EAST);
    others.retain(|node| !intact.contains(node));
    others.iter().for_each(|node| world.crash(*node));
    // It takes a majority of the controller's seats to stop it.
    let seats = world.server(intact[0]).unwrap().report().controller.members;
    assert!(2 * seats.iter().filter(|node| others.contains(node)).count() > seats.len(), "{seats:?}");
    others[1..].iter().for_each(|node| world.start(*node));
    world.run_for(AMPLE);
    assert_eq!(world.leader(EAST), None);

    let session = world.new_session(EAST);
    let append = world.append(session, &[0]);
    world.await_append(append).unwrap();
    assert_eq!(world.replay(EAST, &[0]), [append]);
    world.finish();
}

#[test]
fn a_region_goes_on_without_an_excluded_node_until_it_returns() {
    for missing in (0..4).map(NodeId) {
        let mut world = World::healthy(Shape::of(&[4], 4, 4));
        let session = world.new_session(EAST);
        let mut history = append_everywhere(&mut world, session);
        cut_power(&mut world, &[missing]);
        give(&mut world, AdminCommand::Exclude(missing));
        history.extend(append_everywhere(&mut world, session));

        // The exclusion outlasts another power cut.
        cut_power(&mut world, &[missing]);
        history.extend(append_everywhere(&mut world, session));
        world.start(missing);
        world.await_health();
        assert_eq!(world.replay(EAST, &SHARDS), history);

        // Once it has returned, it is waited for again.
        cut_power(&mut world, &[missing]);
        world.run_for(AMPLE);
        assert_eq!(world.leader(EAST), None);
        world.finish();
    }
}

#[test]
fn enlisting_undoes_an_exclusion_and_a_running_node_is_never_struck_out() {
    let (mut world, node) = (World::healthy(Shape::of(&[4], 4, 4)), NodeId(2));
    give(&mut world, AdminCommand::Forget(node));
    give(&mut world, AdminCommand::Exclude(node));
    cut_power(&mut world, &[node]);
    world.run_for(AMPLE);
    assert_eq!(world.leader(EAST), None);

    give(&mut world, AdminCommand::Exclude(node));
    assert!(world.leader(EAST).is_some());
    give(&mut world, AdminCommand::Enlist(node));
    cut_power(&mut world, &[node]);
    world.run_for(AMPLE);
    assert_eq!(world.leader(EAST), None);
    world.finish();
}

#[test]
fn a_lane_waits_for_an_excluded_node_if_its_other_disks_are_empty() {
    let mut world = World::healthy(Shape::of(&[4], 4, 4));
    let session = world.new_session(EAST);
    let history = append_everywhere(&mut world, session);
    let members = world.replicas(EAST, Lane(0));
    members[1..].iter().for_each(|node| world.wipe(*node));
    cut_power(&mut world, &members[..1]);
    give(&mut world, AdminCommand::Exclude(members[0]));
    assert!(world.leader(EAST).is_some() && !is_serving(&world, Lane(0)));

    world.start(members[0]);
    world.await_health();
    assert_eq!(world.replay(EAST, &SHARDS), history);
    world.finish();
}

/// Two members of lane 0 crash in turn, which leaves it on the third and on a node that has never held it. That
/// generation does not open. Returns those two nodes.
fn leave_a_move_unfinished(world: &mut World) -> (NodeId, NodeId) {
    let mut members = world.replicas(EAST, Lane(0));
    let recruit = world.nodes_of(EAST).into_iter().find(|node| !members.contains(node)).unwrap();
    world.drop_messages(|it| matches!(it.replication(), Some((Lane(0), _))));
    let survivor = members.pop().unwrap();
    for node in &members {
        world.crash(*node);
        world.run_for(AMPLE);
    }
    let roster = world.replicas(EAST, Lane(0));
    assert!(roster.len() == 2 && roster.contains(&survivor) && roster.contains(&recruit), "{roster:?}");
    [survivor, recruit].iter().for_each(|node| world.kill(*node, Death::PowerLoss));
    world.clear_filter();
    (survivor, recruit)
}

#[test]
fn a_lane_goes_on_without_an_excluded_node_whose_only_partner_had_yet_to_get_a_record() {
    let mut world = World::healthy(Shape::of(&[4], 4, 4));
    let session = world.new_session(EAST);
    let mut history = append_everywhere(&mut world, session);
    let (survivor, _) = leave_a_move_unfinished(&mut world);
    // The partner's disk must be recognised after more than one restart.
    for _ in 0..2 {
        cut_power(&mut world, &[survivor]);
        world.run_for(AMPLE);
    }
    give(&mut world, AdminCommand::Exclude(survivor));
    assert!(is_serving(&world, Lane(0)));
    history.extend(append_everywhere(&mut world, session));
    assert_eq!(world.replay(EAST, &SHARDS), history);
    world.finish();
}

/// For all that the others can tell, that generation committed records, and only the excluded node has them now.
#[test]
fn it_waits_if_that_partner_has_lost_its_disk() {
    let mut world = World::healthy(Shape::of(&[4], 4, 4));
    let session = world.new_session(EAST);
    let history = append_everywhere(&mut world, session);
    let (survivor, recruit) = leave_a_move_unfinished(&mut world);
    // The nodes that crashed first learn of the move.
    cut_power(&mut world, &[survivor]);
    world.run_for(AMPLE);
    world.wipe(recruit);
    // The second time, its disk has a map and some repaired history.
    for _ in 0..2 {
        cut_power(&mut world, &[survivor]);
        give(&mut world, AdminCommand::Exclude(survivor));
        assert!(world.leader(EAST).is_some() && !is_serving(&world, Lane(0)));
    }
    world.start(survivor);
    world.await_health();
    assert_eq!(world.replay(EAST, &SHARDS), history);
    world.finish();
}

#[test]
fn the_setting_excludes_a_node_after_its_delay() {
    for missing in (0..4).map(NodeId) {
        let mut world = impatient(4);
        let session = world.new_session(EAST);
        let mut history = append_everywhere(&mut world, session);
        cut_power(&mut world, &[missing]);
        world.run_for(EXCLUDE_AFTER - Duration::from_secs(1));
        assert_eq!(world.leader(EAST), None);
        history.extend(append_everywhere(&mut world, session));
        world.start(missing);
        world.await_health();
        assert_eq!(world.replay(EAST, &SHARDS), history);
        world.finish();
    }
}

#[test]
fn the_setting_does_not_trust_a_single_disk() {
    let mut world = impatient(4);
    let members = world.replicas(EAST, Lane(0));
    let backup = world.disk(members[1]).clone();
    let session = world.new_session(EAST);
    let history = append_everywhere(&mut world, session);
    world.restore(members[1], &backup);
    world.wipe(members[2]);
    cut_power(&mut world, &members[..1]);
    world.run_for(3 * EXCLUDE_AFTER);
    assert!(world.leader(EAST).is_some() && !is_serving(&world, Lane(0)));

    world.start(members[0]);
    world.await_health();
    assert_eq!(world.replay(EAST, &SHARDS), history);
    world.finish();
}

#[test]
fn the_setting_never_lets_both_halves_of_a_region_go_on() {
    let mut world = impatient(5);
    let nodes = world.nodes_of(EAST);
    let (some, others) = nodes.split_at(3);
    for (one, other) in some.iter().flat_map(|one| others.iter().map(move |other| (*one, *other))) {
        world.cut(Party::Node(one), Party::Node(other));
        world.cut(Party::Node(other), Party::Node(one));
    }
    // The other two may hold a lane between them, and be serving it.
    for node in some {
        world.crash(*node);
        world.start(*node);
    }
    world.run_for(3 * EXCLUDE_AFTER);
    assert_eq!(world.leader(EAST), None);
    world.finish();
}

#[test]
fn forgetting_all_nodes_but_one_does_not_lower_the_replicas_that_an_append_needs() {
    let mut world = World::healthy(Shape::of(&[2], 4, 4));
    let nodes = world.nodes_of(EAST);
    world.wipe(nodes[1]);
    give(&mut world, AdminCommand::Forget(nodes[1]));
    let controller = world.server(nodes[0]).unwrap().report().controller;
    assert_eq!((controller.forgotten, controller.replicas_wanted), (vec![nodes[1]], 2));
    let session = world.new_session(EAST);
    let append = world.append(session, &[0]);
    assert!(world.await_append(append).is_err());
}

#[test]
fn no_new_generation_names_an_excluded_node() {
    let mut shape = Shape::of(&[5], 4, 4);
    (shape.tuning.replicas, shape.tuning.min_replicas) = (2, 1);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    let history = append_everywhere(&mut world, session);
    let [partner, missing] = world.replicas(EAST, Lane(0))[..] else { panic!("a lane has two replicas") };
    cut_power(&mut world, &[missing]);
    world.outwait(|world| {
        world.order(EAST, AdminCommand::Exclude(missing));
        world.leader(EAST).is_none().then(|| "there is no controller".into())
    });
    // The new leader has yet to give up on the missing node, which must not be left as the only member.
    world.leave(partner);
    world.run_for(Duration::from_millis(200));
    world.crash(partner);
    world.start(partner);
    give(&mut world, AdminCommand::Exclude(missing));
    assert!(is_serving(&world, Lane(0)));
    assert_eq!(world.replay(EAST, &SHARDS), history);
    world.finish();
}

#[test]
fn nor_does_the_first_map_of_a_leader_that_has_never_heard_from_it() {
    let mut world = World::healthy(Shape::of(&[5], 4, 4));
    let session = world.new_session(EAST);
    let history = append_everywhere(&mut world, session);
    let missing = world.replicas(EAST, Lane(0))[2];
    cut_power(&mut world, &[missing]);
    world.outwait(|world| {
        world.order(EAST, AdminCommand::Exclude(missing));
        world.leader(EAST).is_none().then(|| "there is no controller".into())
    });
    // The leader would give any other silent member a failure timeout to be heard from.
    let is_soon = world.run_at_most(world.shape().tuning.failure_timeout / 2, |world| {
        (0..4).map(Lane).all(|lane| is_serving(world, lane) && !world.replicas(EAST, lane).contains(&missing))
    });
    assert!(is_soon, "{}", world.status());
    assert_eq!(world.replay(EAST, &SHARDS), history);
    world.finish();
}

/// BUG-396. The documents recommend five nodes for this.
#[test]
#[ignore = "long; .ci/run runs it"]
fn appends_go_on_whichever_two_of_five_or_six_nodes_fail() {
    for (nodes, is_silent) in [(5, false), (5, true), (6, false), (6, true)] {
        for pair in (0..nodes).flat_map(|one| (0..one).map(move |other| [one, other].map(NodeId))) {
            let mut world = World::healthy(Shape::of(&[nodes], 6, 6));
            let (session, shards) = (world.new_session(EAST), [0, 1, 2, 3, 4, 5]);
            let append_to_all = |world: &mut World| {
                let appends = shards.map(|shard| world.append(session, &[shard]));
                appends.into_iter().for_each(|append| _ = world.await_append(append).unwrap());
            };
            append_to_all(&mut world);
            for node in pair {
                if is_silent { world.pause(node, Duration::from_secs(30)) } else { world.crash(node) }
            }
            let began = world.now();
            append_to_all(&mut world);
            let took = world.now() - began;
            assert!(took < Duration::from_secs(3), "{took:?} without {pair:?} of {nodes}");
            assert_eq!(world.replay(EAST, &shards).len(), 12);
            pair.into_iter().filter(|_| !is_silent).for_each(|node| world.start(node));
            world.finish();
        }
    }
}
