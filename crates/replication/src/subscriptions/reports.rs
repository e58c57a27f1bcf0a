//! Adds the subscribers of the followers to a leader's report of a stream.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use tailwater_types::{Answer, NodeId, NodeList, RaftBody, Reply, StreamReport, Unavailability};

use crate::group::{Context, Group};
use crate::output::Requester;

/// A report omits the followers that have not answered by then.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(500);
/// For all groups of a shard.
const MAX_PENDING_REPORT_COUNT: usize = 32;

#[derive(Debug)]
struct PendingReport {
    requester: Requester,
    report: StreamReport,
    awaited_nodes: NodeList,
    deadline: Duration,
}

/// By query ID, which is random so that no response to an earlier run matches.
#[derive(Debug, Default)]
pub(crate) struct PendingReports(BTreeMap<u64, PendingReport>);

impl Group {
    /// Sends `report` to `requester` once it has the subscribers of all live replicas.
    pub(crate) fn complete_report(
        &self,
        requester: Requester,
        mut report: StreamReport,
        context: &mut Context,
    ) {
        if context.pending_reports.0.len() >= MAX_PENDING_REPORT_COUNT {
            return context.send_reply(requester, Reply::Refused(Unavailability::GroupOverloaded));
        }
        let (query_id, stream_id) = (context.random.random(), report.info.stream_id);
        report.subscribers = self.subscriptions.list_subscribers(stream_id);
        let followers = self.replica.iter_followers().map(|follower| follower.node);
        let awaited_nodes: NodeList =
            followers.filter(|&node| context.allows_replica_reads() && context.health.is_up(node)).collect();
        for &node in &awaited_nodes {
            self.notify_member(node, RaftBody::SubscriberQuery { query_id, stream_id }, context);
        }
        let deadline = context.now + RESPONSE_TIMEOUT;
        context
            .pending_reports
            .0
            .insert(query_id, PendingReport { requester, report, awaited_nodes, deadline });
        context.send_due_reports();
    }
}

impl Context {
    /// Handles a [`RaftBody::SubscriberList`] from `follower`.
    pub(crate) fn add_follower_subscribers(
        &mut self,
        follower: NodeId,
        query_id: u64,
        subscribers: &[(NodeId, u32)],
    ) {
        let pending = self.pending_reports.0.get_mut(&query_id);
        let Some(pending) = pending.filter(|pending| pending.awaited_nodes.contains(&follower)) else {
            return;
        };
        pending.awaited_nodes.retain(|node| *node != follower);
        let known_subscribers = &mut pending.report.subscribers;
        for &(node, worker_count) in subscribers {
            match known_subscribers.iter_mut().find(|(known_node, _)| *known_node == node) {
                Some((_, known_count)) => *known_count = known_count.saturating_add(worker_count),
                None => known_subscribers.push((node, worker_count)),
            }
        }
        self.send_due_reports();
    }

    /// Sends the reports that are complete or have timed out.
    pub(crate) fn send_due_reports(&mut self) {
        let is_due = |_: &u64, pending: &mut PendingReport| {
            pending.awaited_nodes.is_empty() || pending.deadline <= self.now
        };
        for (_, PendingReport { requester, report, .. }) in self.pending_reports.0.extract_if(.., is_due) {
            let (node, message) =
                requester.build_message(Reply::Answer(Box::new(Answer::Report(Some(report)))));
            self.output.send_message(node, message);
        }
    }
}
