//! Refuses a data directory whose logs have continued in another copy of the cluster, before it sends a Raft message.
//!
//! See [`tailwater_raft::SavedReplica::is_forked_from`].

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use parking_lot::Mutex;
use tailwater_raft::TermReport;
use tailwater_replication::RecoveredGroup;
use tailwater_types::GroupId;
use tokio::time::sleep;

use crate::NodeError;
use crate::cluster::ClusterView;
use crate::control::ControlRequest;
use crate::duplicates::STARTUP_CALL_TIMEOUT;
use crate::local_node::LocalNode;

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

    /// Fails if the saved reports prove that one of `groups` is forked.
    pub(crate) fn require_unforked_logs(&self, groups: &[RecoveredGroup]) -> Result<(), NodeError> {
        let reports = std::mem::take(&mut *self.0.lock());
        let is_forked = |recovered: &&RecoveredGroup| {
            reports.get(&recovered.group).is_some_and(|reports| recovered.is_forked_from(reports))
        };
        groups.iter().find(is_forked).map_or(Ok(()), |forked| Err(NodeError::ForkedLog(forked.group)))
    }
}
