//! Lets a shorter `streams.retention` take effect only once every member has it.
//!
//! Expiry cannot be undone, and the setting is each node's own. The file `retention` keeps the value in effect
//! across restarts, so that a stopped member's longer setting still counts. Each run also asks the members, because
//! they may have got a longer one meanwhile. The question carries the caller's value, so that running members save it too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailwater_placement::MemberState;
use tailwater_storage::FileFormat;
use tailwater_types::{NodeId, Priority};
use tokio::sync::Notify;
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

#[derive(Default)]
struct RetentionState {
    /// Absent until the file or the other members have given a value.
    effective_ms: Option<u64>,
    /// The longest value that a peer has sent since the current round began, or while `effective_ms` was absent.
    received_ms: u64,
}

pub(crate) struct RetentionAgreement {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    state: Mutex<RetentionState>,
    save_request: Notify,
    poll_request: Notify,
    /// Whether enough members have answered in this run.
    is_confirmed: AtomicBool,
}

impl RetentionAgreement {
    pub(crate) fn new(node: &Arc<LocalNode>, cluster: &Arc<ClusterView>) -> Self {
        Self {
            node: node.clone(),
            cluster: cluster.clone(),
            state: Mutex::default(),
            save_request: Notify::new(),
            poll_request: Notify::new(),
            is_confirmed: AtomicBool::new(false),
        }
    }

    /// Returns `u64::MAX` until the members have confirmed the value.
    pub(crate) fn get_effective_ms(&self) -> u64 {
        let is_confirmed = self.is_confirmed.load(Ordering::Acquire);
        self.state.lock().effective_ms.filter(|_| is_confirmed).unwrap_or(u64::MAX)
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
            effective_ms: self.state.lock().effective_ms,
        }
    }

    /// Raises the value in effect to `retention_ms`, which a peer has sent.
    pub(crate) fn record_peer_retention(&self, retention_ms: u64) {
        let mut state = self.state.lock();
        state.received_ms = state.received_ms.max(retention_ms);
        let is_longer = state.effective_ms.is_some_and(|effective_ms| retention_ms > effective_ms);
        drop(state);
        if is_longer {
            self.set_effective_ms(retention_ms);
            self.poll_request.notify_one();
        }
    }

    /// Never returns.
    pub(crate) async fn maintain_retention(&self) {
        let (environment, configured_ms) = (&self.node.environment, self.build_report().configured_ms);
        let disk = environment.disk.clone();
        let content = environment.executor.run(Priority::Background, move || disk.read_file(PATH)).await;
        let saved_ms = content.ok().flatten().and_then(|content| FORMAT.decode::<u64>(&content).ok());
        if let Some(saved_ms) = saved_ms {
            self.set_effective_ms(saved_ms);
            if saved_ms > configured_ms {
                tracing::warn!(saved_ms, "the shorter streams.retention applies once all members have it");
            }
        }
        let is_raised = saved_ms.is_some_and(|saved_ms| configured_ms > saved_ms);
        futures::join!(self.poll_members(is_raised), self.save_changes(saved_ms));
    }

    /// Runs rounds whenever this node's own setting is not in effect. With `is_raised`, the first one starts at once.
    async fn poll_members(&self, mut is_raised: bool) {
        let mut has_silent_member = false;
        loop {
            while !self.is_pending() {
                self.poll_request.notified().await;
            }
            if !std::mem::take(&mut is_raised) {
                sleep(POLL_INTERVAL_PER_MEMBER * self.node.addresses.count_nodes() as u32).await;
            }
            let RetentionReport { configured_ms, effective_ms, .. } = self.build_report();
            if effective_ms.is_some() {
                self.state.lock().received_ms = 0;
            }
            // The node speaks for a silent member. Doing so always would let nodes raise each other's values forever.
            let sent_ms = effective_ms.filter(|_| has_silent_member).unwrap_or(configured_ms);
            let reports = self.call_peers(sent_ms).await;
            has_silent_member = reports.values().any(Option::is_none);
            if let Some(retention_ms) = self.find_longest_retention(&reports) {
                self.set_effective_ms(retention_ms);
                self.is_confirmed.store(true, Ordering::Release);
            }
        }
    }

    /// Returns the answer of each other member.
    async fn call_peers(&self, retention_ms: u64) -> BTreeMap<NodeId, Option<RetentionReport>> {
        let request =
            ControlRequest::GetRetention { cluster_id: self.cluster.descriptor.cluster_id, retention_ms };
        let (map, own_id) = (self.cluster.get_map(), self.node.config.node_id);
        let peers: Vec<_> = map.iter_members().filter(|&(node, _)| node != own_id).collect();
        let addresses: Vec<_> = (peers.iter())
            .map(|&(node, member)| {
                self.node.addresses.find_address(node).unwrap_or_else(|| member.address.clone())
            })
            .collect();
        let results = self.node.call_nodes::<Option<RetentionReport>>(&addresses, &request).await;
        (peers.iter().zip(results))
            .map(|(&(node, _), result)| (node, result.ok().flatten().filter(|report| report.node_id == node)))
            .collect()
    }

    /// Returns the longest setting of the other members. If one does not answer, a starting node takes the
    /// longest value of any node, once a majority of the live members has answered. One of those must have a
    /// value, because after an upgrade only the silent member may have the intended setting. A drained member
    /// is no reason to wait for a first value: it may stay stopped, and its setting applied to no stream.
    fn find_longest_retention(&self, results: &BTreeMap<NodeId, Option<RetentionReport>>) -> Option<u64> {
        let reports: Vec<_> = results.values().flatten().collect();
        if reports.len() == results.len() {
            return Some(reports.iter().map(|report| report.configured_ms).fold(0, u64::max));
        }
        let map = self.cluster.get_map();
        let used_nodes = map.list_used_nodes();
        let lacks_only_drained_members = results.iter().all(|(node, result)| {
            result.is_some()
                || (map.get_member_state(*node) == MemberState::Draining && !used_nodes.contains(node))
        });
        let live_count = map.iter_members().filter(|(_, member)| member.state != MemberState::Dead).count();
        let values = reports.iter().map(|report| report.effective_ms.unwrap_or(report.configured_ms));
        let own_ms = self.state.lock().effective_ms;
        let has_value = own_ms.is_some() || reports.iter().any(|report| report.effective_ms.is_some());
        let is_sufficient = lacks_only_drained_members || (2 * (reports.len() + 1) > live_count && has_value);
        (!self.is_confirmed.load(Ordering::Acquire) && is_sufficient)
            .then(|| values.fold(own_ms.unwrap_or(0), u64::max))
    }

    /// A longer setting of this node, or a longer value that has arrived during the round, takes precedence.
    fn set_effective_ms(&self, retention_ms: u64) {
        let mut state = self.state.lock();
        state.effective_ms =
            Some(retention_ms.max(state.received_ms).max(self.node.config.lifecycle.get_retention_ms()));
        self.save_request.notify_one();
    }

    async fn save_changes(&self, mut saved_ms: Option<u64>) {
        loop {
            self.save_request.notified().await;
            let effective_ms = self.state.lock().effective_ms;
            let Some(retention_ms) = effective_ms.filter(|_| effective_ms != saved_ms) else { continue };
            tracing::info!(retention_ms, "the retention in effect has changed");
            let (disk, content) = (self.node.environment.disk.clone(), FORMAT.encode(&retention_ms));
            let save_file = move || disk.replace_file(PATH, &content);
            if let Err(error) = self.node.environment.executor.run(Priority::Background, save_file).await {
                tracing::warn!(%error, "cannot save the file `{PATH}`");
            }
            saved_ms = effective_ms;
        }
    }
}
