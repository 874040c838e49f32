//! One node's storage: a single append-only log, in segments, shared by all of its streams.
//!
//! The [`Store`] is pure bookkeeping, and lives on the protocol's thread. Whatever touches the
//! [`Disk`] or a payload's bytes is a [`Job`], which a driver runs elsewhere and hands back.
//!
//! ```text
//! stage, add, find ──▶ Store ──poll_job──▶ Job::run(disk) ──Done──▶ Store::handle_done
//! ```
//!
//! Nothing on disk is ever cut or changed. What fails its checksum becomes a gap, and the protocol
//! fills gaps from peers. Segments that are mostly padding, or that compress well, are rewritten as packs.
//! With a [`Bucket`], older records are also kept as objects, and the disk caches them.
//!
//! See journal/04.

/// Notes that a rare branch was taken, so that the simulator can show that it got here.
macro_rules! reached {
    ($mark:literal) => {
        tracing::debug!(mark = $mark)
    };
}

mod admission_cache;
mod apparatus;
mod archive;
mod cache;
mod catalog;
mod counted;
mod disk;
mod error;
mod extent_map;
mod format;
mod job;
mod options;
mod packed;
mod placement;
mod query;
mod ranges;
mod recovery;
mod replay;
mod rescan;
mod shard_masks;
mod span;
mod store;
mod stream_map;
mod tail;
mod tip;
mod trim;
mod writer;

pub use archive::{
    Archive, ArchiveReader, Bucket, BucketDone, BucketJob, BucketQueue, Erasing, Examination, Examined,
    Expectation, FileIdentity, Lost, MAX_OBJECT_BYTES, Marker, MemoryBucket, NAMES_PER_PAGE, Object,
    Publication, RegionFolder, Rewritten, Standing, Sweep, Swept, Unlisted, Upload, Verified, claim,
    describe_objects, read_cutoffs, read_cutoffs_after, read_manifest, upload,
};
pub use counted::CountedBytes;
pub use disk::{Capacity, Disk, FileDisk, MemoryDisk};
pub use error::{Failure, OpenError};
pub use format::describe as describe_format;
pub use format::identity::Identity;
pub use job::{Done, Job, JobQueue, Scratch};
pub use options::Options;
pub use placement::Placement;
pub use query::{Answer, Found, Query, Ticket, Want};
pub use ranges::RangeSet;
pub use recovery::{Recovered, RecoveredLane};
pub use store::{BucketOutcome, DropRules, HeldRange, Purge, SizeSample, Space, Store, TrimLimit};
pub use trim::Trim;
pub use writer::Lsn;
