//! The content of one simulated file.

use rand::Rng;

/// The unit that a power loss keeps or drops as a whole.
const SECTOR_BYTES: usize = 512;

#[derive(Clone)]
enum Change {
    Write { offset: usize, data: Vec<u8> },
    Resize(usize),
}

impl Change {
    fn apply_to(&self, content: &mut Vec<u8>) {
        match self {
            Self::Write { offset, data } => write_bytes(content, *offset, data),
            Self::Resize(length) => content.resize(*length, 0),
        }
    }
}

fn write_bytes(content: &mut Vec<u8>, offset: usize, data: &[u8]) {
    let end = offset + data.len();
    content.resize(content.len().max(end), 0);
    content[offset..end].copy_from_slice(data);
}

/// Invariant: `visible` equals `durable` with all of `unsynced` applied.
#[derive(Clone, Default)]
pub(super) struct FileContent {
    pub inode_number: u64,
    visible: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Change>,
}

impl FileContent {
    pub fn get_bytes(&self) -> &[u8] {
        &self.visible
    }

    pub fn write_at(&mut self, data: &[u8], offset: usize) {
        self.record_change(Change::Write { offset, data: data.to_vec() });
    }

    pub fn set_length(&mut self, length: usize) {
        self.record_change(Change::Resize(length));
    }

    fn record_change(&mut self, change: Change) {
        change.apply_to(&mut self.visible);
        self.unsynced.push(change);
    }

    pub fn sync(&mut self) {
        for change in self.unsynced.drain(..) {
            change.apply_to(&mut self.durable);
        }
    }

    /// Keeps each unsynced change entirely, not at all, or in a random subset of its sectors.
    pub fn lose_power(&mut self, random: &mut impl Rng) {
        for change in self.unsynced.drain(..) {
            match (random.random_range(0..3), &change) {
                (0, _) => {}
                (1, Change::Write { offset, data }) => tear_write(&mut self.durable, *offset, data, random),
                _ => change.apply_to(&mut self.durable),
            }
        }
        self.visible.clone_from(&self.durable);
    }
}

fn tear_write(content: &mut Vec<u8>, mut offset: usize, mut data: &[u8], random: &mut impl Rng) {
    let keep_probability = random.random_range(0.0..1.0);
    while !data.is_empty() {
        let (sector, remainder) = data.split_at(data.len().min(SECTOR_BYTES - offset % SECTOR_BYTES));
        if random.random_bool(keep_probability) {
            write_bytes(content, offset, sector);
        }
        offset += sector.len();
        data = remainder;
    }
}
