//! Tails that alone keep their streams from expiring, while their node and the streams' leaders fail.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use tailwater_types::{Expiry, ReadStart};
use tokio::time::sleep;

use crate::client::Client;
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::faults::pause_process;
use crate::model::Stream;
use crate::process::Process;
use crate::random::{draw_chance, draw_duration, draw_option, draw_range};
use crate::run_state::{count_path, verify};
use crate::settings::Settings;
use crate::signal::FaultGuard;
use crate::workloads::{TailReader, append_record, retry_until_answered};

/// The documented limit.
const MAX_COUNTED_PAUSE: Duration = Duration::from_secs(25);
const MAX_TTL_SECONDS: u64 = 6;
/// Covers a hold, the TTL, and the time for which the faults stop the service clock.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(45 + MAX_TTL_SECONDS);

/// The model checks that no stream expires early. This scenario adds that all expire in the end.
pub(super) async fn run_tail_ttl() {
    let settings = Settings {
        node_count: draw_range(3..=5),
        group_count: 12,
        stream_count: 24,
        ..Settings::create_production_like()
    };
    let cluster = Cluster::bootstrap(settings).await;
    let draw_expiry = || Expiry::IdleSeconds(draw_range(2..=MAX_TTL_SECONDS));
    let streams: Vec<_> =
        (0..cluster.settings.stream_count).map(|_| cluster.add_stream(draw_expiry(), false)).collect();
    let mut processes = cluster.list_serving_processes();
    let victim = processes.swap_remove(draw_range(0..processes.len()));
    let (fault_delay, fault_duration) = (draw_duration(500, 8000), draw_duration(3000, 30_000));
    let inject_fault = async {
        sleep(fault_delay).await;
        let _fault = start_fault(&cluster, &victim);
        sleep(fault_duration).await;
    };
    let use_stream = async |stream: &Rc<Stream>| {
        let client = Client { process: Some(draw_option(&processes)), ..Client::new(&cluster) };
        let create = async || append_record(&client, stream).await;
        retry_until_answered("creation", stream, RECOVERY_TIMEOUT, create).await;
        let max_duration = fault_delay + fault_duration;
        // The other node's release of its own hold must leave the victim's in place.
        let other_duration = max_duration * draw_range(0..2) * draw_range(0..100) / 100;
        tokio::join!(
            biased;
            tail_stream(&cluster, victim.clone(), stream, max_duration),
            tail_stream(&cluster, draw_option(&processes), stream, other_duration),
            wait_for_expiry(&client, stream, fault_delay + fault_duration + EXPIRY_TIMEOUT),
        );
    };
    tokio::join!(biased; inject_fault, join_all(streams.iter().map(use_stream)));
    cluster.verify_recovery().await;
}

fn start_fault(cluster: &Rc<Cluster>, victim: &Rc<Process>) -> FaultGuard {
    let node = victim.node_id;
    match draw_range(0..4) {
        0 => pause_process(cluster, victim.clone()),
        1 => cluster.isolate_node(node),
        2 => cluster.block_paths(cluster.list_paths(|source, _| source == node)),
        _ => {
            let is_blocked =
                |source, destination| (source == node || destination == node) && draw_chance(0.7);
            cluster.block_paths(cluster.list_paths(is_blocked))
        }
    }
}

async fn tail_stream(cluster: &Rc<Cluster>, process: Rc<Process>, stream: &Rc<Stream>, duration: Duration) {
    let client = Client { process: Some(process), ..Client::new(cluster) };
    let (Some((process, router)), stream) = (client.draw_router(), stream.clone()) else { return };
    let tail_process = process.clone();
    let read_items = async move {
        let Some(mut reader) = TailReader::open(&router, &stream, ReadStart::Tail).await else { return };
        reader.count_toward_ttl(tail_process, MAX_COUNTED_PAUSE);
        _ = tokio::time::timeout(duration, async { while reader.read_item().await {} }).await;
    };
    process.run(read_items).await;
}

/// Polls with reads that do not renew the TTL.
async fn wait_for_expiry(client: &Client, stream: &Stream, timeout: Duration) {
    let poll_stream = async {
        while !matches!(client.submit_read(stream, ReadStart::Tail, 0).await, Ok(Err(_))) {
            sleep(Duration::from_millis(300)).await;
        }
    };
    let has_expired = tokio::time::timeout(timeout, poll_stream).await.is_ok();
    verify!(
        "bounded expiry",
        has_expired,
        "{} with {:?} exists after {timeout:?}",
        stream.name,
        stream.expiry
    );
    count_path("tailed stream expired");
}
