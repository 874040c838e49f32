//! Faults that pass must not cost records.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use sennit_storage::*;
use sennit_wire::{ChunksBuilder, Generation, Record, Shard, Stream};

use crate::rig::*;

/// Fails the reads of some files, as a path to a network disk does while it is down. Writes still work.
#[derive(Default)]
struct Flaky {
    disk: MemoryDisk,
    failing: Mutex<(Vec<String>, Range<u64>)>,
    errors: AtomicU64,
}

impl Flaky {
    fn fail_reads(&self, names: Vec<String>) {
        self.fail_reads_in(names, 0..u64::MAX);
    }

    fn fail_reads_in(&self, names: Vec<String>, range: Range<u64>) {
        *self.failing.lock().unwrap() = (names, range);
    }
}

macro_rules! pass_on {
    ($($name:ident($($argument:ident: $type:ty),*) -> $result:ty;)*) => {
        $(fn $name(&self, $($argument: $type),*) -> io::Result<$result> { self.disk.$name($($argument),*) })*
    };
}
pub(crate) use pass_on;

impl Disk for Flaky {
    fn read_at(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let (names, range) = self.failing.lock().unwrap().clone();
        if names.iter().any(|it| it == name)
            && offset < range.end
            && range.start < offset + buffer.len() as u64
        {
            self.errors.fetch_add(1, Relaxed);
            return Err(rustix::io::Errno::IO.into());
        }
        self.disk.read_at(name, offset, buffer)
    }

    fn read_errors(&self) -> u64 {
        self.errors.load(Relaxed)
    }

    /// A file that is made anew has other sectors.
    fn create(&self, name: &str) -> io::Result<()> {
        self.failing.lock().unwrap().0.retain(|it| it != name);
        self.disk.create(name)
    }

    pass_on! {
        list() -> Vec<(String, u64)>;
        create_or_reuse(name: &str) -> ();
        recycle(name: &str) -> ();
        allocate(name: &str, length: u64) -> ();
        write_at(name: &str, offset: u64, bytes: &[u8]) -> ();
        sync(name: &str) -> ();
        punch_hole(name: &str, range: Range<u64>) -> ();
        remove(name: &str) -> ();
        sync_folder() -> ();
        capacity() -> Capacity;
    }
}

/// Segments with and without an index, trims, an attachment and a hard state.
fn with_every_kind_of_file() -> Rig<Flaky> {
    let mut rig = Rig::open(Flaky::default(), small(), 0);
    rig.store.set_attachments(LANE, [(1, vec![1; 100_000].into())]);
    rig.fill(LOCAL, 1..=30);
    rig.trim(LOCAL, 10);
    rig.roll();
    rig.fill(LOCAL, 31..=33);
    rig.store.set_hard_state("the vote".into());
    rig.pass(100);
    rig.restart()
}

#[test]
fn no_read_error_at_start_up_loses_anything() {
    let kept = |mut rig: Rig<Flaky>| {
        let attachments = rig.recovered.lanes[&LANE].attachments.len();
        (
            rig.held(LOCAL),
            rig.read(LOCAL, 11).len(),
            rig.store.last(LANE),
            attachments,
            rig.recovered.hard_state,
        )
    };
    let prepare = || {
        let mut rig = with_every_kind_of_file();
        rig.fill(LOCAL, 34..=36);
        rig.store.set_hard_state("a later vote".into());
        rig.pass(100);
        rig
    };
    let (files, expected) = (prepare().disk.list().unwrap(), kept(prepare().restart()));
    let mut losses = Vec::new();
    for (name, bytes) in files {
        // The whole file, and then each block. A segment is scanned only if its index fails too.
        let blocks = (0..bytes.min(40 << 10)).step_by(4096).map(|start| start..start + 4096);
        for range in std::iter::once(0..u64::MAX).chain(blocks) {
            let mut rig = prepare();
            if name.ends_with(".log") {
                rig.disk.remove(&name.replace(".log", ".index")).unwrap();
            }
            rig.disk.fail_reads_in(vec![name.clone()], range.clone());
            // It may refuse to start. If it does start, it goes on to write a checkpoint and to delete.
            if let Ok((store, _)) = Store::open(&rig.disk, IDENTITY, small(), 7, 7) {
                rig.store = store;
                (0..5).for_each(|_| rig.pass(100));
            }
            rig.disk.fail_reads(Vec::new());
            if kept(rig.restart()) != expected {
                losses.push((name.clone(), range));
            }
        }
    }
    assert_eq!(losses, []);
}

#[test]
fn read_errors_that_pass_do_not_delete_an_old_segment() {
    for restarts in [true, false] {
        let mut rig = Rig::open(Flaky::default(), small(), 0);
        rig.fill(REMOTE, 1..=40);
        rig.disk.fail_reads([rig.files(".log"), rig.files(".index")].concat());
        assert_eq!(rig.read(REMOTE, 1), []);
        rig.pass(100);
        assert_ne!(rig.gaps(REMOTE), [], "peers must be asked for what cannot be read");
        rig.disk.fail_reads(Vec::new());
        if restarts {
            assert_eq!(rig.restart().read(REMOTE, 1), records(REMOTE, 1..=40));
        } else {
            rig.pass(60_000);
            assert_eq!(rig.read(REMOTE, 1)[..10], records(REMOTE, 1..=10));
        }
    }
}

#[test]
fn a_bad_sector_under_a_damaged_index_leaves_the_other_records_readable() {
    let mut rig = Rig::open(Flaky::default(), small(), 0);
    rig.fill(REMOTE, 1..=40);
    rig.disk.remove(&rig.files(".index")[0]).unwrap();
    rig.disk.fail_reads_in(rig.files(".log")[..1].to_vec(), 3 * 4096..4 * 4096);
    let mut rig = rig.restart();
    rig.pass(60_000);
    assert_eq!(rig.gaps(REMOTE), [(3, 3)]);
    rig.disk.fail_reads(Vec::new());
    assert_eq!(rig.restart().gaps(REMOTE), []);
}

/// A store that has taken all the records of its first segment for damaged, since it could not read them.
fn after_errors_in_the_first_segment() -> Rig<Flaky> {
    let mut rig = Rig::open(Flaky::default(), small(), 0);
    rig.fill(REMOTE, 1..=40);
    rig.disk.fail_reads(rig.files(".log")[..1].to_vec());
    (1..=10).for_each(|index| drop(rig.read(REMOTE, index)));
    rig.disk.fail_reads(Vec::new());
    assert_ne!(rig.gaps(REMOTE), []);
    rig
}

#[test]
fn a_full_disk_does_not_delete_what_it_once_could_not_read() {
    let mut rig = after_errors_in_the_first_segment();
    rig.disk.disk.set_capacity(rig.disk.disk.used_bytes());
    (0..3).for_each(|_| rig.pass(1000));
    let space = rig.store.space();
    assert_eq!((rig.restart().gaps(REMOTE), space), (vec![], Space::Exhausted));
}

#[test]
fn rebuilding_one_index_does_not_delete_another_segment() {
    let mut rig = after_errors_in_the_first_segment();
    let index = &rig.files(".index")[2];
    rig.disk.create(index).unwrap();
    rig.read(REMOTE, 12);
    rig.pass(100);
    assert_eq!(rig.restart().gaps(REMOTE), []);
}

/// A real folder that is full for one write, while the background thread recycles a segment.
struct BrieflyFull {
    disk: FileDisk,
    is_armed: AtomicBool,
}

impl Disk for BrieflyFull {
    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if name.ends_with(".log") && offset == 0 && self.is_armed.swap(false, Relaxed) {
            self.disk.write_at(name, 0, &[])?;
            self.disk.create("old").and_then(|()| self.disk.recycle("old"))?;
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.disk.write_at(name, offset, bytes)
    }

    pass_on! {
        list() -> Vec<(String, u64)>;
        create(name: &str) -> ();
        create_or_reuse(name: &str) -> ();
        recycle(name: &str) -> ();
        allocate(name: &str, length: u64) -> ();
        read_at(name: &str, offset: u64, buffer: &mut [u8]) -> usize;
        sync(name: &str) -> ();
        remove(name: &str) -> ();
        sync_folder() -> ();
        capacity() -> Capacity;
    }
}

/// The retry renames the spare over the segment, and must not go on writing to the file that this unlinked.
#[test]
fn a_segment_that_is_created_twice_has_its_synced_records() {
    let folder = tempfile::tempdir().unwrap();
    let open = || BrieflyFull { disk: FileDisk::open(folder.path()).unwrap(), is_armed: false.into() };
    let mut rig = Rig::open(open(), small(), 0);
    rig.disk.is_armed.store(true, Relaxed);
    let mut last = 0;
    while rig.disk.is_armed.load(Relaxed) {
        last += 1;
        rig.fill(LOCAL, last..=last);
    }
    rig.fill(LOCAL, last + 1..=last + 3);
    assert_eq!(rig.store.durable(), rig.store.written());
    drop(rig);
    assert_eq!(Rig::open(open(), small(), 1).store.last(LANE).index, last + 3);
}

/// Errors come and go over any files, among appends, reads, repairs, trims, compactions and restarts.
#[test]
fn read_errors_at_random_lose_nothing() {
    for seed in 0..500 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut rig = Rig::open(Flaky::default(), if seed % 3 == 0 { small() } else { compacting() }, 0);
        for _ in 0..60 {
            let stream = if random.bool() { LOCAL } else { REMOTE };
            let tip = rig.tip(stream);
            match random.u8(..12) {
                0..=2 => rig.fill(stream, tip + 1..=tip + random.u64(1..12)),
                3 | 4 => {
                    let (start, share) = (4096 * random.u64(..10), random.u8(1..4));
                    let range = if random.bool() { 0..u64::MAX } else { start..start + 4096 };
                    let names = rig.files("").into_iter().filter(|_| random.u8(..3) < share);
                    rig.disk.fail_reads_in(names.collect(), range);
                }
                5 => rig.disk.fail_reads(Vec::new()),
                6 => (1..=tip).step_by(3).for_each(|index| drop(rig.read(stream, index))),
                7 | 8 => rig.pass([100, 61_000, 7 * 3_600_000][random.usize(..3)]),
                9 => rig.trim(stream, random.u64(..=tip / 2)),
                10 => rig.gaps(stream).into_iter().take(1).for_each(|(it, _)| rig.fill(stream, it..=it)),
                _ => {
                    rig.store.record_commits();
                    rig.settle();
                    rig.disk.disk.power_loss(seed);
                    rig.wall_ms += 1;
                    let open =
                        || Store::open(&rig.disk, IDENTITY, rig.options.clone(), rig.wall_ms, rig.wall_ms);
                    let opened = open().or_else(|_| {
                        rig.disk.fail_reads(Vec::new());
                        open()
                    });
                    rig.store = opened.unwrap().0;
                    rig.pass(0);
                    assert_eq!(rig.tip(stream), tip, "seed {seed}");
                }
            }
        }
        rig.disk.fail_reads(Vec::new());
        rig.pass(100);
        let mut rig = rig.restart();
        for stream in [LOCAL, REMOTE] {
            let first = rig.store.trim(stream).index() + 1;
            let records = rig.read(stream, first);
            let entries = records.iter().flat_map(Record::chunks).filter(|chunk| chunk.shard == Shard(0));
            let stamps = entries.flat_map(|chunk| chunk.entries()).map(|entry| entry.unwrap().stamp);
            // A bundle is given whole, so it can repeat a record that was repaired.
            let stamps = BTreeSet::from_iter(stamps.filter(|stamp| *stamp >= clock(stream, first)));
            let expected = BTreeSet::from_iter((first..=rig.tip(stream)).map(|index| clock(stream, index)));
            assert_eq!((rig.gaps(stream), stamps), (vec![], expected), "seed {seed}");
        }
    }
}

/// It does not compress, and a local stream has a new generation every eight records.
fn noisy_record(stream: Stream, index: u64) -> Record {
    let (mut header, mut random) = (header(stream, index), fastrand::Rng::with_seed(index));
    header.stream_state.position.generation = Generation(index.div_ceil(8));
    header.previous = Generation((index - 1).div_ceil(8));
    let (mut chunks, data) = (ChunksBuilder::default(), (0..5000).map(|_| random.u8(..)));
    chunks.add(Shard(0), clock(stream, index), None, data.collect());
    Record::build(header, b"", &mut chunks)
}

/// Large segments are shortened on a full disk, among read errors, lost indexes, releases, copies and power cuts.
#[test]
#[ignore = "long; .ci/run runs it"]
fn holes_at_random_lose_nothing() {
    for seed in 0..500 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut rig = Rig::open(Flaky::default(), Options { segment_bytes: 400 << 10, ..compacting() }, 0);
        let mut wanted = BTreeSet::new();
        for index in 1..=60 {
            assert!(rig.store.stage(noisy_record(LOCAL, index)));
            rig.store.commit_next(LANE, index).unwrap();
            rig.store.add(noisy_record(REMOTE, index));
            rig.settle();
            wanted.extend([(LOCAL, index), (REMOTE, index)]);
        }
        rig.roll();
        rig.settle();
        rig.options = compacting();
        for step in 0..60 {
            let (stream, first) = (if random.bool() { LOCAL } else { REMOTE }, random.u64(1..=60));
            let range = first..=60.min(first + random.u64(..30));
            match if step == 0 { u8::MAX } else { random.u8(..14) } {
                0 | 1 => {
                    wanted.retain(|it| it.0 != stream || !range.contains(&it.1));
                    rig.store.release(stream, range);
                }
                2 => {
                    rig.disk.disk.set_capacity(1 << 30);
                    rig.pass(0);
                    for index in range.take(8) {
                        // A copy that is claimed in error is found out only when it is read.
                        if !rig.store.holds(stream, index..=index) {
                            rig.store.add(noisy_record(stream, index));
                            wanted.insert((stream, index));
                        }
                    }
                    rig.pass(0);
                    rig.disk.disk.set_capacity(rig.disk.disk.used_bytes() + random.u64(..80 << 10));
                }
                3 => rig.disk.fail_reads(rig.files("").into_iter().filter(|_| random.u8(..4) == 0).collect()),
                4 | 5 => rig.disk.fail_reads(Vec::new()),
                6 => drop(rig.read(stream, first)),
                7..=11 => {
                    rig.wall_ms += [100, 21_000, 61_000][random.usize(..3)];
                    rig.store.maintain(rig.wall_ms, &rig.shipped);
                    for _ in 0..random.u8(..40) {
                        if rig.store.wants_checkpoint() {
                            rig.roll();
                        }
                        let Some(job) = rig.store.poll_job() else { break };
                        rig.store.handle_done(job.run(&rig.disk, &mut Scratch::default())).unwrap();
                    }
                }
                _ => {
                    rig.disk.disk.power_loss(seed);
                    for name in rig.files(".index").into_iter().filter(|_| random.u8(..4) == 0) {
                        rig.disk.remove(&name).unwrap();
                    }
                    rig.disk.disk.set_capacity(rig.disk.disk.used_bytes() + random.u64(..120 << 10));
                    rig.wall_ms += 1;
                    let open =
                        || Store::open(&rig.disk, IDENTITY, rig.options.clone(), rig.wall_ms, rig.wall_ms);
                    let opened = open().or_else(|_| {
                        rig.disk.fail_reads(Vec::new());
                        open()
                    });
                    rig.store = opened.unwrap().0;
                    rig.roll();
                }
            }
        }
        rig.disk.fail_reads(Vec::new());
        rig.disk.disk.set_capacity(1 << 30);
        rig.pass(100);
        let mut rig = rig.restart();
        for (stream, index) in wanted {
            let answer = rig.ask(stream, from(index), Want::Records { until: index }, 1);
            assert!(
                matches!(answer, Answer::Records(it) if !it.is_empty()),
                "seed {seed}: {stream:?} {index}"
            );
        }
    }
}

/// On the last replica, its readers are told until then that the record is lost.
#[test]
fn a_record_that_once_failed_a_read_is_found_again_without_a_restart() {
    let mut rig = after_errors_in_the_first_segment();
    (0..24).for_each(|_| rig.pass(3_600_000));
    assert_eq!(rig.gaps(REMOTE), []);
}

#[test]
fn a_record_stays_a_gap_for_as_long_as_it_cannot_be_read_or_if_it_was_released() {
    let mut rig = after_errors_in_the_first_segment();
    let gaps = rig.gaps(REMOTE);
    rig.disk.fail_reads(rig.files(".log")[..1].to_vec());
    (0..3).for_each(|_| rig.pass(61_000));
    assert_eq!(rig.gaps(REMOTE), gaps);
    rig.store.release(REMOTE, 1..=4);
    rig.disk.fail_reads(Vec::new());
    rig.pass(61_000);
    assert_eq!(rig.gaps(REMOTE), [(1, 4)]);
    assert_eq!(rig.read(REMOTE, 5), records(REMOTE, 5..=40));
}

#[test]
fn a_pack_that_once_failed_a_read_is_found_again_without_a_restart() {
    for fails_at_start_up in [false, true] {
        let mut rig = Rig::open(Flaky::default(), compacting(), 0);
        rig.fill(REMOTE, 1..=40);
        (0..5).for_each(|_| rig.pass(61_000));
        rig.disk.fail_reads(rig.files(".pack"));
        if fails_at_start_up {
            rig = rig.restart();
        }
        (1..=40).for_each(|index| drop(rig.read(REMOTE, index)));
        (0..2).for_each(|_| rig.pass(61_000));
        assert_ne!(rig.gaps(REMOTE), []);
        rig.disk.fail_reads(Vec::new());
        rig.pass(61_000);
        assert_eq!(rig.gaps(REMOTE), [], "at start-up: {fails_at_start_up}");
        assert_eq!(rig.read(REMOTE, 1).last().map(Record::index), Some(40));
    }
}

/// A node releases a history that has been overruled, and must not find it again.
#[test]
fn what_was_released_while_its_pack_could_not_be_read_stays_released() {
    let mut rig = Rig::open(Flaky::default(), compacting(), 0);
    rig.fill(REMOTE, 1..=40);
    (0..5).for_each(|_| rig.pass(61_000));
    rig.disk.fail_reads(rig.files(".pack"));
    let mut rig = rig.restart();
    rig.store.release(REMOTE, 1..=20);
    rig.disk.fail_reads(Vec::new());
    rig.pass(61_000);
    assert_eq!(rig.gaps(REMOTE), [(1, 20)]);
    assert_eq!(rig.restart().gaps(REMOTE), [(1, 20)]);
}

/// BUG-1181. A whole block of a pack fails at once.
#[test]
fn a_release_of_some_records_that_failed_a_read_keeps_the_others() {
    let mut rig = Rig::open(Flaky::default(), compacting(), 0);
    rig.fill(REMOTE, 1..=40);
    (0..5).for_each(|_| rig.pass(61_000));
    rig.disk.fail_reads(rig.files(".pack"));
    (1..=40).for_each(|index| drop(rig.read(REMOTE, index)));
    rig.store.release(REMOTE, 2..=2);
    rig.pass(100);
    rig.disk.fail_reads(Vec::new());
    (0..2).for_each(|_| rig.pass(61_000));
    assert_eq!(rig.gaps(REMOTE), [(2, 2)]);
    assert_eq!(rig.restart().gaps(REMOTE), [(2, 2)]);
}
