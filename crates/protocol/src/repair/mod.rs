//! What a node does about records that it should have, and that the flow between regions will not bring whole.
//!
//! | What is lacking | The answer |
//! |---|---|
//! | History that this node is to hold, or that its disk damaged | [`backfill`] pulls it from any node that has it |
//! | The middle of a write that a power cut tore | [`hole`] finds it, and the copy does not count until it is filled |
//! | Records that the bucket has lost | [`refill`] asks the other regions, and [`partial`] takes what they have left |
//! | Entries that the source's region has trimmed | [`tombstones`] keeps that trim out of this region |
//! | Entries that were trimmed before this region joined | [`patchwork`] joins the others' copies, and [`missed_trims`] says whose trim counts |
//! | Records that nobody has, once an operator accepts that | [`accepted_damage`] stores [`gap`] records in their place |
//!
//! [`crate::ship`] calls these, since repairs share its sessions and its part of the disk. Nothing here calls it.

mod accepted_damage;
mod backfill;
mod gap;
mod hole;
mod lost_end;
mod missed_trims;
mod partial;
mod patchwork;
mod refill;
mod tombstones;

pub(crate) use self::accepted_damage::AcceptedDamage;
pub(crate) use self::backfill::Backfill;
pub(crate) use self::gap::GapFiller;
pub(crate) use self::hole::end_of_hole;
pub(crate) use self::lost_end::stand_in_for_lost_end;
pub(crate) use self::missed_trims::MissedTrims;
pub(crate) use self::patchwork::Patchwork;
pub(crate) use self::tombstones::{MissedCutoffs, missed_tombstones};
