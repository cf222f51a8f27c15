//! The process's allocator: mimalloc for small objects, and one shared heap of the C library for buffers.
//!
//! A node allocates chunk-sized buffers on one thread and frees them on another. Per-thread heaps each grow to their own
//! peak, which doubles the resident memory. A single heap does not, but small objects would contend for its lock.
//! journal/round-speed.md has the measurements. Stripe-sized buffers stay out of the heap; see [`crate::buffer_pool`].
//!
//! Invariant: the size of a block alone determines which allocator owns it.

use std::alloc::{GlobalAlloc, Layout};

use mimalloc::MiMalloc;

use crate::buffer_pool::{BufferPool, move_block};

const MAX_SMALL_BYTES: usize = 8 << 10;

static BUFFERS: BufferPool = BufferPool::new();

struct SplitAllocator;

#[global_allocator]
static ALLOCATOR: SplitAllocator = SplitAllocator;

/// Makes all threads share one glibc heap, and keeps freed buffers in it: returning one to the kernel costs a page fault
/// for each 4 KiB of the next. Call it before the first thread is started.
pub fn configure_shared_heap() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    for (parameter, value) in [
        (libc::M_ARENA_MAX, 1),
        (libc::M_MMAP_THRESHOLD, crate::buffer_pool::MIN_BLOCK_BYTES as i32),
        (libc::M_TRIM_THRESHOLD, 256 << 20),
        (libc::M_TOP_PAD, 4 << 20),
    ] {
        // SAFETY: `mallopt` takes no pointers, and these parameters affect only future allocations.
        unsafe { libc::mallopt(parameter, value) };
    }
}

fn is_small(size_bytes: usize) -> bool {
    // SAFETY: the name ends with a NUL, and the first allocation precedes every other thread.
    static USES_ONLY_MIMALLOC: std::sync::LazyLock<bool> =
        std::sync::LazyLock::new(|| unsafe { !libc::getenv(c"MOEFED_WITHOUT_ALLOCATOR".as_ptr()).is_null() });
    *USES_ONLY_MIMALLOC || size_bytes <= MAX_SMALL_BYTES
}

// SAFETY: callers pass a block's current size in `layout`, so every call reaches the allocator that owns the block.
unsafe impl GlobalAlloc for SplitAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's contract is that of both allocators.
        unsafe { if is_small(layout.size()) { MiMalloc.alloc(layout) } else { BUFFERS.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's contract is that of both allocators.
        unsafe { if is_small(layout.size()) { MiMalloc.alloc_zeroed(layout) } else { BUFFERS.alloc_zeroed(layout) } }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: `layout.size()` selects the owner of `block`.
        unsafe {
            if is_small(layout.size()) { MiMalloc.dealloc(block, layout) } else { BUFFERS.dealloc(block, layout) }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: `layout.size()` selects the owner of `block`, and the caller guarantees that `new_size` is valid for
        // the alignment.
        unsafe {
            match (is_small(layout.size()), is_small(new_size)) {
                (true, true) => MiMalloc.realloc(block, layout, new_size),
                (false, false) => BUFFERS.realloc(block, layout, new_size),
                _ => move_block(self, block, layout, new_size),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_keeps_its_contents_when_it_moves_between_the_allocators() {
        let expected: Vec<u8> = (0..MAX_SMALL_BYTES).map(|index| (index % 251) as u8).collect();
        let mut block = expected.clone();
        for capacity in [MAX_SMALL_BYTES + 1, 1 << 20] {
            block.reserve_exact(capacity - block.len());
            assert_eq!((block.capacity(), &block), (capacity, &expected));
        }
        block.shrink_to_fit();
        assert_eq!((block.capacity(), &block), (MAX_SMALL_BYTES, &expected));
    }
}
