//! CPUs, disks and links stay slow for minutes. Ejection must neither flap nor remove too many nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tailwater_node::{ClusterLayout, Impairment};
use tailwater_types::{Expiry, NodeId};
use tokio::time::{Instant, sleep};

use super::triples::migrate_to_triples;
use crate::client::Client;
use crate::cluster::Cluster;
use crate::faults::{Resource, slow_down_resource};
use crate::machine::Machine;
use crate::random::{draw_duration, draw_option, draw_range};
use crate::run_state::{count_path, verify, with_state};
use crate::settings::Settings;
use crate::signal::wait_until;
use crate::workloads::run_appender;

const CHECK: &str = "ejection";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const SLOW_DURATION: Duration = Duration::from_secs(100);
/// Probations of 5, 20 and 80 s allow three ejections in [`SLOW_DURATION`]. A node may also have to yield its
/// first ejection to a slower node.
const MAX_EJECTION_COUNT: u32 = 4;
/// Each node decides by itself, so too many are ejected until they learn of each other from the coordinator.
const MAX_EXCESS_DURATION: Duration = Duration::from_secs(3);
/// The only slow node is ejected and has handed over its leaderships after this long.
const EJECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// Exceeds the longest probation.
const RETURN_TIMEOUT: Duration = Duration::from_secs(330);
const RESOURCES: [Resource; 3] = [Resource::Cpu, Resource::Disk, Resource::Network];

/// When a resource is slow.
#[derive(Debug, Clone, Copy)]
enum Pattern {
    Constant,
    /// Alternately slow and normal for this long.
    Periodic(Duration),
    /// Normal while the node is ejected, like a node that lacks capacity for its load.
    UnderLoad,
}

pub(super) async fn run_slow_nodes(layout: ClusterLayout) {
    let node_count = draw_option(match layout {
        ClusterLayout::Cells => &[3, 3, 4, 6, 9, 12],
        ClusterLayout::Triples => &[6, 9, 12][..],
    });
    let settings = Settings {
        node_count,
        group_count: 6 * node_count,
        stream_count: 12 * node_count as usize,
        max_record_bytes: 16,
        client_timeout: Some(Duration::from_millis(200)),
        ..Settings::create_production_like()
    };
    let cluster = Cluster::bootstrap(settings).await;
    if layout == ClusterLayout::Triples {
        migrate_to_triples(&cluster).await;
    }
    (0..cluster.settings.stream_count).for_each(|_| drop(cluster.add_stream(Expiry::Retention, false)));
    (0..2 * node_count).for_each(|_| cluster.spawn_client(run_appender(Client::new(&cluster))));
    sleep(Duration::from_secs(3)).await;
    // Any six consecutive seeds cover all cases.
    match with_state(|state| state.seed) % 6 {
        0 => verify_slow_link(&cluster).await,
        1 | 2 => verify_only_slow_node(&cluster).await,
        3 => verify_overloaded_node(&cluster).await,
        _ => verify_random_slow_nodes(&cluster).await,
    }
    cluster.verify_recovery().await;
    wait_until(CHECK, RETURN_TIMEOUT, || {
        let nodes = list_ejected_nodes(&cluster);
        nodes.is_empty().then_some(()).ok_or_else(|| format!("{nodes:?} did not return"))
    })
    .await;
}

/// One slow link is neither node's fault.
async fn verify_slow_link(cluster: &Rc<Cluster>) {
    let (source, destination) = draw_option(&cluster.list_paths(|_, _| true));
    let _delay =
        cluster.delay_paths(vec![(source, destination), (destination, source)], draw_duration(20, 300));
    EjectionMonitor::default().check_ejections(cluster, SLOW_DURATION / 4).await;
    count_path("slow link ejected no node");
}

async fn verify_only_slow_node(cluster: &Rc<Cluster>) {
    let machine = cluster.draw_machine();
    let node = machine.id;
    let _slowness =
        slow_down_resource(cluster, machine.clone(), draw_option(&RESOURCES), draw_duration(100, 400));
    let mut monitor = EjectionMonitor { slow_nodes: [node].into(), ..EjectionMonitor::default() };
    monitor.check_ejections(cluster, EJECTION_TIMEOUT).await;
    for _ in 0..(SLOW_DURATION / 2).as_secs() {
        verify!(CHECK, is_ejected(&machine), "node {node}, the only slow one, is not ejected");
        let sample = machine.get_serving_process().and_then(|process| process.get_sample());
        let groups = &sample.expect("the node is serving").groups;
        let led_group =
            groups.iter().find(|status| status.is_available && status.group.0 < cluster.settings.group_count);
        verify!(CHECK, led_group.is_none(), "the ejected node {node} leads {led_group:?}");
        monitor.check_ejections(cluster, Duration::from_secs(1)).await;
    }
    let ejection_count = monitor.ejection_counts[&node];
    verify!(
        CHECK,
        ejection_count == 1,
        "node {node} was ejected {ejection_count} times for constant slowness"
    );
    count_path("only slow node stayed ejected");
}

async fn verify_overloaded_node(cluster: &Rc<Cluster>) {
    let machine = cluster.draw_machine();
    let mut monitor = EjectionMonitor { slow_nodes: [machine.id].into(), ..EjectionMonitor::default() };
    cluster.spawn_fault(apply_pattern(cluster.clone(), machine, Pattern::UnderLoad, draw_duration(100, 400)));
    monitor.check_ejections(cluster, SLOW_DURATION).await;
}

async fn verify_random_slow_nodes(cluster: &Rc<Cluster>) {
    let (mut machines, mut monitor) = (cluster.list_machines(), EjectionMonitor::default());
    for _ in 0..draw_range(1..=machines.len()) {
        let machine = machines.swap_remove(draw_range(0..machines.len()));
        let pattern = draw_option(&[
            Pattern::Constant,
            Pattern::Periodic(draw_duration(300, 15_000)),
            Pattern::UnderLoad,
        ]);
        tracing::info!(node = %machine.id, ?pattern);
        monitor.slow_nodes.insert(machine.id);
        cluster.spawn_fault(apply_pattern(cluster.clone(), machine, pattern, draw_duration(10, 400)));
    }
    monitor.check_ejections(cluster, SLOW_DURATION).await;
}

async fn apply_pattern(cluster: Rc<Cluster>, machine: Rc<Machine>, pattern: Pattern, delay: Duration) {
    let (resource, start_time) = (draw_option(&RESOURCES), Instant::now());
    let mut slowness = None;
    while cluster.faults_ended.sleep_unless_raised(POLL_INTERVAL).await {
        let is_slow = match pattern {
            Pattern::Constant => true,
            Pattern::Periodic(period) => {
                (start_time.elapsed().as_millis() / period.as_millis()).is_multiple_of(2)
            }
            Pattern::UnderLoad => !is_ejected(&machine),
        };
        if is_slow != slowness.is_some() {
            slowness = is_slow.then(|| slow_down_resource(&cluster, machine.clone(), resource, delay));
        }
    }
}

fn is_ejected(machine: &Machine) -> bool {
    let impairment = machine.get_serving_process().and_then(|process| process.get_node().get_impairment());
    matches!(impairment, Some(Impairment::Slow(_)))
}

fn list_ejected_nodes(cluster: &Cluster) -> BTreeSet<NodeId> {
    cluster.list_machines().iter().filter(|machine| is_ejected(machine)).map(|machine| machine.id).collect()
}

/// Returns whether two of `nodes` are in one triple.
fn share_triple(cluster: &Cluster, nodes: &BTreeSet<NodeId>) -> bool {
    let map = cluster.list_serving_processes()[0].get_node().get_cluster_map().expect("the node is serving");
    let count_nodes = |voters: &[NodeId]| voters.iter().filter(|node| nodes.contains(node)).count();
    map.get_layout() == ClusterLayout::Triples
        && map.groups.iter().any(|placement| count_nodes(&placement.voters) > 1)
}

#[derive(Default)]
struct EjectionMonitor {
    /// The only nodes that may be ejected.
    slow_nodes: BTreeSet<NodeId>,
    ejected_nodes: BTreeSet<NodeId>,
    ejection_counts: BTreeMap<NodeId, u32>,
    /// Since when too many nodes are ejected.
    excess_start_time: Option<Instant>,
}

impl EjectionMonitor {
    async fn check_ejections(&mut self, cluster: &Cluster, duration: Duration) {
        let end_time = Instant::now() + duration;
        while Instant::now() < end_time {
            sleep(POLL_INTERVAL).await;
            let nodes = list_ejected_nodes(cluster);
            for node in nodes.difference(&self.ejected_nodes) {
                verify!(CHECK, self.slow_nodes.contains(node), "node {node} is ejected, but not slow");
                let count = self.ejection_counts.entry(*node).or_default();
                *count += 1;
                count_path(if *count == 1 { "node ejected" } else { "node ejected again" });
                verify!(CHECK, *count <= MAX_EJECTION_COUNT, "node {node} was ejected {count} times");
            }
            let has_excess = nodes.len() > (cluster.settings.node_count as usize / 4).max(1)
                || share_triple(cluster, &nodes);
            self.excess_start_time = has_excess.then(|| self.excess_start_time.unwrap_or_else(Instant::now));
            let excess_duration = self.excess_start_time.map_or(Duration::ZERO, |time| time.elapsed());
            verify!(CHECK, excess_duration <= MAX_EXCESS_DURATION, "too many nodes are ejected: {nodes:?}");
            self.ejected_nodes = nodes;
        }
    }
}
