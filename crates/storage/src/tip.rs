//! A stream's newest committed record, as memory and checkpoints both keep it.

use sennit_wire::{Index, OpenReservation, Record, StreamState, Wire};

#[derive(Clone, Debug, Wire)]
pub struct Tip {
    pub stream_state: StreamState,
    /// Unknown when the tip was reached by a jump.
    pub open_reservations: Option<Vec<OpenReservation>>,
}

impl Default for Tip {
    fn default() -> Self {
        Self { stream_state: StreamState::default(), open_reservations: Some(Vec::new()) }
    }
}

impl Tip {
    pub fn index(&self) -> Index {
        self.stream_state.position.index
    }

    pub fn move_to(&mut self, record: &Record) {
        self.stream_state = *record.stream_state();
        self.open_reservations.get_or_insert_default().clone_from(&record.header().open_reservations);
    }

    /// Keeps the open reservations if this is no jump at all.
    pub fn jump_to(&mut self, stream_state: StreamState, open_reservations: Option<Vec<OpenReservation>>) {
        if open_reservations.is_some() || stream_state.position != self.stream_state.position {
            self.open_reservations = open_reservations;
        }
        self.stream_state = stream_state;
    }
}
