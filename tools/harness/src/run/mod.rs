//! Runs a scenario on a local cluster of real processes, and checks the recorded history.

mod bench;
mod bucket_mistakes;
mod cluster;
mod delay_line;
mod disk;
mod duplicate;
mod faults;
pub mod latency;
mod log_pipe;
mod network;
mod process;
mod scenarios;
mod socket_owner;
mod upgrade;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use self::cluster::{Cluster, ClusterConfig};
use self::faults::Fault;
use self::scenarios::Scenario;
use crate::check::check_history;
use crate::record::{Feed, Recorder, WorkloadOptions};

#[derive(Debug, clap::Args)]
pub struct RunOptions {
    #[arg(value_enum, default_value = "random")]
    scenario: Scenario,
    /// The tailwater executable [default: the one beside this executable]
    #[arg(long)]
    program: Option<PathBuf>,
    /// The executable with which the nodes start. The upgrade scenarios need one with an older cluster version
    #[arg(long, required_if_eq_any = [("scenario", "upgrade"), ("scenario", "upgrade-pauses")])]
    previous_program: Option<PathBuf>,
    /// Duration of the faults
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Faults to inject, separated by commas [default: all that suit the scenario]
    #[arg(long, value_enum, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Number of nodes
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(3..=15))]
    nodes: u8,
    /// Number of zones, to which the nodes are assigned in turn [default: no node has a zone]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    zones: Option<u8>,
    /// In the upgrade scenarios, migrates to triples after the finalization. Needs 6, 9, 12 or 15 nodes
    #[arg(long, requires = "previous_program", conflicts_with = "replicas")]
    form_triples: bool,
    /// Replicas of each group: 3 or 5
    #[arg(long, default_value_t = 3)]
    replicas: u8,
    /// Number of groups [default: 48 for random and upgrade, otherwise 3072]
    #[arg(long)]
    groups: Option<u32>,
    /// Appends per second from `tailwater bench`, in every scenario but random and upgrade
    #[arg(long, default_value_t = 2_000)]
    rate: u32,
    /// Readers of the one stream in fan-out
    #[arg(long, default_value_t = 50_000)]
    readers: u32,
    /// A setting for every node, which overrides the scenario's
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// Where to create the run's directory. It has the history and the logs, and is kept if the run fails
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    output_directory: PathBuf,
    #[command(flatten)]
    workload: WorkloadOptions,
}

/// Must be called on the main thread, which outlives and traces the child processes.
pub fn run_scenario(options: &RunOptions, runtime: &Handle) -> anyhow::Result<()> {
    ensure!(
        !options.form_triples || (options.nodes >= 6 && options.nodes.is_multiple_of(3)),
        "--nodes is {}; --form-triples needs 6, 9, 12 or 15",
        options.nodes
    );
    let directory = tempfile::TempDir::with_prefix_in("tailwater-harness-", &options.output_directory)?;
    let history_path = directory.path().join("history.jsonl.zst");
    let run_result = run_cluster(options, directory.path(), &history_path, runtime);
    let check_result = if history_path.exists() { check_history(&history_path) } else { Ok(()) };
    run_result.and(check_result).with_context(|| {
        format!(
            "{:?} failed with seed {}; see {:?}",
            options.scenario,
            options.workload.seed,
            directory.keep()
        )
    })
}

fn run_cluster(
    options: &RunOptions,
    directory: &Path,
    history_path: &Path,
    runtime: &Handle,
) -> anyhow::Result<()> {
    let scenario_settings = options.scenario.list_settings().into_iter().map(String::from);
    let program = options.program.clone().unwrap_or(std::env::current_exe()?.with_file_name("tailwater"));
    let first_program = options.previous_program.as_ref().unwrap_or(&program);
    let build_zone_setting =
        |node: u8| Some((node.into(), format!("node.zone=zone-{}", node % options.zones?)));
    let config = ClusterConfig {
        node_programs: vec![first_program.clone(); options.nodes.into()],
        program,
        directory: directory.canonicalize()?,
        group_count: options.groups.unwrap_or(options.scenario.get_default_group_count()),
        replica_count: options.replicas,
        settings: scenario_settings.chain(options.settings.clone()).collect(),
        node_settings: (0..options.nodes).filter_map(build_zone_setting).collect(),
        round_trip: Duration::ZERO,
    };
    let mut cluster = Cluster::start(config, runtime)?;
    let recorder = Recorder::create(&cluster.list_urls(), options.workload.clone(), history_path)?;
    runtime.block_on(Feed::start(&recorder))?;
    let (stop_sender, stop_receiver) = oneshot::channel::<()>();
    let recording = runtime.spawn(recorder.clone().record_history(stop_receiver));

    let scenario_result = options.scenario.run(&mut cluster, &recorder, options, runtime);
    if let Err(error) = &scenario_result {
        recorder.history.write_note(format!("the scenario failed: {error:#}"));
        cluster.remove_ended_processes();
    }
    let heal_result = cluster.heal_faults();
    drop(stop_sender);
    runtime.block_on(recording)??;
    scenario_result.and(heal_result)?;
    check_final_state(&mut cluster)?;
    if options.scenario.has_frequent_collection() { check_orphans(&mut cluster) } else { Ok(()) }
}

/// Lets every stream expire. An object that is still in the bucket afterwards is an orphan.
fn check_orphans(cluster: &mut Cluster) -> anyhow::Result<()> {
    cluster.config.settings.push("streams.retention=1s".into());
    (0..cluster.nodes.len()).for_each(|node| cluster.kill_node(node));
    cluster.heal_faults()?;
    let start_time = Instant::now();
    let is_empty = |cluster: &Cluster| cluster.count_objects() == Some(Default::default());
    cluster
        .wait_until("the bucket is empty", is_empty)
        .with_context(|| format!("the object store has {:?}", cluster.count_objects()))?;
    println!("The bucket was empty {:.1?} after streams.retention became 1s", start_time.elapsed());
    Ok(())
}

/// The logs cover the processes that have ended, and the metric covers records that a blocked log has dropped.
fn check_state_checksums(cluster: &mut Cluster) -> anyhow::Result<()> {
    let count_comparisons =
        |cluster: &Cluster| cluster.sum_metric("compared_state_checksums_total").unwrap_or(0);
    cluster.wait_until("replicas have compared their states", |cluster| count_comparisons(cluster) > 0)?;
    println!("{:>10} state checksums compared since the nodes last started", count_comparisons(cluster));
    for node in 0..cluster.nodes.len() {
        let log = std::fs::read(cluster.get_data_directory(node).with_extension("log"))?;
        let is_logged = String::from_utf8_lossy(&log).contains("state checksums of replicas differ");
        let is_counted = ["mismatched_state_checksums_total", "diverged_replicas", "quarantined_replicas"]
            .into_iter()
            .any(|name| cluster.get_metric(node, name) > Some(0));
        ensure!(!is_logged && !is_counted, "node {node} has found replicas whose states differ");
    }
    Ok(())
}

/// Checks what no history shows: recovery without an operator, equal replicas, and memory.
fn check_final_state(cluster: &mut Cluster) -> anyhow::Result<()> {
    // Only an undrained node shows through `/readyz` that it has recovered.
    cluster.undrain_node()?;
    cluster.wait_until_replicated()?;
    cluster.check_processes()?;
    check_state_checksums(cluster)?;
    let budget_bytes = cluster.get_metric(0, "memory_budget_bytes").context("no memory budget metric")?;
    let peak_bytes = cluster.get_peak_memory_bytes();
    println!("Peak resident memory: {} MiB of {} MiB", peak_bytes >> 20, budget_bytes >> 20);
    for name in [
        "cold_reads",
        "archived_streams",
        "archive_gets",
        "merges",
        "erased_objects",
        "deleted_objects",
        "deleted_orphans",
    ] {
        let count = cluster.sum_metric(&format!("tiering_{name}_total")).unwrap_or(0);
        println!("{count:>10} {name} since the nodes last started");
    }
    println!("Object store: {}", cluster.get_store_stats().unwrap_or_default());
    ensure!(
        peak_bytes <= budget_bytes,
        "a node used {peak_bytes} bytes; node.memory_budget is {budget_bytes}"
    );
    Ok(())
}
