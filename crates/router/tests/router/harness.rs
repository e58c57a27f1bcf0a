//! A router with a manual clock, and tasks that are polled only when they have been woken.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use tailwater_router::{FeedLimits, RouterConfig, RouterHandle, TICK_INTERVAL, Tail, TailItem};
use tailwater_types::*;
use tailwater_types::{StreamOffset, Term};

pub const GROUP: GroupId = GroupId(0);
pub const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
/// Holds no replica.
pub const GATEWAY_NODE: NodeId = NodeId(9);

pub struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// A lost wake-up makes a task pending forever.
pub struct Task<T> {
    pub inner: T,
    flag: Arc<WakeFlag>,
}

impl<T> Task<T> {
    pub fn new(inner: T) -> Self {
        Self { inner, flag: Arc::new(WakeFlag(AtomicBool::new(true))) }
    }

    pub fn is_woken(&self) -> bool {
        self.flag.0.load(Ordering::Relaxed)
    }

    pub fn get_waker(&self) -> Waker {
        Waker::from(Arc::clone(&self.flag))
    }

    pub fn poll_with<U>(&mut self, poll: impl FnOnce(&mut T, &mut Context<'_>) -> Poll<U>) -> Option<U> {
        if !self.flag.0.swap(false, Ordering::Relaxed) {
            return None;
        }
        let waker = self.get_waker();
        let Poll::Ready(output) = poll(&mut self.inner, &mut Context::from_waker(&waker)) else {
            return None;
        };
        waker.wake();
        Some(output)
    }
}

impl<F: Future + Unpin> Task<F> {
    pub fn poll_output(&mut self) -> Option<F::Output> {
        self.poll_with(|future, context| std::pin::Pin::new(future).poll(context))
    }
}

impl Task<Tail> {
    pub fn poll_item(&mut self) -> Option<TailItem> {
        self.poll_with(Tail::poll_next)
    }
}

#[derive(Debug, Clone)]
pub struct SentRequest {
    pub node: NodeId,
    pub group: GroupId,
    pub request_id: u64,
    pub request: Request,
}

impl SentRequest {
    pub fn get_read(&self) -> &ReadRequest {
        let (Request::Read(read) | Request::ReplicaRead(read)) = &self.request else {
            panic!("expected a read: {self:?}")
        };
        read
    }

    pub fn get_session(&self) -> SessionTag {
        let Request::Write(command) = &self.request else { panic!("expected a write: {self:?}") };
        command.session.expect("write has a session tag")
    }
}

pub struct Harness {
    pub router: RouterHandle,
    pub now: Duration,
    /// The nodes that answer pings.
    pub responsive_nodes: Vec<NodeId>,
    pub run_id: RunId,
    pub ping_counts: [usize; 4],
    pub delay_reports: Vec<(NodeId, Vec<StreamName>)>,
    /// The request ID of each cancelled attempt.
    pub cancelled_ids: Vec<u64>,
    pub messages: Vec<(NodeId, Message)>,
}

impl Harness {
    pub fn new() -> Self {
        Self::with_config(1, 64 << 20, 1)
    }

    pub fn with_config(group_count: u32, memory_budget_bytes: usize, seed: u64) -> Self {
        Self::with_node(GATEWAY_NODE, group_count, memory_budget_bytes, seed)
    }

    pub fn with_node(node_id: NodeId, group_count: u32, memory_budget_bytes: usize, seed: u64) -> Self {
        let config =
            RouterConfig { node_id, worker: 0, partitioning: group_count.into(), seed, memory_budget_bytes };
        let router = RouterHandle::new(config);
        (0..group_count).for_each(|group| router.set_replicas(GroupId(group), &NODES));
        Self {
            router,
            now: Duration::ZERO,
            responsive_nodes: NODES.to_vec(),
            run_id: RunId(1),
            ping_counts: [0; 4],
            delay_reports: Vec::new(),
            cancelled_ids: Vec::new(),
            messages: Vec::new(),
        }
    }

    pub fn flush_router(&mut self) {
        let mut outbox = Vec::new();
        self.router.flush_output(&mut outbox);
        for (node, message) in outbox {
            if let Message::Ping { worker } = message {
                self.ping_counts[node.0 as usize] += 1;
                if self.responsive_nodes.contains(&node) {
                    self.deliver_message(node, Message::Pong { worker, run_id: self.run_id });
                }
            } else if let Message::DelayedRequests { names, .. } = message {
                self.delay_reports.push((node, names));
            } else if let Message::Cancel(attempt) = message {
                self.cancelled_ids.push(attempt.request_id);
            } else if message != Message::UnnamedWait(()) {
                self.messages.push((node, message));
            }
        }
    }

    pub fn advance_time(&mut self, milliseconds: u64) {
        let end_time = self.now + Duration::from_millis(milliseconds);
        while self.now < end_time {
            self.now += TICK_INTERVAL;
            self.router.update_unnamed_waits(self.now);
            self.router.handle_tick(self.now);
            self.flush_router();
        }
    }

    /// Returns everything but pings, cancellations and reports of delays.
    pub fn take_messages(&mut self) -> Vec<(NodeId, Message)> {
        self.flush_router();
        std::mem::take(&mut self.messages)
    }

    pub fn take_requests(&mut self) -> Vec<SentRequest> {
        let convert_message = |(node, message)| match message {
            Message::Request { group, request_id, request, .. } => {
                SentRequest { node, group, request_id, request: *request }
            }
            other => panic!("expected a request: {other:?}"),
        };
        self.take_messages().into_iter().map(convert_message).collect()
    }

    #[track_caller]
    pub fn take_request(&mut self) -> SentRequest {
        let mut requests = self.take_requests();
        assert_eq!(requests.len(), 1, "{requests:?}");
        requests.remove(0)
    }

    pub fn deliver_message(&self, from: NodeId, message: Message) {
        self.router.receive_message(from, message, self.now);
    }

    pub fn send_reply(&self, request: &SentRequest, reply: Reply) {
        self.deliver_message(
            request.node,
            Message::Reply { worker: 0, request_id: request.request_id, reply: Box::new(reply) },
        );
    }

    /// Answers the outstanding probes: `leader` succeeds and the other nodes know no leader.
    pub fn answer_probes(&mut self, leader: NodeId) {
        for probe in self.take_requests() {
            assert_eq!((probe.get_read().max_bytes, probe.get_read().subscribes), (0, false));
            let is_leader = probe.node == leader;
            let reply = if is_leader {
                Reply::Read(Err(StreamError::NotFound))
            } else {
                build_hint(None, Term::ZERO)
            };
            self.send_reply(&probe, reply);
        }
    }
}

pub fn set_cluster_version(router: &RouterHandle, cluster_version: ClusterVersion) {
    router.set_feed_limits(FeedLimits { cluster_version, ..Default::default() });
}

/// Gives each of [`NODES`] its own zone, and [`GATEWAY_NODE`] that of `zone_node`. The map's leader is the last node.
pub fn set_route_map(router: &RouterHandle, zone_node: NodeId, unready_node: Option<NodeId>) {
    let build_node = |node| {
        let zone = (if node == GATEWAY_NODE { zone_node } else { node }).to_string().into();
        let is_ready = Some(node) != unready_node;
        (node, NodeRoute { url: "".into(), zone, is_ready, is_draining: false, peers: [].into() })
    };
    router.set_route_map(Arc::new(RouteMap {
        nodes: NODES.into_iter().chain([GATEWAY_NODE]).map(build_node).collect(),
        leaders: vec![NODES[2]],
        replicas: [NODES[..].into()].into(),
        ..RouteMap::default()
    }));
}

pub fn build_page(info: StreamInfo, offset: StreamOffset, data: &'static str) -> Reply {
    Reply::Read(Ok(ReadPage { info, offset, data: data.into() }))
}

pub fn build_name(name: &str) -> StreamName {
    StreamName::parse(name).unwrap()
}

pub fn build_append(data: impl Into<Bytes>, producer_sequence: Option<u64>) -> Operation {
    Operation::Append(Append {
        media_type: Some(MediaType::PlainText),
        data: data.into(),
        producer: producer_sequence.map(|sequence| ProducerTuple {
            id: "producer".into(),
            epoch: 0,
            sequence,
        }),
        stream_sequence: None,
        close: None,
    })
}

pub fn build_hint(leader: Option<NodeId>, term: Term) -> Reply {
    Reply::NotLeader { leader, term, voters: NODES[..].into() }
}

pub fn build_token(stream_id: u64, offset: StreamOffset) -> OffsetToken {
    OffsetToken { stream_id: StreamId(stream_id), offset }
}

pub fn build_acknowledgement(end_offset: StreamOffset) -> Acknowledgement {
    Acknowledgement { end: build_token(1, end_offset), close_reason: None, producer: None }
}

pub fn build_info(stream_id: u64, tail_offset: StreamOffset) -> StreamInfo {
    StreamInfo {
        writer_timeout_seconds: None,
        lineage: tailwater_types::Lineage::EMPTY,
        stream_id: StreamId(stream_id),
        content_type: "text/plain".into(),
        start_offset: StreamOffset::ZERO,
        tail_offset,
        close_reason: None,
        expiry: Expiry::Retention,
    }
}

pub fn build_push(group: GroupId, stream_id: u64, event: TailEvent) -> Message {
    Message::Push { workers: WorkerSet(1), group, stream_id: StreamId(stream_id), event }
}
