//! Object storage, in the moments that a random seed seldom meets or does not time.

use std::collections::BTreeSet;
use std::time::Duration;

use sennit::{Start, Until};
use sennit_protocol::messages::{ArchiveMessage, Message};
use sennit_sim::{AppendId, BucketFault, ObjectHarm, Shape, World};
use sennit_storage::Bucket;
use sennit_wire::{AdminCommand, Bookmark, Lane, Origin, Stream};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const STREAM: Stream = Stream { lane: Lane(0), origin: EAST };

fn with_bucket(mut shape: Shape) -> Shape {
    (shape.storage.has_bucket, shape.storage.local_bytes) = (true, Some(0));
    shape.tuning.upload_after = Duration::from_millis(100);
    shape
}

/// Appends to shard 0, one entry at a time. Returns them, and the longest that any took.
fn append(world: &mut World, region: Origin, count: usize) -> (Vec<AppendId>, Duration) {
    let (session, mut longest) = (world.new_session(region), Duration::ZERO);
    let appends = (0..count).map(|_| {
        let (began, append) = (world.now(), world.append(session, &[0]));
        world.await_append(append).unwrap();
        longest = longest.max(world.now() - began);
        world.run_for(Duration::from_millis(20));
        append
    });
    (appends.collect(), longest)
}

fn holders(world: &World, index: u64) -> usize {
    let servers = world.nodes_of(EAST).into_iter().filter_map(|node| world.server(node));
    servers.filter(|server| server.store().holds(STREAM, index..=index)).count()
}

fn await_uploads(world: &mut World) {
    world.outwait(|world| {
        let status = world.status();
        let is_done =
            status.healthy && status.regions.iter().all(|it| it.bucket.as_ref().unwrap().lag_ms == 0);
        (!is_done).then(|| status.to_string())
    });
}

#[test]
fn a_failing_bucket_delays_no_append_and_takes_nothing_from_the_disks() {
    let hanging = BucketFault { delay: Duration::from_secs(3600), ..BucketFault::default() };
    let lying = BucketFault { damage_percent: 100, ..BucketFault::default() };
    let without = append(&mut World::healthy(Shape::plain(1)), EAST, 100).1;
    for fault in [BucketFault::DOWN, hanging, lying] {
        let mut world = World::new(with_bucket(Shape::plain(1)), 1);
        world.set_bucket_fault(EAST, fault);
        world.await_health();
        let (appends, longest) = append(&mut world, EAST, 100);
        assert!(
            longest <= without + Duration::from_millis(2),
            "{longest:?} with {fault:?}, and {without:?} without"
        );
        world.run_for(Duration::from_secs(12));
        assert_eq!((holders(&world, 1), world.replay(EAST, &[0])), (3, appends));
        let status = world.status();
        assert!(status.healthy && status.warnings[0].contains("uploads to its bucket are 1"), "{status}");
        assert_eq!(
            status.warnings.iter().any(|it| it.contains("bucket has failed")),
            fault != hanging,
            "{status}"
        );
    }
}

#[test]
fn history_that_only_the_bucket_has_outlives_each_disk_and_is_never_called_lost() {
    let mut world = World::healthy(with_bucket(Shape::of(&[4], 1, 2)));
    world.watch_status();
    let (appends, _) = append(&mut world, EAST, 200);
    world.run_until("the first record to be evicted", |world| holders(world, 1) == 0);
    world.set_bucket_fault(EAST, BucketFault::DOWN);
    for node in world.nodes_of(EAST) {
        world.wipe(node);
        world.start(node);
        world.await_health();
    }
    world.set_bucket_fault(EAST, BucketFault::default());
    assert_eq!((world.replay(EAST, &[0]), holders(&world, 1)), (appends, 0));
    world.finish();
}

/// Each origin's stream is quiet on shard 3, and busy on shard 0 of the same lane.
#[test]
fn a_quiet_shards_old_bookmark_needs_no_bucket() {
    for regions in [1, 2] {
        let mut world = World::healthy(with_bucket(Shape::plain(regions)));
        let append_quietly = |world: &mut World| {
            let sessions: Vec<_> = world.regions().into_iter().map(|it| world.new_session(it)).collect();
            let appends = BTreeSet::from_iter(sessions.into_iter().map(|it| world.append(it, &[3])));
            appends.iter().for_each(|append| _ = world.await_append(*append).unwrap());
            world.await_health();
            appends
        };
        append_quietly(&mut world);
        let session = world.new_session(EAST);
        let reader = world.read(session, &[3], Start::Beginning, Until::End);
        world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
        world.regions().into_iter().for_each(|region| drop(append(&mut world, region, 200)));
        assert_eq!(holders(&world, 50), 0);

        world.set_bucket_fault(EAST, BucketFault::DOWN);
        let (appends, bookmark) = (append_quietly(&mut world), world.saved_bookmark(reader).unwrap());
        let reader = world.resume_reading(session, &bookmark, Until::End);
        world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
        assert_eq!(world.reading(reader).ending, Some(Ok(())), "with {regions} regions");
        assert_eq!(BTreeSet::from_iter(world.reading(reader).delivered.clone()), appends);
    }
}

#[test]
fn what_only_former_members_have_cached_needs_no_bucket() {
    let mut shape = with_bucket(Shape::of(&[6], 1, 2));
    (shape.storage.local_bytes, shape.storage.compact_after) =
        (Some(256 << 10), Some(Duration::from_millis(100)));
    shape.entry_bytes = 3000;
    let mut world = World::healthy(shape);
    append(&mut world, EAST, 300);
    let session = world.new_session(EAST);
    let reader = world.read(session, &[0], Start::End, Until::End);
    world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
    let (appends, _) = append(&mut world, EAST, 20);
    await_uploads(&mut world);
    let former = world.replicas(EAST, Lane(0));
    world.outwait(|world| {
        former.iter().for_each(|node| world.order(EAST, AdminCommand::Drain(*node)));
        world
            .replicas(EAST, Lane(0))
            .iter()
            .any(|it| former.contains(it))
            .then(|| "the lane has not moved".into())
    });
    world.run_for(Duration::from_secs(2));
    assert_eq!(holders(&world, 1), 0);

    world.set_bucket_fault(EAST, BucketFault::DOWN);
    let reader = world.resume_reading(session, &world.saved_bookmark(reader).unwrap(), Until::End);
    world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
    assert_eq!(world.reading(reader).delivered, appends);
}

#[test]
fn a_region_that_is_far_behind_catches_up_from_the_origins_bucket() {
    let mut shape = with_bucket(Shape::plain(2));
    (shape.storage.max_bytes, shape.entry_bytes) = (Some(1 << 20), 6000);
    let mut world = World::healthy(shape);
    world.isolate(CENTRAL);
    let (appends, _) = append(&mut world, EAST, 1000);
    assert_eq!(holders(&world, 5), 0);
    world.mend_all();
    world.await_health();
    assert_eq!(world.replay(CENTRAL, &[0]), appends);
    world.finish();
}

#[test]
fn retention_by_age_empties_the_bucket_of_an_idle_region() {
    let mut shape = with_bucket(Shape::plain(1));
    shape.storage.retain_age = Some(Duration::from_secs(10));
    let mut world = World::healthy(shape);
    append(&mut world, EAST, 200);
    let objects = |world: &World| {
        let folder = format!("{}/0/0", world.bucket().folders().unwrap()[0]);
        world.bucket().list(&folder, "~").unwrap().len()
    };
    assert!(objects(&world) > 10 && holders(&world, 1) == 0);
    world.run_until("every object to be deleted", |world| objects(world) == 0);
    world.finish();
}

#[test]
fn a_restore_leaves_out_an_effect_whose_cause_was_not_uploaded() {
    let mut world = World::healthy(with_bucket(Shape::plain(2)));
    let (early, _) = append(&mut world, CENTRAL, 3);
    world.await_health();
    await_uploads(&mut world);
    // Lane 0 uploads nothing more, and the other lanes go on.
    world.drop_messages(|it| {
        matches!(it.peer(), Some(Message::Archive(ArchiveMessage::Progress { stream: STREAM, .. })))
    });
    let session = world.new_session(EAST);
    for shards in [&[0][..], &[1], &[0, 1]] {
        let append = world.append(session, shards);
        world.await_append(append).unwrap();
    }
    world.run_for(Duration::from_secs(2));
    world.clear_filter();

    world.restore_cluster(&world.bucket().clone(), EAST).unwrap();
    await_uploads(&mut world);
    assert_eq!([EAST, CENTRAL].map(|region| world.replay(region, &[0, 1])), [early.clone(), early]);
}

/// BUG-5920.
#[test]
fn a_restore_stamps_new_entries_after_those_that_it_lost() {
    let mut world = World::healthy(with_bucket(Shape::plain(1)));
    let next_stamp = |world: &mut World| {
        let session = world.new_session(EAST);
        let append = world.append(session, &[0]);
        world.await_append(append).unwrap()
    };
    append(&mut world, EAST, 3);
    await_uploads(&mut world);
    let backup = world.mended_copy_of_bucket();
    append(&mut world, EAST, 50);
    let lost = next_stamp(&mut world);

    world.restore_cluster(&backup, EAST).unwrap();
    await_uploads(&mut world);
    assert!(next_stamp(&mut world) > lost);
}

fn read_what_is_left(world: &mut World, shard: u32) -> (Vec<AppendId>, Bookmark) {
    let session = world.new_session(EAST);
    let reader = world.read(session, &[shard], Start::Oldest, Until::End);
    world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
    let reading = world.reading(reader);
    assert_eq!(reading.ending, Some(Ok(())));
    (reading.delivered.clone(), reading.bookmark.clone().unwrap())
}

fn append_to(world: &mut World, shard: u32) -> AppendId {
    let session = world.new_session(EAST);
    let append = world.append_sized(session, &[shard], 20_000);
    world.await_append(append).unwrap();
    append
}

fn trim_to_the_end(world: &mut World, shard: u32) {
    let (session, (_, end)) = (world.new_session(EAST), read_what_is_left(world, shard));
    world.trim(session, vec![shard.into()], end);
    world.outwait(|world| world.unfinished_operation());
}

/// O13 puts the compaction off, and a restart meanwhile does not lose it.
#[test]
fn a_trim_that_waited_for_the_bucket_frees_the_disks_once_that_is_back() {
    for restarts in [false, true] {
        let mut shape = with_bucket(Shape { trims_shards: true, ..Shape::plain(1) });
        (shape.storage.compact_after, shape.storage.local_bytes) = (Some(Duration::from_millis(200)), None);
        shape.storage.segment_bytes = 256 << 10;
        let mut world = World::healthy(shape);
        world.set_bucket_fault(EAST, BucketFault::DOWN);
        let (session, nodes) = (world.new_session(EAST), world.nodes_of(EAST));
        for _ in 0..200 {
            let append = world.append_sized(session, &[1], 20_000);
            world.await_append(append).unwrap();
        }
        trim_to_the_end(&mut world, 1);
        world.run_for(Duration::from_secs(10));
        let used = |world: &World| nodes.iter().map(|node| world.disk(*node).used_bytes()).max().unwrap();
        let before = used(&world);
        assert!(before > 2_000_000, "{before}");
        for node in nodes.iter().filter(|_| restarts) {
            world.crash(*node);
            world.start(*node);
        }
        world.run_for(Duration::from_secs(10));
        world.set_bucket_fault(EAST, BucketFault::default());
        world.outwait(|world| (used(world) > before / 2).then(|| format!("{restarts}: {}", used(world))));
    }
}

/// Shard 1 is a state machine's log, and shard 0, on another lane, has its snapshots.
#[test]
fn a_restore_leaves_out_a_trim_whose_snapshot_was_not_uploaded() {
    let mut world = World::healthy(with_bucket(Shape { trims_shards: true, ..Shape::plain(1) }));
    append_to(&mut world, 1);
    let first_snapshot = append_to(&mut world, 0);
    await_uploads(&mut world);
    trim_to_the_end(&mut world, 1);
    await_uploads(&mut world);
    let idle_backup = world.bucket().clone();
    let since_then = append_to(&mut world, 1);
    await_uploads(&mut world);

    world.drop_messages(|it| {
        matches!(it.peer(), Some(Message::Archive(ArchiveMessage::Progress { stream: STREAM, .. })))
    });
    append_to(&mut world, 0);
    trim_to_the_end(&mut world, 1);
    world.run_for(Duration::from_secs(2));
    world.clear_filter();

    for (backup, log) in [(world.bucket().clone(), vec![since_then]), (idle_backup, vec![])] {
        world.restore_cluster(&backup, EAST).unwrap();
        await_uploads(&mut world);
        assert_eq!([0, 1].map(|shard| read_what_is_left(&mut world, shard).0), [vec![first_snapshot], log]);
    }
}

/// Returns a world whose bucket has tombstones from beyond its cut, and the entry that was not trimmed.
fn replace_an_object() -> (World, AppendId) {
    let mut shape = with_bucket(Shape { trims_shards: true, ..Shape::plain(1) });
    (shape.storage.compact_after, shape.storage.cache_bytes) = (Some(Duration::from_millis(200)), 0);
    shape.storage.local_bytes = None;
    let mut world = World::healthy(shape);
    let hold_uploads = |world: &mut World, lanes: &'static [u16]| {
        world.clear_filter();
        world.drop_messages(|it| {
            matches!(it.peer(), Some(Message::Archive(ArchiveMessage::Upload(it))) if lanes.contains(&it.stream.lane.0))
        });
    };
    // The first entry of a world compresses to nothing, so no compaction would be spent on it.
    append_to(&mut world, 0);
    append_to(&mut world, 1);
    let (_, after_the_first) = read_what_is_left(&mut world, 1);
    let kept = append_to(&mut world, 1);
    await_uploads(&mut world);

    // Lane 0 uploads nothing more, so the trim lies beyond the cut. Lane 1 compacts, and then has to upload it all again.
    hold_uploads(&mut world, &[0]);
    append_to(&mut world, 0);
    let session = world.new_session(EAST);
    world.trim(session, vec![1.into()], after_the_first);
    world.run_for(Duration::from_secs(5));
    let objects = world.paths_of(EAST).into_iter().filter(|path| path.contains("/1/0/"));
    objects.for_each(|path| world.harm_object(&path, ObjectHarm::Delete));
    world.run_until("a replacement", |world| world.paths_of(EAST).iter().any(|path| path.contains("/1/0/")));
    world.run_for(Duration::from_secs(10));
    world.clear_filter();
    (world, kept)
}

#[test]
fn a_trim_that_overtook_the_uploads_leaves_a_shard_that_can_be_read() {
    let (mut world, kept) = replace_an_object();
    let overtaken = Vec::from_iter(world.restore_cluster(&world.bucket().clone(), EAST).unwrap().overtaken);
    await_uploads(&mut world);
    assert_eq!(read_what_is_left(&mut world, 1).0, [kept]);
    assert_eq!(overtaken, [1.into()]);
}

/// BUG-334. The restored cluster would have neither the entry nor its trim.
#[test]
fn a_refilled_bucket_is_not_restored_until_its_cut_has_the_trims_that_it_was_given() {
    let (mut world, _) = replace_an_object();
    let refusal = world.rehearse_restore(EAST).unwrap_err().to_string();
    assert!(refusal.contains("shard 1 lacks entries") && refusal.contains("--accept-loss"), "{refusal}");
    await_uploads(&mut world);
    world.rehearse_restore(EAST).unwrap();
}

#[test]
fn a_restore_brings_back_no_trimmed_entry_in_silence() {
    let mut world = World::healthy(with_bucket(Shape { trims_shards: true, ..Shape::plain(1) }));
    // No rewrite takes the first entry out of the bucket.
    world.drop_messages(|it| matches!(it.peer(), Some(Message::Archive(ArchiveMessage::BackupQuery { .. }))));
    append_to(&mut world, 1);
    await_uploads(&mut world);
    trim_to_the_end(&mut world, 1);
    let kept = append_to(&mut world, 1);
    await_uploads(&mut world);
    let whole = world.bucket().clone();

    // The next trim lies beyond the cut, so a restore needs the file that has the first one alone.
    world.drop_messages(|it| {
        use ArchiveMessage::{BackupQuery, Progress};
        matches!(it.peer(), Some(Message::Archive(Progress { stream: STREAM, .. } | BackupQuery { .. })))
    });
    append_to(&mut world, 0);
    trim_to_the_end(&mut world, 1);
    world.run_for(Duration::from_secs(2));
    world.clear_filter();

    for (backup, is_whole) in [(world.bucket().clone(), false), (whole, true)] {
        backup.objects().retain(|path, _| !path.contains("/cutoffs/"));
        let restored = world.restore_cluster(&backup, EAST).unwrap();
        await_uploads(&mut world);
        assert_eq!(read_what_is_left(&mut world, 1).0 == [kept], is_whole);
        assert_eq!(restored.restore.rewound().undone_trims.is_empty(), is_whole);
    }
}

/// The manifest is all that a restore has of records that retention took before they were uploaded.
#[test]
fn status_shows_a_lag_until_a_trim_that_overtook_the_uploads_is_in_the_manifest() {
    let mut shape = with_bucket(Shape::of(&[3], 1, 1));
    (shape.storage.retain_age, shape.tuning.upload_after) =
        (Some(Duration::from_secs(2)), Duration::from_secs(8));
    let mut world = World::healthy(shape);
    await_uploads(&mut world);
    world.set_bucket_fault(EAST, BucketFault::DOWN);
    append(&mut world, EAST, 20);
    world.run_for(Duration::from_secs(5));
    assert_eq!(holders(&world, 10), 0);
    let head = world.server(world.replicas(EAST, STREAM.lane)[0]).unwrap();
    // Nothing else can explain its lag: it leads no other lane, and this one has nothing left to upload.
    assert_eq!(head.report().replicas.iter().filter(|it| it.head).count(), 1);
    assert_eq!(head.store().trim(STREAM).through.closed, head.store().tip(STREAM).closed);
    assert!(head.report().bucket.lag_ms >= 4000, "{:?}", head.report().bucket);
}

#[test]
fn a_folder_that_only_one_node_has_is_no_bucket() {
    let mut world = World::new(with_bucket(Shape::plain(1)), 1);
    world.set_bucket_fault(EAST, BucketFault::DOWN);
    world.await_health();
    let head = world.replicas(EAST, Lane(0))[0];
    world.hide_bucket_from(world.nodes_of(EAST).into_iter().filter(|node| *node != head).collect());
    world.set_bucket_fault(EAST, BucketFault::default());
    append(&mut world, EAST, 200);
    assert!(world.status().warnings.iter().any(|it| it.contains("bucket has failed")));
    assert_eq!(holders(&world, 1), 3);
    assert!(world.paths_of(EAST).is_empty(), "{:?}", world.paths_of(EAST));
}

#[test]
fn status_says_when_the_bucket_has_lost_old_objects() {
    let mut world = World::healthy(with_bucket(Shape::plain(1)));
    append(&mut world, EAST, 200);
    await_uploads(&mut world);
    assert!(world.status().warnings.is_empty());
    assert_eq!(holders(&world, 1), 0, "a disk would repair it");
    let oldest = world.bucket().objects().keys().find(|path| path.contains("/0/0/")).unwrap().clone();
    world.bucket().delete(&oldest).unwrap();
    world.run_for(Duration::from_secs(60));
    for _ in 0..5 {
        world.run_for(Duration::from_secs(3));
        let status = world.status();
        assert!(status.problems.iter().any(|it| it.contains("bucket has lost")), "{status}");
    }
}

#[test]
fn a_member_that_restarts_does_not_take_what_it_evicted_for_a_torn_write() {
    let mut shape = with_bucket(Shape::of(&[1, 1], 1, 1));
    (shape.tuning.replicas, shape.tuning.min_replicas) = (1, 1);
    shape.storage.compact_after = Some(Duration::from_secs(1));
    let mut world = World::healthy(shape);
    let (mut appends, node) = (Vec::new(), world.nodes_of(CENTRAL)[0]);
    let are_joined = |world: &World| {
        let store = world.server(node).unwrap().store();
        let admitted = store.tip(Stream { lane: Lane(1), origin: CENTRAL }).deps[EAST];
        store.pieces(STREAM, 0..=u64::MAX).next().is_some_and(|it| it.first > 1 && it.end.closed > admitted)
    };
    // Whether compaction joins them depends on where the segments end, so this goes on until it has.
    for round in 0.. {
        assert!(round < 20, "compaction never joined them to the extent after the gap");
        appends.extend(append(&mut world, EAST, 200).0);
        // These are copied, and cannot be admitted without the epoch lane's records.
        world.drop_messages(|it| it.shipment().is_some_and(|it| it.stream.lane != STREAM.lane));
        appends.extend(append(&mut world, EAST, 200).0);
        if world.run_at_most(Duration::from_secs(5), are_joined) {
            break;
        }
        world.clear_filter();
    }
    assert_eq!(holders(&world, 1), 0);
    // As if the origin had trimmed them.
    world.set_bucket_fault(EAST, BucketFault::DOWN);
    world.crash(node);
    world.start(node);
    world.run_for(Duration::from_secs(1));
    world.clear_filter();
    world.run_for(Duration::from_secs(3));
    assert_eq!(world.replay(CENTRAL, &[0]).len(), appends.len());
    world.set_bucket_fault(EAST, BucketFault::default());
    world.finish();
}

/// BUG-291.
#[test]
fn status_never_says_that_a_bucket_has_everything_while_nobody_is_looking() {
    let watch = |world: &mut World| {
        for _ in 0..5000 {
            let status = world.status();
            assert!(status.regions[0].bucket.as_ref().is_none_or(|it| it.lag_ms > 0), "{status}");
            world.run_for(Duration::from_micros(200));
        }
    };
    for (nodes, phase_ms) in [(1, 0), (1, 10), (4, 0), (4, 10)] {
        let mut world = World::healthy(Shape::of(&[nodes], 1, 1));
        world.set_bucket_fault(EAST, BucketFault::DOWN);
        append(&mut world, EAST, 1);
        world.run_for(Duration::from_millis(phase_ms));
        world.change_settings(EAST, false, |it| it.bucket = Some("s3://simulated".into())).unwrap();
        watch(&mut world);
        // Then no head is left to say what is waiting.
        let heads = BTreeSet::from([0, 1].map(|lane| world.replicas(EAST, Lane(lane))[0]));
        heads.iter().for_each(|head| world.crash(*head));
        watch(&mut world);
        heads.iter().for_each(|head| world.start(*head));
        watch(&mut world);
    }
}
