//! One question about a lane's clock at a time, however many operations ask.
//!
//! Every read to the end asks the epoch lane, so its head would get a request for each. An answer is fresh only for those
//! who asked before its request was first sent. So whoever asks while one is in flight waits, and shares the next.
//!
//! A call that waits here keeps its own request and timer. If the shared one is lost, it is sent like any other.

use std::collections::BTreeMap;

use sennit_wire::{Lane, Time};

use super::ids::CallId;

#[derive(Default)]
pub struct SharedEnds {
    flights: BTreeMap<Lane, Flight>,
    lanes: BTreeMap<CallId, Lane>,
}

pub struct Flight {
    sent: CallId,
    /// Nobody waits for it after this.
    expires: Time,
    /// They asked before it was sent, and share its answer.
    pub earlier: Vec<CallId>,
    /// They asked since.
    pub later: Vec<CallId>,
}

impl SharedEnds {
    /// Has `call` wait for the request in flight, if there is one, and returns until when at most.
    pub fn wait(&mut self, now: Time, lane: Lane, call: CallId) -> Option<Time> {
        let flight = self.flights.get_mut(&lane).filter(|flight| now < flight.expires)?;
        flight.later.push(call);
        Some(flight.expires)
    }

    pub fn begin(&mut self, lane: Lane, sent: CallId, earlier: Vec<CallId>, expires: Time) {
        if let Some(expired) = self.flights.insert(lane, Flight { sent, expires, earlier, later: Vec::new() })
        {
            self.lanes.remove(&expired.sent);
        }
        self.lanes.insert(sent, lane);
    }

    pub fn finish(&mut self, answered: CallId) -> Option<(Lane, Flight)> {
        self.flights.remove_entry(&self.lanes.remove(&answered)?)
    }
}
