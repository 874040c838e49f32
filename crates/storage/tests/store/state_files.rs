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

/// Two files of states of the same size, as of records 6 and 7, and then record 8.
fn rig_with_two_files() -> (Rig, Vec<String>) {
    let mut rig = rig();
    for index in 6..=8 {
        checkpoint(&mut rig);
        rig.fill(LOCAL, index..=index);
    }
    let files = rig.files(".states");
    (rig, files)
}

/// BUG-2141. A misdirected write does this, or a filesystem that shows a deleted file's blocks after a power cut.
#[test]
fn a_part_from_another_file_or_place_is_not_taken_for_the_state() {
    let part_bytes = (1 << 20) + 8;
    for (source, offset) in [(0, 0), (1, part_bytes)] {
        let (rig, files) = rig_with_two_files();
        let mut part = vec![0; part_bytes as usize];
        rig.disk.read_at(&files[source], offset, &mut part).unwrap();
        rig.disk.write_at(&files[1], 0, &part).unwrap();
        rig.disk.sync(&files[1]).unwrap();
        assert!(recovered(&rig.disk) == (Some(large_state(6)), vec![7, 8]));
    }
}

#[test]
fn without_any_file_a_lane_has_its_whole_history_or_knows_that_it_lacks_some() {
    let (mut rig, files) = rig_with_two_files();
    rig.trim(LOCAL, 6);
    files.iter().for_each(|name| rig.disk.remove(name).unwrap());
    let (store, recovered) = Store::open(&rig.disk, IDENTITY, small(), 0, 0).unwrap();
    let lane = &recovered.lanes[&LANE];
    assert_eq!((&lane.state, lane.records.len() as Index), (&None, store.tip(LOCAL).position.index));
    assert!(lane.commit_seen >= 7);
    assert!(lane.orphans.iter().chain(&lane.records).chain(store.tail(LANE)).any(|it| it.index() == 8));
}

/// BUG-2141. The next checkpoint needs that room, and no append is durable until it is written.
#[test]
fn a_file_that_found_the_disk_full_gives_its_room_back() {
    let mut rig = rig();
    checkpoint(&mut rig);
    let Capacity { total_bytes, free_bytes, .. } = rig.disk.capacity().unwrap();
    rig.disk.set_capacity(total_bytes - free_bytes + (4 << 20));
    while step(&mut rig) {}
    assert!(rig.store.wants_checkpoint());
    assert_eq!(rig.files(".states"), [""; 0]);
}

/// BUG-2141. A power cut can leave a file unfinished, which says nothing about the disk.
#[test]
fn a_damaged_file_is_counted_as_damage_and_an_unfinished_one_is_not() {
    let (mut rig, files) = rig_with_two_files();
    let damage = |disk: MemoryDisk| {
        disk.power_loss(1);
        Store::open(&disk, IDENTITY, small(), 0, 0).unwrap().0.report().damage_found
    };
    rig.flip(&files[1], 1000);
    assert_eq!(damage(rig.disk.clone()), 1);
    rig.flip(&files[1], 1000);
    checkpoint(&mut rig);
    while step(&mut rig) {
        assert_eq!(damage(rig.disk.clone()), 0);
    }
}

/// W4. Retention would delete that segment at once, since all of its records are trimmed.
#[test]
fn the_segment_before_outlives_an_unfinished_file() {
    let (mut rig, _) = rig_with_two_files();
    checkpoint(&mut rig);
    rig.fill(LOCAL, 9..=9);
    checkpoint(&mut rig);
    let mut trim = Trim::default();
    trim.through = *rig.store.tip(LOCAL);
    rig.store.apply_trim(LOCAL, &trim);
    while step(&mut rig) {
        let found = recovered(&rig.disk);
        assert!(found == (Some(large_state(8)), vec![9]) || found == (Some(large_state(9)), vec![]));
    }
    assert_eq!(rig.files(".log").len(), 1);
}
