//! The system allocator for short commands, and mimalloc for everything else.
//!
//! mimalloc is faster in a node and in large statements, but its first allocations cost a short
//! command a fifth more page faults. A process therefore moves to it after a number of allocations.
//! Each block is freed and resized by the allocator that owns it. See `journal/decisions/process-start.md`.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering};

use mimalloc::MiMalloc;
use mimalloc::sys::mi_any_heap_contains;

/// A commit of three rows makes about 3,000 allocations.
const SYSTEM_ALLOCATION_COUNT: usize = 10_000;

#[global_allocator]
static ALLOCATOR: SwitchingAllocator = SwitchingAllocator { allocation_count: AtomicUsize::new(0) };

struct SwitchingAllocator {
    /// Stops growing at the threshold, so that threads only read it from then on.
    allocation_count: AtomicUsize,
}

impl SwitchingAllocator {
    fn has_switched(&self) -> bool {
        self.allocation_count.load(Ordering::Relaxed) >= SYSTEM_ALLOCATION_COUNT
    }

    /// Counts an allocation and returns whether mimalloc should serve it.
    fn count_allocation(&self) -> bool {
        let has_switched = self.has_switched();
        if !has_switched {
            self.allocation_count.fetch_add(1, Ordering::Relaxed);
        }
        has_switched
    }

    /// The counter never decreases, and a block's allocation happens before any other use of it. A
    /// thread that has one of mimalloc's blocks therefore also sees that the switch has happened.
    fn is_mimalloc_block(&self, block: *mut u8) -> bool {
        // SAFETY: the function only looks the address up in mimalloc's page map.
        self.has_switched() && unsafe { mi_any_heap_contains(block.cast()) }
    }
}

// SAFETY: each method passes its arguments unchanged to one of two allocators, and an existing block
// goes to the one that returned it.
unsafe impl GlobalAlloc for SwitchingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller upholds the same contract.
        unsafe {
            if self.count_allocation() { MiMalloc.alloc(layout) } else { System.alloc(layout) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller upholds the same contract.
        unsafe {
            if self.count_allocation() {
                MiMalloc.alloc_zeroed(layout)
            } else {
                System.alloc_zeroed(layout)
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller upholds the same contract, and the block's owner receives it.
        unsafe {
            if self.is_mimalloc_block(block) {
                MiMalloc.realloc(block, layout, new_size)
            } else {
                System.realloc(block, layout, new_size)
            }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller upholds the same contract, and the block's owner receives it.
        unsafe {
            if self.is_mimalloc_block(block) {
                MiMalloc.dealloc(block, layout)
            } else {
                System.dealloc(block, layout)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_from_before_and_after_the_switch_are_resized_and_freed_by_their_owner() {
        let allocator = SwitchingAllocator { allocation_count: AtomicUsize::new(0) };
        for size in [8, 4000, 1 << 20, 80 << 20] {
            let [small, large] =
                [size, size * 2].map(|size| Layout::from_size_align(size, 8).unwrap());
            allocator.allocation_count.store(SYSTEM_ALLOCATION_COUNT - 1, Ordering::Relaxed);
            // SAFETY: the sizes are not zero, and each block is used within its layout and freed once.
            unsafe {
                let blocks = [allocator.alloc(small), allocator.alloc_zeroed(small)];
                for (block, expected) in blocks.into_iter().zip([false, true]) {
                    assert_eq!(allocator.is_mimalloc_block(block), expected);
                    block.add(size - 1).write(7);
                    let block = allocator.realloc(block, small, large.size());
                    assert_eq!(
                        (allocator.is_mimalloc_block(block), block.add(size - 1).read()),
                        (expected, 7)
                    );
                    allocator.dealloc(block, large);
                }
            }
        }
    }
}
