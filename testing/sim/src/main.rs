//! Runs one seed and tells its story, or runs many and sums them up.

use std::num::NonZero;
use std::process::ExitCode;
use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use clap::{ArgGroup, Parser};
use sennit_sim::{Family, Transcript, run_seed, run_seeds};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_EVERY: u64 = 5000;

/// Sennit's deterministic simulator. One seed always prints the same output.
#[derive(Parser)]
#[command(group = ArgGroup::new("what").required(true).args(["seed", "seeds"]))]
struct Arguments {
    /// What the seeds do.
    #[arg(long, value_enum, default_value_t = Family::Faults)]
    family: Family,
    /// Run this one seed.
    #[arg(long)]
    seed: Option<u64>,
    /// Print every message, step and fault of that seed.
    #[arg(long, conflicts_with = "seeds")]
    trace: bool,
    /// Trace only from this simulated second on.
    #[arg(long, requires = "trace", default_value_t = 0.0)]
    since: f64,
    /// Trace only up to this simulated second. A whole trace can take gigabytes.
    #[arg(long, requires = "trace", default_value_t = 1e6)]
    until: f64,
    /// Run this many seeds.
    #[arg(long)]
    seeds: Option<usize>,
    /// The first of them.
    #[arg(long, default_value_t = 0, conflicts_with = "seed")]
    from: u64,
    /// The distance between them. Some features depend on a seed's remainder by 8.
    #[arg(long, default_value = "1", conflicts_with = "seed")]
    step: NonZero<usize>,
    /// How many to run at once. The default is one for each core.
    #[arg(long, conflicts_with = "seed")]
    jobs: Option<NonZero<usize>>,
    /// Stop once this many have failed.
    #[arg(long, default_value_t = 50, conflicts_with = "seed")]
    max_failures: usize,
    /// Begin no seed after this many seconds, so that machines of different speeds end together.
    #[arg(long, default_value_t = u64::MAX, hide_default_value = true, conflicts_with = "seed")]
    max_seconds: u64,
}

fn main() -> ExitCode {
    let Arguments { family, seed, trace, since, until, seeds, from, step, jobs, max_failures, max_seconds } =
        Arguments::parse();
    let passed = if let Some(seed) = seed {
        Transcript::limit_trace(Duration::from_secs_f64(since)..Duration::from_secs_f64(until));
        let outcome = run_seed(family, seed, trace);
        println!("{outcome}");
        !outcome.verdict.is_failure()
    } else {
        let (began, jobs) = (Instant::now(), jobs.or(available_parallelism().ok()).map_or(1, NonZero::get));
        let seeds = (from..u64::MAX).step_by(step.get()).take(seeds.unwrap_or(0));
        let campaign = run_seeds(family, seeds, jobs, |outcome, campaign| {
            if outcome.verdict.is_failure() {
                eprintln!("seed {} failed", outcome.seed);
            }
            if campaign.seeds % PROGRESS_EVERY == 0 {
                eprintln!("{} seeds in {:.0?}", campaign.seeds, began.elapsed());
            }
            campaign.failures.len() < max_failures && began.elapsed().as_secs() < max_seconds
        });
        println!("{campaign}");
        eprintln!("took {:.1?} on {jobs} threads", began.elapsed());
        campaign.has_passed()
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
