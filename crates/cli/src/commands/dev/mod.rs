//! `tailwater dev`: a local cluster of node processes and an S3 server.

mod layout;
mod process;
mod startup;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Signal, getpgrp, getpid, kill_current_process_group};
use serde_json::json;
use signal_hook::consts::{SIGINT, SIGTERM};

use self::layout::Layout;
use self::process::{MemberProcess, stop_processes};
use self::startup::Startup;
use crate::terminal::print_notice;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Arguments of `tailwater dev`.
#[derive(clap::Args)]
pub struct Args {
    /// Number of node processes
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=1000))]
    nodes: u16,
    /// Number of Raft groups of a new cluster
    #[arg(long, default_value_t = 3072, value_parser = clap::value_parser!(u32).range(1..))]
    groups: u32,
    #[command(flatten)]
    partition: super::cluster::PartitionArgs,
    /// Replicas of each group of a new cluster [default: 3, or 1 with fewer than 3 nodes]
    #[arg(long)]
    replicas: Option<u16>,
    /// Number of zones. The nodes are assigned to them in turn
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    zones: u16,
    /// Client port of the first node. The cluster uses ports up to PORT + 3 * NODES
    #[arg(long, default_value_t = 4437, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    /// Directory for data, logs and cluster.json. An existing cluster in it is reopened
    #[arg(long, value_name = "DIR", default_value = "tailwater-dev")]
    data_dir: PathBuf,
    /// A setting for every node
    #[arg(long = "set", value_name = "KEY=VALUE")]
    assignments: Vec<String>,
    /// Pin each node to this many CPUs of its own (needs taskset)
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    cpus_per_node: Option<u16>,
    /// The first CPU of the first node
    #[arg(long, value_name = "INDEX", default_value_t = 0, requires = "cpus_per_node")]
    first_cpu: u16,
    /// Kill the process group when stdin closes, so that a killed test leaves no process behind
    #[arg(long, hide = true)]
    exit_with_stdin: bool,
    #[command(flatten)]
    credentials: crate::credentials::CredentialArgs,
}

/// The running processes.
#[derive(Default)]
struct Processes {
    object_store: Option<MemberProcess>,
    nodes: Vec<MemberProcess>,
}

impl Processes {
    fn iter_mut(&mut self) -> impl Iterator<Item = &mut MemberProcess> {
        self.nodes.iter_mut().chain(&mut self.object_store)
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        stop_processes(&mut self.nodes);
        stop_processes(self.object_store.as_mut_slice());
    }
}

/// Starts the cluster, and stops it on SIGINT or SIGTERM.
pub fn run_local_cluster(args: Args) -> anyhow::Result<()> {
    let is_stopping = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, is_stopping.clone())?;
    }
    if args.exit_with_stdin {
        anyhow::ensure!(getpgrp() == getpid(), "--exit-with-stdin requires a new process group");
        std::thread::spawn(|| {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            kill_current_process_group(Signal::KILL)
        });
    }
    let mut layout = Layout::new(&args)?;
    let _lock = lock_directory(&layout.directory)?;
    let cluster_file = layout.directory.join("cluster.json");
    if cluster_file.exists() {
        fs::remove_file(&cluster_file).with_context(|| format!("cannot remove {cluster_file:?}"))?;
    }
    layout.check_node_count()?;
    layout.check_ports()?;
    layout.write_configs()?;
    let credentials = layout.load_credentials(&args)?;

    let mut processes = Processes::default();
    let result = Startup::new(&layout, &mut processes, &is_stopping).start_cluster(&credentials);
    if is_stopping.load(Ordering::Relaxed) {
        return Ok(());
    }
    result?;
    write_cluster_file(&cluster_file, &layout, &processes)?;
    print_summary(&layout, &processes);
    while !is_stopping.load(Ordering::Relaxed) {
        for process in processes.iter_mut() {
            if let Some(status) = process.take_exit_status() {
                print_notice!(
                    "{} exited ({status}) and stays down; its log is {:?}",
                    process.name,
                    process.child.get_log_path()
                );
            }
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let path = directory.join("dev.lock");
    let file = File::create(&path).with_context(|| format!("cannot create {path:?}"))?;
    file.try_lock()
        .with_context(|| format!("cannot lock {directory:?}; is another `tailwater dev` using it?"))?;
    Ok(file)
}

fn write_cluster_file(path: &Path, layout: &Layout, processes: &Processes) -> anyhow::Result<()> {
    let nodes = layout.nodes.iter().zip(&processes.nodes).map(|(node, process)| {
        json!({
            "id": node.id,
            "url": node.get_url(),
            "pid": process.child.get_pid(),
            "data_dir": node.data_directory,
            "command": node.command,
            "log": process.child.get_log_path(),
        })
    });
    let store = &layout.object_store;
    let object_store = processes.object_store.as_ref().map(|process| {
        json!({
            "url": store.get_url(),
            "pid": process.child.get_pid(),
            "data_dir": store.data_directory,
            "command": store.command,
            "log": process.child.get_log_path(),
        })
    });
    let content = json!({ "nodes": nodes.collect::<Vec<_>>(), "object_store": object_store });
    let temporary_path = path.with_extension("json.tmp");
    fs::write(&temporary_path, format!("{content:#}\n"))
        .and_then(|()| fs::rename(&temporary_path, path))
        .with_context(|| format!("cannot write {path:?}"))
}

fn print_summary(layout: &Layout, processes: &Processes) {
    let members = layout.nodes.iter().chain([&layout.object_store]);
    for (member, process) in members.zip(processes.nodes.iter().chain(&processes.object_store)) {
        print_notice!("{:<14}{}  pid {}", process.name, member.get_url(), process.child.get_pid());
    }
    print_notice!(
        "The cluster is ready. Data and logs are in {}. Ctrl-C stops it.",
        layout.directory.display()
    );
}
