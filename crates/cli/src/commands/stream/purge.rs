//! `tailwater purge`.

use std::io::{self, Write};

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use tailwater_client::{Client, ClientError, ListedStream, Listing};

use super::ClusterArgs;
use crate::terminal::escape_control_characters;
use crate::terminal::print_notice;

const MAX_CONCURRENT_PURGES: usize = 32;

/// Arguments of `tailwater purge`.
#[derive(clap::Args)]
pub struct Args {
    /// The start of the names, compared byte by byte: user/7 also matches user/70
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    prefix: String,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn purge_prefix(args: &Args) -> anyhow::Result<()> {
    let purge_pages = async |client: Client| {
        let mut after = None;
        loop {
            let Listing { streams, next_after } =
                client.list_purgeable_streams(&args.prefix, after.as_ref()).await?;
            let purges = stream::iter(streams).map(|listed| purge_stream(&client, listed));
            purges.buffered(MAX_CONCURRENT_PURGES).try_collect::<()>().await?;
            after = next_after;
            if after.is_none() {
                return Ok(());
            }
        }
    };
    args.cluster.run_with_client(purge_pages).context("the purge is incomplete; run it again")
}

async fn purge_stream(client: &Client, ListedStream { name, .. }: ListedStream) -> anyhow::Result<()> {
    let printed_name = escape_control_characters(name.as_str());
    match client.get_stream(&name).purge().await {
        // It has expired, or was a fork of another listed stream.
        Err(ClientError::Rejected { code, .. }) if code == "stream_not_found" => {}
        Err(ClientError::Rejected { code, .. }) if code == "owned_by_feed" => {
            print_notice!("skipping {printed_name}, which belongs to a feed");
            return Ok(());
        }
        result => result.with_context(|| format!("stream {name}"))?,
    }
    Ok(writeln!(io::stdout(), "{printed_name}")?)
}
