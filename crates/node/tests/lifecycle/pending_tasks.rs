//! Writer timeouts and the release of pins. All durations are simulated.

use std::time::Duration;

use futures::future::try_join_all;
use tailwater_router::{ForkRequest, ProcedureError, RouterHandle};
use tailwater_types::*;
use tokio::time::sleep;

use crate::cluster::run_test;
use crate::failover::build_append;
use crate::forced_recovery::{get_stream_info, recover_groups};
use crate::restore::recoveries::create_cluster_with_one_group;
use crate::store_binding::connect_faulty_store;
use crate::{build_name, create_streams};

async fn create_with_timeout(router: &RouterHandle, name: StreamName, timeout_seconds: u32) {
    let create = Create {
        writer_timeout_seconds: Some(timeout_seconds),
        content_type: "text/plain".into(),
        expiry: Expiry::Retention,
        data: Bytes::new(),
        close: None,
    };
    let result = router.submit_write(name, Operation::Create(create)).await;
    assert!(matches!(result, Ok(Outcome::Created(_))), "{result:?}");
}

async fn create_fork(router: &RouterHandle, name: StreamName, source: StreamName) {
    let request = ForkRequest::new(name, source);
    router.fork_stream(&request, |_| Ok::<_, ProcedureError>(Bytes::new())).await.unwrap();
}

#[test]
fn close_many_streams_of_one_group_within_the_promised_delay() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        let router = processes[0].wait_for_router().await;
        let group_count = processes[0].node.get_descriptor().unwrap().group_count;
        let names: Vec<_> =
            (0..).map(build_name).filter(|name| name.get_group(group_count).0 == 0).take(1500).collect();
        futures::future::join_all(names.iter().map(|name| create_with_timeout(&router, name.clone(), 5)))
            .await;
        sleep(Duration::from_secs(5 + 6)).await;
        for page in names.chunks(4) {
            let reports = try_join_all(page.iter().map(|name| router.inspect_stream(name))).await.unwrap();
            assert!(reports.iter().all(|report| report.info.close_reason == Some(CloseReason::Failed)));
        }
    });
}

#[test]
fn free_the_root_of_a_deep_chain_without_the_deleting_client() {
    const FORK_COUNT: usize = 300;
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        let router = processes[0].wait_for_router().await;
        for index in 1..=FORK_COUNT {
            create_fork(&router, build_name(index), build_name(index - 1)).await;
        }
        for index in 0..=FORK_COUNT {
            router.submit_write(build_name(index), Operation::Delete).await.unwrap();
        }
        sleep(Duration::from_secs(4)).await;
        assert_eq!(router.inspect_stream(&build_name(0)).await, Err(StreamError::NotFound.into()));
    });
}

#[test]
fn free_root_when_the_queue_has_begun_the_same_release() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        let router = processes[0].wait_for_router().await;
        for index in 0..2 {
            create_fork(&router, build_name(index + 1), build_name(index)).await;
            router.submit_write(build_name(index), Operation::Delete).await.unwrap();
        }
        let outcome = router.submit_write(build_name(2), Operation::Delete).await.unwrap();
        let Outcome::Fork(ForkOutcome::Removed(release)) = outcome else { panic!("got {outcome:?}") };
        // The first step of the queue's pass precedes that of the deleting request.
        let unpin = Operation::Fork(Box::new(ForkStep::Unpin((*release).clone())));
        router.submit_write(build_name(1), unpin).await.unwrap();
        router.release_pin(*release).await.unwrap();
        let result = router.inspect_stream(&build_name(0)).await;
        assert!(result.is_err(), "the root outlives the release");
    });
}

/// Expected to fail. See `journal/bugs/lost-fork-holds-source-name.md`.
#[test]
#[should_panic(expected = "a lost fork holds its source")]
fn free_source_whose_fork_a_recovery_has_lost() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        // The survivor gets the pin, and no entry of the fork.
        let source_id = get_stream_info(&processes[0], 0).await.stream_id;
        let fork = Incarnation { name: build_name(1), stream_id: StreamId(source_id.0 + 1) };
        let pin = Operation::Fork(Box::new(ForkStep::Pin { source_id, fork, fence: 0 }));
        processes[0].wait_for_router().await.submit_write(build_name(0), pin).await.unwrap();
        sleep(Duration::from_secs(6)).await;
        drop(processes);
        let survivor = launcher.start_node(3, &machines[2]).unwrap();
        sleep(Duration::from_secs(2)).await;
        recover_groups(&survivor).await;
        let router = survivor.wait_for_router().await;
        router.submit_write(build_name(0), Operation::Delete).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        assert!(router.inspect_stream(&build_name(0)).await.is_err(), "a lost fork holds its source");
    });
}

/// Expected to fail. See the section "Open" of `journal/cold-waits.md`.
#[test]
#[should_panic(expected = "a removed fork holds its hot source")]
fn release_pins_behind_release_whose_archived_source_is_unreachable() {
    const FORK_INDEXES: std::ops::Range<usize> = 3..3 + MAX_PENDING_TASK_COUNT;
    for is_blocked in [false, true] {
        run_test(async |mut launcher| {
            launcher.lifecycle.archive_delay = Duration::from_secs(8);
            launcher.lifecycle.archive_cache_bytes = Some(0);
            let store = connect_faulty_store(&mut launcher);
            let (_machines, processes) = create_cluster_with_one_group(&mut launcher).await;
            create_streams(&processes[0], 0..1).await;
            let router = processes[0].wait_for_router().await;
            create_fork(&router, build_name(1), build_name(0)).await;
            let get_archive = || processes[0].node.open_view(GroupId(0))?.get_header()?.archive.clone();
            // The appends keep the fork out of the archive.
            while get_archive().is_none_or(|archive| archive.archived_count == 0) {
                router.submit_write(build_name(1), build_append("x")).await.unwrap();
                sleep(Duration::from_secs(1)).await;
            }
            store.state.lock().is_down = true;
            create_streams(&processes[0], 2..3).await;
            for name in FORK_INDEXES.map(build_name) {
                create_fork(&router, name, build_name(2)).await;
            }
            for index in is_blocked.then_some(1).into_iter().chain(FORK_INDEXES).chain([2]) {
                router.submit_write(build_name(index), Operation::Delete).await.unwrap();
            }
            sleep(Duration::from_secs(60)).await;
            let is_free = router.inspect_stream(&build_name(2)).await == Err(StreamError::NotFound.into());
            assert!(is_free || is_blocked, "the pins stay without a blocked release");
            assert!(is_free, "a removed fork holds its hot source");
        });
    }
}
