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
            if cpu_time().saturating_sub(before) > WARM_EVERY / 4 && sennit_wire::trial!("WARM", 1) == 1 {
                let mut reserve = Vec::<u8>::with_capacity(bytes);
                reserve
                    .spare_capacity_mut()
                    .iter_mut()
                    .step_by(PAGE_BYTES)
                    .for_each(|byte| _ = byte.write(0));
                hint::black_box(reserve);
            }
        }
    };
    // Without the thread the process is only slower.
    thread::Builder::new().name("memory".into()).spawn(warm).ok();
}
