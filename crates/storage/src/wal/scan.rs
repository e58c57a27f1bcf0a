//! Finds the frames in the WAL files, without deciding which of them form the log.

use std::cmp::Reverse;
use std::io;

use super::file_reader::FileReader;
use super::files::FileName;
use super::frame::{self, FrameHeader, SECTOR_BYTES, Sector};
use crate::{AlignedBuffer, DIRECT_IO_ALIGNMENT};

/// A frame whose first sector is valid.
#[derive(Debug, Clone, Copy)]
pub struct StoredFrame {
    pub header: FrameHeader,
    pub file: FileName,
    pub offset: usize,
    pub is_complete: bool,
}

/// What a scan found.
#[derive(Default)]
pub struct Scan {
    /// Ordered by first sequence number. Includes stale frames of recycled files.
    pub frames: Vec<StoredFrame>,
    /// Files that are truncated or have a corrupt sector.
    pub corrupt_files: Vec<FileName>,
}

/// Collects frames from the newest file to the one that holds `replay_from_sequence`. Older files are
/// only checked for corruption, which would look like the loss of the log's next frame once they are recycled.
pub fn scan_files(reader: &FileReader, names: &[FileName], replay_from_sequence: u64) -> io::Result<Scan> {
    let mut buffer = AlignedBuffer::default();
    let mut ordered_files = Vec::new();
    for &name in names {
        let header = frame::decode_header(reader.read_file(name, DIRECT_IO_ALIGNMENT, &mut buffer)?)?;
        // A file without a readable first frame has an unknown age, so its frames are always collected.
        ordered_files.push((Reverse(header.map_or(u64::MAX, |header| header.id.first_sequence)), name));
    }
    ordered_files.sort_unstable();
    let mut scan = Scan::default();
    let mut has_first_frame = false;
    for (_, name) in ordered_files {
        let content = reader.read_file(name, name.length, &mut buffer)?;
        let (frames, is_corrupt) = scan_content(name, content)?;
        scan.corrupt_files.extend(is_corrupt.then_some(name));
        if has_first_frame {
            continue;
        }
        scan.frames.extend(&frames);
        // Files are filled one at a time, so all remaining files precede this one's first frame.
        has_first_frame = frames.first().is_some_and(|first| {
            first.offset == 0 && first.is_complete && first.header.previous.sequence < replay_from_sequence
        });
    }
    scan.frames.sort_by_key(|frame| frame.header.id.first_sequence);
    Ok(scan)
}

fn scan_content(file: FileName, content: &[u8]) -> io::Result<(Vec<StoredFrame>, bool)> {
    let mut frames = Vec::new();
    let mut is_corrupt = content.len() < file.length;
    let mut offset = 0;
    while offset < content.len() {
        let remainder = &content[offset..];
        if let Some(header) = frame::decode_header(remainder)? {
            let is_complete = frame::is_frame_complete(&header, remainder);
            frames.push(StoredFrame { header, file, offset, is_complete });
            if is_complete {
                offset += header.get_stored_bytes();
                continue;
            }
        }
        let mut sectors = remainder[..DIRECT_IO_ALIGNMENT].chunks_exact(SECTOR_BYTES);
        is_corrupt |= sectors.any(|sector| frame::classify_sector(sector) == Sector::Corrupt);
        offset += DIRECT_IO_ALIGNMENT;
    }
    Ok((frames, is_corrupt))
}

/// Returns whether a frame newer than `last_sequence` may start at `offset` and be corrupt.
///
/// A torn write leaves only valid new, valid stale and unused sectors. Reaching a stale or unused
/// sector before a corrupt or missing one proves that no complete frame was written here.
pub fn is_successor_corrupt(
    reader: &FileReader,
    name: FileName,
    offset: usize,
    last_sequence: u64,
) -> io::Result<bool> {
    let mut buffer = AlignedBuffer::default();
    let content = reader.read_file(name, name.length, &mut buffer)?;
    for sector in content.get(offset..).unwrap_or_default().chunks_exact(SECTOR_BYTES) {
        match frame::classify_sector(sector) {
            Sector::Corrupt => return Ok(true),
            Sector::Valid { id, .. } if id.first_sequence > last_sequence => {}
            Sector::Valid { .. } | Sector::Unused => return Ok(false),
        }
    }
    Ok(content.len() < name.length)
}
