//! Damage becomes a gap, and never a wrong answer.

use sennit_storage::*;
use sennit_wire::*;

use crate::rig::*;

#[test]
fn a_read_turns_just_the_damaged_record_into_a_gap_and_its_repair_lasts() {
    for want in [Want::Chunks(only(0)), Want::Chunks(Selection::All), Want::Records { until: 40 }] {
        let mut rig = Rig::new(small());
        rig.fill(LOCAL, 1..=41);
        rig.spoil_entry(11);
        assert_eq!(rig.ask(LOCAL, from(1), want, 1 << 20), Answer::Missing);
        assert_eq!((rig.gaps(LOCAL), rig.store.report().damage_found), (vec![(11, 11)], 1));
        rig.fill(LOCAL, 11..=11);
        let mut rig = rig.crash().crash();
        assert_eq!(rig.read(LOCAL, 1)[..40], records(LOCAL, 1..=40));
        for index in 1..40 {
            let page = rig.page(LOCAL, Seek { after: clock(LOCAL, index), ..from(0) }, only(0), 0);
            assert_eq!(stamps(&page), [clock(LOCAL, index + 1)]);
        }
    }
}

#[test]
fn an_old_run_that_shows_through_a_lost_write_is_not_served() {
    // The first is in a segment with an index, and the second in the open one.
    for index in [11, 40] {
        let mut rig = Rig::new(small());
        rig.fill(REMOTE, 1..=40);
        let chunk_of = |index| record(REMOTE, index).chunks().next().unwrap().bytes.to_vec();
        let (old, new) = (chunk_of(2), chunk_of(index));
        assert_eq!(old.len(), new.len());
        for name in rig.files(".log") {
            if let Some(offset) = rig.contents(&name).windows(new.len()).position(|bytes| bytes == new) {
                rig.disk.write_at(&name, offset as u64, &old).unwrap();
            }
        }
        assert_eq!(rig.ask(REMOTE, from(index), Want::Chunks(only(0)), 1), Answer::Missing);
        assert_eq!(rig.gaps(REMOTE), [(index, index)]);
    }
}

#[test]
fn the_scrubber_finds_damage_that_nobody_reads() {
    let mut rig = Rig::new(small());
    rig.fill(REMOTE, 1..=40);
    [7, 40].into_iter().for_each(|index| rig.spoil_entry(index));
    rig.pass(7 * 3_600_000);
    (0..20).for_each(|_| rig.pass(100));
    assert_eq!(rig.gaps(REMOTE), [(7, 7), (40, 40)]);
}

#[test]
fn the_scrubber_reaches_the_last_stream_though_the_node_always_restarts_first() {
    let mut rig = Rig::new(small());
    rig.fill(LOCAL, 1..=40);
    rig.fill(REMOTE, 41..=80);
    rig.spoil_entry(45);
    for _ in 0..100 {
        rig = rig.restart();
        rig.pass(100);
        if rig.gaps(REMOTE).iter().any(|(first, last)| (*first..=*last).contains(&45)) {
            return;
        }
    }
    panic!("the damage was never found");
}

#[test]
fn damage_anywhere_in_an_index_loses_nothing() {
    let mut whole = Rig::new(small());
    whole.fill(LOCAL, 1..=30);
    let name = &whole.files(".index")[1];
    for offset in 0..whole.contents(name).len() {
        let rig = Rig::open(whole.disk.clone(), small(), 0);
        rig.flip(name, offset);
        let mut rig = rig.restart();
        (0..20).for_each(|_| rig.pass(100));
        assert_eq!(rig.store.report().damage_found, 1);
        assert_eq!(rig.read(LOCAL, 1)[..29], records(LOCAL, 1..=29));
        assert_eq!(rig.contents(name).len(), whole.contents(name).len());
    }
}

#[test]
fn lost_indexes_are_rebuilt() {
    let mut rig = Rig::new(small());
    rig.fill(LOCAL, 1..=30);
    let names = rig.files(".index");
    names.iter().for_each(|name| rig.disk.remove(name).unwrap());
    let mut rig = rig.restart();
    assert_eq!(rig.read(LOCAL, 1)[..29], records(LOCAL, 1..=29));
    assert!(rig.files(".index").starts_with(&names));
}

#[test]
fn a_rebuilt_index_keeps_a_record_whose_commit_mark_is_damaged() {
    // Damage to the directory is found at start-up, and damage to a table by the scrubber.
    for is_in_directory in [true, false] {
        let mut rig = Rig::new(Options { cache_bytes: 0, ..Options::default() });
        rig.fill(LOCAL, 1..=5);
        rig.roll();
        rig.fill(LOCAL, 6..=7);
        let (log, index) = (&rig.files(".log")[0], &rig.files(".index")[0]);
        rig.flip(log, rig.contents(log).iter().rposition(|byte| *byte != 0).unwrap());
        rig.flip(index, if is_in_directory { 10 } else { rig.contents(index).len() - 1 });
        let mut rig = rig.restart();
        (0..20).for_each(|_| rig.pass(100));
        assert_eq!((rig.store.report().damage_found, rig.gaps(LOCAL)), (1, vec![]));
        assert_eq!(rig.restart().read(LOCAL, 1)[..6], records(LOCAL, 1..=6));
    }
}

#[test]
fn a_rebuilt_index_keeps_the_record_before_a_damaged_one() {
    let mut rig = Rig::new(Options::default());
    rig.fill(LOCAL, 1..=9);
    rig.roll();
    rig.settle();
    rig.spoil_entry(4);
    rig.disk.remove(&rig.files(".index")[0]).unwrap();
    assert_eq!(rig.restart().gaps(LOCAL), [(4, 4)]);
}

#[test]
fn a_rebuilt_index_leaves_out_a_record_that_a_damaged_one_superseded() {
    let mut rig = Rig::new(Options::default());
    rig.fill(LOCAL, 1..=4);
    rig.store.stage(record(LOCAL, 5));
    let mut successor = header(LOCAL, 5);
    successor.stream_state.position.generation = Generation(2);
    let position = successor.stream_state.position;
    rig.store.stage(build(successor, &[0], 500));
    rig.store.commit_next(LANE, 5).unwrap();
    rig.roll();
    rig.settle();
    rig.spoil(&payload(position, 0, 20));
    rig.disk.remove(&rig.files(".index")[0]).unwrap();
    assert_eq!(rig.restart().gaps(LOCAL), [(5, 5)]);
}

#[test]
fn records_beyond_damage_are_not_in_the_tail_but_count_after_an_install() {
    let mut rig = Rig::new(Options::default());
    rig.fill(LOCAL, 1..=20);
    rig.spoil_entry(8);
    let mut rig = rig.restart();
    assert_eq!((rig.store.last(LANE).index, rig.recovered.lanes[&LANE].commit_seen), (7, 19));
    assert_eq!(rig.read(LOCAL, 1), records(LOCAL, 1..=6));
    rig.store.install(LANE, *record(LOCAL, 19).stream_state(), "nineteen".into());
    assert_eq!(rig.gaps(LOCAL), [(7, 8)]);
    assert_eq!(
        rig.page(LOCAL, from(20), Selection::All, 1).open_reservations,
        header(LOCAL, 19).open_reservations
    );
}

#[test]
fn a_damaged_checkpoint_falls_back_on_the_segment_before() {
    let mut rig = Rig::new(Options::default());
    rig.fill(LOCAL, 1..=5);
    rig.store.checkpoint(vec![(LANE, "the state".into())]);
    rig.fill(LOCAL, 6..=9);
    rig.spoil(b"the state");
    assert_eq!(rig.restart().recovered.lanes[&LANE].records, records(LOCAL, 1..=8));
}

#[test]
fn with_its_only_snapshot_damaged_a_lane_starts_from_nothing() {
    let mut rig = Rig::new(Options::default());
    rig.store.install(LANE, *record(LOCAL, 5).stream_state(), "the state".into());
    rig.fill(LOCAL, 6..=9);
    rig.spoil(b"the state");
    let mut rig = rig.restart();
    let lane = &rig.recovered.lanes[&LANE];
    assert_eq!((lane.records.len(), lane.commit_seen, rig.store.last(LANE).index), (0, 8, 0));
    assert_eq!((rig.gaps(LOCAL), rig.read(LOCAL, 6)), (vec![], vec![]));
    rig.store.install(LANE, *record(LOCAL, 8).stream_state(), "eight".into());
    assert_eq!(rig.read(LOCAL, 6), records(LOCAL, 6..=8));
}

#[test]
fn a_segment_inside_a_payload_cannot_pass_for_items() {
    let mut other = Rig::open(MemoryDisk::new(), Options::default(), 99);
    other.fill(REMOTE, 1..=5);
    let image = other.contents(&other.files(".log")[0]);
    for padding in 3900..4096 {
        let mut rig = Rig::new(Options::default());
        let mut chunks = ChunksBuilder::default();
        chunks.add(Shard(0), clock(LOCAL, 1), None, [&vec![1; padding][..], &image].concat().into());
        rig.store.stage(Record::build(header(LOCAL, 1), b"", &mut chunks));
        rig.settle();
        rig.flip(&rig.files(".log")[0], 4096);
        assert_eq!(rig.restart().tip(REMOTE), 0);
    }
}
