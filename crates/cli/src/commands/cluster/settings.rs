//! `tailwater cluster set`: overrides settings on all nodes.

use std::collections::BTreeMap;

use anyhow::Context;
use serde_json::json;

use super::{ClusterClient, REQUEST_TIMEOUT};

/// The text of each key's override, if it has one.
type Overrides = BTreeMap<String, Option<String>>;

#[derive(clap::Args)]
pub struct SetArgs {
    /// The changes, which take effect together. KEY=default returns to each node's own configuration
    #[arg(value_name = "KEY=VALUE", value_parser = parse_assignment)]
    assignments: Vec<(String, Option<String>)>,
}

fn parse_assignment(text: &str) -> anyhow::Result<(String, Option<String>)> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    Ok((key.trim().into(), (!value.trim().eq_ignore_ascii_case("default")).then(|| value.into())))
}

impl ClusterClient {
    /// Returns all settings as assignments.
    pub(super) fn change_settings(&self, args: SetArgs) -> anyhow::Result<String> {
        let overrides: Overrides = if args.assignments.is_empty() {
            self.get_json("settings")?
        } else {
            let changes: Overrides = args.assignments.into_iter().collect();
            serde_json::from_value(self.post_operation("settings", json!(changes), REQUEST_TIMEOUT)?)?
        };
        let lines =
            overrides.iter().map(|(key, value)| format!("{key}={}", value.as_deref().unwrap_or("default")));
        Ok(lines.collect::<Vec<_>>().join("\n"))
    }
}
