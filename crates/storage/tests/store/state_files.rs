//! BUG-361: large states are written beside the log, and no record waits for them.

use bytes::Bytes;
use sennit_storage::*;
use sennit_wire::{Index, STORE_FORMAT};

use crate::rig::*;

fn large_state(tip: Index) -> Bytes {
    (0..(5 << 20) + 7).map(|place: u64| (place % 251 + tip) as u8).collect()
}

fn rig() -> Rig {
    let mut rig = Rig::new(Options { segment_bytes: 64 << 20, ..small() });
    if rig.store.version() < STORE_FORMAT {
        rig.store.raise_version(STORE_FORMAT);
    }
    rig.fill(LOCAL, 1..=5);
    rig
}

fn checkpoint(rig: &mut Rig) {
    rig.store.checkpoint(vec![(LANE, large_state(rig.tip(LOCAL)))]);
}

/// Runs one job, if there is any.
fn step(rig: &mut Rig) -> bool {
    let Some(job) = rig.store.poll_job() else { return false };
    rig.store.handle_done(job.run(&rig.disk, &mut Scratch::default())).unwrap();
    true
}

/// The state that a power cut would leave, and the records after it, committed or not.
fn recovered(disk: &MemoryDisk) -> (Option<Bytes>, Vec<Index>) {
    let disk = disk.clone();
    disk.power_loss(1);
    let (store, mut recovered) = Store::open(&disk, IDENTITY, small(), 0, 0).unwrap();
    let lane = recovered.lanes.remove(&LANE).unwrap();
    (lane.state, lane.records.iter().chain(store.tail(LANE)).map(|it| it.index()).collect())
}

#[test]
fn a_record_is_durable_before_the_states_are_and_survives_a_power_cut_at_every_step() {
    let mut rig = rig();
    let (old_state, written) = (recovered(&rig.disk).0, rig.store.report().written_bytes);
    checkpoint(&mut rig);
    assert!(rig.store.stage(record(LOCAL, 6)));
    assert!(rig.store.unsynced_bytes() < 16 << 10);
    while rig.store.durable() < rig.store.written() {
        assert!(step(&mut rig));
    }
    assert!(rig.store.report().written_bytes - written < 64 << 10);

    let (before, after) = ((old_state, Vec::from_iter(1..=6)), (Some(large_state(5)), vec![6]));
    assert!(recovered(&rig.disk) == before);
    while step(&mut rig) {
        assert!([&before, &after].contains(&&recovered(&rig.disk)));
    }
    assert!(recovered(&rig.disk) == after);
}

#[test]
fn two_files_are_kept_and_the_older_stands_in_for_a_damaged_one() {
    let mut rig = rig();
    for index in 6..=9 {
        checkpoint(&mut rig);
        rig.fill(LOCAL, index..=index);
    }
    let files = rig.files(".states");
    assert_eq!(files.len(), 2);
    assert!(rig.store.used_bytes() > 10 << 20);
    rig.flip(&files[1], 1000);
    assert!(recovered(&rig.disk) == (Some(large_state(7)), vec![8, 9]));

    let mut rig = rig.restart();
    rig.roll();
    rig.pass(1000);
    assert_eq!(rig.files(".states"), [""; 0]);
}

#[test]
fn states_that_find_the_disk_full_go_in_the_next_checkpoint() {
    let mut rig = rig();
    checkpoint(&mut rig);
    let Capacity { total_bytes, free_bytes, .. } = rig.disk.capacity().unwrap();
    rig.disk.set_capacity(total_bytes - free_bytes + (2 << 20));
    while step(&mut rig) {}
    assert!(rig.store.wants_checkpoint());
    rig.disk.set_capacity(total_bytes);
    checkpoint(&mut rig);
    rig.pass(1000);
    assert!(recovered(&rig.disk) == (Some(large_state(5)), vec![]));
}
