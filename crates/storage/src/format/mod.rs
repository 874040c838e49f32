//! The bytes on disk. Every decoder here takes hostile input.

pub mod blob;
pub mod bundle_parity;
pub mod identity;
pub mod index;
pub mod item;
pub mod names;
pub mod pack;
pub mod scan;
pub mod states;

use sennit_wire::{Schema, Stream, Wire};

use crate::{Identity, Trim};

/// The newest version of a data folder, which covers all in it but the indexes. A folder has the version that its
/// cluster [runs at](crate::Store::version).
pub const VERSION: u32 = sennit_wire::STORE_FORMAT;

/// The oldest version that is still read, which is that of release 0.3.
pub const MIN_VERSION: u32 = sennit_wire::BASE_VERSION;

/// Each write to the log begins a new block, so a torn write cannot harm what was synced before.
pub const BLOCK_BYTES: u64 = 4096;

/// No honest index or offset comes near this, and arithmetic below it cannot overflow.
pub const MAX_NUMBER: u64 = 1 << 62;

/// Lists what a data folder's files are made of, apart from records and the caller's opaque values.
pub fn describe(schema: &mut Schema) {
    Identity::describe(schema);
    item::MetaRecord::describe(schema);
    Vec::<(Stream, Trim)>::describe(schema);
    pack::PackDirectory::describe(schema);
    pack::PackTable::describe(schema);
    pack::PackedShard::describe(schema);
}
