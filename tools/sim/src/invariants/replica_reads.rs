//! The rules of reads and tails at any replica, checked on the messages between nodes. A router's messages to its own
//! node are not seen, so the scenario `replica-tails` checks those tails at their clients.

use rustc_hash::{FxHashMap, FxHashSet};
use tailwater_raft::get_epoch;
use tailwater_types::{
    ClusterVersion, ForwardedContent, GroupId, LogIndex, Message, NodeId, RaftBody, RaftMessage, Reply,
    Request, RunId, StreamId, StreamOffset, TailEvent, WorkerIndex, codec,
};
use tokio::time::Instant;

use super::Invariant;
use crate::cluster::Cluster;
use crate::model::FRESHNESS;
use crate::process::{Process, Sample};
use crate::releases::get_next_version;
use crate::run_state::{count_path, verify};

/// A replica may omit the start of a larger append, which the readers then fetch.
const MAX_WHOLE_PUSH_BYTES: u64 = 8 << 10;

/// A replica's run, its subscribed node, and the group.
type SubscriberKey = (RunId, NodeId, GroupId);

#[derive(Default)]
pub(super) struct ReplicaReads {
    /// The highest commit index in any message or sample, for each epoch.
    commit_indexes: FxHashMap<(GroupId, u32), LogIndex>,
    /// That index when each request for a read index was sent, by its run, group, epoch and number.
    required_indexes: FxHashMap<(RunId, GroupId, u32, u64), LogIndex>,
    /// The end of the last push of each subscription that has not been reported as ended.
    pushed_offsets: FxHashMap<SubscriberKey, FxHashMap<(StreamId, WorkerIndex), StreamOffset>>,
    /// The group of each write without a final reply, by its node, worker and request ID.
    write_groups: FxHashMap<(NodeId, WorkerIndex, u64), GroupId>,
    /// The runs that have led each group.
    leaders: FxHashSet<(RunId, GroupId)>,
    /// When a run has answered a write before it has sent any append. Its next sample must explain that.
    unreplicated_writes: FxHashMap<(RunId, GroupId), Instant>,
}

fn verify_version(cluster: &Cluster, sender: &Process, feature: &str) {
    let range = cluster.settings.node.tuning.supported_versions;
    let version =
        if cluster.releases.may_be_finalized.get() { get_next_version(range) } else { range.newest };
    verify!(
        "version gate",
        version >= ClusterVersion::REPLICA_READS,
        "node {} uses {feature} at cluster version {version:?} or lower",
        sender.node_id
    );
}

impl ReplicaReads {
    fn record_commit(&mut self, group: GroupId, epoch: u32, index: LogIndex) {
        let commit_index = self.commit_indexes.entry((group, epoch)).or_default();
        *commit_index = index.max(*commit_index);
    }

    fn check_raft_message(
        &mut self,
        cluster: &Cluster,
        sender: &Process,
        group: GroupId,
        message: &RaftMessage,
    ) {
        let epoch = get_epoch(message.term);
        match message.body {
            RaftBody::Append { commit_index, .. } => {
                self.leaders.insert((sender.run_id, group));
                self.record_commit(group, epoch, commit_index);
            }
            RaftBody::CommitNotice { committed } => {
                verify_version(cluster, sender, "a commit notice");
                count_path("commit notice");
                self.record_commit(group, epoch, committed.index);
            }
            RaftBody::ReadIndexRequest { run_id, request_number, .. } => {
                verify_version(cluster, sender, "a request for a read index");
                let index = self.commit_indexes.get(&(group, epoch)).copied().unwrap_or_default();
                self.required_indexes.insert((run_id, group, epoch, request_number), index);
            }
            RaftBody::ReadIndexResponse { run_id, request_number, index, committed, .. } => {
                let required_index = self.required_indexes.remove(&(run_id, group, epoch, request_number));
                verify!(
                    FRESHNESS,
                    required_index <= Some(index),
                    "group {group} has the read index {index}, but {required_index:?} was committed before the request"
                );
                self.record_commit(group, epoch, committed.index);
            }
            _ => {}
        }
    }

    fn check_push(&mut self, key: SubscriberKey, subscription: (StreamId, WorkerIndex), event: &TailEvent) {
        let offsets = self.pushed_offsets.entry(key).or_default();
        let TailEvent::Appended { offset, data, .. } = event else {
            offsets.remove(&subscription);
            return;
        };
        // An empty push is a probe, and the reply to a subscribing read can repeat bytes.
        if data.is_empty() {
            return;
        }
        let end_offset = *offset + data.len() as u64;
        let pushed_offset = offsets.entry(subscription).or_insert(*offset);
        let expected_offset = std::mem::replace(pushed_offset, end_offset.max(*pushed_offset));
        count_path("push checked for a gap");
        verify!(
            "every event is pushed",
            *offset <= expected_offset || end_offset > expected_offset + MAX_WHOLE_PUSH_BYTES,
            "the push of {subscription:?} to {key:?} starts at {offset} instead of {expected_offset}"
        );
    }
}

impl Invariant for ReplicaReads {
    fn check_message(&mut self, cluster: &Cluster, sender: &Process, destination: NodeId, message: &Message) {
        match message {
            Message::Forwarded(forwarded) if forwarded.source == sender.node_id => {
                if let ForwardedContent::Numbered(_, content) = &forwarded.content
                    && let Ok(message) = codec::decode(content)
                {
                    self.check_message(cluster, sender, forwarded.destination, &message);
                }
            }
            Message::Raft { group, message } => self.check_raft_message(cluster, sender, *group, message),
            Message::Request { group, worker, request_id, request, .. } => match **request {
                Request::ReplicaRead(_) => verify_version(cluster, sender, "a read at a replica"),
                Request::Write(_) => {
                    _ = self.write_groups.insert((sender.node_id, *worker, *request_id), *group)
                }
                _ => {}
            },
            Message::Reply { worker, request_id, reply } if matches!(**reply, Reply::Applied { .. }) => {
                if let Some(group) = self.write_groups.remove(&(destination, *worker, *request_id))
                    && cluster.settings.replica_count > 1
                    && self.leaders.insert((sender.run_id, group))
                {
                    self.unreplicated_writes.insert((sender.run_id, group), Instant::now());
                }
            }
            Message::Push { workers, group, stream_id, event } => {
                let key = (sender.run_id, destination, *group);
                workers.iter().for_each(|worker| self.check_push(key, (*stream_id, worker), event));
            }
            Message::SubscriptionsLost { group } => {
                self.pushed_offsets.remove(&(sender.run_id, destination, *group));
            }
            _ => {}
        }
    }

    fn check_sample(&mut self, _: &Cluster, process: &Process, sample: &Sample) {
        for status in &sample.groups {
            self.record_commit(status.group, get_epoch(status.term), status.commit_index);
            // The survivor of a forced recovery is a sole voter, which sends no append.
            let write_time = self.unreplicated_writes.get(&(process.run_id, status.group));
            verify!(
                "only the leader proposes",
                get_epoch(status.term) > 0 || write_time.is_none_or(|time| sample.time <= *time),
                "node {} has applied a client's write without having led group {}",
                process.node_id,
                status.group
            );
        }
    }
}
