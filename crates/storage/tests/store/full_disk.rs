//! A full disk costs time, and nothing else.

use std::time::Duration;

use sennit_storage::*;
use sennit_wire::*;

use crate::rig::*;

/// A store whose log has used its ballast, and is stuck. Returns its last durable record too.
fn stuck(options: Options) -> (Rig, u64) {
    let mut rig = Rig::new(options);
    rig.fill(REMOTE, 1..=50);
    rig.disk.set_capacity(rig.disk.used_bytes());
    while rig.store.unsynced_bytes() == 0 {
        let next = rig.tip(REMOTE) + 1;
        rig.fill(REMOTE, next..=next);
    }
    let durable = rig.tip(REMOTE) - 1;
    assert!(durable > 50 && rig.store.space() == Space::Exhausted && !rig.store.is_writing());
    (rig, durable)
}

#[test]
fn a_quota_runs_low_before_it_is_exhausted() {
    let mut rig = Rig::new(Options { max_bytes: Some(1 << 20), ..small() });
    let mut seen = Vec::new();
    for index in 1..=260 {
        rig.fill(REMOTE, index..=index);
        seen.push(rig.store.space());
    }
    seen.dedup();
    assert_eq!(seen, [Space::Plenty, Space::Low, Space::Exhausted]);
}

#[test]
fn a_stuck_log_goes_on_when_space_appears() {
    let (mut rig, durable) = stuck(small());
    (0..5).for_each(|_| rig.pass(100));
    assert!(rig.store.durable() < rig.store.written());
    rig.disk.set_capacity(1 << 30);
    (0..2).for_each(|_| rig.pass(100));
    assert_eq!((rig.store.space(), rig.files(".ballast").len()), (Space::Plenty, 2));
    assert_eq!(rig.crash().read(REMOTE, 1), records(REMOTE, 1..=durable + 1));
}

#[test]
fn a_store_opens_and_serves_on_a_full_disk_and_retention_gets_it_out() {
    let (rig, durable) = stuck(Options { retain_age: Some(Duration::from_secs(8)), ..compacting() });
    let mut rig = rig.restart().restart();
    assert_eq!(rig.store.space(), Space::Exhausted);
    assert_eq!(rig.read(REMOTE, 1)[..durable as usize], records(REMOTE, 1..=durable));
    rig.trim(REMOTE, durable);
    (0..3).for_each(|_| rig.pass(10_000));
    assert_eq!((rig.store.space(), rig.store.durable()), (Space::Plenty, rig.store.written()));
}

fn with_nothing_shipped() -> Rig {
    let mut rig =
        Rig::new(Options { max_bytes: Some(1 << 20), retain_bytes: Some(512 << 10), ..compacting() });
    rig.shipped = EpochVector::default();
    rig.pass(100);
    rig
}

#[test]
fn padding_that_retention_may_not_drop_is_compacted_out_wherever_it_lies() {
    let mut rig = with_nothing_shipped();
    let large: Vec<_> = (1..=20).map(|index| build(header(REMOTE, index), &[0], 16 << 10)).collect();
    for record in &large {
        rig.store.add(record.clone());
        rig.settle();
    }
    // At a block each, these would take the disk twice over.
    for index in 1..=500 {
        assert!(rig.store.stage(build(header(LOCAL, index), &[0], 20)));
        rig.store.commit_next(LANE, index).unwrap();
        rig.pass(100);
        assert_ne!(rig.store.space(), Space::Exhausted);
    }
    let mut rig = Rig { options: small(), ..rig }.crash();
    assert_eq!(rig.read(REMOTE, 1), large);
    let local = rig.read(LOCAL, 1);
    let entries = local.iter().flat_map(Record::chunks).flat_map(|chunk| chunk.entries());
    assert!(
        entries.map(|entry| entry.unwrap().stamp).eq((1..=rig.tip(LOCAL)).map(|index| clock(LOCAL, index)))
    );
    assert!(rig.tip(LOCAL) >= 499);
}

#[test]
fn a_store_that_is_full_of_entries_stops_compacting() {
    let mut rig = with_nothing_shipped();
    while rig.store.space() != Space::Exhausted {
        let next = rig.tip(REMOTE) + 1;
        rig.fill(REMOTE, next..=next);
    }
    rig.pass(100);
    let written = rig.store.written();
    (0..20).for_each(|_| rig.pass(100));
    assert_eq!((rig.store.written(), rig.gaps(REMOTE)), (written, vec![]));
}

#[test]
fn a_checkpoint_of_states_that_have_shrunk_does_not_keep_the_disk_full() {
    let mut rig = Rig::new(Options { max_bytes: Some(1 << 20), reserve_bytes: 512 << 10, ..small() });
    rig.store.checkpoint(vec![(LANE, vec![7; 600 << 10].into())]);
    rig.settle();
    assert!(rig.store.space() == Space::Low && rig.store.wants_state_bytes());
    rig.store.revise_state_bytes(100);
    rig.pass(100);
    assert_eq!(rig.store.space(), Space::Plenty);
}

/// Two streams share every segment, and neither compresses.
fn add_to_two_streams(rig: &mut Rig, random: &mut fastrand::Rng) {
    let index = rig.tip(REMOTE) + 1;
    for stream in [REMOTE, Stream { lane: Lane(1), ..REMOTE }] {
        let (mut chunks, data) = (ChunksBuilder::default(), (0..16_000).map(|_| random.u8(..)));
        chunks.add(Shard(0), clock(stream, index), None, data.collect());
        rig.store.add(Record::build(header(stream, index), b"", &mut chunks));
    }
    rig.pass(1);
}

#[test]
fn a_small_disk_that_has_filled_frees_what_is_released() {
    for reserve_bytes in [Options::default().reserve_bytes, 1 << 20] {
        let disk = MemoryDisk::new();
        disk.set_capacity(16 << 20);
        let mut rig = Rig::open(disk, Options { reserve_bytes, ..Options::default() }, 0);
        let mut random = fastrand::Rng::with_seed(1);
        while rig.store.space() != Space::Exhausted {
            add_to_two_streams(&mut rig, &mut random);
        }
        rig.store.release(REMOTE, 1..=rig.tip(REMOTE));
        (0..90).for_each(|_| rig.pass(1000));
        assert_eq!(rig.store.space(), Space::Plenty);
        assert!(rig.store.report().free_bytes > 6 << 20, "{:?}", rig.store.report());
    }
}

/// The segments of 0.3.0 are a quarter of a disk of 1 GiB. So are these, since the disk is made small only afterwards.
#[test]
fn a_small_disk_that_is_full_of_large_segments_frees_what_is_released() {
    let mut rig = Rig::new(Options { segment_bytes: 4 << 20, ..Options::default() });
    let mut random = fastrand::Rng::with_seed(1);
    while rig.disk.used_bytes() < 31 << 19 {
        add_to_two_streams(&mut rig, &mut random);
    }
    rig.disk.set_capacity(rig.disk.used_bytes() + (512 << 10));
    let mut rig = rig.restart();
    rig.store.release(REMOTE, 1..=rig.tip(REMOTE));
    (0..90).for_each(|_| rig.pass(1000));
    assert_eq!(rig.store.space(), Space::Plenty);
}

/// The same, with large segments or large packs, once the store has been opened on the small disk.
fn full_of_large_files(in_packs: bool) -> Rig {
    let mut rig = Rig::new(Options { segment_bytes: 1 << 20, cache_bytes: 0, ..Options::default() });
    let mut random = fastrand::Rng::with_seed(1);
    // Extents then end every other record, so a pack has many.
    rig.store.set_settings(&RegionSettings {
        revision: 1,
        retain_bytes: Some(9 << 20),
        ..RegionSettings::default()
    });
    let padding = Stream { lane: Lane(2), ..REMOTE };
    for _ in 0..64 {
        add_to_two_streams(&mut rig, &mut random);
        let index = rig.tip(padding) + 1;
        rig.fill(padding, index..=index + if in_packs { 3 } else { 0 });
    }
    (0..if in_packs { 60 } else { 0 }).for_each(|_| rig.pass(1000));
    assert_eq!(rig.files(".pack").is_empty(), !in_packs);
    rig.disk.set_capacity(rig.disk.used_bytes() + (160 << 10));
    rig.restart()
}

/// Compaction makes bundles of the records.
fn entries_of<D: Disk>(rig: &mut Rig<D>, stream: Stream) -> Vec<(Stamp, Vec<u8>)> {
    let records = rig.read(stream, 1);
    let entries = records.iter().flat_map(Record::chunks).flat_map(|chunk| chunk.entries());
    entries.map(|entry| entry.unwrap()).map(|entry| (entry.stamp, entry.data.to_vec())).collect()
}

/// Cuts the power after so many changes to the disk, or after a minute. Says whether the minute ended first.
fn work_until_power_cut(rig: &mut Rig, operations: u64) -> bool {
    rig.disk.fail_after(operations);
    for _ in 0..60 {
        rig.wall_ms += 1000;
        rig.store.maintain(rig.wall_ms, &rig.shipped);
        while !rig.disk.is_dead() {
            if rig.store.wants_checkpoint() {
                rig.roll();
            }
            let Some(job) = rig.store.poll_job() else { break };
            _ = rig.store.handle_done(job.run(&rig.disk, &mut Scratch::default()));
        }
        if rig.disk.is_dead() {
            break;
        }
    }
    let has_finished = !rig.disk.is_dead();
    rig.disk.power_loss(operations);
    has_finished
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn shortening_large_files_loses_nothing_whenever_the_power_is_cut() {
    let other = Stream { lane: Lane(1), ..REMOTE };
    for (in_packs, released, kept) in [(false, REMOTE, other), (true, REMOTE, other), (true, other, REMOTE)] {
        let mut full = full_of_large_files(in_packs);
        let (entries, used_bytes) = (entries_of(&mut full, kept), full.disk.used_bytes());
        for operations in 0.. {
            let mut rig = Rig::open(full.disk.clone(), full.options.clone(), full.wall_ms);
            rig.store.release(released, 1..=64);
            let has_finished = work_until_power_cut(&mut rig, operations);
            let mut rig = rig.restart();
            assert!(
                entries_of(&mut rig, kept) == entries,
                "after {operations} operations, in packs: {in_packs}"
            );
            // What it claims to have of the rest, it has.
            if let [(first, last)] = rig.held(released)[..] {
                assert_eq!(rig.read(released, first).last().map(Record::index), Some(last));
            }
            rig.store.release(released, 1..=64);
            (0..60).for_each(|_| rig.pass(1000));
            let freed_bytes = used_bytes.saturating_sub(rig.disk.used_bytes());
            assert!(freed_bytes > 700 << 10, "{freed_bytes} after {operations}, in packs: {in_packs}");
            assert!(entries_of(&mut rig, kept) == entries && rig.gaps(kept).is_empty());
            if has_finished {
                assert!(entries.len() == 64 && operations > 30, "{operations}");
                break;
            }
        }
    }
}

#[test]
#[ignore = "open bug: BUG-366"]
#[should_panic(expected = "nothing was freed")]
fn open_bug_a_full_disk_that_cannot_punch_holes_frees_what_is_released() {
    let full = full_of_large_files(false);
    let mut rig = Rig::open(MeteredDisk::over(full.disk), full.options, full.wall_ms);
    rig.store.release(REMOTE, 1..=64);
    (0..90).for_each(|_| rig.pass(1000));
    assert!(rig.disk.capacity().unwrap().free_bytes > 700 << 10, "nothing was freed");
}

/// Runs jobs until a file has had some live records moved out of it, and a hole punched where they were.
fn shorten_a_little(rig: &mut Rig) {
    let mut packs = rig.files(".pack");
    let mut new_packs = 0;
    while new_packs < 2 {
        assert!(rig.wall_ms < 1_000_000, "nothing was shortened");
        if rig.store.wants_checkpoint() {
            rig.roll();
        }
        match rig.store.poll_job() {
            Some(job) => drop(rig.store.handle_done(job.run(&rig.disk, &mut Scratch::default())).unwrap()),
            None => {
                rig.wall_ms += 1000;
                rig.store.maintain(rig.wall_ms, &rig.shipped);
            }
        }
        let now = rig.files(".pack");
        new_packs += now.iter().filter(|name| !packs.contains(name)).count();
        packs = now;
    }
}

const KEPT: Stream = Stream { lane: Lane(1), ..REMOTE };

#[test]
fn a_pack_that_is_read_late_takes_the_place_of_a_hole() {
    let mut rig = full_of_large_files(false);
    let entries = entries_of(&mut rig, KEPT);
    rig.store.release(REMOTE, 1..=64);
    shorten_a_little(&mut rig);
    rig.disk.set_capacity(1 << 30);
    let mut disk = MeteredDisk::over(rig.disk);
    disk.fail_reads(Some(".pack"));
    let mut rig = Rig::open(disk, Options { compact_after: None, ..rig.options }, rig.wall_ms);
    rig.disk.fail_reads(None);
    (0..3).for_each(|_| rig.pass(60_000));
    assert!(entries_of(&mut rig, KEPT) == entries, "{:?}", rig.gaps(KEPT));
}

#[test]
fn a_segment_with_no_room_for_its_index_takes_the_place_of_a_hole() {
    let mut rig = full_of_large_files(false);
    let (released, entries) = (rig.read(REMOTE, 1), entries_of(&mut rig, REMOTE));
    rig.store.release(REMOTE, 1..=64);
    shorten_a_little(&mut rig);
    rig.disk.set_capacity(1 << 30);
    let mut rig = Rig { options: Options { compact_after: None, ..rig.options }, ..rig }.restart();
    let indexes = rig.files(".index");
    for record in released {
        rig.store.add(record);
        rig.settle();
    }
    rig.roll();
    rig.settle();
    let mut newer = rig.files(".index");
    newer.retain(|name| !indexes.contains(name));
    assert!(!newer.is_empty());
    newer.iter().for_each(|name| rig.disk.remove(name).unwrap());
    rig.disk.set_capacity(rig.disk.used_bytes());
    let mut rig = rig.restart();
    rig.disk.set_capacity(1 << 30);
    (0..3).for_each(|_| rig.pass(1000));
    assert!(entries_of(&mut rig, REMOTE) == entries, "{:?}", rig.gaps(REMOTE));
}

#[test]
fn a_read_that_finds_a_hole_follows_its_records_to_their_pack() {
    for in_packs in [false, true] {
        let mut full = full_of_large_files(in_packs);
        for index in 1..=64 {
            let mut rig = Rig::open(full.disk.clone(), full.options.clone(), full.wall_ms);
            let want = Want::Records { until: index };
            rig.store.find(Query { stream: KEPT, seek: from(index), want, max_bytes: 1, last_epoch: None });
            let read = rig.store.poll_job().unwrap();
            rig.store.release(REMOTE, 1..=64);
            shorten_a_little(&mut rig);
            let answered = rig.store.handle_done(read.run(&rig.disk, &mut Scratch::default())).unwrap();
            let answer = answered.map(|(_, answer)| answer).or_else(|| rig.settle());
            assert!(matches!(answer, Some(Answer::Records(_))), "{index}: {answer:?}");
        }
        assert_eq!(entries_of(&mut full, KEPT).len(), 64);
    }
}

/// Each local record is proven by the next, and the next checkpoint is of another generation.
fn full_of_local_and_remote_records() -> Rig {
    let mut rig = Rig::new(Options { segment_bytes: 4 << 20, cache_bytes: 0, ..Options::default() });
    let mut random = fastrand::Rng::with_seed(1);
    for index in 1..=64 {
        let mut local = header(LOCAL, index);
        local.stream_state.position.generation = Generation(1 + index / 64);
        let mut noisy = |header: Header| {
            let (mut chunks, data) = (ChunksBuilder::default(), (0..16_000).map(|_| random.u8(..)));
            chunks.add(Shard(0), header.stream_state.clock, None, data.collect());
            Record::build(header, b"", &mut chunks)
        };
        assert!(rig.store.stage(noisy(local)));
        rig.store.commit_next(LANE, index).unwrap();
        rig.store.add(noisy(header(REMOTE, index)));
        rig.settle();
    }
    rig.roll();
    rig.settle();
    rig.disk.set_capacity(rig.disk.used_bytes() + (160 << 10));
    rig.restart()
}

#[test]
fn a_segment_with_a_hole_needs_no_index() {
    let mut rig = full_of_local_and_remote_records();
    let entries = entries_of(&mut rig, LOCAL);
    rig.store.release(REMOTE, 1..=64);
    for _ in 0..2 {
        shorten_a_little(&mut rig);
        let disk = rig.disk.clone();
        disk.set_capacity(1 << 30);
        rig.files(".index").iter().for_each(|name| disk.remove(name).unwrap());
        let mut scanned = Rig::open(disk, rig.options.clone(), rig.wall_ms);
        assert_eq!(scanned.gaps(LOCAL), []);
        assert!(entries.len() == 64 && entries_of(&mut scanned, LOCAL) == entries);
    }
}

/// BUG-1183.
#[test]
fn a_segment_with_a_hole_needs_no_index_whenever_the_power_is_cut() {
    let mut full = full_of_local_and_remote_records();
    let entries = entries_of(&mut full, LOCAL);
    for operations in 0.. {
        let mut rig = Rig::open(full.disk.clone(), full.options.clone(), full.wall_ms);
        rig.store.release(REMOTE, 1..=64);
        let has_finished = work_until_power_cut(&mut rig, operations);
        rig.disk.set_capacity(1 << 30);
        rig.files(".index").iter().for_each(|name| rig.disk.remove(name).unwrap());
        assert!(entries_of(&mut rig.restart(), LOCAL) == entries, "after {operations} operations");
        if has_finished {
            assert!(entries.len() == 64 && operations > 30, "{operations}");
            break;
        }
    }
}

#[test]
#[ignore = "open bug: BUG-366"]
#[should_panic(expected = "little was freed")]
fn open_bug_a_full_disk_with_no_room_to_move_one_record_frees_what_is_released() {
    for free_bytes in (0..8).map(|blocks| blocks << 12) {
        let mut rig = full_of_local_and_remote_records();
        let used_bytes = rig.disk.used_bytes();
        rig.disk.set_capacity(used_bytes + free_bytes);
        rig.store.release(REMOTE, 1..=64);
        (0..90).for_each(|_| rig.pass(1000));
        assert!(rig.disk.used_bytes() + (700 << 10) < used_bytes, "little was freed, from {free_bytes} free");
    }
}
