//! Reads WAL files for a recovery. A block with a bad sector reads as corrupt sectors.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use super::files::{FileName, PROBE_PATH};
use crate::device_errors::{detect_bad_sector, is_device_error};
use crate::{AlignedBuffer, DIRECT_IO_ALIGNMENT, Disk, DiskFile, is_corruption};

/// A sector of these bytes is not unused, and fails its checksum.
const BAD_BLOCK_BYTE: u8 = 0xba;

pub struct FileReader<'a> {
    disk: &'a dyn Disk,
    /// The block indexes of each file. They stay bad even if a later read would succeed, because each pass of a
    /// recovery relies on the findings of the earlier ones.
    bad_blocks: RefCell<BTreeMap<FileName, BTreeSet<usize>>>,
}

impl<'a> FileReader<'a> {
    pub fn new(disk: &'a dyn Disk) -> Self {
        Self { disk, bad_blocks: RefCell::default() }
    }

    /// Syncs a file and reads up to `limit` bytes. Returns fewer whole blocks if it was truncated.
    pub fn read_file<'b>(
        &self,
        name: FileName,
        limit: usize,
        buffer: &'b mut AlignedBuffer,
    ) -> io::Result<&'b [u8]> {
        let file = self.disk.open_direct_file(&name.get_path())?;
        let length = file.get_length()?.min(limit.min(name.length) as u64) as usize;
        let content = buffer.get_slice(length - length % DIRECT_IO_ALIGNMENT);
        let mut bad_blocks = self.bad_blocks.borrow_mut();
        let bad_indexes = bad_blocks.entry(name).or_default();
        if bad_indexes.is_empty() {
            match file.read_exact_at(content, 0) {
                Err(error) if is_device_error(&error) => {}
                result => return result.map(|()| &*content),
            }
        }
        let mut unread_indexes: Vec<_> =
            (0..length / DIRECT_IO_ALIGNMENT).filter(|index| !bad_indexes.contains(index)).collect();
        match detect_bad_sector(|| read_blocks(&*file, content, &mut unread_indexes), || self.write_probe()) {
            Err(error) if is_corruption(&error) => bad_indexes.extend(unread_indexes),
            result => result?,
        }
        let blocks = content.chunks_exact_mut(DIRECT_IO_ALIGNMENT).enumerate();
        blocks
            .filter(|(index, _)| bad_indexes.contains(index))
            .for_each(|(_, block)| block.fill(BAD_BLOCK_BYTE));
        Ok(content)
    }

    fn write_probe(&self) -> io::Result<()> {
        let file = self.disk.create_file(PROBE_PATH)?;
        file.write_all_at(&[0], 0).and_then(|()| file.sync())?;
        self.disk.remove_file(PROBE_PATH)
    }
}

/// Reads the blocks at `indexes` into their positions in `content`. Keeps the indexes that the device fails.
fn read_blocks(file: &dyn DiskFile, content: &mut [u8], indexes: &mut Vec<usize>) -> io::Result<()> {
    let mut result = Ok(());
    for index in std::mem::take(indexes) {
        let offset = index * DIRECT_IO_ALIGNMENT;
        match file.read_exact_at(&mut content[offset..offset + DIRECT_IO_ALIGNMENT], offset as u64) {
            Err(error) if is_device_error(&error) => {
                indexes.push(index);
                result = Err(error);
            }
            block_result => block_result?,
        }
    }
    result
}
