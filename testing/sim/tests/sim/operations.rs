//! What an operator relies on: full disks refuse plainly, lanes spread out, and orders are not lost.

use std::time::Duration;

use sennit::AppendError;
use sennit_sim::{Party, Shape, World};
use sennit_wire::{AdminCommand, Lane, NodeId, Origin, Refusal, Report};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const FAR: Origin = Origin(2);

fn report(world: &World, node: NodeId) -> Report {
    world.server(node).unwrap().report()
}

fn fill(world: &mut World, node: NodeId) {
    world.fill_disk(node, Some(world.shape().storage.reserve_bytes / 3));
    world.run_for(Duration::from_millis(1500));
    assert!(report(world, node).disk.full);
}

#[test]
fn an_atomic_append_is_refused_if_any_of_its_lanes_has_a_full_disk() {
    let mut world = World::healthy(Shape::of(&[6], 2, 2));
    let others = world.replicas(EAST, Lane(0));
    let full = world.replicas(EAST, Lane(1)).into_iter().find(|node| !others.contains(node)).unwrap();
    // Otherwise the lane would move to a node with room.
    world.drop_messages(|it| it.control().is_some());
    fill(&mut world, full);
    // Some clients have lane 0 decide, and some lane 1.
    for _ in 0..8 {
        let session = world.new_session(EAST);
        let append = world.append(session, &[0, 1]);
        assert_eq!(world.await_append(append), Err(AppendError::from(Refusal::DiskFull)));
    }
    assert_eq!(world.replay(EAST, &[0, 1]), []);

    world.fill_disk(full, None);
    world.clear_filter();
    world.await_health();
    let session = world.new_session(EAST);
    let append = world.append(session, &[0, 1]);
    world.await_append(append).unwrap();
    world.finish();
}

#[test]
fn a_rolling_restart_gets_past_a_full_node_that_no_lane_takes_back() {
    let mut world = World::healthy(Shape::of(&[4], 4, 4));
    let [_, _, restarted, other] = world.nodes_of(EAST)[..] else { unreachable!() };
    fill(&mut world, restarted);
    fill(&mut world, other);
    let is_excused = |world: &World| {
        let mut status = world.status();
        status.excuse_full_disks();
        status.healthy
    };
    for node in [restarted, other] {
        world.crash(node);
        world.run_for(Duration::from_secs(1));
        assert!(!is_excused(&world), "a node is down");
        world.start(node);
        world.run_until("full disks to be all that is wrong", is_excused);
    }
    assert!(world.status().lanes.iter().all(|lane| lane.under_replicated));
    let session = world.new_session(EAST);
    let append = world.append(session, &[0, 1, 2, 3]);
    world.await_append(append).unwrap();
    world.run_for(Duration::from_secs(5));
    assert!(is_excused(&world) && !world.status().healthy, "{}", world.status());

    [restarted, other].into_iter().for_each(|node| world.fill_disk(node, None));
    world.await_health();
    world.finish();
}

#[test]
fn a_lane_still_answers_while_a_full_follower_copies_nothing() {
    let mut shape = Shape::plain(2);
    // Otherwise the follower would leave.
    shape.tuning.min_replicas = 3;
    let mut world = World::healthy(shape);
    let follower = world.replicas(EAST, Lane(0))[1];
    fill(&mut world, follower);
    let (local, remote) = (world.new_session(EAST), world.new_session(CENTRAL));
    world.append(remote, &[0]);
    world.run_for(Duration::from_secs(2));

    let append = world.append(local, &[0]);
    assert_eq!(world.await_append(append), Err(AppendError::from(Refusal::DiskFull)));
    world.finish();
}

#[test]
fn a_node_that_lost_its_lanes_gets_its_share_back() {
    let harms: [fn(&mut World, NodeId); 3] =
        [World::crash, World::wipe, |world, node| world.slow_disk(node, Duration::from_secs(5))];
    for (harm, lanes) in harms.into_iter().flat_map(|harm| [4, 16, 48].map(|lanes| (harm, lanes))) {
        let (mut world, node) = (World::healthy(Shape::of(&[4], lanes, lanes.into())), NodeId(2));
        let session = world.new_session(EAST);
        harm(&mut world, node);
        (0..lanes.into()).for_each(|shard| _ = world.append(session, &[shard]));
        world.run_for(Duration::from_secs(6));
        world.slow_disk(node, Duration::ZERO);
        world.start(node);
        world.run_for(Duration::from_secs(30));

        // A head counts twice, so an even share is one for each lane.
        let settled = report(&world, node);
        let share: u16 = settled.replicas.iter().map(|replica| 1 + u16::from(replica.head)).sum();
        assert!(4 * share >= 3 * (lanes + 1), "it has a share of {share}, with {lanes} lanes");
        world.run_for(Duration::from_secs(3));
        assert_eq!(report(&world, node).routes, settled.routes, "lanes keep moving");
        world.finish();
    }
}

fn has_retired(world: &World, region: Origin, other: Origin) -> bool {
    let views = report(world, world.nodes_of(region)[0]).regions;
    views.iter().any(|view| view.origin == other && view.retired)
}

#[test]
fn a_region_that_was_not_told_of_a_retirement_learns_of_it() {
    let mut world = World::healthy(Shape::plain(3));
    world.destroy_region(FAR);
    world.order(EAST, AdminCommand::Retire(FAR));
    world.run_until("central to learn of it", |world| has_retired(world, CENTRAL, FAR));
    world.finish();
}

#[test]
fn no_one_is_retired_by_hearsay_while_it_answers_nor_on_the_word_of_the_retired() {
    let mut world = World::healthy(Shape::plain(3));
    world.order(FAR, AdminCommand::Retire(EAST));
    world.run_for(Duration::from_secs(20));
    assert!(!has_retired(&world, CENTRAL, EAST));

    world.order(CENTRAL, AdminCommand::Retire(FAR));
    for east in world.nodes_of(EAST) {
        for central in world.nodes_of(CENTRAL) {
            world.cut(Party::Node(east), Party::Node(central));
        }
    }
    world.run_for(Duration::from_secs(20));
    assert!(has_retired(&world, CENTRAL, FAR) && !has_retired(&world, CENTRAL, EAST));
}

#[test]
fn a_former_member_gives_up_a_tail_that_was_never_committed() {
    let mut world = World::healthy(Shape::of(&[5], 1, 1));
    let (head, session) = (world.replicas(EAST, Lane(0))[0], world.new_session(EAST));
    let append = world.append(session, &[0]);
    world.await_append(append).unwrap();
    let tail = |world: &World| world.server(head).unwrap().store().tail(Lane(0)).len();

    world.drop_messages(move |it| it.from == Party::Node(head));
    world.append(session, &[0]);
    world.run_for(Duration::from_secs(5));
    assert!(tail(&world) > 0);
    world.order(EAST, AdminCommand::Drain(head));
    world.run_for(Duration::from_secs(1));
    world.clear_filter();
    world.run_until("the tail to go", |world| tail(world) == 0);
    assert!(!world.replicas(EAST, Lane(0)).contains(&head));
    world.finish();
}

fn with_small_disks(regions: usize) -> World {
    let mut shape = Shape::plain(regions);
    (shape.storage.max_bytes, shape.storage.retain_bytes) = (Some(8 << 20), Some(6 << 20));
    World::healthy(shape)
}

#[test]
fn regions_that_append_all_they_can_in_a_split_heal_without_more_space() {
    for count in 2..=4 {
        let mut world = with_small_disks(count);
        let regions = world.regions();
        let sessions: Vec<_> = regions.iter().map(|region| world.new_session(*region)).collect();
        world.regions().into_iter().for_each(|region| world.isolate(region));
        for &session in &sessions {
            let refusal = (0..).find_map(|number| {
                let append = world.append_sized(session, &[number % 6], 32 << 10);
                world.run_for(Duration::from_millis(50));
                world.await_append(append).err().map(|error| (number, error))
            });
            let (taken, error) = refusal.unwrap();
            assert_eq!(error, AppendError::from(Refusal::DiskFull));
            assert!(taken as usize * (32 << 10) > (8 << 20) / (count + 2), "only {taken} were taken");
        }
        world.mend_all();
        world.await_health();
        // A client that has been told of a full disk refuses appends itself for a second.
        world.run_for(Duration::from_secs(1));
        for session in sessions {
            let append = world.append(session, &[0]);
            world.await_append(append).unwrap();
        }
        world.finish();
    }
}

#[test]
fn restarts_in_a_split_lend_a_region_no_further_share_of_its_disks() {
    let mut world = with_small_disks(2);
    world.regions().into_iter().for_each(|region| world.isolate(region));
    for _ in 0..4 {
        for region in world.regions() {
            let session = world.new_session(region);
            let mut append = || {
                let append = world.append_sized(session, &[0], 256 << 10);
                world.await_append(append)
            };
            while append().is_ok() {}
        }
        world.all_nodes().for_each(|node| world.crash(node));
        world.all_nodes().for_each(|node| world.start(node));
        world.run_for(Duration::from_secs(5));
    }
    world.mend_all();
    world.await_health();
    world.finish();
}

#[test]
fn a_burst_in_a_split_is_cut_off_at_what_the_other_regions_can_hold() {
    for shards in [&[0][..], &[0, 3], &[0, 1]] {
        let mut world = with_small_disks(3);
        world.regions().into_iter().for_each(|region| world.isolate(region));
        for region in world.regions().repeat(12) {
            let session = world.new_session(region);
            world.append_sized(session, shards, 1 << 20);
        }
        world.run_for(Duration::from_secs(5));
        world.mend_all();
        world.await_health();
        world.finish();
    }
}

#[test]
fn a_writer_opens_though_every_answer_is_slower_than_its_resends() {
    let mut shape = Shape::plain(1);
    shape.client.resend_after = Duration::from_millis(10);
    let mut world = World::healthy(shape);
    world.delay_messages(Duration::from_millis(200), |it| it.response().is_some());
    let session = world.new_session(EAST);
    let writer = world.open_writer(world.client_of(session), 1);
    world.run_until("the writer to open", |world| world.is_open(writer));
    world.finish();
}

#[test]
fn a_drain_does_not_end_while_the_node_has_the_only_copy() {
    let mut shape = Shape::of(&[3], 1, 1);
    shape.tuning.replicas = 2;
    let mut world = World::healthy(shape);
    let (session, drained) = (world.new_session(EAST), world.replicas(EAST, Lane(0))[0]);
    let append = world.append(session, &[0]);
    world.await_append(append).unwrap();
    let name = world.shape().cluster.regions[0].nodes[usize::from(drained.0)].name.clone();

    // The lane's new members are named at once, and are slow to fetch its log.
    world.delay_messages(Duration::from_millis(200), |it| it.replication().is_some());
    let others: Vec<_> = world.replicas(EAST, Lane(0))[1..].to_vec();
    world.order(EAST, AdminCommand::Drain(drained));
    world.run_until("the order", |world| !report(world, drained).controller.draining.is_empty());
    others.iter().for_each(|node| world.wipe(*node));
    world.nodes_of(EAST).into_iter().for_each(|node| world.crash(node));
    world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
    world.outwait(|world| {
        world.order(EAST, AdminCommand::Drain(drained));
        (!world.status().is_drained(&name)).then(|| "the drain goes on".into())
    });

    world.destroy(drained);
    world.clear_filter();
    world.outwait(|world| {
        world.order(EAST, AdminCommand::Forget(drained));
        world.status().problems.pop()
    });
    assert_eq!(world.replay(EAST, &[0]), [append]);
    world.finish();
}
