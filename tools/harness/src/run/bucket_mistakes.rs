//! Operator mistakes that give a node another bucket, or the bucket another cluster.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::{Value, json};
use tailwater_testkit::{fetch_json, fetch_text};

use super::cluster::Cluster;
use super::disk::snapshot_directory;

const OTHER_PREFIX: &str = "mistyped";
const ACCEPTED_EPOCH_PREFIX: &str = "tiering.accepted_epoch=";

impl Cluster {
    /// Restarts `node` with a mistyped prefix, and kills it after `duration`.
    pub fn run_with_other_prefix(&mut self, node: usize, duration: Duration) -> anyhow::Result<()> {
        self.kill_node(node);
        // Like a replacement, the node knows no earlier URL, and its first request fails.
        for name in ["object-store", "last-address"] {
            fs::remove_file(self.get_data_directory(node).join(name)).ok();
        }
        self.object_store = None;
        self.start_node_with_settings(node, &[format!("object_store.url=s3://harness/{OTHER_PREFIX}")])?;
        sleep(duration / 4);
        self.heal_faults()?;
        sleep(duration);
        self.kill_node(node);
        let keys = fetch_text(&self.get_store_url(), "/_keys").unwrap_or_default();
        ensure!(!keys.contains(OTHER_PREFIX), "node {node} wrote below the prefix {OTHER_PREFIX}");
        Ok(())
    }

    /// Stops the cluster, runs a copy of it in which every stream expires, and starts the cluster again.
    pub fn run_cluster_copy(&mut self, duration: Duration) -> anyhow::Result<()> {
        let nodes = 0..self.nodes.len();
        nodes.clone().for_each(|node| self.kill_node(node));
        let directories: Vec<_> =
            nodes.clone().map(|node| self.get_data_directory(node).with_extension("drill")).collect();
        for (node, directory) in directories.iter().enumerate() {
            snapshot_directory(&self.get_data_directory(node), directory)?;
            // No client knows the copy's ports.
            let settings = [
                "http.listen=127.0.0.1:0",
                "streams.retention=1s",
                "tiering.takeover_delay=1h",
                &format!("node.data_dir={}", directory.display()),
            ];
            self.start_node_with_settings(node, &settings.map(String::from))?;
        }
        sleep(duration);
        self.check_processes()?;
        for (node, directory) in directories.iter().enumerate() {
            self.kill_node(node);
            fs::remove_file(Self::get_marker_path(directory)?).ok();
            fs::remove_dir_all(directory)?;
        }
        self.heal_faults()
    }

    /// Runs the commands that the status advises after [`Self::run_cluster_copy`]. Returns the epoch of the recovery,
    /// or zero if the copy has not superseded the cluster.
    pub fn recover_from_cluster_copy(&mut self) -> anyhow::Result<u64> {
        let mut result = Ok(());
        let wait_result = self.wait_until("`cluster recover` succeeds", |cluster| {
            let plan = fetch_json::<Value>(&cluster.get_url(0), "/v1/cluster/recover");
            let Some(plan) = plan.filter(|plan| plan["unreachable_nodes"] == json!([])) else { return false };
            let plan_id = plan["plan_id"].as_str().unwrap_or_default();
            result = cluster.run_cluster_command(0, &["recover", "--confirm", plan_id]);
            result.is_ok()
        });
        wait_result.with_context(|| format!("the last result is {result:?}"))?;
        self.wait_until_replicated()?;
        let remedies = self.get_status(0).context("node 0 does not report")?["remedies"].to_string();
        let epoch = match remedies.split_once(ACCEPTED_EPOCH_PREFIX) {
            Some((_, text)) => text.split('.').next().unwrap_or_default().parse()?,
            None => 0,
        };
        if epoch > 0 {
            self.config.node_settings.retain(|(_, setting)| !setting.starts_with(ACCEPTED_EPOCH_PREFIX));
            for node in 0..self.nodes.len() {
                self.config.node_settings.push((node, format!("{ACCEPTED_EPOCH_PREFIX}{epoch}")));
                self.kill_node(node);
            }
            self.heal_faults()?;
        }
        self.repeat_cluster_command(&["claim-bucket"])?;
        Ok(epoch)
    }

    fn start_node_with_settings(&mut self, node: usize, settings: &[String]) -> anyhow::Result<()> {
        let setting_count = self.config.node_settings.len();
        self.config.node_settings.extend(settings.iter().map(|setting| (node, setting.clone())));
        let result = self.start_node(node);
        self.config.node_settings.truncate(setting_count);
        result
    }
}
