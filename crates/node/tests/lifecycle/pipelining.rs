//! A producer's appends that arrive out of order or repeatedly. All durations are simulated.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tailwater_router::{RouteError, RouterHandle, UnavailableCause};
use tailwater_types::StreamOffset;
use tailwater_types::*;
use tokio::time::{Instant, sleep};

use crate::cluster::{Process, run_test};
use crate::failover::build_append;
use crate::{build_name, check_streams, create_streams};

fn build_producer_append(sequence: u64, byte_count: usize) -> Operation {
    build_append_from("producer", sequence, byte_count)
}

fn build_append_from(producer_id: &str, sequence: u64, byte_count: usize) -> Operation {
    let Operation::Append(append) = build_append(vec![b'x'; byte_count]) else { unreachable!() };
    let producer = Some(ProducerTuple { id: producer_id.into(), epoch: 0, sequence });
    Operation::Append(Append { producer, ..append })
}

async fn count_applied_entries(process: &Process) -> u64 {
    sleep(Duration::from_secs(1)).await;
    process.node.get_stats().await.shards.iter().map(|shard| shard.applied_entry_count).sum()
}

#[test]
fn replicate_reordered_appends_once() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        let router = processes[0].wait_for_router().await;
        let initial_count = count_applied_entries(&processes[0]).await;
        let writes = (0..200)
            .rev()
            .map(|sequence| router.submit_write(build_name(0), build_producer_append(sequence, 1)));
        let end_offset = build_name(0).as_str().len() as u64 + 200;
        for (index, result) in (0..).zip(join_all(writes).await) {
            assert!(
                matches!(&result, Ok(Outcome::Appended(ack)) if ack.end.offset.0 == end_offset - index),
                "{result:?}"
            );
        }
        // Tiering adds a few entries.
        let entry_count = count_applied_entries(&processes[0]).await - initial_count;
        assert!((200..250).contains(&entry_count), "200 appends took {entry_count} log entries");

        let result = router.submit_write(build_name(0), build_producer_append(201, 1)).await;
        assert_eq!(result, Ok(Outcome::Rejected(StreamError::SequenceGap { expected_sequence: 200 })));
    });
}

#[test]
fn park_thousands_of_appends_of_many_producers_on_one_stream() {
    const PRODUCER_COUNT: u64 = 300;
    const PIPELINE_LENGTH: u64 = 8;
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        let router = processes[0].wait_for_router().await;
        // Every producer's first append arrives last, so 2,100 appends are parked at once.
        let writes = (0..PIPELINE_LENGTH).rev().flat_map(|sequence| {
            (0..PRODUCER_COUNT).map(move |producer| build_append_from(&format!("p{producer}"), sequence, 1))
        });
        let results = join_all(writes.map(|append| router.submit_write(build_name(0), append))).await;
        let get_end_offset = |result| match result {
            Ok(Outcome::Appended(acknowledgement)) => acknowledgement.end.offset,
            other => panic!("expected an acknowledgement: {other:?}"),
        };
        let end_offsets: BTreeSet<_> = results.into_iter().map(get_end_offset).collect();
        let start_offset = build_name(0).as_str().len() as u64;
        assert!(
            end_offsets
                .into_iter()
                .eq((1..=PRODUCER_COUNT * PIPELINE_LENGTH).map(|count| StreamOffset(start_offset + count)))
        );
    });
}

#[test]
fn admit_predecessor_when_large_appends_fill_the_parking_budget() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        let router = processes[0].wait_for_router().await;
        let start_write =
            |sequence| router.submit_write(build_name(0), build_producer_append(sequence, 1 << 20));
        let mut early_writes = Vec::new();
        for sequence in 1..=40 {
            early_writes.push(tokio::task::spawn_local(start_write(sequence)));
            sleep(Duration::from_millis(10)).await;
        }
        assert!(router.get_stats().request_bytes < 5 << 20, "{:?}", router.get_stats());
        assert!(matches!(start_write(0).await, Ok(Outcome::Appended(_))));
        let results = try_join_all(early_writes).await.unwrap();
        assert!(matches!(results[0], Ok(Outcome::Appended(_))));
        assert_eq!(results[39], Err(RouteError::Unavailable(UnavailableCause::Overloaded)));
    });
}

async fn count_leaders(processes: &[Process]) -> usize {
    let stats = join_all(processes.iter().map(|process| process.node.get_stats())).await;
    stats.iter().flat_map(|stats| &stats.shards).map(|shard| shard.leader_count).sum()
}

#[test]
fn accept_next_append_before_a_new_leader_has_applied_its_predecessor() {
    const STREAM_COUNT: usize = 100;
    run_test(async |mut launcher| {
        let (_machines, mut processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        let routers = join_all(processes[..2].iter().map(Process::wait_for_router)).await;
        let append_to_streams = async |sequence| {
            let writes = (0..STREAM_COUNT).map(|index| {
                routers[index % 2].submit_write(build_name(index), build_producer_append(sequence, 1))
            });
            let outcomes = try_join_all(writes).await.unwrap();
            assert!(outcomes.iter().all(|outcome| matches!(outcome, Outcome::Appended(_))), "{outcomes:?}");
        };
        append_to_streams(0).await;
        drop(processes.pop());
        // The first new leaders cannot commit for 100 ms, in which the routers find them.
        let delay_first_commit = async {
            let initial_count = count_leaders(&processes).await;
            while count_leaders(&processes).await == initial_count {
                sleep(Duration::from_millis(1)).await;
            }
            launcher.add_faults(|faults| faults.hung_wal_nodes.extend([1, 2]));
            sleep(Duration::from_millis(100)).await;
            launcher.clear_faults();
            Instant::now()
        };
        let ((), commit_time) = futures::join!(append_to_streams(1), delay_first_commit);
        assert!(commit_time.elapsed() < Duration::from_millis(500), "{:?}", commit_time.elapsed());
    });
}

async fn recreate_stream(process: &Process) {
    let result = process.wait_for_router().await.submit_write(build_name(0), Operation::Delete).await;
    assert_eq!(result, Ok(Outcome::Deleted));
    create_streams(process, 0..1).await;
}

async fn store_append(router: &RouterHandle, sequence: u64) {
    let result = router.submit_write(build_name(0), build_producer_append(sequence, 1)).await;
    assert!(matches!(result, Ok(Outcome::Appended(_))), "sequence {sequence}: {result:?}");
}

#[test]
fn keep_repeated_attempt_out_of_next_incarnation() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        let report = processes[0].wait_for_router().await.inspect_stream(&build_name(0)).await.unwrap();
        let (leader_id, follower_id) = (report.leader.0, report.leader.0 % 3 + 1);
        let leader = &processes[leader_id as usize - 1];
        let router = processes[follower_id as usize - 1].wait_for_router().await;

        // The first attempt is stored, and its reply is lost.
        launcher.add_faults(|faults| faults.cut_links.extend([(leader_id, follower_id)]));
        let write = router.submit_write(build_name(0), build_producer_append(0, 1));
        sleep(Duration::from_millis(50)).await;
        recreate_stream(leader).await;
        launcher.clear_faults();
        let Ok(Outcome::Appended(acknowledgement)) = write.await else { panic!("the append was stored") };
        assert_eq!(acknowledgement.end.stream_id, report.info.stream_id);
        check_streams(leader, 1).await;

        // A new request reaches the current incarnation, although its router has not seen the removal.
        recreate_stream(leader).await;
        store_append(&router, 0).await;
    });
}

#[test]
fn keep_parked_append_out_of_next_incarnation() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        let router = processes[0].wait_for_router().await;
        let parked_write = router.submit_write(build_name(0), build_producer_append(1, 1));
        sleep(Duration::from_millis(50)).await;
        recreate_stream(&processes[0]).await;
        store_append(&router, 0).await;
        assert_eq!(parked_write.await, Ok(Outcome::Rejected(StreamError::NotFound)));
        store_append(&router, 1).await;
    });
}
