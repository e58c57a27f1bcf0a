//! Seeded random schedules: safety after every step, and recovery once the faults stop.
//!
//! `RAFT_SEED_COUNT=100000 cargo test --release -p tailwater-raft randomized` runs more seeds.

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tailwater_model_check::cluster::{Cluster, DuplicateDisk, Envelope, Fault, Weakness};
use tailwater_types::{LogIndex, NodeId};

use crate::support::is_disk_forked;

const STEP_COUNT: usize = 3000;
const DEFAULT_SEED_COUNT: u64 = 400;

#[derive(Debug, Clone, Copy)]
struct Topology {
    node_count: u32,
    /// The sizes of the voter sets that membership changes choose from. The first bootstraps the group.
    voter_counts: &'static [u32],
}

#[derive(Debug, Clone, Copy)]
enum Step {
    Deliver,
    Sync,
    Reorder,
    Drop,
    Duplicate,
    Delay,
    ReleaseDelayed,
    Partition,
    Campaign,
    Heartbeat,
    CheckQuorum,
    Propose,
    Read,
    Transfer,
    ChangeTarget,
    AdvanceMembership,
    Checkpoint,
    InstallSnapshot,
    BackUp,
    Restart,
    LoseState,
    LosePower,
}

const STEP_WEIGHTS: [(Step, u32); 22] = [
    (Step::Deliver, 3000),
    (Step::Sync, 2000),
    (Step::Reorder, 200),
    (Step::Drop, 100),
    (Step::Duplicate, 50),
    (Step::Delay, 100),
    (Step::ReleaseDelayed, 100),
    (Step::Partition, 30),
    (Step::Campaign, 80),
    (Step::Heartbeat, 150),
    (Step::CheckQuorum, 20),
    (Step::Propose, 80),
    (Step::Read, 80),
    (Step::Transfer, 20),
    (Step::ChangeTarget, 15),
    (Step::AdvanceMembership, 200),
    (Step::Checkpoint, 30),
    (Step::InstallSnapshot, 200),
    (Step::BackUp, 20),
    (Step::Restart, 20),
    (Step::LoseState, 30),
    (Step::LosePower, 3),
];

struct Simulation {
    cluster: Cluster,
    topology: Topology,
    random: StdRng,
    /// Each seed scales the step weights differently, so that some runs omit or exaggerate a fault.
    steps: rand::distr::weighted::WeightedIndex<u32>,
    delayed_messages: Vec<Envelope>,
    /// One bit for each node. Messages between nodes with different bits are dropped.
    partition: u32,
    target: Vec<NodeId>,
    /// Whether [`Simulation::run_operator_step`] precedes each step.
    has_operator: bool,
}

impl Simulation {
    fn create(topology: Topology, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let weights = STEP_WEIGHTS.map(|(step, weight)| match step {
            Step::Deliver | Step::Sync | Step::Campaign | Step::Heartbeat => {
                weight * random.random_range(2..=6)
            }
            _ => weight * [0, 1, 4, 12][random.random_range(0..4)],
        });
        let mut cluster = Cluster::create(topology.voter_counts[0], topology.node_count);
        cluster.syncs_immediately = random.random_ratio(1, 3);
        Self {
            cluster,
            topology,
            random,
            steps: rand::distr::weighted::WeightedIndex::new(weights).unwrap(),
            delayed_messages: Vec::new(),
            partition: 0,
            target: (0..topology.voter_counts[0]).map(NodeId).collect(),
            has_operator: false,
        }
    }

    fn choose_node(&mut self) -> NodeId {
        NodeId(self.random.random_range(0..self.topology.node_count))
    }

    /// Sometimes duplicates a node, switches between its processes, stops it cleanly or trusts its disk.
    fn run_operator_step(&mut self) {
        let id = self.choose_node();
        match self.random.random_range(0..2000) {
            draw @ 0..4 if self.may_lose_state(id) => {
                self.cluster.start_duplicate(id, DuplicateDisk::ALL[draw])
            }
            draw @ 4..6 => self.cluster.restart_node(id, Fault::CleanStop { is_claimed: draw == 4 }),
            6..16 => drop(self.cluster.trust_disk(id)),
            16..56 => self.cluster.switch_process(id),
            _ => {}
        }
    }

    fn run_step(&mut self) {
        if self.has_operator {
            self.run_operator_step();
        }
        let (step, _) = STEP_WEIGHTS[self.random.sample(&self.steps)];
        let (id, other_id) = (self.choose_node(), self.choose_node());
        let (cluster, random) = (&mut self.cluster, &mut self.random);
        let message_index = random.random_range(0..cluster.network.len().max(1));
        match step {
            Step::Deliver => self.deliver_message(0),
            Step::Reorder => self.deliver_message(message_index),
            Step::Drop => drop(cluster.network.remove(message_index)),
            Step::Duplicate => self.delayed_messages.extend(cluster.network.get(message_index).cloned()),
            Step::Delay => self.delayed_messages.extend(cluster.network.remove(message_index)),
            Step::ReleaseDelayed if !self.delayed_messages.is_empty() => {
                let index = random.random_range(0..self.delayed_messages.len());
                cluster.deliver_message(self.delayed_messages.swap_remove(index));
            }
            Step::ReleaseDelayed => {}
            Step::Partition => self.partition = if random.random() { random.random() } else { 0 },
            Step::Sync => drop(cluster.sync_write(id)),
            Step::Campaign => cluster.start_campaign(id),
            Step::Heartbeat => cluster.send_heartbeat(id),
            Step::CheckQuorum => {
                cluster.call_replica(id, |replica, environment| replica.check_quorum(environment));
            }
            Step::Propose => drop(cluster.propose_command(id, random.random::<[u8; 8]>().to_vec())),
            Step::Read => {
                cluster.start_read(id);
                cluster.start_follower_read(id, LogIndex::MAX);
            }
            Step::Transfer => {
                let target = random.random::<bool>().then_some(other_id);
                cluster.call_replica(id, |replica, _| replica.set_transfer_target(target));
            }
            Step::ChangeTarget => self.change_target(),
            Step::AdvanceMembership => {
                cluster.call_replica(id, |replica, _| replica.advance_membership(&self.target, None));
            }
            Step::Checkpoint => {
                let index = cluster.history.get_commit_index().saturating_sub(random.random_range(0..4));
                cluster.write_checkpoint(id, index);
            }
            Step::InstallSnapshot => drop(cluster.install_snapshot(id)),
            Step::BackUp => cluster.back_up_disk(id),
            Step::Restart => {
                cluster.restart_node(id, [Fault::Crash, Fault::Reboot][random.random_range(0..2)])
            }
            Step::LoseState => self.lose_state(id),
            Step::LosePower => cluster.list_nodes().for_each(|id| cluster.restart_node(id, Fault::Reboot)),
        }
    }

    fn deliver_message(&mut self, index: usize) {
        let Some(envelope) = self.cluster.network.remove(index) else { return };
        if (self.partition >> envelope.source.0) & 1 == (self.partition >> envelope.destination.0) & 1 {
            self.cluster.deliver_message(envelope);
        }
    }

    fn change_target(&mut self) {
        let voter_counts = self.topology.voter_counts;
        self.target = self.cluster.list_nodes().collect();
        self.target.shuffle(&mut self.random);
        self.target.truncate(voter_counts[self.random.random_range(0..voter_counts.len())] as usize);
    }

    /// The fault model: the nodes that have lost state are a minority of every possible voter set.
    fn may_lose_state(&self, id: NodeId) -> bool {
        let max_lost_count = (self.topology.voter_counts.iter().min().unwrap() - 1) / 2;
        self.cluster.get_node(id).has_lost_state()
            || self.cluster.count_lost_nodes() < max_lost_count as usize
    }

    fn lose_state(&mut self, id: NodeId) {
        if self.may_lose_state(id) {
            let fault = match self.random.random_range(0..4) {
                0 => Fault::Wipe,
                draw => Fault::Rollback { is_detected: draw == 1 },
            };
            self.cluster.restart_node(id, fault);
        }
    }

    /// Returns the number of entries committed during the faults, or a description of the failure.
    fn run(mut self) -> Result<LogIndex, String> {
        for _ in 0..STEP_COUNT {
            self.run_step();
            // The invariants of a replica presume those of the group.
            if self.cluster.history.get_violation().is_none() {
                self.cluster.list_nodes().for_each(|id| self.cluster.get_replica(id).assert_invariants());
                if let Some(id) = self.cluster.list_nodes().find(|&id| is_disk_forked(&self.cluster, id)) {
                    return Err(format!("the disk of node {id} counts as forked"));
                }
            }
        }
        let commit_index = self.cluster.history.get_commit_index();
        self.cluster.network.extend(self.delayed_messages);
        let is_recovered = self.cluster.run_recovery(&self.target);
        match self.cluster.history.get_violation() {
            Some(violation) => Err(format!("{violation:?}")),
            None if !is_recovered => Err(format!("no recovery to the voters {:?}", self.target)),
            None => Ok(commit_index),
        }
    }
}

fn check_topology(topology: Topology) {
    check_seeds(topology, false);
    check_seeds(topology, true);
}

fn check_seeds(topology: Topology, has_operator: bool) {
    let seed_count =
        std::env::var("RAFT_SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |count| count.parse().unwrap());
    let (mut committed_count, mut failures) = (0, Vec::new());
    for seed in 0..seed_count {
        match (Simulation { has_operator, ..Simulation::create(topology, seed) }).run() {
            Ok(commit_index) => committed_count += commit_index.0,
            Err(failure) => failures.push(format!("seed {seed}, has_operator {has_operator}: {failure}")),
        }
    }
    println!("{topology:?}: {seed_count} seeds committed {committed_count} entries during faults");
    assert!(
        failures.is_empty(),
        "{} seeds failed: {:#?}",
        failures.len(),
        &failures[..failures.len().min(8)]
    );
    assert!(committed_count > 5 * seed_count, "only {committed_count} entries were committed during faults");
}

#[test]
fn survive_faults_with_three_voters() {
    check_topology(Topology { node_count: 3, voter_counts: &[3] });
}

#[test]
fn survive_faults_with_five_voters() {
    check_topology(Topology { node_count: 5, voter_counts: &[5] });
}

#[test]
fn survive_faults_while_replacing_three_voters() {
    check_topology(Topology { node_count: 5, voter_counts: &[3] });
}

#[test]
fn survive_faults_while_replacing_five_voters() {
    check_topology(Topology { node_count: 6, voter_counts: &[5] });
}

#[test]
fn survive_faults_while_resizing() {
    check_topology(Topology { node_count: 5, voter_counts: &[3, 4, 5] });
}

#[test]
fn survive_faults_while_resizing_from_one_voter() {
    check_topology(Topology { node_count: 4, voter_counts: &[1, 2, 3] });
}

#[test]
fn detect_weakened_rules() {
    let topology = Topology { node_count: 3, voter_counts: &[3] };
    for weakness in [
        Weakness::SendBeforeSync,
        Weakness::TrustDiskAfterReboot,
        Weakness::CountUnverifiedVotes,
        Weakness::VerifyWithoutCommit,
    ] {
        let is_detected = (0..20_000).any(|seed| {
            let mut simulation = Simulation::create(topology, seed);
            simulation.cluster.weakness = Some(weakness);
            (0..STEP_COUNT).any(|_| {
                simulation.run_step();
                simulation.cluster.history.get_violation().is_some()
            })
        });
        assert!(is_detected, "{weakness:?} caused no violation");
    }
}
