//! A benchmark on one machine with the round trips and the fsync times of a real cluster, and one fault.

mod fault;
mod sync_delay;
mod table;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{fs, thread};

use anyhow::{Context, ensure};
use humantime::parse_duration;
use tailwater_bench::Report;
use tailwater_testkit::PortRange;
use tokio::runtime::Handle;

use self::fault::{FAULTY_NODE, Fault, STEP_INTERVAL};
use self::sync_delay::SyncDelay;
use self::table::{Sample, print_header, print_row};
use super::cluster::{Cluster, ClusterConfig};
use super::network::Host;
use super::process::Process;

const SETUP_SECONDS: u64 = 5;
const WARMUP_SECONDS: usize = 3;
/// The time after each change that is reported separately.
const TRANSITION_SECONDS: usize = 3;
const ZONE_COUNT: usize = 3;

#[derive(Debug, clap::Args)]
pub struct LatencyOptions {
    /// [default: no fault]
    #[arg(value_enum)]
    fault: Option<Fault>,
    /// The tailwater executable of the nodes [default: --generator]
    #[arg(long)]
    program: Option<PathBuf>,
    /// The tailwater executable of the load generator [default: the one beside this executable]
    #[arg(long)]
    generator: Option<PathBuf>,
    /// Number of nodes, in three zones, with one worker thread each
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(3..=15))]
    nodes: u16,
    /// Number of groups
    #[arg(long, default_value_t = 3072)]
    groups: u32,
    /// Appends per second
    #[arg(long, default_value_t = 30_000)]
    rate: u32,
    /// Round trip between any two nodes, and between a client and a node
    #[arg(long, default_value = "3ms", value_parser = parse_duration)]
    round_trip: Duration,
    /// Added to every fsync
    #[arg(long, default_value = "1ms", value_parser = parse_duration)]
    sync_delay: Duration,
    /// Measured time before the fault
    #[arg(long, default_value = "7s", value_parser = parse_duration)]
    before: Duration,
    /// Duration of the fault
    #[arg(long, default_value = "20s", value_parser = parse_duration)]
    during: Duration,
    /// Measured time after the fault
    #[arg(long, default_value = "15s", value_parser = parse_duration)]
    after: Duration,
    /// A setting for every node
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// Where to create the run's directory. In memory, the nodes do not contend for one disk
    #[arg(long, default_value = "/dev/shm")]
    output_directory: PathBuf,
    /// Save the logs, each node's final metrics and the generator's report in this directory
    #[arg(long)]
    log_directory: Option<PathBuf>,
    /// Further arguments of `tailwater bench`, such as `--routing ready`
    #[arg(last = true)]
    bench_arguments: Vec<String>,
}

impl LatencyOptions {
    fn get_generator(&self) -> std::io::Result<PathBuf> {
        Ok(self.generator.clone().unwrap_or(std::env::current_exe()?.with_file_name("tailwater")))
    }

    fn get_fault_seconds(&self) -> Range<usize> {
        let start_second = WARMUP_SECONDS + self.before.as_secs() as usize;
        start_second..start_second + self.during.as_secs() as usize
    }

    fn get_end_second(&self) -> usize {
        self.get_fault_seconds().end + self.after.as_secs() as usize
    }
}

/// Must be called on the main thread, which outlives the child processes.
pub fn measure_latency(options: &LatencyOptions) -> anyhow::Result<()> {
    let directory = tempfile::TempDir::with_prefix_in("tailwater-latency-", &options.output_directory)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(options.nodes.div_ceil(2).into())
        .enable_all()
        .build()?;
    let sync_delay = SyncDelay::install(options.sync_delay, runtime.handle().clone())
        .context("cannot install the seccomp filter that delays fsync")?;
    let client_ports = PortRange::reserve();
    let (mut cluster, urls) = start_cluster(options, directory.path(), &client_ports, runtime.handle())?;
    let result = run_load(options, &mut cluster, &urls, &sync_delay);
    if let Some(log_directory) = &options.log_directory {
        save_logs(&cluster, log_directory).context("cannot write to --log-directory")?;
    }
    result
}

/// Also returns the URLs of the proxies in front of the nodes' client ports.
fn start_cluster(
    options: &LatencyOptions,
    directory: &Path,
    client_ports: &PortRange,
    runtime: &Handle,
) -> anyhow::Result<(Cluster, Vec<String>)> {
    let ports = (client_ports.get_first_port()..).take(options.nodes.into());
    let urls: Vec<_> = ports.clone().map(|port| format!("http://127.0.0.1:{port}")).collect();
    // Release 0.1 has no `http.advertise`, so it is only set if the generator needs it.
    let is_routed = options.bench_arguments.iter().any(|argument| argument.ends_with("leader"));
    let node_settings = urls.iter().enumerate().flat_map(|(node, url)| {
        let advertise = is_routed.then(|| (node, format!("http.advertise={url}")));
        advertise.into_iter().chain([(node, format!("node.zone=zone-{}", node % ZONE_COUNT))])
    });
    let program = options.program.clone().unwrap_or(options.get_generator()?);
    let config = ClusterConfig {
        node_programs: vec![program.clone(); options.nodes.into()],
        program,
        directory: directory.canonicalize()?,
        group_count: options.groups,
        replica_count: 3,
        settings: [&["node.threads=1".to_owned()], &options.settings[..]].concat(),
        node_settings: node_settings.collect(),
        round_trip: options.round_trip,
    };
    let cluster = Cluster::start(config, runtime)?;
    for (node, port) in ports.enumerate() {
        let target_port = cluster.get_url(node).parse::<http::Uri>()?.port_u16().context("no port in URL")?;
        cluster.network.start_proxy((Some(Host::Client), port), (Host::Node(node), target_port))?;
    }
    println!("Nodes: {}", cluster.list_urls().join(","));
    Ok((cluster, urls))
}

fn run_load(
    options: &LatencyOptions,
    cluster: &mut Cluster,
    urls: &[String],
    sync_delay: &SyncDelay,
) -> anyhow::Result<()> {
    let start_seconds = UNIX_EPOCH.elapsed()?.as_secs() + SETUP_SECONDS;
    let report_path = cluster.config.directory.join("bench.json");
    let mut command = Command::new(options.get_generator()?);
    command.args(["bench", "--endpoint", &urls.join(","), "--json"]).arg(&report_path);
    command.args([
        format!("--rate={}", options.rate),
        format!("--start-at={start_seconds}"),
        format!("--warmup={WARMUP_SECONDS}s"),
        format!("--duration={}s", options.get_end_second() - WARMUP_SECONDS),
        "--timer-resolution=1ms".to_owned(),
    ]);
    let mut bench =
        Process::start(command.args(&options.bench_arguments), &report_path.with_extension("log"))?;
    let samples =
        run_schedule(options, cluster, sync_delay, UNIX_EPOCH + Duration::from_secs(start_seconds))?;
    let status = bench.wait_for_exit();
    if let Ok(report) = fs::read(report_path) {
        print_tables(options, &serde_json::from_slice(&report)?, &samples);
    }
    println!(
        "\n{}\nPeak resident memory: {} MiB",
        bench.read_log_tail(),
        cluster.get_peak_memory_bytes() >> 20
    );
    ensure!(status.success(), "tailwater bench ended with {status}");
    cluster.check_processes()
}

/// Injects the fault, and returns a sample for the start of each second.
fn run_schedule(
    options: &LatencyOptions,
    cluster: &mut Cluster,
    sync_delay: &SyncDelay,
    start_time: SystemTime,
) -> anyhow::Result<Vec<Sample>> {
    let steps_per_second = 1000 / STEP_INTERVAL.subsec_millis();
    let Range { start, end } = options.get_fault_seconds();
    let [fault_step, recovery_step, last_step] =
        [start, end, options.get_end_second()].map(|second| second as u32 * steps_per_second);
    let mut samples = Vec::new();
    for step in 0..=last_step {
        thread::sleep(
            (start_time + STEP_INTERVAL * step).duration_since(SystemTime::now()).unwrap_or_default(),
        );
        if step % steps_per_second == 0 {
            samples.push(Sample::collect(cluster));
        }
        match options.fault {
            Some(fault) if step == recovery_step => fault.end(cluster, sync_delay)?,
            Some(fault) if step == fault_step => fault.begin(cluster, sync_delay)?,
            Some(fault) if (fault_step..recovery_step).contains(&step) => fault.advance(cluster, step),
            _ => {}
        }
    }
    Ok(samples)
}

fn print_tables(options: &LatencyOptions, report: &Report, samples: &[Sample]) {
    let (fault_seconds, end_second) = (options.get_fault_seconds(), options.get_end_second());
    print_header("second");
    for second in 0..end_second {
        let fault = options.fault.filter(|_| fault_seconds.contains(&second));
        let fault_name = fault.map(|fault| format!("{fault:?}")).unwrap_or_default();
        print_row(&format!("{second:<4}{fault_name}"), second..second + 1, report, samples);
    }
    print_header("phase");
    if options.fault.is_some() {
        print_row("before", WARMUP_SECONDS..fault_seconds.start, report, samples);
        for (name, Range { start, end }) in
            [("during", fault_seconds.clone()), ("after", fault_seconds.end..end_second)]
        {
            let split_second = end.min(start + TRANSITION_SECONDS);
            print_row(&format!("{name}, first {TRANSITION_SECONDS} s"), start..split_second, report, samples);
            print_row(&format!("{name}, remainder"), split_second..end, report, samples);
        }
    }
    print_row("whole run", WARMUP_SECONDS..end_second, report, samples);
    if options.fault.is_some_and(|fault| fault != Fault::SlowSyncAll) {
        println!("The faulty node has index {FAULTY_NODE} and ID {}", FAULTY_NODE + 1);
    }
}

fn save_logs(cluster: &Cluster, log_directory: &Path) -> std::io::Result<()> {
    fs::create_dir_all(log_directory)?;
    for (node, url) in cluster.list_urls().iter().enumerate() {
        let metrics = tailwater_testkit::fetch_text(url, "/metrics").unwrap_or_default();
        fs::write(log_directory.join(format!("node-{node}.metrics")), metrics)?;
    }
    for entry in fs::read_dir(&cluster.config.directory)?.flatten().filter(|entry| entry.path().is_file()) {
        fs::copy(entry.path(), log_directory.join(entry.file_name()))?;
    }
    Ok(())
}
