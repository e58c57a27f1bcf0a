//! The memory that each part of a node accounts for stays within its budget.

use tailwater_types::{Message, NodeId, Payload, RaftBody};

use super::Invariant;
use crate::cluster::Cluster;
use crate::process::{Process, Sample};
use crate::run_state::verify;

const CHECK: &str = "memory budget";
/// Budgets are checked once in each turn and on each node, so requests in flight can exceed them.
const IN_FLIGHT_RECORD_COUNT: usize = 64;
const RECORD_OVERHEAD_BYTES: usize = 512;

#[derive(Default)]
pub(super) struct Memory {
    /// The largest command so far. A log accepts one of any size, and a batch of feed events can exceed all the slack.
    max_command_bytes: usize,
}

impl Invariant for Memory {
    fn check_message(&mut self, _: &Cluster, _: &Process, _: NodeId, message: &Message) {
        if let Message::Raft { message, .. } = message
            && let RaftBody::Append { entries, .. } = &message.body
        {
            for entry in entries {
                if let Payload::Command(command) = &entry.payload {
                    self.max_command_bytes = self.max_command_bytes.max(command.len());
                }
            }
        }
    }

    fn check_sample(&mut self, cluster: &Cluster, process: &Process, sample: &Sample) {
        let (node, budgets) = (process.node_id, process.get_node().get_config().get_budgets());
        let slack_bytes =
            IN_FLIGHT_RECORD_COUNT * (cluster.settings.max_record_bytes + RECORD_OVERHEAD_BYTES);
        for shard in &sample.stats.shards {
            // Followers drop entries at five quarters of the budget, and then apply the log that they hold.
            let limit_bytes =
                budgets.log_bytes + budgets.unsaved_bytes / 4 * 5 + slack_bytes + self.max_command_bytes;
            verify!(
                CHECK,
                shard.log_bytes + shard.unsaved_bytes <= limit_bytes,
                "node {node} exceeds {limit_bytes} bytes: {shard:?}"
            );
        }
        for router in &sample.stats.routers {
            let limit_bytes = budgets.router_bytes + slack_bytes;
            verify!(
                CHECK,
                router.request_bytes + router.window_bytes <= limit_bytes,
                "node {node} exceeds {limit_bytes} bytes: {router:?}"
            );
        }
    }
}
