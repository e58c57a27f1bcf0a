//! Reads from a fixed set of `lsm-tree` tables.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use lsm_tree::merge::Merger;
use lsm_tree::mvcc_stream::MvccStream;
use lsm_tree::table::filter::standard_bloom::Builder as BloomBuilder;
use lsm_tree::{AbstractTree, AnyTree, SeqNo, Slice, Table};

use super::RowSnapshot;
use super::lsm_recovery::convert_error;

/// Holding a `Table` keeps its file on disk after compaction has replaced it.
pub struct LsmSnapshot {
    /// Newest first. The tables of one run are sorted and disjoint.
    runs: Vec<Vec<Table>>,
    /// The first damage that a read has found. All snapshots of a store share it.
    pub damage: Arc<OnceLock<String>>,
}

impl LsmSnapshot {
    pub fn capture_tables(tree: &AnyTree, damage: Arc<OnceLock<String>>) -> Self {
        let version = tree.current_version();
        let runs = version.iter_levels().flat_map(|level| level.iter());
        Self { runs: runs.map(|run| run.to_vec()).collect(), damage }
    }

    fn record_error(&self, error: lsm_tree::Error) -> io::Error {
        let error = convert_error(error);
        if crate::is_corruption(&error) {
            self.damage.get_or_init(|| error.to_string());
        }
        error
    }
}

/// Returns the tables of `run` that do not end before `key`.
fn skip_tables_before<'a>(run: &'a [Table], key: &[u8]) -> &'a [Table] {
    &run[run.partition_point(|table| **table.metadata.key_range.max() < *key)..]
}

impl RowSnapshot for LsmSnapshot {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        let key_hash = BloomBuilder::get_hash(key);
        let tables = self.runs.iter().filter_map(|run| skip_tables_before(run, key).first());
        for table in tables.filter(|table| table.metadata.key_range.contains_key(key)) {
            if let Some(row) =
                table.get(key, SeqNo::MAX, key_hash).map_err(|error| self.record_error(error))?
            {
                // Copying prevents a cached row from retaining its whole block.
                return Ok((!row.is_tombstone()).then(|| Bytes::copy_from_slice(&row.value)));
            }
        }
        Ok(None)
    }

    fn scan(&self, range: Range<&[u8]>, limit: usize) -> io::Result<Vec<(Bytes, Bytes)>> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let bounds = Slice::from(range.start)..Slice::from(range.end);
        let run_readers = self.runs.iter().map(|run| {
            let tables = skip_tables_before(run, range.start);
            let table_count = tables.partition_point(|table| **table.metadata.key_range.min() < *range.end);
            tables[..table_count].iter().flat_map(|table| table.range(bounds.clone()))
        });
        MvccStream::new(Merger::new(run_readers.collect()))
            .filter(|row| !row.as_ref().is_ok_and(|row| row.is_tombstone()))
            .take(limit)
            .map(|row| {
                let row = row.map_err(|error| self.record_error(error))?;
                Ok((Bytes::copy_from_slice(&row.key.user_key), Bytes::copy_from_slice(&row.value)))
            })
            .collect()
    }
}
