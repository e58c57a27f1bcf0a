//! Transfers leadership while this node alone cannot reach the object store.
//!
//! During an outage of the store itself no peer can reach it either, and leaders stay where they are.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::sleep;

use crate::Node;
use crate::control::ControlRequest;
use crate::service::Shared;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A peer must succeed within this time, which is below the timeout of a control call.
const PEER_PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// Longer than a peer's, so that a store that is slow for every node moves no leader.
const OWN_PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// This many probes in a row must fail here while they succeed on a peer.
const MIN_FAILED_PROBE_COUNT: u32 = 3;
const PROBED_PEER_COUNT: usize = 2;

impl Node {
    /// Probes after every failed request. The first probe also creates the catalog object.
    pub(crate) async fn watch_store_access(&self, shared: &Shared) {
        let (mut checked_failure_count, mut failed_probe_count) = (None, 0);
        loop {
            let metrics = shared.tiering.get_metrics();
            let failure_count = Some(metrics.upload_failures.get_value() + metrics.get_failures.get_value());
            if failure_count != checked_failure_count {
                if self.probe_store(OWN_PROBE_TIMEOUT).await {
                    (checked_failure_count, failed_probe_count) = (failure_count, 0);
                } else if failed_probe_count < MIN_FAILED_PROBE_COUNT {
                    failed_probe_count =
                        if self.probe_store_on_peers().await { failed_probe_count + 1 } else { 0 };
                }
                let is_cut_off = failed_probe_count == MIN_FAILED_PROBE_COUNT;
                if shared.is_cut_off_from_store.swap(is_cut_off, Ordering::Relaxed) != is_cut_off {
                    tracing::warn!(is_cut_off, "this node's access to the object store has changed");
                }
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Answers [`ControlRequest::ProbeStore`].
    pub(crate) async fn probe_store_for_peer(&self) -> bool {
        self.probe_store(PEER_PROBE_TIMEOUT).await
    }

    async fn probe_store(&self, timeout: Duration) -> bool {
        match (self.shared.get(), self.get_descriptor()) {
            (Some(shared), Some(descriptor)) => {
                shared.tiering.write_catalog(descriptor.group_count, timeout).await
            }
            _ => false,
        }
    }

    /// Returns whether any of a few random peers reaches the store.
    async fn probe_store_on_peers(&self) -> bool {
        let mut addresses = self.addresses.list_peer_addresses(self.config.node_id);
        let first_index = self.generate_random_number() as usize % addresses.len().max(1);
        addresses.rotate_left(first_index);
        addresses.truncate(PROBED_PEER_COUNT);
        let results = self.call_nodes(&addresses, &ControlRequest::ProbeStore).await;
        results.into_iter().any(|result| result.unwrap_or(false))
    }
}
