//! The single writer: applies checkpoints and commits them.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use tailwater_storage::RowStore;
use tailwater_streams::{GroupChanges, GroupHeader};
use tailwater_types::{Bytes, GroupId, LogIndex, SegmentId, UnixMillis, codec};

use crate::confirmation::Confirmations;
use crate::fragment::{FragmentSummary, encode_fragment};
use crate::hot_files::{ActiveFile, HotFiles};
use crate::layout::{
    ChangeLink, FileId, FileRecord, FragmentId, FragmentRecord, GroupRecord, KeyspaceId, MachineRecord,
    Metadata, Table, TrimEntry, TrimTarget, build_detached_key, build_file_contents_key, build_file_key,
    build_group_key, build_trim_key, decode_raft_state, get_file_contents_range, get_fragment_range,
};
use crate::load::CheckpointLoad;
use crate::missing_objects::MissingObjects;
use crate::store::CommittedState;
use crate::transaction::Transaction;
use crate::{Checkpoint, GroupAction, GroupCheckpoint, StagedSnapshot, StoreConfig, StoreError, StoreStats};

/// Keeps a hot file on disk. Every [`CommittedState`] that refers to the file holds a clone.
pub(crate) type FilePin = Arc<FileId>;

pub(crate) struct FileState {
    pub record: FileRecord,
    pub pin: FilePin,
}

/// Selects the active file that receives a fragment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FileOwner {
    Shared,
    /// The staged snapshot with this keyspace. Discarding it frees its files without a copy.
    Snapshot(KeyspaceId),
}

/// A keyspace whose rows are all committed and belong to no group.
pub(crate) struct Garbage {
    pub keyspace: KeyspaceId,
    /// False once the keyspace's replicated rows are dropped.
    pub has_rows: bool,
    /// The keyspace's fragments below this key are deleted, so that scans can skip their tombstones.
    pub resume_key: Bytes,
}

impl Garbage {
    pub fn new(keyspace: KeyspaceId) -> Self {
        Self { keyspace, has_rows: true, resume_key: Bytes::new() }
    }
}

/// The state of the next commit. After an error it no longer matches the disk and must not be used.
pub(crate) struct Writer {
    pub config: StoreConfig,
    pub hot_files: Arc<HotFiles>,
    pub row_store: Arc<dyn RowStore>,
    pub transaction: Transaction,
    pub metadata: Metadata,
    pub groups: BTreeMap<GroupId, Arc<GroupRecord>>,
    pub files: BTreeMap<FileId, FileState>,
    pub changed_files: BTreeSet<FileId>,
    pub active_files: BTreeMap<FileOwner, ActiveFile>,
    /// Files without a row, which views may still pin.
    pub retired_files: Vec<FilePin>,
    /// Keyspaces that become [`Self::garbage`] with the next commit.
    pub detached_keyspaces: Vec<KeyspaceId>,
    pub garbage: VecDeque<Garbage>,
    /// The fragments that have filled new keyspaces since the last purge.
    pub new_fragment_count: usize,
    /// The wall time of this run's last checkpoint.
    pub last_checkpoint_time: Option<UnixMillis>,
    pub load: CheckpointLoad,
    pub confirmations: Confirmations,
    /// Targets that have left the trim queue, and wait for a confirmation.
    pub deferred_trims: BTreeMap<GroupId, TrimTarget>,
}

impl Writer {
    /// Adds `checkpoint` to the transaction.
    pub(crate) fn apply_checkpoint(
        &mut self,
        checkpoint: Checkpoint,
        now: UnixMillis,
    ) -> Result<(), StoreError> {
        self.metadata.wal_replay_from = checkpoint.wal_replay_from;
        self.metadata.minimum_next_sequence = checkpoint.minimum_next_sequence;
        self.measure_load(&checkpoint, now);
        self.last_checkpoint_time = Some(now);
        let mut targets = Vec::new();
        for GroupCheckpoint { group, raft_state, applied_index, action } in checkpoint.groups {
            let previous = self.groups.get(&group).and_then(|record| record.machine.clone());
            let mut apply_changes = |previous: Option<MachineRecord>, changes: GroupChanges| {
                if previous.is_none() {
                    self.new_fragment_count += changes.fragments.len();
                }
                let machine = previous.unwrap_or_else(|| self.create_machine(GroupHeader::default()));
                self.apply_changes(
                    group,
                    MachineRecord { applied_index, ..machine },
                    changes,
                    now,
                    &mut targets,
                )
            };
            let machine = match action {
                GroupAction::Update(None) => {
                    previous.map(|machine| MachineRecord { applied_index, ..machine })
                }
                GroupAction::Update(Some(changes)) => Some(apply_changes(previous, changes)?),
                GroupAction::Encode(captured) => {
                    let changes = captured.encode().map_err(|cause| StoreError::Memory(group, cause))?;
                    Some(apply_changes(previous, changes)?)
                }
                GroupAction::Install(snapshot) => {
                    assert_eq!(snapshot.group, group, "a snapshot must be installed in its own group");
                    self.install_snapshot(previous, snapshot, applied_index, now)?
                }
                GroupAction::Remove => {
                    self.detach_machine(previous);
                    None
                }
            };
            self.put_group(group, &raft_state, GroupRecord { machine });
        }
        if !targets.is_empty() {
            let key = build_trim_key(self.metadata.trim_queue.end);
            self.transaction.put_row(key, &TrimEntry { saved_at: now, targets });
            self.metadata.trim_queue.end += 1;
        }
        Ok(())
    }

    fn apply_changes(
        &mut self,
        group: GroupId,
        mut machine: MachineRecord,
        changes: GroupChanges,
        now: UnixMillis,
        targets: &mut Vec<TrimTarget>,
    ) -> Result<MachineRecord, StoreError> {
        let keyspace = machine.keyspace;
        for fragment in changes.fragments {
            let segment_id = fragment.segment_id;
            assert!(
                (machine.header.open_segment..=changes.header.open_segment).contains(&segment_id),
                "group {group}: segment {segment_id} was not open since the last checkpoint"
            );
            for encoded in encode_fragment(group, fragment, self.load.get_compression_level(&self.config)) {
                machine.untiered_bytes += encoded.data.len() as u64;
                self.add_fragment(
                    FileOwner::Shared,
                    keyspace,
                    segment_id,
                    encoded.get_summary(),
                    &encoded.data,
                )?;
            }
        }
        let uploaded = machine.header.first_uncommitted_segment..changes.header.first_uncommitted_segment;
        assert!(uploaded.start <= uploaded.end, "group {group}: first_uncommitted_segment decreased");
        if !uploaded.is_empty() {
            targets.push(TrimTarget { group, keyspace, end_segment: uploaded.end });
            for value in self.transaction.scan_rows(get_fragment_range(keyspace, uploaded))?.values() {
                let byte_count = codec::decode::<FragmentRecord>(value)?.summary.byte_count;
                machine.untiered_bytes = subtract_bytes(machine.untiered_bytes, byte_count)?;
            }
        }
        self.change_machine_rows(&mut machine, changes.rows, now);
        machine.header = changes.header;
        Ok(machine)
    }

    fn install_snapshot(
        &mut self,
        previous: Option<MachineRecord>,
        mut snapshot: StagedSnapshot,
        applied_index: LogIndex,
        now: UnixMillis,
    ) -> Result<Option<MachineRecord>, StoreError> {
        let kept_end = snapshot.find_kept_end();
        let Some(mut machine) = snapshot.machine.take().map(|machine| *machine) else {
            self.detach_machine(previous);
            return Ok(None);
        };
        machine.applied_index = applied_index;
        self.transaction.delete_row(build_detached_key(machine.keyspace));
        let (group, end_segment) = (snapshot.group, machine.header.first_uncommitted_segment);
        if kept_end.is_none() && machine.first_local_segment < end_segment {
            self.deferred_trims.insert(group, TrimTarget { group, keyspace: machine.keyspace, end_segment });
        }
        if let Some(previous) = previous.as_ref().filter(|_| kept_end.is_none()) {
            self.inherit_missing_segments(&mut machine, previous, &snapshot.missing_objects)?;
        }
        let Some(delta) = &mut snapshot.delta else {
            self.detach_machine(previous);
            self.transaction.delete_row(build_detached_key(machine.row_keyspace));
            self.transaction.imports.extend(snapshot.rows.take().map(|rows| rows.import));
            machine.last_change = ChangeLink { applied_index, position: None };
            return Ok(Some(machine));
        };
        let base = previous.filter(|base| delta.applies_to(base) && base.applied_index <= applied_index);
        let base =
            base.unwrap_or_else(|| panic!("group {}: the base of a delta has changed", snapshot.group));
        match kept_end {
            Some(kept_end) => self.join_kept_segments(&mut machine, &base, kept_end, now)?,
            None => self.detach_keyspace(base.keyspace),
        }
        (machine.row_keyspace, machine.last_change) = (base.row_keyspace, base.last_change);
        self.change_machine_rows(&mut machine, std::mem::take(&mut delta.rows), now);
        Ok(Some(machine))
    }

    /// Moves the fragments of the staged `machine` into the keyspace of `base`, in place of those from `kept_end` on.
    fn join_kept_segments(
        &mut self,
        machine: &mut MachineRecord,
        base: &MachineRecord,
        kept_end: SegmentId,
        now: UnixMillis,
    ) -> Result<(), StoreError> {
        let get_range = |keyspace| get_fragment_range(keyspace, kept_end..SegmentId(u64::MAX));
        let mut kept_bytes = base.untiered_bytes;
        for (key, value) in self.transaction.scan_rows(get_range(base.keyspace))? {
            kept_bytes =
                subtract_bytes(kept_bytes, codec::decode::<FragmentRecord>(&value)?.summary.byte_count)?;
            self.delete_fragment(key, &value, now)?;
        }
        self.move_fragments(machine.keyspace, base.keyspace, kept_end..SegmentId(u64::MAX))?;
        machine.retained_segments = base.retained_segments.clone();
        (machine.keyspace, machine.first_local_segment) = (base.keyspace, base.first_local_segment);
        machine.untiered_bytes += kept_bytes;
        Ok(())
    }

    /// Moves the segments of `missing_objects` that the staged `machine` lacks out of `previous`, which it replaces.
    fn inherit_missing_segments(
        &mut self,
        machine: &mut MachineRecord,
        previous: &MachineRecord,
        missing_objects: &MissingObjects,
    ) -> Result<(), StoreError> {
        for segment_id in missing_objects.iter_shared_segments(previous.keyspace) {
            if previous.has_segment(segment_id) && !machine.has_segment(segment_id) {
                let range = segment_id..SegmentId(segment_id.0 + 1);
                self.move_fragments(previous.keyspace, machine.keyspace, range.clone())?;
                machine.retained_segments.insert(range);
            }
        }
        Ok(())
    }

    fn move_fragments(
        &mut self,
        source: KeyspaceId,
        destination: KeyspaceId,
        segments: Range<SegmentId>,
    ) -> Result<(), StoreError> {
        let mut file_contents = BTreeMap::<FileId, (Bytes, Vec<FragmentId>)>::new();
        for (key, value) in self.transaction.scan_rows(get_fragment_range(source, segments))? {
            let fragment_id = FragmentId { keyspace: destination, ..FragmentId::parse_key(&key)? };
            let FragmentRecord { file_id, offset, .. } = codec::decode(&value)?;
            // No commit ends inside a fragment, so only an earlier move into `source` can have used this key.
            let build_contents = || (build_file_contents_key(file_id, offset + 1), Vec::new());
            file_contents.entry(file_id).or_insert_with(build_contents).1.push(fragment_id);
            self.transaction.delete_row(key);
            self.transaction.put_encoded(fragment_id.build_key(), value);
        }
        file_contents
            .into_values()
            .for_each(|(key, fragment_ids)| self.transaction.put_row(key, &fragment_ids));
        Ok(())
    }

    /// Returns a machine in new keyspaces that has no uploaded segment locally.
    pub(crate) fn create_machine(&mut self, header: GroupHeader) -> MachineRecord {
        let keyspace = self.metadata.next_keyspace;
        self.metadata.next_keyspace = keyspace.checked_add(2).expect("keyspaces are exhausted");
        MachineRecord {
            keyspace,
            row_keyspace: keyspace + 1,
            applied_index: LogIndex::ZERO,
            last_change: ChangeLink { applied_index: LogIndex::ZERO, position: None },
            first_local_segment: header.first_uncommitted_segment,
            header,
            untiered_bytes: 0,
            retained_segments: Default::default(),
        }
    }

    fn detach_machine(&mut self, machine: Option<MachineRecord>) {
        if let Some(machine) = machine {
            self.detach_keyspace(machine.keyspace);
            self.detach_keyspace(machine.row_keyspace);
        }
    }

    fn detach_keyspace(&mut self, keyspace: KeyspaceId) {
        self.transaction.put_row(build_detached_key(keyspace), &());
        self.detached_keyspaces.push(keyspace);
    }

    pub(crate) fn put_group(&mut self, group: GroupId, raft_state: &Bytes, record: GroupRecord) {
        self.transaction.put_encoded(build_group_key(group), record.encode_row(raft_state));
        self.groups.insert(group, Arc::new(record));
    }

    /// Reads the Raft state of a group in `self.groups`.
    pub(crate) fn read_raft_state(&self, group: GroupId) -> Result<Bytes, StoreError> {
        decode_raft_state(group, self.transaction.get_row(&build_group_key(group))?)
    }

    /// Adds a fragment after all earlier ones of its segment.
    pub(crate) fn add_fragment(
        &mut self,
        owner: FileOwner,
        keyspace: KeyspaceId,
        segment_id: SegmentId,
        summary: FragmentSummary,
        data: &[u8],
    ) -> Result<(), StoreError> {
        let sequence = self.metadata.next_fragment_sequence;
        self.metadata.next_fragment_sequence += 1;
        self.write_fragment(owner, FragmentId { keyspace, segment_id, sequence }, summary, data)
    }

    /// Appends `data` to the active file of `owner` and points the row of `fragment_id` at it.
    pub(crate) fn write_fragment(
        &mut self,
        owner: FileOwner,
        fragment_id: FragmentId,
        summary: FragmentSummary,
        data: &[u8],
    ) -> Result<(), StoreError> {
        let active_file = match self.active_files.entry(owner) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let file_id = self.metadata.next_file_id;
                self.metadata.next_file_id += 1;
                self.files
                    .insert(file_id, FileState { record: FileRecord::default(), pin: Arc::new(file_id) });
                entry.insert(ActiveFile::create(&*self.hot_files.disk, file_id, self.load.is_heavy)?)
            }
        };
        let offset = active_file.append_fragment(fragment_id, data)?;
        let (file_id, byte_count) = (active_file.file_id, active_file.get_byte_count());
        self.transaction.put_row(fragment_id.build_key(), &FragmentRecord { file_id, offset, summary });
        let record = self.change_file(file_id)?;
        record.fragment_bytes += data.len() as u64;
        record.live_bytes += data.len() as u64;
        if byte_count >= self.config.hot_file_bytes {
            self.close_active_file(owner)?;
        }
        Ok(())
    }

    /// Returns a file's record, which the next commit saves.
    pub(crate) fn change_file(&mut self, file_id: FileId) -> Result<&mut FileRecord, StoreError> {
        self.changed_files.insert(file_id);
        let file = self.files.get_mut(&file_id).map(|file| &mut file.record);
        file.ok_or_else(|| StoreError::Corrupt(format!("a fragment refers to unknown hot file {file_id}")))
    }

    /// Ends the appends to `file_id` if it is an active file.
    pub(crate) fn close_file(&mut self, file_id: FileId) -> Result<(), StoreError> {
        let owner =
            self.active_files.iter().find(|(_, file)| file.file_id == file_id).map(|(owner, _)| *owner);
        owner.map_or(Ok(()), |owner| self.close_active_file(owner))
    }

    pub(crate) fn close_active_file(&mut self, owner: FileOwner) -> Result<(), StoreError> {
        self.sync_active_file(owner)?;
        self.active_files.remove(&owner);
        Ok(())
    }

    fn sync_active_file(&mut self, owner: FileOwner) -> Result<(), StoreError> {
        let Some(file) = self.active_files.get_mut(&owner).filter(|file| !file.new_fragments.is_empty())
        else {
            return Ok(());
        };
        file.sync()?;
        let (file_id, byte_count) = (file.file_id, file.get_byte_count());
        let fragment_ids = std::mem::take(&mut file.new_fragments);
        self.transaction.put_row(build_file_contents_key(file_id, byte_count), &fragment_ids);
        self.change_file(file_id)?.byte_count = byte_count;
        Ok(())
    }

    /// Syncs the fragments, then commits the rows.
    pub(crate) fn commit_changes(&mut self) -> Result<(), StoreError> {
        for owner in self.active_files.keys().copied().collect::<Vec<_>>() {
            self.sync_active_file(owner)?;
        }
        for file_id in std::mem::take(&mut self.changed_files) {
            let record = &self.files[&file_id].record;
            if record.live_bytes > 0 {
                self.transaction.put_row(build_file_key(file_id), record);
            } else {
                self.retire_file(file_id)?;
            }
        }
        self.transaction.put_encoded(Table::Metadata.build_key(&[]), self.metadata.encode());
        self.transaction.commit(&*self.row_store)?;
        self.garbage.extend(self.detached_keyspaces.drain(..).map(Garbage::new));
        Ok(())
    }

    fn retire_file(&mut self, file_id: FileId) -> Result<(), StoreError> {
        self.close_file(file_id)?;
        for key in self.transaction.scan_rows(get_file_contents_range(file_id))?.into_keys() {
            self.transaction.delete_row(key);
        }
        self.transaction.delete_row(build_file_key(file_id));
        self.retired_files.extend(self.files.remove(&file_id).map(|file| file.pin));
        Ok(())
    }

    /// Deletes the retired files that no view pins. Recovery repeats a deletion that was not durable.
    pub(crate) fn remove_retired_files(&mut self) -> Result<(), StoreError> {
        for pin in self.retired_files.extract_if(.., |pin| Arc::strong_count(pin) == 1) {
            self.hot_files.remove_file(*pin)?;
        }
        Ok(())
    }

    /// Returns what readers see. Must be called directly after a commit or recovery.
    pub(crate) fn build_committed_state(&self) -> CommittedState {
        let machines = self.groups.values().filter_map(|record| record.machine.as_ref());
        let mut row_keyspaces = Vec::new();
        for (group, record) in &self.groups {
            row_keyspaces.resize(group.0 as usize, None);
            row_keyspaces.push(record.machine.as_ref().map(|machine| machine.row_keyspace));
        }
        CommittedState {
            row_keyspaces,
            rows: self.transaction.committed.clone(),
            groups: self.groups.iter().map(|(group, record)| (*group, record.clone())).collect(),
            file_pins: self.files.values().map(|file| file.pin.clone()).collect(),
            stats: StoreStats {
                untiered_bytes: machines.map(|machine| machine.untiered_bytes).sum(),
                live_bytes: self.get_live_bytes(),
                hot_file_bytes: self.files.values().map(|file| file.record.byte_count).sum(),
                hot_file_count: self.files.len(),
                change_log_bytes: self.metadata.change_log_bytes,
            },
        }
    }

    pub(crate) fn get_live_bytes(&self) -> u64 {
        self.files.values().map(|file| file.record.live_bytes).sum()
    }
}

/// Subtracts a fragment's size from a saved counter.
pub(crate) fn subtract_bytes(total_bytes: u64, fragment_bytes: u32) -> Result<u64, StoreError> {
    total_bytes.checked_sub(fragment_bytes.into()).ok_or_else(|| {
        StoreError::Corrupt(format!(
            "a fragment of {fragment_bytes} bytes exceeds its total of {total_bytes}"
        ))
    })
}
