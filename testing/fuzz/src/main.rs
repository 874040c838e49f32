//! Runs many cases on many cores, and says which failed.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::ExitCode;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use clap::Parser;
use sennit_fuzz::{Samples, Tally, Target, targets};

/// A case takes well under a second.
const HUNG_AFTER: Duration = Duration::from_secs(30);

/// Feeds hostile bytes to every decoder.
#[derive(Parser)]
struct Arguments {
    /// About how many inputs to try in all.
    #[arg(long, default_value_t = 110_000_000)]
    inputs: u64,
    /// Try only this target.
    #[arg(long)]
    target: Option<String>,
    /// The first seed of each target.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value_t = 8)]
    jobs: usize,
}

/// One target's work so far.
#[derive(Default)]
struct Progress {
    cases: u64,
    tally: Tally,
    failures: Vec<u64>,
    /// The seeds that are being run, and since when.
    running: BTreeMap<u64, Instant>,
}

fn main() -> ExitCode {
    let (arguments, samples, mut is_clean) = (Arguments::parse(), Samples::gather(), true);
    let chosen: Vec<_> =
        targets().filter(|it| arguments.target.as_ref().is_none_or(|name| name == it.name)).collect();
    let (shares, mut total) = (chosen.iter().map(|target| target.share).sum::<u64>(), Tally::default());
    println!("{:10} {:>12} {:>12} {:>12} {:>8}", "target", "inputs", "accepted", "peak bytes", "seconds");
    for target in chosen {
        let (began, inputs) = (Instant::now(), (arguments.inputs * target.share).div_ceil(shares));
        let Progress { tally, failures, .. } = run(target, &samples, inputs, &arguments);
        let Tally { inputs, accepted, peak_bytes } = tally;
        println!(
            "{:10} {inputs:12} {accepted:12} {peak_bytes:12} {:8}",
            target.name,
            began.elapsed().as_secs()
        );
        failures
            .iter()
            .for_each(|seed| println!("FAILED: --target {} --seed {seed} --inputs 1", target.name));
        is_clean &= failures.is_empty();
        total.add(tally);
    }
    println!("{:10} {:12} {:12}", "in all", total.inputs, total.accepted);
    if is_clean { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(target: &Target, samples: &Samples, inputs: u64, arguments: &Arguments) -> Progress {
    let progress = Mutex::new(Progress::default());
    let lock = || progress.lock().expect("no case runs under the lock");
    let next_seed = || {
        let mut progress = lock();
        let seed = arguments.seed + progress.cases;
        (progress.tally.inputs + (progress.running.len() as u64) < inputs && progress.failures.len() < 8)
            .then(|| {
                progress.cases += 1;
                progress.running.insert(seed, Instant::now());
                seed
            })
    };
    let work = || {
        while let Some(seed) = next_seed() {
            let (outcome, mut progress) =
                (catch_unwind(AssertUnwindSafe(|| target.run(samples, seed))), lock());
            progress.running.remove(&seed);
            match outcome {
                Ok(tally) => progress.tally.add(tally),
                Err(_) => {
                    progress.failures.push(seed);
                    progress.tally.inputs += 1;
                }
            }
        }
    };
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..arguments.jobs).map(|_| scope.spawn(work)).collect();
        while !workers.iter().all(|worker| worker.is_finished()) {
            std::thread::sleep(Duration::from_millis(20));
            if let Some((seed, _)) = lock().running.iter().find(|(_, began)| began.elapsed() > HUNG_AFTER) {
                println!("HUNG: --target {} --seed {seed} --inputs 1", target.name);
                std::process::exit(1);
            }
        }
    });
    progress.into_inner().expect("no case runs under the lock")
}
