//! The heap memory of a merge. This binary has one test, because it counts the allocations of all threads.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use tailwater_storage::{LsmConfig, LsmRowStore, RowStore};

static LIVE_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

// SAFETY: Every call is passed on to the system's allocator unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let live_bytes = LIVE_BYTES.fetch_add(layout.size(), Ordering::Relaxed) + layout.size();
        PEAK_BYTES.fetch_max(live_bytes, Ordering::Relaxed);
        // SAFETY: The caller has the same obligations.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        LIVE_BYTES.fetch_sub(layout.size(), Ordering::Relaxed);
        // SAFETY: The caller has the same obligations.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[test]
fn free_input_blocks_of_large_rows_during_a_merge() {
    const VALUE_BYTES: usize = 256 << 10;
    const COMMIT_COUNT: u32 = 5;
    const ROWS_PER_COMMIT: u32 = 20;
    let directory = tempfile::tempdir().unwrap();
    let store = LsmRowStore::open(directory.path(), LsmConfig::default()).unwrap();
    for commit_index in 0..COMMIT_COUNT {
        let build_row = |index| {
            (Bytes::from(format!("{commit_index}/{index:04}")), Some(Bytes::from(vec![1; VALUE_BYTES])))
        };
        store.commit((0..ROWS_PER_COMMIT).map(build_row).collect()).unwrap();
    }
    let earlier_bytes = LIVE_BYTES.load(Ordering::Relaxed);
    PEAK_BYTES.store(earlier_bytes, Ordering::Relaxed);
    while store.compact().unwrap() {}
    assert_eq!(store.get_lookup_depth(), 1);
    let merge_bytes = PEAK_BYTES.load(Ordering::Relaxed) - earlier_bytes;
    assert!(merge_bytes < 24 * VALUE_BYTES, "the merge used {merge_bytes} bytes");
}
