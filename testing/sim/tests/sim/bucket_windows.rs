//! With S3's default settings, routine polls are rare. Nothing may leave the disks on their word.

use std::time::Duration;

use sennit_sim::{ObjectHarm, Shape, World};
use sennit_storage::MemoryBucket;
use sennit_wire::{AdminCommand, Lane, Origin, Stream};

const EAST: Origin = Origin(0);
const STREAM: Stream = Stream { lane: Lane(0), origin: EAST };
const SECOND: Duration = Duration::from_secs(1);
const CACHE_BYTES: u64 = 2 << 20;

#[derive(Clone, Copy, Debug)]
enum Harm {
    None,
    RolledBack,
    Emptied,
    /// Of each of lane 0's objects. The marker and the manifests stay.
    Objects(ObjectHarm),
}

fn append(world: &mut World, shard: u32, count: usize) {
    let session = world.new_session(EAST);
    for _ in 0..count {
        let append = world.append(session, &[shard]);
        world.await_append(append).unwrap();
    }
    world.kill_client(world.client_of(session));
}

fn paths(world: &World, part: &str) -> Vec<String> {
    let paths = Vec::from_iter(world.paths_of(EAST).into_iter().filter(|path| path.contains(part)));
    assert!(!paths.is_empty(), "{part} is not in {:?}", world.paths_of(EAST));
    paths
}

fn holders(world: &World, index: u64) -> usize {
    let servers = world.nodes_of(EAST).into_iter().filter_map(|node| world.server(node));
    servers.filter(|server| server.store().holds(STREAM, index..=index)).count()
}

fn archived(world: &World) -> u64 {
    world.server(world.replicas(EAST, STREAM.lane)[0]).unwrap().store().archived(STREAM)
}

/// Also returns the bucket as it was before lane 0's last objects, and the first record of those. All is still on disk.
fn uploaded_world() -> (World, MemoryBucket, u64) {
    let mut shape = Shape { entry_bytes: 6000, ..Shape::of(&[4], 2, 2) };
    (shape.storage.has_bucket, shape.storage.local_bytes) = (true, Some(CACHE_BYTES));
    shape.tuning.upload_after = sennit_protocol::Tuning::default().upload_after;
    // A fourth copy is then given up at once.
    shape.tuning.max_ranges = 3;
    let mut world = World::healthy(shape);
    append(&mut world, 0, 10);
    world.run_for(45 * SECOND);
    let (earlier, first) = (world.bucket().clone(), archived(&world) + 1);
    append(&mut world, 0, 60);
    world.run_for(45 * SECOND);
    assert!(archived(&world) > first + 50 && holders(&world, first) >= 3);
    (world, earlier, first)
}

fn inflict(world: &mut World, harm: Harm, earlier: &MemoryBucket) {
    match harm {
        Harm::None => {}
        Harm::RolledBack => world.roll_back_bucket(EAST, earlier),
        Harm::Emptied => world.empty_bucket(EAST),
        Harm::Objects(harm) => paths(world, "/0/0/").iter().for_each(|path| world.harm_object(path, harm)),
    }
}

fn all_harms() -> impl Iterator<Item = Harm> {
    [Harm::None, Harm::RolledBack, Harm::Emptied].into_iter().chain(ObjectHarm::ALL.map(Harm::Objects))
}

/// Another lane fills the caches at once. The harmless case shows that the records would have gone by then.
#[test]
#[ignore = "long; .ci/run runs it"]
fn nothing_is_evicted_to_a_bucket_that_has_just_lost_it() {
    for harm in all_harms() {
        let (mut world, earlier, first) = uploaded_world();
        let last = archived(&world);
        inflict(&mut world, harm, &earlier);
        // No repair can make an eviction right.
        world.refuse_writes(Some("/0/0/"));
        world.allow_unfired_faults();
        append(&mut world, 1, 1000);
        for _ in 0..30 {
            world.run_for(SECOND);
            let copies = (first..=last).map(|index| holders(&world, index)).min().unwrap();
            assert!(
                if matches!(harm, Harm::None) { copies < 3 } else { copies >= 3 },
                "{copies} with {harm:?}"
            );
        }
    }
}

/// A drain that is called off leaves a copy too many. Its holder needs no voucher for what the bucket has.
#[test]
#[ignore = "long; .ci/run runs it"]
fn nothing_is_released_to_a_bucket_that_has_just_lost_it() {
    for harm in all_harms() {
        let (mut world, earlier, first) = uploaded_world();
        let (last, node) = (archived(&world), world.replicas(EAST, STREAM.lane)[1]);
        inflict(&mut world, harm, &earlier);
        world.refuse_writes(Some("/0/0/"));
        world.allow_unfired_faults();
        world.order(EAST, AdminCommand::Drain(node));
        for step in 0..300 {
            if step == 50 {
                world.order(EAST, AdminCommand::Enlist(node));
            }
            world.run_for(SECOND / 10);
            let has_all = (first..=last).all(|index| holders(&world, index) >= 3);
            assert!(has_all || matches!(harm, Harm::None), "{harm:?}");
        }
        let has_trusted = world
            .nodes_of(EAST)
            .into_iter()
            .any(|node| world.server(node).unwrap().store().evicted(STREAM).any(|it| it.contains(&first)));
        assert_eq!(has_trusted, matches!(harm, Harm::None), "{harm:?}");
    }
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn an_idle_region_notices_a_rollback_or_an_emptying_within_seconds() {
    for (harm, words) in [(Harm::RolledBack, "old copy"), (Harm::Emptied, "identity")] {
        let (mut world, earlier, _) = uploaded_world();
        inflict(&mut world, harm, &earlier);
        world.run_for(7 * SECOND);
        assert!(world.status().problems.iter().any(|it| it.contains(words)), "{}", world.status());
    }
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn an_idle_region_mends_a_damaged_manifest_at_its_lanes_next_turn() {
    let (mut world, ..) = uploaded_world();
    paths(&world, "/0/manifests/").iter().for_each(|path| world.harm_object(path, ObjectHarm::Flip));
    assert!(world.rehearse_restore(EAST).is_err());
    world.run_for(17 * SECOND);
    world.rehearse_restore(EAST).unwrap();
}

/// As a lifecycle rule would.
#[test]
#[ignore = "long; .ci/run runs it"]
fn an_idle_region_notices_within_a_minute_that_its_oldest_objects_are_gone() {
    let (mut world, ..) = uploaded_world();
    world.refuse_writes(Some("/0/0"));
    for lane in 0..3 {
        world.harm_object(&paths(&world, &format!("/{lane}/0/"))[0], ObjectHarm::Delete);
    }
    world.run_for(65 * SECOND);
    let head = world.server(world.replicas(EAST, STREAM.lane)[0]).unwrap();
    assert!(head.store().lost_in_bucket(STREAM).any(|it| it.contains(&1)), "{}", world.status());
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn an_idle_region_notices_within_200_s_that_one_streams_oldest_object_is_gone() {
    let (mut world, ..) = uploaded_world();
    world.refuse_writes(Some("/0/0"));
    world.harm_object(&paths(&world, "/0/0/")[0], ObjectHarm::Delete);
    world.run_for(205 * SECOND);
    let head = world.server(world.replicas(EAST, STREAM.lane)[0]).unwrap();
    assert!(head.store().lost_in_bucket(STREAM).any(|it| it.contains(&1)), "{}", world.status());
}
