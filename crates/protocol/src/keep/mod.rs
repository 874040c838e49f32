//! What becomes of old records: how long they are kept, which disks hold them, and their copies in a bucket.

pub(crate) mod archive;
pub(crate) mod erasure;
pub(crate) mod history;
pub(crate) mod retention;
