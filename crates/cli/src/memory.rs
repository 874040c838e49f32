//! The allocator.

use std::time::Duration;
use std::{hint, thread};

use sennit_node::cpu_time;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, for which the bindings have no name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
const PURGE_DELAY_MS: std::ffi::c_long = 60_000;

/// Left to itself, the allocator gives pages back after a second, and a busy node spends its time
/// faulting them in again: 10,000 faults a second, and a fifth of its peak rate.
#[expect(unsafe_code, reason = "the allocator's options have no safe interface")]
pub fn keep_freed_pages() {
    // SAFETY: it only stores a number, and is called before there is a second thread.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, PURGE_DELAY_MS) }
}

const PAGE_BYTES: usize = 4096;
/// The reserve is in pieces, which fit among the blocks in use. One large block would keep moving on to fresh memory.
const PIECE_BYTES: usize = 1 << 20;
const WARM_EVERY: Duration = Duration::from_millis(500);

/// While the process is busy, sees to it that the allocator has this much memory free and resident.
///
/// On a virtual machine the first touch of a huge page can take 5 ms. Queues grow during a stall,
/// and if that took fresh pages then one stall would cause the next.
pub fn keep_a_warm_reserve(bytes: usize) {
    let warm = move || {
        loop {
            let before = cpu_time();
            thread::sleep(WARM_EVERY);
            if cpu_time().saturating_sub(before) > WARM_EVERY / 4 {
                hint::black_box(Vec::from_iter((0..bytes / PIECE_BYTES).map(|_| touched_piece())));
            }
        }
    };
    // Without the thread the process is only slower.
    thread::Builder::new().name("memory".into()).spawn(warm).ok();
}

fn touched_piece() -> Vec<u8> {
    let mut piece = Vec::with_capacity(PIECE_BYTES);
    piece.spare_capacity_mut().iter_mut().step_by(PAGE_BYTES).for_each(|byte| _ = byte.write(0));
    piece
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// BUG-2741. Records grow and shrink with the load, and a few of each size stay in the cache.
    #[test]
    fn memory_that_records_of_one_size_have_left_is_used_for_those_of_the_next() {
        const LIVE_BYTES: usize = 128 << 20;
        let (mut pages, mut survivors) = (BTreeSet::new(), Vec::new());
        for bytes in [120, 150, 180, 220, 250, 310, 380].map(|kib| kib << 10) {
            let blocks = Vec::from_iter((0..LIVE_BYTES / bytes).map(|_| Vec::<u8>::with_capacity(bytes)));
            for start in blocks.iter().map(|block| block.as_ptr().addr()) {
                pages.extend(start / PAGE_BYTES..(start + bytes) / PAGE_BYTES);
            }
            survivors.extend(blocks.into_iter().step_by((4 << 20) / bytes / 2));
        }
        let used_mib = (pages.len() * PAGE_BYTES) >> 20;
        assert!(used_mib < 4 * (LIVE_BYTES >> 20), "{used_mib} MiB were used; see .cargo/config.toml");
    }
}
