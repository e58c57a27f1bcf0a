//! Removes old copies of stream bytes from the WAL and the row store.
//!
//! Both keep superseded bytes until their space is reused, which on an idle node is never. Hot files
//! need no such step: they are rewritten or deleted soon after their fragments are trimmed.

use std::time::Duration;

use tailwater_replication::encode_empty_batch;
use tailwater_types::Priority;
use tokio::time::sleep;

use crate::NodeError;
use crate::local_node::LocalNode;
use crate::shared::Shared;

/// Bytes survive at most two runs: a copy can be made between the steps of one.
const RUNS_PER_DEADLINE: u32 = 4;

pub(crate) async fn erase_superseded_files(node: &LocalNode, shared: &Shared) -> Result<(), NodeError> {
    let period_ms = (node.config.lifecycle.erasure_deadline / RUNS_PER_DEADLINE).as_millis().max(1) as u64;
    let executor = &node.environment.executor;
    // Runs are at fixed wall-clock times, so restarts do not postpone them. Nodes differ by a few percent.
    let phase_ms = period_ms / 64 * u64::from(node.config.node_id.0 % 64);
    loop {
        sleep(Duration::from_millis(period_ms - (node.get_wall_time().0 + phase_ms) % period_ms)).await;
        // The checkpoint below wakes the compaction task.
        let rows = node.environment.rows.clone();
        let result = executor.run(Priority::Compaction, move || rows.request_erasure()).await;
        result.map_err(NodeError::wrap_io_error("request erasure in the row store"))?;

        let queue = shared.wal.queue.clone();
        let result = executor.run(Priority::Foreground, move || queue.retire_files()).await;
        result.map_err(NodeError::wrap_io_error("replace the WAL files"))?;
        // The newest file is never released, and only a checkpoint releases the others.
        shared.wal.queue.submit(&encode_empty_batch());
        shared.checkpoints.force_checkpoint();
    }
}
