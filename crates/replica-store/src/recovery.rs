//! Loads the last checkpoint and reconciles the hot files with it.
//!
//! The cost depends on the numbers of groups and hot files, not on those of rows and fragments.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use tailwater_storage::{Disk, RowStore};
use tailwater_types::{Bytes, ClusterVersion, GroupId, LogIndex, codec};

use crate::hot_files::{HOT_DIRECTORY, HotFiles, parse_file_name};
use crate::layout::{ChangeLink, FileId, GroupRecord, KeyspaceId, Metadata, Table, parse_key_field};
use crate::transaction::{Transaction, visit_rows};
use crate::writer::{FileState, Garbage, Writer};
use crate::{StoreConfig, StoreError};

/// An empty file, created after the first commit. It distinguishes a lost row store from a new one.
const INITIALIZED_FILE_NAME: &str = "initialized";

pub(crate) fn recover_writer(
    disk: Arc<dyn Disk>,
    row_store: Arc<dyn RowStore>,
    config: StoreConfig,
) -> Result<Writer, StoreError> {
    assert!(config.maintenance_row_count > 0, "maintenance_row_count must be positive");
    disk.create_directory(HOT_DIRECTORY)?;
    let names = disk.list_files(HOT_DIRECTORY)?;
    let is_initialized = names.iter().any(|name| name == INITIALIZED_FILE_NAME);
    let file_ids: BTreeSet<_> = names.iter().filter_map(|name| parse_file_name(name)).collect();
    let mut writer = Writer {
        config,
        hot_files: Arc::new(HotFiles::new(disk.clone(), row_store.get_pending_reads())),
        transaction: Transaction::new(row_store.snapshot()),
        row_store,
        metadata: Metadata::default(),
        groups: BTreeMap::new(),
        files: BTreeMap::new(),
        changed_files: BTreeSet::new(),
        active_files: BTreeMap::new(),
        load: Default::default(),
        retired_files: Vec::new(),
        detached_keyspaces: Vec::new(),
        garbage: VecDeque::new(),
        new_fragment_count: 0,
        last_checkpoint_time: None,
        confirmations: Default::default(),
        deferred_trims: BTreeMap::new(),
    };
    match writer.transaction.get_row(&Table::Metadata.build_key(&[]))? {
        Some(value) => {
            let version;
            (version, writer.metadata) = Metadata::decode(&value)?;
            if version < 6 {
                migrate_headers(&mut writer, version)?;
            }
        }
        None if is_initialized || !file_ids.is_empty() => {
            return Err(StoreError::Corrupt("the row store is empty, but it held a checkpoint".into()));
        }
        None => writer.commit_changes()?,
    }
    load_tables(&mut writer)?;
    writer.recover_deferred_trims()?;
    remove_unreferenced_files(&writer, &file_ids)?;
    if !is_initialized {
        disk.create_file(&format!("{HOT_DIRECTORY}/{INITIALIZED_FILE_NAME}"))?.sync()?;
    }
    disk.sync_directory(HOT_DIRECTORY)?;
    Ok(writer)
}

/// Returns the fields that `encoded_header`, of the format `version`, lacks at its start. Version 2 added the service
/// clock's two fields, version 3 the optional removal history, and version 6 the cluster version.
fn encode_missing_fields(version: u32, encoded_header: &[u8]) -> Vec<u8> {
    match version {
        1 => codec::encode(&(ClusterVersion::RELEASE_0_1, None::<()>, None::<u64>, 0u64)),
        2 => codec::encode(&(ClusterVersion::RELEASE_0_1, None::<()>)),
        _ if encoded_header.starts_with(&codec::encode(&None::<()>)) => {
            codec::encode(&ClusterVersion::RELEASE_0_1)
        }
        _ => codec::encode(&ClusterVersion::RELEASE_0_2),
    }
}

/// Completes each group's header of the format `version`, in one commit with the new version.
fn migrate_headers(writer: &mut Writer, version: u32) -> Result<(), StoreError> {
    type FieldsBeforeHeader = (Bytes, Option<(KeyspaceId, KeyspaceId, LogIndex, ChangeLink)>);
    visit_rows(&*writer.row_store.snapshot(), Table::Groups.get_range(), |key, value| {
        let mut suffix = &value[..];
        if let (_, Some(_)) = codec::decode_next::<FieldsBeforeHeader>(&mut suffix)? {
            let prefix = &value[..value.len() - suffix.len()];
            writer
                .transaction
                .put_encoded(key, [prefix, &encode_missing_fields(version, suffix), suffix].concat().into());
        }
        Ok(())
    })?;
    writer.commit_changes()
}

fn load_tables(writer: &mut Writer) -> Result<(), StoreError> {
    let rows = &*writer.transaction.committed;
    visit_rows(rows, Table::Groups.get_range(), |key, value| {
        let group = GroupId(u32::from_be_bytes(parse_key_field(&key, 1)?));
        writer.groups.insert(group, Arc::new(GroupRecord::decode_from_row(&value)?));
        Ok(())
    })?;
    visit_rows(rows, Table::Files.get_range(), |key, value| {
        let file_id = FileId::from_be_bytes(parse_key_field(&key, 1)?);
        writer.files.insert(file_id, FileState { record: codec::decode(&value)?, pin: Arc::new(file_id) });
        Ok(())
    })?;
    visit_rows(rows, Table::Detached.get_range(), |key, _| {
        let keyspace = KeyspaceId::from_be_bytes(parse_key_field(&key, 1)?);
        writer.garbage.push_back(Garbage::new(keyspace));
        Ok(())
    })
}

/// Removes the files that no row refers to.
fn remove_unreferenced_files(writer: &Writer, file_ids: &BTreeSet<FileId>) -> Result<(), StoreError> {
    for file_id in file_ids.iter().filter(|file_id| !writer.files.contains_key(file_id)) {
        writer.hot_files.remove_file(*file_id)?;
    }
    Ok(())
}
