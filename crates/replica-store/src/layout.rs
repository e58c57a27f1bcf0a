//! Keys and values in the row store. Numbers in keys are big-endian; values use [`codec`].

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tailwater_streams::GroupHeader;
use tailwater_types::{Bytes, GroupId, LogIndex, SegmentId, UnixMillis, codec};

use crate::StoreError;
use crate::fragment::FragmentSummary;

/// The version of everything in this module, and of the hot files.
pub(crate) const FORMAT_VERSION: u32 = 6;

/// One copy of a group's rows or of its fragments on this node. Unique across groups; never reused.
pub(crate) type KeyspaceId = u32;
/// A hot file. Never reused once a commit has referred to it.
pub(crate) type FileId = u64;

pub(crate) type SegmentSet = rangemap::RangeSet<SegmentId>;

/// The first byte of a key.
#[derive(Debug, Clone, Copy)]
#[repr(u8)]
pub(crate) enum Table {
    /// Position in the queue -> the keys that one checkpoint changed in one group.
    ChangeLog = b'c',
    /// Keyspace -> nothing: the keyspace belongs to no group, and is purged unless being staged.
    Detached = b'd',
    /// File ID -> [`FileRecord`].
    Files = b'f',
    /// Group -> its Raft state and [`GroupRecord`].
    Groups = b'g',
    /// [`FragmentId`] -> [`FragmentRecord`].
    Fragments = b'h',
    /// File ID, end offset of one commit's appends -> the [`FragmentId`]s that it appended.
    FileContents = b'i',
    /// One row: [`FORMAT_VERSION`] and [`Metadata`].
    Metadata = b'm',
    /// Position in the queue -> [`TrimEntry`].
    TrimQueue = b'q',
    /// Keyspace, the state machine's key -> its value. Sorts after all other tables.
    Replicated = b'r',
}

impl Table {
    /// Returns the key that consists of this table's prefix and `parts`.
    pub(crate) fn build_key(self, parts: &[&[u8]]) -> Bytes {
        let mut key = Vec::with_capacity(1 + parts.iter().map(|part| part.len()).sum::<usize>());
        key.push(self as u8);
        parts.iter().for_each(|part| key.extend_from_slice(part));
        key.into()
    }

    /// Returns the range of all keys in this table.
    pub(crate) fn get_range(self) -> Range<Bytes> {
        self.build_key(&[])..Bytes::from(vec![self as u8 + 1])
    }

    /// Returns the range of this table's keys that start with `keyspace`.
    pub(crate) fn get_keyspace_range(self, keyspace: KeyspaceId) -> Range<Bytes> {
        self.build_key(&[&keyspace.to_be_bytes()])..self.build_key(&[&(keyspace + 1).to_be_bytes()])
    }
}

/// Length of the table prefix and the keyspace in a key.
pub(crate) const KEYSPACE_PREFIX_BYTES: usize = 1 + size_of::<KeyspaceId>();

/// Returns the `N` bytes of `key` that start at `offset`.
pub(crate) fn parse_key_field<const N: usize>(key: &[u8], offset: usize) -> Result<[u8; N], StoreError> {
    let field = key.get(offset..).and_then(<[u8]>::first_chunk);
    field.copied().ok_or_else(|| StoreError::Corrupt(format!("row key {key:02x?} is too short")))
}

/// Returns the lowest key above `key`.
pub(crate) fn get_successor(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

pub(crate) fn build_replicated_key(keyspace: KeyspaceId, key: &[u8]) -> Bytes {
    Table::Replicated.build_key(&[&keyspace.to_be_bytes(), key])
}

pub(crate) fn build_detached_key(keyspace: KeyspaceId) -> Bytes {
    Table::Detached.build_key(&[&keyspace.to_be_bytes()])
}

pub(crate) fn build_group_key(group: GroupId) -> Bytes {
    Table::Groups.build_key(&[&group.0.to_be_bytes()])
}

pub(crate) fn build_file_key(file_id: FileId) -> Bytes {
    Table::Files.build_key(&[&file_id.to_be_bytes()])
}

pub(crate) fn build_file_contents_key(file_id: FileId, end_offset: u64) -> Bytes {
    Table::FileContents.build_key(&[&file_id.to_be_bytes(), &end_offset.to_be_bytes()])
}

pub(crate) fn get_file_contents_range(file_id: FileId) -> Range<Bytes> {
    build_file_contents_key(file_id, 0)..build_file_contents_key(file_id + 1, 0)
}

pub(crate) fn build_trim_key(position: u64) -> Bytes {
    Table::TrimQueue.build_key(&[&position.to_be_bytes()])
}

/// Returns the key range of the fragments of `segments`.
pub(crate) fn get_fragment_range(keyspace: KeyspaceId, segments: Range<SegmentId>) -> Range<Bytes> {
    let build_bound = |segment_id| FragmentId { keyspace, segment_id, sequence: 0 }.build_key();
    build_bound(segments.start)..build_bound(segments.end)
}

/// The node-wide part of a checkpoint.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Metadata {
    pub wal_replay_from: u64,
    pub minimum_next_sequence: u64,
    pub next_keyspace: KeyspaceId,
    pub next_file_id: FileId,
    pub next_fragment_sequence: u64,
    /// The occupied positions of [`Table::TrimQueue`].
    pub trim_queue: Range<u64>,
    /// The occupied positions of [`Table::ChangeLog`].
    pub change_log: Range<u64>,
    /// Size of the values at those positions.
    pub change_log_bytes: u64,
}

impl Metadata {
    pub(crate) fn encode(&self) -> Bytes {
        codec::encode(&(FORMAT_VERSION, self)).into()
    }

    /// Also returns the format version.
    pub(crate) fn decode(mut value: &[u8]) -> Result<(u32, Self), StoreError> {
        match codec::decode_next(&mut value)? {
            version @ 1..=FORMAT_VERSION => Ok((version, codec::decode(value)?)),
            found => Err(StoreError::UnsupportedVersion { found, supported: FORMAT_VERSION }),
        }
    }
}

/// A group as of its last checkpoint.
///
/// Its row starts with the Raft state, which is not kept in memory because it has all unapplied entries.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct GroupRecord {
    /// Absent if the state machine is empty or removed.
    pub machine: Option<MachineRecord>,
}

impl GroupRecord {
    pub(crate) fn encode_row(&self, raft_state: &Bytes) -> Bytes {
        let mut encoded = codec::encode(self);
        if let Some(machine) = self.machine.as_ref().filter(|machine| !machine.retained_segments.is_empty()) {
            encoded.extend(codec::encode(&machine.retained_segments));
        }
        let mut row = codec::encode(raft_state);
        // Growing by default would double the buffer of a large Raft state.
        row.reserve_exact(encoded.len());
        row.extend(encoded);
        row.into()
    }

    pub(crate) fn decode_from_row(mut row: &[u8]) -> Result<Self, StoreError> {
        let (_raft_state, mut record): (&[u8], Self) = codec::decode_next(&mut row)?;
        if let Some(machine) = record.machine.as_mut().filter(|_| !row.is_empty()) {
            machine.retained_segments = codec::decode(row)?;
        }
        Ok(record)
    }
}

/// Returns the Raft state at the start of a row of [`Table::Groups`], whose record is in memory.
pub(crate) fn decode_raft_state(group: GroupId, row: Option<Bytes>) -> Result<Bytes, StoreError> {
    let row = row.ok_or_else(|| StoreError::Corrupt(format!("the row of group {group} is missing")))?;
    Ok(row.slice_ref(codec::decode_next::<&[u8]>(&mut &row[..])?))
}

/// A group's state machine.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct MachineRecord {
    /// The keyspace of the fragments.
    pub keyspace: KeyspaceId,
    pub row_keyspace: KeyspaceId,
    /// The log index that the rows reflect.
    pub applied_index: LogIndex,
    pub last_change: ChangeLink,
    pub header: GroupHeader,
    /// This segment and all later ones are completely local; earlier ones are trimmed or retained.
    /// Invariant: at most `header.first_uncommitted_segment`.
    pub first_local_segment: SegmentId,
    /// Stored size of the fragments from `header.first_uncommitted_segment` on.
    pub untiered_bytes: u64,
    /// The completely local segments before `first_local_segment`, whose objects were missing. Unless it is empty,
    /// it follows the record in the group's row.
    #[serde(skip)]
    pub retained_segments: SegmentSet,
}

impl MachineRecord {
    pub(crate) fn has_segment(&self, segment_id: SegmentId) -> bool {
        (self.first_local_segment..=self.header.open_segment).contains(&segment_id)
            || self.retained_segments.contains(&segment_id)
    }
}

/// Refers to a checkpoint that changed a group's rows.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ChangeLink {
    /// The log index that the checkpoint saved.
    pub applied_index: LogIndex,
    /// Its record in [`Table::ChangeLog`]. Absent if none was written, as for a full snapshot.
    pub position: Option<u64>,
}

/// A hot file's space accounting. Invariant: `live_bytes <= fragment_bytes <= byte_count`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct FileRecord {
    /// The synced length. After a crash the file may be longer.
    pub byte_count: u64,
    /// Size of all fragments ever appended, without padding.
    pub fragment_bytes: u64,
    /// Size of the fragments that a [`FragmentRecord`] refers to.
    pub live_bytes: u64,
    /// When the first and the latest fragment were deleted.
    pub trim_times: Option<(UnixMillis, UnixMillis)>,
}

/// Names a fragment. It does not change when the fragment is copied to another file.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FragmentId {
    pub keyspace: KeyspaceId,
    pub segment_id: SegmentId,
    /// Orders the fragments of a segment.
    pub sequence: u64,
}

impl FragmentId {
    pub(crate) fn build_key(self) -> Bytes {
        let Self { keyspace, segment_id, sequence } = self;
        Table::Fragments.build_key(&[
            &keyspace.to_be_bytes(),
            &segment_id.0.to_be_bytes(),
            &sequence.to_be_bytes(),
        ])
    }

    pub(crate) fn parse_key(key: &[u8]) -> Result<Self, StoreError> {
        Ok(Self {
            keyspace: KeyspaceId::from_be_bytes(parse_key_field(key, 1)?),
            segment_id: Self::parse_segment_id(key)?,
            sequence: u64::from_be_bytes(parse_key_field(key, KEYSPACE_PREFIX_BYTES + size_of::<u64>())?),
        })
    }

    pub(crate) fn parse_segment_id(key: &[u8]) -> Result<SegmentId, StoreError> {
        Ok(SegmentId(u64::from_be_bytes(parse_key_field(key, KEYSPACE_PREFIX_BYTES)?)))
    }
}

/// Where a fragment is and what it holds.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FragmentRecord<'a> {
    pub file_id: FileId,
    pub offset: u64,
    #[serde(borrow)]
    pub summary: FragmentSummary<'a>,
}

/// The object commits that one checkpoint saved.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct TrimEntry {
    pub saved_at: UnixMillis,
    pub targets: Vec<TrimTarget>,
}

/// The segments of `keyspace` before `end_segment` are in objects.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TrimTarget {
    pub group: GroupId,
    pub keyspace: KeyspaceId,
    pub end_segment: SegmentId,
}
