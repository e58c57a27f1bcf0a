//! `tailwater cluster top`: the busiest streams, prefixes and token subjects.

use bytesize::ByteSize;
use tailwater_server::ClusterLoad;
use tailwater_types::{LoadSample, Traffic};

use super::ClusterClient;

#[derive(clap::Args)]
pub struct TopArgs {
    /// Entries of each list, up to 50
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u8).range(1..=LoadSample::MAX_ENTRY_COUNT as i64))]
    limit: u8,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl ClusterClient {
    pub(super) fn describe_load(&self, args: &TopArgs) -> anyhow::Result<String> {
        let mut load: ClusterLoad = self.get_json("top")?;
        for entries in [&mut load.streams, &mut load.prefixes, &mut load.subjects] {
            entries.truncate(args.limit.into());
        }
        Ok(if args.json { serde_json::to_string_pretty(&load)? } else { format_load(&load) })
    }
}

fn format_row([requests, received, deliveries, delivered]: [&str; 4], name: &str) -> String {
    format!("{requests:>10}{received:>12}{deliveries:>14}{delivered:>13}  {name}")
}

/// A token's subject can contain control characters.
fn format_traffic(traffic: &Traffic, name: &str) -> String {
    let [received, delivered] =
        [traffic.request_bytes, traffic.delivered_bytes].map(|count| ByteSize(count).to_string());
    let cells = [&*traffic.requests.to_string(), &received, &traffic.deliveries.to_string(), &delivered];
    format_row(cells, &name.escape_debug().to_string())
}

fn format_load(load: &ClusterLoad) -> String {
    let format_heading = |name| format_row(["REQUESTS/S", "RECEIVED/S", "DELIVERIES/S", "DELIVERED/S"], name);
    let mut lines = vec![format_heading("CLUSTER"), format_traffic(&load.total, "total")];
    for (heading, entries) in
        [("STREAM", &load.streams), ("PREFIX", &load.prefixes), ("SUBJECT", &load.subjects)]
    {
        if !entries.is_empty() {
            lines.extend([String::new(), format_heading(heading)]);
            lines.extend(entries.iter().map(|entry| format_traffic(&entry.traffic, &entry.name)));
        }
    }
    if !load.unreachable_nodes.is_empty() {
        lines.push(format!(
            "\nThe nodes {:?} did not answer, so their clients are not counted.",
            load.unreachable_nodes
        ));
    }
    lines.join("\n")
}
