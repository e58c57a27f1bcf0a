//! Encoding of frames. A frame is one group commit, stored in individually checksummed sectors.

use std::io;

use tailwater_types::RunId;
use tailwater_types::codec::compute_checksum;

use crate::{DIRECT_IO_ALIGNMENT, WalPosition};

/// The unit that a disk writes atomically.
pub const SECTOR_BYTES: usize = 512;
const SECTOR_HEADER_BYTES: usize = 24;
const SECTOR_BODY_BYTES: usize = SECTOR_BYTES - SECTOR_HEADER_BYTES;
const FRAME_HEADER_BYTES: usize = 40;
const BATCH_PREFIX_BYTES: usize = 4;
const FORMAT_VERSION: u64 = 1;

/// Identifies a frame. Each of its sectors repeats it, so stale sectors can never complete it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FrameId {
    pub first_sequence: u64,
    pub run_id: RunId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FrameHeader {
    pub id: FrameId,
    pub last_sequence: u64,
    /// The end of the preceding frame, which was durable before this frame was written.
    pub previous: WalPosition,
    /// The length of the header and all length-prefixed batches.
    pub body_bytes: usize,
}

impl FrameHeader {
    pub fn get_end(&self) -> WalPosition {
        WalPosition { sequence: self.last_sequence, run_id: self.id.run_id }
    }

    /// Returns the length on disk. Padding ensures that no two frames share a physical block.
    pub fn get_stored_bytes(&self) -> usize {
        (self.body_bytes.div_ceil(SECTOR_BODY_BYTES) * SECTOR_BYTES).next_multiple_of(DIRECT_IO_ALIGNMENT)
    }
}

/// The batches of one frame, preceded by space for its header.
pub struct FrameBody(Vec<u8>);

impl Default for FrameBody {
    fn default() -> Self {
        Self(vec![0; FRAME_HEADER_BYTES])
    }
}

impl FrameBody {
    pub fn push_batch(&mut self, batch: &[u8]) {
        let length = u32::try_from(batch.len()).expect("batch length is limited");
        self.0.extend_from_slice(&length.to_le_bytes());
        self.0.extend_from_slice(batch);
    }

    pub fn clear_batches(&mut self) {
        self.0.truncate(FRAME_HEADER_BYTES);
    }

    pub fn get_length(&self) -> usize {
        self.0.len()
    }

    /// Overwrites all of `output`, whose length must be `header.get_stored_bytes()`.
    pub fn encode_sectors(&mut self, header: &FrameHeader, output: &mut [u8]) {
        let fields = [
            FORMAT_VERSION,
            header.last_sequence,
            header.previous.sequence,
            header.previous.run_id.0,
            header.body_bytes as u64,
        ];
        self.0[..FRAME_HEADER_BYTES].copy_from_slice(fields.map(u64::to_le_bytes).as_flattened());
        let mut chunks = self.0.chunks(SECTOR_BODY_BYTES);
        for (index, sector) in (0u32..).zip(output.chunks_exact_mut(SECTOR_BYTES)) {
            sector[4..8].copy_from_slice(&index.to_le_bytes());
            sector[8..16].copy_from_slice(&header.id.first_sequence.to_le_bytes());
            sector[16..24].copy_from_slice(&header.id.run_id.0.to_le_bytes());
            let chunk = chunks.next().unwrap_or_default();
            let (content, padding) = sector[SECTOR_HEADER_BYTES..].split_at_mut(chunk.len());
            content.copy_from_slice(chunk);
            padding.fill(0);
        }
        // A checksum directly after each copy would wait for the copy's cache misses.
        for sector in output.chunks_exact_mut(SECTOR_BYTES) {
            let checksum = compute_checksum(&sector[4..]);
            sector[..4].copy_from_slice(&checksum.to_le_bytes());
        }
    }
}

/// The classification of one sector.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Sector {
    /// All zeros.
    Unused,
    /// Sector `index` of frame `id`.
    Valid { id: FrameId, index: usize },
    /// Neither unused nor valid. A torn write cannot cause this.
    Corrupt,
}

pub fn classify_sector(sector: &[u8]) -> Sector {
    if sector == [0; SECTOR_BYTES] {
        return Sector::Unused;
    }
    if read_u32(sector, 0) != compute_checksum(&sector[4..]) {
        return Sector::Corrupt;
    }
    let id = FrameId { first_sequence: read_u64(sector, 8), run_id: RunId(read_u64(sector, 16)) };
    Sector::Valid { id, index: read_u32(sector, 4) as usize }
}

/// Returns the header of the frame that starts at `bytes`, if its first sector is valid.
pub fn decode_header(bytes: &[u8]) -> io::Result<Option<FrameHeader>> {
    let Some(Sector::Valid { id, index: 0 }) = bytes.get(..SECTOR_BYTES).map(classify_sector) else {
        return Ok(None);
    };
    let [version, last_sequence, previous_sequence, previous_run_id, body_bytes] =
        std::array::from_fn(|index| read_u64(bytes, SECTOR_HEADER_BYTES + 8 * index));
    if version != FORMAT_VERSION {
        return Err(crate::error::build_version_error("WAL frame", version, FORMAT_VERSION));
    }
    // Otherwise a scan might not advance, and a chain of frames might have a cycle.
    let is_ordered =
        previous_sequence < id.first_sequence && (id.first_sequence..1 << 62).contains(&last_sequence);
    if !is_ordered || body_bytes < FRAME_HEADER_BYTES as u64 {
        return Err(crate::CorruptionError::build_io_error(format!(
            "a WAL frame of {body_bytes} bytes has the sequence numbers {}..={last_sequence} after {previous_sequence}",
            id.first_sequence
        )));
    }
    let previous = WalPosition { sequence: previous_sequence, run_id: RunId(previous_run_id) };
    Ok(Some(FrameHeader { id, last_sequence, previous, body_bytes: body_bytes as usize }))
}

/// Returns whether `bytes` starts with all sectors of the frame that `header` describes.
pub fn is_frame_complete(header: &FrameHeader, bytes: &[u8]) -> bool {
    header.body_bytes <= bytes.len()
        && bytes.get(..header.get_stored_bytes()).is_some_and(|frame| {
            let mut sectors = frame.chunks_exact(SECTOR_BYTES).enumerate();
            sectors.all(|(index, sector)| classify_sector(sector) == Sector::Valid { id: header.id, index })
        })
}

/// Verifies the frame at the start of `bytes` and visits its batches. Returns `None` if it is invalid.
pub fn decode_batches(header: &FrameHeader, bytes: &[u8], mut visitor: impl FnMut(u64, &[u8])) -> Option<()> {
    is_frame_complete(header, bytes).then_some(())?;
    let sectors = bytes[..header.get_stored_bytes()].chunks_exact(SECTOR_BYTES);
    let body = sectors.map(|sector| &sector[SECTOR_HEADER_BYTES..]).collect::<Vec<_>>().concat();
    let mut remainder = body.get(FRAME_HEADER_BYTES..header.body_bytes)?;
    for sequence in header.id.first_sequence..=header.last_sequence {
        let (prefix, content) = remainder.split_first_chunk::<BATCH_PREFIX_BYTES>()?;
        let batch;
        (batch, remainder) = content.split_at_checked(u32::from_le_bytes(*prefix) as usize)?;
        visitor(sequence, batch);
    }
    remainder.is_empty().then_some(())
}

fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(*bytes[offset..].first_chunk().expect("offset is within the sector"))
}

fn read_u64(bytes: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(*bytes[offset..].first_chunk().expect("offset is within the sector"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_impossible_headers_with_valid_checksums() {
        for (previous_sequence, last_sequence, body_bytes) in
            [(5, 5, 40), (4, 4, 40), (4, u64::MAX, 40), (4, 5, 0)]
        {
            let id = FrameId { first_sequence: 5, run_id: RunId(1) };
            let previous = WalPosition { sequence: previous_sequence, run_id: id.run_id };
            let mut sector = [0; SECTOR_BYTES];
            FrameBody::default()
                .encode_sectors(&FrameHeader { id, last_sequence, previous, body_bytes }, &mut sector);
            assert!(crate::is_corruption(&decode_header(&sector).unwrap_err()));
        }
    }
}
