//! A region changes a bucket only if its log accounts for what is there: O8 to O11 of docs/PROTOCOL.md.

use std::time::Duration;

use sennit_protocol::messages::Message;
use sennit_sim::{AppendId, BucketFault, Death, ObjectHarm, Shape, World};
use sennit_storage::{MemoryBucket, MemoryDisk};
use sennit_wire::{AdminCommand, Lane, NodeId, Origin, Stream};

const EAST: Origin = Origin(0);
const STREAM: Stream = Stream { lane: Lane(0), origin: EAST };
const SECOND: Duration = Duration::from_secs(1);
const FOREIGN: &str = "has a backup that its log lacks";
const OLD_COPY: &str = "is an old copy";
const MOVED: &str = "were copied or moved";

/// The disks keep everything if `local_bytes` is None.
fn with_bucket(mut shape: Shape, local_bytes: Option<u64>) -> Shape {
    (shape.storage.has_bucket, shape.storage.local_bytes) = (true, local_bytes);
    shape.tuning.upload_after = SECOND / 10;
    shape
}

fn world_with(shape: Shape, local_bytes: Option<u64>) -> World {
    World::healthy(with_bucket(shape, local_bytes))
}

/// By a client that then dies, so that it is no witness to these entries.
fn append(world: &mut World, shard: u32, count: usize) -> Vec<AppendId> {
    let session = world.new_session(EAST);
    let one = |_| {
        let append = world.append(session, &[shard]);
        world.await_append(append).unwrap();
        world.run_for(SECOND / 50);
        append
    };
    let appends = (0..count).map(one).collect();
    world.kill_client(world.client_of(session));
    appends
}

fn is_backed_up(world: &World) -> bool {
    says_backed_up(&world.status())
}

fn says_backed_up(status: &sennit::Status) -> bool {
    status.healthy && status.regions[0].bucket.as_ref().is_some_and(|it| it.lag_ms == 0)
}

fn await_uploads(world: &mut World) {
    world.outwait(|world| (!is_backed_up(world)).then(|| world.status().to_string()));
}

#[track_caller]
fn assert_problem(world: &World, words: &str) {
    assert!(world.status().problems.iter().any(|it| it.contains(words)), "{}", world.status());
}

#[track_caller]
fn assert_same(bucket: &MemoryBucket, before: &MemoryBucket) {
    let (now, then) = (bucket.objects().clone(), before.objects().clone());
    let changed = now.keys().chain(then.keys()).find(|path| now.get(*path) != then.get(*path));
    assert_eq!(changed, None, "the bucket was changed");
}

fn replace_contents(world: &mut World, contents: &MemoryBucket) {
    *world.bucket().objects() = contents.objects().clone();
}

fn holders(world: &World, index: u64) -> usize {
    let servers = world.nodes_of(EAST).into_iter().filter_map(|node| world.server(node));
    servers.filter(|server| server.store().holds(STREAM, index..=index)).count()
}

fn tip(world: &World) -> u64 {
    world.server(world.replicas(EAST, STREAM.lane)[0]).unwrap().store().tip(STREAM).position.index
}

fn objects(world: &World) -> Vec<String> {
    world.paths_of(EAST).into_iter().filter(|path| path.contains("/0/0/")).collect()
}

fn restored(world: &mut World, backup: &MemoryBucket) -> Vec<AppendId> {
    assert!(world.restore_cluster(backup, EAST).unwrap().losses.is_empty());
    await_uploads(world);
    world.replay(EAST, &[0])
}

fn power_cut(world: &mut World) {
    world.nodes_of(EAST).into_iter().for_each(|node| world.kill(node, Death::PowerLoss));
    world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
}

/// The simulator has one bucket, whatever its URL, so the new one's contents are put in its place.
fn move_to(world: &mut World, contents: &MemoryBucket, is_copied: bool) {
    world.set_bucket_fault(EAST, BucketFault::DOWN);
    world.change_settings(EAST, is_copied, |it| it.bucket = Some("s3://new".into())).unwrap();
    replace_contents(world, contents);
    world.set_bucket_fault(EAST, BucketFault::default());
}

/// BUG-331. The other lanes are intact, and their own manifests show nothing wrong.
#[test]
fn an_overruled_lane_stops_every_lane_from_changing_the_backup() {
    let mut world = world_with(Shape::of(&[7], 4, 4), None);
    let appends = append(&mut world, 0, 50);
    await_uploads(&mut world);
    let members = world.replicas(EAST, STREAM.lane);
    world.roll_back(&Vec::from_iter(members.iter().map(|node| (*node, MemoryDisk::new()))));
    world.run_for(10 * SECOND);
    for _ in 0..20 {
        (0..5).for_each(|lane| world.order(EAST, AdminCommand::Overrule(Lane(lane))));
        world.run_for(SECOND / 5);
    }
    let backup = world.bucket().clone();
    (0..4).for_each(|shard| drop(append(&mut world, shard, 20)));
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(SECOND))).unwrap();
    world.mark_bucket(EAST);
    world.run_for(10 * SECOND);
    assert_same(world.bucket(), &backup);
    assert_problem(&world, FOREIGN);
    power_cut(&mut world);
    world.run_for(10 * SECOND);
    assert_same(world.bucket(), &backup);
    assert_problem(&world, FOREIGN);
    assert_eq!(restored(&mut world, &backup), appends);
}

/// BUG-331. The way on is the runbook's: a new bucket, with a copy of the old one's objects if they are needed.
#[test]
fn a_region_on_old_disks_leaves_the_backup_alone_and_goes_on_with_a_new_bucket() {
    for local_bytes in [None, Some(0)] {
        let mut world = world_with(Shape::plain(1), local_bytes);
        let early = append(&mut world, 0, 200);
        await_uploads(&mut world);
        let snapshots = world.back_up_region(EAST);
        let late = append(&mut world, 0, 50);
        await_uploads(&mut world);
        world.run_for(SECOND);
        let backup = world.bucket().clone();
        world.roll_back(&snapshots);
        world.run_for(5 * SECOND);
        let first = tip(&world) + 1;
        let other = append(&mut world, 0, 200);
        assert_same(world.bucket(), &backup);
        assert_problem(&world, FOREIGN);
        assert_eq!(holders(&world, first), 3);

        let new = backup.clone();
        new.objects().retain(|path, _| local_bytes.is_some() && !path.contains("/manifests/"));
        move_to(&mut world, &new, local_bytes.is_some());
        await_uploads(&mut world);
        let new = world.bucket().clone();
        assert_eq!(restored(&mut world, &new), [early.clone(), other].concat());
        assert_eq!(restored(&mut world, &backup), [early, late].concat());
    }
}

/// BUG-332.
#[test]
fn nothing_is_evicted_to_an_old_copy_of_the_bucket() {
    for has_power_cut in [false, true] {
        let mut world = world_with(Shape::plain(1), Some(0));
        let mut appends = append(&mut world, 0, 20);
        await_uploads(&mut world);
        let copy = world.bucket().clone();
        appends.extend(append(&mut world, 0, 20));
        await_uploads(&mut world);
        world.run_for(SECOND);
        world.nodes_of(EAST).into_iter().for_each(|node| world.give_bucket(node, copy.clone()));
        if has_power_cut {
            power_cut(&mut world);
        }
        world.run_for(if has_power_cut { 5 * SECOND } else { Duration::ZERO });
        let first = tip(&world) + 1;
        appends.extend(append(&mut world, 0, 200));
        assert_eq!(holders(&world, first), 3);
        assert_problem(&world, OLD_COPY);

        world.take_other_buckets();
        await_uploads(&mut world);
        assert_eq!(world.replay(EAST, &[0]), appends);
        let backup = world.bucket().clone();
        assert_eq!(restored(&mut world, &backup), appends);
    }
}

/// BUG-332. A follower that evicts nothing has no other reason to look.
#[test]
fn a_region_is_not_healthy_while_a_follower_sees_an_old_copy_of_the_bucket() {
    let mut world = world_with(Shape::of(&[5], 1, 1), None);
    append(&mut world, 0, 20);
    await_uploads(&mut world);
    world.run_for(SECOND);
    let (copy, epoch_head) = (world.bucket().clone(), world.replicas(EAST, Lane(1))[0]);
    let follower = *world.replicas(EAST, STREAM.lane)[1..].iter().find(|it| **it != epoch_head).unwrap();
    append(&mut world, 0, 20);
    await_uploads(&mut world);
    world.give_bucket(follower, copy);
    append(&mut world, 0, 20);
    world.run_for(10 * SECOND);
    assert_problem(&world, OLD_COPY);
    world.take_other_buckets();
    await_uploads(&mut world);
    world.finish();
}

/// BUG-332 and BUG-337.
#[test]
fn a_bucket_that_was_rolled_back_is_filled_again_on_an_operators_word() {
    let mut world = world_with(Shape::plain(1), None);
    let mut appends = append(&mut world, 0, 600);
    await_uploads(&mut world);
    let copy = world.bucket().clone();
    appends.extend(append(&mut world, 0, 20));
    await_uploads(&mut world);
    world.run_for(SECOND);
    world.roll_back_bucket(EAST, &copy);
    world.run_for(6 * SECOND);
    assert_problem(&world, OLD_COPY);
    assert_same(world.bucket(), &copy);
    world.mark_bucket(EAST);
    await_uploads(&mut world);
    let backup = world.bucket().clone();
    assert_eq!(restored(&mut world, &backup), appends);
}

/// BUG-333 and BUG-337. The scrub would take minutes to come to the object.
#[test]
fn a_missing_object_is_not_forgotten_in_a_power_cut_or_a_move() {
    for is_moved in [false, true] {
        let mut world = world_with(Shape::plain(1), Some(0));
        append(&mut world, 0, 1500);
        await_uploads(&mut world);
        world.run_for(SECOND);
        let path = objects(&world)[100].clone();
        world.harm_object(&path, ObjectHarm::Delete);
        match is_moved {
            true => {
                let copy = world.bucket().clone();
                move_to(&mut world, &copy, true);
                world.run_for(SECOND / 100);
            }
            false => power_cut(&mut world),
        }
        assert!(!world.run_at_most(10 * SECOND, is_backed_up), "{}", world.status());
        assert_problem(&world, "has lost");
        world.put_back_objects();
        await_uploads(&mut world);
    }
}

/// BUG-337.
#[test]
fn lost_manifests_are_written_again_within_seconds() {
    let mut world = world_with(Shape::plain(1), None);
    let appends = append(&mut world, 0, 10);
    await_uploads(&mut world);
    world.run_for(SECOND);
    world.bucket().objects().retain(|path, _| !path.contains("/0/manifests/"));
    world.run_for(6 * SECOND);
    let backup = world.bucket().clone();
    assert_eq!(restored(&mut world, &backup), appends);
}

/// An idle region whose bucket has just gone back to a copy in which lane 0 had no manifest yet.
fn just_rolled_back(is_rolled_back: bool) -> World {
    let mut world = world_with(Shape::plain(1), None);
    append(&mut world, 0, 10);
    await_uploads(&mut world);
    let earlier = world.bucket().clone();
    earlier.objects().retain(|path, _| !path.contains("/0/manifests/"));
    world.run_for(SECOND);
    if is_rolled_back {
        world.roll_back_bucket(EAST, &earlier);
    }
    world
}

/// BUG-683. Until a node next reads the manifests, reports that ask for no check are those of a sound bucket.
#[test]
fn a_rollback_of_the_bucket_is_mended_as_soon_as_a_head_looks() {
    let [mut harmed, mut sound] = [true, false].map(just_rolled_back);
    let has_manifest = |world: &World| world.paths_of(EAST).iter().any(|it| it.contains("/0/manifests/"));
    let began = harmed.now();
    while !has_manifest(&harmed) {
        assert!(harmed.now() - began < 5 * SECOND + SECOND / 5, "{}", harmed.status());
        assert!(!is_backed_up(&harmed) || harmed.status().to_string() == sound.status().to_string());
        [&mut harmed, &mut sound].into_iter().for_each(|world| world.run_for(SECOND / 100));
    }
    await_uploads(&mut harmed);
    let backup = harmed.bucket().clone();
    assert_eq!(restored(&mut harmed, &backup).len(), 10);
}

/// BUG-683. Whenever in the heads' own round `status` is run, and whether or not it has just been.
#[test]
fn status_is_not_healthy_just_after_a_bucket_is_rolled_back() {
    let mut world = just_rolled_back(true);
    let earlier = world.bucket().clone();
    for round in 0..60 {
        let status = world.checked_status();
        let has_manifest = world.paths_of(EAST).iter().any(|it| it.contains("/0/manifests/"));
        assert!(has_manifest || !says_backed_up(&status), "a restore would fail:\n{status}");
        world.outwait(|world| (!says_backed_up(&world.checked_status())).then(|| world.status().to_string()));
        world.run_for(round * SECOND / 10);
        world.roll_back_bucket(EAST, &earlier);
    }
}

/// BUG-683. The rollback comes at each moment of an upload, and of the manifest's write that follows.
#[test]
fn status_sees_a_rollback_that_overtakes_a_manifest() {
    for delay_ms in (0..800).step_by(20) {
        let mut world = just_rolled_back(false);
        world.set_bucket_fault(EAST, BucketFault { delay: SECOND / 25, ..BucketFault::default() });
        append(&mut world, 0, 1);
        world.run_for(Duration::from_millis(delay_ms));
        world.bucket().objects().retain(|path, _| !path.contains("/0/manifests/"));
        let status = world.checked_status();
        let has_manifest = world.paths_of(EAST).iter().any(|it| it.contains("/0/manifests/"));
        assert!(has_manifest || !says_backed_up(&status), "after {delay_ms} ms:\n{status}");
    }
}

/// BUG-683.
#[test]
fn status_names_an_old_copy_at_once() {
    let mut world = just_rolled_back(false);
    let earlier = world.bucket().clone();
    append(&mut world, 0, 10);
    await_uploads(&mut world);
    world.roll_back_bucket(EAST, &earlier);
    let status = world.checked_status();
    assert!(status.problems.iter().any(|it| it.contains(OLD_COPY)), "{status}");
}

#[test]
fn status_waits_two_seconds_at_most_for_a_bucket() {
    let slow = BucketFault { delay: 30 * SECOND, ..BucketFault::default() };
    for (fault, is_sound) in [(BucketFault::default(), true), (slow, false), (BucketFault::DOWN, false)] {
        let mut world = just_rolled_back(false);
        world.set_bucket_fault(EAST, fault);
        let (began, status) = (world.now(), world.checked_status());
        assert!(world.now() - began <= if is_sound { SECOND / 2 } else { 2 * SECOND });
        assert!(status.healthy && says_backed_up(&status) == is_sound, "{status}");
        assert_eq!(status.warnings.iter().any(|it| it.ends_with("is unverified")), !is_sound, "{status}");
    }
}

/// BUG-1570. Some lane of so many always takes over 2 s.
#[test]
fn status_verifies_a_slow_bucket_if_it_is_given_the_time() {
    let mut world = world_with(Shape::of(&[3], 16, 16), None);
    append(&mut world, 0, 5);
    await_uploads(&mut world);
    world.set_bucket_fault(EAST, BucketFault { delay: 3 * SECOND, ..BucketFault::default() });
    assert!((0..5).all(|_| !says_backed_up(&world.checked_status())));
    let status = world.status_checked_for(60 * SECOND);
    assert!(says_backed_up(&status), "{status}");
    world.bucket().objects().retain(|path, _| !path.contains("/0/manifests/"));
    let status = world.status_checked_for(60 * SECOND);
    let has_manifest = world.paths_of(EAST).iter().any(|it| it.contains("/0/manifests/"));
    assert!(has_manifest || !says_backed_up(&status), "a restore would fail:\n{status}");
}

#[test]
fn status_does_not_wait_without_a_bucket() {
    let mut world = World::healthy(Shape::plain(1));
    let (began, status) = (world.now(), world.checked_status());
    assert_eq!((world.now(), status.to_string()), (began, world.status().to_string()));
}

/// A bucket that is down counts the requests, as errors.
#[test]
fn status_cannot_flood_a_bucket() {
    let [asked, unasked] = [true, false].map(|is_asked| {
        let mut world = just_rolled_back(false);
        world.set_bucket_fault(EAST, BucketFault::DOWN);
        match is_asked {
            true => (0..5).for_each(|_| drop(world.checked_status())),
            false => world.run_for(10 * SECOND),
        }
        let status = world.status();
        (status.regions[0].bucket.as_ref().unwrap().errors, status.lanes.len() as u64 + 1)
    });
    assert!(asked.0 > unasked.0 && asked.0 <= unasked.0 + 10 * 4 * asked.1, "{asked:?}, {unasked:?}");
}

/// BUG-337. No listing shows damage.
#[test]
fn a_damaged_object_is_not_forgotten_in_a_power_cut() {
    let mut world = world_with(Shape::plain(1), Some(0));
    append(&mut world, 0, 1500);
    await_uploads(&mut world);
    world.run_for(SECOND);
    world.harm_object(&objects(&world)[100], ObjectHarm::Flip);
    world.run_until("the scrub to find it", |world| !world.status().healthy);
    world.run_for(5 * SECOND);
    for _ in 0..3 {
        power_cut(&mut world);
        assert!(!world.run_at_most(3 * SECOND, |world| world.status().healthy), "{}", world.status());
        assert_problem(&world, "has lost");
    }
    world.put_back_objects();
    await_uploads(&mut world);
}

/// BUG-333. The disks have everything when the order is given, and would soon begin to evict.
#[test]
fn nothing_is_evicted_to_a_bucket_that_the_region_has_left() {
    let mut world = world_with(Shape { entry_bytes: 3000, ..Shape::of(&[9], 1, 1) }, Some(256 << 10));
    let mut appends = append(&mut world, 0, 20);
    await_uploads(&mut world);
    world.run_for(SECOND);
    assert!(!world.replicas(EAST, STREAM.lane).contains(&world.replicas(EAST, Lane(1))[0]));
    world.drop_messages(|it| matches!(it.peer(), Some(Message::Settings(_))));
    world.change_settings(EAST, false, |it| it.bucket = Some("s3://new".into())).unwrap();
    appends.extend(append(&mut world, 0, 600));
    assert_eq!(holders(&world, 1), 3);
    world.clear_filter();
    // The simulator has one bucket, so the new one is empty only from now on.
    world.empty_bucket(EAST);
    world.mark_bucket(EAST);
    await_uploads(&mut world);
    world.run_until("eviction to go on", |world| holders(world, 1) == 0);
    assert_eq!(world.replay(EAST, &[0]), appends);
}

/// BUG-340.
#[test]
fn a_new_bucket_is_filled_however_late_it_comes() {
    let mut world = world_with(Shape::plain(1), None);
    let appends = append(&mut world, 0, 10);
    await_uploads(&mut world);
    world.run_for(SECOND);
    world.set_bucket_fault(EAST, BucketFault::DOWN);
    world.change_settings(EAST, false, |it| it.bucket = Some("s3://new".into())).unwrap();
    world.empty_bucket(EAST);
    world.run_for(15 * SECOND);
    power_cut(&mut world);
    world.set_bucket_fault(EAST, BucketFault::default());
    world.run_for(5 * SECOND);
    await_uploads(&mut world);
    let backup = world.bucket().clone();

    // The order has been carried out, and does not apply to a later fault.
    world.empty_bucket(EAST);
    world.run_for(20 * SECOND);
    assert_problem(&world, "does not bear");
    assert_eq!(restored(&mut world, &backup), appends);
}

/// BUG-340.
#[test]
fn retention_frees_a_full_bucket() {
    let mut world = World::new(with_bucket(Shape::plain(1), None), 1);
    world.limit_bucket(1 << 30);
    assert_retention_frees_the_bucket(world);
}

/// Nothing is kept in reserve in a bucket that is not known to be limited, as in S3.
#[test]
#[ignore = "open bug: BUG-340"]
#[should_panic(expected = "lately with: no storage space")]
fn open_bug_retention_frees_a_full_bucket_that_has_no_reserve() {
    assert_retention_frees_the_bucket(World::new(with_bucket(Shape::plain(1), None), 1));
}

fn assert_retention_frees_the_bucket(mut world: World) {
    world.await_health();
    append(&mut world, 0, 200);
    await_uploads(&mut world);
    world.run_for(SECOND);
    let used = world.bucket().objects().values().map(|it| it.len()).sum();
    world.limit_bucket(used);
    append(&mut world, 0, 20);
    world.run_for(5 * SECOND);
    assert!(!is_backed_up(&world));
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(5 * SECOND))).unwrap();
    await_uploads(&mut world);
}

/// BUG-337.
#[test]
fn status_says_how_lately_every_object_has_been_read() {
    let age_ms = |world: &World| world.status().regions[0].bucket.as_ref().and_then(|it| it.scrub_age_ms);
    let mut world = world_with(Shape::plain(1), None);
    append(&mut world, 0, 200);
    await_uploads(&mut world);
    power_cut(&mut world);
    await_uploads(&mut world);
    assert_eq!(age_ms(&world), None);
    world.outwait(|world| age_ms(world).is_none().then(|| world.status().to_string()));
    world.set_bucket_fault(EAST, BucketFault { delay: 3600 * SECOND, ..BucketFault::default() });
    world.run_for(30 * SECOND);
    assert!(age_ms(&world).is_none_or(|it| it >= 30_000), "{}", world.status());
}

/// BUG-490. Each manifest still names the object, and the scrub would take minutes to come to it.
#[test]
fn the_loss_of_the_newest_object_shows_within_seconds() {
    let mut world = world_with(Shape::plain(1), None);
    let appends = append(&mut world, 0, 1500);
    await_uploads(&mut world);
    world.run_for(SECOND);
    let path = objects(&world).pop().unwrap();
    world.harm_object(&path, ObjectHarm::Delete);
    world.run_for(7 * SECOND);
    await_uploads(&mut world);
    let backup = world.bucket().clone();
    assert_eq!(restored(&mut world, &backup), appends);
}

/// As version 0.3.0 would have written it, whose manifests' names say nothing of the marker or of the objects.
fn as_before_the_upgrade(bucket: &MemoryBucket) -> MemoryBucket {
    let old = MemoryBucket::default();
    for (path, bytes) in bucket.objects().iter() {
        let path = match path.split_once('.').filter(|_| path.contains("/manifests/")) {
            Some((name, tags)) if tags.ends_with(".copy") => format!("{name}.copy"),
            Some((name, _)) => name.into(),
            None => path.clone(),
        };
        let marker = "This folder belongs to a region of Sennit.\n0123456789abcdef\n";
        old.objects()
            .insert(path.clone(), if path.ends_with("/identity") { marker.into() } else { bytes.clone() });
    }
    old
}

/// BUG-491.
#[test]
fn a_copy_of_the_bucket_from_before_an_upgrade_is_an_old_copy_too() {
    let mut world = world_with(Shape::plain(1), None);
    let mut appends = append(&mut world, 0, 600);
    await_uploads(&mut world);
    world.run_for(SECOND);
    let copy = as_before_the_upgrade(world.bucket());
    replace_contents(&mut world, &copy);
    power_cut(&mut world);
    appends.extend(append(&mut world, 0, 20));
    await_uploads(&mut world);
    world.run_for(SECOND);
    replace_contents(&mut world, &copy);
    appends.extend(append(&mut world, 0, 20));
    world.run_for(6 * SECOND);
    assert_problem(&world, OLD_COPY);
    let manifests = |bucket: &MemoryBucket| {
        Vec::from_iter(bucket.objects().keys().filter(|path| path.contains("/manifests/")).cloned())
    };
    assert_eq!(manifests(world.bucket()), manifests(&copy));
    world.mark_bucket(EAST);
    await_uploads(&mut world);
    let backup = world.bucket().clone();
    assert_eq!(restored(&mut world, &backup), appends);
}

/// Loses every copy of lane 0 in a region of seven, and overrules it. Returns the entries that only the bucket has.
fn overrule_lane_0(world: &mut World, have_the_new_disks_a_bucket: bool) -> Vec<AppendId> {
    let appends = append(world, 0, 50);
    await_uploads(world);
    let members = world.replicas(EAST, STREAM.lane);
    world.roll_back(&Vec::from_iter(members.iter().map(|node| (*node, MemoryDisk::new()))));
    world.run_for(10 * SECOND);
    if !have_the_new_disks_a_bucket {
        world.hide_bucket_from(members);
    }
    for _ in 0..20 {
        (0..5).for_each(|lane| world.order(EAST, AdminCommand::Overrule(Lane(lane))));
        world.run_for(SECOND / 5);
    }
    appends
}

/// The disks are filling, so the operator sets a short retention.
fn assert_retention_spares_the_backup(world: &mut World) {
    world.run_for(10 * SECOND);
    let backup = world.bucket().clone();
    (0..4).for_each(|shard| drop(append(world, shard, 20)));
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(SECOND))).unwrap();
    world.run_for(10 * SECOND);
    assert_same(world.bucket(), &backup);
}

/// BUG-492. Only a head calls a bucket foreign, and this one cannot see it.
#[test]
fn an_overruled_lane_whose_head_has_no_bucket_stops_the_other_lanes_too() {
    let mut world = world_with(Shape::of(&[7], 4, 4), None);
    let appends = overrule_lane_0(&mut world, false);
    assert_retention_spares_the_backup(&mut world);
    world.hide_bucket_from(Vec::new());
    let backup = world.bucket().clone();
    assert_eq!(restored(&mut world, &backup), appends);
}

/// BUG-331.
#[test]
fn an_overruled_lane_stops_the_other_lanes() {
    let mut world = world_with(Shape::of(&[7], 4, 4), None);
    overrule_lane_0(&mut world, true);
    assert_retention_spares_the_backup(&mut world);
}

/// BUG-331. The region runs on for a minute after its disks are copied, and takes no append.
#[test]
fn a_copy_of_the_disks_of_an_idle_region_that_has_run_on_leaves_its_bucket_alone() {
    let mut world = world_with(Shape::plain(1), None);
    append(&mut world, 0, 20);
    await_uploads(&mut world);
    world.run_for(SECOND);
    let disks = world.back_up_region(EAST);
    world.run_for(62 * SECOND);
    let backup = world.bucket().clone();
    world.roll_back(&disks);
    append(&mut world, 0, 20);
    world.run_for(10 * SECOND);
    assert_same(world.bucket(), &backup);
}

/// BUG-331. Nodes that have just started have yet to hear from the overruled lane.
#[test]
fn a_power_cut_after_an_overrule_spares_the_backup() {
    let mut world = world_with(Shape::of(&[7], 4, 4), None);
    overrule_lane_0(&mut world, true);
    assert_retention_spares_the_backup(&mut world);
    let backup = world.bucket().clone();
    world.nodes_of(EAST).into_iter().for_each(|node| world.kill(node, Death::PowerLoss));
    world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
    world.run_for(20 * SECOND);
    assert_same(world.bucket(), &backup);
}

/// BUG-331.
#[test]
fn an_overruled_lane_whose_head_has_no_bucket_stops_the_others() {
    let mut world = world_with(Shape::of(&[7], 4, 4), None);
    overrule_lane_0(&mut world, false);
    assert_retention_spares_the_backup(&mut world);
}

/// BUG-331. Two worlds with one history and one bucket: the region, and a copy of its disks that takes appends.
#[test]
fn a_fresh_copy_of_the_disks_of_a_running_region_leaves_its_bucket_alone() {
    for offset in 0..5 {
        let [mut live, mut copy] = [(); 2].map(|()| {
            let mut shape = with_bucket(Shape::plain(1), None);
            shape.tuning.upload_after = 10 * SECOND;
            let mut world = World::healthy(shape);
            append(&mut world, 0, 20);
            await_uploads(&mut world);
            world.run_for((5 + offset) * SECOND);
            world
        });
        assert_same(live.bucket(), copy.bucket());
        let disks = copy.back_up_region(EAST);
        copy.roll_back(&disks);
        let session = copy.new_session(EAST);
        copy.append(session, &[0]);
        for _ in 0..300 {
            copy.run_for(SECOND / 10);
            replace_contents(&mut live, copy.bucket());
            live.run_for(SECOND / 10);
            replace_contents(&mut copy, live.bucket());
        }
        assert!(is_backed_up(&live), "{}", live.status());
        assert_problem(&copy, FOREIGN);

        // Nobody answers after a true power cut.
        power_cut(&mut live);
        append(&mut live, 0, 20);
        assert!(live.run_at_most(20 * SECOND, is_backed_up), "{}", live.status());
        assert!(live.paths_of(EAST).iter().all(|path| !path.ends_with("/knock")));
    }
}

/// Two worlds with one history and one bucket. The second is then started from its disks, and takes an append.
fn region_and_fresh_copy(upload_after: Duration, idle: Duration) -> [World; 2] {
    let [live, mut copy] = [(); 2].map(|()| {
        let mut shape = with_bucket(Shape::plain(1), None);
        shape.tuning.upload_after = upload_after;
        let mut world = World::healthy(shape);
        append(&mut world, 0, 20);
        await_uploads(&mut world);
        world.run_for(idle);
        world
    });
    assert_same(live.bucket(), copy.bucket());
    let disks = copy.back_up_region(EAST);
    copy.roll_back(&disks);
    let session = copy.new_session(EAST);
    copy.append(session, &[0]);
    [live, copy]
}

fn run_side_by_side([live, copy]: &mut [World; 2], seconds: u32) {
    for _ in 0..10 * seconds {
        copy.run_for(SECOND / 10);
        replace_contents(live, copy.bucket());
        live.run_for(SECOND / 10);
        replace_contents(copy, live.bucket());
    }
}

#[track_caller]
fn assert_the_region_has_kept_its_bucket(mut worlds: [World; 2]) {
    run_side_by_side(&mut worlds, 30);
    assert!(is_backed_up(&worlds[0]), "{}", worlds[0].status());
    assert_problem(&worlds[1], FOREIGN);
}

/// BUG-331.
#[test]
fn a_fresh_copy_knocks_however_short_upload_after_is() {
    for upload_after in [SECOND / 10, 7 * SECOND] {
        assert_the_region_has_kept_its_bucket(region_and_fresh_copy(upload_after, 5 * SECOND));
    }
}

/// BUG-1420. Such a head is due to write a manifest only every 25 s.
#[test]
fn a_knock_is_answered_in_time_however_long_upload_after_is() {
    for idle in [1, 6] {
        assert_the_region_has_kept_its_bucket(region_and_fresh_copy(100 * SECOND, idle * SECOND));
    }
}

/// BUG-1421.
#[test]
fn a_knock_that_the_bucket_refused_does_not_count() {
    let mut worlds = region_and_fresh_copy(10 * SECOND, 5 * SECOND);
    worlds[1].refuse_writes(Some("/knock"));
    run_side_by_side(&mut worlds, 6);
    worlds[1].refuse_writes(None);
    assert_the_region_has_kept_its_bucket(worlds);
}

fn move_folders(world: &mut World, nodes: &[NodeId]) {
    nodes.iter().for_each(|node| world.move_folder(*node));
    nodes.iter().for_each(|node| world.start(*node));
}

/// A region is stopped, and a copy of its folders is started. Also returns the bucket as the region left it.
fn copy_of_a_stopped_region() -> (World, MemoryBucket) {
    let mut world = world_with(Shape::plain(1), Some(0));
    append(&mut world, 0, 20);
    await_uploads(&mut world);
    world.run_for(SECOND);
    let (nodes, bucket) = (world.nodes_of(EAST), world.bucket().clone());
    move_folders(&mut world, &nodes);
    (world, bucket)
}

/// BUG-331. Nobody answers its knock, and a second start must not hide that it is a copy.
#[test]
fn a_copy_of_a_stopped_region_leaves_its_bucket_alone_whatever_its_retention() {
    for restart_after_ms in [10, 100, 300, 1000, 3000] {
        let (mut world, bucket) = copy_of_a_stopped_region();
        world.run_for(Duration::from_millis(restart_after_ms));
        power_cut(&mut world);
        append(&mut world, 0, 20);
        world.change_settings(EAST, false, |it| it.retain_age_ms = Some(1000)).unwrap();
        world.run_for(30 * SECOND);
        assert_same(world.bucket(), &bucket);
        assert_problem(&world, MOVED);
    }
}

#[test]
fn a_region_that_was_moved_evicts_nothing_until_its_bucket_is_marked() {
    let (mut world, _) = copy_of_a_stopped_region();
    append(&mut world, 0, 1);
    let first = tip(&world);
    let appends = append(&mut world, 0, 200);
    world.run_for(20 * SECOND);
    assert_eq!(holders(&world, first), 3);
    world.mark_bucket(EAST);
    await_uploads(&mut world);
    power_cut(&mut world);
    await_uploads(&mut world);
    let backup = world.bucket().clone();
    assert!(restored(&mut world, &backup).ends_with(&appends));
}

#[test]
fn a_copy_of_a_region_uses_a_bucket_of_its_own() {
    let (mut world, bucket) = copy_of_a_stopped_region();
    move_to(&mut world, &bucket, true);
    append(&mut world, 0, 5);
    await_uploads(&mut world);
}

#[test]
fn a_region_whose_nodes_move_one_by_one_needs_no_operator() {
    let mut world = world_with(Shape::plain(1), None);
    for node in world.nodes_of(EAST) {
        append(&mut world, 0, 5);
        move_folders(&mut world, &[node]);
        power_cut(&mut world);
        await_uploads(&mut world);
    }
}

/// BUG-493. A copy of a region's disks is started beside the region, and is slow to write lane 0's manifest. The simulator
/// runs one history at a time, so the bucket is put together as their race leaves it: lane 0 is the region's, and the
/// other lanes are the copy's.
#[test]
fn a_restore_does_not_mix_the_lanes_of_two_histories() {
    // Only the longer wait outlasts the copy's knock.
    [5, 15].into_iter().for_each(|it| assert_a_restore_mixes_no_histories(Shape::plain(1), it * SECOND));
}

fn assert_a_restore_mixes_no_histories(shape: Shape, wait: Duration) {
    fn append_to_two_lanes(world: &mut World) {
        let session = world.new_session(EAST);
        for _ in 0..5 {
            let append = world.append(session, &[0, 1]);
            world.await_append(append).unwrap();
        }
        world.kill_client(world.client_of(session));
        world.run_for(3 * SECOND);
    }
    let mut world = world_with(shape, None);
    let early = append(&mut world, 0, 5);
    await_uploads(&mut world);
    world.run_for(SECOND);
    let (disks, common) = (world.back_up_region(EAST), world.bucket().clone());
    append_to_two_lanes(&mut world);
    let of_the_region = world.bucket().clone();

    world.roll_back(&disks);
    replace_contents(&mut world, &common);
    world.refuse_writes(Some("/0/manifests/"));
    world.run_for(wait);
    append_to_two_lanes(&mut world);
    world.refuse_writes(None);
    let mixed = world.bucket().clone();
    of_the_region.objects().retain(|path, _| path.split('/').nth(1) == Some("0"));
    mixed.objects().extend(of_the_region.objects().clone());
    let lane_0 = restored(&mut world, &mixed);
    assert_eq!(lane_0, [early, world.replay(EAST, &[1])].concat(), "atomic entries were torn");
}

/// BUG-493. Both histories begin on a bucket that has no manifests.
#[test]
fn a_restore_mixes_no_histories_that_began_on_a_bucket_without_manifests() {
    fn append_to_two_lanes(world: &mut World) {
        let session = world.new_session(EAST);
        for _ in 0..5 {
            let append = world.append(session, &[0, 1]);
            world.await_append(append).unwrap();
        }
        world.kill_client(world.client_of(session));
        world.run_for(12 * SECOND);
    }
    let mut shape = Shape::plain(1);
    shape.tuning.upload_after = SECOND / 10;
    let mut world = World::healthy(shape);
    world.refuse_writes(Some("/manifests/"));
    world.change_settings(EAST, false, |it| it.bucket = Some("s3://new".into())).unwrap();
    world.run_for(3 * SECOND);
    let (disks, common) = (world.back_up_region(EAST), world.bucket().clone());
    world.refuse_writes(None);
    append_to_two_lanes(&mut world);
    let of_the_region = world.bucket().clone();

    world.roll_back(&disks);
    replace_contents(&mut world, &common);
    world.refuse_writes(Some("/0/manifests/"));
    world.run_for(15 * SECOND);
    append_to_two_lanes(&mut world);
    world.refuse_writes(None);
    let mixed = world.bucket().clone();
    of_the_region.objects().retain(|path, _| path.split('/').nth(1) == Some("0"));
    mixed.objects().extend(of_the_region.objects().clone());
    if world.restore_cluster(&mixed, EAST).is_ok() {
        await_uploads(&mut world);
        assert_eq!(world.replay(EAST, &[0]), world.replay(EAST, &[1]), "atomic entries were torn");
    }
}

/// BUG-332. Some nodes share an exact copy: the members of lane 0, or every node but one.
#[test]
fn nothing_is_evicted_to_an_exact_copy_of_the_bucket_while_some_node_sees_the_original() {
    for originals in [6, 1] {
        let mut world = world_with(Shape::of(&[9], 1, 1), Some(0));
        let mut appends = append(&mut world, 0, 20);
        await_uploads(&mut world);
        world.run_for(SECOND);
        let (original, first) = (world.bucket().clone(), tip(&world) + 1);
        // The simulator's bucket stands for the copy from here on. The nodes that lead no lane keep the original first.
        let members = [STREAM.lane, Lane(1)].map(|lane| world.replicas(EAST, lane));
        let mut others =
            Vec::from_iter(world.nodes_of(EAST).into_iter().filter(|it| !members[0].contains(it)));
        others.sort_by_key(|it| members[1].contains(it));
        others[..originals].iter().for_each(|node| world.give_bucket(*node, original.clone()));
        appends.extend(append(&mut world, 0, 200));
        world.run_for(5 * SECOND);
        assert_eq!(holders(&world, first), 3, "only the copy has those entries");
        assert_problem(&world, "does not bear");

        world.take_other_buckets();
        replace_contents(&mut world, &original);
        await_uploads(&mut world);
        let backup = world.bucket().clone();
        assert_eq!(restored(&mut world, &backup), appends);
    }
}

/// BUG-332. A copy that every node sees is the bucket. So the original is an old copy when it comes back.
#[test]
fn what_was_evicted_to_a_copy_is_never_skipped_and_can_be_put_back() {
    let mut world = world_with(Shape::plain(1), Some(0));
    let mut appends = append(&mut world, 0, 20);
    await_uploads(&mut world);
    world.run_for(SECOND);
    let original = world.bucket().clone();
    appends.extend(append(&mut world, 0, 200));
    world.run_for(60 * SECOND);
    let copy = world.bucket().clone();
    world.allow_losses();
    replace_contents(&mut world, &original);
    power_cut(&mut world);
    world.run_for(15 * SECOND);
    assert_problem(&world, OLD_COPY);

    let session = world.new_session(EAST);
    let reader = world.read(session, &[0], sennit::Start::Beginning, sennit::Until::End);
    world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
    let reading = world.reading(reader);
    assert!(matches!(reading.ending, Some(Err(_))) && appends.starts_with(&reading.delivered));

    world.bucket().objects().extend(copy.objects().clone());
    await_uploads(&mut world);
    assert_eq!(world.replay(EAST, &[0]), appends);
}

/// BUG-492, in the seconds before the good verdict lapses.
#[test]
fn retention_spares_the_backup_just_after_an_overrule_whose_head_has_no_bucket() {
    // Lane 0's members are the controller too. Without them every head knocks, and the verdict lapses meanwhile.
    (0..4).map(Lane).for_each(assert_retention_spares_the_backup_after_overruling);
}

fn assert_retention_spares_the_backup_after_overruling(lost: Lane) {
    let mut world = world_with(Shape::of(&[7], 4, 4), None);
    let appends = append(&mut world, 0, 50);
    if lost != STREAM.lane {
        append(&mut world, lost.0.into(), 5);
    }
    await_uploads(&mut world);
    let members = world.replicas(EAST, lost);
    world.roll_back(&Vec::from_iter(members.iter().map(|node| (*node, MemoryDisk::new()))));
    world.run_for(10 * SECOND);
    world.hide_bucket_from(members);
    for _ in 0..4 {
        (0..5).for_each(|lane| world.order(EAST, AdminCommand::Overrule(Lane(lane))));
        world.run_for(SECOND / 5);
    }
    (0..4).for_each(|shard| drop(append(&mut world, shard, 5)));
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(SECOND))).unwrap();
    world.run_for(15 * SECOND);
    world.hide_bucket_from(Vec::new());
    let backup = world.bucket().clone();
    assert_eq!(restored(&mut world, &backup), appends);
}

/// BUG-683. The bucket goes back to any earlier moment, and a node fails just before, so lanes may move during `status`.
/// Whenever `status` says that the bucket has everything, a restore must give it. And it must say so in the end.
#[test]
fn status_is_right_about_a_rollback_whatever_fails_meanwhile() {
    for seed in 0..108 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut up_to = |ms| Duration::from_millis(random.u64(..ms));
        let mut world = world_with(Shape::of(&[4], [1, 3, 12][seed as usize % 3], 12), None);
        let mut appends = append(&mut world, 0, 5);
        await_uploads(&mut world);
        world.set_bucket_fault(EAST, BucketFault { delay: up_to(500), ..BucketFault::default() });
        appends.extend(append(&mut world, 0, 3));
        world.run_for(up_to(1_000));
        let earlier = world.bucket().clone();
        world.run_for(up_to(2_000));
        let node = world.replicas(EAST, STREAM.lane)[seed as usize / 12 % 3];
        match seed / 3 % 4 {
            0 => world.pause(node, up_to(1_500)),
            1 => world.kill(node, Death::PowerLoss),
            2 => {
                world.kill(node, Death::PowerLoss);
                world.start(node);
            }
            _ => drop(world.checked_status()),
        }
        world.run_for(up_to(1_500));
        world.roll_back_bucket(EAST, &earlier);
        let mut is_ordered = false;
        world.outwait(|world| {
            let status = world.checked_status();
            if !is_ordered && status.problems.iter().any(|it| it.contains(OLD_COPY)) {
                is_ordered = true;
                world.mark_bucket(EAST);
            }
            if world.server(node).is_none() {
                world.start(node);
            }
            (!says_backed_up(&status)).then(|| format!("seed {seed}: {status}"))
        });
        let backup = world.bucket().clone();
        world.set_bucket_fault(EAST, BucketFault::default());
        assert_eq!(restored(&mut world, &backup), appends, "seed {seed}");
    }
}

/// BUG-331 and BUG-1421. A knock may be refused again and again, and its head may die before it is over.
#[test]
fn uploads_begin_after_a_power_cut_however_its_knocks_fare() {
    for seed in 0..24 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut world = world_with(Shape::plain(1), None);
        let mut appends = append(&mut world, 0, 5);
        await_uploads(&mut world);
        power_cut(&mut world);
        world
            .set_bucket_fault(EAST, BucketFault { error_percent: random.u8(..60), ..BucketFault::default() });
        world.refuse_writes((seed % 3 == 0).then_some("/knock"));
        for _ in 0..3 {
            world.run_for(Duration::from_millis(random.u64(..9_000)));
            appends.extend(append(&mut world, 0, 2));
            let node = random.choice(world.nodes_of(EAST)).unwrap();
            world.kill(node, Death::PowerLoss);
            world.start(node);
        }
        world.refuse_writes(None);
        world.set_bucket_fault(EAST, BucketFault::default());
        world.outwait(|world| (!says_backed_up(&world.checked_status())).then(|| format!("seed {seed}")));
        let backup = world.bucket().clone();
        assert_eq!(restored(&mut world, &backup), appends, "seed {seed}");
    }
}
