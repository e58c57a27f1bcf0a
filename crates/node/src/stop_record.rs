//! The content of the file `clean-stop`. See [`crate::clean_stop`].

use serde::{Deserialize, Serialize};
use tailwater_storage::{FileFormat, WalPosition};
use tailwater_trust::ReplicaGenerations;

pub(crate) const FORMAT: FileFormat =
    FileFormat { magic: *b"TWCS", version: 3, corruption_message: "it is damaged" };
/// Has no [`Predecessors::positions`].
const FORMAT_V2: FileFormat = FileFormat { version: 2, ..FORMAT };
/// Has an optional [`StopRecord`], and no generations.
const FORMAT_V1: FileFormat = FileFormat { version: 1, ..FORMAT };

/// Until the last WAL frame is durable, `position.sequence` is zero. Earlier releases saved `None` instead.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StopRecord {
    pub position: WalPosition,
    /// A claim in any other store, such as a copy of the bucket, would not be exclusive.
    pub store_address: (String, Option<String>),
}

/// Identifies the published positions of the directories that a stopped one has replaced by a rejoin.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Predecessors {
    /// Those of the stopped directory. A predecessor has lower ones, and so can a successor that starts on a backup.
    pub generations: ReplicaGenerations,
    /// The node's positions in the bucket at the stop, which no successor can have published.
    pub positions: Vec<WalPosition>,
}

/// Returns `None` for a damaged file, and for an interrupted stop of version 1.
pub(crate) fn decode_stop_record(content: &[u8]) -> Option<(StopRecord, Predecessors)> {
    if let Ok(record) = FORMAT_V1.decode::<Option<StopRecord>>(content) {
        Some((record?, Predecessors::default()))
    } else if let Ok((record, generations)) = FORMAT_V2.decode(content) {
        Some((record, Predecessors { generations, positions: Vec::new() }))
    } else {
        FORMAT.decode(content).ok()
    }
}

/// Returns whether `content` is that of an intact file `clean-stop`.
pub(crate) fn is_stop_record(content: &[u8]) -> bool {
    decode_stop_record(content).is_some()
}

#[cfg(test)]
mod tests {
    use tailwater_types::RunId;

    use super::*;

    #[test]
    fn decode_stop_record_of_versions_1_and_2() {
        let position = WalPosition { sequence: 7, run_id: RunId(3) };
        let record = StopRecord { position, store_address: ("s3://bucket".into(), None) };
        for content in
            [FORMAT_V1.encode(&Some(&record)), FORMAT_V2.encode(&(&record, ReplicaGenerations::new()))]
        {
            let (decoded, predecessors) = decode_stop_record(&content).unwrap();
            assert_eq!((&decoded, predecessors), (&record, Predecessors::default()));
        }
    }
}
