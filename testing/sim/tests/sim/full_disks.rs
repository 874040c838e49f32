//! Disks that are full, or hover there.

use std::time::Duration;

use sennit::{Retain, Start, Topic, Until};
use sennit_sim::{AppendId, Process, SessionId, Shape, World};
use sennit_storage::Space;
use sennit_wire::{Lane, NodeId, Origin, Refusal, Shard};

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(10);

fn is_full(world: &World, node: NodeId) -> bool {
    world.server(node).unwrap().store().space() != Space::Plenty
}

/// The longest that an atomic append waits for its answer, while a member is full for 100 ms in every 200. The only
/// spare node was lately full too, so the member leaves only if two replicas are enough.
fn longest_wait(min_replicas: u8, place: usize, sync_delay: Duration, seed: u64) -> Duration {
    let mut shape = Shape::of(&[4], 2, 2);
    shape.tuning.min_replicas = min_replicas;
    let mut world = World::new(shape, seed);
    world.await_health();
    let (session, members) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
    let spare = world.nodes_of(EAST).into_iter().find(|node| !members.contains(node)).unwrap();
    let (hovering, too_little) = (members[place], Some(world.shape().storage.reserve_bytes * 3 / 4));
    members.iter().for_each(|node| world.delay_syncs(*node, sync_delay));
    world.fill_disk(spare, too_little);
    world.run_until("a full spare", |world| is_full(world, spare));
    world.run_for(SECOND / 4);
    world.fill_disk(spare, None);

    let (mut waiting, mut longest, mut fillings) = (Vec::new(), Duration::ZERO, 0);
    for step in 0..400 {
        // A store measures its disk every 100 ms. If that falls just as the disk changes, it misses fillings by chance.
        if step >= 200 && fillings >= 5 {
            break;
        }
        let was_full = is_full(&world, hovering);
        world.fill_disk(hovering, too_little.filter(|_| step % 20 >= 10));
        // A store with room measures its disk only once a second, by the wall clock.
        world.jump_wall_clock(hovering, 1000);
        waiting.push((world.append(session, &[0, 1]), world.now()));
        world.run_for(STEP);
        waiting.retain(|(append, _)| world.result(*append).is_none());
        longest = longest.max(waiting.first().map_or(Duration::ZERO, |(_, began)| world.now() - *began));
        fillings += u32::from(!was_full && is_full(&world, hovering));
    }
    assert!(
        fillings >= 5,
        "it filled {fillings} times, as member {place} with {sync_delay:?}, in seed {seed}"
    );
    assert_eq!(world.replicas(EAST, Lane(0)) == members, min_replicas == 3);
    world.fill_disk(hovering, None);
    world.finish();
    longest
}

fn assert_no_long_wait(min_replicas: u8, syncs_ms: impl IntoIterator<Item = u64>) {
    assert_no_long_wait_in(1, min_replicas, syncs_ms);
}

fn assert_no_long_wait_in(seed: u64, min_replicas: u8, syncs_ms: impl IntoIterator<Item = u64>) {
    for sync_ms in syncs_ms {
        for place in 0..3 {
            let longest = longest_wait(min_replicas, place, Duration::from_millis(sync_ms), seed);
            assert!(
                longest < SECOND / 2,
                "an append waited {longest:?}, with member {place} and syncs of {sync_ms} ms, in seed {seed}"
            );
        }
    }
}

/// Seed 80000087.
#[test]
fn a_member_that_hovers_at_full_holds_no_append_for_half_a_second() {
    assert_no_long_wait(2, [0, 10, 20]);
    assert_no_long_wait(3, [0, 10, 20]);
}

/// BUG-1020.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_hovering_member_holds_no_append_for_half_a_second_if_syncs_are_slow() {
    assert_no_long_wait(2, 40..60);
}

/// BUG-1020.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_hovering_member_that_must_stay_holds_no_append_for_half_a_second() {
    assert_no_long_wait(3, 40..60);
}

/// BUG-1020.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_hovering_member_that_must_stay_holds_no_append_long_in_any_seed() {
    (2..=16).for_each(|seed| assert_no_long_wait_in(seed, 3, 40..60));
}

/// Keeps the disks inside their reserves for so long, whatever their nodes free.
fn keep_full(world: &mut World, nodes: &[NodeId], duration: Duration) {
    let (end, free_bytes) = (world.now() + duration, world.shape().storage.reserve_bytes * 3 / 4);
    while world.now() < end {
        nodes.iter().for_each(|node| world.fill_disk(*node, Some(free_bytes)));
        world.run_for(STEP);
    }
}

/// BUG-686.
#[test]
fn a_full_member_leaves_with_no_spare_node_and_returns_when_it_has_room() {
    for full in (0..3).map(NodeId) {
        let mut world = World::healthy(Shape::plain(1));
        world.watch_status();
        let session = world.new_session(EAST);
        let mut appends = world.append_in_turn(session, 0, 5);
        keep_full(&mut world, &[full], 2 * SECOND);
        appends.extend(world.append_in_turn(session, 0, 5));
        assert!((0..4).all(|lane| !world.replicas(EAST, Lane(lane)).contains(&full)));
        let mut status = world.status();
        assert!(!status.healthy, "{status}");
        status.excuse_full_disks();
        assert!(status.healthy, "{status}");

        world.fill_disk(full, None);
        world.await_health();
        assert_eq!(world.replay(EAST, &[0]), appends);
        world.finish();
    }
}

#[test]
fn full_members_stay_if_too_few_nodes_have_room() {
    let mut world = World::healthy(Shape::plain(1));
    let (session, members) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
    let appends = world.append_in_turn(session, 0, 5);
    keep_full(&mut world, &members[1..], 5 * SECOND);
    let refused = world.append(session, &[0]);
    assert_eq!(world.await_append(refused), Err(Refusal::DiskFull.into()));
    assert_eq!(world.replay(EAST, &[0]), appends);

    // Whichever of them gets room, there are then enough.
    for (freed, full) in [(members[1], members[2]), (members[2], members[1])] {
        keep_full(&mut world, &members[1..], 5 * SECOND);
        world.fill_disk(freed, None);
        keep_full(&mut world, &[full], 5 * SECOND);
        world.append_in_turn(session, 0, 5);
    }
    world.finish();
}

/// Appends until it has been refused for ten seconds, and returns what was taken.
fn fill_region(world: &mut World, session: SessionId) -> Vec<AppendId> {
    let (mut appends, mut taken_at) = (Vec::new(), world.now());
    while world.now() - taken_at < 10 * SECOND {
        let append = world.append_sized(session, &[0], 16 << 10);
        match world.await_append(append) {
            Ok(_) => {
                appends.push(append);
                taken_at = world.now();
            }
            Err(error) => {
                assert_eq!(error, Refusal::DiskFull.into());
                world.run_for(SECOND);
            }
        }
    }
    appends
}

/// The node that fills first has left its lanes by the time of the trim.
#[test]
fn a_region_that_filled_a_node_at_a_time_serves_reads_takes_a_trim_and_resumes() {
    let mut shape = Shape { trims_shards: true, ..Shape::plain(1) };
    shape.storage.segment_bytes = 64 << 10;
    let mut world = World::healthy(shape);
    for (node, free_bytes) in world.nodes_of(EAST).into_iter().zip([1 << 20, 2 << 20, 3 << 20]) {
        world.fill_disk(node, Some(free_bytes));
    }
    let session = world.new_session(EAST);
    for _ in 0..2 {
        let appends = fill_region(&mut world, session);
        assert!(appends.len() > 64, "only {} were taken, which the smallest disk holds", appends.len());
        let reader = world.read(session, &[0], Start::Oldest, Until::End);
        world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
        assert_eq!(world.reading(reader).delivered, appends);
        world.trim(session, vec![0.into()], world.reading(reader).bookmark.clone().unwrap());
        world.await_health();
    }
    world.finish();
}

/// BUG-299.
#[test]
fn a_disk_that_hovers_at_full_is_never_called_healthy() {
    let mut world = World::healthy(Shape::plain(1));
    let (node, free_bytes) = (world.nodes_of(EAST)[0], world.shape().storage.reserve_bytes * 3 / 4);
    let session = world.new_session(EAST);
    for _ in 0..3 {
        world.fill_disk(node, Some(free_bytes));
        world.append(session, &[0]);
        world.run_until("a full disk", |world| is_full(world, node));
        world.fill_disk(node, None);
        assert!(!world.run_at_most(Duration::from_secs(2), |world| world.status().healthy));
    }
    world.finish();
}

/// BUG-1825. Retention may never leave a node a whole reserve to spare.
#[test]
fn a_full_node_is_taken_back_for_a_little_room_that_lasts() {
    let mut world = World::healthy(Shape::plain(1));
    let (session, members) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
    let reserve_bytes = world.shape().storage.reserve_bytes;
    for _ in 0..=reserve_bytes / (16 << 10) {
        let append = world.append_sized(session, &[0], 16 << 10);
        world.await_append(append).unwrap();
    }
    keep_full(&mut world, &members[2..], SECOND);
    assert!(!world.replicas(EAST, Lane(0)).contains(&members[2]), "it never left");
    world.outwait(|world| {
        world.fill_disk(members[2], Some(reserve_bytes * 3 / 2));
        (!world.replicas(EAST, Lane(0)).contains(&members[2])).then(|| "it is still left out".into())
    });
    world.fill_disk(members[2], None);
    world.finish();
}

/// BUG-1822. Compaction gives a full node a little room, which its lanes would use up at once.
#[test]
fn a_full_node_is_not_taken_back_for_a_sliver_of_room() {
    let mut world = World::healthy(Shape::plain(1));
    let (session, members) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
    let reserve_bytes = world.shape().storage.reserve_bytes;
    for _ in 0..=reserve_bytes / (16 << 10) {
        let append = world.append_sized(session, &[0], 16 << 10);
        world.await_append(append).unwrap();
    }
    let sliver = Some(reserve_bytes * 5 / 4);
    keep_full(&mut world, &members[2..], SECOND);
    for _ in 0..1000 {
        world.fill_disk(members[2], sliver);
        world.run_for(STEP);
        assert!(!world.replicas(EAST, Lane(0)).contains(&members[2]), "it was taken back");
    }
    let mut status = world.status();
    status.excuse_full_disks();
    assert!(status.healthy, "{status}");

    // Once too few have room, the lane takes it back, and keeps its members however they hover.
    keep_full(&mut world, &members[1..2], SECOND);
    for turn in 0..6 {
        members[1..].iter().for_each(|node| world.fill_disk(*node, sliver));
        keep_full(&mut world, &[members[1 + turn % 2]], 5 * SECOND);
        assert_eq!(world.replicas(EAST, Lane(0)).len(), 3, "a member left");
    }
    members.iter().for_each(|node| world.fill_disk(*node, None));
    world.finish();
}

/// BUG-2750. About a seventh of each segment is padding, which is too little to compact while there is room.
#[test]
fn a_full_disk_is_compacted_until_its_node_can_take_lanes() {
    let mut shape = Shape::plain(1);
    (shape.storage.segment_bytes, shape.storage.reserve_bytes) = (768 << 10, 2 << 20);
    shape.storage.compact_after = Some(SECOND / 2);
    let mut world = World::healthy(shape);
    let (session, node) = (world.new_session(EAST), world.replicas(EAST, Lane(0))[2]);
    for turn in 0..312 {
        // Every eighth entry can be compressed.
        let append = world.append_sized(session, &[0], if turn % 8 == 0 { 8 } else { 64 << 10 });
        world.await_append(append).unwrap();
    }
    world.run_for(5 * SECOND);
    world.fill_disk(node, Some(world.shape().storage.reserve_bytes));
    world.run_until("it to leave", |world| !world.replicas(EAST, Lane(0)).contains(&node));
    world.run_for(15 * SECOND);
    assert!(world.status().healthy, "{}", world.status());
    world.fill_disk(node, None);
    world.finish();
}

/// Appends entries that do not compress, with a pause after each, until one is refused. Returns how many were taken.
fn append_noise(world: &mut World, region: Origin, count: usize, bytes: usize, pause: Duration) -> usize {
    let (process, mut random) = (world.new_process(region), fastrand::Rng::with_seed(world.now().0));
    let is_taken = |_: &usize| {
        let (session, mut data) = (process.client().session(), vec![0; bytes]);
        random.fill(&mut data);
        let result = world.block_on(&process, async move { session.append(0, data).await });
        world.run_for(pause);
        result.is_ok()
    };
    (0..count).take_while(is_taken).count()
}

/// Three regions whose disks of 8 MiB have 4.5 MB that stays.
fn regions_with_history(retain_age: Option<Duration>) -> World {
    let mut shape = Shape::of(&[3, 3, 3], 1, 1);
    (shape.storage.max_bytes, shape.storage.reserve_bytes) = (Some(8 << 20), 256 << 10);
    (shape.storage.retain_age, shape.storage.compact_after) = (retain_age, Some(SECOND / 2));
    let mut world = World::healthy(shape);
    assert_eq!(append_noise(&mut world, EAST, 15, 300_000, SECOND / 2), 15);
    // Compaction frees the padding, of which the writer has more.
    world.run_for(5 * SECOND);
    world
}

/// Each region appends in a split until it is refused, which must take at least so many entries.
fn assert_a_full_split_heals(mut world: World, least: usize) {
    (0..3).for_each(|region| world.isolate(Origin(region)));
    world.run_for(3 * SECOND);
    for region in (0..3).map(Origin) {
        let taken = append_noise(&mut world, region, 100, 50_000, STEP);
        assert!((least..100).contains(&taken), "the split took {taken} entries");
    }
    world.mend_all();
    world.run_for(20 * SECOND);
    let status = world.status();
    assert!(status.healthy, "it has not healed: {status}");
}

/// BUG-3741.
#[test]
fn backlogs_fit_beside_the_entries_that_stay() {
    assert_a_full_split_heals(regions_with_history(Some(3600 * SECOND)), 8);
}

/// BUG-3741.
#[test]
fn backlogs_fit_in_regions_with_no_retention() {
    assert_a_full_split_heals(regions_with_history(None), 8);
}

/// East has a sixth of the others' room, and has had time to say so.
fn regions_with_a_small_one(retain_age: Option<Duration>) -> World {
    let mut world = regions_with_history(retain_age);
    world.nodes_of(EAST).into_iter().for_each(|node| world.fill_disk(node, Some(800_000)));
    world.run_for(3 * SECOND);
    world
}

/// BUG-3741.
#[test]
fn backlogs_fit_in_a_region_with_less_room_than_the_others() {
    assert_a_full_split_heals(regions_with_a_small_one(Some(3600 * SECOND)), 1);
}

/// The split begins before east has said how little room it has.
#[test]
#[ignore = "open bug: BUG-3741"]
#[should_panic(expected = "it has not healed")]
fn open_bug_backlogs_fit_in_a_region_that_loses_its_room_just_before_the_split() {
    let mut world = regions_with_history(Some(3600 * SECOND));
    world.nodes_of(EAST).into_iter().for_each(|node| world.fill_disk(node, Some(800_000)));
    assert_a_full_split_heals(world, 1);
}

fn restart_all(world: &mut World) {
    let nodes = Vec::from_iter(world.regions().into_iter().flat_map(|region| world.nodes_of(region)));
    for node in nodes {
        world.crash(node);
        world.start(node);
        world.run_for(SECOND);
    }
}

/// BUG-3741.
#[test]
fn restarts_in_a_split_neither_renew_a_share_nor_forget_a_smaller_region() {
    for mut world in [regions_with_history(None), regions_with_a_small_one(None)] {
        (0..3).for_each(|region| world.isolate(Origin(region)));
        for _ in 0..3 {
            restart_all(&mut world);
            world.run_for(3 * SECOND);
            (0..3).for_each(|region| _ = append_noise(&mut world, Origin(region), 100, 50_000, STEP));
        }
        assert_a_full_split_heals(world, 0);
    }
}

#[test]
fn a_region_that_is_full_does_not_stop_the_others_even_if_it_is_then_cut_off() {
    let mut world = regions_with_history(None);
    let east = world.nodes_of(EAST);
    keep_full(&mut world, &east, 3 * SECOND);
    assert_eq!(append_noise(&mut world, Origin(1), 5, 1000, STEP), 5);
    world.isolate(EAST);
    world.run_for(3 * SECOND);
    assert_eq!(append_noise(&mut world, Origin(1), 5, 1000, STEP), 5);
}

/// Appends entries that compress to about a quarter, until one is refused. Returns how many were taken.
fn append_text(world: &mut World, region: Origin, shard: Shard, count: usize, bytes: usize) -> usize {
    let (process, mut random) = (world.new_process(region), fastrand::Rng::with_seed(world.now().0));
    let is_taken = |_: &usize| {
        let (session, mut noise) = (process.client().session(), vec![0; bytes / 4]);
        random.fill(&mut noise);
        world.block_on(&process, async move { session.append(shard, noise.repeat(4)).await }).is_ok()
    };
    (0..count).take_while(is_taken).count()
}

/// BUG-4436.
#[test]
fn backlogs_fit_though_the_entries_that_retain_bytes_keeps_are_compressed() {
    let mut shape = Shape::of(&[3, 3, 3], 1, 1);
    (shape.storage.max_bytes, shape.storage.reserve_bytes) = (Some(8 << 20), 256 << 10);
    (shape.storage.retain_bytes, shape.storage.compact_after) = (Some(6 << 20), Some(SECOND / 2));
    let mut world = World::healthy(shape);
    let (process, mut random) = (world.new_process(EAST), fastrand::Rng::with_seed(1));
    for _ in 0..13 {
        let (session, noise) =
            (process.client().session(), Vec::from_iter((0..300_000).map(|_| random.u8(..))));
        world.block_on(&process, async move {
            let ledger = session.client().create_topic_with("ledger", 1, Retain::Forever).await.unwrap();
            session.append(&ledger, noise).await.unwrap();
        });
        world.run_for(SECOND / 2);
    }
    for _ in 0..10 {
        assert_eq!(append_text(&mut world, EAST, Shard(0), 8, 100_000), 8);
        world.run_for(SECOND);
    }
    assert_a_full_split_heals(world, 8);
}

/// Small records are shipped and repaired as bundles, which are not compressed.
#[test]
fn compressed_records_overfill_no_disk_in_a_heal_or_a_repair() {
    let mut world = regions_with_history(Some(3600 * SECOND));
    (0..3).for_each(|region| world.isolate(Origin(region)));
    world.run_for(3 * SECOND);
    for region in (0..3).map(Origin) {
        assert!((50..5000).contains(&append_text(&mut world, region, Shard(0), 5000, 7000)));
    }
    let nodes = Vec::from_iter(world.regions().into_iter().flat_map(|region| world.nodes_of(region)));
    let watch = |world: &mut World| {
        for _ in 0..2000 {
            world.run_for(STEP);
            let used_bytes = nodes.iter().map(|node| world.server(*node).unwrap().store().used_bytes());
            // Compaction may write one pack beyond a quota, before it frees any room.
            let most = used_bytes.max().unwrap();
            assert!(most <= 9 << 20, "a disk has {most} bytes");
        }
        assert!(world.status().healthy, "{}", world.status());
    };
    world.mend_all();
    watch(&mut world);
    world.wipe(NodeId(0));
    world.start(NodeId(0));
    watch(&mut world);
}

/// Two regions, of which east refuses appends: for its share in a split, or because its disks are full.
fn with_east_full(is_split: bool) -> (World, Process, Topic) {
    let mut shape = Shape::of(&[3, 3], 1, 1);
    (shape.storage.max_bytes, shape.storage.reserve_bytes) = (Some(8 << 20), 2 << 20);
    let mut world = World::healthy(shape);
    let process = world.new_process(EAST);
    let session = process.client().session();
    let orders = world.block_on(&process, async move {
        let orders = session.client().create_topic("orders", 1).await.unwrap();
        session.append(&orders, "order").await.unwrap();
        orders
    });
    if is_split {
        world.isolate(Origin(1));
        world.run_for(3 * SECOND);
    }
    // Compaction gives some room back.
    while append_noise(&mut world, EAST, 1000, 30_000, STEP) + append_noise(&mut world, EAST, 1000, 100, STEP)
        > 0
    {
        world.run_for(2 * SECOND);
    }
    (world, process, orders)
}

/// BUG-3744.
#[test]
fn a_group_begins_and_commits_in_a_full_region() {
    for is_split in [false, true] {
        let (mut world, process, orders) = with_east_full(is_split);
        // So that no compaction can make room for ordinary appends meanwhile.
        for node in world.nodes_of(EAST) {
            let free_bytes = world.server(node).unwrap().store().report().free_bytes;
            world.fill_disk(node, Some(free_bytes - 500_000));
        }
        world.run_for(2 * SECOND);
        let session = process.client().session();
        world.block_on(&process, async move {
            let refused = async || session.append(&orders, "late").await.unwrap_err().refusal();
            assert_eq!(refused().await, Some(Refusal::DiskFull));
            let mut member = session.join_group("mailer", &orders, Default::default()).await.unwrap();
            if is_split {
                session.client().move_group("mailer", sennit::GroupMove::HereByForce).await.unwrap();
            }
            assert_eq!(member.next_batch(10).await.unwrap().unwrap().len(), 1);
            assert_eq!(refused().await, Some(Refusal::DiskFull));
            member.commit().await.unwrap();
        });
    }
}

#[test]
fn control_records_have_a_limit_too_and_the_split_still_heals() {
    let (mut world, process, _) = with_east_full(true);
    let session = process.client().session();
    let taken = world.block_on(&process, async move {
        let log = session.client().create_topic("_group.flood", 1).await.unwrap();
        let (mut random, mut taken) = (fastrand::Rng::with_seed(1), 0);
        while session.append(&log, Vec::from_iter((0..10_000).map(|_| random.u8(..)))).await.is_ok() {
            taken += 1;
        }
        taken
    });
    assert!((5..50).contains(&taken), "{taken} were taken");
    world.mend_all();
    world.run_for(20 * SECOND);
    assert!(world.status().healthy, "{}", world.status());
}

/// BUG-3742.
#[test]
fn history_that_is_repaired_in_a_split_is_no_backlog() {
    assert_repairs_are_no_backlog(regions_with_history(Some(3600 * SECOND)));
    assert_repairs_are_no_backlog(regions_with_history(None));
}

/// BUG-3746. A quiet log goes on among the repairs, and both are compacted into the same packs.
#[test]
fn a_split_takes_small_appends_long_after_a_repair() {
    let mut world = regions_with_history(None);
    world.isolate(EAST);
    for node in [NodeId(0), NodeId(1)] {
        assert_eq!(append_noise(&mut world, EAST, 100, 100, 2 * STEP), 100);
        world.wipe(node);
        world.start(node);
        assert_eq!(append_noise(&mut world, EAST, 500, 100, 2 * STEP), 500);
    }
}

fn assert_repairs_are_no_backlog(mut world: World) {
    world.isolate(EAST);
    for node in [NodeId(0), NodeId(1)] {
        world.wipe(node);
        world.start(node);
        assert_eq!(append_noise(&mut world, EAST, 30, 100, 5 * STEP), 30);
        world.run_for(5 * SECOND);
        let store = world.server(node).unwrap().store();
        assert!(store.used_bytes() > 4_500_000);
        assert!(store.held_back_bytes() < 100_000, "{} are held back", store.held_back_bytes());
    }
    assert_eq!(append_noise(&mut world, EAST, 5, 100, STEP), 5);
}
