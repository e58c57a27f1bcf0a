//! The stream bytes of a group's runs, until a checkpoint has saved them.
//!
//! A vector for each run would be about half empty, and that memory decides how often checkpoints rewrite the rows
//! of all active streams. Short runs therefore share their group's chunks, as linked lists of pieces.
//! See `journal/cpu-per-append.md`.

use std::borrow::Cow;

use tailwater_types::cpu_cache::{MAX_PREFETCH_BYTES, prefetch_after, prefetch_value};

/// The size of an arena's chunks doubles from the first value to the second.
const MIN_CHUNK_BYTES: usize = 256;
const MAX_CHUNK_BYTES: usize = 4 << 10;
/// A piece begins with the [`PieceId`] of its predecessor and its own length as a `u16`.
const PIECE_HEADER_BYTES: usize = size_of::<PieceId>() + size_of::<u16>();
/// A run that exceeds one of these limits moves into a vector. They bound the cost of reading a part of it.
const MAX_PIECE_BYTES: usize = MAX_CHUNK_BYTES / 2;
const MAX_PIECE_COUNT: u16 = 128;
const MAX_LINKED_RUN_BYTES: usize = 32 << 10;
/// The chunks that a [`PieceId`] can address.
const MAX_CHUNK_COUNT: usize = PieceId::MAX as usize / MAX_CHUNK_BYTES;

const _: () = assert!(MIN_CHUNK_BYTES <= MAX_CHUNK_BYTES);
const _: () = assert!(MAX_PIECE_BYTES <= u16::MAX as usize);
const _: () = assert!(PIECE_HEADER_BYTES + MAX_PIECE_BYTES <= MAX_CHUNK_BYTES);
const _: () = assert!(MAX_LINKED_RUN_BYTES <= u16::MAX as usize);

/// The index of a piece's chunk times [`MAX_CHUNK_BYTES`], plus the piece's offset in that chunk.
type PieceId = u32;

/// The bytes of one run.
#[derive(Debug)]
pub(crate) enum RunBytes {
    Linked(PieceList),
    Contiguous(Vec<u8>),
}

/// Pieces in an [`Arena`]. None is empty.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct PieceList {
    last_piece: PieceId,
    piece_count: u16,
    byte_count: u16,
}

impl Default for RunBytes {
    fn default() -> Self {
        Self::Linked(PieceList::default())
    }
}

impl RunBytes {
    pub fn get_length(&self) -> usize {
        match self {
            Self::Linked(list) => list.byte_count.into(),
            Self::Contiguous(bytes) => bytes.len(),
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Arena {
    /// No chunk is ever reallocated.
    full_chunks: Vec<Vec<u8>>,
    open_chunk: Vec<u8>,
}

impl Arena {
    /// Appends `data` to `run`, and returns the number of bytes that this has allocated.
    #[inline]
    pub fn extend_run(&mut self, run: &mut RunBytes, data: &[u8]) -> usize {
        match run {
            _ if data.is_empty() => 0,
            RunBytes::Linked(list) if self.accepts_piece(*list, data.len()) => self.add_piece(list, data),
            RunBytes::Linked(list) => {
                let mut bytes = Vec::with_capacity(2 * usize::from(list.byte_count) + data.len());
                self.copy_pieces(*list, &mut bytes);
                bytes.extend_from_slice(data);
                let capacity = bytes.capacity();
                *run = RunBytes::Contiguous(bytes);
                capacity
            }
            RunBytes::Contiguous(bytes) => {
                let previous_capacity = bytes.capacity();
                bytes.extend_from_slice(data);
                bytes.capacity() - previous_capacity
            }
        }
    }

    fn accepts_piece(&self, list: PieceList, byte_count: usize) -> bool {
        byte_count <= MAX_PIECE_BYTES
            && list.piece_count < MAX_PIECE_COUNT
            && usize::from(list.byte_count) + byte_count <= MAX_LINKED_RUN_BYTES
            && self.full_chunks.len() + 1 < MAX_CHUNK_COUNT
    }

    #[inline]
    fn add_piece(&mut self, list: &mut PieceList, data: &[u8]) -> usize {
        let required_bytes = PIECE_HEADER_BYTES + data.len();
        let free_bytes = self.open_chunk.capacity().min(MAX_CHUNK_BYTES) - self.open_chunk.len();
        let allocated_bytes = if required_bytes > free_bytes { self.start_chunk(required_bytes) } else { 0 };
        let id = (self.full_chunks.len() * MAX_CHUNK_BYTES + self.open_chunk.len()) as PieceId;
        self.open_chunk.extend_from_slice(&list.last_piece.to_ne_bytes());
        self.open_chunk.extend_from_slice(&(data.len() as u16).to_ne_bytes());
        self.open_chunk.extend_from_slice(data);
        *list = PieceList {
            last_piece: id,
            piece_count: list.piece_count + 1,
            byte_count: list.byte_count + data.len() as u16,
        };
        allocated_bytes
    }

    fn start_chunk(&mut self, required_bytes: usize) -> usize {
        let capacity = (2 * self.open_chunk.capacity()).max(required_bytes).next_power_of_two();
        let capacity = capacity.clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
        let chunk = std::mem::replace(&mut self.open_chunk, Vec::with_capacity(capacity));
        self.full_chunks.extend((!chunk.is_empty()).then_some(chunk));
        capacity
    }

    /// Appends the bytes of `list` to `output`.
    pub fn copy_pieces(&self, list: PieceList, output: &mut Vec<u8>) {
        let mut end = output.len() + usize::from(list.byte_count);
        output.resize(end, 0);
        let mut id = list.last_piece as usize;
        for _ in 0..list.piece_count {
            let chunk = self.full_chunks.get(id / MAX_CHUNK_BYTES).unwrap_or(&self.open_chunk);
            let (previous_id, piece) =
                chunk[id % MAX_CHUNK_BYTES..].split_first_chunk().expect("a piece has a header");
            let (length, piece) = piece.split_first_chunk().expect("a piece has a header");
            let length = usize::from(u16::from_ne_bytes(*length));
            output[end - length..end].copy_from_slice(&piece[..length]);
            (id, end) = (PieceId::from_ne_bytes(*previous_id) as usize, end - length);
        }
    }

    pub fn read_run<'a>(&self, run: &'a RunBytes) -> Cow<'a, [u8]> {
        match run {
            RunBytes::Linked(list) => {
                let mut bytes = Vec::new();
                self.copy_pieces(*list, &mut bytes);
                bytes.into()
            }
            RunBytes::Contiguous(bytes) => bytes.into(),
        }
    }

    /// Returns an upper bound of the total length of the linked runs.
    pub fn get_byte_count(&self) -> usize {
        self.iter_chunks().map(Vec::len).sum()
    }

    fn iter_chunks(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.full_chunks.iter().chain([&self.open_chunk])
    }

    /// Starts loading the memory that the next `byte_count` bytes will fill into the CPU cache.
    #[inline]
    pub fn prefetch_end(&self, byte_count: usize) {
        prefetch_after(&self.open_chunk, PIECE_HEADER_BYTES + byte_count);
    }

    /// Starts loading all pieces into the CPU cache.
    pub fn prefetch_pieces(&self) {
        self.iter_chunks().flat_map(|chunk| chunk.chunks(MAX_PREFETCH_BYTES)).for_each(prefetch_value);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn return_interleaved_runs_across_all_limits() {
        let mut random = SmallRng::seed_from_u64(1);
        for max_length in [2, 600, MAX_PIECE_BYTES, MAX_PIECE_BYTES + 40].repeat(50) {
            let (mut arena, mut allocated_bytes) = (Arena::default(), 0);
            let mut runs: [(RunBytes, Vec<u8>); 3] = Default::default();
            for _ in 0..random.random_range(0..800) {
                let mut data = vec![0; random.random_range(0..=max_length)];
                random.fill(&mut data[..]);
                let (run, expected_bytes) = &mut runs[random.random_range(0..3)];
                allocated_bytes += arena.extend_run(run, &data);
                expected_bytes.extend(data);
            }
            let mut capacity: usize = arena.iter_chunks().map(Vec::capacity).sum();
            for (run, expected_bytes) in &runs {
                assert_eq!(run.get_length(), expected_bytes.len());
                assert!(*arena.read_run(run) == **expected_bytes, "max_length {max_length}");
                if let RunBytes::Contiguous(bytes) = run {
                    capacity += bytes.capacity();
                }
            }
            assert_eq!(allocated_bytes, capacity);
        }
    }
}
