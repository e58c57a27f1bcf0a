//! `cluster recover` of the groups that have the registry of feeds, or a partition.

use std::time::Duration;

use futures::future::join_all;
use tailwater_types::{
    EventKind, FeedConfig, NodeId, ReadRequest, ReadStart, StreamName, build_registry_name,
};
use tokio::time::{sleep, timeout};

use super::{STREAM_COUNT, try_recovery};
use crate::cluster::{Machine, run_test, wait_until};
use crate::create_streams;

const STREAM_GROUP_COUNT: u32 = 6;
const READ_TIMEOUT: Duration = Duration::from_secs(120);

fn build_config(id: &str) -> FeedConfig {
    FeedConfig {
        prefix: "".into(),
        event_kinds: vec![EventKind::Created],
        destination: StreamName::parse(&format!("feeds/{id}")).unwrap(),
        partition_count: 6,
        retention_seconds: 3600,
    }
}

#[test]
fn keep_feeds_and_events_of_intact_groups_if_registry_group_starts_empty() {
    run_test(async |mut launcher| {
        let mut processes = launcher.start_nodes(&Default::default());
        processes[0].node.initialize_cluster(STREAM_GROUP_COUNT, Some(1)).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        let map = processes[0].node.get_cluster_map().unwrap();
        let find_node = |name: &StreamName| map.get_group(name.get_group(STREAM_GROUP_COUNT)).voters[0];
        let lost_node @ NodeId(lost_id) = find_node(&build_registry_name());
        let lost_process = processes.remove(lost_id as usize - 1);
        let router = processes[0].wait_for_router().await;
        router.create_feed("first".into(), build_config("first"), 1000, None).await.unwrap();
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(2)).await;
        let read_intact_partitions = async || {
            let mut contents = Vec::new();
            let names = (0..6).map(|index| build_config("first").build_partition_name(index));
            for name in names.filter(|name| find_node(name) != lost_node) {
                let (start, max_bytes) = (ReadStart::Beginning, 1 << 16);
                let request = ReadRequest { name, start, max_bytes, renews_ttl: false, subscribes: false };
                contents.push(router.submit_read(request).await.unwrap().expect("the partition exists").data);
            }
            contents
        };
        let earlier_contents = read_intact_partitions().await;
        assert!(earlier_contents.iter().any(|content| !content.is_empty()));

        drop(lost_process);
        let _empty_process = launcher.start_node(lost_id, &Machine::default()).unwrap();
        sleep(Duration::from_secs(5)).await;
        // The creation reaches the registry as soon as that has a leader.
        let create_feed = wait_until(async || {
            router.create_feed("second".into(), build_config("second"), 1000, None).await.is_ok()
        });
        tokio::join!(try_recovery(&processes[0]), create_feed).0.unwrap();
        sleep(Duration::from_secs(10)).await;
        let ids: Vec<_> = router.list_feeds().await.unwrap().feeds.into_iter().map(|feed| feed.id).collect();
        assert_eq!(ids, ["first", "second"]);
        for (content, earlier_content) in read_intact_partitions().await.iter().zip(earlier_contents) {
            assert!(content.starts_with(&earlier_content));
        }
    });
}

#[test]
fn find_partitions_at_all_times_while_their_groups_start_empty() {
    run_test(async |mut launcher| {
        let mut processes = launcher.start_nodes(&Default::default());
        processes[0].node.initialize_cluster(STREAM_GROUP_COUNT, Some(1)).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        let map = processes[0].node.get_cluster_map().unwrap();
        let find_node = |name: &StreamName| map.get_group(name.get_group(STREAM_GROUP_COUNT)).voters[0];
        // A recovered registry group would open all partitions.
        let config = build_config("first");
        let lost_node @ NodeId(lost_id) = (0..6)
            .map(|index| find_node(&config.build_partition_name(index)))
            .find(|&node| node != find_node(&build_registry_name()))
            .expect("a partition is on another node than the registry");
        let lost_process = processes.remove(lost_id as usize - 1);
        let router = processes[0].wait_for_router().await;
        router.create_feed("first".into(), config.clone(), 1000, None).await.unwrap();

        drop(lost_process);
        let _empty_process = launcher.start_node(lost_id, &Machine::default()).unwrap();
        sleep(Duration::from_secs(5)).await;
        let read_partition = async |name: StreamName| loop {
            let (name, start, max_bytes) = (name.clone(), ReadStart::Beginning, 1 << 16);
            let request = ReadRequest { name, start, max_bytes, renews_ttl: false, subscribes: false };
            match router.submit_read(request).await {
                Ok(result) => break result.expect("the partition exists").data,
                Err(_) => sleep(Duration::from_millis(10)).await,
            }
        };
        let names = (0..6).map(|index| config.build_partition_name(index));
        let reads = join_all(names.filter(|name| find_node(name) == lost_node).map(read_partition));
        let (recovery, contents) = tokio::join!(try_recovery(&processes[0]), timeout(READ_TIMEOUT, reads));
        recovery.unwrap();
        for content in contents.expect("the partitions are readable") {
            assert!(String::from_utf8_lossy(&content).contains(r#""gap""#), "{content:?}");
        }
    });
}
