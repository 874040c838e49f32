//! The smallest history that breaks each rule.

use sennit_checker::Promise::*;
use sennit_checker::*;

use crate::script::*;

#[test]
fn an_acknowledged_entry_is_lost() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).replay(EAST, &[0], &[]).breaks(Durable);
}

#[test]
fn a_delivered_entry_is_lost() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).follow(FAR, &[0], &[1]).replay(FAR, &[0], &[]).breaks(Durable);
}

#[test]
fn regions_differ_after_settling() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).mark(Event::Settled).replay(FAR, &[0], &[]).breaks(Durable);
}

#[test]
fn survivors_disagree_about_a_destroyed_region() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).follow(CENTRAL, &[0], &[1]).mark(Event::RegionDestroyed { region: EAST });
    script.mark(Event::Settled).replay(FAR, &[0], &[]).breaks(Durable);
}

#[test]
fn a_payload_is_corrupted() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).follow(EAST, &[0], &[1]);
    let Event::Delivered { digest, .. } = script.last() else { unreachable!() };
    *digest = 99;
    script.breaks(Durable);
}

#[test]
fn entries_are_trimmed_with_retention_off() {
    let mut script = Script::new();
    script.follow(EAST, &[0], &[]).stop(Ending::Trimmed).breaks(Durable);
}

#[test]
fn retention_does_not_excuse_losing_the_newest_entry() {
    let mut script = Script::new();
    script.header.may_trim = true;
    script.append(1, EAST, &[0]).append(2, EAST, &[0]).replay(EAST, &[0], &[1]).breaks(Durable);
}

#[test]
fn two_readers_of_a_region_disagree() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).append(2, FAR, &[0]);
    script.follow(EAST, &[0], &[1, 2]).follow(EAST, &[0], &[2, 1]).breaks(OneOrder);
}

#[test]
fn two_tails_disagree() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).begin(2, EAST, &[0]);
    script.tail(EAST, &[0]).gets(&[1, 2]).tail(EAST, &[0]).gets(&[2, 1]);
    assert!(script.report().is_broken(OneOrder));
}

#[test]
fn an_entry_is_inserted_behind_a_tail() {
    let mut script = Script::new();
    script.tail(EAST, &[0]).append(1, EAST, &[0]).append(2, FAR, &[0]).append(3, EAST, &[0]).gets(&[1, 3]);
    script.replay(EAST, &[0], &[1, 2, 3]).breaks(OneOrder);
}

#[test]
fn regions_order_one_chain_differently() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).begin(2, EAST, &[0]);
    script.follow(EAST, &[0], &[1, 2]).follow(FAR, &[0], &[2, 1]).breaks(OneOrder);
}

#[test]
fn a_resumed_bookmark_skips() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).begin(2, EAST, &[0]).begin(3, EAST, &[0]);
    script.follow(EAST, &[0], &[1, 2, 3]).resume(FAR, &[0], 1).gets(&[3]).breaks(OneOrder);
}

#[test]
fn a_reader_gets_another_shard() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).follow(EAST, &[1], &[1]).breaks(OneOrder);
}

#[test]
fn real_time_order_is_reversed() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).append(2, EAST, &[0, 1]).follow(FAR, &[0], &[2, 1]).breaks(OneOrder);
}

#[test]
fn a_follower_passes_over_an_earlier_append() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).append(2, EAST, &[0]).follow(EAST, &[0], &[2]).breaks(OneOrder);
}

#[test]
fn a_tail_passes_over_an_append_between_two_others() {
    let mut script = Script::new();
    script.tail(EAST, &[0]).append(1, EAST, &[0]).append(2, EAST, &[0]).append(3, EAST, &[0]);
    script.gets(&[1, 3]).breaks(OneOrder);
}

#[test]
fn a_tail_skips_what_began_after_it_opened() {
    let mut script = Script::new();
    script.tail(EAST, &[0]).mark(Event::ReadOpened { reader: 101 }).begin(1, EAST, &[0]).begin(2, EAST, &[0]);
    script.gets(&[2]).follow(EAST, &[0], &[1, 2]).breaks(OneOrder);
}

/// BUG-5210. Only what the true logs put before its time is excused, and only at its start.
#[test]
fn a_reader_from_a_time_skips_what_is_not_before_its_start() {
    let breaks_order = |before_start: &[u64], got: &[u64]| {
        let mut script = Script::new();
        script.reader(EAST, &[0], Start::Time, Until::Forever).append(9, EAST, &[0]).gets(&[9]);
        script.append(1, FAR, &[0]).append(2, FAR, &[0]).append(3, FAR, &[0]);
        before_start.iter().for_each(|&id| _ = script.mark(Event::BeforeStart { reader: 101, id }));
        script.gets(got).follow(EAST, &[0], &[9, 1, 2, 3]).report().is_broken(OneOrder)
    };
    assert!(!breaks_order(&[1], &[2, 3]));
    assert!(breaks_order(&[], &[2, 3]));
    assert!(breaks_order(&[1], &[3]));
    assert!(breaks_order(&[2], &[1, 3]));
}

#[test]
fn a_pipeline_is_reordered_abroad() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).by(7).begin(2, EAST, &[0]).by(7).follow(FAR, &[0], &[2, 1]).breaks(OneOrder);
}

#[test]
fn a_refusal_does_not_free_the_rest_of_a_pipeline() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).by(7).begin(2, EAST, &[0]).by(7).begin(3, EAST, &[0]).by(7);
    script.end(2, Outcome::Refused).follow(EAST, &[0], &[3, 1]).breaks(OneOrder);
}

#[test]
fn an_atomic_append_is_in_one_shard_only() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0, 1]).replay(FAR, &[0], &[1]).replay(FAR, &[1], &[]).breaks(Atomic);
}

#[test]
fn an_atomic_append_loses_a_shard() {
    let mut script = Script::new();
    script.append(1, EAST, &[0, 1]).follow(EAST, &[0], &[1]);
    let Event::Delivered { shards, .. } = script.last() else { unreachable!() };
    shards.pop();
    script.breaks(Atomic);
}

#[test]
fn an_atomic_append_is_delivered_for_each_shard() {
    let mut script = Script::new();
    script.append(1, EAST, &[0, 1]).follow(EAST, &[0, 1], &[1, 1]).breaks(Atomic);
}

#[test]
fn three_shards_form_a_cycle() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0, 1]).begin(2, FAR, &[1, 2]).begin(3, CENTRAL, &[2, 0]);
    script.follow(EAST, &[1], &[1, 2]).follow(EAST, &[2], &[2, 3]).follow(EAST, &[0], &[3, 1]);
    assert_eq!(script.breaks(Atomic).lines().count(), 4);
}

#[test]
fn readers_merge_two_shards_differently() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).begin(2, EAST, &[1]);
    script.follow(EAST, &[0, 1], &[1, 2]).follow(EAST, &[0, 1], &[2, 1]).breaks(Atomic);
}

#[test]
fn a_tail_starts_at_different_points_on_two_shards() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).begin(2, EAST, &[1]).begin(3, EAST, &[1]);
    script.tail(EAST, &[0, 1]).gets(&[1, 3]).follow(EAST, &[0, 1], &[1, 2, 3]).breaks(Atomic);
}

#[test]
fn an_effect_comes_before_its_cause() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).follow(EAST, &[0], &[1]).begin(2, EAST, &[1]).by(101);
    script.follow(FAR, &[0, 1], &[2, 1]);
    let story = "No order in far can satisfy all of these:\n\
        - append 1 (from east, shard 0) is before append 2 (from east, shard 1): \
        session 101 had the first acknowledged or delivered, and then began the second.\n\
        - append 2 (from east, shard 1) is before append 1 (from east, shard 0): \
        reader 102 in far got them in that order.";
    assert_eq!(script.breaks(Causal), story);
}

#[test]
fn a_cause_that_nobody_read_is_missing() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).begin(2, EAST, &[1]).by(1).follow(FAR, &[0, 1], &[2]).breaks(Causal);
}

#[test]
fn a_cause_is_missing_through_an_unread_shard_of_a_third_region() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).follow(CENTRAL, &[0], &[1]).begin(2, CENTRAL, &[5]).by(101);
    script
        .follow(CENTRAL, &[5], &[2])
        .begin(3, CENTRAL, &[1])
        .by(102)
        .follow(FAR, &[0, 1], &[3])
        .breaks(Causal);
}

#[test]
fn reading_a_then_writing_b_then_a_keeps_the_link() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).follow(CENTRAL, &[0], &[1]);
    script.begin(2, CENTRAL, &[1]).by(101).acknowledge(2).by(101).begin(3, CENTRAL, &[0]).by(101);
    script.follow(FAR, &[0], &[3, 1]).breaks(Causal);
}

#[test]
fn a_context_from_abroad_is_ignored() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).mark(Event::ContextExported { session: 1, context: 9 });
    script.mark(Event::ContextImported { session: 2, context: 9 }).append(2, FAR, &[1]).follow(
        FAR,
        &[0, 1],
        &[2],
    );
    assert!(script.breaks(Causal).contains("handed its context to session 2"));
}

#[test]
fn single_shard_readers_close_a_cycle_with_causality() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).begin(3, CENTRAL, &[1]).acknowledge(1).acknowledge(3);
    script.begin(2, EAST, &[1]).by(1).begin(4, CENTRAL, &[0]).by(3);
    script.follow(FAR, &[1], &[2, 3]).follow(FAR, &[0], &[4, 1]).breaks(Causal);
}

#[test]
fn a_moved_bookmark_misses_a_cause() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).append(2, CENTRAL, &[0]).begin(3, CENTRAL, &[1]).by(2);
    script.follow(EAST, &[0, 1], &[1]).resume(FAR, &[0, 1], 1).gets(&[3]).breaks(Causal);
}

#[test]
fn a_long_cycle_is_told_in_two_steps() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]);
    for id in 2..50 {
        script.begin(id, EAST, &[1]).by(1).acknowledge(id).by(1);
    }
    script.follow(FAR, &[0, 1], &(2..50).chain([1]).collect::<Vec<_>>());
    assert_eq!(script.breaks(Causal).lines().count(), 3);
}

#[test]
fn a_read_to_the_end_is_stale() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).replay(EAST, &[0], &[]).replay(EAST, &[0], &[1]).breaks(Fresh);
}

#[test]
fn a_tail_starts_before_the_end() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).tail(EAST, &[0]).gets(&[1]).breaks(Fresh);
}

#[test]
fn an_entry_was_never_sent() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).follow(EAST, &[0], &[1]).events.remove(0);
    script.breaks(Once);
}

#[test]
fn a_refused_append_appears() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).end(1, Outcome::Refused).follow(FAR, &[0], &[1]).breaks(Once);
}

#[test]
fn a_resumed_bookmark_repeats() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).follow(EAST, &[0], &[1]).resume(FAR, &[0], 1).gets(&[1]).breaks(Once);
}

#[test]
fn a_repeated_key_is_appended_again() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).keyed().acknowledge(1);
    script.begin(1, EAST, &[0]).keyed().end(1, Outcome::Acknowledged(Stamp(2))).breaks(Once);
}

#[test]
fn a_repeat_of_an_acknowledged_key_is_refused() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).keyed().acknowledge(1);
    script.begin(1, EAST, &[0]).keyed().end(1, Outcome::Refused).breaks(Once);
}

#[test]
fn a_key_that_was_called_not_appended_is_appended_by_another_attempt() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).keyed().end(1, Outcome::Refused);
    script.begin(1, EAST, &[0]).keyed().by(2).acknowledge(1).by(2).breaks(Once);
}

#[test]
fn a_reused_key_is_acknowledged_with_the_first_stamp_or_with_its_own() {
    for stamp in [1, 2] {
        let mut script = Script::new();
        script.begin(1, EAST, &[3]).keyed().acknowledge(1).mark(Event::KeyShared { id: 2, first: 1 });
        script.begin(2, EAST, &[19]).keyed().end(2, Outcome::Acknowledged(Stamp(stamp))).breaks(Once);
    }
}

#[test]
fn a_key_is_called_another_entry_s_and_is_not() {
    Script::new().begin(1, EAST, &[0]).keyed().end(1, Outcome::KeyReused).breaks(Once);
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).keyed().acknowledge(1).mark(Event::KeyShared { id: 2, first: 1 });
    script.begin(2, EAST, &[1]).keyed().begin(1, EAST, &[0]).keyed().end(1, Outcome::KeyReused).breaks(Once);
}

#[test]
fn a_key_is_forgotten_inside_its_window() {
    let mut script = Script::new();
    script.header.bounds.key_window_ms = Some(1000);
    script.begin(1, EAST, &[0]).keyed().acknowledge(1).wait_ms(900);
    script.begin(1, EAST, &[0]).keyed().end(1, Outcome::TooOld).breaks(Once);
}

#[test]
fn two_entries_share_a_stamp() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).begin(2, FAR, &[1]).end(2, Outcome::Acknowledged(Stamp(1))).breaks(Once);
}

#[test]
fn a_fenced_writer_appends() {
    let mut script = Script::new();
    script.open_writer(2).begin(1, EAST, &[0]).as_incarnation(1).acknowledge(1).breaks(DeadClients);
}

#[test]
fn a_fenced_writer_lands_after_its_successor() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).as_incarnation(1).open_writer(2).begin(2, EAST, &[0]).as_incarnation(2);
    script.follow(EAST, &[0], &[2, 1]).breaks(DeadClients);
}

#[test]
fn a_fenced_writer_lands_late() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).as_incarnation(1).open_writer(2);
    script.replay(EAST, &[0], &[]).replay(EAST, &[0], &[1]).breaks(DeadClients);
}

#[test]
fn a_reopened_writer_is_told_wrongly() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).mark(Event::WriterTold { id: 1, committed: false }).breaks(DeadClients);
}

#[test]
fn what_a_writer_was_told_is_committed_is_absent() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).as_incarnation(1).open_writer(2);
    script.mark(Event::WriterTold { id: 1, committed: true }).replay(EAST, &[0], &[]).breaks(DeadClients);
}

#[test]
fn a_faulty_recorder_is_told_apart_from_a_faulty_log() {
    let mut script = Script::new();
    script.acknowledge(1).begin(2, 9, &[0]).begin(3, EAST, &[0]).begin(3, EAST, &[0]).stop(Ending::Failed);
    script.follow(EAST, &[0], &[]).resume(EAST, &[0], 1).breaks(WellFormed);
    assert_eq!(script.report().violation_count(), 5);
}

#[test]
fn a_cause_is_skipped_after_an_atomic_entry_that_was_delivered_and_never_acknowledged() {
    let mut script = Script::new();
    script.tail(EAST, &[1, 2]).begin(1, EAST, &[0, 1]).gets(&[1]);
    script.append(2, EAST, &[1]).begin(3, EAST, &[2]).by(2).gets(&[3]).breaks(Causal);
}
