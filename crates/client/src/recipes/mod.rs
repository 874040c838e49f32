//! Libraries over appends and reads: consumer groups, snapshots and state machines.

pub(crate) mod batch;
pub(crate) mod group;
pub mod kafka_groups;
mod salvage;
pub(crate) mod snapshot;
pub(crate) mod state_machine;
pub mod topic_size;
