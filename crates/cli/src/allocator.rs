//! The allocator: mimalloc, behind a stack of freed blocks for each thread and small size, as in glibc's tcache.
//!
//! mimalloc hands out the rest of a page before it reuses a freed block. A node's messages live for microseconds, so they
//! would cycle through megabytes, and each would miss the processor's cache. A stack returns the block that was used last.
//! See journal/495.

#![expect(unsafe_code, reason = "an allocator has no safe interface")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use libmimalloc_sys::{mi_free, mi_malloc, mi_realloc};
use mimalloc::MiMalloc;

/// Small sizes are rounded up to a multiple of this. It is also the alignment of `mi_malloc`'s blocks of such sizes.
const STEP_BYTES: usize = 16;
const MAX_SMALL_BYTES: usize = 1024;

/// So a thread keeps at most 1 MiB.
const MAX_STACKED: usize = 32;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

struct Allocator;

/// The addresses are kept here, since a list through the blocks would wait for each one's memory.
struct Stack {
    len: Cell<usize>,
    blocks: [Cell<*mut u8>; MAX_STACKED],
}

struct Stacks([Stack; MAX_SMALL_BYTES / STEP_BYTES]);

thread_local! {
    static STACKS: Stacks = const { Stacks([const { Stack::new() }; _]) };
}

impl Stack {
    const fn new() -> Self {
        Self { len: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; _] }
    }

    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        self.len.set(self.len.get().checked_sub(1)?);
        self.blocks.get(self.len.get()).map(Cell::get)
    }

    /// Returns whether there was room.
    #[inline]
    fn push(&self, block: *mut u8) -> bool {
        let Some(top) = self.blocks.get(self.len.get()) else { return false };
        top.set(block);
        self.len.set(self.len.get() + 1);
        true
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for stack in &self.0 {
            while let Some(block) = stack.pop() {
                // SAFETY: it came from `mi_malloc`, and only the stack had it.
                unsafe { mi_free(block.cast()) };
            }
        }
    }
}

/// Which stack keeps such blocks, if any does.
#[inline]
fn class_of(layout: Layout) -> Option<usize> {
    let class = layout.size().wrapping_sub(1) / STEP_BYTES;
    (class < MAX_SMALL_BYTES / STEP_BYTES && layout.align() <= STEP_BYTES).then_some(class)
}

// SAFETY: every block is mimalloc's. One with a class has that class's whole size, so it fits any layout of the class.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: these take any size. `MiMalloc` always asks for an alignment, which is slower and can waste a size class.
        unsafe {
            match class_of(layout) {
                Some(class) => match STACKS.try_with(|stacks| stacks.0[class].pop()) {
                    Ok(Some(block)) => block,
                    _ => mi_malloc((class + 1) * STEP_BYTES).cast(),
                },
                None if layout.align() <= STEP_BYTES => mi_malloc(layout.size()).cast(),
                None => MiMalloc.alloc(layout),
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives up a block that was allocated with this layout.
        unsafe {
            let stacked = class_of(layout).map(|class| STACKS.try_with(|stacks| stacks.0[class].push(block)));
            if stacked != Some(Ok(true)) {
                mi_free(block.cast());
            }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's layout is valid, and a block has at least its size.
        unsafe {
            if class_of(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, new_bytes: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the block and for the new layout. A new block does not overlap one in use.
        unsafe {
            let new = Layout::from_size_align_unchecked(new_bytes, old.align());
            match (class_of(old), class_of(new)) {
                (None, None) if old.align() <= STEP_BYTES => mi_realloc(block.cast(), new_bytes).cast(),
                (None, None) => MiMalloc.realloc(block, old, new_bytes),
                (before, after) if before == after => block,
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, old.size().min(new_bytes));
                        self.dealloc(block, old);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{slice, thread};

    use super::*;

    #[test]
    fn blocks_are_aligned_and_keep_their_bytes_as_they_are_resized_and_reused() {
        let churn = |seed| {
            let (mut random, mut held) =
                (fastrand::Rng::with_seed(seed), Vec::<(*mut u8, Layout, u8)>::new());
            for _ in 0..20_000 {
                let most_bytes = 1 << random.u32(1..13);
                let mut layout =
                    Layout::from_size_align(random.usize(1..=most_bytes), 1 << random.u32(..7)).unwrap();
                // SAFETY: each block is used within its layout, and only while it is held.
                unsafe {
                    let is_filled =
                        |block, bytes, fill| slice::from_raw_parts(block, bytes).iter().all(|it| *it == fill);
                    let block = if held.len() < random.usize(1..400) {
                        let block = Allocator.alloc_zeroed(layout);
                        assert!(is_filled(block.cast_const(), layout.size(), 0));
                        block
                    } else {
                        let (block, old, fill) = held.swap_remove(random.usize(..held.len()));
                        assert!(is_filled(block, old.size(), fill));
                        if random.bool() {
                            Allocator.dealloc(block, old);
                            continue;
                        }
                        layout = Layout::from_size_align(layout.size(), old.align()).unwrap();
                        let block = Allocator.realloc(block, old, layout.size());
                        assert!(is_filled(block, old.size().min(layout.size()), fill));
                        block
                    };
                    assert_eq!(block.addr() % layout.align(), 0, "{layout:?}");
                    let fill = random.u8(1..);
                    block.write_bytes(fill, layout.size());
                    held.push((block, layout, fill));
                }
            }
        };
        thread::scope(|scope| (0..4).for_each(|seed| drop(scope.spawn(move || churn(seed)))));
    }

    #[test]
    fn the_last_block_to_be_freed_is_the_next_to_be_used() {
        let first = std::hint::black_box(vec![1_u8; 200]).as_ptr();
        assert_eq!(std::hint::black_box(vec![2_u8; 193]).as_ptr(), first);
    }
}
