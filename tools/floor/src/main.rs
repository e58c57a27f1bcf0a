//! Measures the least latency that a set of machines allows for the traffic pattern of the peak.
//!
//! It sends the same bytes over the same sockets as Tailwater, and syncs them on three nodes. It has no HTTP, TLS, Raft,
//! streams or failures. All processes switch between the phases of a run by the wall clock.

mod client;
mod clock;
mod frame;
mod link;
mod machine;
mod node;
mod phase;
mod replica;
mod report;

use std::num::NonZeroU64;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::Parser;

use crate::phase::Phase;

#[derive(Parser)]
#[command(about, version)]
enum Command {
    /// Replicates and syncs appends, and prints the machine's counters for each phase
    Node {
        #[command(flatten)]
        run: RunOptions,
        /// The file to overwrite with 256 MiB, on the disk to measure
        #[arg(long)]
        wal_file: PathBuf,
    },
    /// Offers open-loop load, and prints a histogram of the delivery latency for each phase
    Client {
        #[command(flatten)]
        run: RunOptions,
        /// Number of clients, which share each phase's rate
        #[arg(long)]
        client_count: NonZeroU64,
    },
    /// Merges the output of all nodes and clients into one row for each phase
    Report {
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
}

/// All processes of a run get the same values, except for `index`.
#[derive(clap::Args)]
struct RunOptions {
    /// This node's or client's index, from 0. Its zone is the index modulo 3
    #[arg(long)]
    index: usize,
    /// Unix time in seconds at which the first phase starts; setup must finish a second before it
    #[arg(long, value_name = "SECONDS")]
    start_at: u64,
    /// File with one phase on each line; see docs/benchmarking.md
    #[arg(long)]
    phase_file: PathBuf,
    /// The nodes in the order of their indexes, separated by commas
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT")]
    nodes: Vec<String>,
}

impl RunOptions {
    /// `process_count` is the number of processes with this one's role.
    fn load_phases(&self, process_count: usize) -> anyhow::Result<Vec<Phase>> {
        ensure!(self.index < process_count, "--index is {}; expected less than {process_count}", self.index);
        let text = read_text_file(&self.phase_file)?;
        phase::parse_phases(&text, self.nodes.len()).with_context(|| format!("invalid {:?}", self.phase_file))
    }
}

fn read_text_file(path: impl AsRef<std::path::Path>) -> anyhow::Result<String> {
    std::fs::read_to_string(&path).with_context(|| format!("cannot read {:?}", path.as_ref()))
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Node { run, wal_file } => {
            node::run_node(&run, &run.load_phases(run.nodes.len())?, &wal_file)
        }
        Command::Client { run, client_count } => {
            client::run_client(&run, &run.load_phases(client_count.get() as usize)?, client_count)
        }
        Command::Report { files } => {
            let mut report = report::Report::default();
            for path in files {
                report.add_output(&read_text_file(&path)?).with_context(|| format!("invalid {path:?}"))?;
            }
            print!("{report}");
            Ok(())
        }
    }
}
