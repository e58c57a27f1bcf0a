//! The stream commands, which read standard input and write standard output.

mod append;
mod read;

use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use tailwater_client::{
    Client, ClientConfig, CloseReason, CreateOptions, Expiry, OffsetToken, Stream, StreamName,
};

use crate::credentials::CredentialArgs;

/// The commands that operate on one stream.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a stream, and print its offset
    Create(CreateArgs),
    /// Append standard input to a stream as it arrives, and print the offset after it
    Append(append::Args),
    /// Write a stream's current content to standard output
    Read(read::Args),
    /// Write a stream to standard output, following appends until it is closed
    Tail(read::Args),
    /// Close a stream, and print its final offset
    Close(CloseArgs),
    /// Delete a stream
    Delete(StreamArgs),
}

/// Selects a stream on a cluster.
#[derive(clap::Args)]
pub struct StreamArgs {
    /// The stream's name
    #[arg(value_parser = StreamName::parse)]
    name: StreamName,
    /// URL of a node. Repeat it, or separate URLs with commas, to fail over between nodes
    #[arg(long = "endpoint", env = "TAILWATER_ENDPOINT", value_name = "URL", value_delimiter = ',')]
    #[arg(default_value = "http://127.0.0.1:4437")]
    endpoints: Vec<String>,
    /// How long a failing request is retried
    #[arg(long, default_value = "60s", value_name = "DURATION", value_parser = humantime::parse_duration)]
    retry_timeout: Duration,
    #[command(flatten)]
    credentials: CredentialArgs,
}

impl StreamArgs {
    /// Runs `operation` on the selected stream.
    fn run_operation(&self, operation: impl AsyncFnOnce(Stream) -> anyhow::Result<()>) -> anyhow::Result<()> {
        let config = ClientConfig { retry_timeout: self.retry_timeout, ..ClientConfig::default() };
        let stream =
            Client::with_credentials(&self.endpoints, config, &self.credentials.load_credentials()?)?
                .get_stream(&self.name);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(operation(stream)).with_context(|| format!("stream {}", self.name))
    }
}

/// Arguments of `tailwater create`.
#[derive(clap::Args)]
pub struct CreateArgs {
    #[command(flatten)]
    stream: StreamArgs,
    /// The stream's content type. With application/json, the stream holds JSON messages
    #[arg(long, default_value = "application/octet-stream", value_name = "TYPE")]
    content_type: String,
    /// Delete the stream after this long without a read or a write, such as 30m
    #[arg(long, value_name = "DURATION", value_parser = parse_ttl, conflicts_with = "expires_at")]
    ttl: Option<Expiry>,
    /// Delete the stream at this UTC time, such as 2030-01-01T00:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_expiry_time)]
    expires_at: Option<Expiry>,
}

fn parse_ttl(text: &str) -> anyhow::Result<Expiry> {
    let ttl = humantime::parse_duration(text)?;
    anyhow::ensure!(ttl.subsec_nanos() == 0, "expected a whole number of seconds");
    Ok(Expiry::IdleSeconds(ttl.as_secs()))
}

fn parse_expiry_time(text: &str) -> anyhow::Result<Expiry> {
    Ok(Expiry::At(humantime::parse_rfc3339(text)?.duration_since(UNIX_EPOCH)?.as_millis().try_into()?))
}

/// Arguments of `tailwater close`.
#[derive(clap::Args)]
pub struct CloseArgs {
    #[command(flatten)]
    stream: StreamArgs,
    /// The reason that readers receive: completed, cancelled or failed
    #[arg(long, default_value = "completed", value_parser = parse_close_reason)]
    reason: CloseReason,
}

fn parse_close_reason(text: &str) -> anyhow::Result<CloseReason> {
    match text.to_ascii_lowercase().as_str() {
        "completed" => Ok(CloseReason::Completed),
        "cancelled" => Ok(CloseReason::Cancelled),
        "failed" => Ok(CloseReason::Failed),
        _ => anyhow::bail!("expected completed, cancelled or failed"),
    }
}

fn print_offset(offset: OffsetToken) -> anyhow::Result<()> {
    Ok(writeln!(io::stdout(), "{offset}")?)
}

/// Runs the subcommand.
pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Create(CreateArgs { stream, content_type, ttl, expires_at }) => {
            let options = CreateOptions { content_type, expiry: ttl.or(expires_at).unwrap_or_default() };
            stream.run_operation(async |stream| print_offset(stream.create(&options).await?))
        }
        Command::Append(args) => append::run(&args),
        Command::Read(args) => read::run(&args, Stream::open_reader),
        Command::Tail(args) => read::run(&args, Stream::open_tail),
        Command::Close(CloseArgs { stream, reason }) => {
            stream.run_operation(async |stream| print_offset(stream.close(reason).await?))
        }
        Command::Delete(stream) => stream.run_operation(async |stream| Ok(stream.delete().await?)),
    }
}
