//! A cluster and a copy of it on one bucket, each with the real [`Arbiter`].
//!
//! The metadata group is one register. A listing may be arbitrarily old when it is used, a PUT may fail and land
//! at any later time, and all nodes of a cluster may restart at any step.

use std::time::Duration;

use stateright::{Model, Property};
use tailwater_tiering::{
    Arbiter, Continuity, HeartbeatChain, OwnerHeartbeat, OwnerListing, OwnerSessionId, Ownership,
    OwnershipAction,
};

const TIME_PER_LISTING: Duration = Duration::from_secs(5);
const TAKEOVER_DELAY: Duration = Duration::from_secs(10);
const ORIGINAL: usize = 0;

/// A rule of the ownership protocol that is switched off.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Weakness {
    /// A heartbeat is committed only after its PUT has succeeded.
    PutBeforeCommit,
    /// Earlier heartbeats are deleted even if the PUT has failed.
    DeleteAfterFailedPut,
    /// A copy continues the session of its disks.
    ContinueSession,
}

/// The bounds of the ownership model.
#[derive(Debug, Clone, Copy)]
pub struct OwnershipModel {
    /// Listings in one execution.
    pub listing_count: u8,
    /// Changes of the coordinator in one execution, with or without a restart of all nodes.
    pub restart_count: u8,
    /// A rule that is switched off.
    pub weakness: Option<Weakness>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct ClusterState {
    heartbeat_chain: HeartbeatChain,
    continuity: Continuity,
    arbiter: Arbiter,
    /// With the other cluster's `has_written` at the time of the listing.
    listing: Option<(OwnerListing, bool)>,
    /// Whether a heartbeat of this cluster that the other one lacks has reached the bucket.
    has_written: bool,
}

/// The bucket and the clusters.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct OwnershipState {
    bucket: OwnerListing,
    clusters: Vec<ClusterState>,
    late_put: Option<(usize, OwnerHeartbeat)>,
    /// The last heartbeat that both clusters have.
    copied_heartbeat: Option<OwnerHeartbeat>,
    session_count: u64,
    listing_count: u8,
    restart_count: u8,
    has_missed_conflict: bool,
    has_false_conflict: bool,
}

/// One step. A number is the index of a cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OwnershipStep {
    /// The coordinator lists the bucket.
    List(usize),
    /// The coordinator acts on its listing.
    Act(usize),
    /// The same, and its PUT fails.
    ActWithFailedPut(usize),
    /// The last failed PUT takes effect.
    LandPut,
    /// A new coordinator starts.
    Restart(usize, Continuity),
    /// The original's disks are copied.
    Copy,
}

impl OwnershipState {
    fn start_cluster(&mut self, heartbeat_chain: HeartbeatChain, continuity: Continuity) -> ClusterState {
        self.session_count += 1;
        let arbiter = Arbiter::new(0, TAKEOVER_DELAY, OwnerSessionId(self.session_count));
        ClusterState { heartbeat_chain, continuity, arbiter, listing: None, has_written: false }
    }

    fn store_heartbeat(&mut self, index: usize, heartbeat: OwnerHeartbeat) {
        self.bucket.heartbeats.push(heartbeat);
        self.bucket.heartbeats.sort_unstable();
        self.clusters[index].has_written |= self.copied_heartbeat.is_some_and(|copied| heartbeat > copied);
    }

    fn act_on_listing(
        &mut self,
        weakness: Option<Weakness>,
        index: usize,
        does_put_fail: bool,
    ) -> Option<()> {
        let cluster = &mut self.clusters[index];
        let (listing, has_other_written) = cluster.listing.take()?;
        let ownership = match cluster.arbiter.plan_action(
            cluster.heartbeat_chain.clone(),
            cluster.continuity,
            &listing,
            true,
            0,
        ) {
            OwnershipAction::Wait => return Some(()),
            OwnershipAction::OwnershipProbe(session_id) => {
                self.bucket.ownership_probes.push(session_id);
                cluster.arbiter.record_ownership_probe();
                return Some(());
            }
            OwnershipAction::Announce(ownership) => ownership,
            OwnershipAction::Heartbeat(heartbeat_chain, ownership) => {
                if !does_put_fail || weakness != Some(Weakness::PutBeforeCommit) {
                    (cluster.heartbeat_chain, cluster.continuity) =
                        (heartbeat_chain.clone(), Continuity::Running);
                }
                match does_put_fail {
                    true => self.late_put = Some((index, heartbeat_chain.get_last_heartbeat())),
                    false => self.store_heartbeat(index, heartbeat_chain.get_last_heartbeat()),
                }
                if !does_put_fail || weakness == Some(Weakness::DeleteAfterFailedPut) {
                    let replaced: Vec<_> = heartbeat_chain.iter_replaced_heartbeats(&listing).collect();
                    self.bucket.heartbeats.retain(|heartbeat| !replaced.contains(heartbeat));
                    self.bucket
                        .ownership_probes
                        .retain(|session_id| !listing.ownership_probes.contains(session_id));
                }
                ownership
            }
        };
        let has_conflict = matches!(ownership, Ownership::Contested | Ownership::Superseded);
        self.has_missed_conflict |= has_other_written && !has_conflict;
        self.has_false_conflict |= has_conflict && !has_other_written;
        Some(())
    }
}

impl Model for OwnershipModel {
    type State = OwnershipState;
    type Action = OwnershipStep;

    fn init_states(&self) -> Vec<OwnershipState> {
        let mut state = OwnershipState::default();
        state.clusters = vec![state.start_cluster(HeartbeatChain::default(), Continuity::SameLocation)];
        vec![state]
    }

    fn actions(&self, state: &OwnershipState, steps: &mut Vec<OwnershipStep>) {
        steps.push(OwnershipStep::LandPut);
        steps.extend((state.clusters.len() == 1).then_some(OwnershipStep::Copy));
        for (index, cluster) in state.clusters.iter().enumerate() {
            steps.extend([OwnershipStep::Act(index), OwnershipStep::ActWithFailedPut(index)]);
            steps.extend(
                (state.listing_count < self.listing_count && cluster.listing.is_none())
                    .then_some(OwnershipStep::List(index)),
            );
            if state.restart_count < self.restart_count {
                let continuities = [Continuity::Running, Continuity::SameLocation, Continuity::Unknown];
                steps.extend(continuities.map(|continuity| OwnershipStep::Restart(index, continuity)));
            }
        }
    }

    fn next_state(&self, state: &OwnershipState, step: OwnershipStep) -> Option<OwnershipState> {
        let mut state = state.clone();
        match step {
            OwnershipStep::List(index) => {
                state.listing_count += 1;
                let has_other_written = state.clusters.get(1 - index).is_some_and(|other| other.has_written);
                state.clusters[index].listing = Some((state.bucket.clone(), has_other_written));
                state.clusters[index].arbiter.advance_time(TIME_PER_LISTING);
            }
            OwnershipStep::Act(index) => state.act_on_listing(self.weakness, index, false)?,
            OwnershipStep::ActWithFailedPut(index) => state.act_on_listing(self.weakness, index, true)?,
            OwnershipStep::LandPut => {
                let (index, heartbeat) = state.late_put.take()?;
                state.store_heartbeat(index, heartbeat);
            }
            OwnershipStep::Restart(index, continuity) => {
                state.restart_count += 1;
                let ClusterState { heartbeat_chain, has_written, .. } = state.clusters[index].clone();
                state.clusters[index] =
                    ClusterState { has_written, ..state.start_cluster(heartbeat_chain, continuity) };
            }
            OwnershipStep::Copy => {
                state.session_count -= u64::from(self.weakness == Some(Weakness::ContinueSession));
                let heartbeat_chain = state.clusters[ORIGINAL].heartbeat_chain.clone();
                state.copied_heartbeat = Some(heartbeat_chain.get_last_heartbeat());
                let copy = state.start_cluster(heartbeat_chain, Continuity::Unknown);
                state.clusters.push(copy);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the other copy is noticed", |_, state: &OwnershipState| {
                !state.has_missed_conflict
            }),
            Property::always("no conflict is false", |_, state: &OwnershipState| !state.has_false_conflict),
        ]
    }
}
