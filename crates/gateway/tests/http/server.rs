//! A gateway whose router talks to one in-memory group.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::net::SocketAddr;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use tailwater_gateway::{AdminRequest, AdminResponse, Gateway, GatewayConfig};
use tailwater_router::{RouterConfig, RouterHandle, TICK_INTERVAL};
use tailwater_streams::{MachineConfig, ReadPlan, RowMiss, StateMachines, WriteResult};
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
    read_filter: ReadFilter,
}

type ReadFilter = Rc<RefCell<Box<dyn FnMut(ReadResult) -> ReadResult>>>;

impl TestServer {
    /// Passes the result of each later read through `filter`.
    pub fn set_read_filter(&self, filter: impl FnMut(ReadResult) -> ReadResult + 'static) {
        *self.read_filter.borrow_mut() = Box::new(filter);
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
        group_count: 1,
        seed: 1,
        memory_budget_bytes: 256 << 20,
    });
    router.set_replicas(GROUP, &[NODE]);
    let refusal = Rc::<Cell<_>>::default();
    let read_limits = Rc::<Cell<_>>::default();
    let read_filter: ReadFilter = Rc::new(RefCell::new(Box::new(|result| result)));
    spawn_local(run_leader(router.clone(), refusal.clone(), read_limits.clone(), read_filter.clone()));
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
        Box::new(move |request| Box::pin(async move { echo_body(request) })),
    );
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server = TestServer {
        address: listener.local_addr().unwrap(),
        gateway: gateway.clone(),
        router,
        refusal,
        read_limits,
        read_filter,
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
    read_filter: ReadFilter,
) {
    let mut machines = StateMachines::new(MachineConfig { cache_budget_bytes: 64 << 20 });
    machines.open_group(GROUP, None);
    let mut leader =
        Leader { machines, index: LogIndex::ZERO, refusal, read_limits, read_filter, output: Vec::new() };
    let (start, mut ticks) = (Instant::now(), tokio::time::interval(TICK_INTERVAL));
    poll_fn(|context| {
        router.set_waker(context.waker().clone());
        while ticks.poll_tick(context).is_ready() {
            router.handle_tick(start.elapsed());
        }
        let mut messages = Vec::new();
        router.flush_output(&mut messages);
        if !messages.is_empty() {
            context.waker().wake_by_ref();
        }
        messages.into_iter().for_each(|(_, message)| leader.handle_message(message));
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
    read_filter: ReadFilter,
    output: Vec<Message>,
}

impl Leader {
    fn handle_message(&mut self, message: Message) {
        match message {
            Message::Request { worker, request_id, request, .. } => {
                let reply = match (self.refusal.get(), *request) {
                    (Some(refusal), _) => Reply::Refused(refusal),
                    (None, Request::Read(request)) => self.answer_read(request),
                    (None, Request::Query(query)) => unreachable!("the tests sent {query:?}"),
                    (None, Request::Write(command)) => self.apply_command(command),
                };
                self.output.push(Message::Reply { worker, request_id, reply: Box::new(reply) });
            }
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
        Reply::Read(self.read_filter.borrow_mut()(result))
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
            WriteResult::Outcome(outcome) => {
                Reply::Applied { outcome, index: self.index, feedback: Default::default() }
            }
            result => panic!("expected an outcome, got {result:?}"),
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
