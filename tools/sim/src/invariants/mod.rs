//! Checks of the nodes' internal state. Each is a type that implements [`Invariant`].

mod agreement;
mod archive;
mod consensus;
mod erasure;
mod garbage;
mod memory;
mod objects;
mod placement;
mod recovery;
mod redundancy;
mod replica_reads;
mod verdicts;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use tailwater_replica_store::GroupView;
use tailwater_replication::GroupStatus;
use tailwater_types::{GroupId, Message, NodeId};

pub(crate) use self::verdicts::check_verdicts;
use crate::cluster::Cluster;
use crate::process::{Process, Sample};

trait Invariant {
    /// Sees every message to another node, when it is sent.
    fn check_message(
        &mut self,
        _cluster: &Cluster,
        _sender: &Process,
        _destination: NodeId,
        _message: &Message,
    ) {
    }

    /// Sees each node's state a few times a second.
    fn check_sample(&mut self, _cluster: &Cluster, _process: &Process, _sample: &Sample) {}

    /// Returns what is not yet true of a recovered, drained cluster. It must become `Ok` without faults and clients.
    fn check_settled(&mut self, _cluster: &Cluster, _state: &ClusterState) -> Result<(), String> {
        Ok(())
    }
}

pub(crate) struct Invariants(RefCell<Vec<Box<dyn Invariant>>>);

impl Default for Invariants {
    fn default() -> Self {
        Self(RefCell::new(vec![
            Box::new(recovery::Recovery),
            Box::new(redundancy::Redundancy::default()),
            Box::new(consensus::Consensus::default()),
            Box::new(replica_reads::ReplicaReads::default()),
            Box::new(agreement::Agreement::default()),
            Box::new(memory::Memory::default()),
            Box::new(placement::Placement),
            Box::new(objects::Objects),
            Box::new(erasure::Erasure::default()),
            Box::new(garbage::Garbage),
            Box::new(archive::Archive),
        ]))
    }
}

impl Invariants {
    pub fn create_empty() -> Self {
        Self(RefCell::default())
    }

    pub fn check_message(&self, cluster: &Cluster, sender: &Process, destination: NodeId, message: &Message) {
        if matches!(message, Message::Forwarded(message) if message.source != sender.node_id) {
            crate::run_state::count_path("message forwarded");
        }
        if let Some((destination, message)) = tailwater_node::decode_relayed_message(message) {
            crate::run_state::count_path("message relayed");
            return self.check_message(cluster, sender, destination, &message);
        }
        self.0
            .borrow_mut()
            .iter_mut()
            .for_each(|invariant| invariant.check_message(cluster, sender, destination, message));
    }

    pub fn check_sample(&self, cluster: &Cluster, process: &Process, sample: &Sample) {
        crate::model::record_availability(cluster, sample);
        cluster.recoveries.record_replication(process, sample, cluster.settings.replica_count as usize);
        self.0.borrow_mut().iter_mut().for_each(|invariant| invariant.check_sample(cluster, process, sample));
    }

    /// Checks only the row archive's part of [`Self::check_settled`].
    pub fn check_archive(&self, cluster: &Cluster) -> Result<(), String> {
        archive::Archive.check_settled(cluster, &ClusterState::collect(cluster)?)
    }

    pub fn check_settled(&self, cluster: &Cluster) -> Result<(), String> {
        let state = ClusterState::collect(cluster)?;
        self.0.borrow_mut().iter_mut().try_for_each(|invariant| invariant.check_settled(cluster, &state))
    }
}

struct ReplicaState {
    node: NodeId,
    status: GroupStatus,
    view: GroupView,
}

/// The latest samples of all nodes.
struct ClusterState {
    nodes: Vec<(Rc<Process>, Rc<Sample>)>,
    groups: BTreeMap<GroupId, Vec<ReplicaState>>,
}

impl ClusterState {
    fn collect(cluster: &Cluster) -> Result<Self, String> {
        let mut state = Self { nodes: Vec::new(), groups: BTreeMap::new() };
        for machine in cluster.list_machines() {
            let node = machine.id;
            let process =
                machine.get_serving_process().ok_or_else(|| format!("node {node} is not serving"))?;
            let is_recent =
                |sample: &Rc<Sample>| sample.time.elapsed() <= 2 * cluster.settings.sample_interval;
            let sample = process
                .get_sample()
                .filter(is_recent)
                .ok_or_else(|| format!("node {node} does not report"))?;
            for status in sample.groups.iter().cloned() {
                let view = process.get_node().open_view(status.group).expect("the node has recovered");
                state.groups.entry(status.group).or_default().push(ReplicaState { node, status, view });
            }
            state.nodes.push((process, sample));
        }
        Ok(state)
    }
}

/// `require!(condition, format...)` returns the message as an error unless `condition` holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err(format!($($message)+));
        }
    };
}
use require;
