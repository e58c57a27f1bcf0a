//! Records what clients send and receive while nodes fail, and checks the record against the guarantees.

mod check;
mod history;
mod payload;
mod record;
mod run;

use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;

use crate::record::{Feed, Recorder, WorkloadOptions};

#[derive(Parser)]
#[command(about, version)]
enum Command {
    /// Runs concurrent clients against a cluster, and writes their history
    Record {
        /// URLs of the nodes, separated by commas
        #[arg(long, required = true, value_delimiter = ',')]
        endpoint: Vec<String>,
        /// Duration of the load. Faults must stop within --finish-timeout of its end
        #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
        duration: Duration,
        /// The file to write: JSON lines, compressed with zstd
        #[arg(long)]
        history: PathBuf,
        #[command(flatten)]
        workload: WorkloadOptions,
    },
    /// Checks a history against each guarantee, and exits non-zero on a violation
    Check {
        /// A file that `record` or `run` wrote
        history: PathBuf,
    },
    /// Prints the operations of one stream in the order of their starts, with the faults
    Show {
        /// A file that `record` or `run` wrote
        history: PathBuf,
        /// The stream's number, as a violation gives it
        #[arg(long)]
        stream: u64,
    },
    /// Starts a local cluster, injects faults while it records, and checks the history
    Run(run::RunOptions),
    /// Measures a local cluster with network latency, before, during and after a fault
    Latency(run::latency::LatencyOptions),
}

fn main() -> anyhow::Result<()> {
    let command = Command::parse();
    raise_open_file_limit()?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    match command {
        Command::Record { endpoint, duration, history, workload } => runtime.block_on(async {
            let recorder = Recorder::create(&endpoint, workload, &history)?;
            Feed::start(&recorder).await?;
            recorder.record_history(tokio::time::sleep(duration)).await
        }),
        Command::Check { history } => check::check_history(&history),
        Command::Show { history, stream } => history::print_stream_entries(&history, stream),
        Command::Latency(options) => run::latency::measure_latency(&options),
        Command::Run(options) => run::run_scenario(&options, runtime.handle()),
    }
}

fn raise_open_file_limit() -> std::io::Result<()> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let limit = getrlimit(Resource::Nofile);
    Ok(setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?)
}
