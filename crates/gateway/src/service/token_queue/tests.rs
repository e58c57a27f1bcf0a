use std::cell::RefCell;

use futures::future::join_all;
use tailwater_access::{Action, KeySet, Scope, Selector, SharedKeys, TokenIssuer};
use tailwater_router::{FeedLimits, RouterConfig, RouterHandle, TICK_INTERVAL};
use tailwater_types::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{sleep, timeout};

use super::*;
use crate::Credentials;
use crate::guard::Authentication;
use crate::transport::connection::{Connection, SharedBuffers, TurnOptions};

const NODE: NodeId = NodeId(1);
const GROUP: GroupId = GroupId(0);
const SECOND: Duration = Duration::from_secs(1);

type VerificationResult = RemoteHandle<(Result<Rc<Grant>, Problem>, Duration)>;

fn create_dispatcher(config: GatewayConfig) -> Rc<RequestDispatcher> {
    let router = RouterHandle::new(RouterConfig {
        node_id: NODE,
        worker: 0,
        partitioning: 1.into(),
        seed: 1,
        memory_budget_bytes: 64 << 20,
    });
    router.set_replicas(GROUP, &[NODE]);
    let admin = Box::new(|_| std::future::pending().boxed_local());
    Rc::new(RequestDispatcher { service: StreamService::new(router, config), admin })
}

fn create_issuer() -> TokenIssuer {
    TokenIssuer::parse(&TokenIssuer::generate_key()).unwrap()
}

fn create_dispatcher_with_issuer() -> (Rc<RequestDispatcher>, TokenIssuer) {
    let (issuer, mut config) = (create_issuer(), GatewayConfig::default());
    let keys = serde_json::json!({ "keys": [issuer.build_public_key()] }).to_string();
    config.access.keys = Some(SharedKeys::new(KeySet::parse(keys.as_bytes()).unwrap()));
    (create_dispatcher(config), issuer)
}

fn sign_token(issuer: &TokenIssuer, name: &str) -> String {
    let scope = Scope { selector: Selector::Stream(name.into()), actions: vec![Action::Read] };
    issuer.sign_token("user", &scope, u32::MAX.into())
}

/// A gateway with the streams `active`, which has a byte, and `idle`, which has none.
struct TestGateway {
    dispatcher: Rc<RequestDispatcher>,
    issuer: TokenIssuer,
    /// The names in the reads that the leader has received.
    read_names: Rc<RefCell<Vec<StreamName>>>,
}

impl TestGateway {
    /// Returns after the verification of one valid token.
    async fn start() -> Self {
        let (dispatcher, issuer) = create_dispatcher_with_issuer();
        let gateway = Self { dispatcher, issuer, read_names: Rc::default() };
        spawn_local(run_leader(gateway.dispatcher.service.router.clone(), gateway.read_names.clone()));
        spawn_local(gateway.dispatcher.service.worker.scheduler.clone().run_slices());
        gateway.queue_tail(&sign_token(&gateway.issuer, "idle"), "idle").await.0.unwrap();
        gateway
    }

    /// Stands for a backlog of other tails, until the result is dropped.
    async fn block_ordinary_queue(&self) -> impl Sized {
        self.dispatcher.service.token_queues.tails.turn.acquire_permit(ClientId(0)).await
    }

    fn create_client(&self) -> Client {
        Client::new(self.dispatcher.service.worker.clone())
    }

    fn queue_tail(&self, token: &str, name: &str) -> VerificationResult {
        self.queue_client_tail(&self.create_client(), token, name)
    }

    fn queue_client_tail(&self, client: &Client, token: &str, name: &str) -> VerificationResult {
        self.queue_tail_at(client, token, name, ReadStart::Beginning)
    }

    fn queue_tail_at(
        &self,
        client: &Client,
        token: &str,
        name: &str,
        start: ReadStart,
    ) -> VerificationResult {
        let position = TailPosition { name: StreamName::parse(name).unwrap(), start };
        let mut verification =
            self.dispatcher.queue_token(token.as_bytes(), client, TokenUse::Tail, 0).unwrap();
        verification.watch_tails(vec![position]);
        verification.result
    }

    fn is_cached(&self, token: &str) -> bool {
        let query = format!("token={token}");
        let credentials = Credentials::collect(None, &query, std::iter::empty());
        matches!(
            self.dispatcher.service.guard.authenticate_request(&credentials),
            Authentication::Complete(_)
        )
    }
}

async fn run_leader(router: RouterHandle, read_names: Rc<RefCell<Vec<StreamName>>>) {
    loop {
        let mut messages = Vec::new();
        router.flush_output(&mut messages);
        for (_, message) in messages {
            let Message::Request { request_id, request, .. } = message else { continue };
            let Request::Read(ReadRequest { name, .. }) = *request else { panic!("expected a read") };
            let length = u64::from(name.as_str() == "active");
            let info = StreamInfo {
                stream_id: StreamId(1 + length),
                content_type: "text/plain".into(),
                start_offset: StreamOffset::ZERO,
                tail_offset: StreamOffset(length),
                close_reason: None,
                expiry: Expiry::Retention,
                writer_timeout_seconds: None,
                lineage: Lineage::EMPTY,
            };
            let page = ReadPage { offset: info.tail_offset, info, data: Bytes::new() };
            let reply = Message::Reply { worker: 0, request_id, reply: Box::new(Reply::Read(Ok(page))) };
            router.receive_message(NODE, reply, Duration::ZERO);
            read_names.borrow_mut().push(name);
        }
        sleep(TICK_INTERVAL).await;
    }
}

fn open_connection(dispatcher: &Rc<RequestDispatcher>) -> tokio::io::DuplexStream {
    let (client_socket, socket) = tokio::io::duplex(1 << 16);
    let mut connection = Connection::new(socket, dispatcher.clone(), false);
    let worker = dispatcher.service.worker.clone();
    let mut buffers = SharedBuffers::new(&worker);
    spawn_local(std::future::poll_fn(move |context| {
        let options = TurnOptions { idle_tick_limit: None, is_draining: false };
        connection.run_turn(context, &mut buffers, &worker, options)
    }));
    client_socket
}

async fn run_test(test: impl AsyncFnOnce(&TestGateway)) {
    LocalSet::new().run_until(async { test(&TestGateway::start().await).await }).await;
}

#[tokio::test(start_paused = true)]
async fn verify_a_waiting_token_once_its_stream_has_bytes() {
    run_test(async |gateway| {
        let _turn = gateway.block_ordinary_queue().await;
        let [mut idle_tail, active_tail] =
            ["idle", "active"].map(|name| gateway.queue_tail(&sign_token(&gateway.issuer, name), name));
        let (grant, wait_time) = active_tail.await;
        assert!(grant.is_ok() && wait_time < SECOND / 10, "{grant:?} after {wait_time:?}");

        assert!(timeout(10 * SECOND, &mut idle_tail).await.is_err());
        let event = TailEvent::Appended { offset: StreamOffset::ZERO, data: "a".into(), close_reason: None };
        let push = Message::Push { workers: WorkerSet(1), group: GROUP, stream_id: StreamId(1), event };
        gateway.dispatcher.service.router.receive_message(NODE, push, Duration::ZERO);
        timeout(SECOND / 10, idle_tail).await.unwrap().0.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn watch_for_a_new_reader_before_the_resuming_tails_of_its_connection() {
    const IDLE_TAIL_COUNT: usize = 3000;
    run_test(async |gateway| {
        let (_turn, proxy) = (gateway.block_ordinary_queue().await, gateway.create_client());
        let (token, start) =
            (sign_token(&gateway.issuer, "idle"), ReadStart::At(OffsetToken::parse("0").unwrap()));
        let _idle_tails =
            [(); IDLE_TAIL_COUNT].map(|()| gateway.queue_tail_at(&proxy, &token, "idle", start));
        gateway.queue_client_tail(&proxy, &sign_token(&gateway.issuer, "active"), "active").await.0.unwrap();
        let read_index =
            gateway.read_names.borrow().iter().position(|name| name.as_str() == "active").unwrap();
        assert!(read_index < IDLE_TAIL_COUNT / 3, "{read_index} watches came first");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn treat_an_unauthorized_token_alike_on_active_and_idle_streams() {
    for (is_forged, backlog_time) in [(true, 5 * SECOND), (false, 5 * SECOND), (true, 25 * SECOND)] {
        run_test(async |gateway| {
            let turn = gateway.block_ordinary_queue().await;
            let names = ["idle", "active"];
            let tokens = names.map(|name| match is_forged {
                true => sign_token(&create_issuer(), name),
                false => sign_token(&gateway.issuer, "other"),
            });
            let [idle_tail, active_tail] =
                [0, 1].map(|index| gateway.queue_tail(&tokens[index], names[index]));
            sleep(backlog_time).await;
            assert_eq!(gateway.read_names.borrow().len(), 2);
            assert!(!tokens.iter().any(|token| gateway.is_cached(token)));
            drop(turn);
            let [idle_result, active_result] = [idle_tail.await, active_tail.await]
                .map(|(grant, wait_time)| (grant.err().map(|problem| problem.into_parts().1), wait_time));
            assert_eq!(idle_result, active_result);
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn charge_a_forged_token_alike_on_active_and_idle_streams() {
    run_test(async |gateway| {
        let _turn = gateway.block_ordinary_queue().await;
        let (token, budgets) =
            (sign_token(&create_issuer(), "a"), &gateway.dispatcher.service.metrics.budgets);
        let measure_charge = async |name: &str| {
            let _tail = gateway.queue_tail(&token, name);
            sleep(SECOND).await;
            budgets.get_request_bytes() - name.len()
        };
        assert_eq!(measure_charge("active").await, measure_charge("idle").await);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn suspend_the_priority_of_a_stream_after_a_denial() {
    run_test(async |gateway| {
        let _turn = gateway.block_ordinary_queue().await;
        let _forged_tail = gateway.queue_tail(&sign_token(&create_issuer(), "active"), "active");
        for is_early in [false, true] {
            sleep(5 * SECOND).await;
            let tail = gateway.queue_tail(&sign_token(&gateway.issuer, "active"), "active");
            assert_eq!(timeout(SECOND, tail).await.is_ok(), is_early);
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn read_no_stream_during_a_flood_of_forged_tokens() {
    run_test(async |gateway| {
        let forged_token = sign_token(&create_issuer(), "active");
        gateway.queue_tail(&forged_token, "active").await.0.unwrap_err();
        let _turn = gateway.block_ordinary_queue().await;
        gateway.queue_tail(&forged_token, "active").await.0.unwrap_err();
        assert!(gateway.read_names.borrow().is_empty());
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn keep_the_priority_of_a_connection_beside_a_flood_of_forged_tokens() {
    run_test(async |gateway| {
        let (proxy, forged_token) = (gateway.create_client(), sign_token(&create_issuer(), "active"));
        let queue_valid_tail =
            || gateway.queue_client_tail(&proxy, &sign_token(&gateway.issuer, "active"), "active");
        queue_valid_tail().await.0.unwrap();
        join_all((0..5).map(|_| gateway.queue_tail(&forged_token, "active"))).await;
        let _turn = gateway.block_ordinary_queue().await;
        queue_valid_tail().await.0.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn watch_each_stream_of_a_multi_tail_request_whose_body_arrives_late() {
    run_test(async |gateway| {
        let _turn = gateway.block_ordinary_queue().await;
        let mut client_socket = open_connection(&gateway.dispatcher);
        let body =
            ["idle", "active"].map(|name| format!(r#"{{"stream":"{name}","offset":"-1"}}"#)).join("\n");
        let (token, length) = (sign_token(&gateway.issuer, "active"), body.len());
        let head = format!(
            "POST /v1/read?live=sse&token={token} HTTP/1.1\r\nhost: a\r\ncontent-length: {length}\r\n\r\n"
        );
        for part in [head, body] {
            sleep(SECOND).await;
            client_socket.write_all(part.as_bytes()).await.unwrap();
        }
        let mut status_line = [0; 12];
        timeout(SECOND, client_socket.read_exact(&mut status_line)).await.unwrap().unwrap();
        assert_eq!(&status_line, b"HTTP/1.1 200");
    })
    .await;
}

const RENEWING_REQUESTS: [(&str, &str, TokenUse, Option<&str>); 5] = [
    ("GET", "/v1/stream/idle?offset=-1&live=sse", TokenUse::Tail, Some("idle")),
    ("GET", "/v1/stream/idle?offset=-1", TokenUse::Read, Some("idle")),
    ("POST", "/v1/stream/idle?", TokenUse::Write, Some("idle")),
    ("POST", "/v1/batch?", TokenUse::Write, None),
    ("POST", "/v1/read?live=sse", TokenUse::Tail, None),
];

/// Sends a request with a valid new token, which the blocked queue for `token_use` refuses. Returns the time of the
/// refusal, and for each tick its time, the start of the oldest unnamed wait and the router's messages.
async fn run_refused_request(
    (method, target, token_use): (&str, &str, TokenUse),
    is_flooded: bool,
) -> (Duration, Vec<(Duration, Option<Duration>, Vec<Message>)>) {
    let (dispatcher, issuer) = create_dispatcher_with_issuer();
    let StreamService { router, worker, token_queues, .. } = &dispatcher.service;
    router.set_feed_limits(FeedLimits {
        cluster_version: VersionRange::SUPPORTED.newest,
        ..Default::default()
    });
    spawn_local(worker.scheduler.clone().run_slices());
    if is_flooded {
        let (token, client) = (sign_token(&create_issuer(), "idle"), Client::new(worker.clone()));
        dispatcher.queue_token(token.as_bytes(), &client, token_use, 0).unwrap().result.await.0.unwrap_err();
    }
    let _turn = token_queues.get_queue(token_use).turn.acquire_permit(ClientId(0)).await;
    let mut socket = open_connection(&dispatcher);
    let token = sign_token(&issuer, "idle");
    let head = format!(
        "{method} {target}&token={token} HTTP/1.1\r\nhost: a\r\ncontent-type: text/plain\r\ncontent-length: 0\r\n\r\n"
    );
    socket.write_all(head.as_bytes()).await.unwrap();
    let (start_time, mut ticks) = (Instant::now(), Vec::new());
    let response = spawn_local(async move {
        let mut status_line = [0; 12];
        socket.read_exact(&mut status_line).await.unwrap();
        assert_eq!(&status_line, b"HTTP/1.1 503");
        start_time.elapsed()
    });
    while let now = start_time.elapsed()
        && now < 120 * SECOND
    {
        let (wait_start, mut messages) = (router.update_unnamed_waits(now), Vec::new());
        router.handle_tick(now);
        router.flush_output(&mut messages);
        ticks.push((now, wait_start, messages.into_iter().map(|(_, message)| message).collect()));
        sleep(TICK_INTERVAL).await;
    }
    (response.await.unwrap(), ticks)
}

#[tokio::test(start_paused = true)]
async fn hold_timers_while_a_token_waits_and_report_its_refusal_unless_most_are_forged() {
    for (method, target, token_use, name) in RENEWING_REQUESTS {
        for is_flooded in [false, true] {
            let request = run_refused_request((method, target, token_use), is_flooded);
            let (refusal_time, ticks) = LocalSet::new().run_until(request).await;
            let (mut reports, mut announcement_count) = (Vec::new(), 0);
            for (time, wait_start, messages) in ticks {
                if (SECOND / 3..refusal_time + SECOND).contains(&time) {
                    assert_eq!(wait_start, Some(Duration::ZERO), "{method} {target} after {time:?}");
                } else if time > refusal_time + 5 * SECOND {
                    assert_eq!(wait_start, None, "{method} {target} after {time:?}");
                }
                for message in messages {
                    match message {
                        Message::DelayedRequests { names, .. } => reports.push(names),
                        Message::UnnamedWait(()) => announcement_count += 1,
                        _ => {}
                    }
                }
            }
            assert!(announcement_count > 0, "{method} {target}");
            reports.dedup();
            let names = Vec::from_iter(name.map(|name| StreamName::parse(name).unwrap()));
            assert_eq!(reports, Vec::from_iter((!is_flooded).then_some(names)), "{method} {target}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn bound_the_requests_of_idle_readers_whatever_their_timeout() {
    const READER_COUNT: u32 = 6000;
    for client_timeout in [2 * SECOND, 5 * SECOND, 60 * SECOND] {
        run_test(async |gateway| {
            let _turn = gateway.block_ordinary_queue().await;
            let (start_time, late_request_count) = (Instant::now(), Cell::new(0));
            let run_reader = async |index| {
                sleep(SECOND * index / READER_COUNT).await;
                while let seconds @ ..100 = start_time.elapsed().as_secs() {
                    late_request_count.update(|count| count + u32::from(seconds >= 20));
                    if let Ok((result, _)) =
                        timeout(client_timeout, gateway.queue_tail("token", "idle")).await
                    {
                        sleep(SECOND * result.unwrap_err().into_parts().0.retry_delay_seconds.into()).await;
                    }
                }
            };
            join_all((0..READER_COUNT).map(run_reader)).await;
            let rate = late_request_count.get() / 80;
            assert!(rate < 500, "{rate} requests/s with a timeout of {client_timeout:?}");
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn refuse_before_clients_time_out_and_bound_their_retries() {
    let dispatcher = create_dispatcher(GatewayConfig::default());
    let client = Client::new(dispatcher.service.worker.clone());
    let _turn = dispatcher.service.token_queues.reads.turn.acquire_permit(ClientId(0)).await;
    let (start_time, late_refusal_count) = (Instant::now(), Cell::new(0));
    let run_reader = async |_| {
        while start_time.elapsed().as_secs() < 30 {
            let (result, wait_time) =
                dispatcher.queue_token(b"token", &client, TokenUse::Read, 0).unwrap().result.await;
            assert!(wait_time < Duration::from_secs(2), "{wait_time:?}");
            let is_late = (20..30).contains(&start_time.elapsed().as_secs());
            late_refusal_count.update(|count| count + u32::from(is_late));
            let seconds = result.expect_err("the turn is taken").into_parts().0.retry_delay_seconds;
            tokio::time::sleep(Duration::from_secs(seconds.into())).await;
        }
    };
    LocalSet::new().run_until(join_all((0..3000).map(run_reader))).await;
    assert!(late_refusal_count.get() < 15 * MIN_RETRY_RATE, "{late_refusal_count:?} refusals in 10 s");
}
