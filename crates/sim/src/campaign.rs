//! Many seeds on many cores.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Mutex;
use std::thread;

use crate::{Outcome, Tally, run_seed};

/// What came of many seeds. It does not depend on how they were shared out.
#[derive(Debug, Default)]
pub struct Campaign {
    pub seeds: u64,
    pub tally: Tally,
    pub failures: BTreeMap<u64, String>,
}

/// Runs the seeds on `jobs` threads. `watch` sees each outcome as it comes, and returns whether to go on.
pub fn run_seeds(
    seeds: impl Iterator<Item = u64> + Send,
    jobs: usize,
    watch: impl Fn(&Outcome, &Campaign) -> bool + Sync,
) -> Campaign {
    let (seeds, campaign) = (Mutex::new(Some(seeds)), Mutex::new(Campaign::default()));
    let next = || seeds.lock().expect("nothing panicked").as_mut()?.next();
    let work = || {
        while let Some(seed) = next() {
            let outcome = run_seed(seed, false);
            let mut campaign = campaign.lock().expect("nothing panicked");
            campaign.seeds += 1;
            campaign.tally.add(&outcome.tally);
            campaign.failures.extend(outcome.failure.clone().map(|failure| (seed, failure)));
            if !watch(&outcome, &campaign) {
                *seeds.lock().expect("nothing panicked") = None;
            }
        }
    };
    thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(work))));
    campaign.into_inner().expect("nothing panicked")
}

impl fmt::Display for Campaign {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.tally)?;
        for (seed, failure) in &self.failures {
            writeln!(f, "Seed {seed} failed: {}", failure.lines().take(2).collect::<Vec<_>>().join(" "))?;
        }
        write!(f, "{} seeds, {} failed.", self.seeds, self.failures.len())
    }
}
