//! Writes and tails under seeded faults: exact bytes, no lost wake-up, no leak.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tailwater_router::{RouteError, RouterHandle, RouterStats, TICK_INTERVAL, Tail, TailItem};
use tailwater_types::StreamOffset;
use tailwater_types::*;

use crate::harness::*;
use crate::model::Cluster;

const STREAM_COUNT: usize = 6;
const SEED_COUNT: u64 = 200;

type BoxedTask<T> = Task<Box<dyn Future<Output = Result<T, RouteError>> + Unpin>>;

struct Write {
    stream_index: usize,
    data: Bytes,
    task: Option<BoxedTask<Outcome>>,
    result: Option<Result<Outcome, RouteError>>,
}

struct Reader<T> {
    stream_index: usize,
    /// The stream's length when the tail was requested.
    length_at_join: u64,
    task: T,
}

struct Simulation {
    random: SmallRng,
    router: RouterHandle,
    cluster: Cluster,
    now: Duration,
    writes: Vec<Write>,
    joins: Vec<Reader<BoxedTask<Result<Tail, StreamError>>>>,
    tails: Vec<Reader<Task<Tail>>>,
}

impl Simulation {
    fn new(seed: u64, own_node: NodeId) -> Self {
        let memory_budget_bytes = if seed.is_multiple_of(3) { 64 << 10 } else { 64 << 20 };
        Self {
            random: SmallRng::seed_from_u64(seed),
            router: Harness::with_node(own_node, 1, memory_budget_bytes, seed).router,
            cluster: Cluster::new(STREAM_COUNT),
            now: Duration::ZERO,
            writes: Vec::new(),
            joins: Vec::new(),
            tails: Vec::new(),
        }
    }

    fn run_random_action(&mut self) {
        let random = &mut self.random;
        // Low indexes are busy; high ones are idle for long enough to lose their subscriptions.
        let stream_index = (random.random::<u32>().trailing_zeros() as usize).min(STREAM_COUNT - 1);
        let name = build_name(&stream_index.to_string());
        let length_at_join = self.cluster.streams[stream_index].len() as u64;
        match random.random_range(0..200) {
            0..50 => {
                let id = self.writes.len() as u64;
                let data = Bytes::from(format!("<{id}>"));
                let append = build_append(data.clone(), random.random_bool(0.5).then_some(id));
                let task: BoxedTask<_> = Task::new(Box::new(self.router.submit_write(name, append)));
                self.writes.push(Write { stream_index, data, task: Some(task), result: None });
            }
            50..90 => {
                let data: Vec<u8> =
                    (0..random.random_range(1..300)).map(|_| random.random_range(b'a'..=b'z')).collect();
                self.cluster.append_bytes(stream_index, data.into());
            }
            90..130 => {
                let position =
                    ReadStart::At(build_token(0, StreamOffset(random.random_range(0..=length_at_join))));
                let start = [ReadStart::Beginning, ReadStart::Tail, position][random.random_range(0..3)];
                let task: BoxedTask<_> = Task::new(Box::new(self.router.open_tail(name, start)));
                self.joins.push(Reader { stream_index, length_at_join, task });
            }
            130..145 => {
                self.tails.retain(|tail| tail.stream_index != stream_index || random.random_bool(0.8))
            }
            145..148 => self.joins.retain(|_| random.random_bool(0.5)),
            148 => self.writes.iter_mut().rev().take(2).for_each(|write| write.task = None),
            149 => self.cluster.change_leader(None),
            150..153 => self.cluster.change_leader(Some(random.random_range(0..3))),
            153..155 => {
                let index = random.random_range(0..3);
                self.cluster.reset_link(index, random);
                self.router.handle_link_reset(NODES[index], self.now);
            }
            155 => self.cluster.paused_index = Some(random.random_range(0..3)),
            156..158 => self.cluster.paused_index = None,
            158..170 if self.cluster.has_replica_reads => self.run_follower_fault(),
            _ => {}
        }
    }

    fn enable_replica_reads(&mut self) {
        self.cluster.has_replica_reads = true;
        set_cluster_version(&self.router, ClusterVersion::REPLICA_READS);
    }

    fn run_follower_fault(&mut self) {
        let index = self.random.random_range(0..3);
        match self.random.random_range(0..6) {
            0 => self.cluster.lagging_index = Some(index),
            1..3 => self.cluster.lagging_index = None,
            3 => self.cluster.drop_subscriptions(index),
            _ => {
                set_route_map(&self.router, NODES[index], NODES.get(self.random.random_range(0..6)).copied())
            }
        }
    }

    fn run_tick(&mut self) {
        self.now += TICK_INTERVAL;
        self.router.handle_tick(self.now);
        let mut outbox = Vec::new();
        self.router.flush_output(&mut outbox);
        for (node, message) in outbox {
            self.cluster.inbound[node.0 as usize - 1].push_back(message);
        }
        self.cluster.process_messages(&mut self.random);
        for (index, node) in NODES.into_iter().enumerate() {
            while self.cluster.paused_index != Some(index)
                && self.random.random_bool(0.95)
                && let Some(message) = self.cluster.outbound[index].pop_front()
            {
                self.router.receive_message(node, message, self.now);
            }
        }
        self.poll_requests();
        self.poll_tails();
    }

    fn poll_requests(&mut self) {
        for write in &mut self.writes {
            if let Some(result) = write.task.as_mut().and_then(Task::poll_output) {
                (write.task, write.result) = (None, Some(result));
            }
        }
        self.joins.retain_mut(|Reader { stream_index, length_at_join, task }| {
            let Some(result) = task.poll_output() else { return true };
            if let Ok(result) = result {
                let tail = result.expect("start is valid");
                assert!(
                    tail.get_info().tail_offset >= StreamOffset(*length_at_join),
                    "join is not linearizable"
                );
                let (stream_index, length_at_join) = (*stream_index, *length_at_join);
                self.tails.push(Reader { stream_index, length_at_join, task: Task::new(tail) });
            }
            false
        });
    }

    fn poll_tails(&mut self) {
        for tail in self.tails.iter_mut().filter(|_| self.random.random_bool(0.4)) {
            let offset = tail.task.inner.get_offset();
            let Some(item) = tail.task.poll_item() else { continue };
            let TailItem::Chunk(chunk) = item else { panic!("tail ended with {item:?}") };
            let expected_bytes =
                &self.cluster.streams[tail.stream_index][offset.0 as usize..][..chunk.data.len()];
            assert!(!chunk.data.is_empty() && chunk.offset == offset && chunk.data == expected_bytes);
            assert!(!chunk.is_up_to_date || chunk.get_end_offset() >= StreamOffset(tail.length_at_join));
        }
    }

    fn check_writes(&self) {
        for write in &self.writes {
            let text = str::from_utf8(&self.cluster.streams[write.stream_index]).unwrap();
            let pattern = str::from_utf8(&write.data).unwrap();
            let end_offsets: Vec<_> =
                text.match_indices(pattern).map(|(index, _)| (index + pattern.len()) as u64).collect();
            assert!(
                write.task.is_none() && end_offsets.len() <= 1,
                "{pattern} is unfinished or stored twice"
            );
            match &write.result {
                Some(Ok(Outcome::Appended(acknowledgement))) => {
                    assert_eq!(end_offsets, [acknowledgement.end.offset.0])
                }
                Some(Err(RouteError::Unavailable(_))) => {
                    assert!(end_offsets.is_empty(), "{pattern} was stored")
                }
                Some(Err(RouteError::Unknown)) | None => {}
                other => panic!("unexpected result {other:?}"),
            }
        }
    }
}

/// The cluster gets [`ClusterVersion::REPLICA_READS`] at `upgrade_step`. Returns the number of reads at followers.
fn run_simulation(seed: u64, own_node: NodeId, upgrade_step: Option<u64>) -> usize {
    println!("seed {seed}");
    let mut simulation = Simulation::new(seed, own_node);
    set_route_map(&simulation.router, NODES[1], None);
    for step in 0..200 + 5 * seed {
        if upgrade_step == Some(step) {
            simulation.enable_replica_reads();
        }
        simulation.run_random_action();
        simulation.run_tick();
    }
    (simulation.cluster.paused_index, simulation.cluster.lagging_index) = (None, None);
    if simulation.cluster.has_no_leader() {
        simulation.cluster.change_leader(Some(1));
    }
    for _ in 0..2 {
        (0..500).for_each(|_| simulation.run_tick());
        assert!(simulation.joins.is_empty());
        for tail in &simulation.tails {
            let length = simulation.cluster.streams[tail.stream_index].len() as u64;
            assert_eq!(tail.task.inner.get_offset(), StreamOffset(length), "tail is stuck");
        }
        (0..STREAM_COUNT).for_each(|index| _ = simulation.cluster.append_bytes(index, "end".into()));
    }
    simulation.check_writes();

    simulation.tails.clear();
    (0..200).for_each(|_| simulation.run_tick());
    assert_eq!(simulation.router.get_stats(), RouterStats::default());
    assert!(simulation.cluster.subscriptions.iter().all(BTreeSet::is_empty));
    simulation.cluster.follower_read_count
}

#[test]
fn deliver_exact_bytes_under_random_faults() {
    for seed in 0..SEED_COUNT {
        run_simulation(seed, GATEWAY_NODE, None);
    }
}

#[test]
fn deliver_exact_bytes_from_followers_that_lag_and_refuse() {
    for own_node in [GATEWAY_NODE, NODES[1]] {
        let read_count: usize =
            (0..SEED_COUNT).map(|seed| run_simulation(seed, own_node, Some(seed / 100 * seed))).sum();
        assert!(read_count > 1_000, "followers have served {read_count} reads of node {own_node}");
    }
}
