//! Operator mistakes that give a node another bucket, or the bucket another cluster.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use anyhow::ensure;
use tailwater_testkit::fetch_text;

use super::cluster::Cluster;
use super::disk::snapshot_directory;

const OTHER_PREFIX: &str = "mistyped";

impl Cluster {
    /// Restarts `node` with a mistyped prefix, and kills it after `duration`.
    pub fn run_with_other_prefix(&mut self, node: usize, duration: Duration) -> anyhow::Result<()> {
        self.kill_node(node);
        // Like a replacement, the node knows no earlier URL, and its first request fails.
        fs::remove_file(self.get_data_directory(node).join("object-store")).ok();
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
        self.heal_faults()?;
        self.repeat_cluster_command(&["claim-bucket"])
    }

    fn start_node_with_settings(&mut self, node: usize, settings: &[String]) -> anyhow::Result<()> {
        let setting_count = self.config.node_settings.len();
        self.config.node_settings.extend(settings.iter().map(|setting| (node, setting.clone())));
        let result = self.start_node(node);
        self.config.node_settings.truncate(setting_count);
        result
    }
}
