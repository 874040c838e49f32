//! What a replica sends to a reader, and when it stops.

use std::time::Duration;

use sennit_wire::{Index, Page, Read, ReadAnswer, Request, Response, Seek, Selection, Stamp};

use super::region::Region;
use super::requests::{batch, read};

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
