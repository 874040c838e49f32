//! A purge leaves no erased entry's bytes in any file, and lets none back in.

use sennit_storage::*;
use sennit_wire::*;

use crate::rig::*;

/// Shard 2, through this record of both streams.
fn purge(index: Index) -> Purge {
    let mut place = PerOrigin::default();
    [LOCAL, REMOTE].into_iter().for_each(|stream| place[stream.origin] = clock(stream, index));
    Purge {
        version: index,
        regions: 1,
        erasure: Erasure { shards: [(Shard(2), place)].into(), ..Erasure::default() },
    }
}

fn finish(rig: &mut Rig<MemoryDisk>) {
    (0..20).for_each(|_| rig.pass(100));
    assert!(rig.store.is_purged());
}

/// The records whose entry on shard 2 is a blank, and those in which it has its bytes.
fn blank_and_whole(rig: &mut Rig<MemoryDisk>, stream: Stream) -> [Vec<Index>; 2] {
    let records = rig.read(stream, 1);
    let entries =
        records.iter().flat_map(Record::chunks).filter(|it| it.shard == Shard(2)).flat_map(|it| it.entries());
    let entries = Vec::from_iter(entries.flatten().map(|it| (it.stamp.epoch().0, it.is_tombstone)));
    [true, false].map(|is_blank| entries.iter().filter(|it| it.1 == is_blank).map(|it| it.0).collect())
}

#[test]
fn every_older_file_is_replaced_and_a_restart_begins_nothing_again() {
    let mut rig = Rig::new(compacting());
    rig.fill(LOCAL, 1..=55);
    let files = |rig: &Rig<MemoryDisk>| [rig.files(".log"), rig.files(".pack")].concat();
    let before = files(&rig);
    rig.store.begin_purge(purge(30));
    assert!(!rig.store.is_purged());
    finish(&mut rig);
    assert!(files(&rig).iter().all(|name| !before.contains(name)));
    let (packs, mut rig) = (rig.files(".pack"), rig.crash());
    finish(&mut rig);
    assert_eq!(rig.files(".pack"), packs);
    assert_eq!(blank_and_whole(&mut rig, LOCAL), [vec![10, 20, 30], vec![40, 50]]);
}

#[test]
fn a_copy_from_a_node_that_has_yet_to_purge_is_stored_without_the_bytes() {
    let mut rig = Rig::new(compacting());
    rig.store.begin_purge(purge(30));
    finish(&mut rig);
    let mut rig = rig.crash();
    rig.fill(REMOTE, 25..=45);
    rig.fill(REMOTE, 1..=24);
    assert_eq!(blank_and_whole(&mut rig, REMOTE), [vec![10, 20, 30], vec![40]]);
}

#[test]
fn a_tail_with_erased_bytes_holds_up_the_purge_or_begins_it_again() {
    let mut rig = Rig::new(compacting());
    rig.fill(LOCAL, 1..=9);
    rig.store.begin_purge(purge(30));
    finish(&mut rig);
    assert!(rig.store.stage(record(LOCAL, 10)));
    (0..20).for_each(|_| rig.pass(100));
    assert!(!rig.store.is_purged());
    rig.store.commit_next(LOCAL.lane, 10).unwrap();
    finish(&mut rig);
    assert_eq!(blank_and_whole(&mut rig, LOCAL), [vec![10], vec![]]);
}
