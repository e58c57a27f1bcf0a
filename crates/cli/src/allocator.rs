//! The memory allocator. In a virtual machine, the first touch of a huge page can take 8 ms.

use libmimalloc_sys::{mi_collect, mi_option_allow_thp, mi_option_purge_delay, mi_option_set_default};
use mimalloc::MiMalloc;
use tailwater_server::CachingAllocator;

#[global_allocator]
// SAFETY: This is the only instance.
static ALLOCATOR: CachingAllocator<MiMalloc> = unsafe { CachingAllocator::new(MiMalloc) };

/// Freed memory returns to the system after this long. It far exceeds the checkpoint interval, so
/// that each checkpoint reuses the previous one's pages instead of faulting new ones in.
const PURGE_DELAY_MS: std::ffi::c_long = 300_000;

/// By default, a purge skips every huge page with any live byte. After an overload, that is nearly all of them.
const SPLIT_HUGE_PAGES: std::ffi::c_long = 1;

/// Must run before any other thread starts.
pub fn configure_allocator() {
    // SAFETY: Setting an option is safe while no other thread uses the allocator.
    unsafe {
        mi_option_set_default(mi_option_purge_delay, PURGE_DELAY_MS);
        mi_option_set_default(mi_option_allow_thp, SPLIT_HUGE_PAGES);
    }
}

/// Returns the shared free pages and those of the calling thread to the system now, instead of after [`PURGE_DELAY_MS`].
pub fn release_free_memory() {
    ALLOCATOR.empty_thread_cache();
    // SAFETY: Any thread may collect at any time.
    unsafe { mi_collect(true) };
}

/// For a process with many short-lived threads, each of which would touch new huge pages.
pub fn disable_huge_pages() {
    #[cfg(target_os = "linux")]
    rustix::thread::disable_transparent_huge_pages(true).ok();
}
