//! A store drops what it is told to and nothing else, frees the space, and never lets a reader skip an
//! entry unawares.

use std::time::Duration;

use sennit_storage::*;
use sennit_wire::*;

use crate::rig::*;

fn by_size() -> Options {
    Options { retain_bytes: Some(256 << 10), ..compacting() }
}

fn by_age() -> Options {
    Options { retain_age: Some(Duration::from_secs(8)), ..compacting() }
}

fn is_trimmed(rig: &mut Rig, stream: Stream, shard: u32, after: Index) -> bool {
    let seek = Seek { after: clock(stream, after), ..from(0) };
    rig.ask(stream, seek, Want::Chunks(only(shard)), 1) == Answer::Trimmed
}

#[test]
fn a_store_never_trims_by_itself() {
    let mut rig = Rig::new(Options { retain_bytes: Some(64 << 10), ..by_age() });
    rig.fill(LOCAL, 1..=300);
    (0..10).for_each(|_| rig.pass(10_000));
    assert!(rig.trim_scan(LOCAL, through(200)).is_some());
    let kept = rig.crash().read(LOCAL, 1);
    assert_eq!(kept.iter().flat_map(Record::chunks).flat_map(|chunk| chunk.entries()).count(), 330);
}

#[test]
fn a_bookmark_is_refused_exactly_when_its_shard_lost_a_later_entry() {
    let mut rig = Rig::new(small());
    rig.fill(LOCAL, 1..=300);
    rig.trim(LOCAL, 260);
    assert!(rig.disk.used_bytes() < 320 << 10);
    let mut rig = rig.crash();
    let trim = rig.store.trim(LOCAL).through;
    let lost = trim.position.index / 10 * 10;
    assert!(is_trimmed(&mut rig, LOCAL, 2, lost - 1) && !is_trimmed(&mut rig, LOCAL, 2, lost));
    assert_eq!(rig.page(LOCAL, from(0), only(4), 1).trimmed_deps, Some(trim.deps));
    assert_eq!(rig.ask(LOCAL, from(trim.position.index), Want::Records { until: 300 }, 1), Answer::Trimmed);
    assert_eq!(rig.gaps(LOCAL), []);
}

#[test]
fn a_segment_that_a_burst_stretched_gives_its_space_back() {
    let mut rig = Rig::new(by_size());
    rig.store.add(build(header(REMOTE, 1), &[0], 200 << 10));
    rig.settle();
    for index in 2..=600 {
        rig.fill(REMOTE, index..=index);
        rig.trim(REMOTE, index.saturating_sub(40));
        // What is retained, the three segments that a trim may leave in part, and half of one for the small files.
        assert!(index < 300 || rig.disk.used_bytes() < (256 + 3 * 32 + 16) << 10);
        assert!(index < 300 || rig.disk.list().unwrap().iter().all(|(_, bytes)| *bytes <= 40 << 10));
    }
}

#[test]
fn a_survey_stops_at_its_limit() {
    let mut rig = Rig::new(small());
    rig.fill(LOCAL, 1..=300);
    let trim = rig.trim_scan(LOCAL, through(50)).unwrap();
    assert!((40..=50).contains(&trim.index()));
}

#[test]
fn padding_is_compacted_out_of_a_store_that_is_over_its_size() {
    let mut rig = Rig::new(by_size());
    // At a block each, these would take six times the size.
    rig.fill(LOCAL, 1..=400);
    assert!(rig.disk.used_bytes() < 450 << 10, "{}", rig.disk.used_bytes());
    assert_eq!((rig.store.trim(LOCAL).index(), rig.gaps(LOCAL)), (0, vec![]));
}

#[test]
fn an_idle_store_frees_its_last_entries_and_then_writes_nothing() {
    let mut rig = Rig::new(by_age());
    rig.fill(LOCAL, 1..=3);
    rig.trim(LOCAL, 3);
    (0..25).for_each(|_| rig.pass(100));
    assert!(is_trimmed(&mut rig, LOCAL, 0, 2));
    assert_eq!(rig.files(".log").len(), 1);
    let files = rig.disk.list().unwrap();
    (0..100).for_each(|_| rig.pass(10_000));
    assert_eq!(rig.disk.list().unwrap(), files);
    let page = rig.crash().page(LOCAL, from(0), only(6), 1);
    assert_eq!((page.at_end, page.open_reservations), (true, header(LOCAL, 3).open_reservations));
}

#[test]
fn a_survey_crosses_a_gap_only_if_told_to_and_then_assumes_that_every_shard_lost_entries() {
    let mut rig = Rig::new(small());
    rig.fill(REMOTE, 50..=200);
    assert_eq!(rig.trim_scan(REMOTE, through(100)), None);
    let trim = rig.trim_scan(REMOTE, TrimLimit { gaps_through: u64::MAX, ..through(100) }).unwrap();
    assert!(trim.dropped_above(&only(4), clock(REMOTE, 20)));
}

#[test]
fn a_trim_takes_older_records_from_newer_segments_and_leaves_newer_ones_in_older() {
    let mut rig = Rig::new(small());
    rig.fill(REMOTE, 11..=19);
    rig.fill(REMOTE, 1..=10);
    rig.fill(LOCAL, 1..=100);
    rig.trim(REMOTE, 10);
    assert!(is_trimmed(&mut rig, REMOTE, 2, 9) && !is_trimmed(&mut rig, REMOTE, 2, 10));
    assert_eq!(rig.read(REMOTE, 11), records(REMOTE, 11..=19));
}

#[test]
fn a_lanes_trim_closes_gaps_and_raises_only_a_remote_tip() {
    let mut peer = Rig::new(small());
    let mut rig = Rig::new(small());
    for stream in [LOCAL, REMOTE] {
        peer.fill(stream, 1..=10);
        peer.trim(stream, 10);
        rig.store.apply_trim(stream, &Trim::from_bytes(peer.store.trim(stream).to_bytes()).unwrap());
    }
    assert_eq!((rig.tip(LOCAL), rig.tip(REMOTE)), (0, 10));
    rig.store.install(LANE, *peer.store.tip(LOCAL), "ten".into());
    rig.store.apply_trim(LOCAL, peer.store.trim(LOCAL));
    rig.settle();
    let mut rig = rig.crash();
    for stream in [LOCAL, REMOTE] {
        assert_eq!(
            (rig.gaps(stream), rig.store.open_reservations_at_tip(stream)),
            (vec![], peer.store.open_reservations_at_tip(stream))
        );
        assert!(is_trimmed(&mut rig, stream, 2, 9) && !is_trimmed(&mut rig, stream, 4, 1));
    }
}

#[test]
fn a_lowered_trim_leaves_a_gap_that_can_be_filled() {
    let mut rig = Rig::new(small());
    rig.fill(REMOTE, 1..=10);
    rig.trim(REMOTE, 10);
    rig.store.lower_trim(REMOTE, &Trim::default());
    assert_eq!(rig.ask(REMOTE, from(1), Want::Chunks(only(0)), 1), Answer::Missing);
    rig.fill(REMOTE, 1..=10);
    assert_eq!(rig.read(REMOTE, 1), records(REMOTE, 1..=10));
}

#[test]
fn a_read_that_races_with_a_deletion_is_not_damage() {
    let mut rig = Rig::new(small());
    rig.fill(LOCAL, 1..=20);
    rig.store.find(Query {
        stream: LOCAL,
        seek: from(1),
        want: Want::Chunks(only(0)),
        max_bytes: 1,
        last_epoch: None,
    });
    let read = rig.store.poll_job().unwrap();
    rig.trim(LOCAL, 20);
    let answered = rig.store.handle_done(read.run(&rig.disk, &mut Scratch::default())).unwrap();
    assert_eq!((answered.unwrap().1, rig.store.report().damage_found), (Answer::Trimmed, 0));
}

#[test]
fn a_trim_drops_records_that_damage_left_beyond_the_tip() {
    let (mut whole, mut rig) = (Rig::new(small()), Rig::new(Options::default()));
    whole.fill(LOCAL, 1..=300);
    rig.fill(LOCAL, 1..=20);
    rig.spoil_entry(8);
    let mut rig = rig.restart();
    rig.store.apply_trim(LOCAL, &whole.trim_scan(LOCAL, through(200)).unwrap());
    assert_eq!((rig.store.first_held(LOCAL), rig.store.held_bytes(LOCAL)), (None, 0));
}

/// Checks that no sample counts more than `records` have from its own on, and returns the largest.
fn largest_sample(rig: &Rig, records: &[Record]) -> u64 {
    let samples = rig.store.sample_sizes(REMOTE, Stamp::MAX, &[]);
    for sample in &samples {
        let later = records.iter().filter(|record| record.stream_state().clock >= sample.clock);
        let bytes = later.map(|record| record.bytes().len() as u64).sum();
        assert!(sample.bytes.largest() <= bytes, "{sample:?} counts more than {bytes}");
    }
    samples.iter().map(|sample| sample.bytes.largest()).max().unwrap()
}

#[test]
fn what_is_left_of_an_extent_or_a_bundle_never_counts_for_more_than_its_size() {
    let length = |index| if (21..=30).contains(&index) { 4000 } else { 10 };
    let records: Vec<_> = (1..=60).map(|index| build(header(REMOTE, index), &[0], length(index))).collect();
    for is_bundle in [false, true] {
        let mut rig = Rig::new(Options { segment_bytes: 1 << 20, ..compacting() });
        rig.store.add(records[0].clone());
        rig.roll();
        let rest = if is_bundle { vec![Record::join(&records[1..])] } else { records[1..].to_vec() };
        rest.into_iter().for_each(|record| rig.store.add(record));
        rig.store.repack(Record::join(&records[20..30]));
        rig.settle();
        assert!(largest_sample(&rig, &records) > 40_000);
        (0..60).for_each(|_| rig.pass(1000));
        assert!(!rig.files(".pack").is_empty());
        largest_sample(&rig, &records);
    }
}

#[test]
fn a_trim_of_many_shards_writes_only_what_changed_and_survives_a_restart() {
    let mut rig = Rig::new(Options { segment_bytes: 1 << 20, ..small() });
    rig.store.add(build(header(REMOTE, 1), &Vec::from_iter(0..5000), 1));
    rig.roll();
    for index in 2..=4 {
        rig.fill(REMOTE, index..=index);
        rig.roll();
    }
    rig.settle();
    let trims = [1, 2, 3].map(|index| rig.trim_scan(REMOTE, through(index)).unwrap());
    let given_bytes = trims.each_ref().map(|trim| {
        let before = rig.store.given_bytes();
        rig.store.apply_trim(REMOTE, trim);
        rig.store.given_bytes() - before
    });
    assert!(given_bytes[1..].iter().all(|bytes| bytes * 20 < given_bytes[0]), "{given_bytes:?}");
    // Only the log is written, and no file of trims.
    let write = rig.store.poll_job().unwrap();
    rig.store.handle_done(write.run(&rig.disk, &mut Default::default())).unwrap();
    assert!(rig.files(".trims").is_empty());
    assert!(*rig.restart().store.trim(REMOTE) == trims[2]);
}

/// The log has none of these trims, as if it had been stuck.
#[test]
fn files_of_trims_that_have_only_changes_survive_a_restart() {
    let mut rig = Rig::new(Options { segment_bytes: 1 << 20, ..small() });
    // The fourth record changes most shards, so its trim is written whole again.
    for (index, shards) in [(1, 0..5000), (2, 0..10), (3, 4990..5010), (4, 0..4000), (5, 0..10), (6, 0..1)] {
        rig.store.add(build(header(REMOTE, index), &Vec::from_iter(shards), 1));
        rig.roll();
    }
    rig.settle();
    let logs = rig.files(".log");
    let open_segment = logs.last().unwrap();
    let before = rig.contents(open_segment);
    for (index, files) in [(1, 1), (2, 2), (3, 2), (4, 1), (5, 2)] {
        rig.trim(REMOTE, index);
        rig.pass(100);
        assert_eq!(rig.files(".trims").len(), files, "after trim {index}");
        let disk = rig.disk.clone();
        disk.remove(open_segment).unwrap();
        disk.create(open_segment).unwrap();
        disk.write_at(open_segment, 0, &before).unwrap();
        let (store, _) = Store::open(&disk, IDENTITY, small(), 0, 0).unwrap();
        assert!(store.trim(REMOTE) == rig.store.trim(REMOTE) && store.trim(REMOTE).index() == index);
    }
}

/// Wherever the power is cut, a trim accounts exactly for the records that are gone.
#[test]
fn files_of_trims_survive_a_power_cut_at_any_moment() {
    let shards = [0..900, 0..10, 890..910, 3..7, 0..800, 0..10, 1..2, 0..1];
    for operations in 0.. {
        let mut rig = Rig::new(Options { segment_bytes: 1 << 20, ..small() });
        let mut trims = vec![Trim::default()];
        for (index, shards) in (1..).zip(shards.clone()) {
            rig.store.add(build(header(REMOTE, index), &Vec::from_iter(shards), 1));
            rig.roll();
            rig.settle();
        }
        trims.extend((1..8).map(|index| rig.trim_scan(REMOTE, through(index)).unwrap()));
        rig.store.apply_trim(REMOTE, &trims[1]);
        rig.pass(100);
        rig.roll();
        rig.settle();
        let open_segment = rig.files(".log").pop().unwrap();
        let before = rig.contents(&open_segment);
        rig.disk.fail_after(operations);
        'cut: for trim in &trims[2..] {
            rig.store.apply_trim(REMOTE, trim);
            rig.wall_ms += 100;
            rig.store.maintain(rig.wall_ms, &rig.shipped);
            while let Some(job) = rig.store.poll_job() {
                let done = job.run(&rig.disk, &mut Scratch::default());
                if rig.disk.is_dead() {
                    break 'cut;
                }
                rig.store.handle_done(done).unwrap();
            }
        }
        for seed in 0..4 {
            let disk = rig.disk.clone();
            disk.power_loss(seed);
            disk.revive();
            // As if the log had been stuck, so that only the files have the trims.
            if seed % 2 == 1 {
                disk.remove(&open_segment).unwrap();
                disk.create(&open_segment).unwrap();
                disk.write_at(&open_segment, 0, &before).unwrap();
            }
            // The second start follows whatever the first one deleted.
            let mut found = Rig::open(disk, small(), rig.wall_ms);
            for _ in 0..2 {
                let trim = found.store.trim(REMOTE);
                assert!(*trim == trims[trim.index() as usize], "after {operations} operations, seed {seed}");
                assert_eq!(found.held(REMOTE), [(trim.index() + 1, 8)], "after {operations}, seed {seed}");
                found = found.crash();
            }
        }
        if !rig.disk.is_dead() {
            assert_eq!((rig.files(".trims").len(), operations > 30), (2, true));
            break;
        }
    }
}

#[test]
fn deleting_a_segment_writes_no_more_for_many_shards() {
    let written_bytes = |shards: u32| {
        let mut rig = Rig::new(Options { segment_bytes: 1 << 20, ..small() });
        rig.store.add(build(header(REMOTE, 1), &Vec::from_iter(0..shards), 1));
        for index in 2..=4 {
            rig.roll();
            rig.fill(REMOTE, index..=index);
        }
        rig.trim(REMOTE, 1);
        rig.trim(REMOTE, 2);
        rig.pass(100);
        rig.contents(&rig.files(".trims").pop().expect("a segment was deleted")).len()
    };
    let (few, many) = (written_bytes(3), written_bytes(5000));
    assert!(many < 4 * few, "it wrote {many} bytes, and {few} with three shards");
}

#[test]
#[ignore = "open bug: BUG-386"]
#[should_panic(expected = "with three shards")]
fn open_bug_a_checkpoint_writes_no_more_for_many_shards() {
    let written_bytes = |shards: u32| {
        let mut rig = Rig::new(Options { segment_bytes: 1 << 20, ..small() });
        rig.store.add(build(header(REMOTE, 1), &Vec::from_iter(0..shards), 1));
        rig.roll();
        rig.settle();
        rig.trim(REMOTE, 1);
        assert_eq!(rig.store.trim(REMOTE).shards().count(), shards as usize);
        let before = rig.store.given_bytes();
        rig.roll();
        rig.store.given_bytes() - before
    };
    let (few, many) = (written_bytes(3), written_bytes(5000));
    assert!(many < 4 * few, "it wrote {many} bytes, and {few} with three shards");
}

/// BUG-2740. An overloaded server takes back one background job in each of its long rounds.
#[test]
fn retention_keeps_up_with_a_log_that_grows_by_a_segment_for_each_background_job() {
    let mut rig = Rig::new(by_size());
    let streams =
        [1, 2].map(|origin| [0, 1, 2].map(|lane| Stream { lane: Lane(lane), origin: Origin(origin) }));
    let (mut scratch, mut finished) = (Scratch::default(), None);
    for round in 0..100_u64 {
        if let Some(done) = finished.take() {
            rig.store.handle_done(done).unwrap();
        }
        for &stream in streams.as_flattened() {
            records(stream, round * 10 + 1..=round * 10 + 10).into_iter().for_each(|it| rig.store.add(it));
            if let Some(trim) = rig.store.take_trim_scan(stream) {
                rig.store.apply_trim(stream, &trim);
            }
            rig.store.request_trim_scan(stream, through(round.saturating_sub(7) * 10));
        }
        rig.roll();
        while let Some(job) = rig.store.poll_job() {
            let done = job.run(&rig.disk, &mut scratch);
            match done.queue() {
                JobQueue::Background => finished = Some(done),
                _ => drop(rig.store.handle_done(done).unwrap()),
            }
        }
        let segments = rig.files(".log").len();
        assert!(segments <= 16, "round {round} has {segments} segments, over twice the 8 that are retained");
    }
}

#[test]
fn a_fast_log_reuses_the_files_that_one_trim_frees_and_gives_them_up_when_it_slows() {
    let mut rig = Rig::new(Options { segment_bytes: 8 << 20, ..small() });
    let add_segment = |rig: &mut Rig, index| {
        rig.store.add(build(header(REMOTE, index), &[0], 8 << 20));
        rig.settle();
        rig.files(".log").len()
    };
    assert_eq!((1..=5).map(|index| add_segment(&mut rig, index)).max(), Some(6));
    rig.trim(REMOTE, 3);
    assert_eq!(rig.files(".log").len(), 5, "one of the three is recycled");
    assert_eq!(add_segment(&mut rig, 6), 5, "a new segment took it, and the next is recycled");
    rig.pass(1000);
    assert_eq!(rig.files(".log").len(), 4);
}
