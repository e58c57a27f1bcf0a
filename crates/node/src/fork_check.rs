//! Refuses a data directory whose logs have continued in another copy of the cluster, before it sends a Raft message.
//!
//! See [`tailwater_raft::SavedReplica::is_forked_from`]. A refused directory stays refused, or a supervisor would start
//! it as soon as the peers with the proof are slow or down.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use parking_lot::Mutex;
use tailwater_raft::TermReport;
use tailwater_replication::RecoveredGroup;
use tailwater_storage::Disk;
use tailwater_types::{GroupId, Priority};
use tokio::time::sleep;

use crate::NodeError;
use crate::cluster::ClusterView;
use crate::control::ControlRequest;
use crate::duplicates::STARTUP_CALL_TIMEOUT;
use crate::local_node::LocalNode;

/// Keeps a refused data directory from starting, until an operator removes it. Holds the conflict as text.
pub const FORKED_PATH: &str = "FORKED";

/// Makes every later start of this directory fail with `conflict`. Blocks on disk.
pub(crate) fn save_refusal(disk: &dyn Disk, conflict: &str) {
    // An empty file needs no data block on a full disk.
    let result = disk.replace_file(FORKED_PATH, conflict.as_bytes());
    if let Err(error) = result.or_else(|_| disk.replace_file(FORKED_PATH, &[])) {
        tracing::error!(%error, "cannot write the file `{FORKED_PATH}`, so do not restart this node");
    }
}

/// Fails if an earlier start has called [`save_refusal`].
pub(crate) async fn require_no_saved_refusal(local: &LocalNode) -> Result<(), NodeError> {
    let disk = local.environment.disk.clone();
    let content =
        local.environment.executor.run(Priority::Checkpoint, move || disk.read_file(FORKED_PATH)).await;
    match content.map_err(NodeError::wrap_io_error("read the file `FORKED`"))? {
        Some(conflict) => Err(NodeError::ForkedLog(String::from_utf8_lossy(&conflict).into_owned())),
        None => Ok(()),
    }
}

/// The running peers' reports on each group of this node.
#[derive(Default)]
pub(crate) struct TermReports(Mutex<BTreeMap<GroupId, Vec<TermReport>>>);

impl TermReports {
    /// Saves the reports that arrive within [`STARTUP_CALL_TIMEOUT`], for [`Self::require_unforked_logs`].
    pub(crate) async fn collect_reports(&self, local: &LocalNode, cluster: &ClusterView) {
        // The cached map has the addresses of the copy in which the directory has last run.
        let mut addresses = BTreeSet::from_iter(cluster.list_observer_addresses());
        addresses.extend(local.config.seeds.iter().cloned());
        let addresses = Vec::from_iter(addresses);
        let (cluster_id, node) = (cluster.descriptor.cluster_id, local.config.node_id);
        let request = ControlRequest::ListTermReports { cluster_id, node };
        let answers = local.stream_calls::<Vec<(GroupId, TermReport)>>(&addresses, &request);
        let answers: Vec<_> = answers.take_until(sleep(STARTUP_CALL_TIMEOUT)).collect().await;
        let mut reports = self.0.lock();
        for (group, report) in answers.into_iter().filter_map(|(_, answer)| answer.ok()).flatten() {
            reports.entry(group).or_default().push(report);
        }
    }

    /// Fails if the saved reports prove that one of `groups` is forked, and saves that refusal on `disk`.
    pub(crate) fn require_unforked_logs(
        &self,
        disk: &dyn Disk,
        groups: &[RecoveredGroup],
    ) -> Result<(), NodeError> {
        let reports = std::mem::take(&mut *self.0.lock());
        let is_forked = |recovered: &&RecoveredGroup| {
            reports.get(&recovered.group).is_some_and(|reports| recovered.is_forked_from(reports))
        };
        let Some(forked) = groups.iter().find(is_forked) else { return Ok(()) };
        let conflict = format!("its log of group {} conflicts with that of a running quorum", forked.group);
        save_refusal(disk, &conflict);
        Err(NodeError::ForkedLog(conflict))
    }
}
