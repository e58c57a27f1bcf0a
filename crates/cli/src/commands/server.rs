//! `tailwater server`: runs one node.

use std::path::{Path, PathBuf};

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
    /// Listen beyond loopback without authentication. Whoever can connect can read and change all data
    #[arg(long)]
    insecure: bool,
}

/// Runs the node until SIGTERM, SIGINT or a fatal error.
pub fn run_node(args: Args) -> anyhow::Result<()> {
    let mut settings = load_settings(args.config.as_deref(), &args.assignments)?;
    if args.insecure {
        settings.allow_insecure_access();
    }
    run_server(settings, crate::allocator::release_free_memory)
}

/// Merges the file at `path`, this process's environment and `assignments`.
pub fn load_settings(path: Option<&Path>, assignments: &[String]) -> anyhow::Result<Settings> {
    let variables = std::env::vars_os()
        .map(|(name, value)| (name.to_string_lossy().into_owned(), value.to_string_lossy().into_owned()));
    Ok(Settings::load(path, variables, assignments)?)
}
