//! The checker: it files events as they come, and judges them at the end.

mod outcomes;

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
