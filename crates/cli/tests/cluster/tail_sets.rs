//! Many tails in one response, through the Rust client.

use std::collections::BTreeMap;

use futures::StreamExt;
use tailwater_client::{
    Client, ClientConfig, ClientError, CloseReason, CreateOptions, ReadStart, StreamName, TailEvent, TailSet,
};
use tailwater_testkit::{ClusterOptions, TestCluster, wait_until};

use crate::support::{PROGRAM, wait_until_tiered};

type Contents = BTreeMap<StreamName, Vec<u8>>;

fn create_client(cluster: &TestCluster) -> Client {
    let urls = (0..cluster.get_node_count()).map(|index| cluster.get_node_url(index));
    Client::new(urls, ClientConfig::default()).unwrap()
}

fn create_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap()
}

async fn append_to_stream(client: &Client, name: &StreamName, data: Vec<u8>) {
    let stream = client.get_stream(name);
    stream.create(&CreateOptions::default()).await.unwrap();
    stream.open_producer().await.unwrap().append_bytes(data).await.unwrap();
}

/// Appends to each stream of `expected`, and then reads `tails` until they have delivered all of it.
async fn append_and_read(
    client: &Client,
    tails: &mut TailSet,
    expected: &mut Contents,
    received: &mut Contents,
) {
    let append = async |(name, content): (&StreamName, &mut Vec<u8>)| {
        let data = [name.as_str().as_bytes(), &content.len().to_le_bytes()].concat();
        content.extend(&data);
        append_to_stream(client, name, data).await;
    };
    futures::stream::iter(&mut *expected).for_each_concurrent(100, append).await;
    let count_bytes = |contents: &Contents| contents.values().map(Vec::len).sum::<usize>();
    while count_bytes(received) < count_bytes(expected) {
        let Some((name, TailEvent::Page(page))) = tails.read_event().await.unwrap() else {
            panic!("a tail has ended")
        };
        received.entry(name).or_default().extend(&page.data);
    }
    assert!(received == expected, "the tails of {:?} have delivered other bytes", received.keys());
}

#[test]
fn follow_changing_set_of_streams_through_node_failures() {
    let (mut cluster, runtime) = (TestCluster::start(PROGRAM, ClusterOptions::default()), create_runtime());
    let client = create_client(&cluster);
    let (mut tails, mut expected, mut received) = (client.open_tails(), Contents::new(), Contents::new());
    for round in 0..8 {
        // The first streams exceed one request, and the later ones exceed the spare responses.
        for index in 0..if round == 0 { 1001 } else { 1 } {
            let name = StreamName::parse(&format!("set/{round}/{index} é")).unwrap();
            tails.add_stream(&name, ReadStart::Beginning);
            expected.insert(name, Vec::new());
        }
        match round {
            1 => {
                for name in expected.keys().skip(20).take(950).cloned().collect::<Vec<_>>() {
                    tails.remove_stream(&name);
                    expected.remove(&name);
                    received.remove(&name);
                }
            }
            2 => cluster.pause_node(0),
            3 => cluster.resume_node(0),
            7 => cluster.kill_node(1),
            _ => {}
        }
        runtime.block_on(append_and_read(&client, &mut tails, &mut expected, &mut received));
    }
}

#[test]
fn deliver_live_stream_while_the_store_withholds_a_cold_one() {
    let options = ClusterOptions::default()
        .with_setting("tiering.flush_interval", "1s")
        .with_setting("tiering.hot_retention", "0s");
    let (cluster, runtime) = (TestCluster::start(PROGRAM, options), create_runtime());
    let client = create_client(&cluster);
    let [cold, live, missing] = ["cold", "live", "missing"].map(|name| StreamName::parse(name).unwrap());
    let history: Vec<u8> = (0..500_000u32).flat_map(u32::to_le_bytes).collect();
    runtime.block_on(append_to_stream(&client, &cold, history.clone()));
    wait_until("the stream is only in the bucket", || {
        let description =
            tailwater_testkit::fetch_json::<serde_json::Value>(cluster.get_node_url(0), "/v1/inspect/cold");
        description.is_some_and(|description| description["hot_range"]["start"] == history.len())
    });
    // That description is the leader's, and any replica may serve the tail.
    wait_until_tiered(&cluster, &[0, 1, 2]);
    cluster.set_store_faults(r#"{"outage":true}"#);
    runtime.block_on(async {
        let mut tails = client.open_tails();
        [&cold, &live].into_iter().for_each(|name| tails.add_stream(name, ReadStart::Beginning));
        let (mut expected, mut received) = (Contents::from([(live.clone(), Vec::new())]), Contents::new());
        for _ in 0..3 {
            append_and_read(&client, &mut tails, &mut expected, &mut received).await;
        }
        tails.add_stream(&missing, ReadStart::Tail);
        let event = tails.read_event().await.unwrap().unwrap();
        assert!(matches!(&event, (name, TailEvent::Failed(ClientError::Rejected { status: 404, .. }, _)) if *name == missing));

        cluster.set_store_faults("{}");
        client.get_stream(&cold).close(CloseReason::Completed).await.unwrap();
        let mut replayed = Vec::new();
        while let (_, TailEvent::Page(page)) = tails.read_event().await.unwrap().unwrap() {
            replayed.extend_from_slice(&page.data);
        }
        assert!(replayed == history, "{} of {} bytes were replayed", replayed.len(), history.len());
    });
}
