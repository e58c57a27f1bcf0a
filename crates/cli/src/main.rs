//! The `tailwater` command.

mod allocator;
mod commands;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Stores millions of small, durable, append-only byte streams.
#[derive(Parser)]
#[command(name = "tailwater", version)]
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
    /// Generate open-loop load and verify every byte
    Bench(Box<commands::bench::Args>),
    /// Create or inspect a cluster
    Cluster(commands::cluster::Args),
}

fn main() -> ExitCode {
    allocator::configure_allocator();
    let result = match CommandLine::parse().command {
        Command::Dev(args) => commands::dev::run(args),
        Command::Server(args) => commands::server::run(args),
        Command::ObjectStore(args) => commands::object_store::run(args),
        Command::Stream(command) => commands::stream::run(command),
        Command::Bench(args) => commands::bench::run(*args),
        Command::Cluster(args) => commands::cluster::run(args),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
