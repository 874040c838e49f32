//! The verdict: what broke, and how much evidence each promise got.

use std::fmt;

use serde::Serialize;

use crate::Time;

/// The most counterexamples spelled out for one promise. One fault often causes thousands.
const EXAMPLES: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// Not a promise: the history contradicts itself, so its recorder is at fault.
    WellFormed,
    Durable,
    OneOrder,
    Atomic,
    Causal,
    Fresh,
    Once,
    DeadClients,
    Splits,
    Healing,
    Kept,
    Guarded,
}

impl Promise {
    /// In the order of `docs/PROMISES.md`.
    pub const ALL: [Promise; 11] = {
        use Promise::*;
        [Durable, OneOrder, Atomic, Causal, Fresh, Once, DeadClients, Splits, Healing, Kept, Guarded]
    };

    pub fn number(self) -> usize {
        self as usize
    }

    pub fn title(self) -> &'static str {
        match self {
            Self::WellFormed => "A well-formed history",
            Self::Durable => "Durable",
            Self::OneOrder => "One order in a region",
            Self::Atomic => "Atomic and serializable",
            Self::Causal => "Causal",
            Self::Fresh => "Fresh on request",
            Self::Once => "Once",
            Self::DeadClients => "Dead clients block nobody",
            Self::Splits => "Splits cost only staleness",
            Self::Healing => "Healing",
            Self::Kept => "Kept",
            Self::Guarded => "Guarded",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub promise: Promise,
    /// The counterexample, a sentence to a line.
    pub story: String,
}

/// How many chances of one kind a promise had to be seen broken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Evidence {
    pub promise: Promise,
    pub count: u64,
    pub what: &'static str,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Report {
    pub events: u64,
    /// The first few violations of each promise.
    pub violations: Vec<Violation>,
    pub evidence: Vec<Evidence>,
    /// All violations, counted by [`Promise::number`].
    counts: [u64; Promise::ALL.len() + 1],
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.violations.is_empty()
    }

    /// How many violations were found, including those that are not spelled out.
    pub fn violation_count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub fn is_broken(&self, promise: Promise) -> bool {
        self.counts[promise.number()] > 0
    }

    /// Zero means that the history could not have shown this promise broken.
    pub fn evidence_for(&self, promise: Promise) -> u64 {
        self.evidence
            .iter()
            .filter(|evidence| evidence.promise == promise)
            .map(|evidence| evidence.count)
            .sum()
    }

    #[cold]
    pub(crate) fn violate(&mut self, promise: Promise, story: impl FnOnce() -> String) {
        self.counts[promise.number()] += 1;
        if self.counts[promise.number()] <= EXAMPLES {
            self.violations.push(Violation { promise, story: story() });
        }
    }

    pub(crate) fn weigh(&mut self, promise: Promise, count: usize, what: &'static str) {
        self.evidence.push(Evidence { promise, count: count as u64, what });
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.promise {
            Promise::WellFormed => write!(f, "The history was recorded wrongly:")?,
            promise => write!(f, "Promise {} ({}) is broken:", promise.number(), promise.title())?,
        }
        self.story.lines().try_for_each(|line| write!(f, "\n  {line}"))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.violations.iter().try_for_each(|violation| writeln!(f, "{violation}\n"))?;
        for promise in Promise::ALL {
            let verdict = match (self.is_broken(promise), self.evidence_for(promise)) {
                (true, _) => "BROKEN",
                (false, 0) => "untested",
                (false, _) => "kept",
            };
            write!(f, "{:<30} {verdict}", format!("{}. {}", promise.number(), promise.title()))?;
            let mut separator = ": ";
            for evidence in self.evidence.iter().filter(|evidence| evidence.promise == promise) {
                write!(f, "{}{} {}", std::mem::replace(&mut separator, ", "), evidence.count, evidence.what)?;
            }
            writeln!(f)?;
        }
        write!(f, "{} events, {} violations", self.events, self.violation_count())
    }
}

/// A time or a wait, as counterexamples print it.
pub(crate) struct Seconds(pub Time);

impl fmt::Display for Seconds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:06} s", self.0 / 1_000_000_000, self.0 % 1_000_000_000 / 1_000)
    }
}
