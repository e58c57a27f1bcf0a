//! Seeded random faults within the fault model: at most one node has lost data at any time.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use serde_json::json;
use tailwater_testkit::send_request;

use super::cluster::Cluster;
use super::disk::{copy_directory, corrupt_random_file, snapshot_directory};
use super::network::{Host, LinkFault};
use crate::history::{Entry, HistoryWriter, Recovery};

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// SIGKILL to one node
    Kill,
    /// SIGKILL to every node at once
    KillAll,
    /// SIGTERM to one node
    Terminate,
    /// SIGTERM to one node, which also loses its freshness marker
    RestartContainer,
    /// SIGSTOP to one node
    Pause,
    /// One node's WAL and checkpoint threads stop
    HungDisk,
    /// One node's limit on open files falls to about the number that it has open
    DescriptorLimit,
    /// Nobody reads one node's standard error, and its pipe is full
    StalledLog,
    /// One node loses its links to all others, but not to the clients
    Isolate,
    /// One node cannot send, or cannot receive
    OneWay,
    /// Two nodes lose the link between them
    Partial,
    /// One node's peer connections are reset again and again
    ResetLinks,
    /// One node's links are slow
    SlowLinks,
    /// One node is killed, and loses its freshness marker
    Reboot,
    /// Every node is killed at once, and loses its freshness marker
    RebootAll,
    /// One node returns with an empty disk
    Wipe,
    /// One node returns with an earlier copy of its disk
    Rollback,
    /// A rolled-back node and a lagging node can reach only each other
    StaleQuorum,
    /// A node moves to another machine. Then its old directory and a lagging node can reach only each other
    OldDirectory,
    /// A copy of a running node starts with the same ID
    Duplicate,
    /// A file of one node is corrupt, and then another node is killed
    #[value(alias = "damage")]
    Corruption,
    /// The object store is slow, fails, corrupts reads or stalls
    StoreErrors,
    /// One node cannot reach the object store
    StoreCut,
    /// One node's large PUTs fail
    LargePuts,
    /// One node runs with a mistyped prefix
    OtherPrefix,
    /// The cluster stops, and a copy of all its disks runs on the same bucket
    ClusterCopy,
    /// SIGKILL to the object store
    StoreKill,
    /// A spare node is drained, or the drained one is undrained. Later faults hit the moves
    Drain,
    /// A node is lost permanently and removed, and an empty node with a new ID joins
    Replace,
}

impl Fault {
    fn is_reboot(self) -> bool {
        matches!(self, Self::Reboot | Self::RebootAll)
    }

    fn is_data_loss(self) -> bool {
        matches!(
            self,
            Self::Wipe
                | Self::Rollback
                | Self::StaleQuorum
                | Self::OldDirectory
                | Self::Duplicate
                | Self::Corruption
                | Self::Replace
        )
    }
}

pub struct FaultInjector<'a> {
    pub cluster: &'a mut Cluster,
    history: &'a HistoryWriter,
    rng: StdRng,
    /// The rest of a shuffled list of the faults, so that a short run has each of them.
    pending_faults: Vec<Fault>,
    /// The node that lost data last.
    last_lost_node: Option<usize>,
    /// A node was lost permanently, and may still be a voter of some groups.
    has_removed_voter: bool,
}

impl<'a> FaultInjector<'a> {
    pub fn new(cluster: &'a mut Cluster, history: &'a HistoryWriter, seed: u64) -> Self {
        Self {
            cluster,
            history,
            rng: StdRng::seed_from_u64(seed),
            pending_faults: Vec::new(),
            last_lost_node: None,
            has_removed_voter: false,
        }
    }

    /// Injects one or two of `faults`, leaves them in force for a while, and heals them.
    pub fn run_round(&mut self, faults: &[Fault]) -> anyhow::Result<()> {
        if self.pending_faults.is_empty() {
            self.pending_faults = faults.to_vec();
            self.pending_faults.shuffle(&mut self.rng);
        }
        let fault = self.pending_faults.pop().context("no fault is selected")?;
        // A drained node is never ready, so `/readyz` cannot show that it has recovered from a loss.
        if let Some(node) = self
            .cluster
            .drained_node
            .filter(|&node| fault.is_data_loss() && self.last_lost_node == Some(node))
        {
            self.toggle_drain(node)?;
        }
        // A reboot beside a voter that never returns needs `cluster recover`, which may lose data.
        if fault.is_data_loss() || (fault.is_reboot() && self.has_removed_voter) {
            self.cluster.wait_until_replicated()?;
            self.has_removed_voter = false;
        } else if self.rng.random_bool(0.5) {
            self.cluster.wait_until_ready()?;
        }
        self.sleep_milliseconds(0..1_000);
        let node = self.draw_node(None);
        self.last_lost_node = fault.is_data_loss().then_some(node).or(self.last_lost_node);
        self.inject_fault(fault, node)?;
        let second_fault = *faults.choose(&mut self.rng).expect("faults is not empty");
        let is_membership_change = matches!(fault, Fault::Drain | Fault::Replace);
        let can_be_second = !(second_fault.is_data_loss()
            || matches!(
                second_fault,
                Fault::Drain
                    | Fault::OtherPrefix
                    | Fault::ClusterCopy
                    | Fault::DescriptorLimit
                    | Fault::StalledLog
            )
            || (second_fault.is_reboot() && self.has_removed_voter));
        if can_be_second && (is_membership_change || self.rng.random_bool(0.4)) {
            self.sleep_milliseconds(0..1_500);
            let node = self.draw_node(None);
            self.inject_fault(second_fault, node)?;
        }
        // One outage in ten outlasts the 20 s for which a node retries a request.
        let is_long = self.rng.random_bool(0.1) && self.history.get_time_us() > 60_000_000;
        self.sleep_milliseconds(if is_long { 5_000..25_000 } else { 100..4_000 });
        self.history.write_note("heal");
        self.cluster.heal_faults()?;
        self.replace_corrupt_disk()
    }

    /// Stops `node` gracefully or by a crash, and leaves it down.
    pub fn stop_node(&mut self, node: usize) -> anyhow::Result<()> {
        let fault = [Fault::Terminate, Fault::Kill, Fault::RestartContainer].choose(&mut self.rng);
        self.inject_fault(*fault.expect("the list is not empty"), node)
    }

    /// Corruption can stay undetected, and would then make a later data loss the second one.
    fn replace_corrupt_disk(&mut self) -> anyhow::Result<()> {
        let Some(node) = self.cluster.corrupt_node else { return Ok(()) };
        self.cluster.wait_until_ready()?;
        self.history.write_note(format!("replace the disk of node {node}"));
        self.cluster.wipe_node(node)?;
        self.cluster.corrupt_node = None;
        self.cluster.start_node(node)
    }

    fn sleep_milliseconds(&mut self, range: std::ops::Range<u64>) {
        sleep(Duration::from_millis(self.rng.random_range(range)));
    }

    fn list_nodes(&self, excluded_node: Option<usize>) -> Vec<usize> {
        (0..self.cluster.nodes.len()).filter(|&node| Some(node) != excluded_node).collect()
    }

    fn draw_node(&mut self, excluded_node: Option<usize>) -> usize {
        *self.list_nodes(excluded_node).choose(&mut self.rng).expect("there are several nodes")
    }

    fn set_node_links(&self, node: usize, fault: LinkFault) {
        for peer in self.list_nodes(Some(node)) {
            self.cluster.network.set_two_way_fault(Host::Node(node), Host::Node(peer), fault);
        }
    }

    pub fn inject_fault(&mut self, fault: Fault, node: usize) -> anyhow::Result<()> {
        self.cluster.check_processes()?;
        self.history.write_note(format!("{fault:?}, node {node}"));
        let (network, host) = (self.cluster.network.clone(), Host::Node(node));
        match fault {
            Fault::Kill | Fault::Reboot => self.kill_nodes(&[node], fault == Fault::Reboot),
            Fault::KillAll | Fault::RebootAll => {
                self.kill_nodes(&self.list_nodes(None), fault == Fault::RebootAll)
            }
            Fault::Terminate => self.cluster.terminate_node(node)?,
            Fault::RestartContainer => {
                self.cluster.terminate_node(node)?;
                self.cluster.remove_marker(node);
            }
            Fault::Pause => self.cluster.send_signal(node, Signal::STOP),
            Fault::HungDisk => self.stop_disk_threads(node)?,
            Fault::DescriptorLimit => self.limit_descriptors(node)?,
            Fault::StalledLog => self.stall_log_reader(node)?,
            Fault::Isolate => self.set_node_links(node, LinkFault::Hold),
            Fault::OneWay => self.cut_one_direction(node),
            Fault::Partial => {
                network.set_two_way_fault(host, Host::Node(self.draw_node(Some(node))), LinkFault::Hold)
            }
            Fault::ResetLinks => self.reset_links_repeatedly(node),
            Fault::SlowLinks => {
                let delay = Duration::from_millis(self.rng.random_range(20..800));
                self.set_node_links(node, LinkFault::Delay(delay));
            }
            Fault::Wipe => self.cluster.wipe_node(node).and_then(|()| self.restart_node(node))?,
            Fault::Rollback => {
                self.copy_disk(node, copy_directory).and_then(|copy| self.roll_back_disk(node, copy))?
            }
            Fault::StaleQuorum => {
                let copy = self.copy_disk(node, snapshot_directory)?;
                self.offer_stale_quorum(node, |injector| injector.roll_back_disk(node, copy))?;
            }
            Fault::OldDirectory => self.start_old_directory(node)?,
            Fault::Duplicate => self.run_duplicate(node)?,
            Fault::Corruption => self.corrupt_disk(node)?,
            Fault::StoreErrors => self.inject_store_errors()?,
            Fault::StoreCut => network.set_two_way_fault(host, Host::ObjectStore, LinkFault::Hold),
            Fault::LargePuts => {
                self.set_store_faults(&json!({"max_put_bytes": {format!("node-{node}"): 200}}))?
            }
            Fault::OtherPrefix => {
                self.cluster.run_with_other_prefix(node, Duration::from_secs(self.rng.random_range(4..8)))?
            }
            Fault::ClusterCopy => {
                self.cluster.run_cluster_copy(Duration::from_secs(self.rng.random_range(10..16)))?;
                let start_us = self.history.get_time_us();
                let epoch = self.cluster.recover_from_cluster_copy()?;
                let recovery = Recovery { epoch, start_us, end_us: self.history.get_time_us() };
                self.history.write_entry(&Entry::Recovery(recovery));
            }
            Fault::StoreKill => self.cluster.object_store = None,
            Fault::Drain => self.toggle_drain(node)?,
            Fault::Replace => self.replace_node(node)?,
        }
        Ok(())
    }

    fn kill_nodes(&mut self, nodes: &[usize], is_reboot: bool) {
        nodes.iter().for_each(|&node| self.cluster.send_signal(node, Signal::STOP));
        nodes.iter().for_each(|&node| self.cluster.kill_node(node));
        nodes.iter().filter(|_| is_reboot).for_each(|&node| self.cluster.remove_marker(node));
    }

    /// Starts a node that has lost data, with or without its marker.
    fn restart_node(&mut self, node: usize) -> anyhow::Result<()> {
        if self.rng.random_bool(0.5) {
            self.history.write_note(format!("node {node} also loses its marker"));
            self.cluster.remove_marker(node);
        }
        self.cluster.start_node(node)
    }

    fn stop_disk_threads(&mut self, node: usize) -> anyhow::Result<()> {
        let Some(process) = &mut self.cluster.nodes[node] else { return Ok(()) };
        let has_workers = process.stop_threads("checkpoint").context("cannot stop a thread with ptrace")? > 0;
        // A node that is still starting has no WAL thread.
        if process.stop_threads("wal")? == 0 {
            self.history
                .write_note(format!("node {node} has no WAL thread; checkpoint threads: {has_workers}"));
        }
        Ok(())
    }

    fn limit_descriptors(&mut self, node: usize) -> anyhow::Result<()> {
        // A node that is starting may exit without a free descriptor.
        self.cluster.wait_until_ready()?;
        let percent = self.rng.random_range(50..=110);
        self.history.write_note(format!("node {node} may have {percent}% of its open files"));
        let process = self.cluster.nodes[node].as_mut().context("the node is down")?;
        process.limit_descriptors(percent).context("cannot set the limit on open files")
    }

    /// The history allows any brief outage, so this requires that the node serves before the fault is healed.
    fn stall_log_reader(&mut self, node: usize) -> anyhow::Result<()> {
        self.cluster.wait_until_ready()?;
        let process = self.cluster.nodes[node].as_ref().context("the node is down")?;
        process.stall_log_reader().context("cannot fill the pipe of the log")?;
        // The node logs the lost connections and the failed uploads.
        self.set_store_faults(&json!({"outage": true}))?;
        self.reset_links_repeatedly(node);
        self.set_store_faults(&json!({}))?;
        let url = format!("{}/v1/stream/harness/stalled-log", self.cluster.get_url(node));
        self.cluster.wait_until("a node with a stalled log stores a write", |_| {
            send_request("PUT", &url, &[], &[]).is_ok_and(|response| response.status < 300)
        })?;
        self.cluster.wait_until_ready()
    }

    fn cut_one_direction(&mut self, node: usize) {
        let is_outgoing = self.rng.random_bool(0.5);
        self.history
            .write_note(format!("node {node} cannot {}", if is_outgoing { "send" } else { "receive" }));
        for peer in self.list_nodes(Some(node)) {
            let (sender, receiver) = if is_outgoing { (node, peer) } else { (peer, node) };
            self.cluster.network.set_fault(Host::Node(sender), Host::Node(receiver), LinkFault::Hold);
        }
    }

    fn reset_links_repeatedly(&mut self, node: usize) {
        for _ in 0..10 {
            self.set_node_links(node, LinkFault::Reset);
            self.sleep_milliseconds(5..60);
            self.cluster
                .network
                .heal_links(|sender, receiver| [sender, receiver].contains(&Host::Node(node)));
            self.sleep_milliseconds(10..300);
        }
    }

    /// Takes a crash-consistent copy with `copy_files`, and lets the node run on.
    fn copy_disk(
        &mut self,
        node: usize,
        copy_files: fn(&Path, &Path) -> std::io::Result<()>,
    ) -> anyhow::Result<PathBuf> {
        let directory = self.cluster.get_data_directory(node);
        let copy = directory.with_extension("copy");
        self.cluster.send_signal(node, Signal::STOP);
        let pid = self.cluster.nodes[node].as_ref().context("the node is down")?.get_pid();
        self.cluster.wait_until("every thread has stopped", |_| has_only_stopped_threads(pid))?;
        copy_files(&directory, &copy).context("cannot copy the data directory")?;
        self.cluster.send_signal(node, Signal::CONT);
        self.sleep_milliseconds(200..3_000);
        Ok(copy)
    }

    fn roll_back_disk(&mut self, node: usize, copy: PathBuf) -> anyhow::Result<()> {
        self.history.write_note(format!("roll back node {node}"));
        self.cluster.wipe_node(node)?;
        fs::rename(copy, self.cluster.get_data_directory(node))?;
        self.restart_node(node)
    }

    fn start_old_directory(&mut self, node: usize) -> anyhow::Result<()> {
        if self.rng.random_bool(0.5) {
            self.cluster.terminate_node(node)?;
        }
        self.cluster.kill_node(node);
        let old_machine = self.cluster.move_to_new_machine(node)?;
        self.cluster.wait_until_replicated()?;
        self.offer_stale_quorum(node, |injector| injector.cluster.return_to_old_machine(node, old_machine))
    }

    fn run_duplicate(&mut self, node: usize) -> anyhow::Result<()> {
        let copy = self.copy_disk(node, snapshot_directory)?;
        // Otherwise the peers refuse the duplicate.
        if self.rng.random_bool(0.7) {
            self.set_node_links(node, LinkFault::Reset);
        }
        let duplicate = self.cluster.start_duplicate(node, copy)?;
        self.sleep_milliseconds(2_000..4_000);
        self.cluster.network.heal_links(|_, _| true);
        self.sleep_milliseconds(1_000..9_000);
        self.cluster.stop_duplicate(node, duplicate)
    }

    fn offer_stale_quorum(
        &mut self,
        node: usize,
        outdate_disk: impl FnOnce(&mut Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let lagging_node = self.draw_node(Some(node));
        self.history.write_note(format!("node {lagging_node} lags"));
        self.set_node_links(lagging_node, LinkFault::Reset);
        self.sleep_milliseconds(1_500..3_000);
        self.set_node_links(node, LinkFault::Reset);
        outdate_disk(self)?;
        let pair = [Host::Node(node), Host::Node(lagging_node)];
        self.cluster
            .network
            .heal_links(|sender, receiver| pair.contains(&sender) && pair.contains(&receiver));
        self.sleep_milliseconds(2_000..3_000);
        Ok(())
    }

    fn corrupt_disk(&mut self, node: usize) -> anyhow::Result<()> {
        ensure!(self.cluster.corrupt_node.replace(node).is_none(), "another node is still corrupt");
        self.cluster.kill_node(node);
        self.history.write_note(corrupt_random_file(&self.cluster.get_data_directory(node), &mut self.rng)?);
        self.restart_node(node)?;
        self.sleep_milliseconds(0..2_000);
        let other_node = self.draw_node(Some(node));
        self.inject_fault(Fault::Kill, other_node)
    }

    fn toggle_drain(&mut self, node: usize) -> anyhow::Result<()> {
        if let Some(node) = self.cluster.drained_node {
            self.history.write_note(format!("undrain node {node}"));
            self.cluster.undrain_node()?;
        } else if self.cluster.nodes.len() > usize::from(self.cluster.config.replica_count) {
            self.cluster.wait_until_replicated()?;
            self.cluster.drained_node = Some(node);
            self.cluster.repeat_cluster_command(&[
                "drain",
                "--no-wait",
                &self.cluster.node_ids[node].to_string(),
            ])?;
        }
        Ok(())
    }

    fn replace_node(&mut self, node: usize) -> anyhow::Result<()> {
        let new_id = self.cluster.node_ids.iter().max().expect("there are nodes") + 1;
        let old_id = std::mem::replace(&mut self.cluster.node_ids[node], new_id);
        self.history.write_note(format!("node.id {new_id} replaces node.id {old_id}"));
        self.cluster.drained_node.take_if(|drained_node| *drained_node == node);
        self.has_removed_voter = true;
        self.cluster.wipe_node(node)?;
        self.cluster.remove_marker(node);
        self.cluster.start_node(node)?;
        self.cluster.repeat_cluster_command(&["remove", "--no-wait", &old_id.to_string()])
    }

    fn inject_store_errors(&mut self) -> anyhow::Result<()> {
        let choices = [
            json!({"latency_p50_ms": 200, "latency_p99_ms": 2_000}),
            json!({"error_rate": 0.3, "ambiguous_error_rate": 0.3}),
            json!({"corrupt_read_rate": 0.3, "ambiguous_error_rate": 0.1}),
            json!({"stall": true}),
            json!({"outage": true}),
        ];
        let faults = choices.choose(&mut self.rng).expect("choices is not empty");
        self.set_store_faults(faults)
    }

    fn set_store_faults(&self, faults: &serde_json::Value) -> anyhow::Result<()> {
        self.history.write_note(faults.to_string());
        if self.cluster.object_store.is_some() { self.cluster.set_store_faults(faults) } else { Ok(()) }
    }
}

fn has_only_stopped_threads(pid: u32) -> bool {
    let mut tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    tasks.all(|task| {
        fs::read_to_string(task.path().join("status")).is_ok_and(|text| text.contains("(stopped)"))
    })
}
