//! Partitions, pauses and hung disks, as clients see them. All durations are simulated.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join_all, poll_fn};
use tailwater_node::MessageDispatcher;
use tailwater_router::{RouteError, RouterHandle, TailItem};
use tailwater_types::StreamOffset;
use tailwater_types::*;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{Faults, run_test};
use crate::{build_name, create_streams};

const STREAM_COUNT: usize = 24;
const FAULT_DURATION: Duration = Duration::from_secs(15);
const MAX_WRITE_PAUSE: Duration = Duration::from_secs(2);

pub fn build_append(data: impl Into<Bytes>) -> Operation {
    let (media_type, producer, stream_sequence, close) = (None, None, None, None);
    Operation::Append(Append { data: data.into(), media_type, producer, stream_sequence, close })
}

/// Appends until `is_done`, then closes the stream. Returns its content and the longest append.
async fn write_stream(router: &RouterHandle, name: StreamName, is_done: &Cell<bool>) -> (Vec<u8>, Duration) {
    let (mut content, mut max_duration) = (name.to_string().into_bytes(), Duration::ZERO);
    while !is_done.get() {
        let (data, start_time) = (format!("[{}]", content.len()), Instant::now());
        content.extend(data.as_bytes());
        let result = router.submit_write(name.clone(), build_append(data)).await;
        assert!(
            matches!(&result, Ok(Outcome::Appended(ack)) if ack.end.offset == StreamOffset(content.len() as u64)),
            "{result:?}"
        );
        max_duration = max_duration.max(start_time.elapsed());
        sleep(Duration::from_millis(50)).await;
    }
    let Operation::Append(append) = build_append("") else { unreachable!() };
    router
        .submit_write(name, Operation::Append(Append { close: Some(CloseReason::Completed), ..append }))
        .await
        .unwrap();
    (content, max_duration)
}

async fn tail_stream(router: &RouterHandle, name: StreamName) -> Vec<u8> {
    let mut tail = router.open_tail(name, ReadStart::Beginning).await.unwrap().unwrap();
    let mut content = Vec::new();
    loop {
        let TailItem::Chunk(chunk) = poll_fn(|context| tail.poll_next(context)).await else {
            panic!("the tail ended")
        };
        assert_eq!(chunk.offset, StreamOffset(content.len() as u64));
        content.extend(&chunk.data);
        if chunk.close_reason.is_some() {
            return content;
        }
    }
}

/// Writes and tails through the nodes at `gateway_indexes` before, during and after a fault.
fn check_failover(gateway_indexes: &[usize], add_fault: impl FnOnce(&mut Faults)) {
    check_failover_with_shard_count(None, gateway_indexes, add_fault);
}

fn check_failover_with_shard_count(
    shard_count: Option<usize>,
    gateway_indexes: &[usize],
    add_fault: impl FnOnce(&mut Faults),
) {
    run_test(async |mut launcher| {
        launcher.shard_count = shard_count;
        let (_machines, mut processes) = launcher.create_cluster().await;
        if gateway_indexes.contains(&3) {
            processes.push(launcher.start_node(4, &Default::default()).unwrap());
        }
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        let routers = join_all(gateway_indexes.iter().map(|index| processes[*index].wait_for_router())).await;
        let is_done = Cell::new(false);
        let check_stream = async |index: usize| {
            let writer = write_stream(&routers[index % routers.len()], build_name(index), &is_done);
            let reader = tail_stream(&routers[index / 2 % routers.len()], build_name(index));
            let ((content, max_duration), tailed_content) = futures::join!(writer, reader);
            assert_eq!(tailed_content, content);
            max_duration
        };
        let run_fault = async {
            sleep(Duration::from_secs(5)).await;
            launcher.add_faults(add_fault);
            sleep(FAULT_DURATION).await;
            launcher.clear_faults();
            sleep(Duration::from_secs(8)).await;
            is_done.set(true);
        };
        let (durations, ()) = futures::join!(join_all((0..STREAM_COUNT).map(check_stream)), run_fault);
        let max_duration = durations.into_iter().max().unwrap();
        println!("longest write pause: {max_duration:?}");
        assert!(max_duration <= MAX_WRITE_PAUSE, "a write took {max_duration:?}");
    });
}

#[test]
fn serve_all_gateways_while_two_nodes_cannot_reach_each_other() {
    check_failover(&[0, 1, 2], |faults| faults.cut_links.extend([(1, 2), (2, 1)]));
}

#[test]
fn relay_the_requests_of_workers_without_groups() {
    check_failover_with_shard_count(Some(1), &[0, 1, 2], |faults| faults.cut_links.extend([(1, 2), (2, 1)]));
}

#[test]
fn serve_all_gateways_while_one_direction_is_cut() {
    check_failover(&[0, 1, 2], |faults| faults.cut_links.extend([(1, 2)]));
}

#[test]
fn serve_all_gateways_while_the_only_relay_works_in_one_direction() {
    check_failover(&[0, 1, 2], |faults| faults.cut_links.extend([(1, 2), (2, 3)]));
}

#[test]
fn serve_all_gateways_while_each_direction_needs_another_relay() {
    check_failover(&[0, 1, 2, 3], |faults| faults.cut_links.extend([(1, 2), (2, 1), (2, 3), (1, 4)]));
}

#[test]
fn fail_over_from_isolated_node() {
    check_failover(&[1, 2], |faults| faults.cut_links.extend([(1, 2), (1, 3), (2, 1), (3, 1)]));
}

#[test]
fn fail_over_from_node_that_cannot_send() {
    check_failover(&[1, 2], |faults| faults.cut_links.extend([(1, 2), (1, 3)]));
}

#[test]
fn fail_over_from_node_that_cannot_receive() {
    check_failover(&[1, 2], |faults| faults.cut_links.extend([(2, 1), (3, 1)]));
}

#[test]
fn fail_over_from_paused_leader_that_resumes() {
    check_failover(&[1, 2], |faults| faults.paused_nodes.extend([1]));
}

#[test]
fn complete_late_request_for_paused_leader_with_the_election() {
    check_late_request_for_paused_leader(None);
}

#[test]
fn complete_late_request_of_worker_without_groups_with_the_election() {
    check_late_request_for_paused_leader(Some(1));
}

/// A routing client waits about this long before it turns to one of its leader's peers.
fn check_late_request_for_paused_leader(shard_count: Option<usize>) {
    run_test(async |mut launcher| {
        launcher.shard_count = shard_count;
        let (_machines, processes) = launcher.create_cluster().await;
        sleep(Duration::from_secs(10)).await;
        create_streams(&processes[1], 0..STREAM_COUNT).await;
        let router = processes[1].wait_for_router().await;
        launcher.add_faults(|faults| faults.paused_nodes.extend([1]));
        sleep(Duration::from_millis(550)).await;
        let start_time = Instant::now();
        let writes = (0..STREAM_COUNT).map(|index| router.submit_write(build_name(index), build_append("x")));
        for result in join_all(writes).await {
            assert!(matches!(result, Ok(Outcome::Appended(_))), "{result:?}");
        }
        let duration = start_time.elapsed();
        assert!((Duration::from_millis(50)..Duration::from_millis(450)).contains(&duration), "{duration:?}");
    });
}

#[test]
fn fail_over_from_hung_wal_sync() {
    check_failover(&[0, 1, 2], |faults| faults.hung_wal_nodes.extend([1]));
}

#[test]
fn refuse_requests_in_bounded_time_without_quorum() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        launcher.add_faults(|faults| faults.cut_links.extend([(1, 2), (1, 3), (2, 1), (3, 1)]));
        let (router, start_time) = (processes[0].wait_for_router().await, Instant::now());
        let writes = (0..STREAM_COUNT).map(|index| router.submit_write(build_name(index), build_append("x")));
        for result in join_all(writes).await {
            assert!(matches!(result, Err(RouteError::Unavailable(_) | RouteError::Unknown)), "{result:?}");
        }
        // The router checks its 20 s request timeout every 100 ms.
        assert!(start_time.elapsed() <= Duration::from_millis(20_100), "{:?}", start_time.elapsed());
    });
}

#[test]
fn continue_tail_after_late_unsubscribe() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        let (router, name) = (processes[0].wait_for_router().await, build_name(0));
        let mut tail = router.open_tail(name.clone(), ReadStart::Tail).await.unwrap().unwrap();
        let group = name.get_group(router.get_group_count());
        let unsubscribe = Message::Unsubscribe {
            group,
            worker: 0,
            stream_id: tail.get_info().stream_id,
            last_request_id: 0,
        };
        for process in &processes {
            let mut dispatcher = MessageDispatcher::new(process.node.get_mailboxes().clone(), 0);
            dispatcher.dispatch_message(NodeId(1), unsubscribe.clone(), 0);
            dispatcher.flush_batches();
        }
        router.submit_write(name, build_append("new")).await.unwrap();
        let item = timeout(Duration::from_secs(1), poll_fn(|context| tail.poll_next(context))).await;
        assert!(matches!(&item, Ok(TailItem::Chunk(chunk)) if chunk.data == "new"), "{item:?}");
    });
}
