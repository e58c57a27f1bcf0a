//! Partitions, delays and lost connections.

use std::rc::Rc;

use super::{draw_victim, hold_fault};
use crate::cluster::Cluster;
use crate::random::{draw_chance, draw_duration, draw_option, draw_range, draw_seed};

/// Blocks what one node sends, what it receives, or both.
pub(super) async fn isolate_one_node(cluster: Rc<Cluster>) {
    let node = draw_victim(&cluster).id;
    let (blocks_sending, blocks_receiving) =
        draw_option(&[(true, true), (true, true), (true, false), (false, true)]);
    let paths = cluster.list_paths(|source, destination| {
        (blocks_sending && source == node) || (blocks_receiving && destination == node)
    });
    let _partition = cluster.block_paths(paths);
    hold_fault(&cluster).await;
}

pub(super) async fn split_cluster(cluster: Rc<Cluster>) {
    let side_bits = draw_seed();
    let get_side = |node: tailwater_types::NodeId| side_bits >> (node.0 % 64) & 1;
    let _partition = cluster
        .block_paths(cluster.list_paths(|source, destination| get_side(source) != get_side(destination)));
    hold_fault(&cluster).await;
}

/// Gives partial and one-way partitions.
pub(super) async fn block_random_paths(cluster: Rc<Cluster>) {
    let mut paths = cluster.list_paths(|_, _| draw_chance(0.25));
    if draw_chance(0.5) {
        paths.extend(paths.clone().into_iter().map(|(source, destination)| (destination, source)));
    }
    let _partition = cluster.block_paths(paths);
    hold_fault(&cluster).await;
}

pub(super) async fn delay_random_paths(cluster: Rc<Cluster>) {
    let _delay = cluster.delay_paths(cluster.list_paths(|_, _| draw_chance(0.4)), draw_duration(10, 800));
    hold_fault(&cluster).await;
}

pub(super) async fn reset_connections(cluster: Rc<Cluster>) {
    let probability = draw_range(0.05..1.0);
    for _ in 0..draw_range(1..10) {
        cluster.network.reset_links(|_| draw_chance(probability));
        cluster.faults_ended.sleep_unless_raised(draw_duration(5, 400)).await;
    }
}
