//! Each node tells its *observers* which run it is, and where its WAL ends.
//!
//! The observers are its replication peers or, without any, its two neighbors in the order of IDs. They keep the last
//! position in memory, which reveals a copy from after the last publication in the bucket. The
//! generations of the node's replicas show which replicas of that copy have rejoined since. Without replication
//! peers, the message also takes the place of the heartbeats by which [`crate::duplicates`] finds a second process.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tailwater_placement::{MapVersion, MemberState};
use tailwater_storage::WalPosition;
use tailwater_trust::{RunGenerations, RunPosition};
use tailwater_types::{NodeId, RunId};
use tokio::time::timeout;

use super::{ClusterMessage, ClusterView};
use crate::active_runs::ActiveRuns;
use crate::control::ControlRequest;
use crate::run_history::RunHistory;

/// Below the timeout of the control call of `cluster trust-disk`, which includes the query.
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_OBSERVED_RUN_COUNT: usize = 16;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Presence {
    pub(super) run_id: RunId,
    pub(super) admission_version: MapVersion,
    /// Absent until the run votes, so that an old directory does not replace the evidence against itself.
    /// Also absent for a node that is no observer.
    pub(super) position: Option<WalPosition>,
    /// False until every replica has rejoined. Until then, an earlier run's position may show that it is a copy.
    pub(super) replaces_earlier_runs: bool,
    pub(super) replaces_heartbeat: bool,
    /// Counts the changes of the run's generations. Zero without a position, and in earlier releases.
    pub(super) generations_version: u64,
    /// Present after a change, and after a [`ClusterMessage::GenerationsRequest`].
    pub(super) generations: Option<RunGenerations>,
}

/// The last position that an observer has of one run.
pub(super) struct ObservedRun {
    position: RunPosition,
    generations_version: u64,
}

/// Answers [`ControlRequest::GetObservedPosition`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ObservedPositions {
    positions: Option<Vec<WalPosition>>,
    /// Those of each position.
    generations: Vec<Option<RunGenerations>>,
}

/// `generations` is empty if it comes from an earlier release.
pub(crate) fn pair_generations(
    positions: Vec<WalPosition>,
    generations: Vec<Option<RunGenerations>>,
) -> impl Iterator<Item = RunPosition> {
    let pairs = positions.into_iter().zip(generations.into_iter().chain(std::iter::repeat(None)));
    pairs.map(|(position, generations)| RunPosition { position, generations })
}

impl ClusterView {
    /// Returns the observers in ascending order of ID. A removed node has none.
    pub(super) fn collect_observers(&self) -> BTreeSet<NodeId> {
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
            let (version, runs) = observed_positions.entry(source).or_default();
            let index = runs.iter().position(|run| run.position.position.run_id == position.run_id);
            let generations_version = presence.generations_version;
            let earlier = index.map(|index| runs.remove(index));
            let generations = (presence.generations).or(earlier
                .filter(|run| run.generations_version == generations_version)
                .and_then(|run| run.position.generations));
            if generations.is_none() && generations_version > 0 {
                self.send_cluster_message(source, &ClusterMessage::GenerationsRequest);
            }
            if std::mem::replace(version, presence.admission_version) != presence.admission_version
                || presence.replaces_earlier_runs
            {
                runs.clear();
            }
            runs.truncate(MAX_OBSERVED_RUN_COUNT - 1);
            runs.push(ObservedRun { position: RunPosition { position, generations }, generations_version });
        } else if presence.replaces_earlier_runs {
            self.observed_positions.lock().remove(&source);
        }
    }

    pub(crate) fn find_observed_position(
        &self,
        node: NodeId,
        admission_version: MapVersion,
    ) -> Option<ObservedPositions> {
        let observed_positions = self.observed_positions.lock();
        let (sender_version, runs) = observed_positions.get(&node)?;
        let (positions, generations) =
            runs.iter().map(|run| (run.position.position, run.position.generations.clone())).unzip();
        (*sender_version >= admission_version)
            .then_some(ObservedPositions { positions: Some(positions), generations })
    }

    /// Returns the positions of this node that a reachable observer knows, and that `history` lacks. Also returns
    /// whether an observer has not answered.
    pub(crate) async fn collect_lacked_positions(&self, history: &RunHistory) -> (Vec<RunPosition>, bool) {
        let request = ControlRequest::GetObservedPosition {
            cluster_id: self.descriptor.cluster_id,
            node: self.node.config.node_id,
            admission_version: self.node.get_admission_version(),
        };
        let addresses = self.list_observer_addresses();
        let calls = (addresses.iter()).map(|address| {
            timeout(QUERY_TIMEOUT, self.node.call_node::<ObservedPositions>(address, &request))
        });
        let answers: Vec<_> = join_all(calls).await.into_iter().flatten().flatten().collect();
        let has_silent_observer = answers.len() < addresses.len();
        let positions = (answers.into_iter())
            .flat_map(|answer| pair_generations(answer.positions.unwrap_or_default(), answer.generations))
            .filter(|lacked| history.lacks_position(self.node.environment.run_id, lacked.position));
        (positions.collect(), has_silent_observer)
    }
}
