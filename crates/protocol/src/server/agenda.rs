//! Which lanes a round visits.
//!
//! Most rounds of a busy node are for one message or one fsync, and concern a few lanes. The interval's start and its
//! turn visit every lane in which the node has a role. So a change that nobody noted here is late by half an interval
//! at most, and is never lost.

use sennit_wire::Lane;

#[derive(Default)]
pub(super) struct Agenda {
    /// The lanes in which the last map gave this node a role.
    roles: Vec<Lane>,
    /// Those to advance next, perhaps with repeats.
    due: Vec<Lane>,
    /// Those that this round has advanced.
    visited: Vec<Lane>,
    /// Those that have staged a record, and have yet to see it fsynced.
    syncing: Vec<Lane>,
}

impl Agenda {
    pub fn set_roles(&mut self, lanes: Vec<Lane>) {
        self.add_all();
        self.roles = lanes;
        self.add_all();
    }

    pub fn roles(&self) -> &[Lane] {
        &self.roles
    }

    pub fn add(&mut self, lane: Lane) {
        self.due.push(lane);
    }

    pub fn add_all(&mut self) {
        self.due.extend_from_slice(&self.roles);
    }

    pub fn add_after_sync(&mut self, lane: Lane) {
        if !self.syncing.contains(&lane) {
            self.syncing.push(lane);
        }
    }

    pub fn handle_sync(&mut self) {
        self.due.append(&mut self.syncing);
    }

    /// The lanes that are due, ascending. Inputs may name lanes that do not exist.
    pub fn take_due(&mut self, lanes: u16) -> &[Lane] {
        self.due.retain(|lane| lane.0 < lanes);
        self.due.sort_unstable();
        self.due.dedup();
        let before = self.visited.len();
        self.visited.append(&mut self.due);
        &self.visited[before..]
    }

    /// Ends the round.
    pub fn take_visited(&mut self) -> Vec<Lane> {
        self.visited.sort_unstable();
        self.visited.dedup();
        std::mem::take(&mut self.visited)
    }
}
