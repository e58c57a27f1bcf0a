//! Server processes on loopback, connected to each other and to the object store through the proxies.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, bail, ensure};
use rustix::process::Signal;
use serde_json::{Value, json};
use tailwater_storage::MappedMarker;
use tailwater_testkit::{
    BucketCensus, PortRange, are_groups_available, fetch_json, fetch_metric, fetch_text,
};
use tokio::runtime::Handle;

use super::network::{Host, Network};
use super::process::Process;

/// Only detects a hang; it is not a statement about speed.
const WAIT_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The ports of a node. The object store has the first port of the range.
#[derive(Clone, Copy)]
enum NodePort {
    Http = 1,
    Peer,
    PeerProxy,
    StoreProxy,
}

#[derive(Clone)]
pub struct ClusterConfig {
    /// Runs the object store and the commands.
    pub program: PathBuf,
    /// The executable with which each node starts next. Its length is the number of nodes.
    pub node_programs: Vec<PathBuf>,
    pub directory: PathBuf,
    pub group_count: u32,
    pub replica_count: u8,
    /// `KEY=VALUE` for every node. A later one wins.
    pub settings: Vec<String>,
    /// A node's index, and `KEY=VALUE` for only that node.
    pub node_settings: Vec<(usize, String)>,
    /// Added to every link.
    pub round_trip: Duration,
}

impl ClusterConfig {
    pub fn get_store_directory(&self) -> PathBuf {
        self.directory.join("objects")
    }
}

pub struct Cluster {
    pub config: ClusterConfig,
    pub network: Arc<Network>,
    /// `None` while a node is down.
    pub nodes: Vec<Option<Process>>,
    /// The `node.id` of each node. A replacement has the index and the ports of its predecessor.
    pub node_ids: Vec<u32>,
    pub object_store: Option<Process>,
    /// A node whose files were corrupt, and which may therefore exit with an error.
    pub corrupt_node: Option<usize>,
    /// A node that is draining or drained, and therefore not ready.
    pub drained_node: Option<usize>,
    ended_peak_memory_bytes: u64,
    ports: PortRange,
}

impl Cluster {
    pub fn start(config: ClusterConfig, runtime: &Handle) -> anyhow::Result<Self> {
        let (groups, replicas) = (config.group_count.to_string(), config.replica_count.to_string());
        let mut cluster = Self::start_empty_nodes(config, runtime)?;
        cluster.run_cluster_command(
            0,
            &["init", "--groups", &groups, "--replicas", &replicas, "--timeout", "3m"],
        )?;
        cluster.wait_until_ready()?;
        Ok(cluster)
    }

    pub fn start_empty_nodes(config: ClusterConfig, runtime: &Handle) -> anyhow::Result<Self> {
        let node_count = config.node_programs.len();
        let mut cluster = Self {
            network: Network::new(runtime, config.round_trip),
            nodes: (0..node_count).map(|_| None).collect(),
            node_ids: (1..=node_count as u32).collect(),
            object_store: None,
            corrupt_node: None,
            drained_node: None,
            ended_peak_memory_bytes: 0,
            ports: PortRange::reserve(),
            config,
        };
        for node in 0..cluster.nodes.len() {
            let (host, get_port) = (Host::Node(node), |port| cluster.get_port(node, port));
            let store = (Host::ObjectStore, cluster.ports.get_first_port());
            cluster
                .network
                .start_proxy((None, get_port(NodePort::PeerProxy)), (host, get_port(NodePort::Peer)))?;
            cluster.network.start_proxy((Some(host), get_port(NodePort::StoreProxy)), store)?;
        }
        cluster.start_stopped_processes()?;
        Ok(cluster)
    }

    fn get_port(&self, node: usize, port: NodePort) -> u16 {
        self.ports.get_first_port() + 4 * node as u16 + port as u16
    }

    fn get_address(&self, node: usize, port: NodePort) -> String {
        format!("127.0.0.1:{}", self.get_port(node, port))
    }

    pub fn get_url(&self, node: usize) -> String {
        format!("http://{}", self.get_address(node, NodePort::Http))
    }

    pub fn list_urls(&self) -> Vec<String> {
        (0..self.nodes.len()).map(|node| self.get_url(node)).collect()
    }

    pub fn get_store_url(&self) -> String {
        format!("http://127.0.0.1:{}", self.ports.get_first_port())
    }

    pub fn get_data_directory(&self, node: usize) -> PathBuf {
        self.config.directory.join(format!("node-{node}"))
    }

    /// Runs `tailwater cluster` against `node`.
    pub fn run_cluster_command(&self, node: usize, arguments: &[&str]) -> anyhow::Result<()> {
        let mut command = Command::new(&self.config.program);
        let output = command.args(["cluster", "--endpoint", &self.get_url(node)]).args(arguments).output()?;
        ensure!(
            output.status.success(),
            "cluster {arguments:?}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    }

    /// Repeats a `tailwater cluster` command until a node accepts it.
    pub fn repeat_cluster_command(&mut self, arguments: &[&str]) -> anyhow::Result<()> {
        let (mut nodes, mut result) = ((0..self.nodes.len()).cycle(), Ok(()));
        let wait_result = self.wait_until("a cluster command succeeds", |cluster| {
            result = cluster.run_cluster_command(nodes.next().expect("cycle is endless"), arguments);
            result.is_ok()
        });
        wait_result.with_context(|| format!("the last result is {result:?}"))
    }

    /// Undrains [`Self::drained_node`], if there is one.
    pub fn undrain_node(&mut self) -> anyhow::Result<()> {
        let Some(node) = self.drained_node.take() else { return Ok(()) };
        self.repeat_cluster_command(&["undrain", &self.node_ids[node].to_string()])
    }

    pub fn build_node_command(&self, node: usize) -> Command {
        let seeds: Vec<_> =
            (0..self.nodes.len()).map(|seed| self.get_address(seed, NodePort::PeerProxy)).collect();
        let data_directory = self.get_data_directory(node);
        let node_settings = [
            format!("node.id={}", self.node_ids[node]),
            format!("node.data_dir={}", data_directory.display()),
            format!("http.listen={}", self.get_address(node, NodePort::Http)),
            format!("peer.listen={}", self.get_address(node, NodePort::Peer)),
            format!("peer.advertise={}", seeds[node]),
            format!("cluster.seeds={}", seeds.join(",")),
            format!("object_store.endpoint=http://{}", self.get_address(node, NodePort::StoreProxy)),
            "object_store.url=s3://harness".into(),
            format!("object_store.access_key_id=node-{node}"),
            "object_store.secret_access_key=harness".into(),
        ];
        let mut command = Command::new(&self.config.node_programs[node]);
        command.args(["server", "--insecure"]);
        command
            .args(node_settings.iter().chain(&self.config.settings).flat_map(|setting| ["--set", setting]));
        let own_settings = self.config.node_settings.iter().filter(|(index, _)| *index == node);
        command.args(own_settings.flat_map(|(_, setting)| ["--set", setting]));
        command
    }

    pub fn start_node(&mut self, node: usize) -> anyhow::Result<()> {
        let log_path = self.get_data_directory(node).with_extension("log");
        let process = Process::start(&mut self.build_node_command(node), &log_path)?;
        self.network.register_node(node, process.get_pid());
        self.nodes[node] = Some(process);
        Ok(())
    }

    fn start_stopped_processes(&mut self) -> anyhow::Result<()> {
        if self.object_store.is_none() {
            let (mut command, directory) =
                (Command::new(&self.config.program), self.config.get_store_directory());
            command.args(["object-store", "--listen", &format!("127.0.0.1:{}", self.ports.get_first_port())]);
            command.arg("--data-dir").arg(&directory);
            self.object_store = Some(Process::start(&mut command, &directory.with_extension("log"))?);
            self.wait_until("the object store answers", |cluster| cluster.get_store_stats().is_some())?;
        }
        for node in 0..self.nodes.len() {
            if self.nodes[node].is_none() {
                self.start_node(node)?;
            }
        }
        Ok(())
    }

    pub fn send_signal(&mut self, node: usize, signal: Signal) {
        if let Some(process) = &mut self.nodes[node] {
            process.send_signal(signal);
        }
    }

    pub fn kill_node(&mut self, node: usize) {
        self.ended_peak_memory_bytes = self.get_peak_memory_bytes();
        self.nodes[node] = None;
    }

    /// Sends SIGTERM, and waits for the node to exit.
    pub fn terminate_node(&mut self, node: usize) -> anyhow::Result<()> {
        self.ended_peak_memory_bytes = self.get_peak_memory_bytes();
        let Some(mut process) = self.nodes[node].take() else { return Ok(()) };
        process.resume_threads();
        process.send_signal(Signal::TERM);
        self.wait_until("a node exits after SIGTERM", |_| process.get_exit_status().is_some())?;
        let status = process.wait_for_exit();
        // A process that has just started has no signal handler yet.
        let is_expected =
            status.success() || std::os::unix::process::ExitStatusExt::signal(&status) == Some(libc::SIGTERM);
        ensure!(
            is_expected || self.corrupt_node == Some(node),
            "node {node}: {status}\n{}",
            process.read_log_tail()
        );
        Ok(())
    }

    /// Removes a node's freshness marker, as a reboot does.
    pub fn remove_marker(&self, node: usize) {
        // A node that was killed while it started may have none.
        Self::get_marker_path(&self.get_data_directory(node)).and_then(fs::remove_file).ok();
    }

    pub fn get_marker_path(data_directory: &Path) -> std::io::Result<PathBuf> {
        MappedMarker::get_path(Path::new(MappedMarker::DEFAULT_DIRECTORY), data_directory)
    }

    pub fn wipe_node(&mut self, node: usize) -> anyhow::Result<()> {
        self.kill_node(node);
        let directory = self.get_data_directory(node);
        Ok(fs::remove_dir_all(&directory).and_then(|()| fs::create_dir(&directory))?)
    }

    /// Ends every fault, and starts whatever is down.
    pub fn heal_faults(&mut self) -> anyhow::Result<()> {
        self.network.heal_links(|_, _| true);
        self.nodes.iter_mut().flatten().for_each(Process::resume_threads);
        self.check_processes()?;
        self.start_stopped_processes()?;
        self.set_store_faults(&json!({}))
    }

    /// Lets [`Self::heal_faults`] restart the nodes that have ended by themselves.
    pub fn remove_ended_processes(&mut self) {
        for process in &mut self.nodes {
            process.take_if(|process| process.get_exit_status().is_some());
        }
    }

    /// Fails if a process has ended by itself, unless a corrupt node has stopped with an error message.
    pub fn check_processes(&mut self) -> anyhow::Result<()> {
        for node in 0..self.nodes.len() {
            let Some(process) = &mut self.nodes[node] else { continue };
            let Some(status) = process.get_exit_status() else { continue };
            let description = format!("node {node} ended with {status}:\n{}", process.read_log_tail());
            ensure!(self.corrupt_node == Some(node) && status.code() == Some(1), description);
            eprintln!("{description}");
            self.nodes[node] = None;
        }
        let status = self.object_store.as_mut().and_then(|process| process.get_exit_status());
        ensure!(status.is_none(), "the object store ended with {status:?}");
        Ok(())
    }

    pub fn wait_until(
        &mut self,
        description: &str,
        mut is_satisfied: impl FnMut(&Self) -> bool,
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while !is_satisfied(self) {
            self.check_processes()?;
            if Instant::now() > deadline {
                bail!("timeout of {WAIT_TIMEOUT:?} while waiting until {description}");
            }
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Waits until every running node is ready and sees a leader for every group. None may be paused.
    pub fn wait_until_ready(&mut self) -> anyhow::Result<()> {
        for node in 0..self.nodes.len() {
            let is_ready = |cluster: &Self| {
                cluster.nodes[node].is_none()
                    || ((cluster.drained_node == Some(node)
                        || fetch_text(&cluster.get_url(node), "/readyz").is_some())
                        && are_groups_available(&cluster.get_url(node)))
            };
            self.wait_until("every node is ready", is_ready)
                .with_context(|| format!("node {node} reports {}", json!(self.get_status(node))))?;
        }
        Ok(())
    }

    /// Waits until the members are the running nodes, and each group has all its replicas.
    pub fn wait_until_replicated(&mut self) -> anyhow::Result<()> {
        self.wait_until_ready()?;
        let is_replicated = |cluster: &Self| {
            cluster.get_status(0).is_some_and(|status| {
                let member_count = status["nodes"].as_array().map_or(0, Vec::len);
                status["groups_under_replicated"] == 0 && member_count == cluster.nodes.len()
            })
        };
        self.wait_until("every group has all its replicas", is_replicated)
            .with_context(|| format!("node 0 reports {}", json!(self.get_status(0))))
    }

    pub fn get_status(&self, node: usize) -> Option<Value> {
        fetch_json(&self.get_url(node), "/v1/cluster/status")
    }

    /// Returns the sum of the series of `tailwater_{name}` on a node.
    pub fn get_metric(&self, node: usize, name: &str) -> Option<u64> {
        fetch_metric(&self.get_url(node), &format!("tailwater_{name}")).map(|value| value as u64)
    }

    pub fn sum_metric(&self, name: &str) -> Option<u64> {
        let running_nodes = (0..self.nodes.len()).filter(|&node| self.nodes[node].is_some());
        running_nodes.map(|node| self.get_metric(node, name)).sum()
    }

    /// Returns the greatest resident memory that any node has had.
    pub fn get_peak_memory_bytes(&self) -> u64 {
        let peaks = self.nodes.iter().flatten().map(|process| process.get_memory_bytes("VmHWM"));
        peaks.fold(self.ended_peak_memory_bytes, u64::max)
    }

    pub fn get_store_stats(&self) -> Option<Value> {
        fetch_json(&self.get_store_url(), "/_stats")
    }

    pub fn count_objects(&self) -> Option<BucketCensus> {
        BucketCensus::fetch_from_store(&self.get_store_url())
    }

    pub fn set_store_faults(&self, faults: &Value) -> anyhow::Result<()> {
        tailwater_testkit::set_store_faults(&self.get_store_url(), &faults.to_string())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for node in 0..self.nodes.len() {
            self.kill_node(node);
            self.remove_marker(node);
        }
    }
}
