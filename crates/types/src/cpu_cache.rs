//! CPU cache hints. They never change a result. See `journal/cpu-per-append.md`.

const CACHE_LINE_BYTES: usize = 64;
/// Only this prefix of a value is loaded. The CPU's own prefetcher takes over if the rest is read in order.
pub const MAX_PREFETCH_BYTES: usize = 1536;

/// Starts loading `value` into the CPU cache, so that its cache misses overlap.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_range(std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
}

/// Starts loading the memory that `element_count` more elements after `elements` would occupy.
#[inline(always)]
pub fn prefetch_after<T>(elements: &[T], element_count: usize) {
    prefetch_range(elements.as_ptr_range().end.cast::<u8>(), element_count * size_of::<T>());
}

/// Starts loading the slot that the next `push_back` writes, unless that wraps around or reallocates.
#[inline(always)]
pub fn prefetch_back_slot<T>(queue: &std::collections::VecDeque<T>) {
    let (first, second) = queue.as_slices();
    prefetch_after(if second.is_empty() { first } else { second }, 1);
}

/// Starts loading the beginning of the state that `waker` changes.
#[inline(always)]
pub fn prefetch_waker(waker: &std::task::Waker) {
    prefetch_address(waker.data().cast());
}

/// Starts loading `byte_count` bytes at `start`, which may be any address.
#[inline(always)]
pub fn prefetch_range(start: *const u8, byte_count: usize) {
    let Some(last_offset) = byte_count.min(MAX_PREFETCH_BYTES).checked_sub(1) else { return };
    let mut offset = 0;
    while offset < last_offset {
        prefetch_address(start.wrapping_add(offset));
        offset += CACHE_LINE_BYTES;
    }
    prefetch_address(start.wrapping_add(last_offset));
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn prefetch_address(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: SSE is part of x86-64, and a prefetch never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_address(_address: *const u8) {}
