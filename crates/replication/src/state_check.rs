//! Compares the checksums of a group's state machines, and stops a replica that differs from a majority.
//!
//! While the log changes, the leader periodically names its last index. Each replica reports its checksum when it has
//! applied exactly that index. The leader tells those that differ from a matching majority that they have *diverged*.
//! Such a replica keeps its log and its vote, but answers no request, reports no checksum and is no source of a
//! snapshot. [`crate::repair`] replaces its state machine. See `journal/state-checksums.md`.
//!
//! A seal also starts a comparison. The leader uploads the segment only once it matches a majority, so no replica trims
//! right bytes for an object with wrong ones.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use smallvec::SmallVec;
use tailwater_raft::{get_members, has_quorum, is_voter};
use tailwater_types::{
    ClusterVersion, LogIndex, NodeId, NodeList, RaftBody, SegmentId, StateCheckMessage, Term,
};

use crate::group::{Context, Group};
use crate::subscriptions::DropCause;

/// A comparison takes as many messages as an entry, so a group with fewer new entries waits for a longer interval.
const MIN_ENTRY_COUNT: u64 = 100;
const LOW_RATE_INTERVAL_FACTOR: u32 = 6;
/// Limits the growth of [`Comparison::timeout`], which also delays the repetition of a lost request.
const MAX_COMPARISON_TIMEOUT: Duration = Duration::from_secs(60);

/// A leader's request that waits for this replica to apply `index`.
#[derive(Debug, Clone, Copy)]
struct PendingRequest {
    leader: NodeId,
    term: Term,
    index: LogIndex,
}

/// One replica's part in the comparisons.
#[derive(Debug, Default)]
pub(crate) struct StateCheck {
    request: Option<Box<PendingRequest>>,
    /// The index and the checksum that this state machine has last reported.
    last_report: Option<(LogIndex, u64)>,
    /// The index at which this state machine differed from a majority. Checkpoints save it.
    divergence_index: Option<LogIndex>,
}

impl StateCheck {
    pub(crate) fn new(divergence_index: Option<LogIndex>) -> Self {
        Self { divergence_index, ..Self::default() }
    }

    /// Returns the index at which apply must pause for [`Group::report_due_checksum`].
    #[inline]
    pub(crate) fn get_requested_index(&self) -> LogIndex {
        self.request.as_ref().map_or(LogIndex::MAX, |request| request.index)
    }

    pub(crate) fn get_divergence_index(&self) -> Option<LogIndex> {
        self.divergence_index
    }
}

/// A leader's last comparison in its term.
#[derive(Debug, Default)]
pub(crate) struct Comparison {
    index: LogIndex,
    checksums: SmallVec<[(NodeId, u64); 3]>,
    /// Whether the checksums of an earlier comparison have differed, and no majority has matched since.
    has_conflict: bool,
    /// How long the replicas have to apply `index`. The next comparison replaces their requests, so this doubles while
    /// no majority reports. Followers that lag by more than a fixed time would never answer.
    timeout: Duration,
    /// The earliest and the latest time of the next comparison, if one is needed.
    next_start_times: Range<Duration>,
    /// The checksums at `index` cover the segments before this one.
    open_segment: SegmentId,
    /// The `open_segment` of the last comparison in which the leader has matched a majority.
    first_unverified_segment: SegmentId,
}

impl Comparison {
    fn is_next_due(&self, last_index: LogIndex, delays_upload: bool, now: Duration) -> bool {
        // One that has not verified its own segments keeps its interval, so that slow followers can answer it.
        if delays_upload && self.first_unverified_segment == self.open_segment {
            return true;
        }
        let is_urgent = delays_upload || last_index >= self.index + MIN_ENTRY_COUNT || self.has_mismatch();
        now >= if is_urgent { self.next_start_times.start } else { self.next_start_times.end }
    }

    fn has_mismatch(&self) -> bool {
        self.checksums.windows(2).any(|pair| pair[0].1 != pair[1].1)
    }

    fn find_checksum(&self, node: NodeId) -> Option<u64> {
        self.checksums.iter().find(|report| report.0 == node).map(|report| report.1)
    }

    fn list_differing_reports(&self, checksum: u64) -> SmallVec<[(NodeId, u64); 3]> {
        self.checksums.iter().copied().filter(|report| report.1 != checksum).collect()
    }
}

impl Group {
    #[inline]
    pub(crate) fn is_diverged(&self) -> bool {
        self.state_check.divergence_index.is_some()
    }

    /// Returns whether this leader has found different checksums, and no majority that could decide.
    pub(crate) fn has_state_conflict(&self) -> bool {
        self.leader.comparison.as_ref().is_some_and(|comparison| comparison.has_conflict)
    }

    /// Returns whether this replica has diverged and must keep its state machine: until the checkpoint for the
    /// quarantine is written, and while a voter may run another binary, since two upgraded replicas can share a bug.
    pub(crate) fn must_keep_diverged_state(&self, context: &Context) -> bool {
        self.state_check.divergence_index.is_some_and(|index| {
            let membership = self.replica.get_log().get_membership();
            let may_run_other_binary = |node| {
                node != context.config.node_id
                    && is_voter(membership, node)
                    && context.health.find_binary_id(node) != Some(context.config.binary_id)
            };
            self.checkpoint.get_index() < index
                || get_members(membership).into_iter().any(may_run_other_binary)
        })
    }

    fn find_majority_checksum(&self, comparison: &Comparison) -> Option<u64> {
        let membership = self.replica.get_log().get_membership();
        let mut checksums = comparison.checksums.iter().map(|report| report.1);
        checksums
            .find(|&checksum| has_quorum(membership, |node| comparison.find_checksum(node) == Some(checksum)))
    }

    /// Returns the end of the segments that this leader may upload.
    pub(crate) fn get_first_unverified_segment(&self, context: &Context) -> SegmentId {
        let header = context.machines.get_header(self.id);
        if !header.is_active(ClusterVersion::RELEASE_0_4) {
            return header.open_segment;
        }
        let verified_end =
            self.leader.comparison.as_ref().map(|comparison| comparison.first_unverified_segment);
        verified_end.unwrap_or_default().max(header.first_uncommitted_segment)
    }

    /// Runs with a leader's heartbeat, whose packets the requests share. A seal causes a heartbeat.
    pub(crate) fn start_due_comparison(&mut self, context: &mut Context) {
        let (now, own_node) = (context.now, context.config.node_id);
        let interval = context.config.state_check_interval;
        if self.leader.comparison.is_none() {
            // A node wins many elections at once, and must not hash all their rows at once.
            let time = now + context.random.random_range(Duration::ZERO..interval);
            self.leader.comparison =
                Some(Box::new(Comparison { next_start_times: time..time, ..Comparison::default() }));
        }
        // No follower has applied a later entry.
        let index = self.replica.get_log().get_last().index;
        let open_segment = context.machines.get_header(self.id).open_segment;
        let delays_upload = self.get_first_unverified_segment(context) < open_segment;
        let previous = self
            .leader
            .comparison
            .as_deref()
            .filter(|previous| previous.is_next_due(index, delays_upload, now));
        let Some((previous, term)) = previous.zip(self.get_applied_led_term()) else { return };
        let followers = self.replica.iter_followers().map(|follower| follower.node);
        let followers: NodeList = followers.filter(|&node| context.health.is_up(node)).collect();
        let own_checksum = previous.find_checksum(own_node).filter(|_| previous.index == index);
        let is_matched = |node| own_checksum.is_some() && previous.find_checksum(node) == own_checksum;
        if (!delays_upload
            && followers.iter().all(|&node| is_matched(node) || self.is_peer_corrupt(node, now)))
            || !context.machines.get_header(self.id).is_active(ClusterVersion::FIRST_GATED)
        {
            return;
        }
        let has_conflict = (previous.has_conflict || previous.has_mismatch())
            && self.find_majority_checksum(previous).is_none();
        let membership = self.replica.get_log().get_membership();
        let is_answered = has_quorum(membership, |node| previous.find_checksum(node).is_some());
        let timeout = if is_answered {
            interval
        } else {
            MAX_COMPARISON_TIMEOUT.min(2 * previous.timeout).max(interval)
        };
        self.leader.comparison = Some(Box::new(Comparison {
            index,
            checksums: SmallVec::new(),
            has_conflict,
            timeout,
            next_start_times: now + timeout..now + timeout.max(interval * LOW_RATE_INTERVAL_FACTOR),
            open_segment,
            first_unverified_segment: previous.first_unverified_segment,
        }));
        for node in followers.into_iter().chain([own_node]) {
            self.send_state_check(node, StateCheckMessage::Request { term, index }, context);
        }
    }

    fn send_state_check(&mut self, node: NodeId, message: StateCheckMessage, context: &mut Context) {
        if node == context.config.node_id {
            self.handle_state_check(node, message, context);
        } else {
            self.notify_member(node, RaftBody::StateCheck(message), context);
        }
    }

    pub(crate) fn handle_state_check(
        &mut self,
        from: NodeId,
        message: StateCheckMessage,
        context: &mut Context,
    ) {
        match message {
            StateCheckMessage::Request { term, index } => {
                if term == self.replica.get_term() && index >= self.get_applied_index() && !self.is_diverged()
                {
                    self.state_check.request = Some(Box::new(PendingRequest { leader: from, term, index }));
                }
            }
            StateCheckMessage::Report { term, index, checksum } if self.get_led_term() == Some(term) => {
                self.compare_checksum(from, index, checksum, context)
            }
            StateCheckMessage::Diverged { index, checksum } => {
                if self.state_check.last_report == Some((index, checksum)) {
                    self.stop_diverged_replica(index, context);
                }
            }
            StateCheckMessage::Report { .. } => {}
        }
    }

    /// Answers the pending request if the state machine is at its index.
    #[inline]
    pub(crate) fn report_due_checksum(&mut self, context: &mut Context) {
        if self.state_check.get_requested_index() == self.get_applied_index() {
            self.report_checksum(context);
        }
    }

    #[cold]
    fn report_checksum(&mut self, context: &mut Context) {
        // In a later epoch, the index can name other entries than those that the leader has committed.
        if let Some(PendingRequest { leader, term, index }) =
            self.state_check.request.take().map(|request| *request)
            && term == self.replica.get_term()
            && let Some(checksum) = context.machines.compute_state_checksum(self.id)
        {
            self.state_check.last_report = Some((index, checksum));
            self.send_state_check(leader, StateCheckMessage::Report { term, index, checksum }, context);
        }
    }

    fn compare_checksum(&mut self, node: NodeId, index: LogIndex, checksum: u64, context: &mut Context) {
        let is_expected = |comparison: &mut Box<Comparison>| {
            comparison.index == index && comparison.find_checksum(node).is_none()
        };
        let Some(mut comparison) = self.leader.comparison.take_if(is_expected) else { return };
        let other_reports = comparison.list_differing_reports(checksum);
        context.stats.compared_checksum_count += u64::from(!comparison.checksums.is_empty());
        if !other_reports.is_empty() {
            context.stats.checksum_mismatch_count += 1;
            tracing::error!(group = %self.id, %index, %node, checksum, ?other_reports, "the state checksums of replicas differ");
        }
        comparison.checksums.push((node, checksum));
        let majority_checksum = self.find_majority_checksum(&comparison);
        comparison.has_conflict &= majority_checksum.is_none();
        if majority_checksum.is_some()
            && majority_checksum == comparison.find_checksum(context.config.node_id)
        {
            comparison.first_unverified_segment = comparison.open_segment;
        }
        let diverged_reports = majority_checksum.map(|checksum| comparison.list_differing_reports(checksum));
        self.leader.comparison = Some(comparison);
        for (node, checksum) in diverged_reports.into_iter().flatten() {
            self.send_state_check(node, StateCheckMessage::Diverged { index, checksum }, context);
        }
    }

    fn stop_diverged_replica(&mut self, index: LogIndex, context: &mut Context) {
        tracing::error!(group = %self.id, %index, "the replica's state differs from that of a majority, so it stops answering");
        self.state_check = StateCheck::new(Some(index));
        self.checkpoint.mark_changed();
        context.request_checkpoint();
        // A transfer would keep answering the pending requests.
        if self.replica.is_leader() {
            self.call_replica(context, |replica, environment| replica.resign_leadership(environment));
        }
        self.stop_serving_readers(DropCause::State, context);
        self.attempt_repair(false, context);
    }
}
