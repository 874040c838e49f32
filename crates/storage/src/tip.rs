//! A stream's newest committed record, as memory and checkpoints both keep it.

use sennit_wire::{Hold, Index, Record, Summary, Wire};

#[derive(Clone, Debug, Wire)]
pub struct Tip {
    pub summary: Summary,
    /// Unknown when the tip was reached by a jump.
    pub holds: Option<Vec<Hold>>,
}

impl Default for Tip {
    fn default() -> Self {
        Self { summary: Summary::default(), holds: Some(Vec::new()) }
    }
}

impl Tip {
    pub fn index(&self) -> Index {
        self.summary.position.index
    }

    pub fn move_to(&mut self, record: &Record) {
        self.summary = *record.summary();
        self.holds.get_or_insert_default().clone_from(&record.header().holds);
    }

    /// Keeps the holds if this is no jump at all.
    pub fn jump_to(&mut self, summary: Summary, holds: Option<Vec<Hold>>) {
        if holds.is_some() || summary.position != self.summary.position {
            self.holds = holds;
        }
        self.summary = summary;
    }
}
