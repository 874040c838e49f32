//! How a cluster gains lanes: their birth, each region's fence, and what waits for them (X2 and X4).

use std::time::Duration;

use sennit::{AppendError, Refused, Start, Until};
use sennit_protocol::messages::{ReplicationMessage, ShippingMessage};
use sennit_protocol::stored::splits_in;
use sennit_sim::{AppendId, Death, Party, Restores, Shape, World};
use sennit_wire::{AdminCommand, Lane, NodeId, Origin, Stream};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const FAR: Origin = Origin(2);
const SECOND: Duration = Duration::from_secs(1);
const SHARDS: &[u32] = &[0, 1, 2, 3, 4, 5, 6, 7];
const EPOCH_LANE: Lane = Lane(2);
/// It takes shards 2 and 6 from lane 0.
const CHILD: Lane = Lane(3);

fn shape(region_sizes: &[u16]) -> Shape {
    Shape::of(region_sizes, 2, 8)
}

/// Each region has a reader of every shard, and has made more admissions than a lane keeps.
fn old_cluster(shape: Shape) -> (World, Vec<AppendId>) {
    let mut world = World::healthy(shape);
    for region in world.regions() {
        let session = world.new_session(region);
        world.read(session, SHARDS, Start::Beginning, Until::Forever);
    }
    let appends = append_everywhere(&mut world, 100);
    (world, appends)
}

/// Begins so many appends in each region, 30 ms apart. Every third is atomic.
fn append_everywhere(world: &mut World, count: usize) -> Vec<AppendId> {
    let sessions = Vec::from_iter(world.regions().into_iter().map(|region| world.new_session(region)));
    let mut appends = Vec::new();
    for turn in 0..count {
        let mut shards = vec![SHARDS[turn % SHARDS.len()]];
        shards.extend((turn % 3 == 0).then(|| SHARDS[(turn + 1) % SHARDS.len()]));
        appends.extend(sessions.iter().map(|session| world.append(*session, &shards)));
        world.run_for(Duration::from_millis(30));
    }
    appends
}

#[track_caller]
fn assert_all_have(mut world: World, mut appends: Vec<AppendId>) {
    appends.extend(append_everywhere(&mut world, 16));
    // The SDK would wait for room while it sends a moved shard's appends again. The simulator's clients give up at once.
    appends.retain(|append| {
        !matches!(world.result(*append), Some(Err(AppendError::Refused(Refused::NeverSent(_)))))
    });
    appends.iter().for_each(|append| _ = world.await_append(*append).unwrap());
    world.await_health();
    appends.sort();
    for region in world.regions() {
        let mut found = world.replay(region, SHARDS);
        found.sort();
        assert_eq!(found, appends, "in {region}");
    }
    world.finish();
}

fn order(world: &mut World, region: Origin, lanes: u16) {
    world.order(region, AdminCommand::Grow { lanes });
}

fn cut(world: &mut World, one: Origin, other: Origin) {
    for (here, there) in world
        .nodes_of(one)
        .into_iter()
        .flat_map(|it| world.nodes_of(other).into_iter().map(move |to| (it, to)))
        .collect::<Vec<_>>()
    {
        world.cut(Party::Node(here), Party::Node(there));
        world.cut(Party::Node(there), Party::Node(here));
    }
}

fn retire(world: &mut World, region: Origin) {
    world.destroy_region(region);
    world.outwait(|world| {
        world.regions().into_iter().for_each(|it| world.order(it, AdminCommand::Retire(region)));
        (!world.status().healthy).then(|| world.status().to_string())
    });
}

#[test]
fn an_old_cluster_grows_under_load_to_the_most_that_any_region_was_asked_for() {
    for stagger in [0, 1] {
        let mut shape = shape(&[3, 4, 1]);
        shape.cluster.stagger = stagger;
        let (mut world, mut appends) = old_cluster(shape);
        order(&mut world, WEST, 3);
        order(&mut world, FAR, 7);
        order(&mut world, EAST, 1000);
        appends.extend(append_everywhere(&mut world, 100));
        let status = world.status();
        assert!(status.regions.iter().all(|it| it.lanes == 7 && it.growing.is_none()), "{status}");
        assert_eq!(status.lanes.len(), 3 * 7);
        assert_all_have(world, appends);
    }
}

#[test]
fn an_idle_cluster_grows_and_comes_to_rest() {
    let mut world = World::healthy(shape(&[3, 3]));
    world.grow(8);
    world.run_for(5 * SECOND);
    let tips = |world: &World| {
        let store = world.server(world.nodes_of(EAST)[0]).unwrap().store();
        Vec::from_iter(world.layout().all_lanes().map(|lane| store.last(lane)))
    };
    let before = tips(&world);
    world.run_for(10 * SECOND);
    assert_eq!(tips(&world), before);
}

#[test]
fn new_lanes_go_to_the_nodes_with_the_fewest() {
    let mut world = World::healthy(Shape::of(&[9], 2, 8));
    world.grow(8);
    let status = world.status();
    assert!(status.nodes.iter().all(|node| node.heads == 1 && (2..=4).contains(&node.replicas)), "{status}");
}

/// Stops at the very step after which east has got so far.
fn run_to_step(world: &mut World, step: usize) {
    let on_any = |world: &World, holds: &dyn Fn(&sennit_protocol::Server) -> bool| {
        world.nodes_of(EAST).into_iter().filter_map(|node| world.server(node)).any(holds)
    };
    let child = Stream { lane: CHILD, origin: EAST };
    world.run_until("the step", |world| match step {
        0 => on_any(world, &|it| it.lanes().any(|lane| lane == CHILD)),
        1 => on_any(world, &|it| it.store().tip(child).position.index > 0),
        2 => on_any(world, &|it| it.store().tail(EPOCH_LANE).any(|it| it.stream_state().fence.0 > 0)),
        3 => on_any(world, &|it| it.layout().lanes_in(EAST) > 2),
        4 => on_any(world, &|it| it.store().tail(CHILD).any(|it| it.stream_state().fence.0 > 0)),
        _ => on_any(world, &|it| it.layout().lanes_in(WEST) > 2),
    });
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn growth_outlives_the_death_of_each_head_at_each_step() {
    let victims: [fn(&World) -> Vec<NodeId>; 5] = [
        |world| Vec::from_iter(world.leader(EAST)),
        |world| world.replicas(EAST, EPOCH_LANE)[..1].to_vec(),
        |world| world.replicas(EAST, Lane(0))[..1].to_vec(),
        |world| world.replicas(EAST, CHILD).into_iter().take(1).collect(),
        |world| world.nodes_of(EAST),
    ];
    for (step, victims) in (0..6).flat_map(|step| victims.map(|it| (step, it))) {
        let (mut world, mut appends) = old_cluster(shape(&[5, 3]));
        order(&mut world, EAST, 4);
        appends.extend(append_everywhere(&mut world, 1));
        run_to_step(&mut world, step);
        let dead = victims(&world);
        dead.iter().for_each(|node| world.kill(*node, Death::PowerLoss));
        appends.extend(append_everywhere(&mut world, 30));
        dead.iter().for_each(|node| world.start(*node));
        world.grow(4);
        assert_all_have(world, appends);
    }
}

#[test]
fn growth_does_not_wait_for_a_node_that_is_down() {
    let (mut world, mut appends) = old_cluster(shape(&[4, 3]));
    let dead = world.nodes_of(EAST)[3];
    world.crash(dead);
    world.run_for(2 * SECOND);
    order(&mut world, EAST, 4);
    appends.extend(append_everywhere(&mut world, 100));
    assert_eq!([EAST, WEST].map(|it| world.layout().lanes_in(it)), [4, 4]);
    world.start(dead);
    assert_all_have(world, appends);
}

#[test]
fn growth_waits_out_a_cut_and_says_so() {
    let (mut world, mut appends) = old_cluster(shape(&[3, 3]));
    cut(&mut world, EAST, WEST);
    order(&mut world, EAST, 4);
    appends.extend(append_everywhere(&mut world, 200));
    assert!(world.layout().splits().is_empty());
    let status = world.status();
    assert!(
        status.warnings.iter().any(|it| it.contains("growing to 4 lanes: it waits until it can reach")),
        "{status}"
    );
    world.mend_all();
    world.run_until("the splits", |world| world.layout().splits().len() == 2);
    assert_all_have(world, appends);
}

/// The new lane has opened in east, and then loses every member while west is still out of reach.
#[test]
fn a_new_lane_that_is_down_is_not_split_into() {
    let (mut world, mut appends) = old_cluster(shape(&[12, 3]));
    cut(&mut world, EAST, WEST);
    order(&mut world, EAST, 3);
    world.run_for(3 * SECOND);
    let members = world.replicas(EAST, CHILD);
    members.iter().for_each(|node| world.crash(*node));
    world.run_for(5 * SECOND);
    world.mend_all();
    world.run_for(5 * SECOND);
    assert_eq!(world.layout().lanes_in(EAST), 2);
    let status = world.status();
    assert!(status.warnings.iter().any(|it| it.contains("and lane 3 is waiting")), "{status}");
    members.iter().for_each(|node| world.start(*node));
    appends.extend(append_everywhere(&mut world, 100));
    assert_eq!(world.layout().lanes_in(EAST), 3);
    assert_all_have(world, appends);
}

#[test]
fn growth_waits_for_room_on_full_disks() {
    let (mut world, mut appends) = old_cluster(shape(&[3, 3]));
    world.await_health();
    world.nodes_of(EAST).into_iter().for_each(|node| world.fill_disk(node, Some(0)));
    world.run_for(2 * SECOND);
    order(&mut world, WEST, 4);
    world.run_for(5 * SECOND);
    assert_eq!(world.layout().lanes_in(EAST), 2);
    world.nodes_of(EAST).into_iter().for_each(|node| world.fill_disk(node, None));
    world.run_until("the splits", |world| [EAST, WEST].map(|it| world.layout().lanes_in(it)) == [4, 4]);
    world.await_health();
    appends.extend(append_everywhere(&mut world, 16));
    assert_all_have(world, appends);
}

/// X2. Far has no stream in the new lanes, and never will.
#[test]
fn a_cluster_grows_beside_a_retired_region() {
    let (mut world, appends) = old_cluster(shape(&[3, 3, 3]));
    world.await_health();
    retire(&mut world, FAR);
    world.grow(4);
    let status = world.status();
    assert!(status.healthy && status.warnings.is_empty(), "{status}");
    assert_all_have(world, appends);
}

/// X2. West's entries stay in the old lanes for as long as it has not split, and are admitted meanwhile.
#[test]
fn a_region_that_cannot_split_holds_up_nobody() {
    let (mut world, mut appends) = old_cluster(shape(&[3, 3]));
    let (east, west) = (world.nodes_of(EAST), world.nodes_of(WEST));
    order(&mut world, WEST, 4);
    world.run_until("west's lanes", |world| world.replicas(WEST, CHILD).len() == 3);
    world.drop_messages(move |it| {
        let is_between =
            |from: &NodeId| it.from == Party::Node(*from) && west.iter().any(|to| it.to == Party::Node(*to));
        east.iter().any(is_between)
            && !matches!(
                it.shipping(),
                Some(ShippingMessage::Ping(_) | ShippingMessage::Pull(_) | ShippingMessage::Grant(_))
            )
    });
    world.run_until("east's split", |world| world.layout().lanes_in(EAST) == 4);
    let session = world.new_session(WEST);
    let late = world.append(session, &SHARDS[SHARDS.len() - 1..]);
    world.run_for(SECOND);
    assert_eq!(world.layout().lanes_in(WEST), 2);
    assert!(world.replay(EAST, SHARDS).contains(&late));
    world.clear_filter();
    appends.push(late);
    assert_all_have(world, appends);
}

/// West begins to copy the new lanes long after it has admitted their first records, which have no entries.
#[test]
fn a_new_lanes_first_records_are_copied_and_kept_until_its_split_is_admitted() {
    let mut shape = shape(&[3, 3]);
    shape.storage.retain_age = Some(SECOND / 2);
    let (mut world, _) = old_cluster(shape);
    world.drop_messages(|it| {
        it.shipment().is_some_and(|it| it.stream == Stream { lane: CHILD, origin: EAST })
    });
    order(&mut world, EAST, 3);
    append_everywhere(&mut world, 200);
    let trimmed = |world: &World| {
        let head = world.server(world.replicas(EAST, CHILD)[0]).unwrap();
        head.store().trim(Stream { lane: CHILD, origin: EAST }).index()
    };
    assert_eq!(trimmed(&world), 0);
    world.clear_filter();
    world.await_health();
    world.run_until("a trim", |world| trimmed(world) > 0);
}

/// The entry that told of the split has been trimmed, and east has written to the new lanes since.
#[test]
fn a_region_that_is_added_later_gets_the_new_lanes_entries_and_splits_too() {
    let mut shape = shape(&[3, 3]);
    shape.storage.retain_age = Some(SECOND);
    let mut world = World::with_regions(1, shape, 1);
    let await_status =
        |world: &mut World| world.outwait(|it| (!it.status().healthy).then(|| it.status().to_string()));
    await_status(&mut world);
    order(&mut world, EAST, 4);
    append_everywhere(&mut world, 100);
    world.run_for(5 * SECOND);
    world.change_settings(EAST, false, |it| it.set_retain_age(None)).unwrap();
    let store = world.server(world.nodes_of(EAST)[0]).unwrap().store();
    let trimmed = store.trim(Stream { lane: EPOCH_LANE, origin: EAST }).through.closed;
    assert!(world.layout().first_epoch(Stream { lane: CHILD, origin: EAST }).is_some_and(|it| it <= trimmed));
    let appends = append_everywhere(&mut world, 16);

    world.add_region();
    world.run_for(5 * SECOND);
    world.change_settings(WEST, false, |it| it.set_retain_age(None)).unwrap();
    for node in world.nodes_of(EAST) {
        world.crash(node);
        world.start(node);
        world.run_for(2 * SECOND);
    }
    await_status(&mut world);
    world.run_until("west's split", |world| world.layout().lanes_in(WEST) == 4);
    assert_eq!(world.replay(WEST, SHARDS), appends);
}

#[test]
fn a_region_is_added_under_load_and_no_node_restarts() {
    let mut shape = shape(&[3, 3, 3]);
    (shape.storage.has_bucket, shape.tuning.upload_after) = (true, SECOND / 2);
    let mut world = World::with_regions(2, shape, 1);
    let await_status =
        |world: &mut World| world.outwait(|it| (!it.status().healthy).then(|| it.status().to_string()));
    await_status(&mut world);
    let generations =
        |world: &World| Vec::from_iter(world.status().lanes.iter().take(4).map(|it| it.generation));
    let (before, old) = (generations(&world), [world.nodes_of(EAST), world.nodes_of(WEST)].concat());
    let mut appends = append_everywhere(&mut world, 80);
    world.add_region();
    for node in old {
        world.introduce_regions(node);
        appends.extend(append_everywhere(&mut world, 10));
    }
    await_status(&mut world);
    appends.extend(append_everywhere(&mut world, 10));
    world.run_for(3 * SECOND);
    assert_eq!(generations(&world), before);
    for region in [EAST, WEST, FAR] {
        assert_eq!(world.replay(region, SHARDS).len(), appends.len(), "in {region}");
    }
    let (head, stream) = (world.replicas(EAST, Lane(0))[0], Stream { lane: Lane(0), origin: FAR });
    assert!(world.server(head).unwrap().store().archived(stream) > 0);
}

#[test]
fn retention_goes_on_through_a_split_and_takes_the_new_lanes_entries_too() {
    let mut shape = shape(&[3, 3]);
    shape.storage.retain_age = Some(SECOND);
    let mut world = World::healthy(shape);
    append_everywhere(&mut world, 50);
    order(&mut world, EAST, 4);
    append_everywhere(&mut world, 150);
    world.run_for(10 * SECOND);
    for (region, lane) in
        [EAST, WEST].into_iter().flat_map(|it| world.layout().data_lanes().map(move |lane| (it, lane)))
    {
        let store = world.server(world.replicas(region, lane)[0]).unwrap().store();
        for stream in [EAST, WEST].map(|origin| Stream { lane, origin }) {
            assert_eq!(
                store.trim(stream).through.entries,
                store.tip(stream).entries,
                "{stream:?} in {region}"
            );
        }
    }
    world.finish();
}

/// One lane goes back to before the split, which the map and the other lanes still have.
#[test]
fn overruled_lanes_take_back_the_split() {
    for lane in [EPOCH_LANE, Lane(0), CHILD] {
        let mut world = World::healthy(Shape::of(&[15], 2, 8));
        world.run_for(30 * SECOND);
        let before = world.back_up_region(EAST);
        world.grow(4);
        let (splits, members) = (world.layout().splits().clone(), world.replicas(EAST, lane));
        let numberings =
            |world: &World| world.server(world.leader(EAST).unwrap()).unwrap().report().routes.numberings;
        let numbered = numberings(&world);
        world.run_for(2 * SECOND);
        world.roll_back(&Vec::from_iter(before.into_iter().filter(|(node, _)| members.contains(node))));
        world.run_for(5 * SECOND);
        assert!(!world.status().healthy);
        let known = splits.clone();
        let second_splits = world.count_messages(move |it| {
            let Some((_, ReplicationMessage::Replicate(sent))) = it.replication() else { return false };
            sent.record.iter().flat_map(splits_in).any(|split| !known.iter().any(|it| it == split))
        });
        world.outwait(|world| {
            world.order(EAST, AdminCommand::Overrule(lane));
            (!world.status().healthy).then(|| world.status().to_string())
        });
        let renumbered = numberings(&world);
        assert!(renumbered.lanes[0] > numbered.lanes[0]);
        assert_eq!(renumbered.lanes[1] > numbered.lanes[1], lane == EPOCH_LANE);
        let mut appends = append_everywhere(&mut world, 16);
        appends.iter().for_each(|append| _ = world.await_append(*append).unwrap());
        assert_eq!((world.layout().splits(), second_splits.count()), (&splits, 0));
        world.grow(8);
        appends.extend(append_everywhere(&mut world, 16));
        appends.iter().for_each(|append| _ = world.await_append(*append).unwrap());
    }
}

/// Every lane goes back to before the split. A node that has no lane still has the map.
#[test]
fn a_split_that_only_the_map_has_is_taken_back() {
    let mut world = World::healthy(Shape::of(&[15], 2, 8));
    world.run_for(30 * SECOND);
    let before = world.back_up_region(EAST);
    // A second split would then have another fence.
    append_everywhere(&mut world, 16);
    world.run_for(SECOND);
    world.grow(3);
    world.run_for(2 * SECOND);
    let splits = world.layout().splits().clone();
    let members = Vec::from_iter(world.layout().all_lanes().flat_map(|lane| world.replicas(EAST, lane)));
    world.roll_back(&Vec::from_iter(before.into_iter().filter(|(node, _)| members.contains(node))));
    world.run_for(5 * SECOND);
    let known = splits.clone();
    let second_splits = world.count_messages(move |it| {
        let Some((_, ReplicationMessage::Replicate(sent))) = it.replication() else { return false };
        sent.record.iter().flat_map(splits_in).any(|split| !known.iter().any(|it| it == split))
    });
    world.outwait(|world| {
        let status = world.status();
        for lane in status.lanes.iter().chain(&status.epoch_lanes).filter(|it| it.waiting.is_some()) {
            world.order(EAST, AdminCommand::Overrule(Lane(lane.lane)));
        }
        (!status.healthy).then(|| status.to_string())
    });
    for append in append_everywhere(&mut world, 16) {
        world.await_append(append).unwrap();
    }
    assert_eq!((world.layout().splits(), second_splits.count()), (&splits, 0));
}

fn replay(it: &mut Restores, region: Origin) -> Vec<(sennit_wire::Stamp, Vec<u8>)> {
    it.run_in(region, async |session| {
        let mut reader = session.read(SHARDS.iter().copied(), Start::Beginning, Until::End).await.unwrap();
        let mut found = Vec::new();
        while let Some(entry) = reader.next().await.transpose().unwrap() {
            found.push((entry.stamp, entry.data.to_vec()));
        }
        found
    })
}

#[test]
fn a_restore_to_before_or_after_a_split_gives_the_same_entries_in_the_same_order() {
    let mut shape = shape(&[3, 3]);
    shape.tuning.upload_after = SECOND / 2;
    for moment in ["before", "during", "after"] {
        let mut it = Restores::new(shape.clone(), 2, 1);
        append_everywhere(&mut it.world, 80);
        it.world.run_for(3 * SECOND);
        let (early_backup, early) = (it.world.bucket().clone(), replay(&mut it, EAST));
        if moment == "during" {
            it.hold_uploads(CHILD);
        }
        it.world.grow(4);
        append_everywhere(&mut it.world, 30);
        it.world.run_for(3 * SECOND);
        let (splits, all) = (it.world.layout().splits().clone(), replay(&mut it, EAST));
        let backup = if moment == "before" { early_backup } else { it.world.bucket().clone() };
        it.restore_from(&backup, EAST);
        assert_eq!(replay(&mut it, EAST), if moment == "after" { all } else { early }, "{moment}");

        it.world.run_for(3 * SECOND);
        let layout = it.world.layout();
        assert_eq!([EAST, WEST].map(|it| layout.lanes_in(it)), [if moment == "before" { 2 } else { 4 }; 2]);
        assert_eq!(*layout.splits() == splits, moment == "after");
        let before = replay(&mut it, WEST).len();
        append_everywhere(&mut it.world, 16);
        it.world.run_for(SECOND);
        assert_eq!(replay(&mut it, WEST).len(), before + 32, "{moment}");
    }
}

#[test]
fn a_backup_that_has_lost_a_new_lanes_manifests_is_refused() {
    let mut shape = shape(&[3]);
    shape.tuning.upload_after = SECOND / 2;
    let mut it = Restores::new(shape, 1, 1);
    it.world.grow(4);
    append_everywhere(&mut it.world, 30);
    it.world.run_for(3 * SECOND);
    it.world.rehearse_restore(EAST).unwrap();
    for path in it.world.paths_of(EAST).iter().filter(|path| path.contains("/3/manifests/")) {
        sennit_storage::Bucket::delete(it.world.bucket(), path).unwrap();
    }
    assert!(it.world.rehearse_restore(EAST).is_err());
}
