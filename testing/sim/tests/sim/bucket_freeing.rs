//! The bucket frees what is deleted, trimmed or expired, and that costs the backup nothing.

use std::time::Duration;

use sennit::{Retain, Start, Topic, Until};
use sennit_sim::{ObjectHarm, Process, Shape, World};
use sennit_wire::{AdminCommand, Lane, Origin, Stream};

use crate::bucket_reads::{count, fill, run};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const SECOND: Duration = Duration::from_secs(1);

fn with_bucket(mut shape: Shape) -> Shape {
    (shape.storage.has_bucket, shape.storage.local_bytes) = (true, Some(0));
    shape.tuning.upload_after = Duration::from_millis(100);
    shape
}

fn lag(world: &World) -> Duration {
    let servers = world.nodes_of(EAST).into_iter().filter_map(|node| world.server(node));
    Duration::from_millis(servers.map(|server| server.report().bucket.lag_ms).max().unwrap())
}

/// BUG-4340.
#[test]
fn slow_deletions_do_not_hold_back_the_backup() {
    let mut shape = with_bucket(Shape::of(&[3], 1, 1));
    shape.storage.retain_age = Some(2 * SECOND);
    let mut world = World::healthy(shape);
    world.slow_deletions(SECOND);
    let session = world.new_session(EAST);
    world.append_in_turn(session, 0, 1);
    world.run_for(SECOND);
    let first = world.paths_of(EAST).into_iter().find(|path| path.contains("/0/0/")).unwrap();
    for _ in 0..200 {
        world.append_in_turn(session, 0, 1);
        world.run_for(SECOND / 20);
        assert!(lag(&world) < SECOND, "the backup is {:?} behind", lag(&world));
    }
    world.slow_deletions(Duration::ZERO);
    world.run_for(60 * SECOND);
    assert!(!world.paths_of(EAST).contains(&first));
    world.finish();
}

/// What `ledger` takes, with room for the records' headers. `people` takes nine times as much.
const KEPT_BYTES: usize = 12 * 3000 + 30_000;

struct Rig {
    world: World,
    process: Process,
    ledger: Topic,
    people: Topic,
}

impl Rig {
    /// Two topics on one lane. `ledger` is kept for ever, so no trim deletes any object.
    fn new(regions: &[u16], people: Retain) -> Self {
        let mut world = World::healthy(with_bucket(Shape { trims_shards: true, ..Shape::of(regions, 1, 1) }));
        let process = world.new_process(EAST);
        let [ledger, people] = [("ledger", Retain::Forever), ("people", people)].map(|(name, retain)| {
            run(&mut world, &process, async move |client| {
                client.create_topic_with(name, 1, retain).await.unwrap()
            })
        });
        world.run_for(SECOND);
        Self { world, process, ledger, people }
    }

    fn filled(mut self) -> Self {
        for _ in 0..12 {
            fill(&mut self.world, &self.process, &self.ledger, 1);
            fill(&mut self.world, &self.process, &self.people, 9);
        }
        self.world.run_for(SECOND);
        assert!(stored_bytes(&self.world, EAST) > 3 * KEPT_BYTES);
        self
    }

    fn delete_people(&mut self) {
        run(&mut self.world, &self.process, async |client| {
            client.force_delete_topic("people").await.unwrap()
        });
    }

    fn await_freeing(&mut self) {
        self.world.outwait(|world| {
            let sizes = Vec::from_iter(world.regions().into_iter().map(|it| stored_bytes(world, it)));
            sizes.iter().any(|bytes| *bytes > KEPT_BYTES).then(|| format!("the buckets still have {sizes:?}"))
        });
    }

    fn assert_ledger_is_whole(&mut self) {
        for region in self.world.regions() {
            let process = self.world.new_process(region);
            assert_eq!(count(&mut self.world, &process, &self.ledger, Start::Beginning), 12);
        }
    }

    /// The ledger is whole, and is so after a restore.
    fn finish(mut self) {
        self.assert_ledger_is_whole();
        assert_eq!(self.world.status().problems, [""; 0]);
        self.world.rehearse_restore(EAST).unwrap();
        let backup = self.world.bucket().clone();
        assert!(self.world.restore_cluster(&backup, EAST).unwrap().losses.is_empty());
        self.world.run_for(5 * SECOND);
        self.assert_ledger_is_whole();
    }
}

/// The region's objects of east's stream in lane 0, with their sizes.
fn objects(world: &World, region: Origin) -> Vec<(String, usize)> {
    let paths = world.paths_of(region).into_iter().filter(|path| path.contains("/0/0/"));
    paths.map(|path| (path.clone(), world.bucket().objects()[&path].len())).collect()
}

fn stored_bytes(world: &World, region: Origin) -> usize {
    objects(world, region).iter().map(|(_, bytes)| bytes).sum()
}

/// BUG-4343.
#[test]
fn a_deleted_topic_leaves_every_bucket_though_another_is_kept_for_ever() {
    let mut rig = Rig::new(&[3, 1], Retain::Default).filled();
    rig.delete_people();
    rig.await_freeing();
    rig.finish();
}

#[test]
fn an_expired_topic_leaves_the_bucket_and_then_the_region_comes_to_rest() {
    let mut rig = Rig::new(&[3], Retain::For(5 * SECOND)).filled();
    rig.await_freeing();
    rig.world.run_for(10 * SECOND);
    let before = objects(&rig.world, EAST);
    rig.world.run_for(10 * SECOND);
    assert_eq!(objects(&rig.world, EAST), before);
    rig.finish();
}

#[test]
fn trimmed_entries_leave_the_bucket_of_the_region_that_trimmed_them() {
    for regions in [&[3][..], &[3, 1]] {
        let mut rig = Rig::new(regions, Retain::Forever).filled();
        let people = rig.people.clone();
        run(&mut rig.world, &rig.process, async move |client| {
            let session = client.session();
            let end = session.read([&people], Start::End, Until::End).await.unwrap().bookmark();
            session.trim([&people], &end).await.unwrap();
        });
        rig.world
            .outwait(|world| (stored_bytes(world, EAST) > KEPT_BYTES).then(|| "nothing is freed".into()));
        if regions.len() > 1 {
            rig.world.run_for(15 * SECOND);
            assert!(stored_bytes(&rig.world, WEST) > 3 * KEPT_BYTES);
            rig.delete_people();
        }
        rig.await_freeing();
        rig.finish();
    }
}

/// O19. The deletion is in the epoch lane, whose uploads lag.
#[test]
fn nothing_is_rewritten_while_a_restore_would_undo_the_deletion() {
    let mut rig = Rig::new(&[3], Retain::Default).filled();
    rig.world.hold_uploads(rig.world.cluster().layout().epoch_lane());
    rig.delete_people();
    rig.world.run_for(15 * SECOND);
    rig.world.rehearse_restore(EAST).unwrap();
    rig.world.clear_filter();
    rig.await_freeing();
    rig.finish();
}

#[test]
fn entries_stay_in_the_bucket_until_a_region_that_is_cut_off_has_them_or_is_retired() {
    for is_retired in [false, true] {
        let mut rig = Rig::new(&[3, 1], Retain::Default);
        rig.world.isolate(WEST);
        let mut rig = rig.filled();
        rig.delete_people();
        rig.world.run_for(15 * SECOND);
        assert!(stored_bytes(&rig.world, EAST) > 3 * KEPT_BYTES);
        if is_retired {
            rig.world.destroy_region(WEST);
            rig.world.outwait(|world| {
                world.order(EAST, AdminCommand::Retire(WEST));
                (!world.status().healthy).then(|| world.status().to_string())
            });
        }
        rig.world.mend_all();
        rig.await_freeing();
        rig.world.run_for(5 * SECOND);
        rig.finish();
    }
}

#[test]
fn the_next_head_goes_on_wherever_a_crash_stops_a_rewrite() {
    for step in 0..8 {
        let mut rig = Rig::new(&[3], Retain::Default).filled();
        rig.delete_people();
        rig.world.run_for(SECOND / 6 * step);
        let head = rig.world.replicas(EAST, Lane(0))[0];
        rig.world.crash(head);
        rig.world.run_for(SECOND);
        rig.world.start(head);
        rig.await_freeing();
        rig.assert_ledger_is_whole();
    }
}

/// The disks have evicted the ledger, so the superseded objects have its only copy.
#[test]
fn objects_outlive_a_rewrite_that_the_bucket_loses() {
    let mut rig = Rig::new(&[3], Retain::Default).filled();
    let before = objects(&rig.world, EAST);
    rig.delete_people();
    let find =
        |world: &World| objects(world, EAST).into_iter().find(|it| it.1 > 10_000 && !before.contains(it));
    rig.world.run_until("a rewrite", |world| find(world).is_some());
    rig.world.run_for(SECOND);
    let (rewrite, _) = find(&rig.world).unwrap();
    rig.world.harm_object(&rewrite, ObjectHarm::Delete);
    rig.await_freeing();
    rig.world.run_for(10 * SECOND);
    rig.finish();
}

/// BUG-4670. Until a manifest names a rewrite, its loss looks like a rollback (O9), so `status` must show that something waits.
#[test]
fn a_rewrite_that_is_lost_while_no_lag_shows_does_not_stop_uploads() {
    let mut rig = Rig::new(&[3], Retain::Default).filled();
    let latest = |world: &World| {
        let stream = Stream { lane: Lane(0), origin: EAST };
        let store = world.server(world.replicas(EAST, stream.lane)[0]).unwrap().store();
        *store.archive(stream).unwrap().latest().unwrap()
    };
    let (before, newest) = (rig.world.paths_of(EAST), latest(&rig.world));
    rig.delete_people();
    let world = &mut rig.world;
    world.run_until("the commit of a rewrite", |world| latest(world).first < newest.first);
    let name = format!("{}-{}.", latest(world).last(), latest(world).first);
    let mut paths = objects(world, EAST).into_iter().map(|(path, _)| path);
    let path = paths.find(|it| it.contains(&name) && !before.contains(it)).unwrap();
    world.run_until("no lag", |world| lag(world).is_zero());
    world.allow_losses();
    world.harm_object(&path, ObjectHarm::Delete);
    let session = world.new_session(EAST);
    world.append_in_turn(session, 0, 1);
    world.run_for(30 * SECOND);
    assert_eq!((world.status().problems, lag(world)), (vec![], Duration::ZERO));
    rig.finish();
}
