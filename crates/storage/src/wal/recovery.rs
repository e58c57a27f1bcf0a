//! Decides which frames form the log and whether the log can be trusted.
//!
//! Each frame names the end of its predecessor. The log is the chain of complete frames that ends
//! in the newest frame from which those links lead back to `replay_from_sequence`.

use std::collections::BTreeMap;
use std::io;

use tailwater_types::Trust;

use super::file_reader::FileReader;
use super::files::{self, FileName, FileSets};
use super::scan::{self, Scan, StoredFrame};
use super::{WalOptions, frame};
use crate::{AlignedBuffer, CorruptionError, Disk, FreshnessMarker, WalPosition};

pub struct RecoveredLog {
    chain: Vec<StoredFrame>,
    /// The end of the chain; the default value if the chain is empty.
    pub tip: WalPosition,
    pub next_sequence: u64,
    pub trust: Trust,
    pub loss_reason: Option<&'static str>,
    pub has_unreplayed_frames: bool,
    pub earlier_marker: Option<WalPosition>,
    pub is_displaced: bool,
    pub files: FileSets,
}

impl RecoveredLog {
    pub fn load(disk: &dyn Disk, options: &WalOptions, marker: &dyn FreshnessMarker) -> io::Result<Self> {
        let replay_from_sequence = options.replay_from_sequence.max(1);
        let names = files::prepare_directory(disk)?;
        let reader = FileReader::new(disk);
        let scan = scan::scan_files(&reader, &names, replay_from_sequence)?;
        let chain = find_chain(&scan.frames, replay_from_sequence);
        let displaced_position = marker.load_displaced_position();
        let is_provisional = displaced_position == Some(WalPosition::default());
        let is_displaced =
            !is_provisional && displaced_position.is_some_and(|position| is_marked(&chain, position));
        let mut marker = (marker.load_position())
            .filter(|&position| !is_displaced && (!is_provisional || is_marked(&chain, position)));
        let is_earlier = |position: &mut WalPosition| {
            chain.last().is_some_and(|tip| position.sequence < tip.header.previous.sequence)
        };
        let earlier_marker = marker.take_if(is_earlier);
        let loss_reason = find_loss_reason(&reader, &scan, &chain, marker)?;
        let trust = match (loss_reason, marker) {
            (Some(_), _) => Trust::Lost,
            (None, Some(_)) => Trust::Verified,
            (None, None) => Trust::Unverified,
        };
        let used_sequences = scan.frames.iter().map(|frame| frame.header.last_sequence);
        let last_used_sequence = used_sequences.chain(marker.map(|position| position.sequence)).max();
        let minimum_next_sequence = options.minimum_next_sequence.max(replay_from_sequence);
        let tip: WalPosition = chain.last().map(|frame| frame.header.get_end()).unwrap_or_default();
        let has_later_frame = scan.frames.iter().any(|frame| frame.header.last_sequence > tip.sequence);
        Ok(Self {
            tip,
            has_unreplayed_frames: trust == Trust::Lost
                && (has_later_frame || !scan.corrupt_files.is_empty()),
            next_sequence: minimum_next_sequence.max(last_used_sequence.unwrap_or(0) + 1),
            trust,
            loss_reason,
            earlier_marker,
            is_displaced,
            files: assign_file_roles(&names, &scan, &chain, trust),
            chain,
        })
    }

    /// Visits the batches from `first_sequence` on, and returns their count.
    pub fn replay_batches(
        &self,
        disk: &dyn Disk,
        first_sequence: u64,
        mut visitor: impl FnMut(u64, &[u8]),
    ) -> io::Result<u64> {
        let (reader, mut buffer) = (FileReader::new(disk), AlignedBuffer::default());
        let mut batch_count = 0;
        let mut visit_batch = |sequence: u64, batch: &[u8]| {
            if sequence >= first_sequence {
                batch_count += 1;
                visitor(sequence, batch);
            }
        };
        for frames in self.chain.chunk_by(|left, right| left.file == right.file) {
            let name = frames[0].file;
            let content = reader.read_file(name, name.length, &mut buffer)?;
            for StoredFrame { header, offset, .. } in frames {
                let bytes = content.get(*offset..).unwrap_or_default();
                frame::decode_batches(header, bytes, &mut visit_batch).ok_or_else(|| {
                    CorruptionError::build_io_error(format!(
                        "{}: invalid frame at offset {offset}",
                        name.get_path()
                    ))
                })?;
            }
        }
        Ok(batch_count)
    }
}

/// Returns the chain, oldest frame first. If all frames are checkpointed, it is only the newest.
fn find_chain(frames: &[StoredFrame], replay_from_sequence: u64) -> Vec<StoredFrame> {
    let is_root = |frame: &StoredFrame| frame.header.previous.sequence < replay_from_sequence;
    let mut reachable = BTreeMap::new();
    for frame in frames.iter().filter(|frame| frame.is_complete) {
        if is_root(frame) || reachable.contains_key(&frame.header.previous) {
            reachable.insert(frame.header.get_end(), *frame);
        }
    }
    let newest = reachable.values().next_back().copied();
    let get_predecessor = |frame: &StoredFrame| (!is_root(frame)).then(|| reachable[&frame.header.previous]);
    let mut chain: Vec<_> = std::iter::successors(newest, get_predecessor).collect();
    chain.reverse();
    chain
}

/// A crash between the sync and the marker update leaves the marker's `position` one frame behind.
fn is_marked(chain: &[StoredFrame], position: WalPosition) -> bool {
    chain.last().is_some_and(|tip| position == tip.header.get_end() || position == tip.header.previous)
}

fn find_loss_reason(
    reader: &FileReader,
    scan: &Scan,
    chain: &[StoredFrame],
    marker: Option<WalPosition>,
) -> io::Result<Option<&'static str>> {
    let Some(tip) = chain.last() else {
        return Ok(Some("the WAL is empty or does not reach back to the checkpoint"));
    };
    let last_sequence = tip.header.last_sequence;
    if scan.frames.iter().any(|frame| frame.header.previous.sequence > last_sequence) {
        return Ok(Some("a synced WAL frame is damaged or missing"));
    }
    if let Some(position) = marker {
        // Nothing after the marker was acknowledged, so corruption there is irrelevant.
        let is_contained = is_marked(chain, position);
        return Ok((!is_contained).then_some("the WAL does not contain the freshness marker's position"));
    }
    // The tip's successor would follow it directly or start a file outside the chain.
    for &name in &scan.corrupt_files {
        let offset = match chain.iter().any(|frame| frame.file == name) {
            true if name == tip.file => tip.offset + tip.header.get_stored_bytes(),
            true => continue,
            false => 0,
        };
        if scan::is_successor_corrupt(reader, name, offset, last_sequence)? {
            return Ok(Some("the end of the WAL is damaged"));
        }
    }
    Ok(None)
}

fn assign_file_roles(names: &[FileName], scan: &Scan, chain: &[StoredFrame], trust: Trust) -> FileSets {
    let mut files = FileSets { has_found_corruption: !scan.corrupt_files.is_empty(), ..FileSets::default() };
    for frame in chain {
        // The chain from an old checkpoint can begin at the end of a recycled file, and return to its start.
        if files.live.pop_back_if(|(name, _)| *name == frame.file).is_none() {
            files.live.retain(|(name, _)| *name != frame.file);
        }
        files.live.push_back((frame.file, frame.header.last_sequence));
    }
    for &name in names {
        files.next_number = files.next_number.max(name.number + 1);
        if files.live.iter().any(|(live_name, _)| *live_name == name) {
            // In a spare file, the corruption would look like the loss of the log's next frame.
            if scan.corrupt_files.contains(&name) {
                files.first_reusable_number = files.first_reusable_number.max(name.number + 1);
            }
            continue;
        }
        match (trust, scan.corrupt_files.contains(&name)) {
            // The marker proves that the corruption is outside the log. A recovery without the marker could not.
            (Trust::Verified, true) => files.obsolete.push(name),
            (Trust::Lost, _) | (Trust::Unverified, true) => files.quarantined.push(name),
            (Trust::Verified | Trust::Unverified, false) => files.spare.push(name),
        }
    }
    files
}
