//! The file `founder-runs`, which lets an empty node remain a founder through a restart during `cluster init`.
//!
//! It lists the runs that have introduced themselves to that command, and is removed before the node's first
//! message. So a directory whose file has a run of the descriptor has never stored anything for that cluster, or is
//! a copy from that time. Its initial replicas start unverified.

use std::io;
use std::sync::Arc;

use tailwater_placement::ClusterDescriptor;
use tailwater_types::Priority;

use crate::NodeError;
use crate::local_node::LocalNode;

pub(crate) const PATH: &str = "founder-runs";

impl LocalNode {
    /// Blocks on disk.
    fn read_founder_runs(&self) -> io::Result<Vec<String>> {
        let content = self.environment.disk.read_file(PATH)?.unwrap_or_default();
        Ok(String::from_utf8_lossy(&content).lines().map(String::from).collect())
    }

    /// Adds the current run to the file. Blocks on disk.
    pub(crate) fn save_founder_run(&self) -> io::Result<()> {
        let (mut runs, own_run) = (self.read_founder_runs()?, self.environment.run_id.to_string());
        if runs.contains(&own_run) {
            return Ok(());
        }
        runs.push(own_run);
        self.environment.disk.replace_file(PATH, runs.join("\n").as_bytes())
    }

    /// Returns whether `descriptor` names the current run of this empty node, or one in the file.
    pub(crate) async fn is_founder_of(
        self: &Arc<Self>,
        descriptor: &ClusterDescriptor,
    ) -> Result<bool, NodeError> {
        let Some(founder) = descriptor.find_node(self.config.node_id) else { return Ok(false) };
        let node = self.clone();
        let runs =
            self.environment.executor.run(Priority::Checkpoint, move || node.read_founder_runs()).await;
        let runs = runs.map_err(NodeError::wrap_io_error("read the file `founder-runs`"))?;
        Ok(self.is_initial_voter_of(descriptor) || runs.contains(&founder.run_id.to_string()))
    }
}
