//! Tests that drive real servers one event at a time. The test plays the controller, the network,
//! the disks and the clients.

mod atomic;
mod bad_input;
mod conditional;
mod control;
mod fairness;
mod full_region;
mod full_state;
mod model;
pub mod process;
mod region;
mod replay;
mod requests;
mod truth;

#[cfg(test)]
pub use self::process::{Process, cluster, member};
