//! Tails, commits, and what a restart finds of them.

use sennit_storage::*;
use sennit_wire::*;

use crate::rig::*;

fn rival(index: Index, previous: u64) -> Record {
    let mut header = Header { previous: Generation(previous), committed: 0, ..header(LOCAL, index) };
    header.stream_state.position.generation = Generation(2);
    build(header, &[0], 100)
}

fn unproving(index: Index) -> Record {
    build(Header { committed: 0, ..header(LOCAL, index) }, &[0], 100)
}

#[test]
fn a_record_is_staged_only_if_it_chains() {
    let mut rig = Rig::new(small());
    rig.fill(LOCAL, 1..=2);
    for misfit in [record(LOCAL, 2), record(LOCAL, 4), rival(3, 2), record(REMOTE, 1)] {
        assert!(!rig.store.stage(misfit));
    }
    assert!(rig.store.stage(record(LOCAL, 3)));
    let written = rig.store.written();
    assert!(rig.store.stage(record(LOCAL, 3)));
    assert_eq!(rig.store.written(), written);
}

#[test]
fn a_new_generation_supersedes_the_rest_of_the_tail_for_good() {
    let mut rig = Rig::new(small());
    (1..=4).for_each(|index| assert!(rig.store.stage(unproving(index))));
    assert!(rig.store.stage(rival(2, 1)));
    rig.settle();
    let rig = rig.crash().crash();
    assert_eq!(rig.store.tail(LANE).cloned().collect::<Vec<_>>(), [unproving(1), rival(2, 1)]);
    assert_eq!(rig.tip(LOCAL), 0);
}

#[test]
fn a_restart_gives_a_state_and_the_records_after_it() {
    let mut rig = Rig::new(small());
    rig.fill(LOCAL, 1..=30);
    rig.store.set_hard_state("the map".into());
    rig.fill(LOCAL, 31..=45);
    let mut rig = rig.crash();
    let lane = rig.recovered.lanes[&LANE].clone();
    let state = Position::from_bytes(lane.state.unwrap()).unwrap();
    assert!(state.index > 30);
    assert_eq!(lane.records, records(LOCAL, state.index + 1..=44));
    assert_eq!((lane.commit_seen, rig.tip(LOCAL), rig.store.last(LANE).index), (44, 44, 45));
    assert_eq!(rig.recovered.hard_state, Some("the map".into()));
    assert_eq!(rig.read(LOCAL, 1), records(LOCAL, 1..=44));
}

#[test]
fn an_idle_store_proves_its_last_commit_and_then_writes_nothing() {
    let mut rig = Rig::new(small());
    rig.fill(LOCAL, 1..=3);
    (0..3).for_each(|_| rig.pass(100));
    let written = rig.store.report().written_bytes;
    (0..100).for_each(|_| rig.pass(100_000));
    assert_eq!(rig.store.report().written_bytes, written);
    assert_eq!(rig.crash().tip(LOCAL), 3);
}

#[test]
fn everything_that_arrives_during_a_write_shares_the_next_sync() {
    let mut rig = Rig::new(Options::default());
    let syncs = rig.store.report().syncs;
    rig.store.add(record(REMOTE, 1));
    let (first, lsn) = (rig.store.poll_job().unwrap(), rig.store.written());
    records(REMOTE, 2..=50).into_iter().for_each(|record| rig.store.add(record));
    assert!(rig.store.poll_job().is_none() && rig.store.is_writing() && rig.store.durable() < lsn);
    rig.store.handle_done(first.run(&rig.disk, &mut Scratch::default())).unwrap();
    assert_eq!(rig.store.durable(), lsn);
    rig.settle();
    assert_eq!((rig.store.report().syncs, rig.store.unsynced_bytes()), (syncs + 2, 0));
}

#[test]
fn a_large_batch_is_written_beside_another_but_is_not_durable_before_it() {
    let mut rig = Rig::new(Options { segment_bytes: 1 << 20, ..Options::default() });
    let durable = rig.store.durable();
    let mut cut = |indexes| {
        records(REMOTE, indexes).into_iter().for_each(|record| rig.store.add(record));
        rig.store.poll_job()
    };
    let (first, second) = (cut(1..=200).unwrap(), cut(201..=400).unwrap());
    let lsn = rig.store.written();
    rig.store.handle_done(second.run(&rig.disk, &mut Scratch::default())).unwrap();
    assert_eq!(rig.store.durable(), durable);
    rig.store.handle_done(first.run(&rig.disk, &mut Scratch::default())).unwrap();
    assert_eq!(rig.store.durable(), lsn);
}

#[test]
fn a_batch_that_fits_is_not_durable_before_an_earlier_one_that_did_not() {
    for is_retried in [true, false] {
        let mut rig = Rig::new(Options { segment_bytes: 1 << 20, ..Options::default() });
        let durable = rig.store.durable();
        let mut cut = |indexes| {
            records(REMOTE, indexes).into_iter().for_each(|record| rig.store.add(record));
            rig.store.poll_job().unwrap()
        };
        for (job, capacity) in [(cut(1..=200), 0), (cut(201..=400), 1 << 30)] {
            rig.disk.set_capacity(capacity);
            rig.store.handle_done(job.run(&rig.disk, &mut Scratch::default())).unwrap();
        }
        assert_eq!((rig.store.durable(), rig.store.space()), (durable, Space::Exhausted));
        if is_retried {
            rig.pass(100);
            assert_eq!(rig.store.durable(), rig.store.written());
        }
        let (mut rig, first) = (rig.crash(), if is_retried { 1 } else { 201 });
        assert_eq!(rig.gaps(REMOTE).len(), usize::from(!is_retried));
        assert_eq!(rig.read(REMOTE, first), records(REMOTE, first..=400));
    }
}

#[test]
fn an_install_leaves_a_gap_that_fills_from_any_point() {
    let mut rig = Rig::new(small());
    rig.fill(LOCAL, 1..=3);
    rig.store.stage(record(LOCAL, 4));
    rig.store.install(LANE, *record(LOCAL, 40).stream_state(), "forty".into());
    assert_eq!((rig.store.tail(LANE).count(), rig.store.open_reservations_at_tip(LOCAL)), (0, None));
    rig.settle();
    let mut rig = rig.crash();
    assert_eq!(rig.recovered.lanes[&LANE].state, Some("forty".into()));
    assert_eq!(rig.ask(LOCAL, from(41), Want::Chunks(Selection::All), 1), Answer::Missing);
    rig.fill(LOCAL, 41..=45);
    rig.fill(LOCAL, 20..=40);
    assert_eq!(rig.gaps(LOCAL), [(4, 19)]);
    rig.fill(LOCAL, 1..=25);
    assert_eq!(rig.crash().read(LOCAL, 1), records(LOCAL, 1..=45));
}

#[test]
fn a_failed_sync_is_a_failure_and_makes_nothing_durable() {
    let mut rig = Rig::new(small());
    rig.store.stage(record(LOCAL, 1));
    rig.disk.fail_next_sync();
    let done = rig.store.poll_job().unwrap().run(&rig.disk, &mut Scratch::default());
    assert!(rig.store.handle_done(done).is_err());
    assert!(rig.store.durable() < rig.store.written());
}

#[test]
fn what_a_restart_relied_on_survives_a_later_power_cut() {
    for seed in 0..20 {
        let mut rig = Rig::new(small());
        rig.store.stage(record(LOCAL, 1));
        rig.disk.fail_after(1);
        drop(rig.store.poll_job().unwrap().run(&rig.disk, &mut Scratch::default()));
        rig.disk.revive();
        let (store, _) = Store::open(&rig.disk, IDENTITY, small(), 0, 0).unwrap();
        assert_eq!(store.last(LANE).index, 1);
        rig.disk.power_loss(seed);
        assert_eq!(rig.restart().store.last(LANE).index, 1);
    }
}

#[test]
fn a_crash_loop_does_not_pile_up_segments() {
    let mut rig = Rig::new(small());
    rig.fill(REMOTE, 1..=3);
    for _ in 0..30 {
        rig = rig.crash();
    }
    assert!(rig.files(".log").len() <= 3, "{:?}", rig.files(""));
    assert_eq!(rig.read(REMOTE, 1), records(REMOTE, 1..=3));
}

#[test]
fn a_torn_install_does_not_drop_durable_records() {
    for seed in 0..300 {
        let mut rig = Rig::new(Options::default());
        rig.store.stage(unproving(1));
        rig.settle();
        rig.store.stage(build(Header { committed: 0, ..header(LOCAL, 2) }, &[0], 2000));
        while rig.store.commit_next(LANE, 2).is_some() {}
        rig.store.install(LANE, *record(LOCAL, 9).stream_state(), "nine".into());
        rig.disk.fail_after(1);
        drop(rig.store.poll_job().unwrap().run(&rig.disk, &mut Scratch::default()));
        rig.disk.power_loss(seed);
        let mut rig = rig.restart();
        let first = rig.read(LOCAL, 1).first().or(rig.store.tail(LANE).next()).cloned();
        assert_eq!(first, Some(unproving(1)));
    }
}
