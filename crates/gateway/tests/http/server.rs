//! A gateway whose router talks to one in-memory group.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::net::SocketAddr;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use tailwater_gateway::{AdminRequest, AdminResponse, Gateway, GatewayConfig};
use tailwater_router::{RouterConfig, RouterHandle, TICK_INTERVAL};
use tailwater_streams::{MachineConfig, QueryPlan, ReadPlan, RowMiss, RowSource, StateMachines, WriteResult};
use tailwater_types::*;
use tailwater_types::{LogIndex, Term};
use tokio::net::TcpListener;
use tokio::task::{LocalSet, spawn_local};
use tokio::time::Instant;

const NODE: NodeId = NodeId(1);
const GROUP: GroupId = GroupId(0);
/// Turns a hung test into a failure.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct TestServer {
    pub address: SocketAddr,
    pub gateway: Gateway,
    pub router: RouterHandle,
    /// While set, the leader refuses every request.
    pub refusal: Rc<Cell<Option<Unavailability>>>,
    pub read_limits: Rc<Cell<ReadLimits>>,
    hooks: Rc<RefCell<Hooks>>,
}

struct Hooks {
    filter_read: Box<dyn FnMut(ReadResult) -> ReadResult>,
    get_reply_delay: Box<dyn FnMut(&Request) -> Duration>,
    is_cold: fn(&Request) -> bool,
    has_leader: bool,
    ignores_requests: bool,
    /// The streams whose requests the router has reported as delayed.
    /// An empty list stands for all streams.
    delay_reports: Vec<Vec<StreamName>>,
}

impl TestServer {
    /// Passes the result of each later read through `filter`.
    pub fn set_read_filter(&self, filter: impl FnMut(ReadResult) -> ReadResult + 'static) {
        self.hooks.borrow_mut().filter_read = Box::new(filter);
    }

    /// Holds back the reply to each later request for the result of `get_delay`.
    pub fn set_reply_delay(&self, get_delay: impl FnMut(&Request) -> Duration + 'static) {
        self.hooks.borrow_mut().get_reply_delay = Box::new(get_delay);
    }

    /// Makes the later requests that match `is_cold` wait for a stalled object store, until they are cancelled.
    pub fn set_cold_filter(&self, is_cold: fn(&Request) -> bool) {
        self.hooks.borrow_mut().is_cold = is_cold;
    }

    pub fn is_reported_as_delayed(&self, name: &str) -> bool {
        self.hooks.borrow().delay_reports.iter().flatten().any(|delayed_name| delayed_name.as_str() == name)
    }

    pub fn clear_delay_reports(&self) {
        self.hooks.borrow_mut().delay_reports.clear();
    }

    pub fn has_report_of_unknown_streams(&self) -> bool {
        self.hooks.borrow().delay_reports.iter().any(Vec::is_empty)
    }

    /// Makes the leader answer no later request, as if it were paused.
    pub fn ignore_requests(&self) {
        self.hooks.borrow_mut().ignores_requests = true;
    }

    /// Leaves the group without a leader.
    pub fn depose_leader(&self) {
        self.hooks.borrow_mut().has_leader = false;
    }
}

/// Imitates a leader that is short of memory.
#[derive(Clone, Copy, Default)]
pub struct ReadLimits {
    pub max_page_bytes: Option<u32>,
    /// Further reads that arrive in the same turn are refused.
    pub max_concurrent_count: Option<usize>,
}

pub fn run_test(test: impl AsyncFnOnce(TestServer)) {
    run_test_with_config(GatewayConfig::default(), test);
}

pub fn run_test_with_config(mut config: GatewayConfig, test: impl AsyncFnOnce(TestServer)) {
    config.access.allows_any_host = true;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    LocalSet::new().block_on(&runtime, async {
        tokio::time::timeout(TEST_TIMEOUT, test(start_server(config).await)).await.expect("the test hangs");
    });
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

async fn start_server(config: GatewayConfig) -> TestServer {
    let router = RouterHandle::new(RouterConfig {
        node_id: NODE,
        worker: 0,
        partitioning: Partitioning { group_count: 1, delimiter: Some(":".parse().unwrap()) },
        seed: 1,
        memory_budget_bytes: 256 << 20,
    });
    router.set_replicas(GROUP, &[NODE]);
    let refusal = Rc::<Cell<_>>::default();
    let read_limits = Rc::<Cell<_>>::default();
    let hooks = Rc::new(RefCell::new(Hooks {
        filter_read: Box::new(|result| result),
        get_reply_delay: Box::new(|_| Duration::ZERO),
        is_cold: |_| false,
        has_leader: true,
        ignores_requests: false,
        delay_reports: Vec::new(),
    }));
    spawn_local(run_leader(router.clone(), refusal.clone(), read_limits.clone(), hooks.clone()));
    let echo_body = |request: AdminRequest| {
        (request.path == "/echo").then(|| AdminResponse {
            status: 200,
            content_type: "text/plain",
            body: request.body,
        })
    };
    let gateway = Gateway::new(
        router.clone(),
        config,
        Box::new(move |request| {
            Box::pin(async move {
                if request.query == "wait" { std::future::pending().await } else { echo_body(request) }
            })
        }),
    );
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server = TestServer {
        address: listener.local_addr().unwrap(),
        gateway: gateway.clone(),
        router,
        refusal,
        read_limits,
        hooks,
    };
    spawn_local(async move {
        while let Ok((socket, _)) = listener.accept().await {
            spawn_local(gateway.clone().serve_connection(socket));
        }
    });
    server
}

async fn run_leader(
    router: RouterHandle,
    refusal: Rc<Cell<Option<Unavailability>>>,
    read_limits: Rc<Cell<ReadLimits>>,
    hooks: Rc<RefCell<Hooks>>,
) {
    let mut machines = StateMachines::new(MachineConfig { cache_budget_bytes: 64 << 20 });
    machines.open_group(GROUP, None);
    let (output, delayed_output) = Default::default();
    let mut leader =
        Leader { machines, index: LogIndex::ZERO, refusal, read_limits, hooks, output, delayed_output };
    let (start, mut ticks) = (Instant::now(), tokio::time::interval(TICK_INTERVAL));
    poll_fn(|context| {
        router.set_waker(context.waker().clone());
        while ticks.poll_tick(context).is_ready() {
            router.update_unnamed_waits(start.elapsed());
            router.handle_tick(start.elapsed());
        }
        let mut messages = Vec::new();
        router.flush_output(&mut messages);
        if !messages.is_empty() {
            context.waker().wake_by_ref();
        }
        messages.into_iter().for_each(|(_, message)| leader.handle_message(message));
        let due_replies = leader.delayed_output.extract_if(.., |(time, _)| *time <= Instant::now());
        leader.output.extend(due_replies.map(|(_, message)| message));
        leader.output.drain(..).for_each(|message| router.receive_message(NODE, message, start.elapsed()));
        Poll::Pending
    })
    .await
}

struct Leader {
    machines: StateMachines,
    index: LogIndex,
    refusal: Rc<Cell<Option<Unavailability>>>,
    read_limits: Rc<Cell<ReadLimits>>,
    hooks: Rc<RefCell<Hooks>>,
    output: Vec<Message>,
    delayed_output: Vec<(Instant, Message)>,
}

/// The leader writes no checkpoint.
struct EmptyCheckpoint;

impl RowSource for EmptyCheckpoint {
    fn get(&self, _: &[u8]) -> std::io::Result<Option<Bytes>> {
        Ok(None)
    }

    fn scan(&self, _: std::ops::Range<&[u8]>, _: usize) -> std::io::Result<Vec<(Bytes, Bytes)>> {
        Ok(Vec::new())
    }
}

impl Leader {
    fn handle_message(&mut self, message: Message) {
        match message {
            Message::Request { .. } if self.hooks.borrow().ignores_requests => {}
            Message::Request { worker, request_id, request, .. }
                if (self.hooks.borrow().is_cold)(&request) =>
            {
                let reply = Box::new(Reply::ColdPage { page_bytes: 1 });
                self.output.push(Message::Reply { worker, request_id, reply });
            }
            Message::Cancel(AttemptId { worker, request_id, .. }) => {
                let reply = Box::new(Reply::Refused(Unavailability::ColdReadsOverloaded));
                self.output.push(Message::Reply { worker, request_id, reply });
            }
            Message::Request { worker, request_id, request, .. } => {
                let delay = (self.hooks.borrow_mut().get_reply_delay)(&request);
                let has_leader = self.hooks.borrow().has_leader;
                let reply = match (self.refusal.get(), *request) {
                    _ if !has_leader => {
                        Reply::NotLeader { leader: None, term: Term(1), voters: Default::default() }
                    }
                    (Some(refusal), _) => Reply::Refused(refusal),
                    (None, Request::Read(request) | Request::ReplicaRead(request)) => {
                        self.answer_read(request)
                    }
                    (None, Request::Query(query)) => self.answer_query(&query),
                    (None, Request::Write(command)) => self.apply_command(command),
                };
                let message = Message::Reply { worker, request_id, reply: Box::new(reply) };
                match delay {
                    Duration::ZERO => self.output.push(message),
                    _ => self.delayed_output.push((Instant::now() + delay, message)),
                }
            }
            Message::DelayedRequests { names, .. } => self.hooks.borrow_mut().delay_reports.push(names),
            Message::Ping { worker } => self.output.push(Message::Pong { worker, run_id: RunId(1) }),
            _ => {}
        }
    }

    fn answer_read(&mut self, mut request: ReadRequest) -> Reply {
        let ReadLimits { max_page_bytes, max_concurrent_count } = self.read_limits.get();
        if max_concurrent_count.is_some_and(|count| self.output.len() >= count) {
            return Reply::Refused(Unavailability::StorageUnavailable);
        }
        request.max_bytes = request.max_bytes.min(max_page_bytes.unwrap_or(u32::MAX));
        let result = self.read_page(&request);
        Reply::Read((self.hooks.borrow_mut().filter_read)(result))
    }

    fn answer_query(&mut self, query: &Query) -> Reply {
        let plan =
            self.retry_row_misses(|machines| machines.plan_query(GROUP, query, QuorumTime::default().into()));
        Reply::Answer(Box::new(match plan {
            QueryPlan::Ready(answer) => answer,
            QueryPlan::Stored(query) => query.execute(&EmptyCheckpoint, |_| true).unwrap(),
            plan => panic!("no stream is archived or expired: {plan:?}"),
        }))
    }

    fn read_page(&mut self, request: &ReadRequest) -> ReadResult {
        match self
            .retry_row_misses(|machines| machines.plan_read(GROUP, request, QuorumTime::default().into()))
        {
            ReadPlan::Ready(result) => result,
            plan => panic!("expected a read from memory, got {plan:?}"),
        }
    }

    fn apply_command(&mut self, command: StreamCommand) -> Reply {
        self.index += 1;
        let position = LogPosition { term: Term(1), index: self.index };
        let time = QuorumTime::default().into();
        let applied = self.retry_row_misses(|machines| machines.apply_write(GROUP, position, time, &command));
        if let Some((stream_id, event)) = applied.event {
            self.output.push(Message::Push { workers: WorkerSet(1), group: GROUP, stream_id, event });
        }
        match applied.result {
            WriteResult::NeedsArchive => panic!("no stream is archived"),
            WriteResult::Outcome(outcome) => {
                Reply::Applied { outcome, index: self.index, feedback: Default::default() }
            }
            WriteResult::NeedsReceipt(query) => {
                let outcome = query.build_refusal(None).expect("only a fenced tuple can lack a receipt");
                Reply::Applied { outcome, index: self.index, feedback: Default::default() }
            }
        }
    }

    fn retry_row_misses<T>(&mut self, operation: impl Fn(&mut StateMachines) -> Result<T, RowMiss>) -> T {
        loop {
            if let Ok(result) = operation(&mut self.machines) {
                return result;
            }
            for load in self.machines.take_row_loads() {
                self.machines.complete_row_load(load, None);
            }
        }
    }
}
