//! The content of [`Message::Snapshot`]: a version byte, a CRC32C and an encoded [`SnapshotMessage`].

use serde::{Deserialize, Serialize};
use tailwater_streams::GroupHeader;
use tailwater_types::codec::compute_checksum;
use tailwater_types::codec::{self, DecodeError};
use tailwater_types::{Bytes, GroupId, Message, RunId};

use super::page::{Cursor, DeltaBase, Page};
use crate::confirmation::SnapshotSegments;

const PROTOCOL_VERSION: u8 = 6;
const PREFIX_BYTES: usize = 5;

/// Chosen by the receiving node. Never reused, also across restarts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct TransferId {
    pub run_id: RunId,
    pub sequence: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum SnapshotMessage {
    Request { transfer_id: TransferId, page_index: u64, request: Request },
    Response { transfer_id: TransferId, page_index: u64, response: Box<Response> },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) enum Request {
    /// Starts a transfer, of a delta if the source has the changes since `base`. Sent once for each transfer ID.
    Open { group: GroupId, base: Option<DeltaBase> },
    /// Asks for the page at `cursor`. May be repeated.
    Continue { cursor: Cursor },
    /// Ends the transfer. It has no response.
    Close,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Response {
    Opened {
        raft_state: Bytes,
        header: Option<GroupHeader>,
        segments: SnapshotSegments,
        is_delta: bool,
        page: Page,
    },
    Continued {
        page: Page,
    },
    SessionLimitReached,
    NoCheckpoint,
    Expired,
    Failed {
        message: String,
    },
}

#[derive(Debug, thiserror::Error)]
pub(super) enum ProtocolError {
    #[error("snapshot protocol version {0} is not supported; expected {PROTOCOL_VERSION}")]
    UnsupportedVersion(u8),
    #[error("snapshot message is truncated or has a wrong checksum")]
    Checksum,
    #[error(transparent)]
    Encoding(#[from] DecodeError),
}

impl SnapshotMessage {
    pub(super) fn encode(&self) -> Message {
        let mut payload = vec![PROTOCOL_VERSION; PREFIX_BYTES];
        codec::encode_into(self, &mut payload);
        let checksum = compute_checksum(&payload[PREFIX_BYTES..]);
        payload[1..PREFIX_BYTES].copy_from_slice(&checksum.to_le_bytes());
        Message::Snapshot(payload.into())
    }

    pub(super) fn decode(payload: &[u8]) -> Result<Self, ProtocolError> {
        let (prefix, body) = payload.split_first_chunk::<PREFIX_BYTES>().ok_or(ProtocolError::Checksum)?;
        let [version, checksum @ ..] = *prefix;
        if version != PROTOCOL_VERSION {
            return Err(ProtocolError::UnsupportedVersion(version));
        }
        if u32::from_le_bytes(checksum) != compute_checksum(body) {
            return Err(ProtocolError::Checksum);
        }
        Ok(codec::decode(body)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::{FileRecord, GroupRecord, Metadata, TrimEntry};

    #[test]
    fn match_golden_layouts() {
        tailwater_layouts::LayoutTracer::default()
            .trace_type::<SnapshotMessage>("snapshot message")
            .trace_type::<(Metadata, GroupRecord, FileRecord, TrimEntry)>("local rows")
            .assert_golden_file();
    }

    #[test]
    fn refuse_unknown_protocol_version() {
        let error = SnapshotMessage::decode(&[7; PREFIX_BYTES]).unwrap_err();
        assert_eq!(error.to_string(), "snapshot protocol version 7 is not supported; expected 6");
    }
}
