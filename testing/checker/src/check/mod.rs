//! The checker: it files events as they come, and judges them at the end.
//!
//! ```text
//! outcomes      what exists was sent, was not refused, and has a stamp of its own
//! kept          what retention had to keep could be read, and was never said to be trimmed
//! starts        a read from a stamp, or of the last so many, began where it should
//! topics        a topic that a region had is found there, and ends with one count everywhere
//! lineage       follows each reader and its bookmarks, linking entries that were neighbours
//! chains        lays those links out, and says what each reader is still owed
//! real_time     the chains agree with the clock, and readers from the end start where they should
//! fences        a fenced writer changed nothing
//! guards        no tagged entry lies between a guard and its append, and conflicts name true rivals
//! completeness  a read to the end is owed nothing that was `due`
//! precedence    every reason for one entry to come before another; a `cycle` is a violation
//! timed         waits and flows, against the `timeline` of faults
//! ```

mod chains;
mod completeness;
mod cycle;
mod due;
mod fences;
mod guards;
mod kept;
mod keys;
mod lineage;
mod links;
mod outcomes;
mod precedence;
mod real_time;
mod starts;
mod timed;
mod timeline;
mod topics;

use chains::Chains;
use timeline::Timeline;

use crate::ledger::Ledger;
use crate::{Event, Header, Report, Time};

/// Judges a history that is fed to it one event at a time, keeping far less than the events.
pub struct Checker {
    ledger: Ledger,
    report: Report,
}

impl Checker {
    pub fn new(header: Header) -> Self {
        Self { ledger: Ledger::new(header), report: Report::default() }
    }

    pub fn record(&mut self, at: Time, event: &Event) {
        self.report.events += 1;
        self.ledger.record(at, event, &mut self.report);
    }

    pub fn finish(self) -> Report {
        let Self { mut ledger, mut report } = self;
        outcomes::check(&mut ledger, &mut report);
        let timeline = Timeline::new(&ledger);
        kept::check(&ledger, &timeline, &mut report);
        starts::check(&ledger, &timeline, &mut report);
        topics::check(&ledger, &timeline, &mut report);
        // Once readers contradict each other there is no order to judge, and stories about it would mislead.
        if let Some(trails) = lineage::follow(&ledger, &mut report) {
            let chains = Chains::new(&ledger, trails);
            real_time::check(&ledger, &chains, &mut report);
            fences::check(&ledger, &chains, &timeline, &mut report);
            guards::check(&ledger, &chains, &mut report);
            completeness::check(&ledger, &chains, &timeline, &mut report);
            precedence::check(&ledger, &chains, &mut report);
            timed::check(&ledger, &chains, &timeline, &mut report);
        }
        report.violations.sort_by_key(|violation| violation.promise);
        report
    }
}

/// Judges a history that is in memory.
pub fn check<'a>(header: &Header, events: impl IntoIterator<Item = &'a (Time, Event)>) -> Report {
    let mut checker = Checker::new(header.clone());
    events.into_iter().for_each(|(at, event)| checker.record(*at, event));
    checker.finish()
}
