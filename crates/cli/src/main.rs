//! The `tailwater` command.

// These macros panic if the output is closed.
#![warn(clippy::print_stderr, clippy::print_stdout)]

mod allocator;
mod commands;
mod credentials;
mod progress;
mod standard_descriptors;
mod terminal;

use std::io::Write;
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};

/// Stores millions of small, durable, append-only byte streams.
#[derive(Parser)]
#[command(
    name = "tailwater",
    version,
    after_help = "To try it:
  tailwater dev                          # in one terminal
  tailwater create chat/42 --content-type text/plain
  echo Hello | tailwater append chat/42
  tailwater tail chat/42"
)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a local cluster and an S3 server
    Dev(commands::dev::Args),
    /// Run one node
    Server(commands::server::Args),
    /// Run an S3-compatible server with fault injection, for development and tests
    ObjectStore(commands::object_store::Args),
    #[command(flatten)]
    Stream(commands::stream::Command),
    /// Report creations, closures, deletions and expiries in streams of events
    Feed(commands::feed::Args),
    /// Generate open-loop load and verify every byte
    Bench(Box<commands::bench::Args>),
    /// Create or inspect a cluster
    Cluster(commands::cluster::Args),
    /// Generate token keys and TLS certificates
    Keys(commands::keys::Args),
    /// Sign an access token
    Token(commands::token::Args),
    /// Print a shell completion script
    Completions {
        /// The shell. For bash: source <(tailwater completions bash)
        shell: clap_complete::Shell,
    },
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    // The generator panics if its output is closed.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut CommandLine::command(), "tailwater", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}

fn main() -> ExitCode {
    allocator::configure_allocator();
    let result = match CommandLine::parse().command {
        Command::Dev(args) => commands::dev::run_local_cluster(args),
        Command::Server(args) => commands::server::run_node(args),
        Command::ObjectStore(args) => commands::object_store::run_object_store(args),
        Command::Stream(command) => commands::stream::run_stream_command(command),
        Command::Feed(args) => commands::feed::run_feed_command(args),
        Command::Bench(args) => commands::bench::run_benchmark(*args),
        Command::Cluster(args) => commands::cluster::run_cluster_command(args),
        Command::Keys(args) => commands::keys::run_keys_command(args),
        Command::Token(args) => commands::token::print_token(args),
        Command::Completions { shell } => print_completions(shell),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            terminal::print_notice!("error: {}", terminal::escape_control_characters(&format!("{error:#}")));
            ExitCode::FAILURE
        }
    }
}
