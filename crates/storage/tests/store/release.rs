//! A store lets go of any range of a stream, and keeps what is on either side of it.

use sennit_storage::*;
use sennit_wire::*;

use crate::rig::*;

#[test]
fn a_released_range_frees_its_space_and_stays_gone() {
    for stream in [LOCAL, REMOTE] {
        let mut rig = Rig::new(Options { cache_bytes: 1 << 20, ..small() });
        rig.fill(stream, 1..=300);
        let before = rig.disk.used_bytes();
        rig.store.release(stream, 50..=249);
        rig.pass(100);
        assert!(rig.disk.used_bytes() < before / 2);
        for _ in 0..3 {
            assert_eq!((rig.held(stream), rig.gaps(stream)), (vec![(1, 49), (250, 300)], vec![(50, 249)]));
            assert_eq!(rig.read(stream, 1), records(stream, 1..=49));
            assert_eq!(rig.ask(stream, from(50), Want::Chunks(only(0)), 1), Answer::Missing);
            assert_eq!(rig.read(stream, 250), records(stream, 250..=300));
            rig = rig.crash();
        }
    }
}

#[test]
fn released_records_can_be_added_again() {
    let mut rig = Rig::new(small());
    rig.fill(REMOTE, 1..=30);
    rig.store.release(REMOTE, 0..=Index::MAX);
    rig.fill(REMOTE, 10..=12);
    let mut rig = rig.crash().crash();
    assert_eq!((rig.held(REMOTE), rig.tip(REMOTE)), (vec![(10, 12)], 30));
    assert_eq!(rig.read(REMOTE, 10), records(REMOTE, 10..=12));
}

#[test]
fn releasing_what_is_not_here_writes_nothing() {
    let mut rig = Rig::new(small());
    rig.fill(REMOTE, 10..=20);
    rig.store.release(REMOTE, 12..=14);
    let written = rig.store.written();
    [1..=9, 12..=14, 21..=30].into_iter().for_each(|range| rig.store.release(REMOTE, range));
    assert_eq!(rig.store.written(), written);
}
