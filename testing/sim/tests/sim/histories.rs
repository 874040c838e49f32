//! Two histories of one region, where the lost one has had more controllers, and so has the higher numbers.

use std::time::Duration;

use sennit::machine::{Start, Until};
use sennit::{AppendError, BadConditions, Conditions, ContextError, Outage, ReadError, Refused};
use sennit_sim::{AppendId, Death, Party, Shape, World};
use sennit_wire::{AdminCommand, Bookmark, Lane, NodeId, Origin, Request, Selection, Shard, Stream};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const FAR: Origin = Origin(2);
const LANE: Lane = Lane(0);
const SECOND: Duration = Duration::from_secs(1);

/// By a client that then dies, so that it is no witness to these entries.
fn append_and_die(world: &mut World, region: Origin, count: usize) -> Vec<AppendId> {
    let session = world.new_session(region);
    let appended = world.append_in_turn(session, 0, count);
    world.kill_client(world.client_of(session));
    appended
}

/// What a follower from the beginning gets.
fn visible(world: &mut World, region: Origin) -> Vec<AppendId> {
    let session = world.new_session(region);
    let reader = world.read(session, &[0], Start::Beginning, Until::Forever);
    world.run_for(3 * SECOND);
    let delivered = world.reading(reader).delivered.clone();
    world.kill_client(world.client_of(session));
    delivered
}

/// Cuts the region's power, and starts these nodes.
fn restart_only(world: &mut World, region: Origin, nodes: &[NodeId]) {
    for node in world.nodes_of(region) {
        if world.server(node).is_some() {
            world.kill(node, Death::PowerLoss);
        }
    }
    nodes.iter().for_each(|node| world.start(*node));
}

fn power_cut(world: &mut World, region: Origin) {
    restart_only(world, region, &world.nodes_of(region));
    world.run_for(4 * SECOND);
}

fn exclude(world: &mut World, node: NodeId) {
    for _ in 0..20 {
        world.order(EAST, AdminCommand::Exclude(node));
        world.run_for(SECOND / 5);
    }
}

fn set_link(world: &mut World, one: Origin, other: Origin, change: fn(&mut World, Party, Party)) {
    for ours in world.nodes_of(one).into_iter().map(Party::Node) {
        for theirs in world.nodes_of(other).into_iter().map(Party::Node) {
            change(world, ours, theirs);
            change(world, theirs, ours);
        }
    }
}

/// A region that has gone on without the only node that had some entries.
struct Excluded {
    world: World,
    absent: NodeId,
    /// What the other nodes have, and what the absent one has.
    kept: Vec<AppendId>,
    lost: Vec<AppendId>,
}

/// The absent node's history has had so many controllers since the two parted.
fn exclude_the_only_copy(controllers: usize) -> Excluded {
    exclude_the_only_copy_in(World::healthy(Shape::of(&[3], 1, 1)), controllers, |_| {})
}

/// `last_act` is the last thing to happen in the history that is lost.
fn exclude_the_only_copy_in(mut world: World, controllers: usize, last_act: fn(&mut World)) -> Excluded {
    let [wiped, absent, stale] = world.nodes_of(EAST)[..] else { unreachable!() };
    let shared = append_and_die(&mut world, EAST, 3);
    world.run_for(SECOND);
    world.crash(stale);
    for _ in 0..controllers {
        restart_only(&mut world, EAST, &[wiped, absent]);
        exclude(&mut world, stale);
    }
    let lost = [shared.clone(), append_and_die(&mut world, EAST, 100)].concat();
    last_act(&mut world);
    world.run_for(SECOND);
    restart_only(&mut world, EAST, &[]);
    world.roll_back(&[(wiped, Default::default())]);
    world.start(stale);
    exclude(&mut world, absent);
    let kept = [shared, append_and_die(&mut world, EAST, 3)].concat();
    Excluded { world, absent, kept, lost }
}

/// What `status` says of the nodes that hold another history. It must never ask for a wipe.
fn complaints(world: &mut World) -> Vec<String> {
    let status = world.status();
    let all = Vec::from_iter(status.problems.iter().chain(&status.warnings).cloned());
    assert!(all.iter().all(|it| !it.contains("wipe")), "{all:?}");
    all.into_iter().filter(|it| it.contains("only copy")).collect()
}

#[test]
fn an_excluded_node_that_returns_with_another_history_disturbs_nothing() {
    for controllers in 0..4 {
        let Excluded { mut world, absent, mut kept, .. } = exclude_the_only_copy(controllers);
        let session = world.new_session(EAST);
        kept.extend(world.append_in_turn(session, 0, 1));
        world.start(absent);
        for _ in 0..2 {
            world.run_for(3 * SECOND);
            kept.extend(world.append_in_turn(session, 0, 3));
            assert_eq!(visible(&mut world, EAST), kept, "after {controllers} controllers");
            assert!(!world.status().healthy);
            assert!(!world.run_at_most(20 * SECOND, |world| world.replicas(EAST, LANE).contains(&absent)));
            let complaints = complaints(&mut world);
            assert!(!complaints.is_empty() && complaints.iter().all(|it| it.starts_with("east-2 ")));
            power_cut(&mut world, EAST);
        }

        world.wipe(absent);
        world.start(absent);
        world.outwait(|world| world.status().problems.pop());
        assert_eq!(visible(&mut world, EAST), kept);
    }
}

#[test]
fn a_new_client_that_first_hears_from_a_stopped_node_is_served_by_the_others() {
    let Excluded { mut world, absent, .. } = exclude_the_only_copy(2);
    world.start(absent);
    world.run_for(3 * SECOND);
    world.nodes_of(EAST).into_iter().filter(|it| *it != absent).for_each(|it| world.pause(it, SECOND / 20));
    append_and_die(&mut world, EAST, 1);
}

#[test]
fn a_read_in_a_stopped_region_gives_all_that_it_holds_however_slowly_admissions_come() {
    let mut world = World::healthy(Shape::of(&[3, 3], 1, 1));
    let mut held = append_and_die(&mut world, CENTRAL, 3);
    world.run_for(SECOND);
    held.extend(append_and_die(&mut world, EAST, 3));
    world.run_for(SECOND);
    let backups = world.back_up_region(EAST);
    append_and_die(&mut world, EAST, 3);
    world.run_for(SECOND);
    world.roll_back(&backups);
    world.run_for(3 * SECOND);

    let admissions = Selection::Only(vec![Shard::ADMISSIONS]);
    world.drop_messages(
        move |it| matches!(it.request(), Some(Request::Read(read)) if read.selection == admissions),
    );
    let session = world.new_session(EAST);
    let reader = world.read(session, &[0], Start::Beginning, Until::End);
    world.run_for(2 * SECOND);
    world.clear_filter();
    world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
    assert_eq!(world.reading(reader).delivered, held);
    assert_eq!(world.reading(reader).ending, Some(Err(ReadError::Outage(Outage::Stopped))));
}

#[test]
fn a_region_that_starts_with_two_histories_waits_for_an_operator_to_choose() {
    for (controllers, keeps_absent) in [(1, false), (3, false), (1, true), (3, true)] {
        let Excluded { mut world, absent, kept, lost } = exclude_the_only_copy(controllers);
        power_cut(&mut world, EAST);
        assert_eq!(world.leader(EAST), None);
        assert_eq!(complaints(&mut world).len(), 3);
        let session = world.new_session(EAST);
        let refused = world.append(session, &[0]);
        assert!(world.await_append(refused).is_err());
        world.kill_client(world.client_of(session));

        let mut dropped = world.nodes_of(EAST);
        dropped.retain(|node| (*node == absent) != keeps_absent);
        dropped.iter().for_each(|node| world.wipe(*node));
        world.run_for(3 * SECOND);
        dropped.iter().for_each(|node| world.start(*node));
        world.outwait(|world| world.status().problems.pop());
        assert_eq!(visible(&mut world, EAST), if keeps_absent { lost } else { kept });
    }
}

/// Has one of central's nodes copy three entries of east, which nothing admits, and then crash.
fn strand_a_copy(world: &mut World) -> NodeId {
    const STREAM: Stream = Stream { lane: LANE, origin: EAST };
    let (east, members) = (world.nodes_of(EAST), world.replicas(CENTRAL, LANE));
    let entries = |world: &World, node| world.server(node).unwrap().store().tip(STREAM).entries;
    let before = entries(world, members[0]);
    append_and_die(world, EAST, 3);
    // Only the gateway gets the records. It may be pulling through relays, since nothing has come for a while.
    let gateway = members[1];
    world.drop_messages(move |it| {
        let (from, to) = it.ends();
        let is_from_east = east.iter().any(|node| from == Party::Node(*node));
        let passes = |stream| is_from_east && stream == STREAM && to == Party::Node(gateway);
        it.shipment().is_some_and(|it| it.stream.origin == EAST && !passes(it.stream))
    });
    let holder = |world: &World| members.iter().copied().find(|it| entries(world, *it) == before + 3);
    world.run_until("a copy", |world| holder(world).is_some());
    world.run_for(SECOND / 20);
    let holder = holder(world).unwrap();
    assert_eq!(members.iter().filter(|it| entries(world, **it) > before).count(), 1);
    world.crash(holder);
    world.drop_messages(|it| it.shipment().is_some());
    holder
}

#[test]
fn a_node_with_a_copy_of_a_lost_history_serves_none_of_it() {
    for (lost_controllers, members_restart) in [(0, false), (2, false), (0, true), (2, true)] {
        let mut world = World::healthy(Shape::of(&[3, 3], 1, 1));
        world.allow_unfired_faults();
        let mut history = append_and_die(&mut world, EAST, 3);
        world.run_for(3 * SECOND);
        let backups = world.back_up_region(EAST);
        world.drop_messages(|it| it.shipment().is_some_and(|it| it.stream.origin == EAST));
        (0..lost_controllers).for_each(|_| power_cut(&mut world, EAST));
        let holder = strand_a_copy(&mut world);
        let mut others = world.nodes_of(CENTRAL);
        others.retain(|node| *node != holder);
        world.run_for(2 * SECOND);
        world.roll_back(&backups);
        world.run_for(SECOND);
        if members_restart {
            // They copy the start of the new history, and restart before any of it is admitted.
            world.drop_messages(|it| it.shipment().is_some_and(|it| it.stream.lane != LANE));
            history.extend(append_and_die(&mut world, EAST, 3));
            world.run_for(3 * SECOND);
            restart_only(&mut world, CENTRAL, &others);
            for _ in 0..20 {
                world.order(CENTRAL, AdminCommand::Exclude(holder));
                world.run_for(SECOND / 5);
            }
        }
        world.clear_filter();
        world.run_for(5 * SECOND);
        history.extend(append_and_die(&mut world, EAST, 20));
        assert_eq!(visible(&mut world, CENTRAL), history);

        world.start(holder);
        (0..4).for_each(|_| assert_eq!(visible(&mut world, CENTRAL), history));
        assert_eq!(world.server(holder).unwrap().report().history.diverged_lanes, [LANE]);
        others.iter().for_each(|node| world.crash(*node));
        assert!(history.starts_with(&visible(&mut world, CENTRAL)));
    }
}

/// The other way round: the node has copied the restored history, and its region has since admitted the lost one.
#[test]
fn a_node_with_a_copy_of_a_restored_history_serves_none_of_it_where_the_other_was_admitted() {
    let mut world = World::healthy(Shape::of(&[3, 3, 3], 1, 1));
    world.allow_unfired_faults();
    let mut history = append_and_die(&mut world, EAST, 3);
    world.run_for(3 * SECOND);
    let backups = world.back_up_region(EAST);
    [EAST, FAR].into_iter().for_each(|other| set_link(&mut world, CENTRAL, other, World::cut));
    history.extend(append_and_die(&mut world, EAST, 60));
    world.run_for(SECOND);
    set_link(&mut world, EAST, FAR, World::cut);
    world.roll_back(&backups);
    world.drop_messages(|it| it.shipment().is_some());
    set_link(&mut world, EAST, CENTRAL, World::mend);
    world.run_for(3 * SECOND);
    let holder = strand_a_copy(&mut world);
    world.destroy_region(EAST);
    set_link(&mut world, CENTRAL, FAR, World::mend);
    world.run_for(SECOND);
    world.clear_filter();
    world.run_for(5 * SECOND);
    assert_eq!(visible(&mut world, CENTRAL), history);

    world.start(holder);
    (0..4).for_each(|_| assert_eq!(visible(&mut world, CENTRAL), history));
    assert_eq!(world.server(holder).unwrap().report().history.diverged_lanes, [LANE]);
}

/// The bookmark of a reader that has delivered nothing.
fn bookmark_of(world: &mut World, region: Origin, start: Start) -> Bookmark {
    let session = world.new_session(region);
    let reader = world.read_sets(session, vec![0.into()], (start, None), Until::End);
    world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
    assert_eq!(world.reading(reader).delivered, []);
    world.kill_client(world.client_of(session));
    world.reading(reader).bookmark.clone().unwrap()
}

fn ending_of_read(world: &mut World, region: Origin, bookmark: &Bookmark) -> Result<(), ReadError> {
    let session = world.new_session(region);
    let reader =
        world.read_sets(session, vec![0.into()], (Start::Bookmark(bookmark.clone()), None), Until::End);
    world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
    world.reading(reader).ending.clone().unwrap()
}

fn other_history() -> ContextError {
    ContextError::OtherHistory { region: "east".into() }
}

/// A gateway's client outlives a restore, and has itself been shown the remote record that anchors the bookmark.
#[test]
fn a_client_that_made_a_bookmark_asks_about_it_only_once_the_history_may_have_changed() {
    let mut shape = Shape::of(&[3, 3], 1, 1);
    shape.client.stops_on_rollback = false;
    let mut world = World::healthy(shape);
    append_and_die(&mut world, EAST, 3);
    world.run_for(SECOND);
    let backups = [EAST, CENTRAL].map(|region| world.back_up_region(region)).concat();
    append_and_die(&mut world, EAST, 30);
    world.run_for(SECOND);
    let session = world.new_session(CENTRAL);
    let read = |world: &mut World, start| {
        let reader = world.read_sets(session, vec![0.into()], (start, None), Until::End);
        world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
        let reading = world.reading(reader);
        reading.ending.clone().unwrap().map(|()| reading.bookmark.clone().unwrap())
    };
    let start = Start::Bookmark(read(&mut world, Start::Beginning).unwrap());
    let questions =
        world.count_messages(|it| matches!(it.request(), Some(sennit_wire::Request::Verify { .. })));
    assert!(read(&mut world, start.clone()).is_ok());
    assert_eq!(questions.count(), 0);

    world.roll_back(&backups);
    world.run_for(3 * SECOND);
    append_and_die(&mut world, EAST, 90);
    world.run_for(SECOND);
    assert_eq!(read(&mut world, start), Err(ReadError::Bookmark(other_history())));
}

#[test]
fn a_bookmark_that_has_delivered_nothing_is_refused_in_another_history() {
    let mut world = World::healthy(Shape::of(&[3, 3], 1, 1));
    append_and_die(&mut world, EAST, 3);
    world.run_for(SECOND);
    let kept = [EAST, CENTRAL].map(|region| bookmark_of(&mut world, region, Start::End));
    let backups = world.back_up_region(EAST);
    append_and_die(&mut world, EAST, 30);
    world.run_for(SECOND);
    let mut lost = Vec::from([EAST, CENTRAL].map(|region| bookmark_of(&mut world, region, Start::End)));
    let session = world.new_session(EAST);
    world.trim(session, vec![0.into()], lost[0].clone());
    world.run_for(3 * SECOND);
    lost.push(bookmark_of(&mut world, EAST, Start::Oldest));
    set_link(&mut world, EAST, CENTRAL, World::cut);
    world.roll_back(&backups);
    world.run_for(3 * SECOND);

    // The change is stamped below the lost places, and the region then goes beyond them.
    let (session, tagged) = (world.new_session(EAST), || Conditions::new().tag("account"));
    let change = world.append_if(session, None, &[0], tagged());
    world.await_append(change).unwrap();
    world.append_in_turn(session, 0, 90);
    let all = visible(&mut world, EAST);
    kept.iter().for_each(|bookmark| assert_eq!(ending_of_read(&mut world, EAST, bookmark), Ok(())));
    for bookmark in &lost {
        assert_eq!(ending_of_read(&mut world, EAST, bookmark), Err(ReadError::Bookmark(other_history())));
        let guarded = world.append_if(session, None, &[0], tagged().unless_changed(bookmark));
        let refused = Refused::BadConditions(BadConditions::OtherHistory);
        assert_eq!(world.await_append(guarded), Err(AppendError::Refused(refused)));
        world.trim(session, vec![0.into()], bookmark.clone());
        assert_eq!(visible(&mut world, EAST), all);
    }
}

#[test]
fn a_joined_bookmark_is_refused_if_its_older_part_is_of_another_history() {
    let mut world = World::healthy(Shape::of(&[3], 2, 2));
    let backups = world.back_up_region(EAST);
    append_and_die(&mut world, EAST, 30);
    let lost = bookmark_of(&mut world, EAST, Start::End);
    world.roll_back(&backups);
    append_and_die(&mut world, EAST, 90);

    let session = world.new_session(EAST);
    let other = world.read(session, &[1], Start::End, Until::End);
    world.run_until("the read to end", |world| world.reading(other).ending.is_some());
    let joined = Bookmark::join([&lost, world.reading(other).bookmark.as_ref().unwrap()]).unwrap();
    let reader =
        world.read_sets(session, vec![0.into(), 1.into()], (Start::Bookmark(joined), None), Until::End);
    world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
    assert_eq!(world.reading(reader).ending, Some(Err(ReadError::Bookmark(other_history()))));
}

#[test]
fn a_reader_that_waits_for_its_place_to_be_copied_is_told_if_another_history_comes() {
    let mut world = World::healthy(Shape::of(&[3, 3], 1, 1));
    append_and_die(&mut world, EAST, 3);
    world.run_for(SECOND);
    let backups = world.back_up_region(EAST);
    world.drop_messages(|it| it.shipment().is_some());
    append_and_die(&mut world, EAST, 30);
    let start = Start::Bookmark(bookmark_of(&mut world, EAST, Start::End));
    let session = world.new_session(CENTRAL);
    let reader = world.read_sets(session, vec![0.into()], (start, None), Until::Forever);
    world.run_for(SECOND);
    assert_eq!(world.reading(reader).ending, None);

    world.roll_back(&backups);
    world.run_for(SECOND);
    world.clear_filter();
    append_and_die(&mut world, EAST, 90);
    world.run_for(SECOND);
    assert_eq!(world.reading(reader).delivered, []);
    assert_eq!(world.reading(reader).ending, Some(Err(ReadError::Bookmark(other_history()))));
}

#[test]
fn a_restore_gives_the_history_that_went_on() {
    let mut shape = Shape { trims_shards: true, ..Shape::of(&[3], 1, 1) };
    (shape.storage.has_bucket, shape.tuning.upload_after) = (true, SECOND / 10);
    fn has_cutoffs(world: &World) -> bool {
        world.paths_of(EAST).iter().any(|path| path.contains("/cutoffs/"))
    }
    let trim_everything = |world: &mut World| {
        let session = world.new_session(EAST);
        let reader = world.read(session, &[0], Start::Beginning, Until::End);
        world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
        world.trim(session, vec![0.into()], world.reading(reader).bookmark.clone().unwrap());
        world.run_until("the trim to be in the bucket", has_cutoffs);
        world.outwait(|world| world.unfinished_operation());
        world.kill_client(world.client_of(session));
    };
    let Excluded { mut world, absent, kept, .. } =
        exclude_the_only_copy_in(World::healthy(shape), 3, trim_everything);
    // BUG-331: the bucket has the only backup of the other history, so the region says so, and needs a new one.
    let backup = world.bucket().objects().clone();
    world.run_for(10 * SECOND);
    assert!(*world.bucket().objects() == backup, "the other history's backup was changed");
    let status = world.status();
    assert!(status.problems.iter().any(|it| it.contains("has a backup that its log lacks")), "{status}");
    assert!(has_cutoffs(&world) && status.regions[0].bucket.as_ref().unwrap().lag_ms > 0);
    world.wipe(absent);
    world.start(absent);
    world.run_for(5 * SECOND);
    world.change_settings(EAST, false, |it| it.bucket = Some("s3://new".into())).unwrap();
    // A copy that has the other history's trims is no better, though it has no manifests.
    world.bucket().objects().retain(|path, _| !path.contains("/manifests/"));
    world.run_for(10 * SECOND);
    let status = world.status();
    assert!(status.problems.iter().any(|it| it.contains("has a backup that its log lacks")), "{status}");
    world.change_settings(EAST, false, |it| it.bucket = Some("s3://newer".into())).unwrap();
    world.bucket().objects().clear();
    world.outwait(|world| {
        let status = world.status();
        status.regions[0].bucket.as_ref().is_none_or(|it| it.lag_ms > 0).then(|| status.to_string())
    });
    assert!(!has_cutoffs(&world));
    world.restore_cluster(&world.bucket().clone(), EAST).unwrap();
    world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
    assert_eq!(world.replay(EAST, &[0]), kept);
}

/// BUG-295 and 296. The first founding may have the higher controller epoch, and a record that it never committed.
#[test]
fn a_disk_from_a_founding_that_came_to_nothing_does_not_pass_for_the_region() {
    for seed in 1..=8 {
        let mut world = World::new(Shape::of(&[3], 1, 1), seed);
        let nodes = world.nodes_of(EAST);
        world.drop_messages(|it| it.replication().is_some());
        world.run_for(SECOND);
        let abandoned = world.disk(nodes[0]).clone();
        world.clear_filter();
        nodes.iter().for_each(|node| world.wipe(*node));
        nodes.iter().for_each(|node| world.start(*node));
        world.await_health();
        let session = world.new_session(EAST);
        let written = world.append_in_turn(session, 0, 3);
        let reader = world.read(session, &[0], Start::Beginning, Until::Forever);
        world.run_for(SECOND);

        nodes.iter().for_each(|node| world.crash(*node));
        world.restore(nodes[0], &abandoned);
        world.start(nodes[0]);
        world.run_for(3 * SECOND);
        assert_eq!(world.reading(reader).ending, None, "seed {seed}");
        nodes.iter().for_each(|node| world.start(*node));
        world.run_for(3 * SECOND);
        world.await_health();
        // BUG-364. It needs no operator, and what the node has dropped does not come back.
        nodes.iter().for_each(|node| world.crash(*node));
        nodes.iter().for_each(|node| world.start(*node));
        world.await_health();
        assert_eq!(world.replay(EAST, &[0]), written);
        world.finish();
    }
}
