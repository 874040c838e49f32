//! Seeks and pages, from the cache and from disk.

use sennit_storage::*;
use sennit_wire::*;

use crate::rig::*;

/// The same hundred records, in a store that reads them from disk and in one that has them cached.
fn rigs() -> [Rig; 2] {
    [0, 1 << 20].map(|cache_bytes| {
        let mut rig = Rig::new(Options { cache_bytes, ..small() });
        rig.fill(LOCAL, 1..=100);
        rig
    })
}

#[test]
fn a_seek_lands_on_the_first_record_that_meets_every_condition() {
    for mut rig in rigs() {
        let mut depending_on = EpochVector::default();
        depending_on[Origin(2)] = Epoch(20);
        let after = clock(LOCAL, 41);
        for (seek, index) in
            [(from(17), 17), (Seek { after, ..from(0) }, 42), (Seek { from: 5, after, depending_on }, 60)]
        {
            let page = rig.page(LOCAL, seek, Selection::All, 0);
            assert_eq!((page.through.position.index, stamps(&page)[0]), (index, clock(LOCAL, index)));
        }
    }
}

#[test]
fn a_page_has_only_the_selected_runs_and_holds() {
    for mut rig in rigs() {
        let page = rig.page(LOCAL, from(15), only(2), 1200);
        assert_eq!(stamps(&page), [20, 30, 40].map(|index| clock(LOCAL, index)));
        assert_eq!((page.through.position.index, page.at_end, page.open_reservations), (40, false, vec![]));
        let page = rig.page(LOCAL, from(41), only(2), 0);
        assert_eq!((page.through.position.index, page.fragments), (41, vec![]));
        assert_eq!(page.open_reservations, header(LOCAL, 41).open_reservations);
    }
}

#[test]
fn a_page_ends_with_the_record_that_closes_its_last_epoch() {
    for mut rig in rigs() {
        for (index, selection) in (2..=100).flat_map(|index| [(index, Selection::All), (index, only(0))]) {
            let closed = header(LOCAL, index).stream_state.closed;
            let first = (index - 1..=100).find(|it| header(LOCAL, *it).stream_state.closed >= closed);
            let (seek, want) = (from(index - 1), Want::Chunks(selection));
            let query = Query { stream: LOCAL, seek, want, max_bytes: 1 << 20, last_epoch: Some(closed) };
            let answer = match rig.store.find(query) {
                Found::Now(answer) => Some(answer),
                Found::Later(_) => rig.settle(),
            };
            let Some(Answer::Page(page)) = answer else { panic!("expected a page, not {answer:?}") };
            assert_eq!((Some(page.through.position.index), page.at_end), (first, true));
        }
    }
}

#[test]
fn a_seek_beyond_the_tip_gets_the_tip_even_after_a_restart() {
    let mut rig = Rig::new(small());
    rig.fill(REMOTE, 1..=6);
    let mut rig = rig.crash().crash();
    let (page, tip) = (rig.page(REMOTE, from(9), Selection::All, 100), header(REMOTE, 6));
    assert_eq!(
        page,
        Page {
            through: tip.stream_state,
            open_reservations: tip.open_reservations,
            at_end: true,
            ..Page::default()
        }
    );
    assert_eq!(rig.ask(REMOTE, from(7), Want::Records { until: 9 }, 100), Answer::Records(vec![]));
}

#[test]
fn admissions_alone_add_nothing_to_a_read_of_all_shards() {
    let mut rig = Rig::new(small());
    rig.store.add(build(header(REMOTE, 1), &[Shard::ADMISSIONS.0 as u32], 10));
    for _ in ["cached", "on disk"] {
        assert!(rig.page(REMOTE, from(1), Selection::All, 100).fragments.is_empty());
        assert_eq!(rig.page(REMOTE, from(1), only(Shard::ADMISSIONS.0 as u32), 100).fragments.len(), 1);
        rig.settle();
    }
}

#[test]
fn a_narrow_read_is_not_charged_for_the_records_that_it_passes_over() {
    let mut rig = Rig::new(Options { cache_bytes: 4 << 20, ..small() });
    for index in 1..=500 {
        rig.store.add(build(header(REMOTE, index), &[if index == 250 { 2 } else { 0 }], 500));
    }
    let page = rig.page(REMOTE, from(1), only(2), 1 << 20);
    assert_eq!((page.fragments.len(), page.through.position.index), (1, 500));
    assert!((1..20).contains(&rig.store.scan_cost()), "it cost {}", rig.store.scan_cost());
}

#[test]
fn a_seek_that_may_fall_in_a_gap_is_refused() {
    let mut rig = Rig::new(small());
    rig.fill(REMOTE, 1..=5);
    rig.fill(REMOTE, 20..=25);
    let after = |index| Seek { after: clock(REMOTE, index), ..from(0) };
    for seek in [from(6), from(19), after(5), after(19)] {
        assert_eq!(rig.ask(REMOTE, seek, Want::Chunks(only(0)), 1 << 20), Answer::Missing);
    }
    assert_eq!(rig.page(REMOTE, from(1), only(0), 1 << 20).through.position.index, 5);
    assert_eq!(stamps(&rig.page(REMOTE, after(20), only(0), 1 << 20)).len(), 5);
}

#[test]
fn a_gap_can_be_read_as_soon_as_it_is_filled() {
    let mut rig = Rig::new(small());
    rig.fill(REMOTE, 2..=2);
    rig.store.add(record(REMOTE, 1));
    assert_eq!(rig.read(REMOTE, 1), records(REMOTE, 1..=2));
}

#[test]
fn a_hot_stream_stays_cached_for_as_long_as_a_warm_one() {
    let mut rig = Rig::new(Options { cache_bytes: 100_000, ..small() });
    for step in 1..=100 {
        rig.fill(REMOTE, step..=step);
        rig.fill(LOCAL, 3 * step - 2..=3 * step);
    }
    let want = Want::Chunks(Selection::All);
    let query = Query { stream: LOCAL, seek: from(240), want, max_bytes: 1, last_epoch: None };
    assert!(matches!(rig.store.find(query), Found::Now(Answer::Page(_))), "an equal share is 47 records");
}

#[test]
fn neither_a_busy_stream_nor_a_replay_evicts_a_quiet_stream() {
    let mut rig = Rig::new(Options { cache_bytes: 20_000, ..small() });
    rig.fill(REMOTE, 1..=3);
    rig.fill(LOCAL, 1..=200);
    rig.read(LOCAL, 1);
    let mut is_cached = |stream, index| {
        let query = Query {
            stream,
            seek: from(index),
            want: Want::Chunks(Selection::All),
            max_bytes: 1,
            last_epoch: None,
        };
        matches!(rig.store.find(query), Found::Now(Answer::Page(_)))
    };
    assert!(is_cached(REMOTE, 1) && is_cached(LOCAL, 195) && !is_cached(LOCAL, 150));
}

#[test]
fn a_cold_shard_and_a_restart_each_read_a_small_part_of_the_log() {
    let mut rig = Rig::open(MeteredDisk::default(), Options { segment_bytes: 512 << 10, ..small() }, 0);
    for index in 1..=1000 {
        rig.store.add(build(
            header(REMOTE, index),
            if index % 250 == 0 { &[0, 2, 4] } else { &[0, 4] },
            8000,
        ));
        rig.settle();
    }
    let used = rig.store.report().used_bytes;
    rig.disk.take_read_bytes();
    assert_eq!(stamps(&rig.page(REMOTE, from(1), only(2), 1 << 20)).len(), 4);
    assert!(rig.disk.take_read_bytes() < 2 * 4 * 8000);
    assert!(rig.restart().disk.take_read_bytes() < used / 10);
}

#[test]
fn thousands_of_tiny_records_and_one_huge_one_read_back() {
    let mut rig = Rig::new(Options { segment_bytes: 64 << 20, ..small() });
    let length = |index| if index == 3000 { 30 << 20 } else { 1 };
    let all: Vec<_> = (1..=5000).map(|index| build(header(REMOTE, index), &[0], length(index))).collect();
    all.iter().for_each(|record| rig.store.add(record.clone()));
    rig.settle();
    assert!(rig.crash().read(REMOTE, 1) == all);
}

#[test]
fn a_small_page_passes_over_records_that_have_no_entries() {
    let mut rig = Rig::new(small());
    for index in 1..=20 {
        rig.store.add(build(header(REMOTE, index), if index < 19 { &[] } else { &[0] }, 10));
    }
    rig.settle();
    assert_eq!(stamps(&rig.page(REMOTE, from(1), Selection::All, 1)), [clock(REMOTE, 19)]);
}

/// BUG-4551. A read lists only the chunks that it needs, whether the extent's table is still in memory or not.
#[test]
fn pages_of_many_shards_are_full_and_leave_nothing_out_of_a_long_extent() {
    const RECORDS: Index = 2000;
    const PAGE_BYTES: usize = 512 << 10;
    let mut rig = Rig::new(Options { segment_bytes: 256 << 20, ..small() });
    let shards = Vec::from_iter(0..100);
    (1..=RECORDS).for_each(|index| rig.store.add(build(header(REMOTE, index), &shards, 200)));
    let selection = Selection::Only((0..100).step_by(4).map(Shard).collect());
    for _ in 0..2 {
        rig.pass(1000);
        let (mut next, mut entries) = (1, 0);
        while next <= RECORDS {
            let page = rig.page(REMOTE, from(next), selection.clone(), PAGE_BYTES as u32);
            assert!(page.at_end || (PAGE_BYTES..PAGE_BYTES + 10_000).contains(&page.bytes()));
            (next, entries) = (page.through.position.index + 1, entries + stamps(&page).len());
        }
        assert_eq!(entries, 25 * RECORDS as usize);
        rig.roll();
    }
}
