//! CPU time per committed entry, summed over three replicas in one thread, without disk, codec or network.
//!
//! Each round proposes to randomly chosen groups, a few of which are far busier than the rest, and
//! runs them to commit. Every replica saves, applies and compacts its entries.

use std::hint::black_box;
use std::time::Instant;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tailwater_raft::{Environment, Replica, SavedReplica};
use tailwater_types::{Bytes, LogIndex, NodeId, Payload, RaftMessage, RunId};

const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const COMMAND_BYTES: usize = 300;
const PROPOSALS_PER_ROUND: usize = 64;
const ROUND_COUNT: usize = 20_000;

/// The messages in flight, each with its group and source, and the origin of the call in progress.
#[derive(Default)]
struct Network {
    origin: (usize, usize),
    messages: Vec<((usize, usize), NodeId, RaftMessage)>,
}

impl Environment for Network {
    fn send(&mut self, destination: NodeId, message: RaftMessage) {
        self.messages.push((self.origin, destination, message));
    }

    fn is_leader_alive(&self) -> bool {
        false
    }

    fn reserve_send_bytes(&mut self, _node: NodeId, _byte_count: usize, _is_catch_up: bool) -> bool {
        true
    }
}

struct Benchmark {
    /// For each node and group, the replica and its applied index.
    replicas: [Vec<(Replica, LogIndex)>; 3],
    network: Network,
    applied_bytes: usize,
}

impl Benchmark {
    fn create(group_count: usize) -> Self {
        let open_replica = |node| {
            (Replica::open(node, RunId(0), SavedReplica::create_initial_voter(&NODES)), LogIndex::ZERO)
        };
        let replicas = NODES.map(|node| (0..group_count).map(|_| open_replica(node)).collect());
        let mut benchmark = Self { replicas, network: Network::default(), applied_bytes: 0 };
        benchmark.call_leaders(0..group_count, |replica, network| replica.start_campaign(network));
        benchmark
    }

    /// Calls the leader of each group, then delivers messages until none is left.
    fn call_leaders(
        &mut self,
        groups: impl Iterator<Item = usize>,
        call: impl Fn(&mut Replica, &mut Network),
    ) {
        groups.for_each(|group| self.call_replica(group, group % NODES.len(), &call));
        let mut messages = Vec::new();
        while !self.network.messages.is_empty() {
            std::mem::swap(&mut messages, &mut self.network.messages);
            for ((group, source), destination, message) in messages.drain(..) {
                self.call_replica(group, destination.0 as usize, |replica, network| {
                    replica.receive_message(NODES[source], message, network);
                });
            }
        }
    }

    fn call_replica(&mut self, group: usize, node: usize, call: impl FnOnce(&mut Replica, &mut Network)) {
        let (replica, applied_index) = &mut self.replicas[node][group];
        self.network.origin = (group, node);
        call(replica, &mut self.network);
        replica.replicate_entries(&mut self.network);
        if let Some(first_index) = replica.take_unsaved().and_then(|unsaved| unsaved.first_index) {
            replica.get_log().iter_from(first_index).for_each(|entry| _ = black_box(entry));
            replica.handle_saved(replica.get_log().get_last(), &mut self.network);
        }
        while *applied_index < replica.get_commit_index() {
            *applied_index += 1;
            if let Payload::Command(command, _) =
                &replica.get_log().get_entry(*applied_index).unwrap().payload
            {
                self.applied_bytes += command.len();
            }
        }
        replica.compact_through(replica.get_replicated_index().min(*applied_index));
    }
}

/// Returns nanoseconds per entry.
fn measure_commit(group_count: usize, seed: u64) -> f64 {
    let mut random = StdRng::seed_from_u64(seed);
    let entry_count = ROUND_COUNT * PROPOSALS_PER_ROUND;
    let groups: Vec<usize> =
        (0..entry_count).map(|_| (random.random::<f64>().powi(2) * group_count as f64) as usize).collect();
    let mut benchmark = Benchmark::create(group_count);
    let started_at = Instant::now();
    for round in groups.chunks(PROPOSALS_PER_ROUND) {
        benchmark.call_leaders(round.iter().copied(), |replica, _| {
            replica.propose_command(Bytes::from(vec![b'x'; COMMAND_BYTES])).expect("the replica leads");
        });
    }
    let elapsed = started_at.elapsed();
    benchmark.call_leaders(0..group_count, |replica, _| replica.request_heartbeat());
    assert_eq!(benchmark.applied_bytes, NODES.len() * entry_count * COMMAND_BYTES);
    elapsed.as_nanos() as f64 / entry_count as f64
}

fn main() {
    for group_count in [48, 3072] {
        let results = [1, 2, 3].map(|seed| measure_commit(group_count, seed));
        println!("{group_count} groups: {results:.0?} ns per entry");
    }
}
