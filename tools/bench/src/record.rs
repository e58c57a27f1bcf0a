//! The saved record of what a run's servers acknowledged.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::BenchError;
use crate::content::ContentFormat;
use crate::stream_key::StreamKey;

const MAGIC: &[u8] = b"tailwater-bench-record";
const FORMAT_VERSION: u8 = 1;

/// A stream whose creation was acknowledged.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecordEntry {
    pub key: StreamKey,
    pub acknowledged_length: u64,
    /// Greater than `acknowledged_length` if the outcome of some appends is unknown.
    pub sent_length: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    pub format: ContentFormat,
    pub entries: Vec<RecordEntry>,
}

impl Record {
    pub fn load(path: &Path) -> Result<Self, BenchError> {
        let bytes = std::fs::read(path).map_err(|error| BenchError::for_file(path, error))?;
        match bytes.strip_prefix(MAGIC) {
            Some([FORMAT_VERSION, body @ ..]) => {
                postcard::from_bytes(body).map_err(|error| error.to_string())
            }
            Some([version, ..]) => Err(format!("record format version {version} is not supported")),
            _ => Err("not a record written by --save-record".to_owned()),
        }
        .map_err(|reason| BenchError::for_file(path, reason))
    }

    pub fn save(&self, path: &Path) -> Result<(), BenchError> {
        let bytes = postcard::to_extend(self, [MAGIC, &[FORMAT_VERSION]].concat());
        let bytes = bytes.map_err(|error| BenchError::for_file(path, error))?;
        std::fs::write(path, bytes).map_err(|error| BenchError::for_file(path, error))
    }
}
