//! The bytes on disk. Every decoder here takes hostile input.

pub mod blob;
pub mod identity;
pub mod index;
pub mod item;
pub mod names;
pub mod scan;

/// The version of everything in a data folder but the indexes.
pub const VERSION: u32 = 1;

/// Each write to the log begins a new block, so a torn write cannot harm what was synced before.
pub const BLOCK_BYTES: u64 = 4096;

/// No honest index or offset comes near this, and arithmetic below it cannot overflow.
pub const MAX_NUMBER: u64 = 1 << 62;
