//! Between the nodes of a region, about who holds which old records.

use sennit_wire::{Generation, Index, InventoryVersion, Stream, Wire};

use crate::state::Inventory;

#[derive(Clone, Debug, Wire)]
pub enum HistoryMessage {
    Inventory(Box<InventoryUpdate>),
    VouchRequest(VouchRequest),
    Vouch(Vouch),
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct InventoryUpdate {
    pub version: InventoryVersion,
    pub room_bytes: u64,
    /// The controller gives it no lanes yet, so no head waits for it to take a full member's place.
    pub was_lately_full: bool,
    /// The version of the receiver's inventory that the sender has.
    pub acknowledged: Option<InventoryVersion>,
    /// None if the receiver has acknowledged this version.
    pub inventory: Option<Inventory>,
    /// The sender's wall clock.
    pub wall_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Wire)]
pub(crate) struct VouchRequest {
    /// Random, so that no answer to an earlier request can pass for one to this.
    pub id: u64,
    pub stream: Stream,
    pub first: Index,
    pub last: Index,
    /// The sender has read the records up to this one in the bucket, so they need no vouchers.
    pub seen: Index,
    /// A voucher must have verified its copy against this generation, or a later one.
    pub verified: Generation,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Wire)]
pub(crate) struct Vouch {
    pub id: u64,
    /// The first and last index of each part that the voucher has, or knows to be trimmed.
    pub parts: Vec<(Index, Index)>,
}
