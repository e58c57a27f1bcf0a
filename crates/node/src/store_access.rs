//! Transfers leadership while this node alone cannot use the object store.
//!
//! During an outage of the store itself no peer can reach it either, and leaders stay where they are.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tailwater_tiering::{ObjectRange, TieringContext, get_transfer_timeout};
use tailwater_types::{GroupId, ObjectDescriptor, ObjectKey};
use tokio::time::{sleep, timeout};

use crate::cluster::ClusterView;
use crate::control::ControlRequest;
use crate::local_node::LocalNode;
use crate::store_binding::StoreBinding;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A peer must succeed within this time, which is below the timeout of a control call.
const PEER_PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A peer's limit for the sender's failed GET. It expires first, so that the answer can name a GET that hangs.
const PEER_RANGE_TIMEOUT: Duration = PEER_PROBE_TIMEOUT.saturating_sub(Duration::from_millis(100));
/// Longer than a peer's, so that a store that is slow for every node moves no leader.
const OWN_PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A node is cut off if its probes are slower than this, and returns once they meet an upload's timeout.
const MIN_PROBE_BYTES_PER_SECOND: u64 = 1 << 20;
/// This many probes in a row must fail here while they succeed on a peer.
const MIN_FAILED_PROBE_COUNT: u32 = 3;
const PROBED_PEER_COUNT: usize = 2;
/// A missing catalog is logged once in this many checks.
const CHECKS_PER_ERROR: u64 = 30;

/// A peer's access to the object store.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ProbeResult {
    Failed,
    /// The peer reaches the store, but the sender's failed GET fails there too.
    RangeUnreadable,
    Succeeded,
    /// Only the peer's HEAD fails, so it can still upload.
    HeadFailed,
}

/// Probes this node's access to the object store.
pub(crate) struct StoreMonitor {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    binding: Arc<StoreBinding>,
    tiering: Arc<TieringContext>,
    is_cut_off: Arc<AtomicBool>,
}

impl StoreMonitor {
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        cluster: &Arc<ClusterView>,
        binding: &Arc<StoreBinding>,
        tiering: &Arc<TieringContext>,
        is_cut_off: &Arc<AtomicBool>,
    ) -> Self {
        Self {
            node: node.clone(),
            cluster: cluster.clone(),
            binding: binding.clone(),
            tiering: tiering.clone(),
            is_cut_off: is_cut_off.clone(),
        }
    }

    /// Reads the catalog at the start and after every failed request, and repeats failed PUTs with a probe.
    pub(crate) async fn watch_store_access(&self) {
        let (mut checked_failure_count, mut failed_probe_count) = (0, 0);
        let mut healthy_peer_index = None;
        for check_index in 0u64.. {
            let metrics = self.tiering.get_metrics();
            let counters = [&metrics.upload_failures, &metrics.get_failures, &metrics.missing_objects];
            let failure_count = counters.iter().map(|counter| counter.get_value()).sum::<u64>()
                + self.tiering.get_confirmation_miss_count();
            let has_failed = failure_count != checked_failure_count
                || self.tiering.get_failed_put_bytes() > 0
                || self.tiering.has_failed_get();
            let needs_probe = !self.binding.is_catalog_verified() || has_failed;
            let can_transfer = !needs_probe || self.probe_store().await;
            if !needs_probe || (can_transfer && self.tiering.probe_head(OWN_PROBE_TIMEOUT).await) {
                (checked_failure_count, failed_probe_count) = (failure_count, 0);
            } else {
                // Other peers could share this node's failure of HEAD, which would end its cut-off.
                let peer_index = healthy_peer_index
                    .filter(|_| can_transfer)
                    .unwrap_or_else(|| self.node.generate_random_number() as usize);
                let peer_result = self.probe_store_on_peers(peer_index).await;
                healthy_peer_index = (peer_result == ProbeResult::Succeeded).then_some(peer_index);
                failed_probe_count = match peer_result {
                    ProbeResult::HeadFailed if can_transfer => 0,
                    ProbeResult::Succeeded | ProbeResult::HeadFailed => {
                        MIN_FAILED_PROBE_COUNT.min(failed_probe_count + 1)
                    }
                    _ if failed_probe_count < MIN_FAILED_PROBE_COUNT => 0,
                    _ => failed_probe_count,
                };
            }
            let is_cut_off = failed_probe_count == MIN_FAILED_PROBE_COUNT;
            if self.is_cut_off.swap(is_cut_off, Ordering::Relaxed) != is_cut_off {
                let failed_put_bytes = self.tiering.get_failed_put_bytes();
                tracing::warn!(
                    is_cut_off,
                    failed_put_bytes,
                    "this node's access to the object store has changed"
                );
            }
            if !self.binding.is_catalog_verified() && check_index % CHECKS_PER_ERROR == 0 {
                let cluster_id = self.cluster.descriptor.cluster_id;
                tracing::error!(
                    "not uploading: cannot read {cluster_id}/cluster.json; check the object_store.* settings"
                );
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// The GET and the PUT are as large as the largest failed ones, because a proxy or a wrong MTU can pass only small requests.
    async fn probe_store(&self) -> bool {
        // A store that is slow for every node must not keep them from their first upload.
        let catalog_timeout =
            if self.binding.is_catalog_verified() { OWN_PROBE_TIMEOUT } else { get_transfer_timeout(0) };
        if self.binding.read_catalog(catalog_timeout).await != Some(true)
            || !self.tiering.probe_download(OWN_PROBE_TIMEOUT).await
        {
            return false;
        }
        let byte_count = self.tiering.get_failed_put_bytes();
        let timeout = match self.is_cut_off.load(Ordering::Relaxed) {
            true => get_transfer_timeout(byte_count),
            false => OWN_PROBE_TIMEOUT + Duration::from_secs(byte_count / MIN_PROBE_BYTES_PER_SECOND),
        };
        byte_count == 0 || self.tiering.probe_upload(byte_count, timeout).await
    }

    /// Answers [`ControlRequest::ProbeStore`]. A node whose own requests fail does not invite more of them.
    pub(crate) async fn probe_store_for_peer(&self, failed_range: Option<ObjectRange>) -> ProbeResult {
        let tiering = &self.tiering;
        if tiering.get_failed_put_bytes() > 0 {
            return ProbeResult::Failed;
        }
        let probe_range = async {
            let Some(range) = failed_range else { return true };
            tiering.probe_range(range, PEER_RANGE_TIMEOUT).await
        };
        let probe = async {
            let (has_catalog, is_range_readable) =
                futures::join!(self.binding.read_catalog(PEER_RANGE_TIMEOUT), probe_range);
            if has_catalog != Some(true) {
                ProbeResult::Failed
            } else if !is_range_readable {
                ProbeResult::RangeUnreadable
            } else if !tiering.has_failed_get() && tiering.probe_upload(1, OWN_PROBE_TIMEOUT).await {
                ProbeResult::Succeeded
            } else {
                ProbeResult::Failed
            }
        };
        match futures::join!(timeout(PEER_PROBE_TIMEOUT, probe), tiering.probe_head(PEER_PROBE_TIMEOUT)) {
            (Ok(ProbeResult::Succeeded), false) => ProbeResult::HeadFailed,
            (result, _) => result.unwrap_or(ProbeResult::Failed),
        }
    }

    /// Answers [`ControlRequest::FindObject`].
    pub(crate) async fn find_object_for_peer(
        &self,
        group: GroupId,
        object: ObjectDescriptor,
    ) -> Option<bool> {
        let result = timeout(PEER_PROBE_TIMEOUT, self.tiering.find_object(group, object)).await.ok()?;
        if result == Some(false) {
            self.tiering.report_missing_object(group, object);
        }
        result.filter(|_| self.binding.is_catalog_verified())
    }

    /// Returns the answer of each other voter of `group` to [`ControlRequest::FindObject`].
    pub(crate) async fn find_object_on_peers(
        &self,
        group: GroupId,
        object: ObjectDescriptor,
    ) -> Vec<Option<bool>> {
        let request =
            ControlRequest::FindObject { cluster_id: self.cluster.descriptor.cluster_id, group, object };
        self.call_other_voters(group, &request).await
    }

    /// Returns the answer of each other voter of `group` to [`ControlRequest::FindCachedTable`].
    pub(crate) async fn find_cached_table_on_peers(
        &self,
        group: GroupId,
        key: ObjectKey,
    ) -> Vec<Option<bool>> {
        let cluster_id = self.cluster.descriptor.cluster_id;
        self.call_other_voters(group, &ControlRequest::FindCachedTable { cluster_id, group, key }).await
    }

    /// Sends [`ControlRequest::RepairObjects`] to the other voters of `group`.
    pub(crate) async fn request_repairs_on_peers(&self, group: GroupId, objects: &[ObjectDescriptor]) {
        let cluster_id = self.cluster.descriptor.cluster_id;
        let request = ControlRequest::RepairObjects { cluster_id, group, objects: objects.to_vec() };
        self.call_other_voters::<()>(group, &request).await;
    }

    /// A failed call has the default result.
    async fn call_other_voters<T: DeserializeOwned + Default>(
        &self,
        group: GroupId,
        request: &ControlRequest,
    ) -> Vec<T> {
        let (node, map) = (&self.node, self.cluster.get_map());
        let peers = map.get_group(group).voters.iter().filter(|&&voter| voter != node.config.node_id);
        let addresses: Vec<_> =
            peers.map(|&peer| node.addresses.find_address(peer).unwrap_or_default()).collect();
        node.call_nodes(&addresses, request).await.into_iter().map(Result::unwrap_or_default).collect()
    }

    /// Returns the best result of a few peers, from `peer_index` modulo their number. If none reaches the store and
    /// the failed GET also fails on one of them, its cause is the object and not this node.
    async fn probe_store_on_peers(&self, peer_index: usize) -> ProbeResult {
        let mut addresses = self.node.addresses.list_peer_addresses(self.node.config.node_id);
        let first_index = peer_index % addresses.len().max(1);
        addresses.rotate_left(first_index);
        addresses.truncate(PROBED_PEER_COUNT);
        let failed_range = self.tiering.get_failed_range();
        let results =
            self.node.call_nodes(&addresses, &ControlRequest::ProbeStore(failed_range.clone())).await;
        let results: Vec<ProbeResult> = results.into_iter().flatten().collect();
        for result in [ProbeResult::Succeeded, ProbeResult::HeadFailed] {
            if results.contains(&result) {
                return result;
            }
        }
        if let Some(range) = failed_range.filter(|_| results.contains(&ProbeResult::RangeUnreadable)) {
            self.tiering.clear_failed_range(&range);
        }
        ProbeResult::Failed
    }
}
