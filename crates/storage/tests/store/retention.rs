//! Retention frees space, and never lets a reader skip an entry unawares.

use std::time::Duration;

use sennit_storage::*;
use sennit_wire::*;

use crate::rig::*;

fn by_size() -> Options {
    Options { retain_bytes: Some(256 << 10), ..small() }
}

fn by_age() -> Options {
    Options { retain_age: Some(Duration::from_secs(8)), ..small() }
}

fn is_trimmed(rig: &mut Rig, stream: Stream, shard: u32, after: Index) -> bool {
    let seek = Seek { after: clock(stream, after), ..from(0) };
    rig.ask(stream, seek, Want::Runs(only(shard)), 1) == Answer::Trimmed
}

#[test]
fn a_bookmark_is_refused_exactly_when_its_shard_lost_a_later_entry() {
    let mut rig = Rig::new(by_size());
    rig.fill(LOCAL, 1..=300);
    assert!(rig.disk.used_bytes() < 320 << 10);
    let mut rig = rig.crash();
    let trim = rig.store.trim(LOCAL).through;
    let lost = trim.position.index / 10 * 10;
    assert!(is_trimmed(&mut rig, LOCAL, 2, lost - 1) && !is_trimmed(&mut rig, LOCAL, 2, lost));
    assert_eq!(rig.page(LOCAL, from(0), only(4), 1).trimmed_links, Some(trim.links));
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
        assert!(index < 300 || rig.disk.used_bytes() < 320 << 10);
    }
}

#[test]
fn nothing_is_dropped_until_it_has_been_shipped() {
    let mut rig = Rig::new(by_size());
    rig.shipped[Origin(0)] = Epoch(50);
    rig.pass(100);
    rig.fill(LOCAL, 1..=300);
    assert!((40..=50).contains(&rig.store.trim(LOCAL).through.position.index));
}

#[test]
fn an_idle_store_expires_its_last_entries_and_then_writes_nothing() {
    let mut rig = Rig::new(by_age());
    rig.fill(LOCAL, 1..=3);
    (0..79).for_each(|_| rig.pass(100));
    assert_eq!(rig.read(LOCAL, 1).len(), 3);
    (0..25).for_each(|_| rig.pass(100));
    assert!(is_trimmed(&mut rig, LOCAL, 0, 2));
    let files = rig.disk.list().unwrap();
    (0..100).for_each(|_| rig.pass(10_000));
    assert_eq!(rig.disk.list().unwrap(), files);
    let page = rig.crash().page(LOCAL, from(0), only(6), 1);
    assert_eq!((page.at_end, page.holds), (true, header(LOCAL, 3).holds));
}

#[test]
fn a_trim_over_a_gap_assumes_that_every_shard_lost_entries() {
    let mut rig = Rig::new(by_size());
    rig.fill(REMOTE, 50..=200);
    assert!(is_trimmed(&mut rig, REMOTE, 4, 20));
}

#[test]
fn a_trim_accounts_for_older_records_in_newer_segments() {
    let mut rig = Rig::new(by_size());
    rig.fill(REMOTE, 11..=19);
    rig.fill(REMOTE, 1..=10);
    rig.fill(LOCAL, 1..=100);
    assert!(is_trimmed(&mut rig, REMOTE, 2, 9) && !is_trimmed(&mut rig, REMOTE, 2, 10));
}

#[test]
fn a_peers_trim_closes_gaps_and_raises_only_a_remote_tip() {
    let mut peer = Rig::new(by_age());
    peer.fill(LOCAL, 1..=10);
    peer.fill(REMOTE, 1..=10);
    (0..4).for_each(|_| peer.pass(10_000));
    let mut rig = Rig::new(small());
    for stream in [LOCAL, REMOTE] {
        rig.store.adopt_trim(stream, &Trim::from_bytes(peer.store.trim(stream).to_bytes()).unwrap());
    }
    assert_eq!((rig.tip(LOCAL), rig.tip(REMOTE)), (0, 10));
    rig.store.install(LANE, *peer.store.tip(LOCAL), "ten".into());
    rig.store.adopt_trim(LOCAL, peer.store.trim(LOCAL));
    rig.settle();
    let mut rig = rig.crash();
    for stream in [LOCAL, REMOTE] {
        assert_eq!((rig.gaps(stream), rig.store.tip_holds(stream)), (vec![], peer.store.tip_holds(stream)));
        assert!(is_trimmed(&mut rig, stream, 2, 9) && !is_trimmed(&mut rig, stream, 4, 1));
    }
}

#[test]
fn a_read_that_races_with_a_deletion_is_not_damage() {
    let mut rig = Rig::new(by_age());
    rig.fill(LOCAL, 1..=20);
    rig.store.find(Query { stream: LOCAL, seek: from(1), want: Want::Runs(only(0)), max_bytes: 1 });
    let read = rig.store.poll_job().unwrap();
    rig.pass(10_000);
    let answered = rig.store.handle_done(read.run(&rig.disk, &mut Scratch::default())).unwrap();
    assert_eq!((answered.unwrap().1, rig.store.report().damage_found), (Answer::Trimmed, 0));
}
