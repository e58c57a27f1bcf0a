//! Each node tells its *observers* which run it is, and where its WAL ends.
//!
//! The observers are its replication peers or, without any, its two neighbors in the order of IDs. They keep the last
//! position in memory, which reveals a copy from after the last publication in the bucket. Without replication
//! peers, the message also takes the place of the heartbeats by which [`crate::duplicates`] finds a second process.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tailwater_placement::{MapVersion, MemberState};
use tailwater_storage::WalPosition;
use tailwater_types::{NodeId, RunId, Trust};
use tokio::time::{Instant, sleep, timeout};

use super::{ClusterMessage, ClusterView};
use crate::RunningNode;
use crate::active_runs::ActiveRuns;
use crate::control::ControlRequest;
use crate::run_history::RunHistory;

const SEND_INTERVAL: Duration = Duration::from_millis(100);
/// An unchanged position is repeated, so that an observer which has missed it does not keep a replaced directory's.
const REPEAT_INTERVAL: Duration = Duration::from_secs(2);
/// Below the timeout of the control call of `cluster trust-disk`, which includes the query.
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_OBSERVED_RUN_COUNT: usize = 16;
const TRUST_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Presence {
    run_id: RunId,
    admission_version: MapVersion,
    /// Absent until the run votes, so that an old directory does not replace the evidence against itself.
    /// Also absent for a node that is no observer.
    position: Option<WalPosition>,
    /// False while a replica is unverified. Until then, an earlier run's position may show that it is a copy.
    replaces_earlier_runs: bool,
    replaces_heartbeat: bool,
}

impl ClusterView {
    /// Returns the observers in ascending order of ID. A removed node has none.
    fn collect_observers(&self) -> BTreeSet<NodeId> {
        let (peers, map, own_id) =
            (self.collect_replication_peers(), self.get_map(), self.node.config.node_id);
        if !peers.is_empty() || map.get_member_state(own_id) == MemberState::Removed {
            return peers;
        }
        let members = map.members.range(own_id..).chain(map.members.range(..own_id));
        let mut nodes = members
            .filter(|(node, member)| **node != own_id && member.state == MemberState::Active)
            .map(|(node, _)| *node);
        nodes.next().into_iter().chain(nodes.next_back()).collect()
    }

    pub(crate) fn list_observer_addresses(&self) -> Vec<String> {
        self.collect_observers()
            .into_iter()
            .filter_map(|node| self.node.addresses.find_address(node))
            .collect()
    }

    pub(super) fn record_presence(&self, source: NodeId, presence: Presence, active_runs: &ActiveRuns) {
        if self.get_map().is_readmitted(source, presence.admission_version) {
            return;
        }
        if presence.replaces_heartbeat {
            active_runs.record_heartbeat(source, presence.run_id);
        }
        if let Some(position) = presence.position {
            let mut observed_positions = self.observed_positions.lock();
            let (version, positions) = observed_positions.entry(source).or_default();
            if std::mem::replace(version, presence.admission_version) != presence.admission_version
                || presence.replaces_earlier_runs
            {
                positions.clear();
            }
            positions.retain(|earlier| earlier.run_id != position.run_id);
            positions.truncate(MAX_OBSERVED_RUN_COUNT - 1);
            positions.push(position);
        } else if presence.replaces_earlier_runs {
            self.observed_positions.lock().remove(&source);
        }
    }

    /// Answers [`ControlRequest::GetObservedPosition`].
    pub(crate) fn find_observed_position(
        &self,
        node: NodeId,
        admission_version: MapVersion,
    ) -> Option<Vec<WalPosition>> {
        let (sender_version, positions) = self.observed_positions.lock().get(&node)?.clone();
        (sender_version >= admission_version).then_some(positions)
    }

    /// Returns the positions of this node that a reachable observer knows, and that `history` lacks.
    pub(crate) async fn collect_lacked_positions(&self, history: &RunHistory) -> Vec<WalPosition> {
        let request = ControlRequest::GetObservedPosition {
            cluster_id: self.descriptor.cluster_id,
            node: self.node.config.node_id,
            admission_version: self.node.get_admission_version(),
        };
        let addresses = self.list_observer_addresses();
        let calls = addresses.iter().map(|address| {
            timeout(QUERY_TIMEOUT, self.node.call_node::<Option<Vec<WalPosition>>>(address, &request))
        });
        let positions = join_all(calls).await.into_iter().flatten().flatten().flatten().flatten();
        positions.filter(|&position| history.lacks_position(self.node.environment.run_id, position)).collect()
    }
}

pub(super) async fn send_presence(running: &RunningNode) {
    let RunningNode { node, cluster, shared, .. } = running;
    let (run_id, admission_version) = (node.environment.run_id, node.get_admission_version());
    let (has_voted, is_verified) = (AtomicBool::new(false), AtomicBool::new(false));
    let wait_for_vote = async {
        running.directory_check.wait_until_not_stale().await;
        running.position_publisher.wait_until_voting().await;
        has_voted.store(true, Ordering::Relaxed);
        while node.workers.list_group_statuses().await.iter().any(|status| status.trust == Trust::Unverified)
        {
            sleep(TRUST_POLL_INTERVAL).await;
        }
        is_verified.store(true, Ordering::Relaxed);
    };
    // Any member may have been an observer of a replaced directory, and become one again.
    let notify_former_observers = async {
        let (earlier_positions, ()) =
            futures::join!(running.directory_check.list_observed_positions(), wait_for_vote);
        let message = ClusterMessage::Presence(Presence {
            run_id,
            admission_version,
            position: None,
            replaces_earlier_runs: true,
            replaces_heartbeat: false,
        });
        let observers = cluster.collect_observers();
        for member in node.addresses.list_nodes().into_iter().filter(|_| !earlier_positions.is_empty()) {
            if member != node.config.node_id && !observers.contains(&member) {
                cluster.send_cluster_message(member, &message);
            }
        }
    };
    let send_messages = async {
        let (mut map_version, mut observers, mut replaces_heartbeat) = (0, BTreeSet::new(), false);
        let (mut sent_state, mut sent_time) = ((None, false), Instant::now());
        loop {
            let current_version = cluster.get_map().version;
            if std::mem::replace(&mut map_version, current_version) != current_version {
                observers = cluster.collect_observers();
                replaces_heartbeat = cluster.collect_replication_peers().is_empty();
            }
            let position = has_voted.load(Ordering::Relaxed).then(|| shared.wal.get_synced_position(run_id));
            let replaces_earlier_runs = is_verified.load(Ordering::Relaxed);
            let state = (position, replaces_earlier_runs);
            if replaces_heartbeat || state != sent_state || sent_time.elapsed() >= REPEAT_INTERVAL {
                let message = ClusterMessage::Presence(Presence {
                    run_id,
                    admission_version,
                    position,
                    replaces_earlier_runs,
                    replaces_heartbeat,
                });
                observers.iter().for_each(|&observer| cluster.send_cluster_message(observer, &message));
                (sent_state, sent_time) = (state, Instant::now());
            }
            sleep(SEND_INTERVAL).await;
        }
    };
    futures::join!(notify_former_observers, send_messages);
}
