//! Saves the state of a diverged replica before a snapshot replaces it. `docs/formats.md` describes the files.
//!
//! The majority that has outvoted the replica may share a bug, so only an operator deletes them.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::json;
use tailwater_replica_store::GroupView;
use tailwater_storage::{Disk, DiskFile};
use tailwater_streams::RowSource;
use tailwater_types::{GroupId, LogIndex, Priority, SegmentId, codec};

use crate::NodeError;
use crate::local_node::LocalNode;

const DIRECTORY: &str = "diverged";
const FILE_SUFFIX: &str = ".jsonl";
/// A replica that diverges again and again stays stopped, instead of filling the disk.
const MAX_FILE_COUNT_PER_GROUP: usize = 3;
const ROWS_PER_SCAN: usize = 1024;
const WRITE_BUFFER_BYTES: usize = 1 << 20;
/// How soon the node notices that an operator has deleted files.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The node's files of diverged replicas.
#[derive(Default)]
pub(crate) struct Quarantine {
    file_count: AtomicUsize,
    /// Held while a file is written. A replica may hold a gigabyte of rows, and the pool has other work.
    write_lock: tokio::sync::Mutex<()>,
}

impl Quarantine {
    pub(crate) fn get_file_count(&self) -> usize {
        self.file_count.load(Ordering::Relaxed)
    }

    /// Durably saves `view`, unless the divergence of `group` at `index` already has a file.
    pub(crate) async fn save_replica(
        &self,
        node: &LocalNode,
        group: GroupId,
        index: LogIndex,
        open_view: impl FnOnce() -> GroupView,
    ) -> io::Result<()> {
        let _guard = self.write_lock.lock().await;
        let (disk, view) = (node.environment.disk.clone(), open_view());
        let reserved_bytes = node.config.get_budgets().reserved_disk_bytes;
        let save = move || save_file(&*disk, reserved_bytes, group, index, &view);
        let file_count = node.environment.executor.run(Priority::Background, save).await?;
        self.file_count.store(file_count, Ordering::Relaxed);
        Ok(())
    }

    /// Counts the files at the start, and again while there are any.
    pub(crate) async fn watch_files(&self, node: &LocalNode) -> Result<(), NodeError> {
        let mut is_counted = false;
        loop {
            if !is_counted || self.get_file_count() > 0 {
                let _guard = self.write_lock.lock().await;
                let disk = node.environment.disk.clone();
                let count = move || remove_partial_files(&*disk).map(|names| names.len());
                if let Ok(file_count) = node.environment.executor.run(Priority::Background, count).await {
                    self.file_count.store(file_count, Ordering::Relaxed);
                    is_counted = true;
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Removes what a crash or an error has left of a file, and returns the names of the complete ones.
fn remove_partial_files(disk: &dyn Disk) -> io::Result<Vec<String>> {
    let mut names = match disk.list_files(DIRECTORY) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    for name in names.iter().filter(|name| name.ends_with(&format!("{FILE_SUFFIX}.tmp"))) {
        disk.remove_file(&format!("{DIRECTORY}/{name}"))?;
    }
    names.retain(|name| name.ends_with(FILE_SUFFIX));
    Ok(names)
}

/// Returns the number of files of all groups.
fn save_file(
    disk: &dyn Disk,
    reserved_bytes: u64,
    group: GroupId,
    index: LogIndex,
    view: &GroupView,
) -> io::Result<usize> {
    disk.create_directory(DIRECTORY)?;
    let (mut names, prefix) = (remove_partial_files(disk)?, format!("group-{group}-"));
    let name = format!("{prefix}index-{index}{FILE_SUFFIX}");
    if !names.contains(&name) {
        if names.iter().filter(|name| name.starts_with(&prefix)).count() >= MAX_FILE_COUNT_PER_GROUP {
            return Err(io::Error::other(format!(
                "{DIRECTORY}/ already has {MAX_FILE_COUNT_PER_GROUP} files of this group; move them elsewhere"
            )));
        }
        let path = format!("{DIRECTORY}/{name}");
        let temporary_path = format!("{path}.tmp");
        let file = disk.create_file(&temporary_path)?;
        let writer = FileWriter { disk, reserved_bytes, file: file.clone(), offset: 0 };
        write_view(view, &mut BufWriter::with_capacity(WRITE_BUFFER_BYTES, writer))
            .and_then(|()| file.sync())
            .and_then(|()| disk.rename_file(&temporary_path, &path))
            .inspect_err(|_| _ = disk.remove_file(&temporary_path))?;
        tracing::warn!(%group, path, "saved the state of a diverged replica");
        names.push(name);
    }
    disk.sync_directory(DIRECTORY)?;
    Ok(names.len())
}

fn write_view(view: &GroupView, output: &mut impl Write) -> io::Result<()> {
    let encode = |bytes: &[u8]| BASE64_STANDARD.encode(bytes);
    let header = view.get_header().cloned().unwrap_or_default();
    let raft_state = view.get_raft_state().map_err(io::Error::other)?.unwrap_or_default();
    let line = json!({ "header": encode(&codec::encode(&header)), "raft_state": encode(&raft_state) });
    writeln!(output, "{line}")?;
    let mut start_key = Vec::new();
    loop {
        let rows = view.scan(&start_key[..]..&[u8::MAX][..], ROWS_PER_SCAN)?;
        for (key, value) in &rows {
            writeln!(output, "{}", json!({ "key": encode(key), "value": encode(value) }))?;
        }
        let Some((last_key, _)) = rows.last() else { break };
        start_key = [last_key, &[0][..]].concat();
    }
    for segment in header.first_uncommitted_segment.0..=header.open_segment.0 {
        // Damaged bytes would otherwise prevent the rebuild that also repairs them.
        let runs = match view.read_local_runs(SegmentId(segment)) {
            Err(error) if error.is_corruption() => {
                writeln!(output, "{}", json!({ "segment": segment, "error": error.to_string() }))?;
                None
            }
            result => result.map_err(io::Error::other)?,
        };
        for run in runs.into_iter().flatten() {
            let line = json!({
                "segment": segment,
                "stream": run.name.as_str(),
                "stream_id": run.stream_id.0,
                "offset": run.start_offset.0,
                "data": encode(&run.data),
                "descriptor": encode(&run.descriptor),
                "receipts": encode(&codec::encode(&run.receipts)),
            });
            writeln!(output, "{line}")?;
        }
    }
    output.flush()
}

/// Appends to `file`, and leaves the space that checkpoints need.
struct FileWriter<'a> {
    disk: &'a dyn Disk,
    reserved_bytes: u64,
    file: Arc<dyn DiskFile>,
    offset: u64,
}

impl Write for FileWriter<'_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        if self.disk.get_available_bytes()? < self.reserved_bytes + data.len() as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.file.write_all_at(data, self.offset)?;
        self.offset += data.len() as u64;
        Ok(data.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
