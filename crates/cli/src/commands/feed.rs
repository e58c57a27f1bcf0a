//! `tailwater feed`.

use std::io::{self, Write};

use anyhow::Context;
use clap::Subcommand;
use tailwater_client::{Client, EventKind, Feed, FeedOptions};

use super::stream::ClusterArgs;
use crate::terminal::escape_control_characters;

/// Arguments of `tailwater feed`.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Create a feed, or confirm that it exists with these settings
    Create(CreateArgs),
    /// Print a feed as JSON
    Show(FeedArgs),
    /// Print each feed as one line of JSON
    List(ClusterArgs),
    /// Delete a feed, with its streams and its undelivered events
    Delete(FeedArgs),
}

#[derive(clap::Args)]
struct FeedArgs {
    /// The feed's name: letters, digits, - and _
    id: String,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(clap::Args)]
struct CreateArgs {
    #[command(flatten)]
    feed: FeedArgs,
    /// Write the events to the JSON streams NAME/0 and so on
    #[arg(long, value_name = "NAME")]
    destination: String,
    /// Report only the streams whose names start with this text
    #[arg(long, default_value = "")]
    prefix: String,
    /// Report only these of created, closed, deleted and expired
    #[arg(long, value_name = "KINDS", value_delimiter = ',', value_parser = parse_event_kind)]
    events: Option<Vec<EventKind>>,
    /// Spread the events over this many streams [default: 1]
    #[arg(long, value_name = "COUNT")]
    partitions: Option<u16>,
    /// Trim events after this long, such as 12h [default: 1d]
    #[arg(long, value_name = "DURATION")]
    retention: Option<String>,
}

fn parse_event_kind(text: &str) -> serde_json::Result<EventKind> {
    serde_json::from_value(text.to_ascii_lowercase().into())
}

fn print_feed(feed: &Feed) -> anyhow::Result<()> {
    Ok(writeln!(io::stdout(), "{}", escape_control_characters(&serde_json::to_string(feed)?))?)
}

impl FeedArgs {
    fn run_operation(
        &self,
        operation: impl AsyncFnOnce(Client, &str) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let result = self.cluster.run_with_client(async |client| operation(client, &self.id).await);
        result.with_context(|| format!("feed {}", self.id))
    }
}

pub fn run_feed_command(args: Args) -> anyhow::Result<()> {
    match args.command {
        Command::Create(CreateArgs { feed, destination, prefix, events, partitions, retention }) => {
            let options = FeedOptions { destination, prefix, events, partitions, retention };
            feed.run_operation(async |client, id| print_feed(&client.create_feed(id, &options).await?))
        }
        Command::Show(feed) => feed.run_operation(async |client, id| print_feed(&client.get_feed(id).await?)),
        Command::List(cluster) => {
            cluster.run_with_client(async |client| client.list_feeds().await?.iter().try_for_each(print_feed))
        }
        Command::Delete(feed) => feed.run_operation(async |client, id| Ok(client.delete_feed(id).await?)),
    }
}
