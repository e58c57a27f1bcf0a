//! A second data directory or process with the ID of a node.

use std::fs;
use std::path::PathBuf;

use anyhow::ensure;
use tailwater_testkit::PortRange;

use super::cluster::Cluster;
use super::disk::copy_directory;
use super::process::Process;

/// The data directory and the freshness marker that a moved node has left behind.
pub struct OldMachine {
    directory: PathBuf,
    marker: Vec<u8>,
}

/// A process with the ID of another node, on its own data directory and ports.
pub struct Duplicate {
    process: Process,
    directory: PathBuf,
    _ports: PortRange,
}

impl Cluster {
    /// Starts the stopped `node` on a copy of its data directory, without its marker.
    pub fn move_to_new_machine(&mut self, node: usize) -> anyhow::Result<OldMachine> {
        let directory = self.get_data_directory(node);
        let marker = fs::read(Self::get_marker_path(&directory)?)?;
        let old_machine = OldMachine { directory: directory.with_extension("old"), marker };
        fs::rename(&directory, &old_machine.directory)?;
        copy_directory(&old_machine.directory, &directory)?;
        self.remove_marker(node);
        self.start_node(node)?;
        Ok(old_machine)
    }

    pub fn return_to_old_machine(&mut self, node: usize, old_machine: OldMachine) -> anyhow::Result<()> {
        let directory = self.get_data_directory(node);
        self.wipe_node(node)?;
        fs::rename(old_machine.directory, &directory)?;
        fs::write(Self::get_marker_path(&directory)?, old_machine.marker)?;
        self.start_node(node)
    }

    pub fn start_duplicate(&self, node: usize, directory: PathBuf) -> anyhow::Result<Duplicate> {
        let (mut command, ports) = (self.build_node_command(node), PortRange::reserve());
        let port = ports.get_first_port();
        for setting in [
            format!("node.data_dir={}", directory.display()),
            format!("http.listen=127.0.0.1:{port}"),
            format!("peer.listen=127.0.0.1:{}", port + 1),
            format!("peer.advertise=127.0.0.1:{}", port + 1),
        ] {
            command.args(["--set", &setting]);
        }
        let process = Process::start(&mut command, &directory.with_extension("duplicate.log"))?;
        Ok(Duplicate { process, directory, _ports: ports })
    }

    /// Kills `duplicate` and `node`. At most one of them may have exited, and only because of the other.
    pub fn stop_duplicate(&mut self, node: usize, mut duplicate: Duplicate) -> anyhow::Result<()> {
        let mut exit_count = 0;
        for process in self.nodes[node].iter_mut().chain([&mut duplicate.process]) {
            let Some(status) = process.get_exit_status() else { continue };
            let log = process.read_log_tail();
            let is_refused = status.code() == Some(1) && log.contains("another process with node.id");
            ensure!(is_refused, "a process of node {node} ended with {status}:\n{log}");
            exit_count += 1;
        }
        ensure!(exit_count < 2, "both processes of node {node} have exited");
        drop(duplicate.process);
        self.kill_node(node);
        fs::remove_file(self.get_data_directory(node).join("DUPLICATE")).ok();
        fs::remove_file(Self::get_marker_path(&duplicate.directory)?).ok();
        Ok(fs::remove_dir_all(duplicate.directory)?)
    }
}
