//! Measures each node's peers and the messages for each append, at a fixed append rate for each node.
//!
//! `--log tailwater_sim::scenarios=info` prints the results. See `journal/cells.md`.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use tailwater_types::{Expiry, GroupId, Outcome};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use crate::client::Client;
use crate::cluster::Cluster;
use crate::process::Process;
use crate::random::{draw_option, sleep_up_to};
use crate::run_state::verify;
use crate::settings::Settings;
use crate::workloads::{append_record, append_to_every_stream, read_back_every_stream};

const CHECK: &str = "peer traffic";
const GROUP_COUNT: u32 = 3072;
const STREAMS_PER_GROUP: u32 = 4;
/// With `MAX_THINK_TIME`, about 100 appends per second and node.
const CLIENTS_PER_NODE: u32 = 10;
const MAX_THINK_TIME: Duration = Duration::from_millis(190);
/// Leaderships reach their preferred nodes in this time.
const WARM_UP_DURATION: Duration = Duration::from_secs(20);
const PHASE_DURATION: Duration = Duration::from_secs(5);
/// The other nodes of the largest cell, and the voters of the metadata group.
const MAX_ROUTED_PEER_COUNT: usize = 19;
/// A larger cluster forwards through a grid.
const MAX_MESH_NODE_COUNT: u32 = 100;
/// An entry goes to two followers, which acknowledge it. The remainder allows for the variation of periodic traffic.
const MAX_MESSAGES_PER_ROUTED_APPEND: f64 = 4.5;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Load {
    Idle,
    /// Each append goes to its leader.
    Routed,
    /// Each append goes to a random node.
    Unrouted,
}

/// The traffic of one phase.
struct Measurement {
    append_count: u64,
    message_count: u64,
    /// How many nodes each node sent to, in ascending order.
    peer_counts: Vec<usize>,
}

/// What the clients of one phase share.
struct Phase {
    cluster: Rc<Cluster>,
    load: Load,
    end_time: Instant,
    processes: Vec<Rc<Process>>,
    leaders: BTreeMap<GroupId, Rc<Process>>,
    append_count: Cell<u64>,
}

impl Phase {
    async fn run_client(self: Rc<Self>) {
        sleep_up_to(MAX_THINK_TIME).await;
        while Instant::now() < self.end_time {
            let stream = self.cluster.draw_stream();
            let process = match self.load {
                Load::Routed => self.leaders[&stream.name.get_group(GROUP_COUNT)].clone(),
                Load::Idle | Load::Unrouted => draw_option(&self.processes),
            };
            let client = Client { process: Some(process), ..Client::new(&self.cluster) };
            let result = append_record(&client, &stream).await;
            verify!(CHECK, matches!(result, Ok(Outcome::Appended(_))), "an append gave {result:?}");
            self.append_count.set(self.append_count.get() + 1);
            sleep_up_to(MAX_THINK_TIME).await;
        }
    }
}

pub(super) async fn run_peer_traffic(node_count: u32) {
    let mut settings = Settings {
        node_count,
        group_count: GROUP_COUNT,
        // A node then has one link for each peer.
        max_worker_count: 1,
        sample_interval: Duration::from_secs(5),
        ..Settings::create_production_like()
    };
    settings.node.wal_file_bytes = 64 << 10;
    settings.node.flush_interval = Duration::from_secs(60);
    let cluster = Cluster::bootstrap(settings).await;
    (0..GROUP_COUNT * STREAMS_PER_GROUP).for_each(|_| drop(cluster.add_stream(Expiry::Retention, false)));
    append_to_every_stream(&cluster).await;
    sleep(WARM_UP_DURATION).await;
    let idle = measure_traffic(&cluster, Load::Idle).await;
    let routed = measure_traffic(&cluster, Load::Routed).await;
    let unrouted = measure_traffic(&cluster, Load::Unrouted).await;

    if node_count <= MAX_MESH_NODE_COUNT {
        // The coordinator has the most peers, because it answers every node's reports.
        let peer_count = routed.peer_counts[routed.peer_counts.len() - 2];
        verify!(
            CHECK,
            peer_count <= MAX_ROUTED_PEER_COUNT,
            "a node has {peer_count} peers with routed clients"
        );
    } else {
        // A row and a column of the grid, also for the coordinator.
        let max_peer_count = 2 * node_count.isqrt() as usize + MAX_ROUTED_PEER_COUNT;
        for peer_count in
            [&idle, &routed, &unrouted].map(|phase| phase.peer_counts[phase.peer_counts.len() - 1])
        {
            verify!(
                CHECK,
                peer_count <= max_peer_count,
                "a node has {peer_count} peers, over {max_peer_count}"
            );
        }
    }
    let message_ratio =
        routed.message_count.saturating_sub(idle.message_count) as f64 / routed.append_count as f64;
    verify!(
        CHECK,
        message_ratio <= MAX_MESSAGES_PER_ROUTED_APPEND,
        "a routed append adds {message_ratio:.1} messages"
    );
    read_back_every_stream(&cluster).await;
}

async fn measure_traffic(cluster: &Rc<Cluster>, load: Load) -> Measurement {
    let phase = Rc::new(Phase {
        cluster: cluster.clone(),
        load,
        end_time: Instant::now() + PHASE_DURATION,
        processes: cluster.list_serving_processes(),
        leaders: list_leaders(cluster),
        append_count: Cell::new(0),
    });
    cluster.network.take_traffic();
    let client_count = if load == Load::Idle { 0 } else { CLIENTS_PER_NODE * cluster.settings.node_count };
    let clients: Vec<_> = (0..client_count).map(|_| spawn_local(phase.clone().run_client())).collect();
    sleep(PHASE_DURATION).await;
    let (traffic, append_count) = (cluster.network.take_traffic(), phase.append_count.get());
    join_all(clients).await;

    let mut peer_counts = vec![0; phase.processes.len()];
    traffic.iter().for_each(|((source, _), _)| peer_counts[source.0 as usize - 1] += 1);
    peer_counts.sort_unstable();
    let message_count = traffic.iter().map(|(_, traffic)| traffic.message_count).sum();
    let frame_count: u64 = traffic.iter().map(|(_, traffic)| traffic.frame_count).sum();
    let (median_peer_count, largest_peer_counts) =
        (peer_counts[peer_counts.len() / 2], &peer_counts[peer_counts.len() - 2..]);
    tracing::info!(?load, append_count, message_count, frame_count, median_peer_count, ?largest_peer_counts);
    Measurement { append_count, message_count, peer_counts }
}

fn list_leaders(cluster: &Cluster) -> BTreeMap<GroupId, Rc<Process>> {
    let mut leaders = BTreeMap::new();
    for process in cluster.list_serving_processes() {
        let sample = process.get_sample().expect("the warm-up exceeds the sample interval");
        let led_groups = sample.groups.iter().filter(|status| status.is_available);
        leaders.extend(led_groups.map(|status| (status.group, process.clone())));
    }
    leaders
}
