//! BUG-2120 and BUG-2121: what a bucket costs with the default `upload_after`, and what is still noticed at that pace.

use std::time::Duration;

use sennit_protocol::restore::Backup;
use sennit_sim::{BucketFault, ObjectHarm, Shape, World};
use sennit_storage::MemoryBucket;
use sennit_wire::{BucketRequests, Origin};

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

fn world_with(mut shape: Shape) -> World {
    shape.storage.has_bucket = true;
    shape.tuning.upload_after = sennit_protocol::Tuning::default().upload_after;
    World::healthy(shape)
}

/// Every region appends to each of these shards every two seconds.
fn trickle(world: &mut World, regions: u8, shards: u32, time: Duration) {
    let sessions = Vec::from_iter((0..regions).map(|region| world.new_session(Origin(region))));
    for _ in 0..time.as_secs() / 2 {
        for (session, shard) in sessions.iter().flat_map(|it| (0..shards).map(move |shard| (*it, shard))) {
            world.append(session, &[shard]);
        }
        world.run_for(2 * SECOND);
    }
    sessions.into_iter().for_each(|session| world.kill_client(world.client_of(session)));
}

/// What east has spent, at Amazon's prices.
fn dollars(world: &World) -> f64 {
    let mut requests = BucketRequests::default();
    for node in world.nodes_of(EAST) {
        requests += world.server(node).unwrap().store().bucket_report().requests;
    }
    (requests.put + requests.list) as f64 * 5e-6 + requests.get as f64 * 4e-7
}

fn dollars_a_month(world: &mut World, time: Duration, run: impl FnOnce(&mut World, Duration)) -> f64 {
    let before = dollars(world);
    run(world, time);
    (dollars(world) - before) * 730.0 * 3600.0 / time.as_secs_f64()
}

fn objects(world: &World) -> Vec<String> {
    world.paths_of(EAST).into_iter().filter(|path| path.contains("/0/0/")).collect()
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_regions_requests_cost_100_dollars_a_month_under_a_light_load_and_10_idle() {
    let mut world = world_with(Shape::of(&[4, 4, 4], 16, 16));
    let two_periods = 2 * sennit_protocol::Tuning::default().upload_after;
    trickle(&mut world, 3, 16, two_periods);
    let busy = dollars_a_month(&mut world, two_periods, |world, time| trickle(world, 3, 16, time));
    world.run_for(MINUTE);
    // That is one round of surveys. The polls that come every 40 minutes add up to $1.50, and the scrub $1.
    let idle = 2.5 + dollars_a_month(&mut world, 200 * SECOND, World::run_for);
    println!("${busy:.2} a month under a light load, and ${idle:.2} idle");
    assert!((20.0..=100.0).contains(&busy) && (1.0..=10.0).contains(&idle), "${busy} and ${idle}");
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn listings_do_not_slow_down_as_a_versioned_bucket_ages() {
    let mut shape = Shape::of(&[3], 1, 1);
    shape.storage.retain_age = Some(2 * MINUTE);
    let mut world = world_with(shape);
    // A power cut delays the next commit of where listings start, so both ages have the same ones.
    let [young, old] = [(); 2].map(|()| {
        for minutes in [6, 4] {
            trickle(&mut world, 1, 1, minutes * MINUTE);
            let disks = world.back_up_region(EAST);
            world.roll_back(&disks);
        }
        trickle(&mut world, 1, 1, 3 * MINUTE);
        world.take_slowest_listing()
    });
    assert!(young > 0 && old <= young + young / 10, "{young} and then {old}");
    assert!(world.status().healthy && objects(&world).len() < 10, "{:?}", objects(&world));
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn an_idle_region_still_finds_and_replaces_what_the_bucket_loses() {
    let mut world = world_with(Shape::of(&[3], 1, 1));
    trickle(&mut world, 1, 1, 3 * MINUTE);
    world.run_for(MINUTE);
    let all = objects(&world);
    for (path, harm, limit) in [
        (&all[all.len() - 1], ObjectHarm::Delete, 4 * MINUTE),
        (&all[2], ObjectHarm::Delete, 8 * MINUTE),
        (&all[3], ObjectHarm::Flip, 15 * MINUTE),
    ] {
        world.harm_object(path, harm);
        assert!(world.rehearse_restore(EAST).is_err());
        world.run_for(limit);
        world.rehearse_restore(EAST).unwrap();
    }
}

/// The region could not answer the copy's knock, so it must not wait for its next routine survey.
#[test]
fn a_region_that_was_cut_off_from_its_bucket_compares_it_at_once() {
    let [mut live, mut copy] = [(); 2].map(|()| {
        let mut world = world_with(Shape::plain(1));
        trickle(&mut world, 1, 1, 4 * SECOND);
        world.run_for(MINUTE);
        world
    });
    let disks = copy.back_up_region(EAST);
    copy.roll_back(&disks);
    trickle(&mut copy, 1, 1, 12 * SECOND);
    live.set_bucket_fault(EAST, BucketFault::DOWN);
    live.run_for(12 * SECOND);
    *live.bucket().objects() = copy.bucket().objects().clone();
    live.set_bucket_fault(EAST, BucketFault::default());
    live.run_for(7 * SECOND);
    assert!(
        live.status().problems.iter().any(|it| it.contains("a backup that its log lacks")),
        "{}",
        live.status()
    );
}

/// BUG-2140. At three objects for each new one, a round takes a third as long as its objects took to upload.
#[test]
#[ignore = "long; .ci/run runs it"]
fn the_scrub_outruns_the_uploads() {
    let mut world = world_with(Shape::of(&[3], 1, 1));
    trickle(&mut world, 1, 1, 3 * MINUTE);
    world.harm_object(&objects(&world)[2], ObjectHarm::Flip);
    assert!(world.rehearse_restore(EAST).is_err());
    trickle(&mut world, 1, 1, 2 * MINUTE);
    world.rehearse_restore(EAST).unwrap();
}

/// BUG-2140. Each head lasts for one step of the scrub, which reads 32 objects.
#[test]
#[ignore = "long; .ci/run runs it"]
fn the_scrub_reads_every_object_however_often_the_head_changes() {
    let mut shape = Shape { entry_bytes: 3000, ..Shape::of(&[3], 1, 1) };
    (shape.storage.has_bucket, shape.tuning.upload_after) = (true, SECOND / 10);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    while objects(&world).len() < 160 {
        world.append(session, &[0]);
        world.run_for(SECOND / 10);
    }
    world.run_for(SECOND);
    let all = objects(&world);
    for path in [&all[1], &all[150], &all[2]] {
        world.harm_object(path, ObjectHarm::Flip);
        let mut heads = 0;
        while !world.status().problems.iter().any(|it| it.contains("has lost")) {
            assert!(heads <= all.len() / 32 + 1, "{heads} heads have missed {path}");
            let disks = world.back_up_region(EAST);
            world.roll_back(&disks);
            world.run_for(6 * SECOND);
            heads += 1;
        }
        world.run_for(12 * SECOND);
        world.rehearse_restore(EAST).unwrap();
    }
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_restore_loses_no_more_than_40_seconds() {
    let mut world = world_with(Shape::of(&[3, 3], 2, 2));
    let sessions = [0, 1].map(|region| world.new_session(Origin(region)));
    let mut epochs = Vec::new();
    for second in 0..150_usize {
        let appends = sessions.map(|session| world.append(session, &[second as u32 % 2]));
        epochs.push(appends.map(|append| world.await_append(append).unwrap().epoch()));
        world.run_for(SECOND - Duration::from_nanos(world.now().0 % 1_000_000_000));
        if let Some(then) = second.checked_sub(39) {
            let backups = Backup::find_all(world.bucket()).unwrap();
            let east = backups.into_iter().find(|it| it.folder().region == EAST).unwrap();
            let cut = east.plan(world.bucket(), 0, 0).unwrap().cut();
            assert!(cut[EAST] >= epochs[then][0] && cut[Origin(1)] >= epochs[then][1], "at {second} s");
        }
    }
}

/// BUG-2142. An upload of the first run can arrive late, so it must not be able to replace one of the second.
#[test]
fn a_restore_that_is_run_again_gives_no_name_to_other_bytes() {
    let copies = [100, 200].map(|entry_bytes| {
        let mut shape = Shape { entry_bytes, ..Shape::plain(1) };
        (shape.storage.has_bucket, shape.tuning.upload_after) = (true, SECOND);
        let mut world = World::healthy(shape);
        trickle(&mut world, 1, 1, 4 * SECOND);
        let restore = Backup::find_all(world.bucket()).unwrap().remove(0).plan(world.bucket(), 7, 0).unwrap();
        let target = MemoryBucket::default();
        for stream in restore.backup().streams() {
            restore.copy(stream, world.bucket(), &[(EAST, &target)], |_| {}).unwrap();
        }
        let (path, bytes) = target.objects().clone().into_iter().find(|it| it.0.contains("/0/0/")).unwrap();
        let (records, id) = path.rsplit_once('/').unwrap().1.split_once('.').unwrap();
        (records.to_owned(), id.to_owned(), bytes)
    });
    let [(records, id, bytes), (other_records, other_id, other_bytes)] = copies;
    assert!(records == other_records && bytes != other_bytes, "{records} and {other_records}");
    assert_ne!(id, other_id);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn disks_that_would_fill_within_one_period_take_every_append() {
    for retain_bytes in [None, Some(2 << 20)] {
        let mut shape = Shape { entry_bytes: 6000, ..Shape::plain(1) };
        (shape.storage.max_bytes, shape.storage.retain_bytes) = (Some(1 << 20), retain_bytes);
        let mut world = world_with(shape);
        world.run_for(SECOND);
        let (session, began) = (world.new_session(EAST), world.now());
        for _ in 0..1000 {
            let append = world.append(session, &[0]);
            world.await_append(append).unwrap();
            world.run_for(SECOND / 50);
        }
        assert!(world.now() - began < 30 * SECOND);
        world.rehearse_restore(EAST).unwrap();
        world.run_for(sennit_protocol::Tuning::default().upload_after + 20 * SECOND);
        assert_eq!(world.status().regions[0].bucket.as_ref().unwrap().lag_ms, 0);
        world.rehearse_restore(EAST).unwrap();
    }
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn an_idle_region_notices_a_rollback_to_before_where_its_listings_start() {
    let mut world = world_with(Shape::of(&[3], 1, 1));
    trickle(&mut world, 1, 1, MINUTE);
    let earlier = world.bucket().clone();
    trickle(&mut world, 1, 1, 5 * MINUTE);
    world.run_for(MINUTE);
    world.roll_back_bucket(EAST, &earlier);
    let of_lane =
        |world: &World| Vec::from_iter(world.paths_of(EAST).into_iter().filter(|it| it.contains("/0/")));
    let before = of_lane(&world);
    world.run_for(202 * SECOND);
    assert_eq!(of_lane(&world), before);
    let status = world.status();
    assert!(status.problems.iter().any(|it| it.contains("old copy")), "{status}");
}

/// BUG-2321. The link is quicker than the bucket, so the backlog must wait where it is.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_catch_up_that_is_larger_than_the_disks_does_not_fill_them() {
    const CENTRAL: Origin = Origin(1);
    let mut shape = Shape { entry_bytes: 6000, ..Shape::of(&[4, 4], 2, 2) };
    (shape.storage.max_bytes, shape.storage.retain_age) = (Some(4 << 20), Some(60 * MINUTE));
    (shape.storage.has_bucket, shape.tuning.upload_after) = (true, SECOND);
    let mut world = World::healthy(shape);
    let sessions = [EAST, CENTRAL].map(|region| world.new_session(region));
    world.isolate(CENTRAL);
    let appends = Vec::from_iter((0..2000).map(|_| {
        let append = world.append(sessions[0], &[0]);
        world.await_append(append).unwrap();
        world.run_for(SECOND / 100);
        append
    }));
    world.set_bucket_fault(CENTRAL, BucketFault { delay: SECOND / 2, ..BucketFault::default() });
    world.mend_all();
    for step in 0..4000 {
        world.run_for(SECOND / 100);
        for node in world.nodes_of(CENTRAL) {
            let disk = world.server(node).unwrap().report().disk;
            assert!(!disk.full && !disk.is_cramped, "{node} is full at step {step}: {disk:?}");
        }
    }
    world.set_bucket_fault(CENTRAL, BucketFault::default());
    assert_eq!(world.replay(CENTRAL, &[0]), appends);
}
