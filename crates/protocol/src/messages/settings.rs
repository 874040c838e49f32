//! Between the epoch lane's head and every node of its region.

use sennit_wire::{Generation, RegionSettings, Wire};

#[derive(Clone, Debug, Wire)]
pub enum SettingsMessage {
    /// From a node that has yet to hear from this generation's head.
    Query,
    /// What the head of this generation has committed. Or, to that head, a higher revision that a node has learned.
    Committed(Generation, Box<RegionSettings>),
}
