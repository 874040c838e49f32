//! The seeds that every change must pass.

use std::num::NonZero;
use std::thread::available_parallelism;

use sennit_sim::{Family, run_seed, run_seeds};

fn expect_clean(family: Family, seeds: impl Iterator<Item = u64> + Send) {
    let campaign =
        run_seeds(family, seeds, available_parallelism().map_or(1, NonZero::get).min(8), |_, _| true);
    assert!(campaign.has_passed(), "{campaign}");
}

#[test]
fn a_few_seeds_keep_every_promise() {
    expect_clean(Family::Faults, 0..12);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn the_first_seeds_keep_every_promise() {
    expect_clean(Family::Faults, 0..100);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn the_first_lifetimes_agree_with_the_model() {
    expect_clean(Family::Lifetimes, 0..8);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn the_first_seeds_of_damage_are_repaired() {
    expect_clean(Family::Damage, 0..40);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn restless_programs_in_several_regions_skip_nothing() {
    expect_clean(Family::Readers, 0..18);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn seeds_that_once_failed_pass() {
    let words = include_str!("../../regressions.txt").lines().flat_map(|line| line.split('#').next());
    expect_clean(
        Family::Faults,
        words.flat_map(str::split_whitespace).map(|seed| seed.parse().expect("a seed is a number")),
    );
}

#[test]
#[ignore = "open bug: BUG-6208"]
#[should_panic(expected = "a disk is full: n6")]
fn open_bug_a_tiny_disk_does_not_stay_full() {
    expect_clean(Family::Faults, [25150908].into_iter());
}

#[test]
#[ignore = "open bug: BUG-6208"]
#[should_panic(expected = "south-1's disk is full")]
fn open_bug_a_lone_nodes_tiny_disk_does_not_stay_full() {
    expect_clean(Family::Faults, [3083].into_iter());
}

/// BUG-3860 and 3861.
#[test]
#[ignore = "long; .ci/run runs it"]
fn seeds_of_the_other_families_that_once_failed_pass() {
    expect_clean(Family::Lifetimes, [96000071].into_iter());
    expect_clean(Family::Readers, [96000070].into_iter());
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn one_seed_gives_one_output() {
    for seed in 0..6 {
        let elsewhere = std::thread::spawn(move || run_seed(Family::Faults, seed, true));
        let here = run_seed(Family::Faults, seed, true);
        assert!(here.trace.lines().count() > 1000);
        assert!(here == elsewhere.join().unwrap(), "seed {seed} gave two outputs");
        assert_eq!(run_seed(Family::Faults, seed, false).tally, here.tally, "tracing changed seed {seed}");
    }
}
