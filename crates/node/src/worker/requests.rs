//! Executes a [`WorkerRequest`] on the worker's thread.

use futures::channel::oneshot::Sender;
use tailwater_tiering::LedGroup;
use tailwater_types::{NodeId, Trust};

use super::context::ShardContext;
use crate::worker_request::{Capture, LedGroupReport, ShardLatency, ShardSummary, WorkerRequest};

/// Groups captured in one turn of a worker, which bounds the delay to its requests.
const GROUPS_PER_CAPTURE: usize = 64;

impl WorkerRequest {
    pub(super) fn execute_request(self, context: &mut ShardContext) {
        let shard = &mut context.shard;
        match self {
            Self::SetMap { map, changed_groups, zones } => {
                shard.set_zones(zones);
                changed_groups.iter().for_each(|&group| context.set_placement(group, &map));
            }
            Self::SetRouteMap(route_map) => context.router.set_route_map(route_map),
            Self::SetAcceptedVersions(versions) => shard.set_accepted_versions(versions),
            Self::Propose(group, term, command, sender) => {
                shard.propose_command(group, term, command, context.proposals.register_sender(sender));
            }

            Self::BeginCheckpoint(sender) => {
                shard.begin_checkpoint();
                send_reply(sender, ());
            }
            Self::CaptureGroups(sender) => send_reply(sender, capture_next_groups(context)),
            Self::FinishCheckpoint(sender) => {
                shard.finish_checkpoint();
                send_reply(sender, ());
            }

            Self::RepairReplica(group) => shard.repair_replica(group),
            Self::RepairUnreadableReplica(group) => shard.repair_unreadable_replica(group),
            Self::FenceReplica { group, epoch } => shard.fence_replica(group, epoch),
            Self::ForceRecovery(group, forced) => shard.force_recovery(group, forced),
            Self::ListReplicaReports(sender) => send_reply(sender, shard.list_replica_reports()),
            Self::ReadUncommittedPage(group, after_index, sender) => {
                send_reply(sender, shard.read_uncommitted_page(group, after_index));
            }
            Self::ListTermReports(node, sender) => send_reply(sender, shard.list_term_reports(node)),
            Self::ListGenerations(nodes, sender) => {
                let entries = nodes.into_iter().map(|node| (node, shard.list_generations(node)));
                send_reply(sender, entries.filter(|(_, members)| !members.is_empty()).collect())
            }
            Self::FindSupersededGroup(members, sender) => {
                send_reply(sender, shard.find_superseded_group(&members))
            }
            Self::TrustDisk(sender) => send_reply(sender, shard.trust_disk()),
            Self::SetDirectoryState(verdicts, sender) => {
                send_reply(sender, shard.set_directory_state(verdicts))
            }
            Self::FindSuccessor(verdicts, sender) => send_reply(sender, shard.find_successor(&verdicts)),
            Self::ListIntactGenerations(sender) => send_reply(sender, shard.list_intact_generations()),
            Self::ListOwnGenerations(sender) => send_reply(sender, shard.list_own_generations()),

            Self::FindLedClusterMetadata(sender) => send_reply(sender, shard.find_led_cluster_metadata()),
            Self::ReportLedGroups(sender) => send_reply(sender, report_led_groups(context)),
            Self::ReadGroupTime(group, sender) => send_reply(sender, shard.read_group_time(group)),
            Self::NeedsExhaustedFollower(group, sender) => {
                send_reply(sender, shard.needs_exhausted_follower(group))
            }
            Self::ListGroupStatuses(sender) => send_reply(sender, shard.iter_group_statuses().collect()),
            Self::SummarizeShard(sender) => send_reply(sender, summarize_shard(context)),
            Self::GetHealth(sender) => send_reply(sender, shard.get_health()),
            Self::GetStats(sender) => send_reply(sender, (shard.get_stats(), context.router.get_stats())),
            Self::CountBacklogSegments(sender) => send_reply(sender, count_backlog_segments(context)),
            Self::MeasureLatency(sender) => send_reply(sender, measure_shard_latency(context)),
        }
    }
}

/// The requester may have been cancelled.
fn send_reply<T>(sender: Sender<T>, result: T) {
    sender.send(result).ok();
}

fn capture_next_groups(context: &mut ShardContext) -> Vec<Capture> {
    let captures = context.shard.capture_checkpoint(GROUPS_PER_CAPTURE).into_iter();
    captures
        .map(|capture| {
            let snapshot = context.staged_snapshots.remove(&capture.group);
            (capture, snapshot)
        })
        .collect()
}

fn report_led_groups(context: &mut ShardContext) -> LedGroupReport {
    let groups = context.shard.iter_led_groups();
    let groups = groups.map(|led| LedGroup {
        group: led.group,
        term: led.term,
        status: led.status,
        first_unverified_segment: led.first_unverified_segment,
    });
    (context.shard.get_time(), context.shard.get_peer_retention_ms(), groups.collect::<Vec<_>>())
}

fn summarize_shard(context: &mut ShardContext) -> ShardSummary {
    let mut summary =
        ShardSummary { replica_count: context.shard.get_stats().replica_count, ..ShardSummary::default() };
    let is_disk_trusted = context.shard.is_disk_trusted();
    for status in context.shard.iter_group_statuses() {
        summary.verified_groups.extend((status.trust == Trust::Verified).then_some(status.group));
        summary.unverified_replica_count +=
            usize::from(status.trust == Trust::Unverified && !status.is_superseded && !is_disk_trusted);
        let is_lost = status.trust == Trust::Lost || status.is_superseded;
        summary.lost_replica_count += usize::from(is_lost);
        summary.intact_groups.extend((!is_lost).then_some(status.group));
        summary.diverged_groups.extend(status.is_diverged.then_some(status.group));
        if status.is_available || status.has_live_leader {
            summary.groups_with_leader.push(status.group);
        } else if !is_lost {
            summary.leaderless_memberships.push((status.group, status.membership.clone()));
        }
        summary.led_groups.extend(status.is_available.then_some(status));
    }
    summary.initially_lagging_count = context.shard.count_initially_lagging_voters();
    summary.upload_backlog_segments = count_backlog_segments(context);
    summary.first_uncommitted_segments = context
        .shard
        .iter_led_groups()
        .map(|led| (led.group, led.status.first_uncommitted_segment))
        .collect();
    summary
}

fn count_backlog_segments(context: &mut ShardContext) -> u64 {
    let statuses = context.shard.iter_led_groups().map(|led| led.status);
    statuses.map(|status| status.open_segment.0 - status.first_uncommitted_segment.0).sum()
}

fn measure_shard_latency(context: &mut ShardContext) -> ShardLatency {
    ShardLatency {
        commit_durations: context.shard.get_commit_durations(),
        queue_delays: context.queue_delays.clone(),
        peer_delays: context.shard.list_peer_delays(),
        under_replicated_group_count: count_under_replicated_groups(context),
    }
}

fn count_under_replicated_groups(context: &mut ShardContext) -> usize {
    let led_groups = context.shard.iter_group_statuses().filter(|status| status.is_available);
    led_groups
        .filter(|status| {
            let is_healthy =
                |node: &NodeId| status.leader == Some(*node) || status.healthy_followers.contains(node);
            !status.membership.voters.iter().all(is_healthy)
        })
        .count()
}
