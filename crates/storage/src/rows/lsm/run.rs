//! A sorted run of tables, which may be the partial output of a merge.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::table::{TableFile, skip_tables_before};

/// Rows in ascending, disjoint tables. The manifest stores table IDs as `T`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Run<T = Arc<TableFile>> {
    /// Unique within a store, and above the IDs of all runs that existed before this one.
    pub id: u64,
    pub tables: Vec<T>,
    /// If present, `tables` has only the rows before `next_key`.
    pub merge: Option<PendingMerge<T>>,
}

/// The part of a run that is still in the inputs of its merge.
#[derive(Clone, Serialize, Deserialize)]
pub struct PendingMerge<T = Arc<TableFile>> {
    /// Input rows before this key must be ignored: the tombstones that hid them may be gone.
    pub next_key: Vec<u8>,
    /// The remaining tables of each input run, newest run first.
    pub inputs: Vec<Vec<T>>,
}

impl<T> Run<T> {
    /// Returns the table lists, newest first, each with the lowest key that counts in it.
    pub fn list_sources(&self) -> impl Iterator<Item = (&[T], &[u8])> {
        let inputs = self.merge.iter().flat_map(|merge| {
            merge.inputs.iter().map(|tables| (tables.as_slice(), merge.next_key.as_slice()))
        });
        [(self.tables.as_slice(), [].as_slice())].into_iter().chain(inputs)
    }

    pub fn list_tables(&self) -> impl Iterator<Item = &T> {
        self.list_sources().flat_map(|(tables, _)| tables)
    }

    /// Returns the most tables that one lookup consults.
    pub fn get_lookup_depth(&self) -> usize {
        self.merge.as_ref().map_or(1, |merge| merge.inputs.len().max(1))
    }

    pub fn convert_tables<U, E>(&self, convert: impl Fn(&T) -> Result<U, E>) -> Result<Run<U>, E> {
        let convert_all = |tables: &Vec<T>| tables.iter().map(&convert).collect::<Result<Vec<_>, _>>();
        let merge = self.merge.as_ref().map(|merge| {
            let inputs = merge.inputs.iter().map(convert_all).collect::<Result<_, _>>()?;
            Ok(PendingMerge { next_key: merge.next_key.clone(), inputs })
        });
        Ok(Run { id: self.id, tables: convert_all(&self.tables)?, merge: merge.transpose()? })
    }
}

impl Run {
    /// Returns false only if the run has no row or tombstone of `key`. Never reads a file.
    pub fn may_contain_key(&self, key: &[u8]) -> bool {
        self.list_sources().any(|(tables, _)| {
            skip_tables_before(tables, key).first().is_some_and(|file| file.get_first_key() <= key)
        })
    }

    /// Returns this run with `tables` added, unless it is being merged or two of all tables overlap.
    pub fn add_disjoint_tables(&self, tables: &[Arc<TableFile>]) -> Option<Self> {
        let mut tables = [&self.tables, tables].concat();
        tables.sort_by(|left, right| left.get_first_key().cmp(right.get_first_key()));
        let is_disjoint = tables.is_sorted_by(|left, right| left.get_last_key() < right.get_first_key());
        (is_disjoint && self.merge.is_none()).then_some(Self { id: self.id, tables, merge: None })
    }

    /// Returns this run with the result of `replace` in place of each table.
    pub fn replace_tables(&self, replace: impl Fn(&Arc<TableFile>) -> Option<Arc<TableFile>>) -> Self {
        let replace_all = |tables: &Vec<_>| tables.iter().filter_map(&replace).collect::<Vec<_>>();
        let merge = self.merge.as_ref().map(|merge| PendingMerge {
            next_key: merge.next_key.clone(),
            inputs: merge.inputs.iter().map(replace_all).filter(|tables| !tables.is_empty()).collect(),
        });
        Self {
            id: self.id,
            tables: replace_all(&self.tables),
            merge: merge.filter(|merge| !merge.inputs.is_empty()),
        }
    }
}
