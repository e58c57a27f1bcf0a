//! The rate at which an idle cluster completes background work, and the limit of the backlog of uploads.

use std::time::Duration;

use futures::future::try_join_all;
use tailwater_node::{Budgets, MemberChange};
use tailwater_router::{ForkRequest, ProcedureError, RouteError, UnavailableCause};
use tailwater_storage::RowStore;
use tailwater_types::{Bytes, GroupId, NodeId, Operation, Outcome, ProducerTuple, StreamError};
use tokio::time::{Instant, sleep};

use crate::cluster::{Machine, run_test, wait_until};
use crate::failover::build_append;
use crate::store_binding::connect_faulty_store;
use crate::{build_name, create_streams};

#[test]
fn remove_chain_of_soft_deleted_forks_through_the_release_queue() {
    const FORK_COUNT: usize = 80;
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        let router = processes[0].wait_for_router().await;
        for index in 0..FORK_COUNT {
            let request = ForkRequest::new(build_name(index + 1), build_name(index));
            router.fork_stream(&request, |_| Ok::<_, ProcedureError>(Bytes::new())).await.unwrap();
            router.submit_write(build_name(index), Operation::Delete).await.unwrap();
        }
        assert_eq!(router.inspect_stream(&build_name(0)).await.unwrap().fork_count, 1);
        // Like an expiry, the plain operation only queues the release.
        router.submit_write(build_name(FORK_COUNT), Operation::Delete).await.unwrap();
        sleep(Duration::from_secs(15)).await;
        assert_eq!(router.inspect_stream(&build_name(0)).await, Err(StreamError::NotFound.into()));
    });
}

#[test]
fn purge_removed_replicas_in_consecutive_checkpoints() {
    run_test(async |mut launcher| {
        launcher.tuning.store.maintenance_row_count = 1;
        launcher.flush_interval = Duration::from_secs(3600);
        let (machines, processes) = launcher.create_cluster().await;
        // Each checkpoint saves one fragment of each changed group.
        for first_index in (0..700).step_by(50) {
            create_streams(&processes[0], first_index..first_index + 50).await;
            sleep(Duration::from_secs(5)).await;
        }
        let _new_process = launcher.start_node(4, &Machine::default()).unwrap();
        wait_until(async || processes[0].node.get_cluster_status().await.nodes.len() == 4).await;
        processes[0].node.change_members(MemberChange::Drain(vec![NodeId(3)])).await.unwrap();
        let drained_node = &processes[2].node;
        let initial_count = drained_node.get_stats().await.checkpoint_count;
        wait_until(async || drained_node.list_group_statuses().await.is_empty()).await;
        sleep(Duration::from_secs(10)).await;
        let final_count = drained_node.get_stats().await.checkpoint_count;
        sleep(Duration::from_secs(5)).await;
        let stats = drained_node.get_stats().await;
        assert_eq!((stats.checkpoint_count, stats.store.live_bytes), (final_count, 0));
        assert!(final_count - initial_count >= 100, "each checkpoint purges one of over 100 fragments");
        assert_eq!(machines[2].rows.snapshot().scan(b"r"..b"s", 1).unwrap(), [], "replicated rows remain");
    });
}

#[test]
fn count_bytes_before_their_checkpoint_against_the_hot_budget() {
    const APPEND_BYTES: usize = 64 << 10;
    run_test(async |mut launcher| {
        launcher.hot_budget_bytes = 16 * APPEND_BYTES as u64;
        launcher.flush_interval = Duration::from_secs(3600);
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        launcher.add_faults(|faults| faults.hung_checkpoint_nodes.extend([1, 2, 3]));
        let (router, mut append_count) = (processes[0].wait_for_router().await, 0);
        let error = loop {
            match router.submit_write(build_name(0), build_append(vec![b'x'; APPEND_BYTES])).await {
                Ok(_) => append_count += 1,
                Err(error) => break error,
            }
            sleep(Duration::from_millis(10)).await;
        };
        assert_eq!(error, RouteError::Unavailable(UnavailableCause::HotBudgetExhausted));
        // A node notices within a tick of 20 ms.
        assert!((16..=18).contains(&append_count), "{append_count} appends were accepted");
    });
}

#[test]
fn accept_appends_that_exceed_the_hot_budget_between_regular_checkpoints() {
    const APPEND_BYTES: usize = 64 << 10;
    run_test(async |mut launcher| {
        launcher.hot_budget_bytes = 64 * APPEND_BYTES as u64;
        launcher.flush_interval = Duration::from_secs(60);
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        let router = processes[0].wait_for_router().await;
        for index in 0..300 {
            let result = router.submit_write(build_name(0), build_append(vec![b'x'; APPEND_BYTES])).await;
            assert!(result.is_ok(), "append {index} got {result:?}");
            sleep(Duration::from_millis(5)).await;
        }
    });
}

#[test]
fn trim_within_a_second_with_a_flush_interval_of_100_ms() {
    run_test(async |mut launcher| {
        launcher.flush_interval = Duration::from_millis(100);
        let (_machines, processes) = launcher.create_cluster().await;
        let router = processes[0].wait_for_router().await;
        sleep(Duration::from_secs(10)).await;
        let mut delays = Vec::new();
        for index in 0..30 {
            // The pause varies the phases of the nodes' periodic tasks.
            sleep(Duration::from_millis(37) * index as u32).await;
            create_streams(&processes[0], index..index + 1).await;
            router.submit_write(build_name(index), build_append(vec![b'x'])).await.unwrap();
            let (name, start_time) = (build_name(index), Instant::now());
            wait_until(async || router.inspect_stream(&name).await.unwrap().hot_range.is_empty()).await;
            delays.push(start_time.elapsed());
        }
        assert!(delays.iter().all(|delay| delay.as_millis() <= 1000), "the trims took {delays:?}");
    });
}

#[test]
fn accept_burst_for_archived_streams_whose_records_exceed_their_budget() {
    const STREAM_COUNT: usize = 60;
    run_test(async |mut launcher| {
        launcher.lifecycle.archive_delay = Duration::from_secs(8);
        launcher.lifecycle.archive_cache_bytes = Some(0);
        let store = connect_faulty_store(&mut launcher);
        let machines = [(); 3].map(|()| Machine::default());
        let processes = launcher.start_nodes(&machines);
        processes[0].node.initialize_cluster(1, Some(3)).await.unwrap();
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        let router = processes[0].wait_for_router().await;
        // Each record has about 8 KB.
        for producer_index in 0..100 {
            let appends = (0..STREAM_COUNT).map(|index| {
                let Operation::Append(mut append) = build_append("x") else { unreachable!() };
                let id = format!("{producer_index:064}").into();
                append.producer = Some(ProducerTuple { id, epoch: 0, sequence: 0 });
                router.submit_write(build_name(index), Operation::Append(append))
            });
            try_join_all(appends).await.unwrap();
        }
        let get_archive = || processes[0].node.open_view(GroupId(0))?.get_header()?.archive.clone();
        wait_until(async || {
            get_archive().is_some_and(|archive| archive.archived_count == STREAM_COUNT as u64)
        })
        .await;
        // A third of it is for records.
        let budgets = Budgets { unsaved_bytes: 600 << 10, ..processes[0].node.get_config().get_budgets() };
        drop(processes);
        launcher.tuning.budgets = Some(budgets);
        let processes = launcher.start_nodes(&machines);
        sleep(Duration::from_secs(10)).await;
        store.state.lock().latency = Duration::from_millis(50);
        let router = processes[0].wait_for_router().await;
        let appends =
            (0..STREAM_COUNT).map(|index| router.submit_write(build_name(index), build_append("y")));
        for outcome in try_join_all(appends).await.unwrap() {
            assert!(matches!(outcome, Outcome::Appended(_)), "{outcome:?}");
        }
    });
}
