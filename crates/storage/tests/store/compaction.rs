//! Compaction frees padding, compresses, and loses nothing whatever interrupts it.

use std::ops::RangeInclusive;
use std::time::Duration;

use fastrand::Rng;
use sennit_storage::*;
use sennit_wire::*;

use crate::rig::*;

type Entry = (Stamp, Shard, Vec<u8>);

fn entries(records: &[Record]) -> Vec<Entry> {
    let of = |chunk: ShardChunk| {
        chunk.entries().map(Result::unwrap).map(|it| (it.stamp, chunk.shard, it.data.to_vec())).collect()
    };
    let mut entries: Vec<_> = records.iter().flat_map(Record::chunks).flat_map::<Vec<_>, _>(of).collect();
    entries.sort();
    entries
}

/// A record whose entries cannot be compressed.
fn noise(index: Index, shards: impl IntoIterator<Item = u64>, length: usize) -> Record {
    let (mut chunks, mut random) = (ChunksBuilder::default(), Rng::with_seed(index));
    for shard in shards {
        chunks.add(Shard(shard), clock(REMOTE, index), None, (0..length).map(|_| random.u8(..)).collect());
    }
    Record::build(header(REMOTE, index), b"", &mut chunks)
}

fn noises(range: RangeInclusive<Index>) -> Vec<Record> {
    range.map(|index| noise(index, [index % 3], 200)).collect()
}

impl<D: Disk> Rig<D> {
    fn add_each(&mut self, records: &[Record], elapsed_ms: u64) {
        for record in records {
            self.store.add(record.clone());
            self.pass(elapsed_ms);
        }
    }

    fn pass_a_minute(&mut self) {
        (0..60).for_each(|_| self.pass(1000));
    }

    fn bytes(&self, suffix: &str) -> u64 {
        self.disk
            .list()
            .unwrap()
            .iter()
            .filter(|(name, _)| name.ends_with(suffix))
            .map(|(_, bytes)| bytes)
            .sum()
    }

    fn kept_bytes(&self) -> u64 {
        self.bytes("") - self.bytes(".ballast")
    }
}

/// One pack with several blocks, and no other copy of its records.
fn packed(records: &[Record]) -> Rig {
    let mut rig = Rig::new(compacting());
    rig.add_each(records, 0);
    rig.pass_a_minute();
    assert!(rig.files(".log").len() == 2 && !rig.files(".pack").is_empty());
    rig
}

#[test]
fn within_a_minute_a_quiet_log_takes_little_more_than_its_entries_and_then_it_rests() {
    let (mut rig, records) = (Rig::new(Options::default()), noises(1..=6000));
    rig.add_each(&records, 100);
    rig.pass_a_minute();
    assert!(rig.kept_bytes() < 6000 * 200 * 11 / 10, "{:?}", rig.disk.list());
    assert!(rig.files(".pack").len() <= 4, "small packs are merged");
    let files = rig.disk.list().unwrap();
    (0..10).for_each(|_| rig.pass_a_minute());
    assert_eq!(rig.disk.list().unwrap(), files);
    assert_eq!(entries(&rig.crash().read(REMOTE, 1)), entries(&records));
}

#[test]
fn large_records_are_written_again_only_if_they_compress() {
    let mut rig = Rig::new(Options { segment_bytes: 1 << 20, ..compacting() });
    rig.add_each(&(1..=100).map(|index| noise(index, 0..200, 200)).collect::<Vec<_>>(), 0);
    rig.pass_a_minute();
    assert_eq!(rig.files(".pack"), [""; 0]);
    let before = rig.kept_bytes();
    rig.add_each(&(101..=200).map(|index| build(header(REMOTE, index), &[0], 40_000)).collect::<Vec<_>>(), 0);
    rig.pass_a_minute();
    assert!(rig.kept_bytes() < before + 100_000);
}

#[test]
fn what_a_moving_trim_is_about_to_take_is_not_written_again() {
    trim_a_moving_log(10);
}

/// BUG-4471.
#[test]
fn nor_is_it_if_the_segment_is_old_and_its_records_are_small() {
    trim_a_moving_log(500);
}

fn trim_a_moving_log(step_ms: u64) {
    let mut rig =
        Rig::new(Options { segment_bytes: 1 << 20, retain_bytes: Some(8 << 20), ..Options::default() });
    for index in 1..=300 {
        rig.add_each(&[noise(index, 0..200, 200)], step_ms);
        if index > 100 {
            rig.trim(REMOTE, index - 100);
        }
    }
    assert!(rig.files(".log").len() < 8, "segments were deleted");
    assert_eq!(rig.store.compaction_bytes(), 0, "compaction moved bytes, and left {:?}", rig.files(".pack"));
}

/// The records are large, or the trims' own items and their padding would make the newer segments worth compacting.
#[test]
fn nor_is_it_if_the_segment_is_old() {
    let mut rig =
        Rig::new(Options { segment_bytes: 2 << 20, retain_bytes: Some(16 << 20), ..Options::default() });
    for index in 1..=300 {
        rig.add_each(&[noise(index, 0..20, 5000)], 500);
        if index > 100 {
            rig.trim(REMOTE, index - 100);
        }
        assert!(rig.files(".pack").is_empty(), "record {index} led to a pack");
    }
    assert!(rig.files(".log").len() < 8, "segments were deleted");
}

/// A minute of a log that would compress well, and whose padding is slight.
fn minute_of_text(options: Options) -> Rig {
    let mut rig = Rig::new(Options { segment_bytes: 1 << 20, ..options });
    rig.add_each(&Vec::from_iter((1..=120).map(|index| build(header(REMOTE, index), &[0], 100_000))), 500);
    rig
}

fn kept_for(seconds: u64) -> Options {
    Options { retain_age: Some(Duration::from_secs(seconds)), ..Options::default() }
}

#[test]
fn text_is_written_again_only_if_it_will_be_kept_for_long() {
    let kept_up_to = |bytes| Options { retain_bytes: Some(bytes), ..Options::default() };
    for options in [kept_for(300), kept_up_to(60 << 20)] {
        assert_eq!(minute_of_text(options).store.compaction_bytes(), 0);
    }
    for options in [kept_for(3600), kept_up_to(1 << 30), Options::default()] {
        assert!(minute_of_text(options).kept_bytes() < 6 << 20);
    }
}

#[test]
fn text_does_not_wait_for_retention_on_a_disk_that_is_half_full() {
    assert!(minute_of_text(Options { max_bytes: Some(16 << 20), ..kept_for(300) }).kept_bytes() < 8 << 20);
}

#[test]
fn text_is_written_again_if_retention_does_not_come() {
    for options in [kept_for(300), Options { retain_bytes: Some(60 << 20), ..Options::default() }] {
        let mut rig = minute_of_text(options);
        (0..20).for_each(|_| rig.pass_a_minute());
        assert!(rig.kept_bytes() < 1 << 20, "{:?}", rig.disk.list());
    }
}

#[test]
fn padding_does_not_wait_for_retention() {
    let mut rig = Rig::new(kept_for(300));
    rig.add_each(&noises(1..=600), 100);
    rig.pass_a_minute();
    assert!(rig.kept_bytes() < 600 * 200 * 3 / 2, "{:?}", rig.disk.list());
}

#[test]
fn large_records_are_sampled_in_few_places() {
    let mut rig = Rig::open(MeteredDisk::default(), Options::default(), 0);
    rig.add_each(&Vec::from_iter((1..=16).map(|index| noise(index, 0..10, 100_000))), 0);
    rig.pass_a_minute();
    assert!(rig.files(".pack").is_empty());
    assert!((1..2 << 20).contains(&rig.store.compaction_bytes()));
}

/// A segment of large records that all compress, but for those in its middle, where its only sample fell (BUG-4816).
fn misjudged() -> Rig<MeteredDisk> {
    let record = |index| match index {
        8 | 9 => noise(index, 0..10, 100_000),
        _ => {
            let mut chunks = ChunksBuilder::default();
            (0..10).for_each(|it| chunks.add(Shard(it), clock(REMOTE, index), None, vec![7; 100_000].into()));
            Record::build(header(REMOTE, index), b"", &mut chunks)
        }
    };
    let mut rig = Rig::open(MeteredDisk::default(), Options::default(), 0);
    rig.add_each(&Vec::from_iter((1..=16).map(record)), 0);
    rig.pass_a_minute();
    assert!(rig.files(".pack").is_empty() && rig.store.compaction_bytes() > 0);
    rig
}

#[test]
fn a_thin_sample_does_not_keep_a_disk_full() {
    let mut rig = misjudged();
    rig.store.set_cramped(true);
    rig.pass(1000);
    assert!((2_000_000..3_000_000).contains(&rig.bytes(".pack")), "{:?}", rig.disk.list());
}

#[test]
fn a_thin_sample_does_not_decide_for_a_segment_that_stays() {
    let mut rig = misjudged();
    (0..10).for_each(|_| rig.pass_a_minute());
    assert!((2_000_000..3_000_000).contains(&rig.bytes(".pack")), "{:?}", rig.disk.list());
}

#[test]
fn a_thin_sample_is_followed_by_only_one_full_one() {
    let mut rig = Rig::open(MeteredDisk::default(), Options::default(), 0);
    rig.add_each(&Vec::from_iter((1..=16).map(|index| noise(index, 0..10, 100_000))), 0);
    rig.pass_a_minute();
    rig.store.set_cramped(true);
    (0..10).for_each(|_| rig.pass_a_minute());
    assert!((9_000_000..10_000_000).contains(&rig.store.compaction_bytes()));
}

#[test]
fn the_log_never_waits_behind_a_whole_index_or_pack() {
    let mut rig = Rig::open(MeteredDisk::default(), Options { cache_bytes: 0, ..Options::default() }, 0);
    let records = Vec::from_iter((1..=400).map(|index| noise(index, 0..400, 10)));
    rig.add_each(&records, 0);
    (0..25).for_each(|_| rig.pass(1000));
    assert!(rig.bytes(".index") > 1 << 20);
    let mut rig = rig.restart();
    assert_eq!(stamps(&rig.page(REMOTE, from(1), only(399), 1 << 20)).len(), 400);
    rig.pass_a_minute();
    assert!(rig.bytes(".pack") > 1 << 20);
    assert!(rig.disk.largest_burst_bytes() <= 256 << 10, "{}", rig.disk.largest_burst_bytes());
}

#[test]
fn compaction_reads_each_compressed_record_about_once() {
    let record = |index| {
        let (header, mut chunks) = (header(REMOTE, index), ChunksBuilder::compressing());
        let mut random = fastrand::Rng::with_seed(index);
        let text = String::from_iter(
            (0..500).map(|_| format!("{{\"event\":\"order_placed\",\"id\":{}}}", random.u32(..))),
        );
        chunks.add(Shard(0), header.stream_state.clock, None, text.into());
        Record::build(header, b"", &mut chunks)
    };
    let records = Vec::from_iter((1..=1000).map(record));
    let stored_bytes: u64 = records.iter().map(|record| record.bytes().len() as u64).sum();
    let mut rig = Rig::open(MeteredDisk::default(), Options { cache_bytes: 0, ..Options::default() }, 0);
    rig.add_each(&records, 0);
    (0..45).for_each(|_| rig.pass(1000));
    assert!(rig.bytes(".pack") > 1 << 20 && rig.bytes(".log") < 1 << 20);
    let read_bytes = rig.disk.take_read_bytes();
    assert!(read_bytes < stored_bytes * 3 / 2, "{read_bytes} of {stored_bytes}");
}

#[test]
fn a_power_cut_at_any_step_loses_nothing() {
    let (mut whole, records) = (packed(&noises(1..=20)), noises(1..=80));
    whole.add_each(&records[20..], 0);
    for operations in 0.. {
        let mut rig = Rig::open(whole.disk.clone(), compacting(), whole.wall_ms);
        rig.disk.fail_after(operations);
        rig.store.maintain(whole.wall_ms + 60_000, &rig.shipped);
        while let Some(job) = rig.store.poll_job()
            && rig.store.handle_done(job.run(&rig.disk, &mut Scratch::default())).is_ok()
        {}
        let was_cut = rig.disk.is_dead();
        for seed in 0..10 {
            let disk = rig.disk.clone();
            // The process may die first, and the power go while the next one works.
            if seed % 2 == 0 {
                disk.revive();
                let next = Rig::open(disk, compacting(), 0).disk;
                check_after_a_cut(next, seed, &records);
            } else {
                check_after_a_cut(disk, seed, &records);
            }
        }
        if !was_cut {
            return assert!(operations > 20 && rig.files(".log").len() == 2);
        }
    }
}

fn check_after_a_cut(disk: MemoryDisk, seed: u64, records: &[Record]) {
    disk.power_loss(seed);
    let mut rig = Rig::open(disk, compacting(), 0);
    assert_eq!(entries(&rig.read(REMOTE, 1)), entries(records));
    rig.pass_a_minute();
    assert_eq!(entries(&rig.read(REMOTE, 1)), entries(records));
    assert!(rig.store.report().damage_found == 0 && rig.kept_bytes() < 45_000, "{:?}", rig.disk.list());
}

#[test]
fn damage_anywhere_in_a_pack_is_found_and_its_repair_lasts() {
    let records = noises(1..=7);
    let whole = packed(&records);
    let name = &whole.files(".pack")[0];
    let mut harmless = 0;
    for offset in 0..whole.contents(name).len() {
        let rig = Rig::open(whole.disk.clone(), compacting(), 0);
        rig.flip(name, offset);
        let mut rig = rig.restart();
        (0..5).for_each(|_| rig.pass(100));
        let lost: Vec<_> = rig.store.gaps(REMOTE).flatten().collect();
        assert!(lost.is_empty() || rig.store.report().damage_found == 1);
        harmless += usize::from(lost.is_empty());
        lost.into_iter().for_each(|index| rig.store.add(records[index as usize - 1].clone()));
        rig.settle();
        assert_eq!(entries(&rig.crash().read(REMOTE, 1)), entries(&records));
    }
    assert!(harmless > 150, "either directory, or either pointer to one, can be spared");
}

#[test]
fn a_pack_that_has_lost_a_directory_is_written_again() {
    let rig = packed(&noises(1..=7));
    let names = rig.files(".pack");
    rig.flip(&names[0], 10);
    let rig = rig.restart();
    assert!(rig.store.report().damage_found == 1 && rig.files(".pack") != names);
    assert_eq!(entries(&rig.restart().read(REMOTE, 1)), entries(&noises(1..=7)));
}

#[test]
fn read_errors_that_pass_lose_nothing() {
    let (mut rig, records) = (Rig::open(MeteredDisk::default(), compacting(), 0), noises(1..=60));
    rig.add_each(&records[..30], 0);
    rig.pass_a_minute();
    // First at start-up, and then under compaction.
    rig.disk.fail_reads(Some(".pack"));
    let mut rig = rig.restart();
    assert!(rig.gaps(REMOTE) == [(1, 30)] && rig.store.report().damage_found > 0);
    rig.add_each(&records[30..], 0);
    rig.disk.fail_reads(Some(".log"));
    rig.pass_a_minute();
    rig.disk.fail_reads(None);
    assert_eq!(entries(&rig.restart().read(REMOTE, 1)), entries(&records));
}

#[test]
fn a_damaged_record_keeps_its_segment_until_it_is_repaired() {
    let mut rig = Rig::new(compacting());
    rig.fill(REMOTE, 1..=30);
    rig.spoil_entry(10);
    (0..2).for_each(|_| rig.pass_a_minute());
    assert_eq!((rig.gaps(REMOTE), rig.files(".log").len()), (vec![(10, 10)], 3));
    assert_eq!(stamps(&rig.page(REMOTE, from(10), only(2), 1)), [clock(REMOTE, 10)]);
    rig.fill(REMOTE, 10..=10);
    rig.pass_a_minute();
    assert_eq!((rig.gaps(REMOTE), rig.files(".log").len()), (vec![], 2));
    assert_eq!(entries(&rig.read(REMOTE, 1)), entries(&records(REMOTE, 1..=30)));
}

#[test]
fn a_disk_that_fills_up_meanwhile_is_left_as_it_was() {
    let (mut rig, records) = (Rig::new(compacting()), noises(1..=30));
    rig.add_each(&records, 0);
    rig.store.maintain(60_000, &rig.shipped);
    let files = rig.disk.list().unwrap();
    while let Some(job) = rig.store.poll_job() {
        let begun = rig.store.compaction_bytes() > 0;
        rig.disk.set_capacity(if begun {
            files.iter().map(|(_, bytes)| bytes).sum::<u64>() + 100
        } else {
            1 << 30
        });
        rig.store.handle_done(job.run(&rig.disk, &mut Scratch::default())).unwrap();
    }
    assert!(rig.store.compaction_bytes() > 0 && rig.disk.list().unwrap() == files);
    rig.disk.set_capacity(1 << 30);
    rig.pass_a_minute();
    assert!(rig.kept_bytes() < 20_000);
    assert_eq!(entries(&rig.read(REMOTE, 1)), entries(&records));
}

#[test]
fn a_paused_compaction_waits_unless_space_is_short() {
    let mut rig = Rig::new(Options { max_bytes: Some(1 << 20), ..compacting() });
    rig.store.pause_compaction(true);
    rig.add_each(&noises(1..=100), 1000);
    assert_eq!(rig.store.compaction_bytes(), 0);
    rig.add_each(&noises(101..=400), 0);
    assert!(rig.store.compaction_bytes() > 0 && rig.store.space() == Space::Plenty);
    rig.pass_a_minute();
    let before = rig.kept_bytes();
    rig.store.pause_compaction(false);
    rig.settle();
    assert!(rig.kept_bytes() < before / 2);
}

#[test]
fn a_range_that_is_released_from_a_pack_frees_its_space() {
    let records = noises(1..=300);
    let mut rig = packed(&records);
    let before = rig.bytes(".pack");
    rig.store.release(REMOTE, 31..=270);
    rig.pass_a_minute();
    assert!(rig.bytes(".pack") < before / 2);
    let mut rig = rig.crash();
    assert_eq!(rig.held(REMOTE), [(1, 30), (271, 300)]);
    assert!(entries(&rig.read(REMOTE, 271)).ends_with(&entries(&records[270..])));
}

#[test]
fn a_cold_shard_and_a_start_up_each_read_a_small_part_of_the_packs() {
    let options = Options { cache_bytes: 0, ..Options::default() };
    let mut rig = Rig::open(MeteredDisk::default(), options, 0);
    let shards = |index: Index| [index % 20, if index.is_multiple_of(10_000) { 1 << 30 } else { 20 }];
    rig.add_each(&(1..=50_000).map(|index| noise(index, shards(index), 200)).collect::<Vec<_>>(), 1);
    rig.pass_a_minute();
    rig.disk.take_read_bytes();
    let (store, _) = Store::open(&rig.disk, IDENTITY, rig.options.clone(), 0, 0).unwrap();
    assert!(rig.disk.take_read_bytes() < 50_000 && store.gaps(REMOTE).next().is_none());

    let (mut next, mut found) = (1, Vec::new());
    while next <= 50_000 {
        let page = rig.page(REMOTE, from(next), only(1 << 30), 1 << 20);
        found.extend(stamps(&page));
        next = page.next_after(next);
    }
    assert_eq!(found, [1, 2, 3, 4, 5].map(|it| clock(REMOTE, it * 10_000)));
    assert!(rig.disk.take_read_bytes() < rig.bytes(".pack") / 100);
}

#[test]
fn the_last_entries_of_an_idle_stream_can_be_trimmed_out_of_a_pack() {
    let record = |index: Index| {
        let mut header = header(REMOTE, index);
        (header.stream_state.closed, header.stream_state.newest_entry) =
            (Epoch(index - 1), Epoch(index.min(10)));
        build(header, if index <= 10 { &[0] } else { &[] }, 100)
    };
    let mut rig = Rig::new(Options { retain_age: Some(Duration::from_secs(3600)), ..compacting() });
    rig.add_each(&(1..=30).map(record).collect::<Vec<_>>(), 0);
    rig.pass_a_minute();
    assert_eq!(rig.trim_scan(REMOTE, through(10)).map(|trim| trim.index()), Some(11));
    assert!((11..=21).contains(&rig.trim_scan(REMOTE, through(20)).unwrap().index()));
}

/// Another region may have nothing after the closing record, and could never go on if the next were dropped.
#[test]
fn a_trim_does_not_cross_a_gap_that_may_hold_the_record_that_closes_its_epoch() {
    let record = |index: Index| {
        let mut header = header(REMOTE, index);
        (header.stream_state.closed, header.stream_state.newest_entry) =
            (Epoch(index - 1), Epoch(index.min(10)));
        build(header, if index <= 10 { &[0] } else { &[] }, 100)
    };
    for is_packed in [false, true] {
        let mut rig = Rig::new(Options { retain_age: Some(Duration::from_secs(3600)), ..compacting() });
        rig.add_each(&(1..=5).chain(12..=30).map(record).collect::<Vec<_>>(), 0);
        if is_packed {
            rig.pass_a_minute();
        }
        let mut trim_scan =
            |epoch| rig.trim_scan(REMOTE, TrimLimit { gaps_through: 11, ..through(epoch) }).unwrap();
        let short = trim_scan(10);
        assert_eq!((short.index(), short.dropped_above(&only(4), Stamp::ZERO)), (5, false));
        let across = trim_scan(30);
        assert!(across.index() > 11 && across.dropped_above(&only(4), Stamp::ZERO));
    }
}

#[test]
fn an_idle_store_stops_writing_though_its_checkpoint_is_larger_than_a_segment() {
    let mut rig = Rig::new(Options { compact_after: Some(Duration::from_secs(1)), ..small() });
    let states = || vec![(LANE, vec![7; 40 << 10].into())];
    rig.store.checkpoint(states());
    let mut checkpoints = 0;
    for second in 1..=20 {
        while let Some(job) = rig.store.poll_job() {
            rig.store.handle_done(job.run(&rig.disk, &mut Scratch::default())).unwrap();
        }
        rig.store.maintain(rig.wall_ms + 2000 * second, &rig.shipped);
        if rig.store.wants_checkpoint() {
            rig.store.checkpoint(states());
            checkpoints += 1;
        }
    }
    assert!(checkpoints <= 3, "{checkpoints} checkpoints");
}

/// Packs the records with these options, and damages the pack around record 20.
fn damaged_pack(options: Options, records: &[Record], harm: impl Fn(&Rig, &str, usize)) -> Rig {
    let mut rig = Rig::new(Options { cache_bytes: 0, ..options });
    rig.add_each(records, 1);
    (0..3).for_each(|_| rig.pass_a_minute());
    let (.., needle) = entries(records).swap_remove(19);
    for name in rig.files(".pack") {
        let offset = rig.contents(&name).windows(needle.len()).position(|bytes| bytes == needle);
        offset.into_iter().for_each(|offset| harm(&rig, &name, offset));
    }
    rig
}

fn assert_mends(options: Options, records: &[Record], harm: impl Fn(&Rig, &str, usize)) {
    let mut rig = damaged_pack(options, records, harm);
    assert_eq!(rig.ask(REMOTE, from(20), Want::Bundles, 1), Answer::Missing);
    assert_eq!(rig.gaps(REMOTE), [], "whole records were given up");
    let Answer::Records(mended) = rig.ask(REMOTE, from(20), Want::Bundles, 1) else {
        panic!("it is missing")
    };
    let (first, last) = (mended[0].first_index() as usize, mended[0].index() as usize);
    assert_eq!(entries(&mended), entries(&records[first - 1..last]));
}

/// BUG-3098. Its peers may have lost the same block, each to damage in another record.
#[test]
fn a_pack_mends_a_bad_byte_or_sector_by_itself() {
    assert_mends(compacting(), &noises(1..=300), |rig, name, offset| rig.flip(name, offset));
    for count in [1000, 4000] {
        assert_mends(Options::default(), &noises(1..=count), |rig, name, offset| {
            zero_sectors(rig, name, offset, 1)
        });
    }
}

fn zero_sectors(rig: &Rig, name: &str, offset: usize, count: usize) {
    rig.disk.write_at(name, offset as u64 / 4096 * 4096, &vec![0; count * 4096]).unwrap()
}

/// BUG-3098.
#[test]
fn two_bad_sectors_or_scattered_bytes_cost_no_whole_block() {
    for bytes in [2, 15] {
        assert_mends(Options::default(), &noises(1..=1000), |rig, name, offset| {
            (offset..).step_by(5000).take(bytes).for_each(|offset| rig.flip(name, offset))
        });
    }
    assert_mends(Options::default(), &noises(1..=4000), |rig, name, offset| {
        zero_sectors(rig, name, offset, 2)
    });
}

/// BUG-3098. Nothing in an extent can be found without its table, whose two copies end the extent.
#[test]
fn a_bad_table_costs_no_extent() {
    assert_mends(Options::default(), &noises(1..=1000), |rig, name, _| {
        let contents = rig.contents(name);
        let is_repeated = |at: &usize| {
            (40..400).any(|length| {
                contents.get(at + length..at + 2 * length).is_some_and(|it| contents[*at..].starts_with(it))
            })
        };
        let table = (contents.len() - 1000..contents.len()).find(is_repeated);
        rig.flip(name, table.expect("the table has no copy") + 20)
    });
}

/// BUG-3098. That is more than the parity can mend.
#[test]
fn three_bad_sectors_are_reported_as_a_gap_which_a_peers_records_fill() {
    let records = noises(1..=4000);
    let mut rig =
        damaged_pack(Options::default(), &records, |rig, name, offset| zero_sectors(rig, name, offset, 3));
    assert_eq!(rig.ask(REMOTE, from(20), Want::Bundles, 1), Answer::Missing);
    let [(first, last)] = rig.gaps(REMOTE)[..] else { panic!("{:?}", rig.gaps(REMOTE)) };
    let (lost, after) = (&records[first as usize - 1..last as usize], &records[last as usize..]);
    assert!((first..=last).contains(&20) && after.len() > lost.len(), "{first} to {last}");
    assert_eq!(rig.ask(REMOTE, from(20), Want::Bundles, 1), Answer::Missing);
    assert_eq!(entries(&rig.read(REMOTE, last + 1)), entries(after));

    lost.iter().for_each(|record| rig.store.add(record.clone()));
    rig.settle();
    let mut rig = rig.restart();
    assert_eq!(rig.gaps(REMOTE), []);
    assert_eq!(entries(&rig.read(REMOTE, 1)), entries(&records));
}
