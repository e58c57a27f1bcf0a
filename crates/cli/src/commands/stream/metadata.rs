//! `tailwater list`, `metadata`, `update` and `inspect`.

use std::io::{self, Write};

use serde_json::Value;
use tailwater_client::{Attributes, Client, Expiry, ListedStream, Listing, MetadataPatch, StreamName};

use super::{ClusterArgs, StreamArgs, parse_expiry_time, parse_ttl};
use crate::terminal::escape_control_characters;
use crate::terminal::print_notice;

/// Most streams of a listing that is newest first.
const MAX_NEWEST_COUNT: usize = 1000;

/// Arguments of `tailwater list`.
#[derive(clap::Args)]
pub struct ListArgs {
    /// List only the names that start with this text
    #[arg(default_value = "")]
    prefix: String,
    /// List only the names that sort after this one
    #[arg(long, value_name = "NAME", value_parser = StreamName::parse)]
    after: Option<StreamName>,
    /// Stop after this many streams
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
    /// -updated prints up to 1,000 streams, newest first, and needs a prefix with a partition key
    #[arg(long, value_parser = ["name", "-updated"], allow_hyphen_values = true, conflicts_with = "after")]
    order: Option<String>,
    /// Print one JSON object for each stream, with its content type, offsets, expiry and attributes
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

/// Arguments of `tailwater update`.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
#[command(group = clap::ArgGroup::new("expiry"))]
pub struct UpdateArgs {
    #[command(flatten)]
    stream: StreamArgs,
    /// Keys to set, such as '{"title":"Trip"}'. The value null removes a key, and 'null' removes all
    #[arg(long, value_name = "JSON", group = "change")]
    attributes: Option<Attributes>,
    /// Delete the stream after this long without a read or a write, such as 30m
    #[arg(long, value_name = "DURATION", groups = ["change", "expiry"], value_parser = parse_ttl)]
    ttl: Option<Expiry>,
    /// Delete the stream at this UTC time, such as 2030-01-01T00:00:00Z
    #[arg(long, value_name = "TIME", groups = ["change", "expiry"], value_parser = parse_expiry_time)]
    expires_at: Option<Expiry>,
    /// Remove the stream's own expiry, so that the cluster's retention applies
    #[arg(long, groups = ["change", "expiry"])]
    default_retention: bool,
}

/// Arguments of `tailwater inspect`.
#[derive(clap::Args)]
pub struct InspectArgs {
    #[command(flatten)]
    stream: StreamArgs,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// Returns false once standard output is closed.
fn print_streams(streams: &[ListedStream], is_json: bool) -> anyhow::Result<bool> {
    for stream in streams {
        let line = if is_json { serde_json::to_string(stream)? } else { stream.name.to_string() };
        match writeln!(io::stdout(), "{}", escape_control_characters(&line)) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(false),
            result => result?,
        }
    }
    Ok(true)
}

async fn print_newest_streams(client: &Client, args: &ListArgs) -> anyhow::Result<()> {
    let listing = client.list_newest_streams(&args.prefix, args.limit.unwrap_or(MAX_NEWEST_COUNT)).await?;
    if print_streams(&listing.streams, args.json)? && listing.has_more && args.limit.is_none() {
        print_notice!("Only the {MAX_NEWEST_COUNT} most recently updated streams are listed.");
    }
    Ok(())
}

pub fn run_list(args: &ListArgs) -> anyhow::Result<()> {
    args.cluster.run_with_client(async |client| {
        if args.order.as_deref() == Some("-updated") {
            return print_newest_streams(&client, args).await;
        }
        let (mut after, mut remaining_count) = (args.after.clone(), args.limit.unwrap_or(usize::MAX));
        loop {
            let Listing { mut streams, next_after } =
                client.list_streams(&args.prefix, after.as_ref()).await?;
            streams.truncate(remaining_count);
            (after, remaining_count) = (next_after, remaining_count - streams.len());
            if !print_streams(&streams, args.json)? || after.is_none() || remaining_count == 0 {
                return Ok(());
            }
        }
    })
}

pub fn print_metadata(args: &StreamArgs) -> anyhow::Result<()> {
    args.run_operation(async |stream| print_streams(&[stream.get_entry().await?], true).map(drop))
}

pub fn run_update(args: &UpdateArgs) -> anyhow::Result<()> {
    let expiry = args.ttl.or(args.expires_at).or(args.default_retention.then_some(Expiry::Retention));
    let patch = MetadataPatch { attributes: args.attributes.clone(), expiry };
    args.stream.run_operation(async |stream| Ok(stream.update_metadata(&patch).await?))
}

pub fn run_inspect(args: &InspectArgs) -> anyhow::Result<()> {
    args.stream.run_operation(async |stream| {
        let report = stream.inspect().await?;
        let text = if args.json { format!("{report:#}\n") } else { format_report(&report) };
        Ok(io::stdout().write_all(escape_control_characters(&text).as_bytes())?)
    })
}

/// Returns `None` for an absent value.
fn format_value(value: &Value) -> Option<String> {
    (!value.is_null()).then(|| value.as_str().map_or_else(|| value.to_string(), str::to_owned))
}

fn format_range(range: &Value) -> Option<String> {
    let is_empty = range["start"] == range["end"];
    Some(if is_empty { "none".to_owned() } else { format!("{}..{}", range["start"], range["end"]) })
}

fn format_list(list: &Value, separator: &str, format_item: fn(&Value) -> String) -> Option<String> {
    let items: Vec<_> = list.as_array()?.iter().map(format_item).collect();
    Some(if items.is_empty() { "none".to_owned() } else { items.join(separator) })
}

fn format_report(report: &Value) -> String {
    const NEXT_LINE: &str = "\n                ";
    let (stream, origin) = (&report["stream"], &report["forked_from"]);
    let format_seconds = |value| format_value(value).map(|seconds| seconds + "s");
    let format_producer =
        |item: &Value| format!("{}, epoch {}, seq {}", item["id"], item["epoch"], item["seq"]);
    let format_reader = |item: &Value| format!("node {} (workers: {})", item["node"], item["worker_count"]);
    let fields = [
        ("name", format_value(&stream["name"])),
        ("state", format_value(&report["state"])),
        ("close reason", format_value(&stream["close_reason"])),
        ("content type", format_value(&stream["content_type"])),
        ("start offset", format_value(&stream["start_offset"])),
        ("next offset", format_value(&stream["next_offset"])),
        ("last append", format_value(&report["last_append_at"])),
        ("ttl", format_seconds(&stream["ttl_seconds"])),
        ("expires at", format_value(&stream["expires_at"])),
        ("writer timeout", format_seconds(&stream["writer_timeout_seconds"])),
        ("forked from", format_value(&origin["name"]).map(|name| format!("{name} at {}", origin["offset"]))),
        ("forks", format_value(&report["fork_count"])),
        ("group", format_value(&report["group"])),
        ("leader", Some(format!("node {}", report["leader"]))),
        ("voters", format_list(&report["voters"], ", ", Value::to_string)),
        ("hot bytes", format_range(&report["hot_range"])),
        ("cold bytes", format_range(&report["cold_range"])),
        ("producers", format_list(&report["producers"], NEXT_LINE, format_producer)),
        ("readers", format_list(&report["readers"], NEXT_LINE, format_reader)),
    ];
    fields.into_iter().filter_map(|(label, value)| Some(format!("{label:<16}{}\n", value?))).collect()
}
