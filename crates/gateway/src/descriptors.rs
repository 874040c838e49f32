//! The process's file descriptors. Callers may not take those that the disk and the other nodes need.
//!
//! See journal/243.

use std::io::stderr;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

/// One descriptor in this many is kept from callers.
const FILES_PER_RESERVED: u64 = 5;
const MAX_RESERVED_FILES: u64 = 4096;

const WARNING_INTERVAL: Duration = Duration::from_secs(10);

static LAST_SHORTAGE: Mutex<Option<Instant>> = Mutex::new(None);

/// How many files the process may open. Each port takes a fixed share of them.
pub fn file_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Whether a caller may keep one more descriptor.
///
/// POSIX hands out the lowest free number. So a high one shows that all below it are in use, whoever has them.
pub fn has_files_to_spare() -> bool {
    static WARNED: Mutex<Option<Instant>> = Mutex::new(None);

    let limit = file_limit();
    let first_reserved = limit - MAX_RESERVED_FILES.min(limit / FILES_PER_RESERVED);
    let lowest_free = rustix::io::fcntl_dupfd_cloexec(stderr(), 0);
    if lowest_free.is_ok_and(|file| (file.as_raw_fd() as u64) < first_reserved) {
        return true;
    }
    *LAST_SHORTAGE.lock() = Some(Instant::now());
    let mut warned = WARNED.lock();
    if warned.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL) {
        *warned = Some(Instant::now());
        tracing::warn!(
            limit,
            "turning new clients away for want of file descriptors; raise the limit on open files"
        );
    }
    false
}

/// Whether files are short, or have been since this time. A caller that is turned away gives back those that it had taken,
/// so the shortage may last only while it connects.
pub fn has_lacked_files_since(time: Instant) -> bool {
    !has_files_to_spare() || LAST_SHORTAGE.lock().is_some_and(|at| at >= time)
}
