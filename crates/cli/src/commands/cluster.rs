//! `tailwater cluster`: operations on a whole cluster.

/// Arguments of `tailwater cluster`.
#[derive(clap::Args)]
pub struct Args {}

/// Runs the subcommand.
pub fn run(_args: Args) -> anyhow::Result<()> {
    anyhow::bail!("expected a subcommand")
}
