//! Offsets are the places of entries in a reader's order, and never shift: N1 to N3 of docs/PROTOCOL.md.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit::{Bookmark, Entry, Offsets, ReadError, Session, Start, Until};
use sennit_sim::{Shape, World};
use sennit_wire::{AdminCommand, Lane, Origin, Stamp, Stream};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const SECOND: Duration = Duration::from_secs(1);

/// Where the region's offsets begin, until an overrule or a restore.
pub fn base_of(region: Origin) -> u64 {
    u64::from(region.0) << 39
}

/// Every region writes the first two, one region the third, and the fourth is written only at first.
const SHARDS: [u32; 4] = [0, 1, 2, 3];

struct Rig {
    world: World,
    /// All that a reader of each region's shard has ever got, and its place.
    read: BTreeMap<(Origin, u32), (Vec<Stamp>, Bookmark)>,
}

async fn read(session: &Session, shards: &[u32], start: Start) -> Result<(Vec<Entry>, Bookmark), ReadError> {
    let (mut reader, mut entries) =
        (session.read(shards.iter().copied(), start, Until::End).await?, Vec::new());
    while let Some(batch) = reader.next_batch().await.transpose()? {
        entries.extend(batch);
    }
    Ok((entries, reader.bookmark()))
}

/// A world with processes does not follow the true logs, so only its status can say that it is healthy.
fn await_status(world: &mut World) {
    world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
}

fn stamps(entries: &[Entry]) -> Vec<Stamp> {
    entries.iter().map(|entry| entry.stamp).collect()
}

/// Compares some offsets, both ways, with the whole of a shard's order. Returns them as counted from their base.
async fn compare(session: &Session, shard: u32, order: &[Stamp]) -> Offsets {
    let offsets @ Offsets { first, end, .. } = session.offsets([shard]).await.unwrap();
    let base = session.base_offset([shard]).await.unwrap();
    assert_eq!((end - base, offsets.has_uncounted), (order.len() as u64, false), "shard {shard}");
    let (left, _) = read(session, &[shard], Start::Oldest).await.unwrap();
    assert!(offsets.kept == left.len() as u64 && left.iter().all(Entry::has_offset), "{offsets:?}");
    for offset in (first..end).step_by(1 + (end - first) as usize / 12) {
        assert_eq!(
            session.offset_of([shard], order[(offset - base) as usize]).await,
            Ok(Some(offset)),
            "shard {shard}"
        );
        let (rest, _) = read(session, &[shard], Start::Offset(offset)).await.unwrap();
        assert_eq!(stamps(&rest), order[(offset - base) as usize..], "shard {shard} from {offset}");
        let bookmark = session.bookmark_at([shard], offset).await.unwrap();
        assert_eq!(session.offset_of_bookmark([shard], &bookmark).await, Ok(offset));
        assert_eq!(session.count_after(&bookmark, [shard]).await.unwrap()[0].entries, end - offset);
    }
    for offset in first.checked_sub(1).into_iter().chain([end + 1]) {
        let error = read(session, &[shard], Start::Offset(offset)).await.unwrap_err();
        // After a restore, another restore may have given an offset beyond the end.
        let is_foreign = offset < base || base > base_of(session.client().origin()) && offset > end;
        let due = if is_foreign {
            ReadError::ForeignOffset(offset)
        } else {
            ReadError::NoSuchOffset { offset, first, end }
        };
        assert_eq!(error, due);
    }
    Offsets { first: first - base, end: end - base, ..offsets }
}

impl Rig {
    fn new(mut shape: Shape, listed_regions: usize) -> Self {
        shape.cluster.stagger = 1;
        let mut world = World::with_regions(listed_regions, shape, 1);
        await_status(&mut world);
        let mut rig = Self { world, read: BTreeMap::new() };
        for region in rig.world.regions() {
            rig.run(region, async |session| session.append(3, "once").await.unwrap());
        }
        rig
    }

    fn run<T: 'static>(&mut self, region: Origin, task: impl AsyncFnOnce(Session) -> T + 'static) -> T {
        let process = self.world.new_process(region);
        let session = process.client().session();
        let output = self.world.block_on(&process, async move { task(session).await });
        self.world.kill_client(process.id);
        output
    }

    /// All regions write at once, with atomic appends among the others.
    fn write(&mut self) {
        let writers = Vec::from_iter(self.world.regions().into_iter().map(|region| {
            let process = self.world.new_process(region);
            let session = process.client().session();
            self.world.spawn(&process, async move {
                let mut atomics = Vec::new();
                for number in 0..40 {
                    atomics.push(session.submit_atomic([0, 1], [0; 300]).await);
                    session.append(number % if region == EAST { 3 } else { 2 }, [0; 3000]).await.unwrap();
                }
                for atomic in atomics {
                    atomic.await.unwrap();
                }
            })
        }));
        self.world.run_until("the appends", |_| writers.iter().all(|it| it.is_ready()));
    }

    /// Returns the offsets of each region's shards.
    fn check(&mut self) -> BTreeMap<(Origin, u32), Offsets> {
        self.world.run_for(3 * SECOND);
        let keys = self.world.regions().into_iter().flat_map(|region| SHARDS.map(|shard| (region, shard)));
        keys.map(|key @ (region, shard)| {
            let earlier = self.read.remove(&key);
            let (so_far, offsets) = self.run(region, async move |session| {
                let (mut order, start) =
                    earlier.map_or((Vec::new(), Start::Beginning), |it| (it.0, Start::Bookmark(it.1)));
                let (entries, bookmark) = read(&session, &[shard], start).await.unwrap();
                order.extend(stamps(&entries));
                let offsets = compare(&session, shard, &order).await;
                ((order, bookmark), offsets)
            });
            self.read.insert(key, so_far);
            (key, offsets)
        })
        .collect()
    }

    fn restart(&mut self, region: Origin) {
        self.world.nodes_of(region).into_iter().for_each(|node| self.world.crash(node));
        self.world.nodes_of(region).into_iter().for_each(|node| self.world.start(node));
        self.world.run_for(10 * SECOND);
    }

    /// Lets retention drop all that has been written so far.
    fn expire(&mut self) {
        for age in [Some(SECOND), None] {
            for region in self.world.regions() {
                self.world.change_settings(region, false, move |it| it.set_retain_age(age)).unwrap();
            }
            self.world.run_for(20 * SECOND);
        }
        let store = self.world.server(self.world.replicas(EAST, Lane(0))[0]).unwrap().store();
        assert!(store.trim(Stream { lane: Lane(0), origin: EAST }).index() > 0);
    }
}

fn with_bucket(mut shape: Shape) -> Shape {
    (shape.storage.has_bucket, shape.storage.local_bytes) = (true, Some(0));
    shape.tuning.upload_after = Duration::from_millis(100);
    shape
}

#[test]
fn offsets_follow_each_regions_order_through_splits_failovers_and_new_members() {
    let mut rig = Rig::new(Shape::of(&[4, 4, 4], 3, 6), 3);
    (0..3).for_each(|_| rig.write());
    rig.check();
    rig.world.isolate(CENTRAL);
    rig.write();
    rig.check();
    rig.world.mend_all();
    for node in rig.world.nodes_of(CENTRAL) {
        rig.write();
        rig.world.crash(node);
        rig.world.run_for(3 * SECOND);
        rig.write();
        rig.world.wipe(node);
        rig.world.start(node);
        await_status(&mut rig.world);
    }
    rig.restart(EAST);
    assert!(rig.check().values().all(|it| it.first == 0 && it.end > 0));
    assert_ne!(rig.read[&(EAST, 0)].0, rig.read[&(CENTRAL, 0)].0);
}

#[test]
fn offsets_outlast_trims_compaction_eviction_and_retention() {
    let mut compacting = Shape { trims_shards: true, ..Shape::plain(3) };
    (compacting.storage.compact_after, compacting.storage.segment_bytes) = (Some(SECOND / 5), 256 << 10);
    compacting.storage.cache_bytes = 0;
    for shape in [compacting.clone(), with_bucket(compacting)] {
        let mut rig = Rig::new(shape, 3);
        (0..3).for_each(|_| rig.write());
        rig.check();
        for region in rig.world.regions() {
            rig.run(region, async move |session| {
                session
                    .trim([0], &session.bookmark_at([0], base_of(region) + 100).await.unwrap())
                    .await
                    .unwrap()
            });
        }
        rig.write();
        rig.world.run_for(20 * SECOND);
        assert!(rig.check().iter().all(|((_, shard), it)| it.first == if *shard == 0 { 100 } else { 0 }));
        rig.expire();
        let emptied = rig.check();
        // Retention may keep the last few entries, but the quiet shard has no chunk left.
        assert!(
            emptied.iter().all(|((_, shard), it)| it.first > it.end / 2 && (*shard != 3 || it.kept == 0)),
            "{emptied:?}"
        );
        rig.restart(CENTRAL);
        rig.write();
        assert!(rig.check().iter().all(|(key, it)| it.first == emptied[key].first));
    }
}

#[test]
fn a_region_that_joins_late_counts_the_entries_that_it_never_got() {
    let mut rig = Rig::new(Shape::plain(2), 1);
    rig.write();
    let before = rig.check();
    rig.expire();
    rig.world.add_region();
    rig.restart(EAST);
    rig.world.order(CENTRAL, AdminCommand::Found);
    rig.world.run_for(10 * SECOND);
    let stamp = rig.run(EAST, async |session| session.append(2, "new").await.unwrap());
    rig.world.run_for(5 * SECOND);
    rig.run(CENTRAL, async move |session| {
        assert_eq!(session.end_offset([3]).await, Ok(base_of(CENTRAL) + 1));
        assert_eq!(session.offset_of([2], stamp).await, Ok(Some(base_of(CENTRAL) + before[&(EAST, 2)].end)));
    });
}

/// BUG-2320. The last entries share a bundle with the record that closed their epoch.
#[test]
fn retention_by_age_takes_an_idle_streams_last_entries_from_the_bucket() {
    for (regions, writes) in [(2, 1), (1, 1), (2, 2), (3, 1)] {
        let mut rig = Rig::new(with_bucket(Shape::plain(regions)), regions);
        (0..writes).for_each(|_| rig.write());
        rig.check();
        rig.world.change_settings(EAST, false, |it| it.set_retain_age(Some(SECOND))).unwrap();
        rig.world.run_for(6 * SECOND);
        for lane in (0..3).map(Lane) {
            let store = rig.world.server(rig.world.replicas(EAST, lane)[0]).unwrap().store();
            for stream in rig.world.regions().into_iter().map(|origin| Stream { lane, origin }) {
                let (trim, tip) = (&store.trim(stream).through, store.tip(stream));
                assert_eq!(
                    trim.entries, tip.entries,
                    "{regions} regions, {writes} writes, {stream:?}: {trim:?} of {tip:?}"
                );
            }
        }
    }
}

#[test]
fn a_restore_keeps_the_offsets_inside_its_cut_and_goes_on_from_there() {
    let mut rig = Rig::new(with_bucket(Shape::plain(2)), 2);
    (0..2).for_each(|_| rig.write());
    rig.check();
    rig.expire();
    rig.write();
    rig.check();
    // Some lanes will have uploaded more of these than others.
    (0..6).for_each(|_| rig.write());
    let backup = rig.world.bucket().clone();
    rig.world.restore_cluster(&backup, EAST).unwrap();
    rig.world.run_for(20 * SECOND);
    rig.check();
    rig.write();
    rig.run(CENTRAL, async |session| session.append(3, "again").await.unwrap());
    assert_eq!(rig.check()[&(EAST, 3)], Offsets { first: 2, end: 3, kept: 1, has_uncounted: false });
}

#[test]
fn another_regions_bookmark_gives_the_first_offset_that_it_does_not_cover() {
    let mut rig = Rig::new(Shape::plain(2), 2);
    (0..2).for_each(|_| rig.write());
    rig.check();
    let (east, central) = (rig.read[&(EAST, 0)].0.clone(), rig.read[&(CENTRAL, 0)].0.clone());
    for had in (0..=east.len()).step_by(17) {
        let bookmark =
            rig.run(EAST, async move |session| session.bookmark_at([0], had as u64).await.unwrap());
        let offset =
            rig.run(CENTRAL, async move |session| session.offset_of_bookmark([0], &bookmark).await.unwrap());
        assert_eq!(
            (offset - base_of(CENTRAL)) as usize,
            central.iter().take_while(|it| east[..had].contains(it)).count()
        );
    }
}

#[test]
fn merged_shards_count_an_atomic_entry_once_for_each() {
    let mut rig = Rig::new(Shape::plain(2), 2);
    (0..2).for_each(|_| rig.write());
    rig.world.run_for(3 * SECOND);
    rig.run(CENTRAL, async |session| {
        let mut offset = base_of(CENTRAL);
        for entry in read(&session, &SHARDS, Start::Beginning).await.unwrap().0 {
            assert_eq!(session.offset_of(SHARDS, entry.stamp).await, Ok(Some(offset)));
            offset += entry.shards().len() as u64;
        }
        assert_eq!(session.end_offset(SHARDS).await, Ok(offset));
    });
}
