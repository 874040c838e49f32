//! A bundle stands for its records, wherever it overlaps them or other bundles.

use std::ops::RangeInclusive;

use sennit_storage::*;
use sennit_wire::*;

use crate::rig::*;

fn bundle_of(stream: Stream, range: RangeInclusive<Index>) -> Record {
    let [bundle] = bundle(&records(stream, range)).try_into().unwrap();
    bundle
}

/// The indexes of the entries on shard 0, page by page.
fn entries(
    rig: &mut Rig,
    stream: Stream,
    mut next: Index,
    selection: &Selection,
    max_bytes: u32,
) -> Vec<Index> {
    let mut found = Vec::new();
    while next <= rig.tip(stream) {
        let page = rig.page(stream, from(next), selection.clone(), max_bytes);
        let chunks = page.fragments.iter().flat_map(|fragment| chunks(fragment)).map(Result::unwrap);
        let entries = chunks.filter(|chunk| chunk.shard == Shard(0)).flat_map(|chunk| chunk.entries());
        found.extend(entries.map(|entry| entry.unwrap().stamp.epoch().0));
        next = page.through.position.index + 1;
        assert_eq!((found.last(), page.open_reservations.len() <= 1), (Some(&(next - 1)), true));
    }
    found
}

#[test]
fn pages_are_exact_however_bundles_overlap() {
    for seed in 0..60 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut rig = Rig::new(Options { cache_bytes: random.u64(..2) << 20, ..small() });
        while rig.tip(REMOTE) < 150 {
            let tip = rig.tip(REMOTE);
            let first = random.u64(tip.saturating_sub(20)..=tip) + 1;
            let bundle = bundle_of(REMOTE, first..=first + random.u64(8..30));
            match random.u8(..4) {
                0 => rig.fill(REMOTE, tip + 1..=tip + random.u64(1..20)),
                1 => rig.store.repack(bundle),
                _ => rig.store.add(bundle),
            }
            rig.settle();
        }
        for round in 0..3 {
            for first in (1..=rig.tip(REMOTE)).step_by(7) {
                let selection = if random.bool() { Selection::All } else { only(0) };
                let found = entries(&mut rig, REMOTE, first, &selection, random.u32(..3) * 9000);
                assert_eq!(found, Vec::from_iter(first..=rig.tip(REMOTE)), "seed {seed}");
            }
            if round == 1 {
                rig.files(".index").iter().for_each(|name| rig.disk.remove(name).unwrap());
            }
            rig = rig.crash();
        }
    }
}

#[test]
fn a_seek_by_clock_goes_on_past_what_is_left_of_an_overwritten_extent() {
    let mut rig = Rig::new(Options { cache_bytes: 0, ..Options::default() });
    rig.fill(REMOTE, 1..=80);
    // Records 21 to 30 keep the bound of all eighty, and no one read goes on from 50 into the older bundle.
    for range in [1..=10, 11..=20, 41..=80, 31..=50] {
        rig.store.repack(bundle_of(REMOTE, range));
    }
    rig.settle();
    for first in 1..=80 {
        let seek = Seek { after: Stamp::end_of(Epoch(first - 1)), ..Seek::default() };
        for selection in [Selection::All, only(0)] {
            assert!(seek.is_reached_by(&rig.page(REMOTE, seek, selection, 1).through), "{first}");
        }
        let Answer::Records(found) = rig.ask(REMOTE, seek, Want::Bundles, 1) else { panic!("{first}") };
        assert!(found[0].header().indexes().contains(&first));
    }
}

#[test]
fn small_records_are_bundled_from_memory_and_from_disk() {
    for options in [Options::default(), small()] {
        let mut rig = Rig::new(options);
        rig.fill(LOCAL, 1..=100);
        let answer = rig.ask(LOCAL, from(3), Want::Bundles, 1 << 20);
        assert_eq!(answer, Answer::Records(vec![bundle_of(LOCAL, 3..=100)]));
    }
}

#[test]
fn a_damaged_bundle_is_a_gap_that_its_records_can_fill() {
    let mut rig = Rig::new(small());
    rig.store.add(bundle_of(REMOTE, 1..=20));
    rig.fill(REMOTE, 21..=22);
    // That is more than its parity can mend.
    (0..300).for_each(|_| rig.spoil(b"..."));
    assert_eq!(rig.ask(REMOTE, from(1), Want::Chunks(only(0)), 1), Answer::Missing);
    assert_eq!(rig.gaps(REMOTE), [(1, 20)]);
    rig.fill(REMOTE, 1..=5);
    rig.store.add(bundle_of(REMOTE, 4..=25));
    assert_eq!(entries(&mut rig, REMOTE, 1, &only(0), 1), Vec::from_iter(1..=25));
}

/// BUG-3098.
#[test]
fn damage_to_a_bundle_costs_only_the_records_whose_first_copies_are_damaged_too() {
    for (is_rolled, is_restarted) in [(false, false), (true, false), (true, true)] {
        let mut rig = Rig::new(Options { cache_bytes: 0, compact_after: None, ..Options::default() });
        rig.fill(LOCAL, 1..=20);
        rig.store.repack(bundle_of(LOCAL, 1..=20));
        rig.fill(LOCAL, 21..=22);
        if is_rolled {
            rig.roll();
            rig.fill(LOCAL, 23..=24);
            rig.roll();
        }
        rig.settle();
        // Once in its record, and once in the bundle.
        rig.spoil_entry(7);
        rig.spoil_entry(7);
        if is_restarted {
            rig = rig.crash();
        }
        assert_eq!(rig.ask(LOCAL, from(1), Want::Bundles, 1 << 20), Answer::Missing);
        assert_eq!(rig.gaps(LOCAL), [(7, 7)]);
        rig.store.add(record(LOCAL, 7));
        rig.settle();
        assert_eq!(entries(&mut rig, LOCAL, 1, &only(0), 1), Vec::from_iter(1..=rig.tip(LOCAL)));
    }
}

/// BUG-3098.
#[test]
fn a_bundle_with_no_first_copies_mends_a_bad_byte_by_itself() {
    for (is_rolled, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut rig = Rig::new(Options { cache_bytes: 0, compact_after: None, ..Options::default() });
        rig.store.add(bundle_of(REMOTE, 1..=20));
        rig.fill(REMOTE, 21..=22);
        if is_rolled {
            rig.roll();
            rig.fill(REMOTE, 23..=24);
            rig.roll();
        }
        rig.settle();
        rig.spoil_entry(7);
        if is_restarted {
            rig = rig.crash();
        }
        rig.ask(REMOTE, from(1), Want::Bundles, 1 << 20);
        rig.settle();
        assert!(rig.store.report().damage_found > 0);
        assert_eq!(rig.gaps(REMOTE), []);
        assert_eq!(entries(&mut rig, REMOTE, 1, &only(0), 1), Vec::from_iter(1..=rig.tip(REMOTE)));
    }
}

#[test]
fn a_trim_that_falls_inside_a_bundle_has_the_holds_of_its_own_last_record() {
    let (mut head, mut rig) = (Rig::new(small()), Rig::new(small()));
    head.fill(REMOTE, 1..=10);
    let trim = head.trim_scan(REMOTE, through(10)).unwrap();
    rig.store.add(bundle_of(REMOTE, 5..=20));
    rig.store.apply_trim(REMOTE, &trim);
    assert_eq!(entries(&mut rig, REMOTE, 11, &only(0), 1), Vec::from_iter(11..=20));
    let mut rig = Rig::new(small());
    rig.store.apply_trim(REMOTE, &trim);
    assert_eq!(rig.store.open_reservations_at_tip(REMOTE), Some(&header(REMOTE, 10).open_reservations[..]));
}
