//! The `tailwater` command.

mod commands;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Stores millions of small, durable, append-only byte streams.
#[derive(Parser)]
#[command(name = "tailwater", version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Create or inspect a cluster
    Cluster(commands::cluster::Args),
}

fn main() -> ExitCode {
    let result = match CommandLine::parse().command {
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
