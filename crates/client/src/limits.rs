//! The limits on an entry's metadata.

pub const MAX_KEY_BYTES: usize = 1024;
pub const MAX_HEADERS: usize = 64;
/// For the names and values of all of an entry's headers.
pub const MAX_HEADERS_BYTES: usize = 16 << 10;
