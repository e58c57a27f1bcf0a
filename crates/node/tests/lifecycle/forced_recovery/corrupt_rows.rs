//! A node whose rows have undetected corruption must not become a survivor.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tailwater_node::RecoveryError;
use tailwater_storage::{MemoryRowStore, RowChange, RowImport, RowSnapshot, RowStore, RowUsage};
use tailwater_types::{Bytes, NodeId};
use tokio::time::sleep;

use super::{STREAM_COUNT, recover_groups, try_recovery};
use crate::cluster::{Machine, run_test, wait_until};
use crate::{build_name, check_streams, create_streams};

/// The rows `R`, of which those with the name of the last stream are unreadable.
struct CorruptRows<R: ?Sized> {
    rows: Arc<R>,
    is_detected: Arc<AtomicBool>,
}

impl<R: ?Sized> CorruptRows<R> {
    fn verify_key(&self, key: &[u8]) -> io::Result<()> {
        if !key.ends_with(build_name(STREAM_COUNT - 1).as_str().as_bytes()) {
            return Ok(());
        }
        self.is_detected.store(true, Ordering::Relaxed);
        Err(io::ErrorKind::InvalidData.into())
    }
}

impl RowSnapshot for CorruptRows<dyn RowSnapshot> {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.verify_key(key).and_then(|()| self.rows.get(key))
    }

    fn scan(&self, range: Range<&[u8]>, limit: usize) -> io::Result<Vec<(Bytes, Bytes)>> {
        let rows = self.rows.scan(range, limit)?;
        rows.iter().try_for_each(|(key, _)| self.verify_key(key)).map(|()| rows)
    }
}

impl RowStore for CorruptRows<MemoryRowStore> {
    fn commit_with_imports(
        &self,
        changes: Vec<RowChange>,
        imports: Vec<Box<dyn RowImport>>,
    ) -> io::Result<()> {
        self.rows.commit_with_imports(changes, imports)
    }

    fn start_import(&self) -> Box<dyn RowImport> {
        self.rows.start_import()
    }

    fn drop_ranges(&self, ranges: &[Range<Bytes>]) -> io::Result<()> {
        self.rows.drop_ranges(ranges)
    }

    fn get_usage(&self) -> RowUsage {
        self.rows.get_usage()
    }

    fn snapshot(&self) -> Arc<dyn RowSnapshot> {
        Arc::new(CorruptRows { rows: self.rows.snapshot(), is_detected: self.is_detected.clone() })
    }

    fn compact(&self) -> io::Result<bool> {
        self.rows.compact()
    }

    fn check_corruption(&self) -> io::Result<()> {
        if self.is_detected.load(Ordering::Relaxed) { Err(io::ErrorKind::InvalidData.into()) } else { Ok(()) }
    }
}

#[test]
fn lose_nothing_to_corrupt_rows_of_one_node_in_recovery() {
    for corrupt_id in [1, 3] {
        run_test(async |mut launcher| {
            let (machines, processes) = launcher.create_cluster().await;
            create_streams(&processes[0], 0..STREAM_COUNT).await;
            sleep(Duration::from_secs(20)).await;
            drop(processes);
            let (machines, index) = (machines.map(|machine| machine.copy_files()), corrupt_id as usize - 1);
            let rows = CorruptRows { rows: machines[index].rows.clone(), is_detected: Arc::default() };
            launcher.row_stores.insert(corrupt_id, Arc::new(rows));
            let mut copies = launcher.start_nodes(&machines);
            sleep(Duration::from_secs(5)).await;
            let result = try_recovery(&copies[0]).await;
            assert!(
                matches!(result, Err(RecoveryError::Unscrubbed(id)) if id == NodeId(corrupt_id)),
                "{result:?}"
            );

            // The server then quarantines the files, and starts on an empty directory.
            wait_until(async || copies[index].task.is_finished()).await;
            copies.remove(index);
            launcher.row_stores.clear();
            copies.push(launcher.start_node(corrupt_id, &Machine::default()).unwrap());
            sleep(Duration::from_secs(5)).await;
            recover_groups(&copies[0]).await;
            check_streams(&copies[0], STREAM_COUNT).await;
        });
    }
}
