//! Batches and routing, through the Rust client and the load generator.

use std::process::Command;
use std::time::Duration;

use futures::future::join_all;
use tailwater_client::{Client, ClientConfig, CloseReason, CreateOptions, ReadStart, StreamName};
use tailwater_testkit::{ClusterOptions, TestCluster, send_request, wait_until};

use crate::support::PROGRAM;

const STREAM_COUNT: usize = 50;
const APPEND_COUNT: usize = 100;

fn list_urls(cluster: &TestCluster) -> Vec<String> {
    (0..cluster.get_node_count()).map(|index| cluster.get_node_url(index).to_string()).collect()
}

#[test]
fn store_pipelined_appends_once_and_in_order_through_node_failure() {
    let mut cluster = TestCluster::start(PROGRAM, ClusterOptions::default());
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let client =
        Client::new(list_urls(&cluster), ClientConfig { uses_http2: true, ..ClientConfig::default() })
            .unwrap();
    let get_stream = |index| client.get_stream(&StreamName::parse(&format!("batch/{index} %")).unwrap());
    let mut producers = runtime.block_on(join_all((0..STREAM_COUNT).map(async |index| {
        get_stream(index).create(&CreateOptions::default()).await.unwrap();
        get_stream(index).open_producer().await.unwrap()
    })));
    let mut submit_appends = |sequences: std::ops::Range<usize>| {
        runtime.block_on(join_all(producers.iter_mut().enumerate().map(async |(index, producer)| {
            for sequence in sequences.clone() {
                producer.submit_bytes(format!("{index}:{sequence}\n")).await.unwrap();
            }
        })));
    };
    submit_appends(0..APPEND_COUNT - 10);
    // The client avoids a node that is slow, or that the route map does not list as ready yet.
    let node_index = (0..cluster.get_node_count())
        .max_by_key(|&index| cluster.get_metric(index, "tailwater_appends_total") as u64)
        .unwrap();
    let [append_count, request_count] = ["tailwater_appends_total", "tailwater_http_requests_total"]
        .map(|name| cluster.get_metric(node_index, name));
    assert!(request_count < append_count, "{request_count} requests carried {append_count} appends");
    cluster.kill_node(node_index);
    submit_appends(APPEND_COUNT - 10..APPEND_COUNT);

    runtime.block_on(join_all(producers.iter_mut().enumerate().map(async |(index, producer)| {
        let end = producer.append_and_close("", CloseReason::Completed).await.unwrap();
        let expected: String = (0..APPEND_COUNT).map(|sequence| format!("{index}:{sequence}\n")).collect();
        let page = get_stream(index).open_reader(ReadStart::Beginning).read_page().await.unwrap().unwrap();
        assert_eq!((&page.data[..], end.offset.0), (expected.as_bytes(), expected.len() as u64));
    })));
}

#[test]
fn verify_batched_json_chat_traffic_with_bench() {
    let cluster = TestCluster::start(PROGRAM, ClusterOptions::default());
    let arguments = "--rate 500 --warmup 0s --duration 2s --batch-interval 20ms --close-ratio 0.5 --content-type application/json --read-back";
    let mut command = Command::new(PROGRAM);
    command.args(["bench", "--endpoint", &list_urls(&cluster).join(",")]).args(arguments.split(' '));
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

#[test]
fn append_and_tail_while_the_routed_leader_is_paused() {
    let cluster = TestCluster::start(PROGRAM, ClusterOptions::default());
    let config = ClientConfig { attempt_timeout: Duration::from_secs(3600), ..ClientConfig::default() };
    let client = Client::new([cluster.get_node_url(0)], config).unwrap();
    client.allow_host("127.0.0.1").unwrap();
    let run_conversation = async {
        let stream =
            client.get_stream(&client.choose_stream_name("chat/", |node| node.id == 1).await.unwrap());
        stream.create(&CreateOptions::default()).await.unwrap();
        let (mut producer, mut reader) =
            (stream.open_producer().await.unwrap(), stream.open_tail(ReadStart::Beginning));
        // Only the route map knows the other nodes.
        cluster.pause_node(0);
        let (offset, page) = tokio::join!(producer.append_bytes("text"), reader.read_page());
        let page = page.unwrap().unwrap();
        assert_eq!((page.end, &page.data[..]), (offset.unwrap(), &b"text"[..]));
    };
    wait_until("the route map lists three ready nodes", || {
        let response =
            send_request("GET", &format!("{}/v1/routes", cluster.get_node_url(0)), &[], &[]).unwrap();
        let map = response.get_text();
        map.matches("http://").count() == 3 && map.matches("\"ready\":true").count() == 3
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime
        .block_on(async { tokio::time::timeout(Duration::from_secs(120), run_conversation).await })
        .unwrap();
}

#[test]
#[cfg(target_os = "linux")]
fn store_appends_once_through_node_failure_in_long_cycles() {
    if !std::path::Path::new("/proc/self/schedstat").exists() {
        return eprintln!("skipped: the kernel has no scheduler statistics");
    }
    let mut cluster = TestCluster::start(PROGRAM, ClusterOptions::default());
    // Six workers on one core wait for each other.
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let allowed_cores = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap();
    let core = allowed_cores.trim().rsplit([',', '-']).next().unwrap();
    for index in 0..cluster.get_node_count() {
        let pid = cluster.get_node_pid(index).as_raw_nonzero().to_string();
        // It fails for a thread that has just ended, which does not matter.
        Command::new("taskset").args(["--all-tasks", "--pid", "--cpu-list", core, &pid]).output().unwrap();
    }
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let config = ClientConfig { uses_http2: true, ..ClientConfig::default() };
    let client = Client::new(list_urls(&cluster), config).unwrap();
    let get_stream = |index| client.get_stream(&StreamName::parse(&format!("cycle/{index}")).unwrap());
    let mut producers = runtime.block_on(join_all((0..STREAM_COUNT).map(async |index| {
        get_stream(index).create(&CreateOptions::default()).await.unwrap();
        get_stream(index).open_producer().await.unwrap()
    })));
    let mut expected_text = String::new();
    let mut submit_appends = || {
        for _ in 0..APPEND_COUNT {
            let line = format!("{}\n", expected_text.len());
            let submissions = producers.iter_mut().map(|producer| producer.submit_bytes(line.clone()));
            runtime.block_on(join_all(submissions)).into_iter().for_each(Result::unwrap);
            expected_text += &line;
        }
    };
    wait_until("a node runs long cycles", || {
        submit_appends();
        (0..cluster.get_node_count()).any(|index| cluster.get_metric(index, "tailwater_cycle_seconds") > 0.0)
    });
    cluster.kill_node(0);
    submit_appends();

    runtime.block_on(join_all(producers.iter_mut().enumerate().map(async |(index, producer)| {
        producer.append_and_close("", CloseReason::Completed).await.unwrap();
        let (mut reader, mut data) = (get_stream(index).open_reader(ReadStart::Beginning), Vec::new());
        while let Some(page) = reader.read_page().await.unwrap() {
            data.extend_from_slice(&page.data);
        }
        assert!(data == expected_text.as_bytes(), "stream {index} has other bytes than were appended");
    })));
}
