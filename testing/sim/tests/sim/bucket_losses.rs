//! The bucket can lose a copy, as a disk can: O2, O6, O7 and O14 of docs/PROTOCOL.md.

use std::ops::RangeInclusive;
use std::time::Duration;

use sennit::{GroupError, GroupOptions, ReadError, Retain, Start, StateError, Until};
use sennit_protocol::messages::{ArchiveMessage, Message};
use sennit_protocol::restore::Backup;
use sennit_sim::{AppendId, BucketFault, Death, ObjectHarm, Party, Restores, Shape, Transcript, World};
use sennit_storage::{ArchiveReader, upload};
use sennit_wire::{AdminCommand, Damage, Lane, NodeId, Origin, Stamp, Stream};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const STREAM: Stream = Stream { lane: Lane(0), origin: EAST };
const SECOND: Duration = Duration::from_secs(1);

/// The disks keep everything if `local_bytes` is None.
fn world_with(mut shape: Shape, local_bytes: Option<u64>) -> World {
    (shape.storage.has_bucket, shape.storage.local_bytes) = (true, local_bytes);
    shape.tuning.upload_after = Duration::from_millis(100);
    let mut world = World::healthy(shape);
    // Nothing is uploaded until every lane has a manifest.
    world.run_for(SECOND);
    world
}

/// Appends to shard 0 of east, one entry at a time.
fn append(world: &mut World, count: usize) -> Vec<AppendId> {
    let session = world.new_session(EAST);
    let appends = (0..count).map(|_| {
        let append = world.append(session, &[0]);
        world.await_append(append).unwrap();
        world.run_for(Duration::from_millis(20));
        append
    });
    appends.collect()
}

fn holders(world: &World, index: u64) -> usize {
    let servers = world.nodes_of(EAST).into_iter().filter_map(|node| world.server(node));
    servers.filter(|server| server.store().holds(STREAM, index..=index)).count()
}

fn tip(world: &World) -> u64 {
    world.server(world.replicas(EAST, STREAM.lane)[0]).unwrap().store().tip(STREAM).position.index
}

fn await_uploads(world: &mut World) {
    world.outwait(|world| {
        let status = world.status();
        let is_done =
            status.healthy && status.regions.iter().all(|it| it.bucket.as_ref().unwrap().lag_ms == 0);
        (!is_done).then(|| status.to_string())
    });
}

fn has_problem(world: &World, words: &str) -> bool {
    world.status().problems.iter().any(|it| it.contains(words))
}

fn await_problem(world: &mut World, words: &str) {
    let began = world.now();
    while !has_problem(world, words) {
        assert!(world.now() - began < 30 * SECOND, "nobody noticed:\n{}", world.status());
        world.run_for(Duration::from_millis(5));
    }
}

/// East's objects of the stream, oldest first.
fn objects(world: &World) -> Vec<String> {
    world.paths_of(EAST).into_iter().filter(|path| path.contains("/0/0/")).collect()
}

/// Loses every disk, and reads what east's bucket had.
fn restored(world: &mut World) -> Vec<AppendId> {
    let losses = world.restore_cluster(&world.bucket().clone(), EAST).unwrap().losses;
    assert!(losses.is_empty(), "{losses:?}");
    await_uploads(world);
    world.replay(EAST, &[0])
}

/// Replaces each of east's disks as the runbook says, waiting for `status` in between.
fn replace_disks(world: &mut World) {
    for node in world.nodes_of(EAST) {
        world.wipe(node);
        world.start(node);
        world.run_until("status to be healthy", |world| world.status().healthy);
    }
}

/// BUG-4080. No disk has the records, and the marker can still be read.
#[test]
fn a_prefix_that_refuses_reads_has_lost_nothing() {
    let mut world = world_with(Shape::plain(1), Some(0));
    let appends = append(&mut world, 100);
    await_uploads(&mut world);
    world.run_until("the first record's eviction", |world| holders(world, 1) == 0);
    world.refuse_reads(Some("/0/0/"));
    let session = world.new_session(EAST);
    let reader = world.read(session, &[0], Start::Beginning, Until::Forever);
    for _ in 0..30 {
        world.run_for(SECOND);
        assert!(!has_problem(&world, "has lost") && !has_problem(&world, "no disk"), "{}", world.status());
    }
    assert!(world.status().to_string().contains("the read is refused"), "{}", world.status());
    assert_eq!(world.reading(reader).ending, None);
    world.refuse_reads(None);
    world.run_until("the reader to go on", |world| world.reading(reader).delivered == appends);
    await_uploads(&mut world);
    assert_eq!(restored(&mut world), appends);
}

/// BUG-3341 and 4080. A server that checks its own sums answers so for a damaged object.
#[test]
fn an_object_that_the_bucket_cannot_read_is_uploaded_again_and_is_never_called_lost() {
    for place in [0, 1, 2, 3, usize::MAX] {
        let mut world = world_with(Shape::plain(1), None);
        let appends = append(&mut world, 40);
        await_uploads(&mut world);
        world.run_for(SECOND);
        let before = objects(&world);
        let unreadable = &before[place.min(before.len() - 1)];
        world.refuse_reads(Some(unreadable));
        let began = world.now();
        while objects(&world) == before {
            assert!(!has_problem(&world, "has lost"), "{}", world.status());
            assert!(world.now() - began < 100 * SECOND, "object {place} was not replaced");
            world.run_for(SECOND / 10);
        }
        world.run_for(SECOND);
        await_uploads(&mut world);
        world.refuse_reads(None);
        ObjectHarm::Delete.apply(world.bucket(), unreadable);
        assert_eq!(restored(&mut world), appends);
    }
}

#[test]
fn a_head_that_sees_another_bucket_uploads_nothing_to_it() {
    let mut world = world_with(Shape::plain(1), Some(0));
    let mut appends = append(&mut world, 20);
    await_uploads(&mut world);
    let head = world.replicas(EAST, STREAM.lane)[0];
    world.give_other_bucket(head);
    world.hide_bucket_from(world.nodes_of(EAST).into_iter().filter(|node| *node != head).collect());
    let first = tip(&world) + 1;
    appends.extend(append(&mut world, 200));
    assert_eq!(holders(&world, first), 3);
    await_problem(&mut world, "does not bear");

    assert_eq!(world.take_other_buckets(), 0);
    world.hide_bucket_from(Vec::new());
    await_uploads(&mut world);
    assert_eq!(restored(&mut world), appends);
}

/// Cuts east's power. Each node starts again with a bare mount point in place of the bucket.
fn restart_unmounted(world: &mut World) {
    let nodes = world.nodes_of(EAST);
    nodes.iter().for_each(|node| world.kill(*node, Death::PowerLoss));
    nodes.iter().for_each(|node| world.give_other_bucket(*node));
    nodes.iter().for_each(|node| world.start(*node));
    await_problem(world, "does not bear");
}

#[test]
fn a_region_whose_mounts_are_all_bare_waits_for_its_bucket() {
    for shape in [Shape::plain(1), Shape::of(&[1], 1, 1)] {
        let mut world = world_with(Shape { entry_bytes: 3000, ..shape }, Some(256 << 10));
        let mut appends = append(&mut world, 200);
        await_uploads(&mut world);
        assert_eq!(holders(&world, 1), 0);
        restart_unmounted(&mut world);
        appends.extend(append(&mut world, 200));
        world.run_for(20 * SECOND);

        assert_eq!(world.take_other_buckets(), 0);
        await_uploads(&mut world);
        assert_eq!(world.replay(EAST, &[0]), appends);
        assert_eq!(restored(&mut world), appends);
    }
}

/// The operator is wrong. The mounts then come back one at a time, and the one that was marked comes last.
#[test]
fn a_marked_folder_that_one_node_sees_gets_no_objects() {
    let mut world = world_with(Shape { entry_bytes: 3000, ..Shape::plain(1) }, Some(256 << 10));
    let mut appends = append(&mut world, 200);
    await_uploads(&mut world);
    restart_unmounted(&mut world);
    appends.extend(append(&mut world, 10));
    world.mark_bucket(EAST);
    await_problem(&mut world, "has lost");
    let finds_marker = |node: &NodeId| world.server(*node).unwrap().store().marker().is_present();
    let others: Vec<_> = world.nodes_of(EAST).into_iter().filter(|node| !finds_marker(node)).collect();
    assert_eq!(others.len(), 2);
    for node in others {
        appends.extend(append(&mut world, 100));
        assert_eq!(world.take_other_bucket(node), 0);
    }
    appends.extend(append(&mut world, 100));
    world.run_for(20 * SECOND);

    assert_eq!(world.take_other_buckets(), 1, "it has more than a marker");
    await_uploads(&mut world);
    assert_eq!(world.replay(EAST, &[0]), appends);
    assert_eq!(restored(&mut world), appends);
}

#[test]
fn a_node_that_cannot_see_an_object_keeps_its_copy() {
    let mut world = world_with(Shape::plain(1), Some(0));
    let follower = world.replicas(EAST, STREAM.lane)[1];
    world.hide_bucket_from(vec![follower]);
    append(&mut world, 200);
    world.run_until("the others to evict", |world| holders(world, 1) <= 1);
    world.run_for(2 * SECOND);
    assert!(world.server(follower).unwrap().store().holds(STREAM, 1..=1));

    world.hide_bucket_from(Vec::new());
    world.run_until("it to evict", |world| holders(world, 1) == 0);
    world.finish();
}

/// The bucket does not answer meanwhile, so nobody can know of the loss.
#[test]
fn replaced_disks_copy_what_they_have_not_seen_in_the_bucket() {
    let mut world = world_with(Shape::plain(1), None);
    let appends = append(&mut world, 50);
    await_uploads(&mut world);
    world.set_bucket_fault(EAST, BucketFault::DOWN);
    world.empty_bucket(EAST);
    replace_disks(&mut world);
    assert_eq!((holders(&world, 1), world.replay(EAST, &[0])), (3, appends));
}

#[test]
fn an_emptied_bucket_is_filled_again_from_the_disks() {
    let mut world = world_with(Shape::plain(1), None);
    let appends = append(&mut world, 100);
    await_uploads(&mut world);
    world.empty_bucket(EAST);
    await_problem(&mut world, "does not bear");
    world.mark_bucket(EAST);
    await_uploads(&mut world);
    assert_eq!(restored(&mut world), appends);
}

#[test]
fn an_emptied_bucket_is_filled_again_from_another_region() {
    let mut world = world_with(Shape::plain(2), Some(0));
    let appends = append(&mut world, 200);
    await_uploads(&mut world);
    assert_eq!(holders(&world, 1), 0);
    world.isolate(CENTRAL);
    world.empty_bucket(EAST);
    world.mark_bucket(EAST);
    await_problem(&mut world, "has lost");
    world.mend_all();
    await_uploads(&mut world);
    assert_eq!(world.replay(EAST, &[0]), appends);
    assert_eq!(restored(&mut world), appends);
}

/// The sixteenth object names all the earlier ones.
#[test]
fn an_object_that_nobody_reads_is_found_to_be_lost_and_is_replaced() {
    for harm in ObjectHarm::ALL {
        let mut world = world_with(Shape::plain(1), None);
        let appends = append(&mut world, 150);
        await_uploads(&mut world);
        let before = objects(&world);
        [6, 15].iter().for_each(|place| world.harm_object(&before[*place], harm));
        await_problem(&mut world, "has lost");
        await_uploads(&mut world);
        assert_eq!(objects(&world).iter().filter(|it| !before.contains(it)).count(), 2, "{harm:?}");
        assert_eq!(restored(&mut world), appends, "{harm:?}");
    }
}

#[test]
fn a_damaged_object_is_found_before_its_records_are_evicted() {
    let mut shape = Shape { entry_bytes: 3000, ..Shape::plain(1) };
    shape.storage.compact_after = Some(Duration::from_millis(100));
    let mut world = world_with(shape, Some(256 << 10));
    let mut appends = append(&mut world, 20);
    await_uploads(&mut world);
    world.harm_object(objects(&world).last().unwrap(), ObjectHarm::Flip);
    let harmed = tip(&world);
    assert_eq!(holders(&world, 1), 3);
    appends.extend(append(&mut world, 300));
    assert_eq!(holders(&world, harmed), 0);
    assert_eq!(world.replay(EAST, &[0]), appends);
    world.finish();
}

#[test]
fn a_loss_that_nothing_can_repair_stops_eviction_and_hides_no_other_object() {
    let mut world = world_with(Shape::plain(1), Some(0));
    let mut appends = append(&mut world, 300);
    await_uploads(&mut world);
    let (path, copy) = (objects(&world)[15].clone(), world.bucket().clone());
    world.harm_object(&path, ObjectHarm::Delete);
    await_problem(&mut world, "has lost");
    let first = tip(&world) + 1;
    appends.extend(append(&mut world, 200));
    assert!(has_problem(&world, "has lost"));
    assert_eq!(holders(&world, first), 3);

    let session = world.new_session(EAST);
    let reader = world.read(session, &[0], Start::Beginning, Until::Forever);
    world.run_for(2 * SECOND);
    assert!(world.reading(reader).delivered.len() > 50, "the objects before it cannot be read");

    // An operator finds a copy.
    world.bucket().objects().insert(path.clone(), copy.objects()[&path].clone());
    await_uploads(&mut world);
    world.run_until("eviction to go on", |world| holders(world, first) == 0);
    assert_eq!(world.replay(EAST, &[0]), appends);
}

#[test]
fn a_lost_manifest_is_written_again() {
    let mut world = world_with(Shape::plain(1), None);
    let appends = append(&mut world, 10);
    await_uploads(&mut world);
    world.run_for(SECOND);
    let manifests = world.paths_of(EAST).into_iter().filter(|path| path.contains("/0/manifests/"));
    manifests.for_each(|path| world.harm_object(&path, ObjectHarm::Delete));
    world.run_for(61 * SECOND);
    assert_eq!(restored(&mut world), appends);
}

#[test]
fn retention_passes_a_loss_that_nothing_can_repair() {
    let mut shape = Shape::plain(1);
    shape.storage.retain_age = Some(20 * SECOND);
    let mut world = world_with(shape, Some(0));
    append(&mut world, 200);
    world.harm_object(&objects(&world)[3], ObjectHarm::Delete);
    await_problem(&mut world, "has lost");
    await_uploads(&mut world);
    world.run_until("every object to be deleted", |world| objects(world).is_empty());
}

/// Only the sixteenth object names the earlier ones.
#[test]
fn a_restore_names_a_lost_object_and_goes_on_to_the_last_point_before_it() {
    let mut world = world_with(Shape::plain(1), None);
    let appends = append(&mut world, 150);
    await_uploads(&mut world);
    let (whole, path) = (world.bucket().clone(), objects(&world)[15].clone());
    let store = world.server(world.replicas(EAST, STREAM.lane)[0]).unwrap().store();
    assert!(store.archive(STREAM).unwrap().version() > 16);
    for harm in ObjectHarm::ALL {
        let backup = whole.clone();
        harm.apply(&backup, &path);
        let losses = world.restore_cluster(&backup, EAST).unwrap().losses;
        assert!(
            matches!(&losses[..], [lost] if path.contains(&format!("0{}-", lost.records.end()))),
            "{losses:?}"
        );
        await_uploads(&mut world);
        let left = world.replay(EAST, &[0]);
        assert!(
            (40..100).contains(&left.len()) && appends.starts_with(&left),
            "{harm:?} left {}",
            left.len()
        );
    }
}

#[test]
fn a_restore_needs_no_one_manifest() {
    let mut world = world_with(Shape::plain(1), None);
    let appends = append(&mut world, 10);
    await_uploads(&mut world);
    let manifests = world.paths_of(EAST).into_iter().filter(|path| path.contains("/0/manifests/"));
    let backups =
        manifests.flat_map(|path| ObjectHarm::ALL.map(|harm| (world.bucket().clone(), path.clone(), harm)));
    for (backup, path, harm) in backups.collect::<Vec<_>>() {
        harm.apply(&backup, &path);
        world.restore_cluster(&backup, EAST).unwrap();
        await_uploads(&mut world);
        assert_eq!(world.replay(EAST, &[0]), appends);
    }
}

/// Each segment has records of every lane, and a disk has room for only four, so compaction has none once it is full.
#[test]
fn small_full_disks_take_appends_again_once_the_bucket_is_back() {
    let mut shape = Shape::of(&[3], 4, 4);
    (shape.storage.segment_bytes, shape.entry_bytes) = (2 << 20, 8);
    let mut world = world_with(shape, None);
    await_uploads(&mut world);
    world.nodes_of(EAST).into_iter().for_each(|node| world.fill_disk(node, Some(8 << 20)));
    world.set_bucket_fault(EAST, BucketFault::DOWN);
    let session = world.new_session(EAST);
    let is_taken = |world: &mut World, shard| {
        let append = world.append_sized(session, &[shard], 20_000);
        world.await_append(append).is_ok()
    };
    assert!((0..1000).any(|count| !is_taken(&mut world, count % 4)), "the disks never filled");
    world.run_for(5 * SECOND);

    // Lanes upload at their own pace, and three of them are enough to meet the target of eviction.
    world.drop_messages(|it| {
        matches!(it.peer(), Some(Message::Archive(ArchiveMessage::Progress { stream: STREAM, .. })))
    });
    world.set_bucket_fault(EAST, BucketFault::default());
    world.run_for(10 * SECOND);
    world.clear_filter();
    await_uploads(&mut world);
    world.run_for(5 * SECOND);
    // A disk that had only just left its reserve would be full again at once.
    for node in world.nodes_of(EAST) {
        assert!(world.server(node).unwrap().store().spare_bytes() >= 2 << 20, "{}", world.status());
    }
    assert!(is_taken(&mut world, 0));
}

#[test]
fn a_replacement_for_part_of_an_object_does_not_hide_the_rest() {
    let mut world = world_with(Shape { entry_bytes: 3000, ..Shape::plain(1) }, Some(256 << 10));
    // The records gather in one object, of which the disks keep only the end.
    world.set_bucket_fault(EAST, BucketFault::DOWN);
    let appends = append(&mut world, 200);
    world.set_bucket_fault(EAST, BucketFault::default());
    await_uploads(&mut world);
    world.run_for(SECOND);
    let (before, last) = (objects(&world), tip(&world));
    assert!(before.len() <= 2 && [20, last - 20].map(|it| holders(&world, it)) == [0, 3], "{before:?}");
    before.iter().for_each(|path| world.harm_object(path, ObjectHarm::Delete));
    world.run_until("the end to be replaced", |world| !objects(world).is_empty());
    world.run_for(5 * SECOND);
    assert!(has_problem(&world, "has lost"));

    world.put_back_objects();
    await_uploads(&mut world);
    assert_eq!(world.replay(EAST, &[0]), appends);
}

/// BUG-4830. A region that has restarted writes no manifest until its knock is over, but it goes on trimming.
#[test]
fn a_restore_needs_a_lost_object_until_a_manifest_has_its_trim() {
    let mut world = world_with(Shape::of(&[1], 1, 1), None);
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(4 * SECOND))).unwrap();
    append(&mut world, 30);
    await_uploads(&mut world);
    let (node, oldest) = (world.nodes_of(EAST)[0], objects(&world).remove(0));
    let last = *records_of(&oldest).end();
    world.kill(node, Death::PowerLoss);
    world.harm_object(&oldest, ObjectHarm::Delete);
    world.start(node);
    world.run_until("the trim", |world| world.server(node).unwrap().store().trim(STREAM).index() >= last);
    world.put_back_objects();

    let refusal = world.rehearse_restore(EAST).unwrap_err();
    assert!(sennit_storage::Lost::in_error(&refusal).is_some(), "{refusal}");
    assert!(world.server(node).unwrap().report().bucket.lag_ms > 0);
    World::rehearse_restore_from(&world.mended_copy_of_bucket(), EAST).unwrap();

    append(&mut world, 1);
    await_uploads(&mut world);
    world.rehearse_restore(EAST).unwrap();
}

/// BUG-5012.
#[test]
fn a_backup_that_shows_no_lag_needs_no_lost_object_that_retention_has_passed() {
    let mut shape = Shape::of(&[1], 1, 1);
    shape.entry_bytes = 3000;
    let mut world = world_with(shape, Some(64 << 10));
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(100 * SECOND))).unwrap();
    append(&mut world, 100);
    await_uploads(&mut world);
    let oldest = objects(&world).remove(0);
    world.run_for(20 * SECOND);
    append(&mut world, 100);
    await_uploads(&mut world);
    world.harm_object(&oldest, ObjectHarm::Delete);
    await_problem(&mut world, "has lost");
    world.refuse_writes(Some("/manifests/"));
    let is_backed_up = |it: &World| it.status().regions[0].bucket.as_ref().is_some_and(|it| it.lag_ms == 0);
    let node = world.nodes_of(EAST)[0];
    while world.server(node).unwrap().store().trim(STREAM).index() < *records_of(&oldest).end() + 1 {
        world.run_for(SECOND / 100);
        assert!(!is_backed_up(&world));
    }
    assert!(!world.run_at_most(5 * SECOND, is_backed_up));
    world.refuse_writes(None);
    world.run_until("the manifest", is_backed_up);
    world.rehearse_restore(EAST).unwrap();
}

fn records_of(path: &str) -> std::ops::RangeInclusive<u64> {
    let number = |place| path.rsplit(['/', '-', '.']).nth(place).unwrap().parse::<u64>().unwrap();
    number(1)..=number(2)
}

/// The disks replace the end of the stream at once, new objects follow, and only then does the other region supply the
/// rest. So the objects just before the next one do not name those replacements.
#[test]
fn a_lost_object_hides_no_replacement() {
    for count in [4, 8, 12, 16] {
        let mut world = world_with(Shape { entry_bytes: 3000, ..Shape::plain(2) }, Some(256 << 10));
        append(&mut world, 100);
        await_uploads(&mut world);
        world.isolate(CENTRAL);
        world.empty_bucket(EAST);
        world.mark_bucket(EAST);
        await_problem(&mut world, "has lost");
        append(&mut world, count);
        world.run_for(SECOND);
        world.mend_all();
        await_uploads(&mut world);
        append(&mut world, 30);
        await_uploads(&mut world);
        let backup = Backup::find_all(world.bucket()).unwrap().remove(0);
        for path in objects(&world) {
            let bucket = world.bucket().clone();
            ObjectHarm::Delete.apply(&bucket, &path);
            let losses = backup.find_losses(&bucket, STREAM).unwrap();
            let all = objects(&world);
            let is_only_there =
                |record: &u64| all.iter().filter(|it| records_of(it).contains(record)).eq([&path]);
            let lost = Vec::from_iter(losses.iter().flat_map(|it| it.records.clone()));
            assert_eq!(lost, Vec::from_iter(records_of(&path).filter(is_only_there)), "without {path}");
        }
    }
}

/// As when a bucket is rolled back. Only the lost objects name the old ones, which are of another generation.
#[test]
fn lost_objects_hide_none_of_an_earlier_generation() {
    let mut world = world_with(Shape { entry_bytes: 3000, ..Shape::plain(1) }, Some(256 << 10));
    let mut appends = append(&mut world, 200);
    await_uploads(&mut world);
    let old = objects(&world);
    let head = world.replicas(EAST, STREAM.lane)[0];
    world.crash(head);
    world.start(head);
    world.await_health();
    while objects(&world).len() <= old.len().next_power_of_two().max(old.len() + 2) {
        appends.extend(append(&mut world, 1));
        await_uploads(&mut world);
    }
    assert_eq!(holders(&world, 1), 0);
    let new = objects(&world).into_iter().filter(|path| !old.contains(path));
    new.for_each(|path| world.harm_object(&path, ObjectHarm::Delete));
    await_problem(&mut world, "has lost");
    await_uploads(&mut world);
    assert_eq!(world.replay(EAST, &[0]), appends);
    assert_eq!(restored(&mut world), appends);
}

/// The bucket is swapped for an empty one, which is marked and filled. The disks then evict, and the first comes back.
#[test]
fn a_lost_replacement_does_not_hide_its_originals() {
    for harm in ObjectHarm::ALL {
        let mut world = world_with(Shape { entry_bytes: 3000, ..Shape::plain(1) }, Some(256 << 10));
        let mut appends = append(&mut world, 10);
        let head = world.replicas(EAST, STREAM.lane)[0];
        world.crash(head);
        world.start(head);
        world.await_health();
        appends.extend(append(&mut world, 10));
        await_uploads(&mut world);
        world.run_for(SECOND);
        let last = tip(&world);
        world.empty_bucket(EAST);
        world.mark_bucket(EAST);
        await_problem(&mut world, "does not bear");
        await_uploads(&mut world);
        let replacements = objects(&world);
        appends.extend(append(&mut world, 300));
        assert_eq!(holders(&world, last), 0);

        world.put_back_objects();
        replacements.iter().for_each(|path| world.harm_object(path, harm));
        let backup = Backup::find_all(world.bucket()).unwrap().remove(0);
        assert!(backup.find_losses(world.bucket(), STREAM).unwrap().is_empty(), "{harm:?}");
        assert_eq!(world.replay(EAST, &[0]), appends, "{harm:?}");
        let count = objects(&world).len();
        world.run_for(61 * SECOND);
        await_uploads(&mut world);
        assert!(objects(&world).len() > count, "{harm:?} was not repaired");
        assert_eq!(restored(&mut world), appends, "{harm:?}");
    }
}

/// BUG-293.
#[test]
fn a_head_that_was_cut_off_before_the_first_object_marks_no_other_bucket() {
    let mut world = World::healthy(Shape::of(&[4], 1, 1));
    world.set_bucket_fault(EAST, BucketFault::DOWN);
    world.change_settings(EAST, false, |it| it.bucket = Some("s3://simulated".into())).unwrap();
    world.run_for(11 * SECOND);
    let deposed = world.replicas(EAST, Lane(1))[0];
    for other in world.nodes_of(EAST).into_iter().filter(|it| *it != deposed) {
        world.cut(Party::Node(deposed), Party::Node(other));
        world.cut(Party::Node(other), Party::Node(deposed));
    }
    world.give_other_bucket(deposed);
    world.run_for(2 * SECOND);
    world.set_bucket_fault(EAST, BucketFault::default());
    append(&mut world, 10);
    world.run_for(15 * SECOND);
    assert!(world.paths_of(EAST).len() > 1, "the others uploaded nothing");
    assert_eq!(world.take_other_bucket(deposed), 0);
}

/// BUG-338. The second object is the only one to name the first, and its replacement names it in turn.
#[test]
fn eviction_goes_on_after_an_object_with_children_is_replaced() {
    let mut shape = Shape { entry_bytes: 3000, ..Shape::plain(1) };
    shape.storage.compact_after = Some(Duration::from_millis(100));
    let mut world = world_with(shape, Some(256 << 10));
    let mut appends = append(&mut world, 20);
    await_uploads(&mut world);
    world.harm_object(&objects(&world)[1], ObjectHarm::Delete);
    await_problem(&mut world, "has lost");
    await_uploads(&mut world);
    assert_eq!(holders(&world, 1), 3);
    appends.extend(append(&mut world, 300));
    await_uploads(&mut world);
    world.run_for(10 * SECOND);
    assert_eq!(holders(&world, 1), 0, "nothing has been evicted since the repair");
    assert_eq!(world.replay(EAST, &[0]), appends);
}

/// BUG-338. An upload that was given up ends where the first object does, so no listing can say which was committed.
/// The replacement of the second names the first, which therefore needs no repair of its own.
#[test]
fn eviction_goes_on_after_a_replacement_though_the_object_before_it_has_a_twin() {
    let mut shape = Shape { entry_bytes: 3000, ..Shape::plain(1) };
    shape.storage.compact_after = Some(Duration::from_millis(100));
    let mut world = world_with(shape, Some(256 << 10));
    let mut appends = append(&mut world, 20);
    await_uploads(&mut world);
    let paths = objects(&world);
    let stem = paths[0].rsplit_once('.').unwrap().0;
    let twin = format!("{stem}.{:016x}", 7);
    let bytes = world.bucket().objects()[&paths[0]].clone();
    world.bucket().objects().insert(twin.clone(), bytes);
    world.harm_object(&paths[1], ObjectHarm::Delete);
    await_problem(&mut world, "has lost");
    await_uploads(&mut world);
    assert_eq!(holders(&world, 1), 3);
    appends.extend(append(&mut world, 300));
    await_uploads(&mut world);
    world.run_for(10 * SECOND);
    let copies = Vec::from_iter(objects(&world).into_iter().filter(|path| path.starts_with(stem)));
    assert_eq!(copies, [twin, paths[0].clone()], "an intact object had to be uploaded again");
    assert_eq!(holders(&world, 1), 0, "nothing has been evicted since the repair");
    assert_eq!(world.replay(EAST, &[0]), appends);
}

/// BUG-338, wherever in the tree of objects the losses are.
#[test]
fn eviction_goes_on_whichever_objects_are_replaced() {
    let mut stuck = Vec::new();
    for lost in [&[0][..], &[3], &[7], &[1, 3], &[2, 3], &[3, 4], &[3, 7], &[5, 6, 7], &[1, 5, 7]] {
        let mut shape = Shape { entry_bytes: 3000, ..Shape::plain(1) };
        shape.storage.compact_after = Some(Duration::from_millis(100));
        let mut world = world_with(shape, Some(256 << 10));
        let mut appends = append(&mut world, 55);
        await_uploads(&mut world);
        while objects(&world).len() < 8 {
            appends.extend(append(&mut world, 1));
            await_uploads(&mut world);
        }
        let paths = objects(&world);
        lost.iter().for_each(|number| world.harm_object(&paths[*number], ObjectHarm::Delete));
        await_problem(&mut world, "has lost");
        await_uploads(&mut world);
        let last = tip(&world);
        appends.extend(append(&mut world, 400));
        await_uploads(&mut world);
        world.run_for(10 * SECOND);
        stuck.extend((holders(&world, last) > 0).then_some(lost));
        assert_eq!(world.replay(EAST, &[0]), appends);
    }
    assert!(stuck.is_empty(), "nothing has been evicted since the repair of {stuck:?}");
}

/// Version 0.3.0 made replacements that name only the lost object. So does this one if the object before is away at the
/// time, which is how this test gets one. A node evicts nothing that may never have been committed.
#[test]
fn what_lies_before_a_replacement_of_0_3_0_can_be_evicted() {
    let mut world = world_with(Shape::plain(1), None);
    append(&mut world, 20);
    await_uploads(&mut world);
    let (store, paths) =
        (world.server(world.replicas(EAST, STREAM.lane)[0]).unwrap().store(), objects(&world));
    let (bucket, mut archive) = (world.bucket().clone(), store.archive(STREAM).unwrap().clone());
    let reader = |archive: &_| ArchiveReader::new(store.region_folder(), STREAM, Clone::clone(archive));
    let first = reader(&archive).records_from(&bucket, 1).unwrap().last().unwrap().index() + 1;
    let records = reader(&archive).records_from(&bucket, first).unwrap();
    let [away, _] = [0, 1].map(|number| bucket.objects().remove(&paths[number]).unwrap());
    archive.push(upload(&bucket, &reader(&archive), 1, first, &records).unwrap());
    bucket.objects().insert(paths[0].clone(), away);
    let verified = reader(&archive).verify(&bucket, 1..=1).unwrap();
    assert!(!verified.has_listed, "the first records can be found only by listing");
}

/// BUG-335. East cannot trim while its bucket is empty, so central's retention gets ahead of east's. Central has all the rest.
#[test]
fn an_emptied_bucket_gets_what_another_region_has_yet_to_trim() {
    let mut shape = Shape::plain(2);
    (shape.storage.has_bucket, shape.storage.local_bytes) = (true, Some(0));
    (shape.storage.retain_age, shape.tuning.upload_after) = (Some(60 * SECOND), SECOND / 10);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    let append = |world: &mut World, count| {
        for _ in 0..count {
            world.append_in_turn(session, 0, 1);
            world.run_for(SECOND / 50);
        }
    };
    let head = |world: &World| world.replicas(EAST, STREAM.lane)[0];
    append(&mut world, 20);
    world.run_for(45 * SECOND);
    let first_young = world.server(head(&world)).unwrap().store().last(STREAM.lane).index + 1;
    append(&mut world, 200);
    world.run_for(3 * SECOND);
    world.empty_bucket(EAST);
    world.run_for(20 * SECOND);
    world.mark_bucket(EAST);
    world.run_for(25 * SECOND);
    let lost = Vec::from_iter(world.server(head(&world)).unwrap().store().lost_in_bucket(STREAM));
    assert!(
        lost.iter().all(|it| *it.end() < first_young),
        "{lost:?} are lost, and central has all from {first_young}"
    );
}

fn read(world: &mut World, shard: u32, start: Start) -> (Vec<AppendId>, Result<(), ReadError>) {
    read_in(world, EAST, &[shard], start)
}

fn read_in(
    world: &mut World,
    region: Origin,
    shards: &[u32],
    start: Start,
) -> (Vec<AppendId>, Result<(), ReadError>) {
    let session = world.new_session(region);
    let reader =
        world.read_sets(session, shards.iter().map(|it| (*it).into()).collect(), (start, None), Until::End);
    world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
    (world.reading(reader).delivered.clone(), world.reading(reader).ending.clone().unwrap())
}

/// BUG-335. What east's bucket has lost has expired in both regions, but east cannot scan it.
#[test]
fn retention_takes_lost_records_that_another_region_has_trimmed() {
    let mut shape = Shape::plain(2);
    shape.storage.retain_age = Some(60 * SECOND);
    let mut world = world_with(shape, Some(0));
    append(&mut world, 20);
    world.run_for(45 * SECOND);
    let young = append(&mut world, 200);
    await_uploads(&mut world);
    world.empty_bucket(EAST);
    world.run_for(20 * SECOND);
    world.mark_bucket(EAST);
    world.run_for(20 * SECOND);
    assert!(world.status().healthy, "{}", world.status());
    assert_eq!(world.replay(EAST, &[0]), young);
}

/// BUG-335. East has no retention, so the records that central has dropped stay lost.
#[test]
fn a_repair_goes_on_past_what_the_other_region_has_dropped() {
    let mut world = world_with(Shape { trims_shards: true, ..Shape::plain(2) }, Some(0));
    append(&mut world, 20);
    world.change_settings(CENTRAL, false, |it| it.set_retain_age(Some(SECOND))).unwrap();
    world.run_for(5 * SECOND);
    world.change_settings(CENTRAL, false, |it| it.set_retain_age(None)).unwrap();
    let first_young = tip(&world) + 1;
    append(&mut world, 200);
    await_uploads(&mut world);
    world.empty_bucket(EAST);
    world.mark_bucket(EAST);
    world.run_for(20 * SECOND);
    let store = world.server(world.replicas(EAST, STREAM.lane)[0]).unwrap().store();
    let lost = Vec::from_iter(store.lost_in_bucket(STREAM));
    assert!(matches!(&lost[..], [lost] if *lost.end() < first_young), "{lost:?}");
}

/// East's first records have entries of shards 0, 1 and 2, and only its bucket has them. Each other region has trimmed
/// the shards that are given for it. Returns each shard's entries.
fn world_with_trims_elsewhere(trims: &[&[u32]]) -> (World, [Vec<AppendId>; 3]) {
    let sizes = vec![3; 1 + trims.len()];
    let mut shape = Shape { trims_shards: true, entry_bytes: 3000, ..Shape::of(&sizes, 1, 3) };
    (shape.storage.compact_after, shape.storage.cache_bytes) = (Some(Duration::from_millis(100)), 0);
    let mut world = world_with(shape, Some(1 << 20));
    let (session, mut appends) = (world.new_session(EAST), <[Vec<AppendId>; 3]>::default());
    for _ in 0..20 {
        appends[1].extend(world.append_in_turn(session, 1, 2));
        appends[2].extend(world.append_in_turn(session, 2, 2));
        appends[0].extend(append(&mut world, 1));
    }
    await_uploads(&mut world);
    for (region, shards) in (1..).map(Origin).zip(trims) {
        // So it evicts nothing, and serves its tombstones.
        world.set_bucket_fault(region, BucketFault::DOWN);
        let session = world.new_session(region);
        let reader = world.read(session, shards, Start::End, Until::End);
        world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
        let sets = shards.iter().map(|shard| (*shard).into()).collect();
        world.trim(session, sets, world.reading(reader).bookmark.clone().unwrap());
    }
    world.run_for(5 * SECOND);
    let last = tip(&world);
    appends[0].extend(append(&mut world, 900));
    assert_eq!((holders(&world, 1), holders(&world, last)), (0, 0));
    world.run_for(SECOND);
    world.allow_losses();
    (world, appends)
}

fn lost_in_east(world: &World) -> Vec<RangeInclusive<u64>> {
    world.server(world.replicas(EAST, STREAM.lane)[0]).unwrap().store().lost_in_bucket(STREAM).collect()
}

/// Empties east's bucket, and accepts the loss until all that can be repaired is.
fn empty_and_accept(world: &mut World) {
    world.empty_bucket(EAST);
    world.mark_bucket(EAST);
    world.run_for(20 * SECOND);
    assert!(has_problem(world, "has lost"), "the objects had no time to come back");
    assert_eq!(world.accept_losses(EAST), []);
    world.run_for(20 * SECOND);
    assert_ne!(world.accept_losses(EAST), []);
    world.run_for(20 * SECOND);
    assert!(
        !world.status().to_string().contains("accept") && !has_problem(world, "has lost"),
        "{}",
        world.status()
    );
}

/// BUG-335. The lost records have entries of both shards.
#[test]
fn a_shard_that_another_region_has_trimmed_does_not_keep_the_others_from_being_repaired() {
    let (mut world, appends) = world_with_trims_elsewhere(&[&[1]]);
    empty_and_accept(&mut world);
    world.outwait(|world| world.status().problems.first().cloned());
    assert_eq!(world.replay(EAST, &[0]), appends[0]);
    assert!(matches!(read(&mut world, 1, Start::Beginning).1, Err(ReadError::Trimmed { .. })));
}

/// BUG-1480. The other region has every entry of shard 0.
#[test]
fn a_shard_that_another_region_has_whole_is_repaired_without_an_operator() {
    let (mut world, appends) = world_with_trims_elsewhere(&[&[1]]);
    world.empty_bucket(EAST);
    world.mark_bucket(EAST);
    world.run_for(90 * SECOND);
    let (entries, ending) = read(&mut world, 0, Start::Beginning);
    assert!(ending.is_ok(), "the read ended with {ending:?}\n{}", world.status());
    assert_eq!(entries.len(), appends[0].len());
}

/// BUG-1480. Each shard is whole in one other region.
#[test]
fn partial_copies_serve_their_whole_shards_and_hide_no_loss() {
    for trims in [&[&[1][..]][..], &[&[0], &[1]]] {
        let (mut world, appends) = world_with_trims_elsewhere(trims);
        objects(&world).iter().rev().skip(1).for_each(|path| world.harm_object(path, ObjectHarm::Delete));
        world.run_for(60 * SECOND);
        assert!(has_problem(&world, "accept-loss --region east"), "{}", world.status());
        assert_eq!(read(&mut world, 0, Start::Beginning), (appends[0].clone(), Ok(())));
        let (entries, ending) = read(&mut world, 1, Start::Beginning);
        match trims.len() {
            1 => assert!(entries.is_empty() && format!("{ending:?}").contains("Unavailable"), "{ending:?}"),
            _ => assert_eq!((entries, ending), (appends[1].clone(), Ok(()))),
        }
        world.put_back_objects();
        world.run_until("the loss to end", |world| !has_problem(world, "has lost"));
        assert_eq!(read(&mut world, 1, Start::Beginning), (appends[1].clone(), Ok(())));
    }
}

/// BUG-640. What follows the trimmed entries is repaired meanwhile.
#[test]
fn no_trimmed_copy_takes_the_place_of_a_lost_object_unless_an_operator_accepts_that() {
    let (mut world, appends) = world_with_trims_elsewhere(&[&[1]]);
    objects(&world).iter().rev().skip(1).for_each(|path| world.harm_object(path, ObjectHarm::Delete));
    world.run_for(90 * SECOND);
    assert!(has_problem(&world, "accept-loss --region east"), "{}", world.status());
    let lost = lost_in_east(&world);
    assert!(lost.iter().all(|it| *it.end() < tip(&world) / 4), "{lost:?} of {}", tip(&world));

    world.put_back_objects();
    world.run_until("the loss to end", |world| !has_problem(world, "has lost"));
    for (shard, appends) in (0..).zip(appends) {
        assert_eq!(read(&mut world, shard, Start::Beginning), (appends, Ok(())));
    }
}

/// BUG-640. A head keeps in memory what the other regions have answered.
#[test]
fn power_cuts_neither_let_a_trimmed_copy_in_nor_keep_an_accepted_one_out() {
    let (mut world, appends) = world_with_trims_elsewhere(&[&[1]]);
    let cut_power = |world: &mut World| {
        world.nodes_of(EAST).into_iter().for_each(|node| world.kill(node, Death::PowerLoss));
        world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
    };
    world.empty_bucket(EAST);
    world.mark_bucket(EAST);
    for seconds in [5, 35, 50] {
        cut_power(&mut world);
        world.run_for(seconds * SECOND);
        let (_, ending) = read(&mut world, 1, Start::Beginning);
        assert!(
            matches!(ending, Err(ReadError::Damaged { .. } | ReadError::Unavailable(_))),
            "{seconds} s: {ending:?}"
        );
    }
    assert_ne!(world.accept_losses(EAST), []);
    world.run_for(SECOND / 5);
    cut_power(&mut world);
    world.run_for(330 * SECOND);
    assert_eq!(read(&mut world, 0, Start::Beginning), (appends[0].clone(), Ok(())), "{}", world.status());
}

/// Returns how many entries of shard 1 come before it.
fn lose_one_object_and_accept(world: &mut World) -> usize {
    world.harm_object(&objects(world)[2], ObjectHarm::Delete);
    let (before, _) = read(world, 1, Start::Beginning);
    world.run_for(40 * SECOND);
    world.accept_losses(EAST);
    world.run_for(20 * SECOND);
    before.len()
}

/// BUG-640. The other region's bundles do not end where east's objects do.
#[test]
fn a_trimmed_copy_hides_no_entry_that_was_not_lost() {
    let (mut world, appends) = world_with_trims_elsewhere(&[&[1]]);
    let before = lose_one_object_and_accept(&mut world);
    let start = world.await_append(appends[1][before + 8]).unwrap();
    let (after, ending) = read(&mut world, 1, Start::Stamp(start));
    assert!(ending.is_ok() && after.ends_with(&appends[1][before + 9..]), "{ending:?}");
}

/// BUG-640.
#[test]
fn of_two_trimmed_copies_the_one_with_more_entries_is_taken() {
    for trims in [[&[1, 2][..], &[1]], [&[1], &[1, 2]]] {
        let (mut world, appends) = world_with_trims_elsewhere(&trims);
        empty_and_accept(&mut world);
        assert_eq!(read(&mut world, 2, Start::Beginning), (appends[2].clone(), Ok(())));
    }
}

/// BUG-641.
#[test]
fn a_repair_takes_a_part_of_a_trimmed_bundle() {
    let (mut world, appends) = world_with_trims_elsewhere(&[&[1]]);
    lose_one_object_and_accept(&mut world);
    assert_eq!(read(&mut world, 0, Start::Beginning), (appends[0].clone(), Ok(())), "central has them all");
    // A partial copy serves that read even if the repair was refused.
    assert!(!world.status().to_string().contains("accept"), "{}", world.status());
}

/// BUG-641.
#[test]
fn a_repair_joins_two_regions_copies_that_lack_different_shards() {
    let (mut world, appends) = world_with_trims_elsewhere(&[&[1], &[2]]);
    empty_and_accept(&mut world);
    for (shard, appends) in (0..).zip(appends) {
        assert_eq!(read(&mut world, shard, Start::Beginning), (appends, Ok(())), "some region has them all");
    }
}

/// Deletes the region's objects that have this record of the stream.
fn lose_record(world: &mut World, region: Origin, index: u64) {
    lose_record_of(world, region, STREAM.lane, index)
}

fn lose_record_of(world: &mut World, region: Origin, lane: Lane, index: u64) {
    for path in world.paths_of(region).into_iter().filter(|path| path.contains(&format!("/{lane}/0/"))) {
        let name = path.rsplit('/').next().unwrap().split('.').next().unwrap();
        let [last, first] = <[&str; 2]>::from(name.split_once('-').unwrap()).map(|it| it.parse().unwrap());
        if (first..=last).contains(&index) {
            world.harm_object(&path, ObjectHarm::Delete);
        }
    }
}

/// The last record that shares a bundle with this one in the region's bucket. An object may begin with a bundle that has
/// records from before its name's range, from which those would be repaired.
fn end_of_bundles_with(world: &World, region: Origin, index: u64) -> u64 {
    let store = world.server(world.replicas(region, STREAM.lane)[0]).unwrap().store();
    let archive = store.archive(STREAM).unwrap();
    let reader = ArchiveReader::new(store.region_folder(), STREAM, archive.clone());
    let has_it = |later: &u64| reader.records_from(world.bucket(), *later).unwrap()[0].first_index() <= index;
    (index..=archive.index()).rfind(has_it).unwrap()
}

fn accept_losses(world: &mut World, region: Origin) {
    // A reader finds the loss sooner than the scrub does.
    drop(read(world, 0, Start::Beginning));
    await_problem(world, "accept-loss");
    world.outwait(|world| {
        world.accept_losses(region);
        world.status().problems.into_iter().find(|it| it.contains("has lost"))
    });
}

/// BUG-335 and BUG-336.
#[test]
fn a_loss_that_no_region_can_repair_holds_up_no_other_repair() {
    let mut world = world_with(Shape::plain(2), Some(0));
    append(&mut world, 300);
    await_uploads(&mut world);
    let (old, newer) = (tip(&world) / 8, tip(&world) / 2);
    [(EAST, old), (CENTRAL, old), (EAST, newer)]
        .into_iter()
        .for_each(|it| lose_record(&mut world, it.0, it.1));
    world.run_for(30 * SECOND);
    let store = world.server(world.replicas(EAST, STREAM.lane)[0]).unwrap().store();
    let lost = Vec::from_iter(store.lost_in_bucket(STREAM));
    assert!(matches!(&lost[..], [lost] if lost.contains(&old)), "{lost:?}");
}

/// BUG-3785 and BUG-3830. Nothing says that the lost object had no record of the snapshot's index, or of shard 1.
#[test]
fn snapshots_kafka_groups_and_earlier_offsets_outlast_an_accepted_loss() {
    let mut shape = Shape::of(&[3], 1, 2);
    shape.storage.cache_bytes = 0;
    let mut world = world_with(shape, Some(0));
    let process = world.new_process(EAST);
    let session = process.client().session();
    let first = world.block_on(&process, async move {
        let end = session.read([1], Start::End, Until::End).await.unwrap().bookmark();
        session.save_snapshot("count", &end, b"state").await.unwrap();
        session.append(1, "before").await.unwrap()
    });
    let appends = append(&mut world, 300);
    await_uploads(&mut world);
    world.harm_object(&objects(&world)[8], ObjectHarm::Delete);
    accept_losses(&mut world, EAST);
    let intact = read(&mut world, 0, Start::Beginning).0.len();
    assert!(intact > 5, "{intact}");
    let stamps = Vec::from_iter(appends[..intact].iter().map(|it| world.await_append(*it).unwrap()));

    let session = process.client().session();
    world.block_on(&process, async move {
        for (offset, pair) in (1..).zip(stamps.windows(2)) {
            let place = session.bookmark_at([0], offset).await.unwrap().lowest_place()[EAST];
            assert!((pair[0]..pair[1]).contains(&place), "{offset}");
        }
        let loading = session.load_snapshot("count").await.unwrap().unwrap();
        assert_eq!(loading.read_to_end().await.unwrap(), b"state");

        let (mut wanted, mut got) = (vec![first], Vec::new());
        let mut reader = sennit::kafka_groups::ShardReader::open(&session, 1.into()).await.unwrap();
        for _ in 0..2 {
            wanted.push(session.append(1, "after").await.unwrap());
            reader.catch_up(|entry| got.push(entry.stamp)).await.unwrap();
            assert_eq!(got, wanted);
        }
    });
}

/// BUG-336. The sixteenth object is the only one to name those before it.
#[test]
fn readers_are_told_of_an_accepted_loss_and_all_else_goes_on() {
    for number in [0, 6, 15] {
        let mut world = world_with(Shape::plain(1), Some(0));
        let mut appends = append(&mut world, 300);
        await_uploads(&mut world);
        world.harm_object(&objects(&world)[number], ObjectHarm::Delete);
        accept_losses(&mut world, EAST);
        let first = tip(&world) + 1;
        appends.extend(append(&mut world, 200));
        await_uploads(&mut world);
        world.run_until("eviction to go on", |world| holders(world, first) == 0);

        // As it is, after a power cut, and restored twice over.
        for life in 0..4 {
            let status = world.status().to_string();
            assert!(
                status.contains("accepted the loss of records") && !status.contains("has everything"),
                "{status}"
            );
            let (before, ending) = read(&mut world, 0, Start::Beginning);
            let Err(ReadError::Damaged { resume_at: Some(stamp), .. }) = ending else { panic!("{ending:?}") };
            let (after, ending) = read(&mut world, 0, Start::Stamp(stamp));
            assert!(appends.starts_with(&before) && appends.ends_with(&after), "{ending:?}");
            assert!(after.len() > 400, "only {} entries follow the loss", after.len());
            if life == 0 {
                world.nodes_of(EAST).into_iter().for_each(|node| world.kill(node, Death::PowerLoss));
                world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
            } else {
                assert!(world.restore_cluster(&world.bucket().clone(), EAST).unwrap().losses.is_empty());
            }
            await_uploads(&mut world);
        }
    }
}

/// BUG-5800. The loss reaches beyond the cut, so no record that is restored tells of its entries.
#[test]
fn a_restored_stream_counts_the_entries_of_an_accepted_loss_as_its_newest() {
    let mut world = world_with(Shape::plain(1), Some(0));
    append(&mut world, 10);
    await_uploads(&mut world);
    let early = objects(&world);
    let last = append(&mut world, 10).pop().unwrap();
    let epoch = world.acknowledged_stamp(last).unwrap().epoch();
    await_uploads(&mut world);
    world.hold_uploads(Lane(1));
    append(&mut world, 10);
    let lost = Vec::from_iter(objects(&world).into_iter().filter(|it| !early.contains(it)));
    append(&mut world, 200);
    lost.iter().for_each(|path| world.harm_object(path, ObjectHarm::Delete));
    accept_losses(&mut world, EAST);
    world.run_for(3 * SECOND);
    let restored = world.restore_cluster(&world.bucket().clone(), EAST).unwrap();
    assert!(restored.losses.is_empty() && restored.restore.cut()[EAST] >= epoch);
    world.clear_filter();
    await_uploads(&mut world);
    let store = world.server(world.replicas(EAST, STREAM.lane)[0]).unwrap().store();
    assert!(store.tip(STREAM).newest_entry >= epoch);
}

/// BUG-642. Only the sixteenth object says how the fifteenth ended.
#[test]
fn a_restored_reader_can_begin_at_the_first_entry_after_an_accepted_loss() {
    for number in [0, 1, 5, 6, 7, 13, 14, 15, 16] {
        let mut world = world_with(Shape::plain(1), Some(0));
        let appends = append(&mut world, 200);
        await_uploads(&mut world);
        world.harm_object(&objects(&world)[number], ObjectHarm::Delete);
        let name = objects(&world)[number].rsplit('/').next().unwrap().to_owned();
        accept_losses(&mut world, EAST);
        let store = world.server(world.replicas(EAST, STREAM.lane)[0]).unwrap().store();
        let reader =
            ArchiveReader::new(store.region_folder(), STREAM, store.archive(STREAM).unwrap().clone());
        let first: u64 = name.split(['-', '.']).nth(1).unwrap().parse().unwrap();
        let bound = reader.bound_of_lost(world.bucket(), first - 1).unwrap().unwrap();
        assert_eq!(bound.position.index, first - 1, "the loss seems to end later than it does");
        let records = reader.records_from(world.bucket(), first).unwrap();
        let stamps = records.iter().flat_map(|it| it.chunks()).flat_map(|it| it.entries().flatten());
        let start = stamps.map(|it| it.stamp).min().unwrap();
        await_uploads(&mut world);
        world.restore_cluster(&world.bucket().clone(), EAST).unwrap();
        await_uploads(&mut world);
        let (after, ending) = read(&mut world, 0, Start::Stamp(start));
        assert!(ending.is_ok() && after.len() > 100 && appends.ends_with(&after), "{number}: {ending:?}");
    }
}

/// BUG-610. A reader's search for admissions may meet the loss before its search for entries does.
#[test]
fn every_reader_of_an_accepted_loss_is_told_where_to_go_on() {
    let mut world = world_with(Shape::plain(2), Some(0));
    let sessions = [EAST, CENTRAL].map(|region| world.new_session(region));
    for count in 0..300 {
        world.append_in_turn(sessions[count % 2], 0, 1);
        world.run_for(Duration::from_millis(20));
    }
    await_uploads(&mut world);
    let index = tip(&world) / 8;
    [EAST, CENTRAL].into_iter().for_each(|region| lose_record(&mut world, region, index));
    drop(read(&mut world, 0, Start::Beginning));
    world.outwait(|world| {
        world.accept_losses(EAST);
        (!world.status().to_string().contains("east has accepted")).then(|| world.status().to_string())
    });
    for _ in 0..12 {
        let (_, ending) = read(&mut world, 0, Start::Beginning);
        let Err(ReadError::Damaged { resume_at: Some(stamp), .. }) = ending else { panic!("{ending:?}") };
        let (after, ending) = read(&mut world, 0, Start::Stamp(stamp));
        assert!(ending.is_ok() && after.len() > 200, "{} entries, and {ending:?}", after.len());
    }
}

/// BUG-336. The shard's only entry is lost, so no later object of the restored cluster has a trace of it.
#[test]
fn a_restore_leaves_no_silent_gap_where_a_loss_was_accepted() {
    let mut world = world_with(Shape::of(&[3], 1, 2), Some(0));
    append(&mut world, 30);
    let session = world.new_session(EAST);
    let only = world.append(session, &[1]);
    world.await_append(only).unwrap();
    let index = tip(&world);
    append(&mut world, 200);
    await_uploads(&mut world);
    lose_record(&mut world, EAST, index);
    accept_losses(&mut world, EAST);
    await_uploads(&mut world);
    world.restore_cluster(&world.bucket().clone(), EAST).unwrap();
    await_uploads(&mut world);
    let (_, ending) = read(&mut world, 1, Start::Beginning);
    assert!(matches!(ending, Err(ReadError::Damaged { .. })), "{ending:?}");
}

/// BUG-336.
#[test]
fn no_loss_is_accepted_while_a_node_or_a_region_that_may_have_the_records_is_silent() {
    for is_region in [false, true] {
        let mut world = world_with(Shape::plain(1 + u8::from(is_region) as usize), Some(0));
        let (keeper, everything) =
            (world.replicas(EAST, STREAM.lane)[1], Damage { stream: STREAM, first: 1, last: 1 << 20 });
        if !is_region {
            world.hide_bucket_from(vec![keeper]);
        }
        let appends = append(&mut world, 200);
        world.run_until("the others to evict", |world| holders(world, 1) == usize::from(!is_region));
        if is_region {
            world.isolate(CENTRAL)
        } else {
            world.crash(keeper)
        }
        lose_record(&mut world, EAST, 1);
        await_problem(&mut world, "has lost");
        for _ in 0..10 {
            world.order(EAST, AdminCommand::AcceptLoss(everything));
            world.run_for(SECOND);
        }
        assert!(has_problem(&world, "has lost") && !world.status().to_string().contains("accept"));
        world.hide_bucket_from(Vec::new());
        if is_region {
            world.mend_all()
        } else {
            world.start(keeper)
        }
        await_uploads(&mut world);
        assert_eq!(restored(&mut world), appends);
    }
}

/// BUG-336.
#[test]
fn an_object_that_is_put_back_ends_its_accepted_loss() {
    let mut world = world_with(Shape::plain(1), Some(0));
    let appends = append(&mut world, 200);
    await_uploads(&mut world);
    world.harm_object(&objects(&world)[3], ObjectHarm::Delete);
    accept_losses(&mut world, EAST);
    world.put_back_objects();
    assert_eq!(world.replay(EAST, &[0]), appends);
    world.run_until("status to say so", |world| world.status().to_string().contains("has everything"));
    assert_eq!(restored(&mut world), appends);
}

/// BUG-336.
#[test]
fn an_accepted_loss_is_repaired_once_another_region_has_the_records_again() {
    let mut world = world_with(Shape::plain(2), Some(0));
    let appends = append(&mut world, 200);
    await_uploads(&mut world);
    let (index, backup) = (tip(&world) / 4, world.bucket().clone());
    [EAST, CENTRAL].into_iter().for_each(|region| lose_record(&mut world, region, index));
    await_problem(&mut world, "accept-loss --region east");
    world.accept_losses(EAST);
    world.run_until("east to accept", |world| world.status().to_string().contains("east has accepted"));
    backup.objects().retain(|path, _| path.starts_with("1-") && path.contains("/0/0/"));
    world.bucket().objects().extend(backup.objects().clone());
    world.run_for(320 * SECOND);
    assert_eq!(world.replay(EAST, &[0]), appends);
}

/// Reads as far as it can. The entries are one chain of causes, so there must be no gap in what comes before an error.
/// Returns how far into the chain it got.
fn read_chain(world: &mut World, chain: &[(u32, AppendId)], shards: &[u32]) -> (usize, bool) {
    let session = world.new_session(EAST);
    let reader = world.read(session, shards, Start::Beginning, Until::End);
    world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
    let (delivered, ending) = (&world.reading(reader).delivered, &world.reading(reader).ending);
    let wanted = Vec::from_iter(chain.iter().filter(|it| shards.contains(&it.0)).map(|it| it.1));
    assert!(wanted.starts_with(delivered), "shards {shards:?} have a gap: {delivered:?} of {wanted:?}");
    assert!(matches!(ending, Some(Ok(()) | Err(ReadError::Damaged { .. }))), "{ending:?}");
    let next = chain.iter().position(|it| Some(&it.1) == wanted.get(delivered.len()));
    (next.unwrap_or(chain.len()), matches!(ending, Some(Ok(()))))
}

/// BUG-336. One lane's uploads stop, so the cut falls before, inside or after the other's loss.
#[test]
fn no_effect_is_read_without_its_lost_cause_wherever_a_restore_cuts() {
    for (lost_lane, stop) in [0, 2].into_iter().flat_map(|lane| [18, 24, 30, 36, 42, 90].map(|it| (lane, it)))
    {
        let mut world = world_with(Shape::of(&[3], 2, 4), Some(0));
        let (session, mut chain) = (world.new_session(EAST), Vec::new());
        let (lost, mut indexes) = (Stream { lane: Lane(lost_lane), origin: EAST }, Vec::new());
        for count in 0..400 {
            if count == stop {
                world.drop_messages(|it| {
                    matches!(it.peer(), Some(Message::Archive(ArchiveMessage::Progress { stream, .. })) if stream.lane == Lane(1))
                });
            }
            // Shards 2 and 3 are quiet.
            let shard = if (26..28).contains(&count) { 2 + count % 2 } else { count % 2 };
            chain.push((shard, world.append_in_turn(session, shard, 1)[0]));
            world.run_for(Duration::from_millis(20));
            indexes.push(
                world.server(world.replicas(EAST, lost.lane)[0]).unwrap().store().tip(lost).position.index,
            );
        }
        (indexes[22]..=indexes[32]).for_each(|index| lose_record_of(&mut world, EAST, lost.lane, index));
        world.allow_losses();
        // A new head lists its objects, and so finds every loss at once.
        let head = world.replicas(EAST, lost.lane)[0];
        world.crash(head);
        world.start(head);
        accept_losses(&mut world, EAST);
        world.run_for(2 * SECOND);
        for is_restored in [false, true] {
            if is_restored {
                world.clear_filter();
                let losses = world.restore_cluster(&world.bucket().clone(), EAST).unwrap().losses;
                assert!(losses.is_empty(), "{losses:?}");
                await_uploads(&mut world);
            }
            read_chain(&mut world, &chain, &[0, 1, 2, 3]);
            read_chain(&mut world, &chain, &[1, 2]);
            let ends = [0, 1, 2, 3].map(|shard| read_chain(&mut world, &chain, &[shard]));
            // Shard 1 has every other entry, so it shows where the cut is.
            assert!(ends.iter().all(|(next, is_whole)| !is_whole || next + 2 >= ends[1].0), "{ends:?}");
        }
        let session = world.new_session(EAST);
        (0..4).for_each(|shard| drop(world.append_in_turn(session, shard, 1)));
        await_uploads(&mut world);
    }
}

/// BUG-610.
#[test]
fn a_read_from_a_time_fails_only_for_a_loss_after_that_time_and_can_go_on_past_two() {
    let mut world = world_with(Shape::of(&[3], 1, 2), Some(0));
    let process = world.new_process(EAST);
    let append_to = |world: &mut World, shard: u32| {
        let session = world.new_session(EAST);
        let append = world.append(session, &[shard]);
        let (stamp, session) = (world.await_append(append).unwrap(), process.client().session());
        let time = world.block_on(&process, async move {
            let mut reader = session.read([shard], Start::Stamp(stamp), Until::End).await.unwrap();
            reader.next().await.unwrap().unwrap().time()
        });
        world.run_for(SECOND);
        await_uploads(world);
        (time, objects(world))
    };
    let mut lost = Vec::new();
    let other = 1;
    let (first, mut before) = append_to(&mut world, other);
    for shard in [0, other, other, 0, other] {
        let (_, after) = append_to(&mut world, shard);
        lost.extend(after.iter().filter(|it| shard == 0 && !before.contains(it)).cloned());
        before = after;
    }
    let (last, _) = append_to(&mut world, 0);
    append(&mut world, 5);
    await_uploads(&mut world);
    lost.iter().for_each(|path| world.harm_object(path, ObjectHarm::Delete));
    accept_losses(&mut world, EAST);
    assert_eq!(read(&mut world, 0, Start::Time(last)).1, Ok(()));
    let (_, ending) = read(&mut world, 0, Start::Time(first));
    assert!(matches!(ending, Err(ReadError::Damaged { resume_at: Some(_), .. })), "{ending:?}");
}

/// BUG-610.
#[test]
fn a_search_for_a_start_that_meets_an_accepted_loss_says_where_to_go_on() {
    let mut world = world_with(Shape::plain(1), Some(0));
    append(&mut world, 200);
    await_uploads(&mut world);
    world.harm_object(&objects(&world)[0], ObjectHarm::Delete);
    accept_losses(&mut world, EAST);
    let (_, ending) = read(&mut world, 0, Start::Time(std::time::UNIX_EPOCH + SECOND));
    assert!(matches!(ending, Err(ReadError::Damaged { resume_at: Some(_), .. })), "{ending:?}");
}

/// BUG-550.
#[test]
fn shipping_goes_on_past_an_accepted_loss() {
    let mut world = world_with(Shape { entry_bytes: 20_000, ..Shape::plain(2) }, Some(0));
    world.nodes_of(EAST).into_iter().for_each(|node| world.fill_disk(node, Some(8 << 20)));
    world.isolate(CENTRAL);
    append(&mut world, 10);
    let index = tip(&world);
    append(&mut world, 500);
    assert_eq!(holders(&world, index), 0);
    world.allow_losses();
    lose_record(&mut world, EAST, index);
    world.mend_all();
    accept_losses(&mut world, EAST);
    let session = world.new_session(CENTRAL);
    let reader = world.read(session, &[1], Start::Beginning, Until::Forever);
    let session = world.new_session(EAST);
    let later = world.append_in_turn(session, 1, 1);
    world.run_for(30 * SECOND);
    assert_eq!(world.reading(reader).delivered, later, "central gets nothing more from east");

    // Lost entries keep their offsets, also in the region that never got them.
    let last = world.append_in_turn(session, 0, 1)[0];
    let stamp = world.await_append(last).unwrap();
    world.run_for(3 * SECOND);
    for region in [EAST, CENTRAL] {
        let process = world.new_process(region);
        let session = process.client().session();
        world.block_on(&process, async move {
            let offset = crate::offsets::base_of(region) + 510;
            assert_eq!(session.offset_of([0], stamp).await, Ok(Some(offset)));
            let mut reader = session.read([0], Start::Offset(offset), Until::End).await.unwrap();
            assert_eq!(reader.next().await.unwrap().unwrap().stamp, stamp);
        });
    }
}

/// BUG-641.
#[test]
fn a_mended_bundle_keeps_every_entry_on_either_side_of_the_loss() {
    let (mut world, appends) = world_with_trims_elsewhere(&[&[1]]);
    let before = lose_one_object_and_accept(&mut world);
    assert!(!world.status().to_string().contains("accept"), "{}", world.status());
    let start = world.await_append(appends[1][before + 8]).unwrap();
    for is_restored in [false, true] {
        if is_restored {
            world.set_bucket_fault(CENTRAL, BucketFault::default());
            assert!(world.restore_cluster(&world.bucket().clone(), EAST).unwrap().losses.is_empty());
            await_uploads(&mut world);
        }
        assert_eq!(read(&mut world, 2, Start::Beginning), (appends[2].clone(), Ok(())));
        assert!(matches!(read(&mut world, 1, Start::Beginning).1, Err(ReadError::Trimmed { .. })));
        let (after, ending) = read(&mut world, 1, Start::Stamp(start));
        assert!(ending.is_ok() && after.ends_with(&appends[1][before + 9..]), "{ending:?}");
    }
}

/// BUG-3930. East and far lose the same three objects, and mend them from central's trimmed bundle. East has a trim of its
/// own, so compaction joins its tombstones, and far's copy has some that it lacks.
#[test]
fn a_copy_with_other_tombstones_than_the_regions_own_repairs_an_earlier_loss() {
    let mut shape = Shape { trims_shards: true, ..Shape::of(&[1, 1, 1], 1, 3) };
    (shape.storage.compact_after, shape.storage.cache_bytes) = (Some(Duration::from_millis(100)), 0);
    let mut world = world_with(shape, Some(200_000));
    let (far, session) = (Origin(2), world.new_session(EAST));
    let trim = |world: &mut World, region| {
        let session = world.new_session(region);
        let reader = world.read(session, &[1], Start::End, Until::End);
        world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
        world.trim(session, vec![1.into()], world.reading(reader).bookmark.clone().unwrap());
        world.outwait(|world| world.unfinished_operation());
    };
    world.append_in_turn(session, 1, 1);
    trim(&mut world, EAST);
    let (mut kept, mut ends) = (Vec::new(), Vec::new());
    for _ in 0..7 {
        let trimmed = world.append_sized(session, &[1], 3000);
        world.await_append(trimmed).unwrap();
        ends.push(tip(&world));
        kept.extend(append(&mut world, 1));
        world.run_for(Duration::from_millis(300));
    }
    await_uploads(&mut world);
    // So it evicts nothing, and serves its tombstones.
    world.set_bucket_fault(CENTRAL, BucketFault::DOWN);
    trim(&mut world, CENTRAL);
    world.run_for(5 * SECOND);
    world.allow_losses();
    let process = world.new_process(EAST);
    for _ in 0..10 {
        let (session, mut noise) = (process.client().session(), vec![0; 100_000]);
        fastrand::Rng::with_seed(world.now().0).fill(&mut noise);
        world.block_on(&process, async move { session.append(2, noise).await.unwrap() });
        world.run_for(SECOND / 2);
    }
    assert_eq!(holders(&world, ends[5]), 0);
    for region in [far, EAST] {
        [1, 3, 5].into_iter().for_each(|round| lose_record(&mut world, region, ends[round]));
    }
    for region in [far, EAST] {
        drop(read_in(&mut world, region, &[0], Start::Beginning));
        world.run_for(60 * SECOND);
        assert_eq!(world.accept_losses(region).len(), 3);
        world.run_for(40 * SECOND);
    }
    let store = world.server(world.nodes_of(EAST)[0]).unwrap().store();
    assert_eq!(Vec::from_iter(store.accepted_losses(STREAM)), [], "both other regions have these");
    assert_eq!(read(&mut world, 0, Start::Beginning), (kept, Ok(())));
}

/// BUG-1042. Central has dropped the records, and east's only node has just read them.
#[test]
fn a_head_repairs_a_loss_from_its_own_cache() {
    let mut world = world_with(Shape { trims_shards: true, ..Shape::of(&[1, 1], 1, 1) }, Some(0));
    let appends = append(&mut world, 200);
    world.change_settings(CENTRAL, false, |it| it.set_retain_age(Some(SECOND))).unwrap();
    world.run_for(5 * SECOND);
    assert_eq!((holders(&world, 1), world.replay(EAST, &[0])), (0, appends.clone()));
    world.allow_losses();
    world.harm_object(&objects(&world)[3], ObjectHarm::Delete);
    await_problem(&mut world, "has lost");
    for _ in 0..100 {
        assert_eq!(world.accept_losses(EAST), []);
        world.run_for(SECOND / 10);
    }
    await_uploads(&mut world);
    assert_eq!(restored(&mut world), appends);
}

/// BUG-1042.
#[test]
fn a_new_head_takes_an_accepted_copy_before_it_says_that_nothing_waits() {
    let (mut world, appends) = world_with_trims_elsewhere(&[&[1]]);
    world.empty_bucket(EAST);
    world.mark_bucket(EAST);
    world.run_for(40 * SECOND);
    assert_ne!(world.accept_losses(EAST), []);
    world.run_until("east to accept", |world| world.status().to_string().contains("east has accepted"));
    world.nodes_of(EAST).into_iter().for_each(|node| world.kill(node, Death::PowerLoss));
    world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
    world.outwait(|world| {
        let status = world.status();
        (!status.healthy || status.regions[0].bucket.as_ref().unwrap().lag_ms > 0).then(|| status.to_string())
    });
    assert_eq!(read(&mut world, 0, Start::Beginning), (appends[0].clone(), Ok(())), "{}", world.status());
}

/// Central is cut off while east appends a chain of causes to shards 0 and 1, and creates a topic. East evicts them, its bucket
/// loses these lanes' records from the 30th entry to the 50th, and it accepts that. Returns the chain.
fn lose_unshipped_records(sizes: &[u16], lanes: &[u16]) -> (World, Vec<AppendId>) {
    let mut world = world_with(Shape { entry_bytes: 20_000, ..Shape::of(sizes, 2, 4) }, Some(0));
    world.nodes_of(EAST).into_iter().for_each(|node| world.fill_disk(node, Some(8 << 20)));
    world.allow_losses();
    let (session, mut chain, mut tips) = (world.new_session(EAST), Vec::new(), Vec::new());
    let streams = Vec::from_iter(lanes.iter().map(|lane| Stream { lane: Lane(*lane), origin: EAST }));
    for count in 0..600 {
        match count {
            4 => world.regions().into_iter().skip(1).for_each(|region| world.isolate(region)),
            // These shards are quiet from then on.
            6 => [2, 3].into_iter().for_each(|shard| drop(world.append_in_turn(session, shard, 1))),
            40 => world.create_topic_with(world.client_of(session), "kept", 1, Retain::Forever),
            _ => {}
        }
        chain.extend(world.append_in_turn(session, count % 2, 1));
        world.run_for(Duration::from_millis(20));
        let tip = |it: &Stream| {
            world.server(world.replicas(EAST, it.lane)[0]).unwrap().store().tip(*it).position.index
        };
        tips.push(Vec::from_iter(streams.iter().map(tip)));
    }
    for (place, stream) in streams.iter().enumerate() {
        (tips[29][place] + 1..=tips[50][place])
            .for_each(|index| lose_record_of(&mut world, EAST, stream.lane, index));
    }
    // New heads list their objects, and so find every loss at once.
    world.nodes_of(EAST).into_iter().for_each(|node| world.kill(node, Death::PowerLoss));
    world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
    world.mend_all();
    await_problem(&mut world, "accept-loss");
    world.outwait(|world| {
        world.run_for(SECOND);
        world.accept_losses(EAST);
        world.status().problems.first().cloned()
    });
    world.run_for(10 * SECOND);
    await_uploads(&mut world);
    let accepted = |it: &Stream| {
        let head = world.server(world.replicas(EAST, it.lane)[0]).unwrap();
        head.store().accepted_losses(*it).count()
    };
    assert!(streams.iter().all(|it| accepted(it) > 0), "{}", world.status());
    (world, chain)
}

/// BUG-550.
#[test]
fn readers_in_other_regions_are_told_of_a_loss_that_was_never_shipped() {
    for (sizes, lanes) in [(&[3, 3][..], &[0][..]), (&[3, 3], &[0, 1, 2]), (&[3, 1, 3], &[0, 2])] {
        let (mut world, chain) = lose_unshipped_records(sizes, lanes);
        for is_restored in [false, true] {
            if is_restored {
                assert!(world.restore_cluster(&world.bucket().clone(), CENTRAL).unwrap().losses.is_empty());
                await_uploads(&mut world);
            }
            for region in world.regions().into_iter().skip(usize::from(!is_restored)) {
                let (before, ending) = read_in(&mut world, region, &[0, 1], Start::Beginning);
                let Err(ReadError::Damaged { resume_at: Some(stamp), .. }) = ending else {
                    panic!("{ending:?}")
                };
                assert!(chain.starts_with(&before) && (15..=30).contains(&before.len()), "{before:?}");
                let (after, ending) = read_in(&mut world, region, &[0], Start::Stamp(stamp));
                assert!(ending.is_ok() && after.len() > 250, "{} entries, and {ending:?}", after.len());
                let (quiet, ending) = read_in(&mut world, region, &[2, 3], Start::Beginning);
                assert_eq!((quiet.len(), ending), (2, Ok(())));
            }
        }
    }
}

/// BUG-550. Without the topic, central's own retention would take its entries.
#[test]
fn a_topic_whose_definition_was_lost_reaches_the_other_region() {
    let (mut world, _) = lose_unshipped_records(&[3, 3], &[2]);
    let process = world.new_process(CENTRAL);
    let client = process.client().clone();
    let topic = world.block_on(&process, async move { client.topic("kept").await });
    assert_eq!(topic.map(|it| it.retain()), Ok(Retain::Forever));
}

/// BUG-550. A region that has a gap record is no source for a repair.
#[test]
fn an_origin_does_not_take_back_its_own_gap_records() {
    let (mut world, chain) = lose_unshipped_records(&[3, 3], &[0]);
    world.run_for(330 * SECOND);
    assert!(world.status().to_string().contains("east has accepted"), "{}", world.status());
    world.put_back_objects();
    assert_eq!(read_in(&mut world, EAST, &[0, 1], Start::Beginning), (chain, Ok(())));
}

/// A state machine saves snapshots and a group commits, for 6 s. Then both stop, 20 more orders come, and all is evicted. Each
/// lane loses its records from this part of the work. Returns those last orders.
fn lose_under_recipes(seed: u64, lost_at: Option<Duration>) -> (Restores, Vec<Stamp>) {
    let mut shape = Shape::of(&[3], 2, 4);
    (shape.storage.local_bytes, shape.storage.cache_bytes, shape.tuning.upload_after) =
        (Some(0), 0, SECOND / 10);
    let mut work = Restores::new(shape, 1, seed);
    let tips = |world: &World| {
        [0, 1].map(|lane| {
            let stream = Stream { lane: Lane(lane), origin: EAST };
            (
                stream.lane,
                world
                    .server(world.replicas(EAST, stream.lane)[0])
                    .unwrap()
                    .store()
                    .tip(stream)
                    .position
                    .index,
            )
        })
    };
    work.begin_work(EAST);
    work.work_for(lost_at.unwrap_or_default());
    let mut lost = tips(&work.world);
    work.work_for(6 * SECOND - lost_at.unwrap_or_default());
    work.end_work(EAST);
    let mut late = Vec::new();
    for count in 0..20 {
        late.push(work.order(EAST));
        work.world.run_for(SECOND / 50);
        lost = if count == 10 && lost_at.is_none() { tips(&work.world) } else { lost };
    }
    let world = &mut work.world;
    let session = world.new_session(EAST);
    for count in 0..600 {
        world.append_in_turn(session, count % 2, 1);
        world.run_for(SECOND / 50);
    }
    await_uploads(world);
    world.allow_losses();
    lost.into_iter().for_each(|(lane, index)| lose_record_of(world, EAST, lane, index));
    world.nodes_of(EAST).into_iter().for_each(|node| world.kill(node, Death::PowerLoss));
    world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
    await_problem(world, "accept-loss");
    world.outwait(|world| {
        world.run_for(SECOND);
        world.accept_losses(EAST);
        world.status().problems.first().cloned()
    });
    await_uploads(world);
    (work, late)
}

/// BUG-1043. Neither needs what was lost, though it is of their own logs too. The group's last plan comes after 3.8 s.
#[test]
fn groups_and_snapshots_go_on_if_an_accepted_loss_is_behind_them() {
    for (seed, lost_at_ms) in (0..).zip([0, 500, 1000, 2000, 3000]) {
        let (mut work, late) = lose_under_recipes(seed, Some(Duration::from_millis(lost_at_ms)));
        assert_eq!(work.try_state(EAST).map_err(|it| it.to_string()), Ok(()), "{lost_at_ms} ms");
        let mut given = work.resume_group(EAST).unwrap_or_else(|it| panic!("{lost_at_ms} ms: {it}"));
        given.sort();
        assert_eq!(given, late, "{lost_at_ms} ms");

        await_uploads(&mut work.world);
        work.restore(EAST);
        work.judge_state(EAST);
        assert_eq!(work.resume_group(EAST).unwrap().len(), 1, "{lost_at_ms} ms");
    }
}

#[test]
fn groups_and_snapshots_pass_over_no_accepted_loss() {
    for seed in 0..3 {
        let (mut work, _) = lose_under_recipes(seed, None);
        for _ in 0..2 {
            let (state, group) = (work.try_state(EAST), work.resume_group(EAST));
            assert!(matches!(state, Err(StateError::Read(ReadError::Damaged { .. }))), "{state:?}");
            assert!(matches!(group, Err(GroupError::Read(ReadError::Damaged { .. }))), "{group:?}");
            await_uploads(&mut work.world);
            work.restore(EAST);
        }
    }
}

/// BUG-1043. Commits since the group's last plan are lost, and only the application can say that repeats will do.
#[test]
fn a_group_whose_last_commits_may_be_lost_refuses_until_it_is_deleted() {
    for (seed, lost_at_ms) in (0..).zip([4500, 5000]) {
        let (mut work, _) = lose_under_recipes(seed, Some(Duration::from_millis(lost_at_ms)));
        let group = work.resume_group(EAST);
        assert!(matches!(group, Err(GroupError::Read(ReadError::Damaged { .. }))), "{group:?}");
        work.run_in(EAST, async |session| session.client().delete_group("billing").await).unwrap();
        let group = work.run_in(EAST, async |session| session.client().describe_group("billing").await);
        assert!(matches!(group, Err(GroupError::Unknown(_))), "{group:?}");
    }
}

/// BUG-1043. The search steps back further each time, and so beyond the entries that it wants.
#[test]
fn the_last_entries_can_be_read_if_an_accepted_loss_comes_before_them() {
    let mut world = world_with(Shape::plain(1), Some(0));
    let appends = append(&mut world, 300);
    await_uploads(&mut world);
    world.harm_object(&objects(&world)[15], ObjectHarm::Delete);
    accept_losses(&mut world, EAST);
    let ending = read(&mut world, 0, Start::Beginning).1;
    let Err(ReadError::Damaged { resume_at: Some(stamp), .. }) = ending else { panic!("{ending:?}") };
    let intact = read(&mut world, 0, Start::Stamp(stamp)).0.len();
    for count in [intact / 2, intact - 20, intact - 1] {
        let last = appends[appends.len() - count..].to_vec();
        assert_eq!(read(&mut world, 0, Start::Last(count as u64)), (last, Ok(())));
    }
    let ending = read(&mut world, 0, Start::Last(intact as u64 + 20)).1;
    assert!(matches!(ending, Err(ReadError::Damaged { .. })), "{ending:?}");
}

/// BUG-1044. Only the sixteenth object names the earlier ones, and the loss of the fifteenth leaves no sure way to them.
#[test]
fn what_lies_before_an_accepted_loss_can_be_evicted() {
    let mut world = world_with(Shape::plain(1), Some(0));
    append(&mut world, 300);
    await_uploads(&mut world);
    objects(&world)[14..=15].iter().for_each(|path| world.harm_object(path, ObjectHarm::Delete));
    accept_losses(&mut world, EAST);
    let store = world.server(world.replicas(EAST, STREAM.lane)[0]).unwrap().store();
    let reader = ArchiveReader::new(store.region_folder(), STREAM, store.archive(STREAM).unwrap().clone());
    let verified = reader.verify(world.bucket(), 1..=1).unwrap();
    assert!(
        verified.lost.is_empty() && !verified.has_listed,
        "a node that has them would evict nothing more"
    );
}

/// BUG-1045. Two objects are lost, and the later is replaced first. The scrub then comes upon the earlier one's replacement
/// before the lane has committed that.
#[test]
fn a_replacement_that_is_not_yet_committed_ends_no_loss() {
    let mut world = world_with(Shape::plain(1), None);
    append(&mut world, 20);
    await_uploads(&mut world);
    let (store, paths) =
        (world.server(world.replicas(EAST, STREAM.lane)[0]).unwrap().store(), objects(&world));
    let (bucket, mut archive) = (world.bucket().clone(), store.archive(STREAM).unwrap().clone());
    let reader = |archive: &_| ArchiveReader::new(store.region_folder(), STREAM, Clone::clone(archive));
    let earlier = reader(&archive).records_from(&bucket, 1).unwrap();
    let first = earlier.last().unwrap().index() + 1;
    let later = reader(&archive).records_from(&bucket, first).unwrap();
    paths[..2].iter().for_each(|path| drop(bucket.objects().remove(path)));
    archive.push(upload(&bucket, &reader(&archive), 1, first, &later).unwrap());

    let replacement = upload(&bucket, &reader(&archive), 2, 1, &earlier).unwrap();
    let verified = reader(&archive).verify(&bucket, 1..=1).unwrap();
    assert!(verified.lost.iter().any(|it| it.records.contains(&1) && it.has_stand_in), "{verified:?}");
    archive.push(replacement);
    let verified = reader(&archive).verify(&bucket, 1..=1).unwrap();
    assert!(verified.lost.is_empty() && !verified.has_listed, "{verified:?}");
}

/// BUG-684. Replacements come in any order, begin and end anywhere, and are often stored and never committed. Some losses
/// are accepted. Once nothing else is called lost, no record may need a listing, since no node would evict that one.
#[test]
fn repairs_in_any_order_leave_nothing_that_only_a_listing_finds() {
    let mut world = world_with(Shape::plain(1), None);
    append(&mut world, 60);
    await_uploads(&mut world);
    let (store, paths) =
        (world.server(world.replicas(EAST, STREAM.lane)[0]).unwrap().store(), objects(&world));
    let reader = |archive: &_| ArchiveReader::new(store.region_folder(), STREAM, Clone::clone(archive));
    let whole = store.archive(STREAM).unwrap();
    let (mut records, mut next) = (Vec::new(), 1);
    while next <= whole.index() {
        records.extend(reader(whole).records_from(world.bucket(), next).unwrap());
        next = records.last().unwrap().index() + 1;
    }
    let place_of = |index| records.partition_point(|it| it.index() < index);
    for seed in 0..400 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (bucket, mut archive, kept) = (world.bucket().clone(), whole.clone(), random.u8(..3));
        paths.iter().filter(|_| random.u8(..3) >= kept).for_each(|path| drop(bucket.objects().remove(path)));
        for round in 0.. {
            assert!(round < 200, "seed {seed}: the repairs never end");
            let (mut lost, mut listed, mut next) = (Vec::new(), Vec::new(), 1);
            while next <= archive.index() {
                let verified = reader(&archive).verify(&bucket, next..=next).unwrap();
                listed.extend(verified.intact.into_iter().filter(|_| verified.has_listed));
                for it in verified.lost {
                    lost.extend(archive.accepted().gaps(it.records).map(|gap| (gap, it.has_stand_in)));
                }
                next = verified.next;
            }
            let Some((range, has_stand_in)) = random.choice(lost) else {
                listed.retain(|it| archive.accepted().gaps(it.clone()).next().is_some());
                assert!(listed.is_empty(), "seed {seed}: only a listing finds {listed:?}");
                break;
            };
            if seed % 2 == 1 && !has_stand_in && random.u8(..4) == 0 {
                let mut accepted = archive.accepted().clone();
                accepted.insert(range);
                archive.set_accepted(accepted);
                continue;
            }
            let first = if random.bool() { *range.start() } else { random.u64(range.clone()) };
            let last = if random.bool() { *range.end() } else { random.u64(first..=*range.end()) };
            let part = &records[place_of(first)..=place_of(last)];
            let replacement = upload(&bucket, &reader(&archive), random.u64(..), first, part).unwrap();
            if random.bool() {
                archive.push(replacement);
            }
        }
    }
}

/// BUG-684. Four objects are lost. The replacement of the last three names the fourth, which begins well after it does.
#[test]
fn a_replacement_that_is_not_yet_committed_ends_no_loss_before_a_longer_one() {
    let mut world = world_with(Shape::plain(1), None);
    append(&mut world, 40);
    await_uploads(&mut world);
    let (store, paths) =
        (world.server(world.replicas(EAST, STREAM.lane)[0]).unwrap().store(), objects(&world));
    let (bucket, mut archive) = (world.bucket().clone(), store.archive(STREAM).unwrap().clone());
    let reader = |archive: &_| ArchiveReader::new(store.region_folder(), STREAM, Clone::clone(archive));
    let mut next = 1;
    let [earlier, later @ ..] = [(); 4].map(|()| {
        let records = reader(&archive).records_from(&bucket, next).unwrap();
        next = records.last().unwrap().index() + 1;
        records
    });
    paths[..4].iter().for_each(|path| drop(bucket.objects().remove(path)));
    let first = earlier.last().unwrap().index() + 1;
    archive.push(upload(&bucket, &reader(&archive), 1, first, &later.concat()).unwrap());

    let replacement = upload(&bucket, &reader(&archive), 2, 1, &earlier).unwrap();
    let verified = reader(&archive).verify(&bucket, 1..=1).unwrap();
    assert!(verified.lost.iter().any(|it| it.records.contains(&1) && it.has_stand_in), "{verified:?}");
    archive.push(replacement);
    let verified = reader(&archive).verify(&bucket, 1..=1).unwrap();
    assert!(verified.lost.is_empty() && !verified.has_listed, "{verified:?}");
}

const FAR: Origin = Origin(2);

/// An append, and its shards.
type Placed = (Stamp, AppendId, &'static [u32]);

/// Central is cut off while east appends in bursts, to one shard and to several, and far answers the first bursts in shard 3.
/// The buckets of east and far lose some of these lanes' records, and both accept that, while nodes lose power in turn.
/// Returns the appends in every region's order.
fn lose_unshipped_atomics(seed: u64, lanes: &[u16]) -> (World, Vec<Placed>) {
    const SHARDS: [&[u32]; 7] = [&[0], &[0, 1], &[1], &[1, 2], &[2], &[0, 2], &[1, 4]];
    let mut shape = Shape { entry_bytes: 20_000, ..Shape::of(&[3, 3, 1], 2, 6) };
    (shape.storage.has_bucket, shape.storage.local_bytes, shape.storage.cache_bytes) = (true, Some(0), 0);
    shape.tuning.upload_after = SECOND / 10;
    let mut world = World::new(shape, seed);
    world.await_health();
    let losers = [EAST, FAR].map(|region| world.nodes_of(region)).concat();
    losers.iter().for_each(|node| world.fill_disk(*node, Some(8 << 20)));
    world.allow_losses();
    let (sessions, abroad) = ([0; 3].map(|_| world.new_session(EAST)), world.new_session(FAR));
    let streams = Vec::from_iter(lanes.iter().map(|lane| Stream { lane: Lane(*lane), origin: EAST }));
    let (mut appends, mut tips) = (Vec::new(), Vec::new());
    for count in 0..300 {
        if count == 4 {
            world.isolate(CENTRAL);
        }
        // Shard 4's last entries are among those that are lost.
        let burst = [0, 1, 2].map(|place| {
            let shards = SHARDS[(3 * count + place) % if count < 36 { 7 } else { 6 }];
            (world.append(sessions[place], shards), shards)
        });
        appends.extend(burst.map(|(id, shards)| (world.await_append(id).unwrap(), id, shards)));
        if count < 60 {
            sessions.iter().for_each(|it| world.pass_context(*it, abroad));
            world.run_until("far to follow", |world| world.unfinished_operation().is_none());
            let id = world.append(abroad, &[3]);
            appends.push((world.await_append(id).unwrap(), id, &[3]));
            sessions.iter().for_each(|it| world.pass_context(abroad, *it));
            world.run_until("east to follow", |world| world.unfinished_operation().is_none());
        }
        world.run_for(Duration::from_millis(20));
        let tip = |it: &Stream| {
            world.server(world.replicas(EAST, it.lane)[0]).unwrap().store().tip(*it).position.index
        };
        tips.push(Vec::from_iter(streams.iter().map(tip)));
    }
    world.run_for(5 * SECOND);
    for (place, stream) in streams.iter().enumerate() {
        for index in tips[30][place]..=tips[50][place] {
            [EAST, FAR].into_iter().for_each(|region| lose_record_of(&mut world, region, stream.lane, index));
        }
    }
    losers.iter().for_each(|node| world.kill(*node, Death::PowerLoss));
    losers.iter().for_each(|node| world.start(*node));
    world.mend_all();
    let mut nodes = [EAST, CENTRAL].map(|region| world.nodes_of(region)).concat().into_iter();
    for second in 0..60 {
        world.run_for(SECOND);
        [EAST, FAR].into_iter().for_each(|region| drop(world.accept_losses(region)));
        if let Some(node) = (second % 4 == 3).then(|| nodes.next()).flatten() {
            world.kill(node, Death::PowerLoss);
            world.start(node);
        }
    }
    await_uploads(&mut world);
    appends.sort();
    (world, appends)
}

/// BUG-550 and BUG-1048. A reader gets everything in order, or the first part of that and then the word "damaged".
#[test]
fn gap_records_hide_no_atomic_entry_and_no_cause_and_are_never_called_a_trim() {
    for (seed, lanes) in (0..).zip([&[1][..], &[0, 2]]) {
        let (mut world, appends) = lose_unshipped_atomics(seed, lanes);
        for is_restored in [false, true] {
            if is_restored {
                assert!(world.restore_cluster(&world.bucket().clone(), CENTRAL).unwrap().losses.is_empty());
                await_uploads(&mut world);
            }
            let mut failures = 0;
            for shards in [&[0][..], &[1], &[3], &[4], &[0, 1], &[0, 3], &[1, 3], &[3, 4]] {
                let wanted = appends.iter().filter(|it| it.2.iter().any(|it| shards.contains(it)));
                let wanted = Vec::from_iter(wanted.map(|it| it.1));
                for region in [EAST, CENTRAL] {
                    let (got, ending) = read_in(&mut world, region, shards, Start::Oldest);
                    let is_sound = match ending {
                        Ok(()) => got == wanted,
                        Err(ReadError::Damaged { .. }) => wanted.starts_with(&got),
                        Err(_) => false,
                    };
                    assert!(is_sound, "{lanes:?}: {shards:?} in {region}: {ending:?} after {got:?}");
                    failures += usize::from(region == CENTRAL && ending.is_err());
                }
            }
            assert!((1..8).contains(&failures), "{lanes:?}: {failures} of central's readers failed");
        }
    }
}

/// A member bills an order and is killed. Two more come, and all is evicted. The bucket loses the group's only plan, and its
/// commits too unless `keeps_commits`.
fn lose_a_groups_plan(keeps_commits: bool) -> (Restores, Vec<Stamp>) {
    lose_a_groups_plan_in(&[3], keeps_commits)
}

/// The same, in every region's bucket.
fn lose_a_groups_plan_in(sizes: &[u16], keeps_commits: bool) -> (Restores, Vec<Stamp>) {
    let mut shape = Shape::of(sizes, 1, 2);
    (shape.storage.local_bytes, shape.storage.cache_bytes, shape.tuning.upload_after) =
        (Some(0), 0, SECOND / 10);
    let mut work = Restores::new(shape, sizes.len(), 0);
    work.order(EAST);
    append(&mut work.world, 20);
    let (first, process) = (tip(&work.world), work.world.new_process(EAST));
    let session = process.client().session();
    let mut member = work.world.block_on(&process, async move {
        let orders = session.client().topic("orders").await.unwrap();
        let mut member = session.join_group("billing", &orders, GroupOptions::default()).await.unwrap();
        member.next().await.unwrap().unwrap();
        member
    });
    let mut last = tip(&work.world);
    append(&mut work.world, 20);
    let member = work.world.block_on(&process, async move { member.commit().await.map(|_| member).unwrap() });
    work.world.kill_client(process.id);
    drop(member);
    last = if keeps_commits { last } else { tip(&work.world) };
    append(&mut work.world, 20);
    let unbilled = vec![work.order(EAST), work.order(EAST)];
    work.end_work(EAST);
    append(&mut work.world, 400);
    await_uploads(&mut work.world);
    work.world.allow_losses();
    for region in work.world.regions() {
        let last = end_of_bundles_with(&work.world, region, last);
        (first..=last).for_each(|index| lose_record(&mut work.world, region, index));
        work.world.nodes_of(region).into_iter().for_each(|node| work.world.kill(node, Death::PowerLoss));
        work.world.nodes_of(region).into_iter().for_each(|node| work.world.start(node));
    }
    await_problem(&mut work.world, "accept-loss");
    work.world.outwait(|world| {
        world.run_for(SECOND);
        world.regions().into_iter().for_each(|region| drop(world.accept_losses(region)));
        world.status().problems.first().cloned()
    });
    (work, unbilled)
}

/// BUG-1046.
#[test]
fn no_trim_passes_a_group_whose_plan_is_lost() {
    let (mut work, mut unbilled) = lose_a_groups_plan(true);
    unbilled.push(work.order(EAST));
    let saved = work.save_snapshot(EAST);
    work.world.put_back_objects();
    let mut given = work.resume_group(EAST).unwrap_or_else(|it| panic!("{it}, after {saved:?}"));
    given.sort();
    assert_eq!(given, unbilled);
}

/// BUG-1046. An application may always join from the oldest entry, since that is how it outlasts retention.
#[test]
fn a_member_that_joins_from_the_oldest_entry_repeats_nothing_after_a_loss() {
    let (mut work, _) = lose_a_groups_plan(true);
    let given = work.run_in(EAST, async |session| {
        let orders = session.client().topic("orders").await.unwrap();
        let options = GroupOptions { start: Start::Oldest, ..GroupOptions::default() };
        session.join_group("billing", &orders, options).await?.next().await.transpose()
    });
    assert!(matches!(given, Err(GroupError::Read(ReadError::Damaged { .. }))), "{given:?}");
}

/// BUG-1047. Until then it holds back every trim behind a snapshot.
#[test]
fn a_group_can_be_deleted_if_nothing_follows_its_lost_records() {
    let (mut work, _) = lose_a_groups_plan(false);
    work.run_in(EAST, async |session| session.client().delete_group("billing").await).unwrap();
    work.order(EAST);
    work.save_snapshot(EAST).unwrap();
    let given = work.run_in(EAST, async |session| {
        let orders = session.client().topic("orders").await.unwrap();
        let options = GroupOptions { start: Start::End, until: Until::End, ..GroupOptions::default() };
        session.join_group("billing", &orders, options).await?.next().await.transpose()
    });
    assert!(matches!(given, Ok(None)), "{given:?}");
}

/// BUG-1595. A new head of central's epoch lane reads east's admissions, from the last record that it has admitted.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_new_head_goes_on_admitting_after_a_loss_of_admissions_is_accepted() {
    // The count decides whether central's disk still has some records before that one (BUG-1640).
    (36..48).for_each(lose_the_last_admitted_record_after);
}

fn lose_the_last_admitted_record_after(entries: usize) {
    Transcript::begin(false);
    let mut shape = Shape { entry_bytes: 3000, ..Shape::of(&[1, 1], 1, 1) };
    (shape.storage.segment_bytes, shape.storage.compact_after) = (16 << 10, None);
    let mut world = world_with(shape, Some(0));
    let [east, central] = [EAST, CENTRAL].map(|region| world.nodes_of(region)[0]);
    let mut appends = append(&mut world, entries);
    await_uploads(&mut world);
    world.run_for(SECOND);
    // Central goes on copying east's epoch lane, but can admit no more.
    world.drop_messages(|it| it.shipment().is_some_and(|it| it.stream == STREAM));
    appends.extend(append(&mut world, 200));

    // Eviction spares that record, so the disks must damage it.
    let (admissions, store) =
        (Stream { lane: Lane(1), origin: EAST }, world.server(central).unwrap().store());
    let admitted = store.archived(admissions);
    let last_admitted = store.cached(admissions, admitted).unwrap().bytes().to_vec();
    world.allow_losses();
    for (region, node) in [(EAST, east), (CENTRAL, central)] {
        world.spoil(node, &last_admitted);
        (1..=admitted).for_each(|index| lose_record_of(&mut world, region, admissions.lane, index));
        world.crash(node);
        world.start(node);
    }
    for _ in 0..60 {
        world.run_for(SECOND);
        world.accept_losses(EAST);
        world.accept_losses(CENTRAL);
    }

    world.crash(central);
    world.start(central);
    world.clear_filter();
    world.run_for(10 * SECOND);
    assert!(world.replay(CENTRAL, &[0]) == appends, "central admits nothing more\n{}", world.status());
    assert!(Transcript::times_reached("admissions were read past an accepted loss") > 0);
}

/// The group's lost records are east's. It is deleted in this region, and must then be of use in both.
fn delete_a_damaged_group_in(region: Origin) {
    let (mut work, _) = lose_a_groups_plan_in(&[3, 3], false);
    work.run_in(region, async |session| session.client().delete_group("billing").await.unwrap());
    assert_the_group_can_be_joined_anew(work);
}

/// BUG-1047.
#[test]
fn a_damaged_groups_topic_can_be_deleted_in_any_region() {
    let (mut work, _) = lose_a_groups_plan_in(&[3, 3], false);
    work.run_in(CENTRAL, async |session| session.client().delete_topic("_group.billing").await.unwrap());
    assert_the_group_can_be_joined_anew(work);
}

fn assert_the_group_can_be_joined_anew(mut work: Restores) {
    for other in work.world.regions() {
        work.world.run_for(SECOND);
        let given = work.run_in(other, async |session| {
            let orders = session.client().topic("orders").await.unwrap();
            let options = GroupOptions { start: Start::End, until: Until::End, ..GroupOptions::default() };
            let mut member = session.join_group("billing", &orders, options).await?;
            let given = member.next().await.transpose();
            member.leave().await;
            given
        });
        assert!(matches!(given, Ok(None)), "the deletion has no effect in region {other}: {given:?}");
    }
}

/// BUG-1047.
#[test]
fn a_damaged_group_is_deleted_everywhere_by_the_region_that_wrote_it() {
    delete_a_damaged_group_in(EAST);
}

/// BUG-1047. The first deletion's record must not make the second seem to work.
#[test]
fn a_deletion_succeeds_only_if_the_group_is_then_of_use() {
    let (mut work, _) = lose_a_groups_plan_in(&[3, 3], false);
    let mut delete = |region| {
        work.world.run_for(5 * SECOND);
        let deleted = work.run_in(region, async |session| session.client().delete_group("billing").await);
        let described =
            work.run_in(region, async |session| session.client().describe_group("billing").await.err());
        match (&deleted, described) {
            (Ok(()) | Err(GroupError::Unknown(_)), Some(GroupError::Unknown(_))) => true,
            (Err(GroupError::DamagedIn { .. }), Some(GroupError::Read(_))) => false,
            other => panic!("in region {region}: {other:?}"),
        }
    };
    let are_gone = [CENTRAL, CENTRAL, EAST, CENTRAL].map(&mut delete);
    assert_eq!(are_gone, [true; 4]);
}

/// BUG-1047.
#[test]
fn a_damaged_group_can_be_deleted_in_any_region() {
    delete_a_damaged_group_in(CENTRAL);
}

/// Every disk damages an entry while central is cut off and the bucket is down.
#[test]
fn shipping_goes_on_past_an_entry_that_every_disk_has_damaged() {
    // BUG-1660 shows only if a sender happens to be waiting for the record.
    (0..8).for_each(|it| assert_shipping_goes_on_past_damage_after(it * SECOND / 7));
}

fn assert_shipping_goes_on_past_damage_after(idle: Duration) {
    let mut shape = Shape::of(&[3, 3], 1, 2);
    (shape.storage.compact_after, shape.storage.cache_bytes) = (None, 0);
    let mut world = world_with(shape, None);
    await_uploads(&mut world);
    world.run_for(idle);
    world.allow_losses();
    world.isolate(CENTRAL);
    world.set_bucket_fault(EAST, BucketFault::DOWN);
    let session = world.new_session(EAST);
    // The payload of a world's first append is all ones.
    let damaged = world.append_sized(session, &[0], 200);
    world.await_append(damaged).unwrap();
    world.run_for(SECOND);
    world.nodes_of(EAST).into_iter().for_each(|node| world.spoil(node, &[1; 150]));
    assert!(read(&mut world, 0, Start::Beginning).1.is_err(), "it is intact");
    world.mend_all();
    world.set_bucket_fault(EAST, BucketFault::default());
    let later = world.append_in_turn(session, 1, 1);
    for _ in 0..60 {
        world.run_for(SECOND);
        world.accept_losses(EAST);
    }
    // Nobody knows which shards the record had, so the readers of all of them are told.
    let ending = read_in(&mut world, CENTRAL, &[1], Start::Oldest).1;
    let Err(ReadError::Damaged { resume_at: Some(stamp), .. }) = ending else { panic!("it gave {ending:?}") };
    assert_eq!(read_in(&mut world, CENTRAL, &[1], Start::Stamp(stamp)).0, later, "nothing more is shipped");
    await_uploads(&mut world);
}

/// BUG-550. There is no other region to send the gap records back.
#[test]
fn uploads_go_on_past_an_entry_that_every_disk_has_damaged() {
    let mut shape = Shape::of(&[3], 1, 2);
    (shape.storage.compact_after, shape.storage.cache_bytes) = (None, 0);
    let mut world = world_with(shape, None);
    await_uploads(&mut world);
    world.allow_losses();
    world.set_bucket_fault(EAST, BucketFault::DOWN);
    let session = world.new_session(EAST);
    let damaged = world.append_sized(session, &[0], 200);
    world.await_append(damaged).unwrap();
    world.run_for(SECOND);
    world.nodes_of(EAST).into_iter().for_each(|node| world.spoil(node, &[1; 150]));
    assert!(read(&mut world, 0, Start::Beginning).1.is_err(), "it is intact");
    world.run_for(15 * SECOND);
    world.set_bucket_fault(EAST, BucketFault::default());
    let later = world.append_in_turn(session, 0, 1);
    await_problem(&mut world, "accept-loss");
    world.run_for(5 * SECOND);
    assert!(!world.accept_losses(EAST).is_empty());
    world.run_for(SECOND);
    world.nodes_of(EAST).into_iter().for_each(|node| world.kill(node, Death::PowerLoss));
    world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
    for is_restored in [false, true] {
        if is_restored {
            world.restore_cluster(&world.bucket().clone(), EAST).unwrap();
        }
        await_uploads(&mut world);
        let ending = read(&mut world, 0, Start::Beginning).1;
        let Err(ReadError::Damaged { resume_at: Some(stamp), .. }) = ending else {
            panic!("it gave {ending:?}")
        };
        assert_eq!(read_in(&mut world, EAST, &[0], Start::Stamp(stamp)).0, later);
    }
}

#[test]
fn a_lane_is_uploaded_though_its_head_cannot_reach_the_bucket() {
    let mut world = world_with(Shape::of(&[4], 1, 1), None);
    append(&mut world, 20);
    await_uploads(&mut world);
    let replicas = world.replicas(EAST, STREAM.lane);
    world.hide_bucket_from(vec![replicas[0]]);
    append(&mut world, 20);
    let last = tip(&world);
    let is_uploaded = |world: &World| world.server(replicas[1]).unwrap().store().archived(STREAM) >= last;
    assert!(world.run_at_most(120 * SECOND, is_uploaded), "nothing is uploaded:\n{}", world.status());
}

/// BUG-681.
#[test]
fn a_lane_is_backed_up_though_its_head_can_only_read_the_bucket() {
    for nodes in [3, 4] {
        let mut world = world_with(Shape::of(&[nodes], 1, 1), None);
        let mut appends = append(&mut world, 20);
        await_uploads(&mut world);
        world.make_bucket_read_only(vec![world.replicas(EAST, STREAM.lane)[0]]);
        appends.extend(append(&mut world, 20));
        world.run_for(60 * SECOND);
        world.make_bucket_read_only(Vec::new());
        world.restore_cluster(&world.bucket().clone(), EAST).unwrap();
        await_uploads(&mut world);
        assert_eq!(world.replay(EAST, &[0]), appends);
    }
}

/// BUG-3343.
#[test]
fn a_lane_is_backed_up_though_its_head_cannot_list_the_bucket() {
    let mut world = world_with(Shape::of(&[4], 1, 1), None);
    let mut appends = append(&mut world, 20);
    await_uploads(&mut world);
    world.refuse_listings(vec![world.replicas(EAST, STREAM.lane)[0]]);
    appends.extend(append(&mut world, 20));
    world.run_for(60 * SECOND);
    world.refuse_listings(Vec::new());
    world.restore_cluster(&world.bucket().clone(), EAST).unwrap();
    await_uploads(&mut world);
    assert_eq!(world.replay(EAST, &[0]), appends);
}

/// BUG-3348. Three nodes have evicted the first records, and the fourth has them.
#[test]
fn a_drained_node_is_needed_until_it_has_read_its_records_in_the_bucket() {
    let mut world = world_with(Shape { entry_bytes: 3000, ..Shape::of(&[4], 1, 1) }, Some(0));
    let [holder, other, _] = world.replicas(EAST, STREAM.lane)[..] else { unreachable!() };
    world.hide_bucket_from(vec![holder]);
    let appends = append(&mut world, 100);
    world.order(EAST, AdminCommand::Drain(other));
    world.run_until("three evictions", |world| {
        let has_evicted =
            |node: &NodeId| world.server(*node).unwrap().store().evicted(STREAM).next().is_some();
        world.nodes_of(EAST).into_iter().filter(has_evicted).count() == 3
    });
    world.order(EAST, AdminCommand::Enlist(other));
    world.run_for(3 * SECOND);
    world.refuse_writes(Some("/0/0/"));
    // The change of head can abandon an upload, so several objects may begin with the first record.
    for path in objects(&world).iter().filter(|path| path.contains("-1.")) {
        world.harm_object(path, ObjectHarm::Flip);
    }
    world.hide_bucket_from(Vec::new());
    assert_eq!(holders(&world, 1), 1);

    let needed = |world: &World| world.server(holder).unwrap().report().history.needed_ranges;
    world.order(EAST, AdminCommand::Drain(holder));
    world.run_for(10 * SECOND);
    assert!(needed(&world) > 0);
    assert!(world.server(holder).unwrap().store().lost_in_bucket(STREAM).any(|lost| lost.contains(&1)));
    world.refuse_writes(None);
    world.outwait(|world| (needed(world) > 0).then(|| "the node is needed".into()));
    world.destroy(holder);
    assert_eq!(world.replay(EAST, &[0]), appends);
}

/// BUG-3347.
#[test]
fn a_backups_lag_outlasts_its_heads() {
    let mut world = world_with(Shape::of(&[3], 1, 1), None);
    world.refuse_writes(Some(""));
    append(&mut world, 1);
    world.run_for(25 * SECOND);
    for node in world.nodes_of(EAST) {
        world.crash(node);
        world.start(node);
        world.run_for(2 * SECOND);
    }
    assert!(world.status().regions[0].bucket.as_ref().unwrap().lag_ms > 20_000, "{}", world.status());
    world.refuse_writes(None);
    await_uploads(&mut world);
}

/// Each move would delay appends, and none may wait for the bucket.
#[test]
fn no_lane_moves_when_the_bucket_fails_for_every_node() {
    for is_readable in [false, true] {
        let mut world = world_with(Shape::of(&[4], 3, 3), None);
        append(&mut world, 20);
        await_uploads(&mut world);
        let placements = |world: &World| [0, 1, 2, 3].map(|lane| world.replicas(EAST, Lane(lane)));
        let before = placements(&world);
        match is_readable {
            true => world.make_bucket_read_only(world.nodes_of(EAST)),
            false => world.set_bucket_fault(EAST, BucketFault::DOWN),
        }
        append(&mut world, 20);
        assert!(!world.run_at_most(120 * SECOND, |world| placements(world) != before), "a lane moved");
    }
}

/// BUG-1823.
#[test]
fn a_node_without_the_bucket_is_taken_back_by_a_lane_that_is_short_of_a_replica() {
    let mut world = world_with(Shape::of(&[3], 1, 1), None);
    append(&mut world, 20);
    await_uploads(&mut world);
    let node = world.replicas(EAST, STREAM.lane)[0];
    world.hide_bucket_from(vec![node]);
    world.run_for(60 * SECOND);
    world.pause(node, 3 * SECOND);
    world.run_until("its lane to go on without it", |world| world.replicas(EAST, STREAM.lane).len() == 2);
    world.run_for(30 * SECOND);
    let members = world.replicas(EAST, STREAM.lane);
    assert!(members[1..].contains(&node), "it is no follower among {members:?}");
}

/// BUG-3785.
#[test]
fn kafka_groups_go_past_lost_commits_only_once_the_loss_is_accepted() {
    let mut shape = Shape::of(&[3], 1, 2);
    (shape.storage.compact_after, shape.storage.cache_bytes) = (None, 0);
    let mut world = World::healthy(shape);
    world.allow_losses();
    let session = world.new_session(EAST);
    let damaged = world.append_sized(session, &[0], 200);
    world.await_append(damaged).unwrap();
    world.run_for(SECOND);
    world.append_in_turn(session, 0, 1);
    world.run_for(SECOND);
    world.nodes_of(EAST).into_iter().for_each(|node| world.spoil(node, &[1; 150]));
    assert!(read(&mut world, 0, Start::Beginning).1.is_err(), "it is intact");
    await_problem(&mut world, "accept-loss");
    let load = |world: &mut World| {
        let process = world.new_process(EAST);
        let session = process.client().session();
        world.block_on(&process, async move {
            let mut reader = sennit::kafka_groups::ShardReader::open(&session, 0.into()).await?;
            let mut records = 0;
            reader.catch_up(|_| records += 1).await.map(|()| records)
        })
    };
    let early = load(&mut world);
    assert!(matches!(early, Err(ReadError::Damaged { .. })), "it gave {early:?}");
    world.outwait(|world| {
        world.accept_losses(EAST);
        world.status().problems.into_iter().find(|it| it.contains("has lost"))
    });
    assert_eq!(load(&mut world), Ok(1));
}

#[test]
fn accepted_damage_outlasts_a_power_cut_and_shifts_no_offset() {
    let mut shape = Shape::of(&[3, 3], 1, 2);
    (shape.storage.compact_after, shape.storage.cache_bytes) = (None, 0);
    let mut world = World::healthy(shape);
    world.allow_losses();
    world.isolate(CENTRAL);
    let session = world.new_session(EAST);
    let damaged = world.append_sized(session, &[0], 200);
    world.await_append(damaged).unwrap();
    world.run_for(SECOND);
    world.nodes_of(EAST).into_iter().for_each(|node| world.spoil(node, &[1; 150]));
    assert!(read(&mut world, 0, Start::Beginning).1.is_err(), "it is intact");
    world.mend_all();
    for _ in 0..60 {
        world.run_for(SECOND);
        world.accept_losses(EAST);
    }
    world.nodes_of(EAST).into_iter().for_each(|node| world.kill(node, sennit_sim::Death::PowerLoss));
    world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
    world.run_for(10 * SECOND);
    let later = world.append_in_turn(session, 0, 1);
    world.run_for(10 * SECOND);
    for region in [EAST, CENTRAL] {
        let ending = read_in(&mut world, region, &[0], Start::Oldest).1;
        let Err(ReadError::Damaged { resume_at: Some(stamp), .. }) = ending else {
            panic!("it gave {ending:?}")
        };
        assert_eq!(read_in(&mut world, region, &[0], Start::Stamp(stamp)).0, later);
    }
    for region in [EAST, CENTRAL] {
        let process = world.new_process(region);
        let session = process.client().session();
        assert_eq!(
            world.block_on(&process, async move { session.end_offset([0]).await }),
            Ok(crate::offsets::base_of(region) + 2),
            "in {region}"
        );
    }
}
