//! Requests of every kind flood archived streams while the store stalls, links are reset and the leader changes.

use std::fmt::Debug;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use tailwater_faulty_store::StoreState;
use tailwater_router::{ClientClass, RouterHandle};
use tailwater_types::{
    Bytes, ClientId, Expiry, IncarnationCondition, ReadRequest, ReadStart, RequestClass, RequestContext,
    StreamId, StreamName,
};
use tokio::time::{Instant, sleep, timeout};

use super::start_archived_cluster;
use crate::client::{Client, build_append, build_create};
use crate::faults::set_store_faults;
use crate::model::Stream;
use crate::random::{draw_chance, draw_duration, draw_option};
use crate::run_state::{count_path, verify};
use crate::workloads::{TailReader, append_record};

const CHECK: &str = "hot streams in a store stall";
const STREAM_COUNT: usize = 200;
/// Together they exceed the budgets of a router and of a shard.
const FLOOD_CLIENT_COUNT: u64 = 600;
const STALL_DURATION: Duration = Duration::from_secs(24);
/// This covers an election, and is far below the timeout of a lookup.
const MAX_HOT_DELAY: Duration = Duration::from_millis(2500);

#[derive(Debug, Clone, Copy)]
enum FloodRequest {
    Read,
    Tail,
    Append(usize),
    Inspection,
    Listing,
}

/// Returns whether the request was answered. No append has an effect, so the model need not know it.
async fn send_flood_request(
    router: &RouterHandle,
    name: StreamName,
    request: FloodRequest,
    client_id: u64,
) -> bool {
    let (start, context) =
        (ReadStart::Beginning, RequestContext::new(ClientId(client_id), RequestClass::InitialRead));
    match request {
        FloodRequest::Read => {
            let read = ReadRequest { name, start, max_bytes: u32::MAX, renews_ttl: true, subscribes: false };
            router.submit_client_read(read, context, || ()).await.is_ok()
        }
        FloodRequest::Tail => router.open_client_tail(name, start, context).await.is_ok(),
        FloodRequest::Append(byte_count) => {
            let append = build_append(vec![0; byte_count].into(), None, None);
            let condition = Some(IncarnationCondition::Equals(StreamId(u32::MAX.into())));
            router.submit_conditional_write(name, append, condition, ClientClass::Busy).await.0.is_ok()
        }
        FloodRequest::Inspection => router.inspect_stream(&name).await.is_ok(),
        FloodRequest::Listing => router.list_streams("".into(), None, 100, false).await.is_ok(),
    }
}

async fn verify_prompt<T: Debug, E: Debug>(action: &str, request: impl Future<Output = Result<T, E>>) {
    let result = timeout(MAX_HOT_DELAY, request).await;
    verify!(CHECK, matches!(result, Ok(Ok(_))), "{action} gave {result:?} within {MAX_HOT_DELAY:?}");
}

/// Uses `stream` and new names in every way, until `end_time`.
async fn probe_hot_streams(client: Client, stream: Rc<Stream>, end_time: Instant) {
    let (_, router) = client.draw_router().expect("the client has a process");
    let mut tail =
        TailReader::open(&router, &stream, ReadStart::Tail).await.expect("the flood has not begun");
    while Instant::now() < end_time {
        verify_prompt("an append", append_record(&client, &stream)).await;
        verify_prompt("a delivery", async { tail.catch_up().await.then_some(()).ok_or("its end") }).await;
        verify_prompt("a read", client.submit_read(&stream, ReadStart::Beginning, 100)).await;
        verify_prompt("a new tail", router.open_tail(stream.name.clone(), ReadStart::Tail)).await;
        let new_stream = client.cluster.add_stream(Expiry::Retention, false);
        let creation = build_create(Expiry::Retention, Bytes::new());
        verify_prompt("a creation", client.submit_write(&new_stream, creation)).await;
        sleep(draw_duration(20, 200)).await;
    }
}

/// No request for a hot stream or a new name is refused, or waits for longer than an election.
pub(in crate::scenarios) async fn run_stall_flood() {
    let (client, streams) = start_archived_cluster(&[Expiry::Retention; STREAM_COUNT], |node| {
        node.lifecycle.archive_cache_bytes = Some(0);
    })
    .await;
    let (cluster, leader) = (client.cluster.clone(), client.cluster.draw_leader());
    let process = cluster.list_serving_processes().into_iter().find(|process| process.node_id != leader.id);
    let process = process.expect("the cluster has three nodes");
    let (client, router) =
        (Client { process: Some(process.clone()), ..client }, &process.routers.get().expect("it serves")[0]);
    let stall = set_store_faults(&cluster, StoreState { is_paused: true, ..StoreState::default() }, None);
    let hot_stream = cluster.add_stream(Expiry::Retention, false);
    let creation = build_create(Expiry::Retention, Bytes::new());
    verify_prompt("the first creation", client.submit_write(&hot_stream, creation)).await;

    let end_time = Instant::now() + STALL_DURATION;
    let all_requests = [
        FloodRequest::Read,
        FloodRequest::Tail,
        FloodRequest::Append(30_000),
        FloodRequest::Inspection,
        FloodRequest::Listing,
    ];
    let requests = if draw_chance(0.3) { &all_requests[..] } else { &[draw_option(&all_requests)] };
    let (name_count, has_large_append) = (draw_option(&[1, STREAM_COUNT]), draw_chance(0.5));
    let flood = (0..FLOOD_CLIENT_COUNT).map(|client_id| {
        let is_large = has_large_append && client_id == 0;
        let request = if is_large { FloodRequest::Append(6 << 20) } else { draw_option(requests) };
        let (router, name) = (router.clone(), draw_option(&streams[..name_count]).0.name.clone());
        process.run(async move {
            sleep(draw_duration(if is_large { 100 } else { 200 }, if is_large { 150 } else { 2000 })).await;
            while let Ok(is_answered) = tokio::time::timeout_at(
                end_time,
                send_flood_request(&router, name.clone(), request, client_id),
            )
            .await
            {
                verify!(CHECK, !is_answered, "{request:?} of {name} was answered without the store");
                count_path("archived stream refused");
                sleep(draw_duration(500, 1500)).await;
            }
        })
    });
    let inject_faults = async {
        for _ in 0..3 {
            sleep(draw_duration(3000, 4000)).await;
            cluster.network.reset_links(|_| true);
        }
        sleep(draw_duration(3000, 4000)).await;
        if let Some(process) = leader.get_serving_process().filter(|_| draw_chance(0.5)) {
            let node = process.get_node().clone();
            process.run(async move { node.hand_over_leadership().await }).await;
        }
        leader.kill_process();
        leader.hold_down()
    };
    let probe = process.run(probe_hot_streams(client, hot_stream, end_time));
    let (_, _, outage) = futures::join!(join_all(flood), probe, inject_faults);
    drop((outage, stall));
    cluster.verify_recovery().await;
}
