//! The faults whose effect on latency is measured.

use std::time::Duration;

use rustix::process::Signal;

use super::sync_delay::SyncDelay;
use crate::run::cluster::Cluster;
use crate::run::network::{Host, LinkFault};

/// The index of the node that fails.
pub const FAULTY_NODE: usize = 1;
/// The interval between calls of [`Fault::advance`].
pub const STEP_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// All that one node sends takes 100 ms longer
    Delay,
    /// The fsyncs of one node take 200 ms
    SlowSync,
    /// The fsyncs of all nodes take 500 ms
    SlowSyncAll,
    /// One node is stopped for 60 ms in every 80
    SlowCpu,
    /// One node is cut off from its peers, but not from its clients
    Isolate,
    /// One node is stopped
    Pause,
    /// One node is killed, and then restarted
    Kill,
    /// One node is killed, and then restarted with an empty disk
    Wipe,
    /// One node gets SIGTERM, and is then restarted
    Terminate,
}

impl Fault {
    pub fn begin(self, cluster: &mut Cluster, sync_delay: &SyncDelay) -> anyhow::Result<()> {
        let (host, peers) = (Host::Node(FAULTY_NODE), (0..cluster.nodes.len()).map(Host::Node));
        let set_sync_delay = |nodes: std::ops::Range<usize>, delay| {
            let processes = cluster.nodes[nodes].iter().flatten();
            sync_delay.set_process_delays(processes.map(|process| (process.get_pid(), delay)).collect());
        };
        match self {
            Self::Delay => peers.chain([Host::Client, Host::ObjectStore]).for_each(|receiver| {
                cluster.network.set_fault(host, receiver, LinkFault::Latency(Duration::from_millis(100)))
            }),
            Self::SlowSync => set_sync_delay(FAULTY_NODE..FAULTY_NODE + 1, Duration::from_millis(200)),
            Self::SlowSyncAll => set_sync_delay(0..cluster.nodes.len(), Duration::from_millis(500)),
            Self::Isolate => {
                peers.for_each(|peer| cluster.network.set_two_way_fault(host, peer, LinkFault::Hold))
            }
            Self::SlowCpu | Self::Pause => cluster.send_signal(FAULTY_NODE, Signal::STOP),
            Self::Kill => cluster.kill_node(FAULTY_NODE),
            Self::Wipe => cluster.wipe_node(FAULTY_NODE)?,
            Self::Terminate => cluster.send_signal(FAULTY_NODE, Signal::TERM),
        }
        Ok(())
    }

    pub fn advance(self, cluster: &mut Cluster, step: u32) {
        if self == Self::SlowCpu {
            cluster.send_signal(FAULTY_NODE, if step % 4 == 3 { Signal::CONT } else { Signal::STOP });
        }
    }

    pub fn end(self, cluster: &mut Cluster, sync_delay: &SyncDelay) -> anyhow::Result<()> {
        sync_delay.set_process_delays(Vec::new());
        if self == Self::Terminate {
            cluster.terminate_node(FAULTY_NODE)?;
        }
        cluster.heal_faults()
    }
}
