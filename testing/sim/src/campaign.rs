//! Many seeds on many cores.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Mutex, mpsc};
use std::thread;
use std::time::Duration;

use crate::{Family, Outcome, Recipe, Tally, Verdict, run_seed};

/// A shorter campaign may miss a recipe by chance.
const MIN_SEEDS_FOR_EVERY_RECIPE: u64 = 1000;

/// In real time. A seed takes a few seconds, unless some node or client spins.
const SEED_LIMIT: Duration = Duration::from_secs(900);

/// What came of many seeds. It does not depend on how they were shared out.
#[derive(Debug, Default)]
pub struct Campaign {
    pub seeds: u64,
    /// Whether its family has an operator.
    has_recipes: bool,
    pub tally: Tally,
    pub failures: BTreeMap<u64, String>,
    /// The seeds that met only the delays which `traced.txt` lists for them.
    pub traced: BTreeMap<u64, String>,
}

impl Campaign {
    /// No seed failed, and each of the operator's recipes was tested.
    pub fn has_passed(&self) -> bool {
        self.failures.is_empty() && self.missing_recipes().next().is_none()
    }

    fn missing_recipes(&self) -> impl Iterator<Item = Recipe> {
        self.tally.untested_recipes().filter(|_| self.has_recipes && self.seeds >= MIN_SEEDS_FOR_EVERY_RECIPE)
    }
}

/// Runs the seeds on `jobs` threads. `watch` sees each outcome as it comes, and returns whether to go on.
pub fn run_seeds(
    family: Family,
    seeds: impl Iterator<Item = u64> + Send,
    jobs: usize,
    watch: impl Fn(&Outcome, &Campaign) -> bool + Sync,
) -> Campaign {
    let campaign = Campaign { has_recipes: family == Family::Faults, ..Campaign::default() };
    let (seeds, campaign) = (Mutex::new(Some(seeds)), Mutex::new(campaign));
    let next = || seeds.lock().expect("nothing panicked").as_mut()?.next();
    let work = || {
        while let Some(seed) = next() {
            let outcome = unless_it_spins(seed, SEED_LIMIT, move |seed| run_seed(family, seed, false));
            let mut campaign = campaign.lock().expect("nothing panicked");
            campaign.seeds += 1;
            campaign.tally.add(&outcome.tally);
            match outcome.verdict.clone() {
                Verdict::Passed => {}
                Verdict::Traced(delays) => _ = campaign.traced.insert(seed, delays),
                Verdict::Failed(failure) => _ = campaign.failures.insert(seed, failure),
            }
            if !watch(&outcome, &campaign) {
                *seeds.lock().expect("nothing panicked") = None;
            }
        }
    };
    thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(work))));
    campaign.into_inner().expect("nothing panicked")
}

/// Fails the seed at the limit. Its thread cannot be stopped, and runs until the process ends.
fn unless_it_spins(seed: u64, limit: Duration, run: impl FnOnce(u64) -> Outcome + Send + 'static) -> Outcome {
    let (sender, outcome) = mpsc::channel();
    thread::spawn(move || sender.send(run(seed)).ok());
    outcome.recv_timeout(limit).unwrap_or_else(|_| Outcome {
        seed,
        choices: String::new(),
        verdict: Verdict::Failed(format!("it gave no verdict within {limit:?}, so it probably spins")),
        tally: Tally::default(),
        trace: String::new(),
    })
}

impl fmt::Display for Campaign {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.tally)?;
        for (seed, delays) in &self.traced {
            writeln!(f, "Seed {seed} met {delays}")?;
        }
        for (seed, failure) in &self.failures {
            writeln!(f, "Seed {seed} failed: {}", failure.lines().take(2).collect::<Vec<_>>().join(" "))?;
        }
        for recipe in self.missing_recipes() {
            writeln!(f, "The campaign failed: the recipe {recipe:?} never ran to completion.")?;
        }
        write!(f, "{} seeds, {} failed.", self.seeds, self.failures.len())?;
        if !self.traced.is_empty() {
            write!(f, " {} more met open bugs.", self.traced.len())?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_that_never_ends_is_named_and_fails() {
        let outcome = unless_it_spins(7, Duration::from_millis(1), |_| {
            loop {
                thread::park();
            }
        });
        assert_eq!((outcome.seed, outcome.verdict.is_failure()), (7, true));
    }
}
