//! What a replica sends to a reader, and when it stops.

use std::time::Duration;

use sennit_wire::{
    Index, Lane, Page, Read, ReadAnswer, ReadId, Request, Response, Seek, Selection, Shard, Stamp,
};

use super::region::Region;
use super::requests::{WRITER, atomic, batch, read};

/// The lane's other shard.
const QUIET: u64 = 1;

/// A lane with so many entries, each in a record of its own.
fn region_with(entries: u64) -> Region {
    let mut region = Region::new(&[&[0, 1]]);
    (0..entries).for_each(|serial| _ = region.stamp(&batch(0, serial)));
    region
}

/// A read of one record to a page.
fn read_from(from: Index, window_bytes: u32) -> Read {
    let Request::Read(read) = read(0, Selection::All) else { unreachable!() };
    Read { seek: Seek { from, ..Seek::default() }, need: Stamp::MAX, max_bytes: 1, window_bytes, ..*read }
}

fn ask(region: &mut Region, read: Read) -> Vec<Page> {
    region.responses.clear();
    region.send(0, Request::Read(Box::new(read)));
    region.wait(Duration::from_secs(1));
    take_pages(region)
}

fn take_pages(region: &mut Region) -> Vec<Page> {
    let page = |response| match response {
        Response::Read { answer: ReadAnswer::Page(page), .. } => Some(*page),
        _ => None,
    };
    region.responses.drain(..).filter_map(page).collect()
}

fn end_of(page: &Page) -> Index {
    page.next_after(page.from)
}

#[test]
fn pages_follow_each_other_unasked_until_the_window_is_full() {
    let mut region = region_with(50);
    let pages = ask(&mut region, read_from(1, u32::MAX));
    assert_eq!(pages.len(), Read::WINDOW_PAGES);
    assert!(pages.windows(2).all(|pair| end_of(&pair[0]) == pair[1].from));

    let three_pages = pages[..3].iter().map(Page::bytes).sum::<usize>() as u32;
    assert_eq!(ask(&mut region_with(50), read_from(1, three_pages)).len(), 3);
    assert_eq!(ask(&mut region_with(50), read_from(1, 0)).len(), 1);
}

#[test]
fn a_renewal_makes_room_for_what_it_confirms_and_repeats_nothing() {
    let mut region = region_with(50);
    let first = ask(&mut region, read_from(1, u32::MAX));
    let second = ask(&mut region, read_from(end_of(&first[4]), u32::MAX));
    assert_eq!((second.len(), second[0].from), (5, end_of(first.last().unwrap())));
}

#[test]
fn a_reader_that_keeps_up_is_sent_new_entries_until_it_stops_renewing() {
    let mut region = region_with(1);
    assert_eq!(ask(&mut region, read_from(1, u32::MAX)).len(), 1);
    region.stamp(&batch(0, 1));
    assert_eq!(take_pages(&mut region).len(), 1);
    region.wait(Duration::from_secs(2));
    region.stamp(&batch(0, 2));
    assert_eq!(take_pages(&mut region), []);
}

/// A read of one shard, from its beginning.
fn read_shard(shard: u64, after: Stamp, need: Stamp) -> Read {
    let (selection, seek) = (Selection::Only(vec![Shard(shard)]), Seek { after, ..Seek::default() });
    Read { selection, seek, need, ..read_from(0, u32::MAX) }
}

#[test]
fn a_poll_of_a_quiet_shard_goes_on_from_where_the_last_one_found_nothing() {
    let mut region = region_with(20);
    let poll = |region: &mut Region, serial, shard, after| {
        let read = read_shard(shard, after, Stamp::ZERO);
        let pages = ask(region, Read { id: ReadId { serial, ..read.id }, max_bytes: 0, ..read });
        region.send(0, Request::Cancel { cursor: read.id.cursor, lane: Lane(0) });
        pages
    };
    // Each page covers one record.
    assert!(poll(&mut region, 1, QUIET, Stamp::ZERO).len() >= 20);
    assert_eq!(poll(&mut region, 2, QUIET, Stamp::ZERO).len(), 1);
    let probe = read_shard(QUIET, Stamp::ZERO, Stamp::ZERO);
    let probe = Read { id: ReadId { serial: 3, ..probe.id }, max_bytes: 0, window_bytes: 0, ..probe };
    assert_eq!(ask(&mut region, probe)[0].through.position.index, 1);
    for serial in [4, 5] {
        let pages = poll(&mut region, serial, 0, Stamp::ZERO);
        assert_eq!(pages.iter().filter(|page| page.bytes() > 0).count(), 20);
    }
}

#[test]
fn a_parked_read_is_woken_by_its_own_shard() {
    let mut region = region_with(1);
    assert_eq!(ask(&mut region, Read { max_bytes: 1000, ..read_shard(QUIET, Stamp::ZERO, Stamp::MAX) }), []);
    (1..5).for_each(|serial| _ = region.stamp(&batch(0, serial)));
    assert_eq!(take_pages(&mut region), []);
    region.stamp(&atomic(WRITER, 0, &[0, 1]));
    assert!(matches!(&take_pages(&mut region)[..], [page] if page.bytes() > 0 && page.from == 0));
}

#[test]
fn many_tails_share_a_budget_of_writes_and_none_waits_long() {
    const TAILS: u64 = 1000;
    let mut region = region_with(1);
    let next = end_of(&ask(&mut region, read_from(1, 0))[0]);
    let tail = Read { max_bytes: 1 << 20, is_tailing: true, ..read_from(next, u32::MAX) };
    (1..=TAILS).for_each(|it| region.nodes[0].request_as(0, it, Request::Read(Box::new(tail.clone()))));
    let mut pages = Vec::new();
    for serial in 1..=20 {
        region.stamp(&batch(0, serial));
        pages.extend(take_pages(&mut region));
    }
    assert!(pages.len() < 4 * TAILS as usize, "{} pages for 20 records", pages.len());
    region.wait(Duration::from_millis(60));
    pages.extend(take_pages(&mut region));
    let newest = region.clock(0);
    assert_eq!(pages.iter().filter(|page| page.through.clock == newest).count(), TAILS as usize);
}
