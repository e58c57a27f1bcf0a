//! A busy thread's cache of small freed memory blocks, in front of the process's allocator.
//!
//! An append allocates about twenty small blocks that live for milliseconds. mimalloc hands out blocks
//! page by page and links free ones through their own memory, so most of those allocations miss the
//! CPU cache. This cache returns the block that was freed last, and never touches a block's memory.
//! See `journal/cpu-per-append.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use tailwater_types::cpu_cache::prefetch_range;

/// Sizes between two of these are rounded up. They are mimalloc's own, so rounding wastes nothing more.
const CLASS_BYTES: [usize; 20] =
    [16, 32, 48, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 640, 768, 896, 1024];
const MAX_BLOCK_BYTES: usize = CLASS_BYTES[CLASS_BYTES.len() - 1];
/// Divides all of [`CLASS_BYTES`].
const SIZE_STEP_BYTES: usize = 16;
const BLOCK_ALIGNMENT: usize = 8;
/// A thread keeps at most this many blocks and this many bytes of each class, or 3.6 MiB in total.
const MAX_CLASS_BLOCK_COUNT: usize = 1024;
const MAX_CLASS_BYTES: usize = 256 << 10;

/// For each size in steps, rounded up: its index in [`CLASS_BYTES`].
const CLASS_INDEXES: [u8; MAX_BLOCK_BYTES / SIZE_STEP_BYTES + 1] = {
    let mut indexes = [0; _];
    let (mut step_count, mut class_index) = (0, 0);
    while step_count < indexes.len() {
        if step_count * SIZE_STEP_BYTES > CLASS_BYTES[class_index] {
            class_index += 1;
        }
        indexes[step_count] = class_index as u8;
        step_count += 1;
    }
    indexes
};

/// A stack of free blocks for each class.
struct ThreadCache {
    block_counts: [Cell<usize>; CLASS_BYTES.len()],
    blocks: [[Cell<*mut u8>; MAX_CLASS_BLOCK_COUNT]; CLASS_BYTES.len()],
}

thread_local! {
    static THREAD_CACHE: Cell<Option<&'static ThreadCache>> = const { Cell::new(None) };
}

/// Gives the calling thread a cache. It is never freed, so the thread should last as long as the process.
pub(crate) fn enable_allocation_cache() {
    THREAD_CACHE.set(Some(Box::leak(Box::new(ThreadCache {
        block_counts: [const { Cell::new(0) }; _],
        blocks: [const { [const { Cell::new(ptr::null_mut()) }; _] }; _],
    }))));
}

impl ThreadCache {
    #[inline]
    fn pop_block(&self, class_index: usize) -> Option<*mut u8> {
        let block_count = self.block_counts[class_index].get().checked_sub(1)?;
        self.block_counts[class_index].set(block_count);
        // A block that was freed long ago, or by another thread, is outside the CPU cache.
        let next_block =
            self.blocks[class_index][block_count.saturating_sub(1) % MAX_CLASS_BLOCK_COUNT].get();
        prefetch_range(next_block, CLASS_BYTES[class_index]);
        Some(self.blocks[class_index][block_count % MAX_CLASS_BLOCK_COUNT].get())
    }

    /// Returns false if the class is full.
    #[inline]
    fn push_block(&self, class_index: usize, block: *mut u8) -> bool {
        let block_count = self.block_counts[class_index].get();
        let has_capacity =
            block_count < MAX_CLASS_BLOCK_COUNT && block_count * CLASS_BYTES[class_index] < MAX_CLASS_BYTES;
        if has_capacity {
            self.blocks[class_index][block_count].set(block);
            self.block_counts[class_index].set(block_count + 1);
        }
        has_capacity
    }
}

#[inline]
fn find_class_index(size: usize, alignment: usize) -> Option<usize> {
    (size <= MAX_BLOCK_BYTES && alignment <= BLOCK_ALIGNMENT)
        .then(|| CLASS_INDEXES[size.div_ceil(SIZE_STEP_BYTES)].into())
}

#[inline]
fn get_class_layout(class_index: usize) -> Layout {
    // SAFETY: The alignment is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked(CLASS_BYTES[class_index], BLOCK_ALIGNMENT) }
}

/// Wraps the global allocator. Threads without a cache only round their sizes.
pub struct CachingAllocator<A>(A);

impl<A> CachingAllocator<A> {
    /// Wraps `allocator`.
    ///
    /// # Safety
    ///
    /// All instances share the threads' caches, so each must be able to free the others' blocks.
    pub const unsafe fn new(allocator: A) -> Self {
        Self(allocator)
    }
}

impl<A: GlobalAlloc> CachingAllocator<A> {
    /// Frees the calling thread's cached blocks. After an overload, each can keep a whole page of the allocator resident.
    pub fn empty_thread_cache(&self) {
        let Some(cache) = THREAD_CACHE.get() else { return };
        for class_index in 0..CLASS_BYTES.len() {
            while let Some(block) = cache.pop_block(class_index) {
                // SAFETY: The block is free, and the inner allocator allocated it with its class's layout.
                unsafe { self.0.dealloc(block, get_class_layout(class_index)) };
            }
        }
    }
}

// SAFETY: On every thread, a layout that has a class is allocated and freed with the class's layout, so
// any block of a class fits any such request. A cached block is in exactly one stack until it is popped.
unsafe impl<A: GlobalAlloc> GlobalAlloc for CachingAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, mut layout: Layout) -> *mut u8 {
        if let Some(class_index) = find_class_index(layout.size(), layout.align()) {
            if let Some(block) = THREAD_CACHE.get().and_then(|cache| cache.pop_block(class_index)) {
                return block;
            }
            layout = get_class_layout(class_index);
        }
        // SAFETY: The size is the caller's or a class's, so it is not zero.
        unsafe { self.0.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let layout = find_class_index(layout.size(), layout.align()).map_or(layout, get_class_layout);
        // SAFETY: As in `alloc`.
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, mut layout: Layout) {
        if let Some(class_index) = find_class_index(layout.size(), layout.align()) {
            if THREAD_CACHE.get().is_some_and(|cache| cache.push_block(class_index, block)) {
                return;
            }
            layout = get_class_layout(class_index);
        }
        // SAFETY: The inner allocator allocated `block` with this layout.
        unsafe { self.0.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let [class_index, new_class_index] =
            [layout.size(), new_size].map(|size| find_class_index(size, layout.align()));
        // SAFETY: The caller guarantees that `block` has `layout`, and that `new_size` is valid for its
        // alignment. A new block does not overlap `block`, and both hold the smaller size.
        unsafe {
            if class_index == new_class_index {
                return if class_index.is_some() { block } else { self.0.realloc(block, layout, new_size) };
            }
            let new_block = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_block.is_null() {
                ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;
    use std::collections::HashMap;

    use parking_lot::Mutex;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Checks that each block is freed once, with the layout of its allocation.
    #[derive(Default)]
    struct CheckedAllocator(Mutex<HashMap<usize, Layout>>);

    // SAFETY: It passes every call on to `System`.
    unsafe impl GlobalAlloc for CheckedAllocator {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            // SAFETY: The caller's contract is that of `System`.
            let block = unsafe { System.alloc(layout) };
            self.0.lock().insert(block.addr(), layout);
            block
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            assert_eq!(self.0.lock().remove(&block.addr()), Some(layout));
            // SAFETY: The caller's contract is that of `System`.
            unsafe { System.dealloc(block, layout) }
        }
    }

    #[test]
    fn round_size_up_to_smallest_class() {
        for size in 1..=MAX_BLOCK_BYTES + 1 {
            assert_eq!(find_class_index(size, 1), CLASS_BYTES.iter().position(|&bytes| bytes >= size));
        }
        assert_eq!(find_class_index(16, 2 * BLOCK_ALIGNMENT), None);
    }

    /// The first blocks are allocated without a cache, as if by another thread.
    fn run_random_operations() {
        let allocator = CachingAllocator(CheckedAllocator::default());
        let mut random = StdRng::seed_from_u64(1);
        let mut live_blocks = Vec::<(*mut u8, Layout, u8)>::new();
        for step in 0.. {
            if step == 1000 {
                enable_allocation_cache();
            }
            let (size, pattern) = (random.random_range(1..1300), random.random());
            let (block, layout);
            // SAFETY: Sizes are not zero, and each live block is used with its own layout.
            unsafe {
                if step < 60_000 && (live_blocks.is_empty() || random.random_bool(0.6)) {
                    layout = Layout::from_size_align(size, 1 << random.random_range(0..6)).unwrap();
                    block = allocator.alloc(layout);
                } else if live_blocks.is_empty() {
                    break;
                } else {
                    let (old_block, old_layout, old_pattern) =
                        live_blocks.swap_remove(random.random_range(0..live_blocks.len()));
                    let has_pattern = |block: *mut u8, length| {
                        std::slice::from_raw_parts(block, length) == vec![old_pattern; length]
                    };
                    assert!(has_pattern(old_block, old_layout.size()), "step {step}");
                    if random.random_bool(0.7) {
                        allocator.dealloc(old_block, old_layout);
                        continue;
                    }
                    layout = Layout::from_size_align(size, old_layout.align()).unwrap();
                    block = allocator.realloc(old_block, old_layout, size);
                    assert!(has_pattern(block, size.min(old_layout.size())), "step {step}");
                }
                assert!(allocator.0.0.lock()[&block.addr()].size() >= size, "step {step}");
                assert!(block.addr().is_multiple_of(layout.align()), "step {step}");
                block.write_bytes(pattern, size);
            }
            live_blocks.push((block, layout, pattern));
        }
        let cached_bytes: usize = allocator.0.0.lock().values().map(Layout::size).sum();
        assert!((1 << 20..4 << 20).contains(&cached_bytes), "{cached_bytes} bytes are cached");
        allocator.empty_thread_cache();
        assert_eq!(allocator.0.0.lock().len(), live_blocks.len());
    }

    #[test]
    fn preserve_content_and_bound_cached_bytes() {
        std::thread::spawn(run_random_operations).join().unwrap();
    }
}
