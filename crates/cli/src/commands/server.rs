//! `tailwater server`: runs one node.

use std::path::PathBuf;

use tailwater_server::{Settings, run_server};

/// Arguments of `tailwater server`.
#[derive(clap::Args)]
pub struct Args {
    /// TOML file with settings
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Overrides one setting, such as node.threads=4; repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    assignments: Vec<String>,
}

/// Runs the node until SIGTERM, SIGINT or a fatal error.
pub fn run(args: Args) -> anyhow::Result<()> {
    let variables = std::env::vars_os()
        .map(|(name, value)| (name.to_string_lossy().into_owned(), value.to_string_lossy().into_owned()));
    run_server(Settings::load(args.config.as_deref(), variables, &args.assignments)?)
}
