//! Conditional appends, step by step. Shard `n` is in lane `n`, and a lane remembers two tags.

use std::time::Duration;

use sennit_wire::{Append, Body, MAX_TAGS, Principal, Receipt, Refusal, Shard, Stamp, Wire};

use super::region::Region;
use super::requests::{batch, conditional, since, under_key};
use crate::state::KeyClaim;

const A0: (u32, char) = (0, 'a');
const A1: (u32, char) = (1, 'a');
const A2: (u32, char) = (2, 'a');

fn two_lanes() -> Region {
    Region::new(&[&[0, 1], &[2, 3]])
}

fn transfer(writer: u64) -> Append {
    conditional(2, writer, &[0, 1], &[A0, A1], &[A0, A1])
}

fn conflict(stamp: Stamp) -> Receipt {
    Receipt::Refused(Refusal::Conflict(stamp))
}

#[test]
fn a_conflict_names_the_entry_in_the_way_and_reading_past_it_is_enough() {
    let mut region = two_lanes();
    let deposit = region.stamp(&conditional(2, 1, &[0], &[A0], &[]));
    region.stamp(&batch(0, 0));
    assert_eq!(region.append(&transfer(2)), conflict(deposit));
    let first = region.stamp(&since(deposit, transfer(3)));
    assert_eq!(region.stamp(&since(deposit, transfer(3))), first, "a retry does not conflict with itself");
    assert_eq!(region.append(&since(deposit, transfer(4))), conflict(first));
    region.truth.check_settled().unwrap();
}

#[test]
fn one_of_a_hundred_rivals_wins_and_no_time_passes() {
    let mut region = two_lanes();
    let rivals: Vec<_> = (1..=100).map(transfer).collect();
    rivals.iter().for_each(|rival| region.submit(rival));
    region.run();
    let Some(Receipt::Stamped(winner)) = region.truth.receipt(rivals[0].id) else { panic!("the first lost") };
    assert!(rivals[1..].iter().all(|rival| region.truth.receipt(rival.id) == Some(conflict(winner))));
}

/// Each is decided by the lane that the other reserves in. A deadlock would last until they timed out.
#[test]
fn rivals_with_different_coordinators_do_not_wait_for_each_other() {
    let mut region = two_lanes();
    let rivals = [under_key(transfer(1)), transfer(2)];
    rivals.iter().for_each(|rival| region.submit(rival));
    region.run();
    assert!(rivals.iter().all(|rival| region.truth.receipt(rival.id).is_some()));
}

fn three_lanes() -> Region {
    Region::new(&[&[0, 1], &[2, 3], &[4, 5]])
}

/// Lane 2 decides it.
fn wide_transfer(writer: u64) -> Append {
    conditional(3, writer, &[0, 1, 2], &[A0, A1, A2], &[A0, A1, A2])
}

#[test]
fn all_lanes_are_asked_at_once_and_a_dead_one_s_rivals_are_soon_freed() {
    let mut region = three_lanes();
    region.paused.insert(0);
    region.submit(&wide_transfer(1));
    region.run();
    assert!(region.transcript().contains("lane 1 commits Tags, OpenReservation"));
    region.wait(Duration::from_millis(500));
    region.stamp(&conditional(3, 2, &[1], &[A1], &[A1]));
}

#[test]
fn an_attempt_that_finds_a_tag_busy_frees_the_higher_lanes_and_waits_in_order() {
    let mut region = Region::new(&[&[0, 1], &[2, 3], &[4, 5], &[6, 7]]);
    let holder = conditional(4, 1, &[0, 3], &[(3, 'z')], &[A0]);
    region.submit(&holder);
    region.steps(1);
    region.paused.insert(6);
    let wide = conditional(4, 2, &[0, 1, 2], &[A0, A1, A2], &[]);
    region.submit(&wide);
    region.run();
    let transcript = region.transcript();
    assert!(transcript.contains("lane 0 tells lane 2 Busy"), "{transcript}");
    let passing = region.stamp(&conditional(4, 3, &[1], &[], &[A1]));
    assert_eq!(region.truth.receipt(wide.id), None);
    region.paused.clear();
    region.run();
    assert!(matches!(region.truth.receipt(wide.id), Some(Receipt::Stamped(stamp)) if stamp > passing));
    assert_eq!(region.nodes[4].server.report().totals.guard_fallbacks, 1);
    region.repeat_the_past();
    region.run();
    region.truth.check_settled().unwrap();
}

#[test]
fn one_of_a_hundred_rivals_on_three_lanes_wins_and_no_time_passes() {
    let mut region = three_lanes();
    let rivals =
        Vec::from_iter([under_key(wide_transfer(1))].into_iter().chain((2..=100).map(wide_transfer)));
    rivals.iter().for_each(|rival| region.submit(rival));
    region.run();
    let receipts = rivals.iter().map(|rival| region.truth.receipt(rival.id).expect("none is left waiting"));
    assert_eq!(receipts.filter(|receipt| matches!(receipt, Receipt::Stamped(_))).count(), 1);
    region.truth.check_settled().unwrap();
}

#[test]
fn tags_and_their_locks_outlive_the_head() {
    let mut region = two_lanes();
    let first = region.stamp(&transfer(1));
    // Lane 0 has locked the tag, and lane 1 has yet to hear.
    region.submit(&since(first, transfer(2)));
    region.transcript();
    region.steps(2);
    assert!(region.transcript().contains("lane 0 commits Tags, OpenReservation"));
    region.paused.insert(2);
    region.restart(0);
    region.place(0, &[1, 0]);
    region.run();

    assert_eq!(region.append(&conditional(2, 3, &[0], &[], &[A0])), conflict(first));
    let rival = since(first, conditional(2, 4, &[0], &[A0], &[A0]));
    region.submit(&rival);
    region.run();
    assert_eq!(region.truth.receipt(rival.id), None);
    region.paused.clear();
    let second = region.stamp(&since(first, transfer(2)));
    assert_eq!(region.append(&rival), conflict(second));
}

#[test]
fn a_lock_whose_coordinator_died_is_released() {
    let mut region = two_lanes();
    region.submit(&transfer(1));
    region.transcript();
    region.steps(2);
    region.restart(2);
    region.place(1, &[3, 2]);
    region.stamp(&conditional(2, 2, &[0], &[A0], &[A0]));
    region.wait(Duration::from_millis(100));
    region.truth.check_settled().unwrap();
}

/// The owner's appends overlap, so some guard would always hold the lock if the rival had to wait for a gap.
#[test]
fn pipelined_guards_do_not_starve_the_writer_that_fences_them() {
    let mut region = two_lanes();
    let owner = |writer| conditional(2, writer, &[0, 1], &[(1, 'z')], &[A0]);
    let fence = conditional(2, 1, &[0], &[A0], &[]);
    region.paused.insert(3);
    region.submit(&owner(2));
    region.run();
    region.submit(&fence);
    region.submit(&owner(3));
    region.run();
    region.paused.clear();
    region.run();
    let Some(Receipt::Stamped(fenced)) = region.truth.receipt(fence.id) else { panic!("the fence waits") };
    assert!(matches!(region.truth.receipt(owner(2).id), Some(Receipt::Stamped(stamp)) if stamp < fenced));
    assert_eq!(region.truth.receipt(owner(3).id), Some(conflict(fenced)));
}

#[test]
fn an_evicted_tag_makes_stale_only_the_guards_of_its_own_shard_that_have_not_read_it() {
    let mut region = two_lanes();
    let evicted = region.stamp(&conditional(2, 1, &[0], &[A0], &[]));
    (2..8).for_each(|writer| _ = region.stamp(&conditional(2, writer, &[2], &[(2, 'b')], &[])));
    let guarded = |writer| conditional(2, writer, &[0], &[], &[A0]);
    assert_eq!(region.append(&guarded(8)), Receipt::Refused(Refusal::StaleGuard(evicted)));
    region.stamp(&since(evicted, guarded(9)));
}

#[test]
fn a_keyed_repeat_gets_its_stamp_whatever_its_guards_but_not_with_other_tags() {
    let mut region = two_lanes();
    let first = under_key(transfer(1));
    let stamp = region.stamp(&first);
    let repeat = |writer| Append { id: transfer(writer).id, ..first.clone() };
    assert_eq!(region.stamp(&repeat(2)), stamp);
    assert_eq!(region.stamp(&since(stamp, repeat(3))), stamp);

    let mut other = repeat(4);
    let Body::Atomic { tagging: Some(tagging), .. } = &mut other.body else { unreachable!() };
    tagging.tags.pop();
    let claim = |append| KeyClaim::of(Principal(0), append).to_bytes();
    assert_ne!(claim(&other), claim(&first));
}

#[test]
fn bad_tags_are_refused_and_change_nothing() {
    let mut region = two_lanes();
    let many: Vec<_> = ('a'..).take(MAX_TAGS + 1).map(|name| (0, name)).collect();
    for (append, refusal) in [
        (conditional(2, 1, &[0], &many, &[]), Refusal::TooManyTags),
        (conditional(2, 2, &[0], &[A0], &many), Refusal::TooManyTags),
        (conditional(2, 3, &[0], &[A0], &[(2, 'a')]), Refusal::TagOnOtherShard(Shard(2))),
        (conditional(2, 4, &[0], &[A0, A1], &[]), Refusal::TagOnOtherShard(Shard(1))),
    ] {
        assert_eq!(region.append(&append), Receipt::Refused(refusal));
    }
    region.stamp(&transfer(6));
}

#[test]
fn an_entry_follows_a_guard_that_its_client_had_not_seen() {
    let mut region = two_lanes();
    let ahead = region.stamp(&batch(0, 0)).plus(1 << 20);
    let unseen = Append { after: Stamp::ZERO, ..since(ahead, conditional(2, 5, &[0], &[A0], &[A0])) };
    assert!(region.stamp(&unseen) > ahead);
}
