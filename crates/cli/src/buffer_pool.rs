//! Recycles stripe-sized buffers, each of which the C library keeps in a memory mapping of its own.
//!
//! In a heap, connection buffers and sums settle between the chunks. The gaps that chunks of 1.3 MB leave are then too
//! small for weights of 2 MB, and stay resident (journal/node-memory.md). A mapping leaves no gap, but a new one costs a
//! page fault for each 4 KiB.
//!
//! Invariant: the pool holds at most [`MAX_FREE_BYTES`] of free blocks, and the rest return to the kernel.

use std::alloc::{GlobalAlloc, Layout, System};
use std::collections::VecDeque;
use std::sync::{Mutex, PoisonError};

pub const MIN_BLOCK_BYTES: usize = 384 << 10;
const MAX_BLOCK_BYTES: usize = 8 << 20;
const MAX_FREE_BYTES: usize = 32 << 20;
/// Sizes are rounded up to a multiple of this, so that the chunks of a model have a few sizes only.
const SIZE_STEP_BYTES: usize = 64 << 10;
const BLOCK_ALIGNMENT: usize = 16;

struct FreeBlock {
    start: *mut u8,
    layout: Layout,
}

// SAFETY: a free block has no other owner.
unsafe impl Send for FreeBlock {}

/// The free blocks, oldest first. The list is too small to be pooled itself, so growing it does not take the lock again.
pub struct BufferPool(Mutex<VecDeque<FreeBlock>>);

/// Returns the layout of the block that serves `layout`, or `None` if the pool does not serve it.
fn get_block_layout(layout: Layout) -> Option<Layout> {
    let is_pooled = (MIN_BLOCK_BYTES..=MAX_BLOCK_BYTES).contains(&layout.size()) && layout.align() <= BLOCK_ALIGNMENT;
    is_pooled.then(|| Layout::from_size_align(layout.size().next_multiple_of(SIZE_STEP_BYTES), BLOCK_ALIGNMENT).ok())?
}

fn count_bytes(blocks: &VecDeque<FreeBlock>) -> usize {
    blocks.iter().map(|block| block.layout.size()).sum()
}

impl BufferPool {
    pub const fn new() -> Self {
        Self(Mutex::new(VecDeque::new()))
    }

    fn update_blocks<T>(&self, update: impl FnOnce(&mut VecDeque<FreeBlock>) -> T) -> T {
        update(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// Takes the most recently freed block of `layout`, which is the most likely to be in a processor's cache.
    fn take_block(&self, layout: Layout) -> Option<*mut u8> {
        self.update_blocks(|blocks| {
            Some(blocks.remove(blocks.iter().rposition(|block| block.layout == layout)?)?.start)
        })
    }

    fn take_excess_block(&self) -> Option<FreeBlock> {
        self.update_blocks(|blocks| (count_bytes(blocks) > MAX_FREE_BYTES).then(|| blocks.pop_front())?)
    }
}

// SAFETY: every block comes from `System` and returns to it with one layout, which is a function of the caller's and at
// least as large and as aligned. A block is in the free list only between a `dealloc` and the next `alloc`.
unsafe impl GlobalAlloc for BufferPool {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let block_layout = get_block_layout(layout);
        let free_block = block_layout.and_then(|layout| self.take_block(layout));
        // SAFETY: the size is not zero.
        free_block.unwrap_or_else(|| unsafe { System.alloc(block_layout.unwrap_or(layout)) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let block_layout = get_block_layout(layout);
        match block_layout.and_then(|layout| self.take_block(layout)) {
            Some(block) => {
                // SAFETY: the block has at least `layout.size()` bytes.
                unsafe { block.write_bytes(0, layout.size()) };
                block
            }
            // SAFETY: the size is not zero.
            None => unsafe { System.alloc_zeroed(block_layout.unwrap_or(layout)) },
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(layout) = get_block_layout(layout) else {
            // SAFETY: `System` allocated the block with this layout.
            return unsafe { System.dealloc(block, layout) };
        };
        self.update_blocks(|blocks| blocks.push_back(FreeBlock { start: block, layout }));
        while let Some(FreeBlock { start, layout }) = self.take_excess_block() {
            // SAFETY: `System` allocated the block with this layout, and it has left the list.
            unsafe { System.dealloc(start, layout) };
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` is valid for the alignment, and that this pool owns `block`.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (get_block_layout(layout), get_block_layout(new_layout)) {
                (None, None) => System.realloc(block, layout, new_size),
                (old_block_layout, new_block_layout) if old_block_layout == new_block_layout => block,
                _ => move_block(self, block, layout, new_size),
            }
        }
    }
}

/// Reallocates by copying into a new block of `allocator`.
///
/// # Safety
/// The contract is that of [`GlobalAlloc::realloc`].
pub unsafe fn move_block(allocator: &impl GlobalAlloc, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
    // SAFETY: `new_size` is valid for the alignment, and the copy into the disjoint new block ends at the smaller size.
    unsafe {
        let new_block = allocator.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
        if !new_block.is_null() {
            new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
            allocator.dealloc(block, layout);
        }
        new_block
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_layout(size_bytes: usize) -> Layout {
        Layout::array::<u8>(size_bytes).unwrap()
    }

    #[test]
    fn freed_block_is_zeroed_and_reused_for_a_similar_size() {
        let (pool, first_layout, second_layout) =
            (BufferPool::new(), create_layout(1_000_000), create_layout(1_020_000));
        // SAFETY: each block is used within its layout and while it is allocated.
        unsafe {
            let first_block = pool.alloc(first_layout);
            first_block.write_bytes(7, first_layout.size());
            pool.dealloc(first_block, first_layout);
            let second_block = pool.alloc_zeroed(second_layout);
            assert_eq!(second_block, first_block);
            assert!(std::slice::from_raw_parts(second_block, second_layout.size()).iter().all(|byte| *byte == 0));
            assert_eq!(pool.update_blocks(|blocks| blocks.len()), 0);
        }
    }

    #[test]
    fn free_blocks_beyond_the_limit_are_released_oldest_first() {
        let (pool, layout) = (BufferPool::new(), create_layout(2 << 20));
        // SAFETY: the layout is not empty.
        let blocks: Vec<_> = (0..40).map(|_| unsafe { pool.alloc(layout) }).collect();
        // SAFETY: each block was allocated with `layout`.
        blocks.iter().for_each(|block| unsafe { pool.dealloc(*block, layout) });
        let kept_blocks: Vec<_> = pool.update_blocks(|blocks| blocks.iter().map(|block| block.start).collect());
        assert_eq!(kept_blocks, blocks[blocks.len() - MAX_FREE_BYTES / layout.size()..]);
    }

    #[test]
    fn block_keeps_its_contents_when_it_enters_changes_and_leaves_the_pooled_sizes() {
        let expected: Vec<u8> = (0..MIN_BLOCK_BYTES - 1).map(|index| (index % 251) as u8).collect();
        let mut block = expected.clone();
        for capacity in [MIN_BLOCK_BYTES + 1, MIN_BLOCK_BYTES + 2, MAX_BLOCK_BYTES, MAX_BLOCK_BYTES + 1] {
            block.reserve_exact(capacity - block.len());
            assert!(block.capacity() == capacity && block == expected);
        }
        for capacity in [MAX_BLOCK_BYTES, 0] {
            block.shrink_to(capacity);
            assert!(block == expected);
        }
    }
}
