//! The state of the path from each node to each other node.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tailwater_types::{NodeId, RunId, WorkerIndex};
use tokio::time::Instant;

use super::link::{Link, Traffic};
use crate::cluster::Cluster;
use crate::random::draw_range;
use crate::settings::BulkRate;
use crate::signal::FaultGuard;

/// A source and a destination.
pub(crate) type Path = (NodeId, NodeId);

#[derive(Debug, Clone, Copy, Default)]
struct PathState {
    /// The number of faults that block the path.
    block_count: u32,
    extra_delay: Duration,
}

/// The inbound link of a node, which all its connections share.
struct Bottleneck {
    rate: BulkRate,
    /// When its last transfer ends.
    idle_at: Instant,
}

pub(crate) struct Network {
    max_delay: Duration,
    paths: RefCell<FxHashMap<Path, PathState>>,
    bottlenecks: RefCell<FxHashMap<NodeId, Bottleneck>>,
    pub(super) links: RefCell<Vec<Weak<Link>>>,
    /// For each receiving run, sending node and sending worker, the run whose connection is being read.
    pub(super) readers: RefCell<FxHashMap<(RunId, NodeId, WorkerIndex), RunId>>,
}

impl Network {
    pub fn new(max_delay: Duration) -> Self {
        let (paths, bottlenecks, links, readers) = Default::default();
        Self { max_delay, paths, bottlenecks, links, readers }
    }

    pub(super) fn find_inbound_rate(&self, node: NodeId) -> Option<BulkRate> {
        self.bottlenecks.borrow().get(&node).map(|bottleneck| bottleneck.rate)
    }

    /// Queues a transfer of `duration` at the inbound link of `node`, if that is limited, and returns when it ends.
    pub(super) fn queue_inbound_transfer(&self, node: NodeId, duration: Duration) -> Option<Instant> {
        self.bottlenecks.borrow_mut().get_mut(&node).map(|bottleneck| {
            bottleneck.idle_at = bottleneck.idle_at.max(Instant::now()) + duration;
            bottleneck.idle_at
        })
    }

    fn get_path_state(&self, path: Path) -> PathState {
        self.paths.borrow().get(&path).copied().unwrap_or_default()
    }

    pub fn is_open(&self, path: Path) -> bool {
        self.get_path_state(path).block_count == 0
    }

    pub fn draw_delay(&self, path: Path) -> Duration {
        let delay = Duration::from_millis(draw_range(0..=self.max_delay.as_millis() as u64));
        delay + self.get_path_state(path).extra_delay
    }

    fn list_links(&self) -> Vec<Rc<Link>> {
        let mut links = self.links.borrow_mut();
        links.retain(|link| link.strong_count() > 0);
        links.iter().filter_map(Weak::upgrade).collect()
    }

    /// Returns the traffic of each link that has had any since the previous call.
    pub fn take_traffic(&self) -> Vec<(Path, Traffic)> {
        let traffic = self.list_links().into_iter().map(|link| (link.path, link.traffic.take()));
        traffic.filter(|(_, traffic)| traffic.message_count > 0).collect()
    }

    /// Makes every link look at the paths and processes again.
    pub fn wake_links(&self) {
        self.list_links().iter().for_each(|link| link.wake());
    }

    /// Closes the connections whose path satisfies `predicate`, which loses their queued messages.
    pub fn reset_links(&self, mut predicate: impl FnMut(Path) -> bool) {
        self.list_links().iter().filter(|link| predicate(link.path)).for_each(|link| link.reset());
    }

    fn update_paths(&self, paths: &[Path], update: impl Fn(&mut PathState)) {
        paths.iter().for_each(|path| update(self.paths.borrow_mut().entry(*path).or_default()));
        self.wake_links();
    }
}

impl Cluster {
    /// Returns the paths between two different machines that satisfy `predicate`.
    pub fn list_paths(&self, mut predicate: impl FnMut(NodeId, NodeId) -> bool) -> Vec<Path> {
        let ids: Vec<_> = self.list_machines().iter().map(|machine| machine.id).collect();
        let paths = ids.iter().flat_map(|&source| ids.iter().map(move |&destination| (source, destination)));
        paths
            .filter(|&(source, destination)| source != destination && predicate(source, destination))
            .collect()
    }

    /// Holds back all traffic on `paths`. As with TCP, it arrives late unless the connection times out.
    pub fn block_paths(self: &Rc<Self>, paths: Vec<Path>) -> FaultGuard {
        tracing::info!(?paths, "blocking");
        self.network.update_paths(&paths, |state| state.block_count += 1);
        let cluster = self.clone();
        FaultGuard::new(move || {
            tracing::info!(?paths, "unblocking");
            cluster.network.update_paths(&paths, |state| state.block_count -= 1);
        })
    }

    /// Blocks all paths from and to `node`.
    pub fn isolate_node(self: &Rc<Self>, node: NodeId) -> FaultGuard {
        self.block_paths(self.list_paths(|source, destination| source == node || destination == node))
    }

    /// Limits the large messages that `node` receives from all others together.
    pub fn limit_inbound_rate(self: &Rc<Self>, node: NodeId, rate: BulkRate) -> FaultGuard {
        tracing::info!(%node, ?rate, "limiting the inbound link");
        self.network.bottlenecks.borrow_mut().insert(node, Bottleneck { rate, idle_at: Instant::now() });
        let cluster = self.clone();
        FaultGuard::new(move || _ = cluster.network.bottlenecks.borrow_mut().remove(&node))
    }

    pub fn delay_paths(self: &Rc<Self>, paths: Vec<Path>, delay: Duration) -> FaultGuard {
        tracing::info!(?paths, ?delay, "delaying");
        self.network.update_paths(&paths, |state| state.extra_delay += delay);
        let cluster = self.clone();
        FaultGuard::new(move || cluster.network.update_paths(&paths, |state| state.extra_delay -= delay))
    }
}
