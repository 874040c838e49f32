//! Histories that look suspicious, and that the promises allow.

use sennit_checker::*;

use crate::script::*;

#[test]
fn regions_interleave_differently() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).append(2, FAR, &[0]);
    script.replay(EAST, &[0], &[1, 2]).replay(FAR, &[0], &[2, 1]).passes();
}

#[test]
fn appends_in_flight_together_are_concurrent() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0, 1]).by(7).begin(2, EAST, &[0]).by(7).begin(3, EAST, &[1]).by(7);
    script.replay(EAST, &[0, 1], &[3, 2, 1]).passes();
}

#[test]
fn a_delivery_on_one_shard_does_not_place_an_atomic_entry_on_another() {
    let mut script = Script::new();
    script.tail(EAST, &[1]).begin(1, EAST, &[0, 1]).follow(EAST, &[0], &[1]).append(2, EAST, &[1]);
    for id in [2, 1] {
        script.gets(&[id]);
        let Event::Delivered { reader, .. } = script.last() else { unreachable!() };
        *reader = 101;
    }
    script.passes();
}

#[test]
fn real_time_does_not_order_different_shards() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).append(2, EAST, &[1]).replay(EAST, &[0, 1], &[2, 1]).passes();
}

#[test]
fn a_bookmark_resumed_abroad_sees_another_order() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).append(2, FAR, &[0]).append(3, FAR, &[0]).replay(FAR, &[0], &[2, 1, 3]);
    script.follow(EAST, &[0], &[1, 2]).resume(FAR, &[0], 1).gets(&[2, 3]).passes();
}

#[test]
fn unknown_outcomes_appear_late_or_never() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).by(7).end(1, Outcome::Unknown).begin(2, EAST, &[0]).by(7).begin(
        3,
        EAST,
        &[0],
    );
    script.replay(EAST, &[0], &[2]).replay(EAST, &[0], &[2, 1]).passes();
}

#[test]
fn a_key_whose_outcome_was_unknown_succeeds_when_repeated() {
    let mut script = Script::new();
    script.begin(1, EAST, &[0]).keyed().end(1, Outcome::Unknown);
    script.begin(1, EAST, &[0]).keyed().by(2).acknowledge(1).by(2).replay(EAST, &[0], &[1]).passes();
}

#[test]
fn a_key_is_refused_to_another_entry_until_its_window_has_passed() {
    let mut script = Script::new();
    script.header.bounds.key_window_ms = Some(1000);
    script.begin(1, EAST, &[0]).keyed().acknowledge(1).mark(Event::KeyShared { id: 2, first: 1 });
    script.begin(2, EAST, &[1]).keyed().end(2, Outcome::KeyReused).wait_ms(1000);
    script.begin(1, EAST, &[0]).keyed().end(1, Outcome::TooOld);
    script.begin(2, EAST, &[1]).keyed().acknowledge(2).passes();
}

#[test]
fn a_destroyed_region_loses_what_it_had_not_shipped() {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).replay(EAST, &[0], &[1]).mark(Event::RegionDestroyed { region: EAST });
    script.mark(Event::Settled).replay(FAR, &[0], &[]).passes();
}

#[test]
fn retention_drops_each_shard_at_its_own_point() {
    let mut script = Script::new();
    script.header.may_trim = true;
    script.append(1, EAST, &[0, 1]).append(2, EAST, &[0]).append(3, EAST, &[0]);
    script.replay(EAST, &[0, 1], &[1, 2, 3]).replay(EAST, &[0, 1], &[1, 3]).passes();
}

#[test]
fn clock_uncertainty_excuses_a_close_call() {
    let mut script = Script::new();
    script.header.clock_uncertainty_ns = 1_000_000;
    script.append(1, EAST, &[0]).replay(EAST, &[0], &[]).passes();
}

#[test]
fn a_vacuous_pass_says_so() {
    let mut script = Script::new();
    let report = script.append(1, EAST, &[0]).passes();
    assert_eq!(report.evidence_for(Promise::Durable), 0);
    assert_eq!(report.to_string().matches("untested").count(), 10, "{report}");
}
