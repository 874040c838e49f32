//! Libraries over appends and reads: consumer groups, snapshots and state machines.

pub(crate) mod group;
pub(crate) mod snapshot;
pub(crate) mod state_machine;
mod batch;
