//! What a shard reports about itself and its groups.

use serde::{Deserialize, Serialize};
use tailwater_raft::is_voter;
use tailwater_streams::TieringStatus;
use tailwater_types::{
    ClusterVersion, GroupId, LogIndex, Membership, NodeId, NodeList, QuorumTime, SegmentId, Term, Trust,
};

use crate::Shard;

/// The reads that followers have sent on to their leaders, by cause.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct RedirectedReadCounts {
    /// The read needed a proposal, an archive lookup or a TTL hold.
    pub request: u64,
    /// The replica served no reads, as when it lagged or was cut off.
    pub replica: u64,
    /// The replica did not reach the read index in time.
    pub timeout: u64,
}

/// The subscriptions that replicas have dropped, one for each stream and node, by cause.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct DroppedSubscriptionCounts {
    /// A follower lagged, or had no leader.
    pub lag: u64,
    /// The state machine was replaced or removed, diverged, or lost streams.
    pub state: u64,
    /// The subscriber's node was silent, or its link was reset.
    pub subscriber: u64,
    /// A leader stepped down, before [`ClusterVersion::REPLICA_READS`].
    pub leader_change: u64,
}

/// Counters since the start, and current sizes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ShardStats {
    /// Log entries applied, as leader or follower.
    pub applied_entry_count: u64,
    /// Reads answered.
    pub read_count: u64,
    /// Those of them that a follower has answered.
    pub follower_read_count: u64,
    /// Reads that a follower has not served.
    pub redirected_read_counts: RedirectedReadCounts,
    /// Subscriptions that their routers must replace.
    pub dropped_subscription_counts: DroppedSubscriptionCounts,
    /// Stored reads that had to be planned again.
    pub replanned_read_count: u64,
    /// Retried appends that were answered from the receipt cache.
    pub cached_receipt_count: u64,
    /// Writes refused by a budget.
    pub refused_write_count: u64,
    /// Those that were refused for their stream's backlog, before a hot budget was exhausted.
    pub backlog_refusal_count: u64,
    /// Pre-votes started.
    pub campaign_count: u64,
    /// Elections won.
    pub won_election_count: u64,
    /// Leadership transfers started.
    pub transfer_count: u64,
    /// Snapshots accepted.
    pub installed_snapshot_count: u64,
    /// Reservations of log memory for a follower that snapshots alone did not bring up to date.
    pub log_reservation_count: u64,
    /// State checksums that a leader has compared with those of other replicas.
    pub compared_checksum_count: u64,
    /// Those of them that differed from another one.
    pub checksum_mismatch_count: u64,
    /// Current replicas whose state differs from that of a majority, including one of the metadata group.
    pub diverged_replica_count: usize,
    /// Current replicas, without tombstones.
    pub replica_count: usize,
    /// Current replicas that are voters and verified.
    pub verified_voter_count: usize,
    /// Current replicas that are not verified.
    pub unverified_replica_count: usize,
    /// Current leaders.
    pub leader_count: usize,
    /// Streams in all replicas.
    pub stream_count: u64,
    /// Those of them that have no local rows.
    pub archived_stream_count: u64,
    /// Entries in the outboxes of the led groups.
    pub outbox_entry_count: u64,
    /// Current subscriptions, one for each stream and node.
    pub subscription_count: usize,
    /// Current memory of log entries.
    pub log_bytes: usize,
    /// Current memory of applied state that no checkpoint has saved.
    pub unsaved_bytes: usize,
}

/// One replica's state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The group.
    pub group: GroupId,
    /// The replica's term.
    pub term: Term,
    /// The leader that the replica knows.
    pub leader: Option<NodeId>,
    /// Whether the replica leads, has committed an entry of its term, has not diverged, and is not being restored.
    pub is_available: bool,
    /// Whether the replica follows a leader that it has heard recently.
    pub has_live_leader: bool,
    /// The replica's trust.
    pub trust: Trust,
    /// See [`tailwater_raft::Replica::is_superseded`].
    pub is_superseded: bool,
    /// The membership in effect.
    pub membership: Membership,
    /// Whether the entry of `membership` is committed.
    pub is_membership_committed: bool,
    /// On the leader, the followers that are up, verified and accepting entries.
    pub healthy_followers: NodeList,
    /// The commit index.
    pub commit_index: LogIndex,
    /// The applied index.
    pub applied_index: LogIndex,
    /// The version that the applied entries have activated.
    pub cluster_version: ClusterVersion,
    /// The cost of all requests so far, in units of one small request.
    pub load_count: u64,
    /// Whether the replica's state differs from that of a majority, so that it answers no request.
    pub is_diverged: bool,
    /// On the leader, whether the replicas' states differ and no majority matches.
    pub has_state_conflict: bool,
}

/// A group that this shard leads.
#[derive(Debug, Clone)]
pub struct LedGroup {
    /// The group.
    pub group: GroupId,
    /// The term of the leadership.
    pub term: Term,
    /// The group's segments.
    pub status: TieringStatus,
    /// A majority of the replicas has the same checksum for each earlier segment. No other segment may be uploaded.
    pub first_unverified_segment: SegmentId,
}

impl Shard {
    /// Returns the shard's counters. It visits every group that owns streams.
    pub fn get_stats(&self) -> ShardStats {
        let mut stats = self.context.stats;
        for group in self.iter_stream_groups().filter(|group| !group.is_removed()) {
            let is_voter = is_voter(group.replica.get_log().get_membership(), self.context.config.node_id);
            stats.replica_count += 1;
            stats.verified_voter_count += usize::from(is_voter && group.replica.is_verified());
            stats.unverified_replica_count += usize::from(!group.replica.is_verified());
            let header = self.context.machines.get_header(group.id);
            stats.stream_count += header.stream_count;
            stats.archived_stream_count += header.stream_count - header.count_local_streams();
            stats.leader_count += usize::from(group.replica.is_leader());
            if group.replica.is_leader() {
                stats.outbox_entry_count += self.context.machines.get_header(group.id).count_outbox_entries();
            }
        }
        stats.diverged_replica_count = self.groups.iter().filter(|group| group.is_diverged()).count();
        stats.subscription_count = self.context.subscriber_counts.get_total();
        stats.log_bytes = self.log_bytes;
        stats.unsaved_bytes = self.context.machines.get_unsaved_bytes();
        stats
    }

    /// Iterates over the replicas, without tombstones.
    pub fn iter_group_statuses(&self) -> impl Iterator<Item = GroupStatus> {
        self.groups.iter().filter(|group| !group.is_removed()).map(|group| GroupStatus {
            group: group.id,
            term: group.replica.get_term(),
            leader: group.replica.get_leader(),
            is_available: group.replica.is_established_leader()
                && !group.is_diverged()
                && !self.context.is_restoring(group.id),
            has_live_leader: !group.replica.is_leader() && group.is_leader_alive(self.context.now),
            trust: group.get_effective_trust(&self.context),
            is_superseded: group.replica.is_superseded(),
            membership: group.replica.get_log().get_membership().clone(),
            is_membership_committed: group.replica.get_log().get_membership_index()
                <= group.replica.get_commit_index(),
            load_count: group.target.get_load_count(),
            healthy_followers: (group.replica.iter_followers())
                .filter(|follower| follower.is_replicating && self.context.health.is_up(follower.node))
                // A follower with a full disk answers, but drops the entries.
                .filter(|follower| {
                    !self.context.health.is_full(follower.node)
                        || follower.match_index >= group.replica.get_commit_index()
                })
                .map(|follower| follower.node)
                .collect(),
            is_diverged: group.is_diverged(),
            has_state_conflict: group.has_state_conflict(),
            commit_index: group.replica.get_commit_index(),
            applied_index: group.get_applied_index(),
            cluster_version: self.context.machines.get_header(group.id).cluster_version,
        })
    }

    /// Counts the voters of stream groups that have not caught up with a leader since this node started.
    pub fn count_initially_lagging_voters(&self) -> usize {
        let own_node = self.context.config.node_id;
        self.iter_stream_groups()
            .filter(|group| is_voter(group.replica.get_log().get_membership(), own_node))
            .filter(|group| group.has_initial_lag(&self.context))
            .count()
    }

    /// Iterates over the stream groups that this shard leads and in which it has applied all earlier terms.
    pub fn iter_led_groups(&self) -> impl Iterator<Item = LedGroup> {
        self.iter_stream_groups().filter_map(|group| {
            let term = group.get_applied_led_term()?;
            Some(LedGroup {
                group: group.id,
                term,
                status: self.context.machines.get_tiering_status(group.id),
                first_unverified_segment: group.get_first_unverified_segment(&self.context),
            })
        })
    }

    /// Returns the median time of this node and its peers, for scheduling. Zero before the first tick.
    pub fn get_time(&self) -> QuorumTime {
        self.context.wall_clocks.estimate_median_time(self.context.now).unwrap_or_default()
    }

    /// Returns the longest `streams.retention` of this node and its peers.
    pub fn get_peer_retention_ms(&self) -> u64 {
        self.context.wall_clocks.get_longest_retention_ms()
    }
}
