//! The memory that each part of a node accounts for stays within its budget.

use tailwater_storage::MAX_WAL_BATCH_BYTES;
use tailwater_streams::LogRecord;
use tailwater_types::{ForkStep, Message, NodeId, Operation, Payload, RaftBody};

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
    /// The largest batch of feed events so far. A log accepts an entry of any size, and the slack covers only records.
    max_feed_batch_bytes: usize,
}

/// Returns the greatest size of a client's record in a log or a request.
fn get_max_entry_bytes(cluster: &Cluster) -> usize {
    cluster.settings.max_record_bytes + RECORD_OVERHEAD_BYTES
}

impl Memory {
    /// Only the sizes of a feed's batch and of a fork's page do not shrink with the settings.
    fn check_large_command(&mut self, cluster: &Cluster, command: &[u8]) {
        let (byte_count, record) = (command.len(), LogRecord::decode(command).ok());
        let batch_bytes =
            match record.as_ref().and_then(LogRecord::get_stream_command).map(|write| &write.operation) {
                Some(Operation::Feed(_)) => {
                    self.max_feed_batch_bytes = self.max_feed_batch_bytes.max(byte_count);
                    MAX_WAL_BATCH_BYTES
                }
                Some(Operation::Fork(step)) if matches!(**step, ForkStep::Copy { .. }) => MAX_WAL_BATCH_BYTES,
                _ => cluster.settings.node.tuning.max_wal_batch_bytes.unwrap_or(MAX_WAL_BATCH_BYTES),
            };
        verify!(
            CHECK,
            byte_count <= batch_bytes / 2,
            "a command of {byte_count} bytes exceeds half of a WAL batch of {batch_bytes} bytes"
        );
    }
}

impl Invariant for Memory {
    fn check_message(&mut self, cluster: &Cluster, _: &Process, _: NodeId, message: &Message) {
        if let Message::Raft { message, .. } = message
            && let RaftBody::Append { entries, .. } = &message.body
        {
            for entry in entries {
                if let Payload::Command(command, _) = &entry.payload
                    && command.len() > get_max_entry_bytes(cluster)
                {
                    self.check_large_command(cluster, command);
                }
            }
        }
    }

    fn check_sample(&mut self, cluster: &Cluster, process: &Process, sample: &Sample) {
        let (node, budgets) = (process.node_id, process.get_node().get_budgets());
        let slack_bytes = IN_FLIGHT_RECORD_COUNT * get_max_entry_bytes(cluster);
        for shard in &sample.stats.shards {
            // Followers drop entries at five quarters of the budget, and then apply the log that they hold.
            let limit_bytes =
                budgets.log_bytes + budgets.unsaved_bytes / 4 * 5 + slack_bytes + self.max_feed_batch_bytes;
            verify!(
                CHECK,
                shard.log_bytes + shard.unsaved_bytes <= limit_bytes,
                "node {node} exceeds {limit_bytes} bytes: {shard:?}"
            );
        }
        for router in &sample.stats.routers {
            let limit_bytes = budgets.router_bytes.max(budgets.task_router_bytes) + slack_bytes;
            verify!(
                CHECK,
                router.request_bytes + router.window_bytes <= limit_bytes,
                "node {node} exceeds {limit_bytes} bytes: {router:?}"
            );
        }
    }
}
