//! The recent bytes of one stream, and the chunks built from them.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Instant;

use tailwater_types::{Bytes, StreamInfo, StreamOffset};

use crate::Chunk;

/// The most bytes in a chunk.
pub(super) const MAX_CHUNK_BYTES: usize = 256 << 10;
/// Older appends are evicted above this size. The newest is kept whatever its size.
pub(super) const BASE_WINDOW_BYTES: usize = 256 << 10;
/// The same while less than half of the budget for windows is in use. It covers the appends that a saturated
/// stream commits between two turns of its readers. See `journal/routing-and-tails.md`.
pub(super) const MAX_WINDOW_BYTES: usize = 4 << 20;
/// Charged for each append and cached chunk in addition to its bytes.
const ENTRY_OVERHEAD_BYTES: usize = 128;
/// Enough for the distinct positions of readers that are woken in different time slices.
const MAX_CACHED_CHUNK_COUNT: usize = 16;
const MAX_CACHED_BYTES: usize = 2 * MAX_CHUNK_BYTES;

/// Builds the chunk for `data` at `offset`, with the flags that `info` implies.
pub(super) fn build_chunk(info: &StreamInfo, offset: StreamOffset, data: Bytes) -> Rc<Chunk> {
    build_pushed_chunk(info, offset, data, None)
}

fn build_pushed_chunk(
    info: &StreamInfo,
    offset: StreamOffset,
    data: Bytes,
    arrival_time: Option<Instant>,
) -> Rc<Chunk> {
    let is_up_to_date = offset + data.len() as u64 == info.tail_offset;
    let close_reason = info.close_reason.filter(|_| is_up_to_date);
    Rc::new(Chunk {
        offset,
        data,
        is_up_to_date,
        close_reason,
        arrival_time,
        encodings: [OnceCell::new(), OnceCell::new()],
    })
}

/// Returns whether the flags of `chunk` agree with `info`.
///
/// An outdated `is_up_to_date` would hide an acknowledged append from a reader that joined after it.
pub(super) fn is_chunk_current(info: &StreamInfo, chunk: &Chunk) -> bool {
    !chunk.is_up_to_date
        || (chunk.get_end_offset(), chunk.close_reason) == (info.tail_offset, info.close_reason)
}

#[derive(Default)]
pub(super) struct Window {
    /// Consecutive, non-empty appends with their offsets. The last one ends at `end_offset`.
    appends: VecDeque<(StreamOffset, Bytes)>,
    end_offset: StreamOffset,
    append_bytes: usize,
    /// The offset and arrival time of the first append since a chunk was built. No decision reads it.
    first_unread_append: Option<(StreamOffset, Instant)>,
    /// Chunks that other readers may need, oldest first.
    cached_chunks: VecDeque<Rc<Chunk>>,
    cached_bytes: usize,
    /// `end_offset` at the previous sweep.
    swept_offset: StreamOffset,
}

impl Window {
    pub fn get_byte_count(&self) -> usize {
        self.append_bytes + self.cached_bytes
    }

    pub fn prefetch_next_slot(&self) {
        tailwater_types::cpu_cache::prefetch_back_slot(&self.appends);
    }

    pub fn prefetch_last_append(&self) {
        self.appends.back().inspect(|(_, data)| tailwater_types::cpu_cache::prefetch_value(&data[..]));
    }

    /// Adds the new part of `data`, and evicts older appends above `max_bytes`. After a gap, the window restarts
    /// at `offset`.
    pub fn add_bytes(&mut self, offset: StreamOffset, mut data: Bytes, max_bytes: usize) {
        let end_offset = offset + data.len() as u64;
        if data.is_empty() || end_offset <= self.end_offset {
            return;
        }
        if offset > self.end_offset {
            self.evict_before(offset);
        } else if offset < self.end_offset {
            data = data.slice((self.end_offset - offset) as usize..);
        }
        let byte_count = ENTRY_OVERHEAD_BYTES + data.len();
        while self.append_bytes + byte_count > max_bytes && self.evict_oldest() {}
        self.append_bytes += byte_count;
        #[allow(clippy::disallowed_methods, reason = "only a metric uses the time")]
        self.first_unread_append.get_or_insert_with(|| (end_offset - data.len() as u64, Instant::now()));
        self.appends.push_back((end_offset - data.len() as u64, data));
        self.end_offset = end_offset;
    }

    fn evict_oldest(&mut self) -> bool {
        let Some((_, data)) = self.appends.pop_front() else { return false };
        self.append_bytes -= ENTRY_OVERHEAD_BYTES + data.len();
        true
    }

    /// Evicts the appends that end at or before `offset`.
    pub fn evict_before(&mut self, offset: StreamOffset) {
        while self.appends.front().is_some_and(|(start, data)| *start + data.len() as u64 <= offset) {
            self.evict_oldest();
        }
    }

    pub fn clear(&mut self) {
        self.evict_before(self.end_offset);
        self.clear_cache();
    }

    fn clear_cache(&mut self) {
        self.cached_chunks.clear();
        self.cached_bytes = 0;
    }

    /// Evicts the cache and the appends that the previous sweep saw. Returns whether any append was
    /// added since then.
    pub fn sweep_old_bytes(&mut self) -> bool {
        self.evict_before(self.swept_offset);
        self.clear_cache();
        std::mem::replace(&mut self.swept_offset, self.end_offset) != self.end_offset
    }

    /// Builds the chunk of the bytes from `offset` on.
    pub fn read_chunk(&mut self, info: &StreamInfo, offset: StreamOffset) -> Option<Rc<Chunk>> {
        let data = self.read_bytes(offset)?;
        let arrival = self.first_unread_append.take().filter(|&(start, _)| start == offset);
        Some(build_pushed_chunk(info, offset, data, arrival.map(|(_, time)| time)))
    }

    /// Returns the bytes from `offset` on. They are copied if they span several appends, or if a slow
    /// reader of the chunk would keep a much larger append in memory.
    fn read_bytes(&self, offset: StreamOffset) -> Option<Bytes> {
        let index = self.appends.partition_point(|(start, _)| *start <= offset).checked_sub(1)?;
        let available_bytes = self.end_offset.checked_distance_from(offset).filter(|count| *count > 0)?;
        let byte_count = available_bytes.min(MAX_CHUNK_BYTES as u64) as usize;
        let (start, first) = &self.appends[index];
        let skip_count = (offset - *start) as usize;
        if skip_count + byte_count <= first.len() && first.len() <= MAX_CHUNK_BYTES {
            return Some(first.slice(skip_count..skip_count + byte_count));
        }
        let mut coalesced = Vec::with_capacity(byte_count);
        coalesced.extend_from_slice(&first[skip_count..first.len().min(skip_count + byte_count)]);
        for (_, data) in self.appends.range(index + 1..) {
            coalesced.extend_from_slice(&data[..data.len().min(byte_count - coalesced.len())]);
        }
        Some(coalesced.into())
    }

    pub fn find_chunk(&self, info: &StreamInfo, offset: StreamOffset) -> Option<Rc<Chunk>> {
        let mut newest_first = self.cached_chunks.iter().rev();
        newest_first.find(|chunk| chunk.offset == offset && is_chunk_current(info, chunk)).cloned()
    }

    pub fn cache_chunk(&mut self, chunk: Rc<Chunk>) {
        self.cached_bytes += ENTRY_OVERHEAD_BYTES + chunk.data.len();
        self.cached_chunks.push_back(chunk);
        while (self.cached_bytes > MAX_CACHED_BYTES || self.cached_chunks.len() > MAX_CACHED_CHUNK_COUNT)
            && let Some(evicted) = self.cached_chunks.pop_front()
        {
            self.cached_bytes -= ENTRY_OVERHEAD_BYTES + evicted.data.len();
        }
    }
}
