//! A model of one group on three nodes: one replicated state, ordered links, lagging followers and random faults.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::Rng;
use rand::rngs::SmallRng;
use tailwater_types::*;
use tailwater_types::{LogIndex, StreamOffset, Term};

use crate::harness::*;

#[derive(Default)]
pub struct Cluster {
    /// The bytes of each stream. Stream `n` has the name `n` and the ID `n + 1`.
    pub streams: Vec<Vec<u8>>,
    /// The subscribed streams of each node.
    pub subscriptions: [BTreeSet<usize>; 3],
    /// Whether the cluster has [`ClusterVersion::REPLICA_READS`].
    pub has_replica_reads: bool,
    /// The node that applies nothing while it follows.
    pub lagging_index: Option<usize>,
    pub follower_read_count: usize,
    /// The appends that each node has yet to apply, with their streams.
    unapplied_events: [VecDeque<(usize, TailEvent)>; 3],
    pub inbound: [VecDeque<Message>; 3],
    pub outbound: [VecDeque<Message>; 3],
    pub paused_index: Option<usize>,
    leader_index: Option<usize>,
    term: Term,
    /// End offsets by session or producer sequence number.
    receipts: BTreeMap<(bool, u64), StreamOffset>,
    /// Replies to stored reads, which later messages overtake.
    delayed_replies: Vec<(usize, Message)>,
}

impl Cluster {
    pub fn new(stream_count: usize) -> Self {
        Self {
            streams: vec![Vec::new(); stream_count],
            leader_index: Some(0),
            term: Term(1),
            ..Self::default()
        }
    }

    pub fn has_no_leader(&self) -> bool {
        self.leader_index.is_none()
    }

    pub fn drop_subscriptions(&mut self, index: usize) {
        self.subscriptions[index].clear();
        self.outbound[index].push_back(Message::SubscriptionsLost { group: GROUP });
    }

    fn apply_events(&mut self, index: usize) {
        for (stream_index, event) in self.unapplied_events[index].drain(..) {
            if self.subscriptions[index].contains(&stream_index) {
                self.outbound[index].push_back(build_push(GROUP, stream_index as u64 + 1, event));
            }
        }
    }

    pub fn change_leader(&mut self, leader_index: Option<usize>) {
        if let Some(index) = self.leader_index.filter(|_| !self.has_replica_reads) {
            self.drop_subscriptions(index);
        }
        self.leader_index = leader_index;
        self.term += 1;
    }

    /// Requests that were already sent may still be executed.
    pub fn reset_link(&mut self, index: usize, random: &mut SmallRng) {
        self.outbound[index].clear();
        self.inbound[index].truncate(random.random_range(0..4));
        if self.leader_index == Some(index) || self.has_replica_reads {
            self.drop_subscriptions(index);
        }
    }

    /// Returns the new tail offset.
    pub fn append_bytes(&mut self, stream_index: usize, data: Bytes) -> StreamOffset {
        let offset = self.streams[stream_index].len() as u64;
        self.streams[stream_index].extend_from_slice(&data);
        let event = TailEvent::Appended { offset: StreamOffset(offset), data, close_reason: None };
        self.unapplied_events.iter_mut().for_each(|events| events.push_back((stream_index, event.clone())));
        self.leader_index.inspect(|&index| self.apply_events(index));
        StreamOffset(self.streams[stream_index].len() as u64)
    }

    pub fn process_messages(&mut self, random: &mut SmallRng) {
        for (index, reply) in self.delayed_replies.extract_if(.., |_| random.random_bool(0.3)) {
            self.outbound[index].push_back(reply);
        }
        for index in 0..3 {
            if self.has_replica_reads && self.lagging_index != Some(index) && random.random_bool(0.5) {
                self.apply_events(index);
            }
            while self.paused_index != Some(index)
                && random.random_bool(0.95)
                && let Some(message) = self.inbound[index].pop_front()
            {
                self.process_message(index, message, random);
            }
        }
    }

    fn process_message(&mut self, index: usize, message: Message, random: &mut SmallRng) {
        let is_leader = self.leader_index == Some(index);
        match message {
            Message::Ping { worker } => {
                self.outbound[index].push_back(Message::Pong { worker, run_id: RunId(1) })
            }
            Message::Unsubscribe { stream_id, .. } => {
                let was_subscribed = self.subscriptions[index].remove(&(stream_id.0 as usize - 1));
                if was_subscribed && self.has_replica_reads {
                    self.outbound[index].push_back(build_push(GROUP, stream_id.0, TailEvent::Unsubscribed));
                }
            }
            Message::Request { worker, request_id, request, .. } => {
                let reply = match *request {
                    Request::ReplicaRead(read) if !is_leader => {
                        let Some(reply) = self.execute_follower_read(index, &read, random) else { return };
                        reply
                    }
                    _ if !is_leader => self.build_outdated_hint(random),
                    _ if random.random_bool(0.02) => Reply::Refused(Unavailability::Overloaded),
                    Request::Write(command) => self.apply_write(command, random),
                    Request::Read(read) | Request::ReplicaRead(read) => {
                        self.execute_read(index, &read, random)
                    }
                    Request::Query(query) => unreachable!("the workload sent {query:?}"),
                };
                let is_delayed = matches!(reply, Reply::Read(_)) && random.random_bool(0.3);
                let message = Message::Reply { worker, request_id, reply: Box::new(reply) };
                if is_delayed {
                    self.delayed_replies.push((index, message));
                } else {
                    self.outbound[index].push_back(message);
                }
            }
            _ => {}
        }
    }

    fn build_outdated_hint(&self, random: &mut SmallRng) -> Reply {
        if random.random_bool(0.3) {
            build_hint(Some(NODES[random.random_range(0..3)]), self.term - 1)
        } else {
            build_hint(self.leader_index.map(|index| NODES[index]), self.term)
        }
    }

    fn apply_write(&mut self, command: StreamCommand, random: &mut SmallRng) -> Reply {
        let Operation::Append(append) = command.operation else { panic!("the model has only appends") };
        let key = match (command.session, append.producer) {
            (Some(session), None) => (true, session.sequence),
            (Some(_), Some(producer)) => (false, producer.sequence),
            identity => panic!("expected a session: {identity:?}"),
        };
        if !self.receipts.contains_key(&key) {
            let end_offset = self.append_bytes(command.name.as_str().parse().unwrap(), append.data);
            self.receipts.insert(key, end_offset);
        }
        let outcome = Outcome::Appended(build_acknowledgement(self.receipts[&key]));
        if random.random_bool(0.05) {
            Reply::Unknown
        } else {
            Reply::Applied { outcome, index: LogIndex(1), feedback: Default::default() }
        }
    }

    /// Returns `None` if the read is never answered.
    fn execute_follower_read(
        &mut self,
        index: usize,
        read: &ReadRequest,
        random: &mut SmallRng,
    ) -> Option<Reply> {
        assert!(self.has_replica_reads, "ReplicaRead precedes its cluster version");
        if self.has_no_leader() || self.lagging_index == Some(index) {
            return random.random_bool(0.7).then_some(Reply::UseLeader(UseLeaderCause::Replica));
        }
        Some(match random.random_range(0..40) {
            0..4 => Reply::UseLeader(UseLeaderCause::Request),
            4 => Reply::Refused(Unavailability::StorageUnavailable),
            5 => Reply::Read(Err(StreamError::OffsetBeyondTail(build_token(1, StreamOffset::ZERO)))),
            6 => self.build_outdated_hint(random),
            _ => {
                self.follower_read_count += 1;
                self.execute_read(index, read, random)
            }
        })
    }

    fn execute_read(&mut self, index: usize, read: &ReadRequest, random: &mut SmallRng) -> Reply {
        self.apply_events(index);
        let stream_index: usize = read.name.as_str().parse().unwrap();
        let bytes = &self.streams[stream_index];
        let offset = match read.start {
            ReadStart::Beginning => 0,
            ReadStart::Tail => bytes.len(),
            ReadStart::At(token) | ReadStart::Pinned(token) => token.offset.0 as usize,
        };
        let byte_count =
            (bytes.len() - offset).min(read.max_bytes as usize).min(random.random_range(1..20_000));
        if read.subscribes {
            self.subscriptions[index].insert(stream_index);
        }
        Reply::Read(Ok(ReadPage {
            info: build_info(stream_index as u64 + 1, StreamOffset(bytes.len() as u64)),
            offset: StreamOffset(offset as u64),
            data: Bytes::copy_from_slice(&bytes[offset..offset + byte_count]),
        }))
    }
}
