//! Asking the processor for memory before it is needed. See journal/655.
//!
//! These are hints, and do nothing on processors other than x86-64.

const LINE_BYTES: usize = 64;

/// Asks for the cache line in which `value` begins.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    safe_arch::prefetch_t0(value);
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}

/// Asks for the four lines from `start` on, as far as there are any. That is about one usual entry.
#[inline(always)]
pub fn prefetch_bytes<Byte>(bytes: &[Byte], start: usize) {
    const { assert!(size_of::<Byte>() == 1) };
    for line in 0..4 {
        if let Some(byte) = bytes.get(start + line * LINE_BYTES) {
            prefetch(byte);
        }
    }
}
