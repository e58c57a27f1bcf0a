//! Lets a shorter `streams.retention` take effect only once every member has it.
//!
//! Expiry cannot be undone, and the setting is each node's own. The file `retention` keeps the value in effect
//! across restarts, so that a stopped member's longer setting still counts. Each run also asks the members, because
//! they may have got a longer one meanwhile.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailwater_placement::MemberState;
use tailwater_storage::FileFormat;
use tailwater_types::{NodeId, Priority};
use tokio::time::sleep;

use crate::cluster::ClusterView;
use crate::control::ControlRequest;
use crate::local_node::LocalNode;

const PATH: &str = "retention";
const FORMAT: FileFormat = FileFormat { magic: *b"TWRT", version: 1, corruption_message: "it is damaged" };
/// Each round asks all members, so the pause before it is this multiplied by their number.
const POLL_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(250);

/// One node's retention, in milliseconds.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RetentionReport {
    /// Another node may have the address of a stopped member.
    node_id: NodeId,
    configured_ms: u64,
    effective_ms: Option<u64>,
}

pub(crate) struct RetentionAgreement {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    /// Absent until the file or the other members have given a value.
    effective_ms: Mutex<Option<u64>>,
    /// Whether enough members have answered in this run.
    is_confirmed: AtomicBool,
}

impl RetentionAgreement {
    pub(crate) fn new(node: &Arc<LocalNode>, cluster: &Arc<ClusterView>) -> Self {
        Self {
            node: node.clone(),
            cluster: cluster.clone(),
            effective_ms: Mutex::default(),
            is_confirmed: AtomicBool::new(false),
        }
    }

    /// Returns `u64::MAX` until the members have confirmed the value.
    pub(crate) fn get_effective_ms(&self) -> u64 {
        let is_confirmed = self.is_confirmed.load(Ordering::Acquire);
        self.effective_ms.lock().filter(|_| is_confirmed).unwrap_or(u64::MAX)
    }

    /// Returns whether no stream expires by retention, or only by a longer one than this node's setting.
    pub(crate) fn is_pending(&self) -> bool {
        let report = self.build_report();
        report.effective_ms != Some(report.configured_ms) || !self.is_confirmed.load(Ordering::Acquire)
    }

    pub(crate) fn build_report(&self) -> RetentionReport {
        let configured_ms = self.node.config.lifecycle.get_retention_ms();
        RetentionReport {
            node_id: self.node.config.node_id,
            configured_ms,
            effective_ms: *self.effective_ms.lock(),
        }
    }

    /// Returns once this node's own setting is in effect.
    pub(crate) async fn adopt_configured_retention(&self) {
        let (environment, configured_ms) = (&self.node.environment, self.build_report().configured_ms);
        let disk = environment.disk.clone();
        let content = environment.executor.run(Priority::Background, move || disk.read_file(PATH)).await;
        let saved_ms = content.ok().flatten().and_then(|content| FORMAT.decode::<u64>(&content).ok());
        *self.effective_ms.lock() = saved_ms;
        if let Some(saved_ms) = saved_ms {
            self.set_effective_ms(saved_ms.max(configured_ms)).await;
            if saved_ms > configured_ms {
                tracing::warn!(saved_ms, "the shorter streams.retention applies once all members have it");
            }
        }
        while self.is_pending() {
            sleep(POLL_INTERVAL_PER_MEMBER * self.node.addresses.count_nodes() as u32).await;
            if let Some(retention_ms) = self.find_longest_retention().await {
                self.set_effective_ms(retention_ms.max(configured_ms)).await;
                self.is_confirmed.store(true, Ordering::Release);
            }
        }
    }

    /// Returns the longest setting of the other members. If one does not answer, a starting node takes the
    /// longest value of any node, once a majority of the live members has answered. One of those must have a
    /// value, because after an upgrade only the silent member may have the intended setting. A drained member
    /// is no reason to wait for a first value: it may stay stopped, and its setting applied to no stream.
    async fn find_longest_retention(&self) -> Option<u64> {
        let request = ControlRequest::GetRetention(self.cluster.descriptor.cluster_id);
        let (map, own_id) = (self.cluster.get_map(), self.node.config.node_id);
        let peers: Vec<_> = map.iter_members().filter(|&(node, _)| node != own_id).collect();
        let addresses: Vec<_> = (peers.iter())
            .map(|&(node, member)| {
                self.node.addresses.find_address(node).unwrap_or_else(|| member.address.clone())
            })
            .collect();
        let results = self.node.call_nodes::<Option<RetentionReport>>(&addresses, &request).await;
        let results: Vec<_> = peers
            .iter()
            .zip(results)
            .map(|((node, _), result)| result.ok()?.filter(|report| report.node_id == *node))
            .collect();
        let used_nodes = map.list_used_nodes();
        let lacks_only_drained_members = peers.iter().zip(&results).all(|((node, member), result)| {
            result.is_some() || (member.state == MemberState::Draining && !used_nodes.contains(node))
        });
        let reports: Vec<RetentionReport> = results.into_iter().flatten().collect();
        if reports.len() == addresses.len() {
            return Some(reports.iter().map(|report| report.configured_ms).fold(0, u64::max));
        }
        let live_count = map.iter_members().filter(|(_, member)| member.state != MemberState::Dead).count();
        let values = reports.iter().map(|report| report.effective_ms.unwrap_or(report.configured_ms));
        let has_value =
            self.effective_ms.lock().is_some() || reports.iter().any(|report| report.effective_ms.is_some());
        let is_sufficient = lacks_only_drained_members || (2 * (reports.len() + 1) > live_count && has_value);
        let saved_ms = self.effective_ms.lock().unwrap_or(0);
        (!self.is_confirmed.load(Ordering::Acquire) && is_sufficient).then(|| values.fold(saved_ms, u64::max))
    }

    async fn set_effective_ms(&self, retention_ms: u64) {
        if self.effective_ms.lock().replace(retention_ms) == Some(retention_ms) {
            return;
        }
        tracing::info!(retention_ms, "the retention in effect has changed");
        let (disk, content) = (self.node.environment.disk.clone(), FORMAT.encode(&retention_ms));
        let save_file = move || disk.replace_file(PATH, &content);
        if let Err(error) = self.node.environment.executor.run(Priority::Background, save_file).await {
            tracing::warn!(%error, "cannot save the file `{PATH}`");
        }
    }
}
