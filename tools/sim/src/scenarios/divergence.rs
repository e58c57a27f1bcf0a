//! One node's apply differs: it closes one stream, which no workload uses, when it creates it.

use std::rc::Rc;
use std::time::Duration;

use tailwater_types::{
    Bytes, Expiry, NodeId, ReadRequest, ReadStart, RequestContext, StreamName, UnixMillis,
};
use tokio::time::sleep;

use crate::client::{Client, build_create};
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::faults::inject_matching_faults;
use crate::process::Sample;
use crate::random::{draw_chance, draw_duration, draw_option, draw_range};
use crate::run_state::{count_path, verify};
use crate::settings::{FAULTY_STREAM_NAME, Settings};
use crate::signal::wait_until;
use crate::workloads::start_random_workloads;

const CHECK: &str = "divergence";

pub(super) async fn run_divergence() {
    let replica_count = draw_option(&[3, 3, 5]);
    let faulty_node = NodeId(draw_range(1..=u32::from(replica_count)));
    let node_count = replica_count.into();
    let settings =
        Settings { node_count, replica_count, faulty_node: Some(faulty_node), ..Settings::draw_swarm() };
    let cluster = Cluster::bootstrap(settings).await;
    let has_other_binary = draw_chance(0.5);
    if has_other_binary {
        install_release(&cluster, faulty_node, true);
    }
    // Before it is detected, a snapshot can spread the difference, so that the intact replica is outvoted.
    let is_detected_before_faults = draw_chance(0.6);
    if is_detected_before_faults {
        detect_divergence(&cluster, faulty_node).await;
        cluster.spawn_client(read_faulty_stream(Client::new(&cluster)));
    }
    start_random_workloads(&cluster);
    // A diverged replica is already the minority that may lack data.
    let keeps_data = |name: &str| {
        !["corrupt", "roll_back", "wipe", "duplicate", "copy", "bucket"]
            .iter()
            .any(|word| name.contains(word))
    };
    cluster.spawn_fault(inject_matching_faults(cluster.clone(), keeps_data));
    sleep(cluster.settings.fault_duration / 2).await;
    if !is_detected_before_faults {
        cluster.spawn_client(create_faulty_stream(Client::new(&cluster)));
    }
    sleep(cluster.settings.fault_duration / 2).await;
    cluster.end_faults().await;
    if has_other_binary {
        let is_rebuilt = !list_nodes(&cluster, has_quarantine).is_empty();
        verify!(CHECK, !is_rebuilt, "a replica was rebuilt while node {faulty_node} ran another binary");
        install_release(&cluster, faulty_node, false);
    }
    cluster.verify_recovery().await;
    if is_detected_before_faults {
        let nodes = list_nodes(&cluster, has_quarantine);
        verify!(
            CHECK,
            nodes == [faulty_node],
            "the nodes {nodes:?} have a quarantine; expected node {faulty_node}"
        );
        count_path(if has_other_binary {
            "diverged replica rebuilt after a rollback"
        } else {
            "diverged replica rebuilt"
        });
    }
}

fn install_release(cluster: &Cluster, node: NodeId, is_next_release: bool) {
    cluster.releases.install_release(node, is_next_release);
    cluster.find_machine(node).expect("the node is a member").kill_process();
}

fn has_quarantine(sample: &Sample) -> bool {
    sample.stats.quarantined_replica_count > 0
}

fn list_nodes(cluster: &Cluster, is_match: impl Fn(&Sample) -> bool) -> Vec<NodeId> {
    let processes = cluster.list_serving_processes().into_iter();
    let processes = processes.filter(|process| process.get_sample().is_some_and(|sample| is_match(&sample)));
    processes.map(|process| process.node_id).collect()
}

fn parse_faulty_name() -> StreamName {
    StreamName::parse(FAULTY_STREAM_NAME).expect("the name is valid")
}

/// Returns once the stream exists.
async fn create_faulty_stream(client: Client) {
    loop {
        if let Some((process, router)) = client.draw_router() {
            let create = build_create(Expiry::At(UnixMillis(1 << 42)), Bytes::new());
            let write = async move { router.submit_write(parse_faulty_name(), create).await };
            if let Some(Ok(_)) = client.send_request(&process, write).await {
                return;
            }
        }
        sleep(draw_duration(50, 500)).await;
    }
}

/// Returns once `faulty_node` has saved that its replica has diverged, or has rebuilt it.
async fn detect_divergence(cluster: &Rc<Cluster>, faulty_node: NodeId) {
    cluster.wait_for_rejoin().await;
    // Leadership returns to the preferred nodes.
    sleep(Duration::from_secs(5)).await;
    let group = cluster.settings.get_faulty_group();
    let leaders = list_nodes(cluster, |sample| {
        sample.groups.iter().any(|status| Some(status.group) == group && status.is_available)
    });
    count_path(if leaders == [faulty_node] { "leader diverges" } else { "follower diverges" });
    create_faulty_stream(Client::new(cluster).remove_timeout()).await;
    let is_detected =
        |sample: &Sample| has_quarantine(sample) || sample.groups.iter().any(|status| status.is_diverged);
    wait_until(CHECK, RECOVERY_TIMEOUT, || match list_nodes(cluster, is_detected) {
        nodes if nodes == [faulty_node] => Ok(()),
        nodes => Err(format!("the nodes {nodes:?} have diverged; expected node {faulty_node}")),
    })
    .await;
    sleep(Duration::from_secs(1)).await;
}

async fn read_faulty_stream(client: Client) {
    while client.wait_for_turn().await {
        let Some((process, router)) = client.draw_router() else { continue };
        let (name, start) = (parse_faulty_name(), ReadStart::Beginning);
        let request = ReadRequest { name, start, max_bytes: 0, renews_ttl: false, subscribes: false };
        let read = async move { router.submit_client_read(request, RequestContext::default(), || ()).await };
        if let Some(Ok(result)) = client.send_request(&process, read).await {
            let is_open = result.as_ref().is_ok_and(|page| page.info.close_reason.is_none());
            verify!(CHECK, is_open, "a diverged replica has answered with {result:?}");
        }
    }
}
