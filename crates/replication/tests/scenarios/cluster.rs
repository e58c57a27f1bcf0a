//! Three shards that replicate one group, over a clock, a network and disks that the test controls.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use tailwater_replication::*;
use tailwater_streams::GroupHeader;
use tailwater_types::UnixMillis;
use tailwater_types::*;

pub const GROUP: GroupId = GroupId(0);
pub const NODES: [u32; 3] = [1, 2, 3];
const START_WALL_TIME: UnixMillis = UnixMillis(1_800_000_000_000);
const WAIT_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
struct MemoryWal {
    batches: Vec<Vec<u8>>,
    synced_count: usize,
}

impl WalSink for MemoryWal {
    fn submit(&mut self, batch: &[u8]) -> u64 {
        self.batches.push(batch.to_vec());
        self.batches.len() as u64
    }
}

/// A shard and what its owner would do for it. It stores no rows, so every row load finds nothing.
pub struct TestNode {
    pub shard: Shard,
    config: ShardConfig,
    /// Absent unless the node is a voter from the start.
    initial_state: Option<Bytes>,
    wal: MemoryWal,
    /// The jobs that the shard has started, other than the row loads that have finished.
    pub jobs: Vec<Job>,
    pub is_wal_hung: bool,
    pub are_row_loads_hung: bool,
    /// A paused node gets no ticks, and its messages wait.
    pub is_paused: bool,
    pub clock_offset_ms: u64,
    /// The last one that the node has sent.
    pub last_heartbeat: Option<Heartbeat>,
}

fn open_shard(
    config: &ShardConfig,
    initial_state: Option<&Bytes>,
    header: Option<GroupHeader>,
    wal: &MemoryWal,
    now: Duration,
) -> Shard {
    let mut recovery = Recovery::default();
    initial_state.into_iter().for_each(|state| recovery.add_group(GROUP, state, header.clone()).unwrap());
    (1..).zip(&wal.batches).for_each(|(sequence, batch)| recovery.replay_batch(sequence, batch).unwrap());
    Shard::new(config.clone(), recovery.finish(), wal.batches.len() as u64, now)
}

impl TestNode {
    pub fn get_max_batch_bytes(&self) -> usize {
        self.wal.batches.iter().map(Vec::len).max().unwrap_or(0)
    }

    pub fn get_status(&self) -> GroupStatus {
        self.shard.iter_group_statuses().next().expect("the node has a replica")
    }

    /// Takes the shard through a checkpoint, and returns the Raft state in it. Its rows stay only in the cache.
    pub fn run_checkpoint(&mut self) -> Bytes {
        self.shard.begin_checkpoint();
        let raft_state = self.shard.capture_checkpoint(1).remove(0).raft_state;
        self.shard.finish_checkpoint();
        raft_state
    }

    /// Runs turns until the shard needs new input, and returns its messages.
    fn run_turns(&mut self, now: Duration) -> Vec<(NodeId, Message)> {
        let mut outbox = Vec::new();
        loop {
            self.shard.flush_output(now, &mut self.wal, &mut outbox);
            self.shard.assert_invariants();
            self.jobs.extend(self.shard.take_jobs());
            for job in std::mem::take(&mut self.jobs) {
                match job {
                    Job::LoadRows(loads) if !self.are_row_loads_hung => {
                        self.shard.complete_row_loads(loads.into_iter().map(|load| (load, None)));
                    }
                    job => self.jobs.push(job),
                }
            }
            if !self.is_wal_hung && self.wal.synced_count < self.wal.batches.len() {
                self.wal.synced_count = self.wal.batches.len();
                self.shard.handle_wal_synced(self.wal.synced_count as u64);
            }
            if !self.shard.has_pending_work() {
                for (_, message) in &outbox {
                    if let Message::Heartbeat(heartbeat) = message {
                        self.last_heartbeat = Some(**heartbeat);
                    }
                }
                return outbox;
            }
        }
    }
}

#[derive(Debug)]
pub struct Packet {
    pub source: u32,
    pub destination: u32,
    pub message: Message,
    pub sent_at: Duration,
}

type PacketFilter = Box<dyn Fn(&Packet) -> bool>;

/// Indexed by node ID. Messages and syncs take no time.
pub struct TestCluster {
    nodes: Vec<TestNode>,
    pub now: Duration,
    /// The messages that a router would have received.
    pub router_inbox: Vec<Packet>,
    /// The [`Message::LeaderHint`]s, which are not in `router_inbox`.
    pub hint_inbox: Vec<Packet>,
    /// The number of [`Reply::Loading`] so far.
    pub extension_count: usize,
    replies: BTreeMap<u64, Reply>,
    request_count: u64,
    packets_in_flight: Vec<Packet>,
    is_dropped: PacketFilter,
    is_delayed: PacketFilter,
    /// The transit time of heartbeats from a source to a destination, if it is not zero.
    pub heartbeat_delays: BTreeMap<(u32, u32), Duration>,
}

impl Index<u32> for TestCluster {
    type Output = TestNode;

    fn index(&self, id: u32) -> &TestNode {
        &self.nodes[id as usize - 1]
    }
}

impl IndexMut<u32> for TestCluster {
    fn index_mut(&mut self, id: u32) -> &mut TestNode {
        &mut self.nodes[id as usize - 1]
    }
}

pub fn build_name(name: &str) -> StreamName {
    StreamName::parse(name).unwrap()
}

pub fn build_write(operation: Operation) -> Request {
    Request::Write(StreamCommand { name: build_name("stream"), session: None, condition: None, operation })
}

/// Returns an append of `byte_count` bytes to the cluster's stream, from its only producer.
pub fn build_append(sequence: u64, byte_count: usize) -> Request {
    let producer = Some(ProducerTuple { id: "producer".into(), epoch: 0, sequence });
    let data = vec![b'x'; byte_count].into();
    build_write(Operation::Append(Append {
        media_type: None,
        data,
        producer,
        stream_sequence: None,
        close: None,
    }))
}

pub fn build_read(name: &str, subscribes: bool) -> Request {
    let (name, start) = (build_name(name), ReadStart::Beginning);
    Request::Read(ReadRequest { name, start, max_bytes: 1 << 20, renews_ttl: false, subscribes })
}

pub fn build_replica_read(name: &str, subscribes: bool) -> Request {
    let Request::Read(read) = build_read(name, subscribes) else { unreachable!("build_read returns a read") };
    Request::ReplicaRead(ReadRequest { renews_ttl: true, ..read })
}

pub fn has_raft_body(packet: &Packet, is_match: fn(&RaftBody) -> bool) -> bool {
    matches!(&packet.message, Message::Raft { message, .. } if is_match(&message.body))
}

impl TestCluster {
    /// Returns three voters. Node 1 leads, and the empty stream `stream` exists.
    pub fn create() -> Self {
        Self::create_with(&NODES, |_| {})
    }

    /// Like [`Self::create`]. The nodes that are not in `voters` have no replica.
    pub fn create_with(voters: &[u32], configure: impl Fn(&mut ShardConfig)) -> Self {
        let voter_ids: Vec<_> = voters.iter().copied().map(NodeId).collect();
        let create_node = |id: u32| {
            let mut config = ShardConfig {
                epoch_gate: None,
                node_id: NodeId(id),
                run_id: RunId(id.into()),
                initial_uptime: Duration::from_secs(id.into()),
                worker: 0,
                worker_count: 1,
                shard_count: 1,
                group_count: 1,
                is_restored_cluster: false,
                seed: id.into(),
                row_cache_bytes: 1 << 20,
                receipt_cache_bytes: 0,
                log_cache_bytes: 64 << 20,
                unsaved_budget_bytes: 64 << 20,
                read_budget_bytes: 64 << 20,
                max_wal_batch_bytes: 64 << 20,
                max_raft_append_bytes: None,
                expects_several_voters: voters.len() > 1,
                binary_id: 0,
                state_check_interval: STATE_CHECK_INTERVAL,
                faulty_stream_name: None,
            };
            configure(&mut config);
            let initial_state = voters.contains(&id).then(|| encode_initial_voter_state(&voter_ids));
            let wal = MemoryWal::default();
            let shard = open_shard(&config, initial_state.as_ref(), None, &wal, Duration::ZERO);
            let (is_wal_hung, are_row_loads_hung, is_paused) = (false, false, false);
            TestNode {
                shard,
                config,
                initial_state,
                wal,
                jobs: Vec::new(),
                is_wal_hung,
                are_row_loads_hung,
                is_paused,
                clock_offset_ms: 0,
                last_heartbeat: None,
            }
        };
        let mut cluster = Self {
            nodes: NODES.map(create_node).into(),
            now: Duration::ZERO,
            router_inbox: Vec::new(),
            hint_inbox: Vec::new(),
            extension_count: 0,
            replies: BTreeMap::new(),
            request_count: 0,
            packets_in_flight: Vec::new(),
            is_dropped: Box::new(|_| false),
            is_delayed: Box::new(|_| false),
            heartbeat_delays: BTreeMap::new(),
        };
        assert_eq!(cluster.wait_for_leader(&NODES), 1);
        cluster.create_stream(Expiry::Retention, None);
        cluster
    }

    /// Creates `stream` through node 1.
    pub fn create_stream(&mut self, expiry: Expiry, writer_timeout_seconds: Option<u32>) {
        let create = Create {
            content_type: "application/octet-stream".into(),
            expiry,
            data: Bytes::new(),
            close: None,
            writer_timeout_seconds,
        };
        let reply = self.call_node(1, build_write(Operation::Create(create)));
        assert!(matches!(reply, Reply::Applied { outcome: Outcome::Created(_), .. }), "{reply:?}");
    }

    /// Gives the running nodes the newest cluster version.
    pub fn activate_newest_version(&mut self) {
        let versions = VersionRange { oldest: VersionRange::SUPPORTED.newest, ..VersionRange::SUPPORTED };
        self.nodes.iter_mut().for_each(|node| node.shard.set_accepted_versions(versions));
        self.deliver_packets();
    }

    /// Like [`Self::create`], at the newest cluster version.
    pub fn create_at_newest_version() -> Self {
        let mut cluster = Self::create();
        cluster.activate_newest_version();
        cluster
    }

    /// Makes `leader` hand the group to `successor`, and waits for that election.
    pub fn transfer_leadership(&mut self, leader: u32, successor: u32) {
        let voters = [successor, leader, NODES.iter().sum::<u32>() - leader - successor].map(NodeId);
        NODES.into_iter().for_each(|id| self[id].shard.set_preferred_leader(GROUP, &voters));
        self.wait_for_leader(&[successor]);
    }

    pub fn get_wall_time(&self) -> UnixMillis {
        START_WALL_TIME + self.now.as_millis() as u64
    }

    /// Replaces the filter for the messages between two nodes that are lost.
    pub fn drop_packets(&mut self, filter: impl Fn(&Packet) -> bool + 'static) {
        self.is_dropped = Box::new(filter);
    }

    /// Replaces the filter for the messages between two nodes that wait.
    pub fn delay_packets(&mut self, filter: impl Fn(&Packet) -> bool + 'static) {
        self.is_delayed = Box::new(filter);
    }

    pub fn isolate_node(&mut self, id: u32) {
        self.drop_packets(move |packet| packet.source == id || packet.destination == id);
    }

    /// Ends both filters. Each node gets all its delayed messages in one turn.
    pub fn heal_network(&mut self) {
        self.drop_packets(|_| false);
        self.delay_packets(|_| false);
        self.deliver_packets();
    }

    /// Crashes the process of node `id` and starts it again. It loses its unsynced batches, and stays verified.
    pub fn restart_node(&mut self, id: u32) {
        let (now, node) = (self.now, &mut self[id]);
        node.wal.batches.truncate(node.wal.synced_count);
        node.config.run_id.0 += NODES.len() as u64;
        node.jobs.clear();
        node.shard = open_shard(&node.config, node.initial_state.as_ref(), None, &node.wal, now);
        for peer in NODES.into_iter().filter(|&peer| peer != id) {
            self[peer].shard.handle_link_reset(NodeId(id), now);
        }
    }

    /// Replaces the state of all nodes by a checkpoint with `header` and an empty log.
    pub fn restart_from_header(&mut self, header: &GroupHeader) {
        for node in &mut self.nodes {
            node.wal = MemoryWal::default();
            node.shard = open_shard(
                &node.config,
                node.initial_state.as_ref(),
                Some(header.clone()),
                &node.wal,
                self.now,
            );
        }
    }

    /// Like [`Self::restart_node`], but the node cannot tell whether its disk has lost anything.
    pub fn reboot_node(&mut self, id: u32) {
        let wal = &mut self[id].wal;
        wal.batches.truncate(wal.synced_count);
        wal.batches.push(encode_distrust_batch(Trust::Unverified));
        wal.synced_count += 1;
        self.restart_node(id);
    }

    /// Runs all nodes without advancing the clock, until no message can be delivered.
    pub fn deliver_packets(&mut self) {
        let now = self.now;
        loop {
            for (source, node) in (1..).zip(&mut self.nodes).filter(|(_, node)| !node.is_paused) {
                let build_packet =
                    |(NodeId(destination), message)| Packet { source, destination, message, sent_at: now };
                self.packets_in_flight.extend(node.run_turns(now).into_iter().map(build_packet));
            }
            let mut has_delivered = false;
            for packet in std::mem::take(&mut self.packets_in_flight) {
                let is_remote = packet.source != packet.destination;
                if is_remote && (self.is_dropped)(&packet) {
                    continue;
                }
                let is_in_transit = matches!(packet.message, Message::Heartbeat(_))
                    && (self.heartbeat_delays.get(&(packet.source, packet.destination)))
                        .is_some_and(|&delay| now < packet.sent_at + delay);
                // The other nodes have only a router.
                if is_in_transit
                    || (NODES.contains(&packet.destination) && self[packet.destination].is_paused)
                    || (is_remote && (self.is_delayed)(&packet))
                {
                    self.packets_in_flight.push(packet);
                    continue;
                }
                has_delivered = true;
                match packet.message {
                    Message::Reply { reply, .. } if *reply == Reply::Loading => self.extension_count += 1,
                    Message::Reply { request_id, reply, .. } => drop(self.replies.insert(request_id, *reply)),
                    Message::Push { .. } | Message::SubscriptionsLost { .. } => {
                        self.router_inbox.push(packet)
                    }
                    Message::LeaderHint(_) => self.hint_inbox.push(packet),
                    _ if !NODES.contains(&packet.destination) => {}
                    message => {
                        self[packet.destination].shard.receive_message(NodeId(packet.source), message, now)
                    }
                }
            }
            if !has_delivered {
                return;
            }
        }
    }

    fn run_tick(&mut self) {
        self.now += TICK_INTERVAL;
        let (now, wall_time) = (self.now, self.get_wall_time());
        let running_nodes = self.nodes.iter_mut().filter(|node| !node.is_paused);
        running_nodes.for_each(|node| drop(node.shard.handle_tick(now, wall_time + node.clock_offset_ms)));
        self.deliver_packets();
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while self.now < end_time {
            self.run_tick();
        }
    }

    /// Returns how long it took until `condition` held.
    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let start_time = self.now;
        while !condition(self) {
            assert!(self.now - start_time < WAIT_TIMEOUT, "the condition is false after {WAIT_TIMEOUT:?}");
            self.run_tick();
        }
        self.now - start_time
    }

    /// Returns the one of `candidates` that leads and has committed an entry of its term.
    pub fn find_leader(&self, candidates: &[u32]) -> Option<u32> {
        candidates
            .iter()
            .copied()
            .find(|&id| self[id].shard.iter_group_statuses().any(|status| status.is_available))
    }

    #[track_caller]
    pub fn wait_for_leader(&mut self, candidates: &[u32]) -> u32 {
        self.wait_until(|cluster| cluster.find_leader(candidates).is_some());
        self.find_leader(candidates).unwrap()
    }

    pub fn send_message(&mut self, source: u32, destination: u32, message: Message) {
        self.packets_in_flight.push(Packet { source, destination, message, sent_at: self.now });
        self.deliver_packets();
    }

    /// Sends `request` from the router of `source`, and returns its ID.
    pub fn send_request(&mut self, source: u32, destination: u32, request: Request) -> u64 {
        self.request_count += 1;
        let (request_id, request) = (self.request_count, Box::new(request));
        self.send_message(
            source,
            destination,
            Message::Request { group: GROUP, worker: 0, request_id, context: Default::default(), request },
        );
        request_id
    }

    /// Returns the latest reply to a request.
    pub fn find_reply(&self, request_id: u64) -> Option<&Reply> {
        self.replies.get(&request_id)
    }

    /// Sends `request` from the router of node `id` to its shard, and waits for the reply.
    #[track_caller]
    pub fn call_node(&mut self, id: u32, request: Request) -> Reply {
        let request_id = self.send_request(id, id, request);
        self.wait_until(|cluster| cluster.find_reply(request_id).is_some());
        self.replies[&request_id].clone()
    }

    #[track_caller]
    pub fn append_bytes(&mut self, leader: u32, sequence: u64, byte_count: usize) {
        let reply = self.call_node(leader, build_append(sequence, byte_count));
        assert!(is_appended(Some(&reply)), "append {sequence} got {reply:?}");
    }

    #[track_caller]
    pub fn read_stream(&mut self, leader: u32, subscribes: bool) -> ReadPage {
        self.read_page(leader, build_read("stream", subscribes))
    }

    #[track_caller]
    pub fn read_replica(&mut self, id: u32, subscribes: bool) -> ReadPage {
        self.read_page(id, build_replica_read("stream", subscribes))
    }

    #[track_caller]
    fn read_page(&mut self, id: u32, request: Request) -> ReadPage {
        match self.call_node(id, request) {
            Reply::Read(Ok(page)) => page,
            reply => panic!("the read got {reply:?}"),
        }
    }
}

pub fn is_appended(reply: Option<&Reply>) -> bool {
    matches!(reply, Some(Reply::Applied { outcome: Outcome::Appended(_), .. }))
}
