//! Runs one seed and tells its story, or runs many and sums them up.

use std::num::NonZero;
use std::process::ExitCode;
use std::thread::available_parallelism;
use std::time::Instant;

use clap::{ArgGroup, Parser};
use sennit_sim::{run_seed, run_seeds};

const PROGRESS_EVERY: u64 = 5000;

/// Sennit's deterministic simulator. One seed always prints the same output.
#[derive(Parser)]
#[command(group = ArgGroup::new("what").required(true).args(["seed", "seeds"]))]
struct Arguments {
    /// Run this one seed.
    #[arg(long)]
    seed: Option<u64>,
    /// Print every message, step and fault of that seed.
    #[arg(long, conflicts_with = "seeds")]
    trace: bool,
    /// Run this many seeds.
    #[arg(long)]
    seeds: Option<u64>,
    /// The first of them.
    #[arg(long, default_value_t = 0, conflicts_with = "seed")]
    from: u64,
    /// How many to run at once. The default is one for each core.
    #[arg(long, conflicts_with = "seed")]
    jobs: Option<NonZero<usize>>,
    /// Stop once this many have failed.
    #[arg(long, default_value_t = 50, conflicts_with = "seed")]
    max_failures: usize,
}

fn main() -> ExitCode {
    let Arguments { seed, trace, seeds, from, jobs, max_failures } = Arguments::parse();
    let passed = if let Some(seed) = seed {
        let outcome = run_seed(seed, trace);
        println!("{outcome}");
        outcome.failure.is_none()
    } else {
        let (began, jobs) = (Instant::now(), jobs.or(available_parallelism().ok()).map_or(1, NonZero::get));
        let campaign = run_seeds(from..from.saturating_add(seeds.unwrap_or(0)), jobs, |outcome, campaign| {
            if outcome.failure.is_some() {
                eprintln!("seed {} failed", outcome.seed);
            }
            if campaign.seeds % PROGRESS_EVERY == 0 {
                eprintln!("{} seeds in {:.0?}", campaign.seeds, began.elapsed());
            }
            campaign.failures.len() < max_failures
        });
        println!("{campaign}");
        eprintln!("took {:.1?} on {jobs} threads", began.elapsed());
        campaign.has_passed()
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
