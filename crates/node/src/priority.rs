//! Lets threads that no append waits for give way to those that one does, with no risk of starving them.
//!
//! Such a thread keeps its weight, and so its share of a busy CPU. Only its turn comes later:
//!
//! - Under `SCHED_BATCH`, it takes the CPU from nobody as it wakes.
//! - From Linux 6.12, a thread with a long time slice loses the CPU to one with the usual slice that wakes.
//!
//! Neither needs a privilege. `SCHED_IDLE` would starve the thread, and leaving it does need one.
//!
//! See journal/652.

/// For the calling thread, and those that it starts. It does nothing if the kernel refuses, or if an operator has chosen a policy.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "these calls have no safe interface")]
pub fn give_way() {
    /// The usual slice is at most 3 ms.
    const SLICE_NANOS: u64 = 6_000_000;

    // SAFETY: it holds only integers.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    let size = size_of_val(&attributes) as libc::c_uint;
    // SAFETY: the pointer and the size are those of `attributes`.
    let read = unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) };
    if read == 0 && attributes.sched_policy == libc::SCHED_OTHER as u32 {
        (attributes.sched_policy, attributes.sched_runtime) = (libc::SCHED_BATCH as u32, SLICE_NANOS);
        // SAFETY: the kernel has set `attributes.size` to no more than its true size.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
}

#[cfg(not(target_os = "linux"))]
pub fn give_way() {}
