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
#[ignore = "open bug: BUG-366"]
fn open_bug_a_small_disk_that_is_full_of_large_segments_frees_what_is_released() {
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
