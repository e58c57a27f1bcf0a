//! The stream commands, which read standard input and write standard output.

mod append;
mod metadata;
mod purge;
mod read;
mod tail_many;
mod termination;

use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use tailwater_client::{
    Client, ClientConfig, CloseReason, CreateOptions, Expiry, ForkOptions, OffsetToken, Stream, StreamName,
};
use tailwater_types::UnixMillis;

use crate::credentials::CredentialArgs;
use crate::standard_descriptors::{require_open_input, require_open_output};

/// The commands that operate on streams.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a stream, and print its offset
    Create(CreateArgs),
    /// Append standard input to a stream as it arrives, and print the offset after it
    Append(append::Args),
    /// Write a stream's current content to standard output
    Read(read::RangeArgs),
    /// Write a stream to standard output, following appends until it is closed
    Tail(read::Args),
    /// Follow many streams on one connection until all are closed, and print each event as a line of JSON
    TailMany(tail_many::Args),
    /// Close a stream, and print its final offset
    Close(CloseArgs),
    /// Delete a stream
    Delete(DeleteArgs),
    /// Delete all streams with a prefix, also soft-deleted ones, with their forks, and print their names
    Purge(purge::Args),
    /// Create a stream that starts with a copy of another's bytes, and print its offset
    Fork(ForkArgs),
    /// Discard a stream's bytes before an offset, and print the first retained offset
    Trim(TrimArgs),
    /// List streams in the order of their names, or newest first
    List(metadata::ListArgs),
    /// Print a stream's attributes, expiry and offsets as JSON
    Metadata(StreamArgs),
    /// Change a stream's attributes or expiry
    Update(metadata::UpdateArgs),
    /// Show a stream's group, leader, hot and cold ranges, producers and readers
    Inspect(metadata::InspectArgs),
}

/// Selects a stream on a cluster.
#[derive(clap::Args)]
pub struct StreamArgs {
    /// The stream's name
    #[arg(value_parser = StreamName::parse)]
    name: StreamName,
    #[command(flatten)]
    cluster: ClusterArgs,
}

/// Selects a cluster.
#[derive(clap::Args)]
pub struct ClusterArgs {
    /// URL of a node. Repeat it, or separate URLs with commas, to reach leaders directly and to fail over
    #[arg(long = "endpoint", env = "TAILWATER_ENDPOINT", value_name = "URL", value_delimiter = ',')]
    #[arg(default_value = "http://127.0.0.1:4437")]
    endpoints: Vec<String>,
    /// Also send requests, with the token, to leaders on this host, or on any host in *.DOMAIN
    #[arg(long = "allow-host", value_name = "HOST", value_delimiter = ',')]
    allowed_hosts: Vec<String>,
    /// How long a failing request is retried
    #[arg(long, default_value = "60s", value_name = "DURATION", value_parser = tailwater_text::parse_duration)]
    retry_timeout: Duration,
    #[command(flatten)]
    credentials: CredentialArgs,
}

impl StreamArgs {
    /// Runs `operation` on the selected stream.
    fn run_operation(&self, operation: impl AsyncFnOnce(Stream) -> anyhow::Result<()>) -> anyhow::Result<()> {
        self.cluster.run_with_client(async |client| {
            operation(client.get_stream(&self.name)).await.with_context(|| format!("stream {}", self.name))
        })
    }
}

impl ClusterArgs {
    pub(super) fn run_with_client(
        &self,
        operation: impl AsyncFnOnce(Client) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let config = ClientConfig { retry_timeout: self.retry_timeout, ..ClientConfig::default() };
        let client =
            Client::with_credentials(&self.endpoints, config, &self.credentials.load_credentials()?)?;
        self.allowed_hosts.iter().try_for_each(|host| client.allow_host(host))?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(operation(client))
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
    #[command(flatten)]
    lifetime: LifetimeArgs,
}

/// When a new stream is closed or deleted without a request.
#[derive(clap::Args)]
pub struct LifetimeArgs {
    /// Close the stream as failed after this long without an append, such as 2m
    #[arg(long, value_name = "DURATION", value_parser = parse_seconds)]
    writer_timeout: Option<u32>,
    /// Delete the stream after this long without a read or a write, such as 30m
    #[arg(long, value_name = "DURATION", value_parser = parse_ttl, conflicts_with = "expires_at")]
    ttl: Option<Expiry>,
    /// Delete the stream at this UTC time, such as 2030-01-01T00:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_expiry_time)]
    expires_at: Option<Expiry>,
}

impl LifetimeArgs {
    fn get_expiry(&self) -> Expiry {
        self.ttl.or(self.expires_at).unwrap_or_default()
    }
}

/// Arguments of `tailwater fork`.
#[derive(clap::Args)]
pub struct ForkArgs {
    /// The stream to copy from
    #[arg(value_parser = StreamName::parse)]
    source: StreamName,
    #[command(flatten)]
    stream: StreamArgs,
    /// The end of the copied bytes: a byte position or an offset token. By default the source's tail
    #[arg(long, value_parser = parse_token)]
    offset: Option<OffsetToken>,
    #[command(flatten)]
    lifetime: LifetimeArgs,
}

/// Arguments of `tailwater trim`.
#[derive(clap::Args)]
pub struct TrimArgs {
    #[command(flatten)]
    stream: StreamArgs,
    /// The first byte to keep: a byte position or an offset token
    #[arg(long, value_parser = parse_token)]
    offset: OffsetToken,
}

/// Arguments of `tailwater delete`.
#[derive(clap::Args)]
pub struct DeleteArgs {
    #[command(flatten)]
    stream: StreamArgs,
    /// Also delete the stream's forks, and theirs
    #[arg(long)]
    purge: bool,
}

fn parse_token(text: &str) -> anyhow::Result<OffsetToken> {
    OffsetToken::parse(text).context("expected a byte position or an offset token")
}

fn parse_seconds(text: &str) -> anyhow::Result<u32> {
    let duration = tailwater_text::parse_duration(text)?;
    anyhow::ensure!(duration.subsec_nanos() == 0, "expected a whole number of seconds");
    duration.as_secs().try_into().ok().context("expected at most 100 years")
}

fn parse_ttl(text: &str) -> anyhow::Result<Expiry> {
    Ok(Expiry::IdleSeconds(parse_seconds(text)?.into()))
}

fn parse_expiry_time(text: &str) -> anyhow::Result<Expiry> {
    Ok(Expiry::At(UnixMillis(
        humantime::parse_rfc3339(text)?.duration_since(UNIX_EPOCH)?.as_millis().try_into()?,
    )))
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
pub fn run_stream_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Append(_) => require_open_input()?,
        Command::Read(_)
        | Command::Tail(_)
        | Command::TailMany(_)
        | Command::List(_)
        | Command::Inspect(_) => require_open_output()?,
        _ => {}
    }
    match command {
        Command::Create(CreateArgs { stream, content_type, lifetime }) => {
            let options = CreateOptions {
                content_type,
                expiry: lifetime.get_expiry(),
                writer_timeout_seconds: lifetime.writer_timeout,
            };
            stream.run_operation(async |stream| print_offset(stream.create(&options).await?))
        }
        Command::Purge(args) => purge::purge_prefix(&args),
        Command::Append(args) => append::append_input(&args),
        Command::Read(args) => read::print_range(&args),
        Command::Tail(args) => read::print_tail(&args),
        Command::TailMany(args) => tail_many::print_tails(&args),
        Command::Close(CloseArgs { stream, reason }) => {
            stream.run_operation(async |stream| print_offset(stream.close(reason).await?))
        }
        Command::Delete(DeleteArgs { stream, purge }) => stream.run_operation(async |stream| {
            Ok(if purge { stream.purge().await } else { stream.delete().await }?)
        }),
        Command::Fork(ForkArgs { source, stream, offset, lifetime }) => {
            let options = ForkOptions {
                offset,
                expiry: lifetime.get_expiry(),
                writer_timeout_seconds: lifetime.writer_timeout,
            };
            stream.run_operation(async |stream| {
                print_offset(
                    stream.create_fork(&source, &options).await.context(format!("cannot fork {source}"))?,
                )
            })
        }
        Command::Trim(TrimArgs { stream, offset }) => {
            stream.run_operation(async |stream| print_offset(stream.trim(offset).await?))
        }
        Command::List(args) => metadata::run_list(&args),
        Command::Metadata(args) => metadata::print_metadata(&args),
        Command::Update(args) => metadata::run_update(&args),
        Command::Inspect(args) => metadata::run_inspect(&args),
    }
}
