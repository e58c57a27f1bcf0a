//! Deletions of feeds that a client repeats.

use std::time::Duration;

use tailwater_router::FeedError;
use tailwater_types::{EventKind, FeedConfig, ReadRequest, ReadStart, StreamError, StreamName};
use tokio::time::{sleep, timeout};

use crate::cluster::run_test;

/// Clients take [`FeedError::NotFound`] after an abandoned attempt as success.
#[test]
fn remove_partitions_before_answering_a_repeated_deletion() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        let first_router = processes[0].wait_for_router().await;
        let second_router = processes[1].wait_for_router().await;
        let config = FeedConfig {
            prefix: "".into(),
            event_kinds: vec![EventKind::Created],
            destination: StreamName::parse("events").unwrap(),
            partition_count: 4,
            retention_seconds: 3600,
        };
        let mut interrupted_count = 0;
        for timeout_ms in 0..40 {
            first_router.create_feed("feed".into(), config.clone(), 1000, None).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            let first_result =
                timeout(Duration::from_millis(timeout_ms), first_router.delete_feed("feed", None)).await;
            match second_router.delete_feed("feed", None).await {
                Err(FeedError::NotFound) => interrupted_count += usize::from(first_result.is_err()),
                result => result.unwrap(),
            }
            for name in (0..config.partition_count).map(|index| config.build_partition_name(index)) {
                let (start, max_bytes) = (ReadStart::Beginning, 100);
                let request = ReadRequest { name, start, max_bytes, renews_ttl: false, subscribes: false };
                let result = second_router.submit_read(request).await.unwrap();
                assert_eq!(result.err(), Some(StreamError::NotFound), "timeout_ms is {timeout_ms}");
            }
        }
        assert!(interrupted_count > 0, "no first attempt ended between the registry's change and its answer");
    });
}
