//! Records which row keys each checkpoint changed, so that a snapshot can omit all other rows.
//!
//! The records of all groups form one queue, which expires from its front. Each record links to the
//! group's previous one. A chain with an expired record yields no delta.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tailwater_storage::{RowChange, RowSnapshot};
use tailwater_types::{Bytes, LogIndex, UnixMillis, codec};

use crate::StoreError;
use crate::layout::{ChangeLink, MachineRecord, Table};
use crate::maintenance::Timer;
use crate::writer::Writer;

/// The keys that one checkpoint changed in one group.
#[derive(Serialize, Deserialize)]
struct ChangeRecord<Key> {
    saved_at: UnixMillis,
    previous: ChangeLink,
    /// In ascending order.
    keys: Vec<Key>,
}

fn build_change_key(position: u64) -> Bytes {
    Table::ChangeLog.build_key(&[&position.to_be_bytes()])
}

/// Decodes only the first field of a [`ChangeRecord`].
fn decode_save_time(mut value: &[u8]) -> Result<UnixMillis, StoreError> {
    Ok(codec::decode_next(&mut value)?)
}

impl Writer {
    /// Changes the rows of `machine`, whose `applied_index` must already include `rows`.
    pub(crate) fn change_machine_rows(
        &mut self,
        machine: &mut MachineRecord,
        rows: Vec<RowChange>,
        now: UnixMillis,
    ) {
        if rows.is_empty() {
            return;
        }
        let mut position = None;
        if !self.config.change_retention.is_zero() {
            let keys = rows.iter().map(|(key, _)| key).collect();
            let value = codec::encode(&ChangeRecord { saved_at: now, previous: machine.last_change, keys });
            let end = &mut self.metadata.change_log.end;
            position = Some(*end);
            self.metadata.change_log_bytes += value.len() as u64;
            self.transaction.put_encoded(build_change_key(*end), value.into());
            *end += 1;
        }
        machine.last_change = ChangeLink { applied_index: machine.applied_index, position };
        self.transaction.change_replicated_rows(machine.row_keyspace, rows);
    }

    /// Returns when the first record expires.
    pub(crate) fn get_change_log_timer(&self) -> Result<Option<Timer>, StoreError> {
        let Some(value) = self.transaction.get_row(&build_change_key(self.metadata.change_log.start))? else {
            return Ok(None);
        };
        let mut timer = self.build_expiry_timer(decode_save_time(&value)?);
        // Under load, ordinary checkpoints expire the records first, and this timer causes no extra one.
        timer.duration += timer.duration / 8;
        Ok(Some(timer))
    }

    fn build_expiry_timer(&self, saved_at: UnixMillis) -> Timer {
        if self.metadata.change_log_bytes > self.config.change_budget_bytes {
            return Timer::EXPIRED;
        }
        Timer { start: saved_at, duration: self.config.change_retention }
    }

    /// Deletes a bounded number of committed records that are too old or exceed the budget.
    pub(crate) fn expire_changes(&mut self, now: UnixMillis) -> Result<(), StoreError> {
        let (rows, positions) = (self.transaction.committed.clone(), self.metadata.change_log.clone());
        // Each checkpoint adds at most one record for each group, so the log shrinks under any load.
        let max_count = self.config.maintenance_row_count + self.groups.len();
        let end = positions.end.min(positions.start + max_count as u64);
        // A record can have megabytes, so they are read one at a time.
        for key in (positions.start..end).map(build_change_key) {
            let Some(value) = rows.get(&key)? else { break };
            if !self.build_expiry_timer(decode_save_time(&value)?).is_expired(now) {
                break;
            }
            self.transaction.delete_row(key);
            self.metadata.change_log.start += 1;
            self.metadata.change_log_bytes -= value.len() as u64;
        }
        Ok(())
    }
}

/// Selects a part of the keys that changed after `base_index`.
pub(crate) struct ChangeQuery<'a> {
    pub base_index: LogIndex,
    /// The lowest key to return.
    pub start_key: &'a [u8],
    pub max_key_count: usize,
    /// Most bytes of records to read.
    pub max_record_bytes: usize,
}

impl ChangeQuery<'_> {
    /// Returns the lowest matching keys, and possibly keys that changed just before `base_index`.
    ///
    /// Returns `None` if a record has expired or the records exceed `max_record_bytes`.
    pub(crate) fn find_keys(
        &self,
        rows: &dyn RowSnapshot,
        machine: &MachineRecord,
    ) -> Result<Option<BTreeSet<Bytes>>, StoreError> {
        let (mut keys, mut link, mut record_bytes) = (BTreeSet::<Bytes>::new(), machine.last_change, 0);
        while link.applied_index > self.base_index {
            let Some(position) = link.position else { return Ok(None) };
            let Some(value) = rows.get(&build_change_key(position))? else { return Ok(None) };
            record_bytes += value.len();
            if record_bytes > self.max_record_bytes {
                return Ok(None);
            }
            let record: ChangeRecord<&[u8]> = codec::decode(&value)?;
            for &key in &record.keys[record.keys.partition_point(|key| *key < self.start_key)..] {
                if keys.len() == self.max_key_count && keys.last().is_some_and(|last| **last <= *key) {
                    break;
                }
                if !keys.contains(key) {
                    keys.insert(Bytes::copy_from_slice(key));
                }
                if keys.len() > self.max_key_count {
                    keys.pop_last();
                }
            }
            link = record.previous;
        }
        Ok(Some(keys))
    }
}
