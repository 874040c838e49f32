//! The seeds that every change must pass.

use std::num::NonZero;
use std::thread::available_parallelism;

use sennit_sim::{run_seed, run_seeds};

fn expect_clean(seeds: impl Iterator<Item = u64> + Send) {
    let campaign = run_seeds(seeds, available_parallelism().map_or(1, NonZero::get).min(8), |_, _| true);
    assert!(campaign.has_passed(), "{campaign}");
}

#[test]
fn a_few_seeds_keep_every_promise() {
    expect_clean(0..12);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn the_first_seeds_keep_every_promise() {
    expect_clean(0..100);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn seeds_that_once_failed_pass() {
    let words = include_str!("../../regressions.txt").lines().flat_map(|line| line.split('#').next());
    expect_clean(words.flat_map(str::split_whitespace).map(|seed| seed.parse().expect("a seed is a number")));
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn one_seed_gives_one_output() {
    for seed in 0..6 {
        let elsewhere = std::thread::spawn(move || run_seed(seed, true));
        let here = run_seed(seed, true);
        assert!(here.trace.lines().count() > 1000);
        assert!(here == elsewhere.join().unwrap(), "seed {seed} gave two outputs");
        assert_eq!(run_seed(seed, false).tally, here.tally, "tracing changed seed {seed}");
    }
}
