//! The allocator.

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
