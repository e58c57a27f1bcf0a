//! A `tailwater dev` cluster with process and object store faults.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, kill_process_group, waitid};
use serde::Deserialize;
use serde_json::Value;
use tailwater_storage::MappedMarker;
use tempfile::TempDir;

use crate::process::Process;
use crate::{PortRange, are_groups_available, fetch_json, fetch_metric, fetch_text, wait_until};

const LOG_TAIL_LINE_COUNT: usize = 40;

/// The shape and the settings of a [`TestCluster`].
#[derive(Debug, Clone)]
pub struct ClusterOptions {
    /// Number of nodes.
    pub node_count: u16,
    /// Number of groups.
    pub group_count: u32,
    /// Further arguments of `tailwater dev`.
    pub arguments: Vec<String>,
}

impl Default for ClusterOptions {
    /// Three nodes of two threads, and 24 groups.
    fn default() -> Self {
        Self { node_count: 3, group_count: 24, arguments: Vec::new() }.with_setting("node.threads", "2")
    }
}

impl ClusterOptions {
    /// Adds a setting for every node. It overrides an earlier one with the same key.
    pub fn with_setting(mut self, key: &str, value: &str) -> Self {
        self.arguments.extend(["--set".into(), format!("{key}={value}")]);
        self
    }
}

/// The object store's `/_stats`. Request counts start at zero with each run of its process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
pub struct StoreStats {
    /// Number of stored objects, without the groups' reference lists.
    pub object_count: u64,
    /// Total size of the stored objects.
    pub stored_bytes: u64,
    /// PUT requests.
    pub put_count: u64,
    /// GET requests.
    pub get_count: u64,
    /// LIST requests.
    pub list_count: u64,
    /// DELETE requests.
    pub delete_count: u64,
}

#[derive(Deserialize)]
struct ClusterFile {
    nodes: Vec<Process>,
    object_store: Process,
}

/// The `tailwater dev` process. It leads a process group that has every process of the cluster.
struct Supervisor(Child);

impl Supervisor {
    /// Runs `command`, and waits for the `cluster.json` that it writes in `directory`.
    fn start(command: &mut Command, directory: &Path) -> (Self, ClusterFile) {
        let (log_path, cluster_path) = (directory.join("dev.log"), directory.join("cluster.json"));
        // The file of an earlier run must not pass for this run's.
        let _ = fs::remove_file(&cluster_path);
        let log = File::create(&log_path).expect("cannot create the log");
        let child = command.process_group(0).stdin(Stdio::piped()).stderr(log).spawn();
        let supervisor = Self(child.expect("cannot run tailwater dev"));
        wait_until("tailwater dev has written cluster.json", || {
            let read_log = || fs::read_to_string(&log_path).unwrap_or_default();
            assert!(!supervisor.has_ended(), "tailwater dev failed: {}", read_log());
            cluster_path.exists()
        });
        let content = fs::read(cluster_path).expect("cannot read cluster.json");
        (supervisor, serde_json::from_slice(&content).expect("invalid cluster.json"))
    }

    /// Leaves the process unreaped, so that no other process group can get its ID before `drop`.
    fn has_ended(&self) -> bool {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(Pid::from_child(&self.0)), options)
            .expect("cannot wait for tailwater dev")
            .is_some()
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.0), Signal::KILL);
        let _ = self.0.wait();
    }
}

/// A running cluster. Nodes are addressed by index, from zero. Dropping it kills every process.
pub struct TestCluster {
    supervisor: Supervisor,
    nodes: Vec<Process>,
    object_store: Process,
    command: Command,
    directory: TempDir,
    ports: PortRange,
}

impl TestCluster {
    /// Starts a cluster with the `tailwater` executable at `program`, and waits until it is ready.
    pub fn start(program: impl AsRef<Path>, options: ClusterOptions) -> Self {
        Self::start_in_directory(program, options, TempDir::new().expect("cannot create a directory"))
    }

    /// Like [`Self::start`], but reopens the cluster whose data is in `directory`, if there is one.
    pub fn start_in_directory(
        program: impl AsRef<Path>,
        options: ClusterOptions,
        directory: TempDir,
    ) -> Self {
        assert!(3 * options.node_count + 9 < PortRange::PORT_COUNT, "node_count exceeds the port range");
        let ports = PortRange::reserve();
        let mut command = Command::new(program.as_ref());
        command.args(["dev", "--exit-with-stdin", "--port", &ports.get_first_port().to_string()]);
        command.arg("--nodes").arg(options.node_count.to_string());
        command.arg("--groups").arg(options.group_count.to_string());
        command.arg("--data-dir").arg(directory.path()).args(&options.arguments);
        let (supervisor, ClusterFile { nodes, object_store }) =
            Supervisor::start(&mut command, directory.path());
        Self { supervisor, nodes, object_store, command, directory, ports }
    }

    /// Stops `tailwater dev` with SIGTERM, kills any restarted process, and runs `tailwater dev` again.
    pub fn reopen(&mut self) {
        kill_process(Pid::from_child(&self.supervisor.0), Signal::TERM).expect("cannot signal tailwater dev");
        wait_until("tailwater dev has ended", || self.supervisor.has_ended());
        self.nodes.iter_mut().chain([&mut self.object_store]).for_each(Process::kill_child);
        let (supervisor, ClusterFile { nodes, object_store }) =
            Supervisor::start(&mut self.command, self.directory.path());
        (self.supervisor, self.nodes, self.object_store) = (supervisor, nodes, object_store);
    }

    /// Returns the cluster's temporary directory.
    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    /// Returns the number of nodes, running or not.
    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Returns a node's base URL, without a trailing slash.
    pub fn get_node_url(&self, index: usize) -> &str {
        &self.nodes[index].url
    }

    /// Returns the object store's base URL.
    pub fn get_store_url(&self) -> &str {
        &self.object_store.url
    }

    /// Returns the URL of stream `name` on a node.
    pub fn get_stream_url(&self, index: usize, name: &str) -> String {
        format!("{}/v1/stream/{name}", self.get_node_url(index))
    }

    /// Returns a node's data directory.
    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.nodes[index].data_dir.clone()
    }

    /// Returns a node's log, over all its runs.
    pub fn read_node_log(&self, index: usize) -> String {
        self.nodes[index].read_log()
    }

    /// Sends SIGKILL to a node, and waits until it has ended.
    pub fn kill_node(&mut self, index: usize) {
        self.nodes[index].stop(Signal::KILL);
    }

    /// Kills every running node, leaving none of them time to react to the others' end.
    pub fn kill_all_nodes(&mut self) {
        let running_indexes: Vec<_> =
            (0..self.nodes.len()).filter(|&index| self.nodes[index].pid.is_some()).collect();
        running_indexes.iter().for_each(|&index| self.pause_node(index));
        running_indexes.iter().for_each(|&index| self.kill_node(index));
    }

    /// Returns the process ID of a running node.
    pub fn get_node_pid(&self, index: usize) -> Pid {
        self.nodes[index].pid.and_then(Pid::from_raw).expect("the node is not running")
    }

    /// Sends SIGTERM to a node, without waiting.
    pub fn send_sigterm(&self, index: usize) {
        self.nodes[index].send_signal(Signal::TERM);
    }

    /// Sends SIGTERM to a node, and waits until it has ended.
    pub fn terminate_node(&mut self, index: usize) {
        self.nodes[index].stop(Signal::TERM);
    }

    /// Sends SIGSTOP to a node.
    pub fn pause_node(&self, index: usize) {
        self.nodes[index].send_signal(Signal::STOP);
    }

    /// Sends SIGCONT to a node.
    pub fn resume_node(&self, index: usize) {
        self.nodes[index].send_signal(Signal::CONT);
    }

    /// Empties the data directory of a stopped node.
    pub fn erase_node_data(&self, index: usize) {
        let Process { pid, data_dir, .. } = &self.nodes[index];
        assert!(pid.is_none(), "node index {index} is still running");
        fs::remove_dir_all(data_dir)
            .and_then(|()| fs::create_dir(data_dir))
            .expect("cannot empty the directory");
    }

    /// Removes a node's freshness marker, as a reboot of its machine does.
    pub fn remove_freshness_marker(&self, index: usize) {
        remove_marker(&self.nodes[index]).expect("cannot remove the freshness marker");
    }

    /// Adds a setting that takes effect when the node is restarted.
    pub fn add_node_setting(&mut self, index: usize, key: &str, value: &str) {
        self.nodes[index].command.extend(["--set".into(), format!("{key}={value}")]);
    }

    /// Replaces the executable with which the node is restarted.
    pub fn set_node_program(&mut self, index: usize, program: &str) {
        self.nodes[index].command[0] = program.into();
    }

    /// Starts an empty node with the next ID, whose only seed is the first node. Returns its index.
    pub fn add_node(&mut self, zone: &str) -> usize {
        let index = self.nodes.len();
        // `tailwater dev` uses the start of the range, so added nodes take ports from its end.
        let http_port = self.ports.get_first_port() + PortRange::PORT_COUNT - 2 * index as u16;
        let data_directory = self.directory.path().join(format!("added-node-{}", index + 1));
        let seed = self.get_cluster_status(0)["nodes"][0]["address"].as_str().map(String::from);
        let (url, command) = (format!("http://127.0.0.1:{http_port}"), self.nodes[0].command.clone());
        self.nodes.push(Process::create_stopped(url, data_directory.clone(), command));
        for (key, value) in [
            ("node.id", (index + 1).to_string()),
            ("node.zone", zone.into()),
            ("node.data_dir", data_directory.display().to_string()),
            ("http.listen", format!("127.0.0.1:{http_port}")),
            ("peer.listen", format!("127.0.0.1:{}", http_port + 1)),
            ("cluster.seeds", seed.expect("the first node has a cluster")),
        ] {
            self.add_node_setting(index, key, &value);
        }
        self.restart_node(index);
        index
    }

    /// Starts a stopped node, and waits until it accepts requests. It may not be ready yet.
    pub fn restart_node(&mut self, index: usize) {
        restart_process(&mut self.nodes[index], &self.supervisor, "/healthz");
    }

    /// Waits until every running node is ready and sees a leader for every group. None may be paused.
    pub fn wait_until_ready(&self) {
        for node in self.nodes.iter().filter(|node| node.pid.is_some()) {
            wait_until("a node is ready", || fetch_text(&node.url, "/readyz").is_some());
            wait_until("every group is available", || are_groups_available(&node.url));
        }
    }

    /// Returns a node's answer to `/v1/cluster/status`.
    pub fn get_cluster_status(&self, index: usize) -> Value {
        fetch_json(self.get_node_url(index), "/v1/cluster/status").expect("cannot get the cluster status")
    }

    /// Returns the sum of all series of the metric `name` on a node. Panics if there is none.
    pub fn get_metric(&self, index: usize, name: &str) -> f64 {
        fetch_metric(self.get_node_url(index), name)
            .unwrap_or_else(|| panic!("node index {index} reports no metric {name}"))
    }

    /// Replaces the object store's faults with the JSON object `faults`. `{}` clears them.
    pub fn set_store_faults(&self, faults: &str) {
        crate::set_store_faults(self.get_store_url(), faults).expect("cannot set faults");
    }

    /// Returns the object store's counters.
    pub fn get_store_stats(&self) -> StoreStats {
        fetch_json(self.get_store_url(), "/_stats").expect("cannot get the object store's stats")
    }

    /// Counts the object store's objects by kind.
    pub fn count_objects(&self) -> crate::BucketCensus {
        crate::BucketCensus::fetch_from_store(&self.object_store.url)
            .expect("cannot list the object store's keys")
    }

    /// Sends SIGKILL to the object store, and waits until it has ended.
    pub fn kill_store(&mut self) {
        self.object_store.stop(Signal::KILL);
    }

    /// Starts the killed object store, and waits until it accepts requests.
    pub fn restart_store(&mut self) {
        restart_process(&mut self.object_store, &self.supervisor, "/_stats");
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        // Markers are outside the temporary directory. A node that has not restarted may have none.
        self.nodes.iter().for_each(|node| drop(remove_marker(node)));
        for process in self.nodes.iter().chain([&self.object_store]).filter(|_| std::thread::panicking()) {
            let tail = tailwater_process::read_log_tail(&process.log, LOG_TAIL_LINE_COUNT);
            eprintln!("--- log of {} ---\n{tail}", process.url);
        }
    }
}

fn remove_marker(node: &Process) -> std::io::Result<()> {
    fs::remove_file(MappedMarker::get_path(Path::new(MappedMarker::DEFAULT_DIRECTORY), &node.data_dir)?)
}

fn restart_process(process: &mut Process, supervisor: &Supervisor, health_path: &str) {
    process.restart(Pid::from_child(&supervisor.0));
    wait_until("the restarted process accepts requests", || {
        process.assert_running();
        fetch_text(&process.url, health_path).is_some()
    });
}
