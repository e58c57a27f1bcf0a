//! `tailwater bench`: the load generator.

use std::io::Write;
use std::path::PathBuf;

use clap::Subcommand;
use tailwater_bench::{
    ClientOptions, OperationOptions, Report, ResumeOptions, WorkloadOptions, create_signing_key,
    run_operations, run_resumes, run_workload, verify_record,
};
use tailwater_client::Credentials;

use crate::credentials::CredentialArgs;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, args_override_self = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// Also write the report to this file as JSON
    #[arg(long, global = true, value_name = "FILE")]
    json: Option<PathBuf>,
    #[command(flatten)]
    workload: WorkloadOptions,
    #[command(flatten)]
    client: ClientOptions,
    #[command(flatten)]
    credentials: CredentialArgs,
}

#[derive(Subcommand)]
enum Command {
    /// Read back and verify the streams of an earlier run
    Verify {
        /// File written by --save-record
        record: PathBuf,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Time create, HEAD, read, list, fork, trim and delete, with --concurrency requests per thread
    Operations {
        #[command(flatten)]
        options: OperationOptions,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Resume many readers at once; run it beside a workload to see how they affect that
    Resume {
        #[command(flatten)]
        options: ResumeOptions,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Create a private key for `resume --signing-key`, and print the public key to add to auth.keys_file
    SigningKey {
        /// File to create
        path: PathBuf,
    },
    /// Combine the reports of all shards of a run
    Merge {
        /// Files written by --json
        #[arg(required = true)]
        reports: Vec<PathBuf>,
    },
}

pub fn run_benchmark(args: Args) -> anyhow::Result<()> {
    let Credentials { token, authorities } = args.credentials.load_credentials()?;
    let add_credentials = |client: &ClientOptions| {
        let mut client = client.clone();
        (client.token, client.authorities) = (token, authorities);
        client
    };
    let report = match &args.command {
        None => run_workload(&add_credentials(&args.client), &args.workload)?,
        Some(Command::Verify { record, client }) => verify_record(&add_credentials(client), record)?,
        Some(Command::Merge { reports }) => Report::merge_files(reports)?,
        Some(Command::SigningKey { path }) => {
            return Ok(writeln!(std::io::stdout(), "{}", create_signing_key(path)?)?);
        }
        Some(Command::Resume { options, client }) => {
            let report = run_resumes(&add_credentials(client), options)?;
            write!(std::io::stdout(), "{report}")?;
            return Ok(args.json.as_deref().map_or(Ok(()), |path| report.save(path))?);
        }
        Some(Command::Operations { options, client }) => {
            let report = run_operations(&add_credentials(client), options)?;
            write!(std::io::stdout(), "{report}")?;
            return Ok(args.json.as_deref().map_or(Ok(()), |path| report.save(path))?);
        }
    };
    let save_result = args.json.as_deref().map_or(Ok(()), |path| report.save(path));
    write!(std::io::stdout(), "{report}")?;
    save_result?;
    anyhow::ensure!(
        report.is_successful(),
        "{} violations and {} failed writes",
        report.violation_count,
        report.failed_write_count
    );
    Ok(())
}
