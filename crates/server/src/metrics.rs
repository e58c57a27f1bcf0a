//! Renders `/metrics` in the Prometheus text format.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tailwater_gateway::{ClientBudgets, GatewayMetrics, Metric};
use tailwater_node::{Impairment, NodeStats, RouterStats, ShardStats};
use tailwater_tiering::Ownership;
use tailwater_types::{ClusterSetting, LatencyHistogram};

use crate::admin::check_readiness;
use crate::memory::read_resident_bytes;
use crate::process::Server;
use crate::transport::TransportMetrics;

#[derive(Default)]
struct Exposition(String);

impl Exposition {
    fn add_metric(&mut self, name: &str, help: &str, value: u64) {
        self.add_header(name, help, get_metric_type(name));
        self.add_sample(name, value);
    }

    fn add_labelled_metric(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        samples: impl IntoIterator<Item = (impl Display, impl Display)>,
    ) {
        self.add_header(name, help, get_metric_type(name));
        for (label_value, value) in samples {
            self.add_sample(&format!("{name}{{{label}=\"{label_value}\"}}"), value);
        }
    }

    fn add_header(&mut self, name: &str, help: &str, kind: &str) {
        self.0 += &format!("# HELP tailwater_{name} {help}\n# TYPE tailwater_{name} {kind}\n");
    }

    fn add_sample(&mut self, series: &str, value: impl Display) {
        self.0 += &format!("tailwater_{series} {value}\n");
    }

    /// Adds the sum of `histograms`.
    fn add_histogram(&mut self, name: &str, help: &str, histograms: &[&LatencyHistogram]) {
        self.add_header(name, help, "histogram");
        let mut count = 0;
        for index in 0..LatencyHistogram::BUCKET_COUNT {
            count += histograms.iter().map(|histogram| histogram.get_bucket_count(index)).sum::<u64>();
            let bound = format_float(LatencyHistogram::get_bound_seconds(index));
            self.add_sample(&format!("{name}_bucket{{le=\"{bound}\"}}"), count);
        }
        let total: Duration = histograms.iter().map(|histogram| histogram.get_total_duration()).sum();
        self.add_sample(&format!("{name}_sum"), total.as_secs_f64());
        self.add_sample(&format!("{name}_count"), count);
    }
}

fn get_metric_type(name: &str) -> &'static str {
    if name.ends_with("_total") { "counter" } else { "gauge" }
}

fn format_float(value: f64) -> String {
    if value.is_infinite() { "+Inf".into() } else { value.to_string() }
}

pub(crate) async fn render_metrics(server: &Server) -> String {
    let mut output = Exposition::default();
    add_node_metrics(&mut output, &server.node.get_stats().await);
    add_gateway_metrics(&mut output, server);
    add_budget_metrics(&mut output, server);
    add_latency_metrics(&mut output, server).await;
    add_forecast_metrics(&mut output, server);
    output.add_metric(
        "ready",
        "Whether /readyz answers 200.",
        (check_readiness(server).await.status == 200).into(),
    );
    let group_count = server.node.get_descriptor().map_or(0, |descriptor| descriptor.group_count);
    output.add_metric("groups", "Groups in the cluster.", group_count.into());
    let versions = server.node.get_version_gate().get_accepted_range();
    output.add_metric(
        "cluster_version",
        "The cluster version that the node has saved.",
        versions.oldest.0.into(),
    );
    output.add_labelled_metric(
        "node_version",
        "The newest cluster version that the binary supports.",
        "release",
        [(tailwater_node::RELEASE, versions.newest)],
    );
    add_transport_metrics(&mut output, &server.transport_metrics);
    let cycle = server.get_workers().first().and_then(|worker| worker.clock.get_long_cycle());
    output.add_header(
        "cycle_seconds",
        "The workers' cycle under CPU pressure, or 0 without pressure.",
        "gauge",
    );
    output.add_sample("cycle_seconds", cycle.unwrap_or_default().as_secs_f64());
    let ownership = server.node.get_bucket_ownership();
    let has_conflict = matches!(ownership, Some(Ownership::Contested | Ownership::Superseded));
    output.add_metric(
        "bucket_verified",
        "1 once the node has read the cluster's catalog.",
        server.node.is_catalog_verified().into(),
    );
    output.add_metric(
        "bucket_owned",
        "1 while the cluster may delete objects.",
        (ownership == Some(Ownership::Owner)).into(),
    );
    output.add_metric(
        "bucket_conflict",
        "1 if another copy of the cluster has used the bucket.",
        has_conflict.into(),
    );
    for (method, histogram) in &server.node.list_store_durations() {
        let help = format!("Duration of {} requests to the object store.", method.to_uppercase());
        output.add_histogram(&format!("store_{method}_duration_seconds"), &help, &[histogram]);
    }
    for (name, help, value) in server.node.list_tiering_counters() {
        output.add_metric(&format!("tiering_{name}_total"), help, value);
    }
    if let Some(byte_count) = read_resident_bytes() {
        output.add_metric("resident_memory_bytes", "Resident memory of the process.", byte_count);
    }
    let invalid_file_count = server.credentials.invalid_file_count.load(Ordering::Relaxed) as u64;
    output.add_metric(
        "invalid_credential_files",
        "Key or certificate files that cannot be reloaded.",
        invalid_file_count,
    );
    output.add_metric(
        "memory_budget_bytes",
        "The setting node.memory_budget.",
        server.settings.memory_budget_bytes,
    );
    output.add_metric(
        "hot_budget_bytes",
        "The setting storage.hot_budget.",
        server
            .node
            .get_setting_overrides()
            .get_bytes(ClusterSetting::HotBudget, server.settings.hot_budget_bytes),
    );
    output.add_labelled_metric(
        "certificate_expiry_timestamp_seconds",
        "The Unix time at which the loaded certificates of a setting expire.",
        "setting",
        server.credentials.expiry_times.lock().clone(),
    );
    output.0
}

fn add_node_metrics(output: &mut Exposition, stats: &NodeStats) {
    let sum_shards = |select: fn(&ShardStats) -> u64| stats.shards.iter().map(select).sum::<u64>();
    let sum_routers =
        |select: fn(&RouterStats) -> usize| stats.routers.iter().map(select).sum::<usize>() as u64;
    output.add_labelled_metric(
        "redirected_reads_total",
        "Reads that followers have left to their leaders.",
        "cause",
        [
            ("request", sum_shards(|s| s.redirected_read_counts.request)),
            ("replica", sum_shards(|s| s.redirected_read_counts.replica)),
            ("timeout", sum_shards(|s| s.redirected_read_counts.timeout)),
        ],
    );
    output.add_labelled_metric(
        "dropped_subscriptions_total",
        "Subscriptions that replicas have dropped, and that routers must replace.",
        "cause",
        [
            ("lag", sum_shards(|s| s.dropped_subscription_counts.lag)),
            ("state", sum_shards(|s| s.dropped_subscription_counts.state)),
            ("subscriber", sum_shards(|s| s.dropped_subscription_counts.subscriber)),
            ("leader_change", sum_shards(|s| s.dropped_subscription_counts.leader_change)),
        ],
    );
    for (name, help, value) in [
        ("replicas", "Replicas on this node.", sum_shards(|s| s.replica_count as u64)),
        ("streams", "Streams in those replicas.", sum_shards(|s| s.stream_count)),
        (
            "archived_streams",
            "Those streams whose rows are only in the row archive.",
            sum_shards(|s| s.archived_stream_count),
        ),
        ("leaders", "Groups that this node leads.", sum_shards(|s| s.leader_count as u64)),
        (
            "feed_outbox_events",
            "Events in the outboxes of those groups, for about 10 s after their delivery too.",
            sum_shards(|s| s.outbox_entry_count),
        ),
        (
            "feed_delay_seconds",
            "The longest time for which one of those outboxes has had events without a delivery.",
            stats.routers.iter().map(|router| router.feed_delay_seconds).max().unwrap_or(0),
        ),
        (
            "unverified_replicas",
            "Replicas that must rejoin before they vote.",
            stats.missing_voter_count as u64,
        ),
        (
            "subscriptions",
            "Subscriptions that these replicas push to.",
            sum_shards(|s| s.subscription_count as u64),
        ),
        ("memory_low", "1 while queues are shrunk to stay within the budget.", stats.is_memory_low.into()),
        ("unsaved_bytes", "Applied changes in no checkpoint.", sum_shards(|s| s.unsaved_bytes as u64)),
        ("raft_log_bytes", "Raft log entries in memory.", sum_shards(|s| s.log_bytes as u64)),
        ("raft_applied_entries_total", "Log entries applied.", sum_shards(|s| s.applied_entry_count)),
        ("raft_campaigns_total", "Pre-votes started.", sum_shards(|s| s.campaign_count)),
        ("raft_elections_won_total", "Elections won.", sum_shards(|s| s.won_election_count)),
        ("raft_transfers_total", "Leadership transfers started.", sum_shards(|s| s.transfer_count)),
        (
            "raft_log_reservations_total",
            "Reservations of log memory for a follower.",
            sum_shards(|s| s.log_reservation_count),
        ),
        ("installed_snapshots_total", "Snapshots installed.", sum_shards(|s| s.installed_snapshot_count)),
        ("fetched_full_snapshots_total", "Snapshots received with all rows.", stats.snapshots.full_count),
        (
            "fetched_delta_snapshots_total",
            "Snapshots received with changed rows.",
            stats.snapshots.delta_count,
        ),
        ("snapshot_received_bytes_total", "Bytes received for snapshots.", stats.snapshots.received_bytes),
        ("change_log_bytes", "Row keys on disk for delta snapshots.", stats.store.change_log_bytes),
        ("refused_writes_total", "Writes refused by a budget.", sum_shards(|s| s.refused_write_count)),
        (
            "backlog_refusals_total",
            "Writes refused for their stream's backlog, before the hot budget is exhausted.",
            sum_shards(|s| s.backlog_refusal_count),
        ),
        (
            "cached_receipts_total",
            "Retried appends answered from the receipt cache.",
            sum_shards(|s| s.cached_receipt_count),
        ),
        (
            "follower_reads_total",
            "Reads that followers have answered.",
            sum_shards(|s| s.follower_read_count),
        ),
        ("replanned_reads_total", "Stored reads planned again.", sum_shards(|s| s.replanned_read_count)),
        (
            "http_tails",
            "Open SSE tails, waiting long-polls, and long downloads.",
            sum_routers(|r| r.open_tail_count),
        ),
        ("router_requests", "Requests that wait for a leader's reply.", sum_routers(|r| r.request_count)),
        (
            "router_subscriptions",
            "Subscriptions of this node's routers.",
            sum_routers(|r| r.subscription_count),
        ),
        ("router_window_bytes", "Recent bytes held for tails.", sum_routers(|r| r.window_bytes)),
        (
            "untiered_bytes",
            "Checkpointed bytes that are in no object, compressed.",
            stats.store.untiered_bytes,
        ),
        (
            "upload_backlog_segments",
            "Sealed segments that this node has to upload.",
            stats.upload_backlog_segments,
        ),
        ("hot_bytes", "Stream bytes on local disk, compressed.", stats.store.live_bytes),
        ("hot_file_bytes", "Size of the files that hold those bytes.", stats.store.hot_file_bytes),
        ("wal_bytes", "Size of the WAL files that cannot be recycled yet.", stats.wal_bytes),
        ("wal_syncs_total", "WAL group commits.", stats.wal_sync_count),
        ("damaged_replicas", "Replicas with damaged hot files.", stats.corrupt_replica_count as u64),
        (
            "compared_state_checksums_total",
            "State checksums that this node's leaders have compared.",
            sum_shards(|s| s.compared_checksum_count),
        ),
        (
            "mismatched_state_checksums_total",
            "Those that differed from another replica's.",
            sum_shards(|s| s.checksum_mismatch_count),
        ),
        (
            "diverged_replicas",
            "Replicas that answer no request, because their state differs from a majority's.",
            sum_shards(|s| s.diverged_replica_count as u64),
        ),
        (
            "quarantined_replicas",
            "Files with the state of a diverged replica.",
            stats.quarantined_replica_count as u64,
        ),
        ("checkpoints_total", "Checkpoints written.", stats.checkpoint_count),
        (
            "dropped_log_records_total",
            "Records that standard error did not take.",
            crate::log_writer::get_dropped_record_count(),
        ),
    ] {
        output.add_metric(name, help, value);
    }
}

fn add_budget_metrics(output: &mut Exposition, server: &Server) {
    let mut add_sum = |name, help, get_value: fn(&ClientBudgets) -> usize| {
        let workers = server.get_workers().iter().filter_map(|worker| worker.get_gateway_metrics());
        output.add_metric(name, help, workers.map(|metrics| get_value(&metrics.budgets) as u64).sum());
    };
    add_sum(
        "http_request_buffer_bytes",
        "Bytes held for requests and their bodies.",
        ClientBudgets::get_request_bytes,
    );
    add_sum(
        "http_response_buffer_bytes",
        "Bytes held for the pages of responses.",
        ClientBudgets::get_response_bytes,
    );
    add_sum(
        "http_backlog_bytes",
        "Unsent output and incomplete input of slow clients.",
        ClientBudgets::get_backlog_bytes,
    );
}

fn add_gateway_metrics(output: &mut Exposition, server: &Server) {
    let mut add_sum = |name, help, select: fn(&GatewayMetrics) -> &Metric| {
        let workers = server.get_workers().iter().filter_map(|worker| worker.get_gateway_metrics());
        output.add_metric(name, help, workers.map(|metrics| select(metrics).get_value()).sum());
    };
    add_sum("http_connections", "Open client connections.", |m| &m.open_connections);
    add_sum("http_shed_writes_total", "Writes refused because of overload.", |m| &m.shed_writes);
    add_sum(
        "http_busy_writes_total",
        "Write requests of clients with many in progress, which yield to others.",
        |m| &m.busy_writes,
    );
    add_sum("http_evicted_clients_total", "Slow clients dropped at the backlog limit.", |m| {
        &m.evicted_clients
    });
    add_sum("http_refused_connections_total", "Connections refused at the limit.", |m| {
        &m.refused_connections
    });
    add_sum("http_timed_out_connections_total", "Connections closed by a timeout.", |m| {
        &m.timed_out_connections
    });
    add_sum("http_requests_total", "Requests received.", |m| &m.requests);
    add_sum("http_client_errors_total", "Responses with a 4xx status.", |m| &m.client_errors);
    add_sum("http_denied_requests_total", "Responses with the status 401.", |m| &m.denied_requests);
    add_sum("token_signatures_total", "Tokens verified in the queues for public-key signatures.", |m| {
        &m.queued_verifications
    });
    add_sum("resume_tickets_accepted_total", "Tickets that replaced a signature check.", |m| {
        &m.accepted_tickets
    });
    add_sum("resume_tickets_rejected_total", "Tickets of another token or key.", |m| &m.rejected_tickets);
    add_sum("http_server_errors_total", "Responses with a 5xx status, except those of /readyz.", |m| {
        &m.server_errors
    });
    add_sum("appends_total", "Appends acknowledged, without duplicates.", |m| &m.appends);
    add_sum("appended_bytes_total", "Bytes in those appends.", |m| &m.appended_bytes);
    add_sum("duplicate_appends_total", "Appends answered as duplicates.", |m| &m.duplicate_appends);
    add_sum("reads_total", "Catch-up and long-poll responses.", |m| &m.reads);
    add_sum("sse_events_total", "SSE data events.", |m| &m.sse_events);
    add_sum("delivered_bytes_total", "Stream bytes sent to readers.", |m| &m.delivered_bytes);
}

async fn add_latency_metrics(output: &mut Exposition, server: &Server) {
    let stats = server.node.get_latency_stats().await;
    let gateways: Vec<_> =
        server.get_workers().iter().filter_map(|worker| worker.get_gateway_metrics()).collect();
    let collect =
        |select: fn(&GatewayMetrics) -> &LatencyHistogram| gateways.iter().copied().map(select).collect();
    for (name, help, histograms) in [
        ("wal_sync_seconds", "Writing and syncing the WAL.", vec![&stats.sync_durations]),
        (
            "append_duration_seconds",
            "From an append's complete body to its result.",
            collect(|m| &m.append_duration),
        ),
        (
            "append_queue_seconds",
            "An append's wait for credit or for a leader.",
            collect(|m| &m.queue_duration),
        ),
        (
            "append_forward_seconds",
            "An append's way to its leader and back.",
            collect(|m| &m.forward_duration),
        ),
        (
            "append_commit_seconds",
            "From a proposal on this node to its application.",
            stats.commit_durations.iter().collect(),
        ),
        (
            "worker_queue_seconds",
            "From the arrival of a turn's oldest input to its end.",
            stats.queue_delays.iter().collect(),
        ),
        (
            "delivery_delay_seconds",
            "From the arrival of committed bytes at this node to their SSE event.",
            collect(|m| &m.delivery_delay),
        ),
    ] {
        output.add_histogram(name, help, &histograms);
    }
    let delays = stats.peer_delays.iter().map(|(node, delay)| (node, delay.as_secs_f64()));
    output.add_labelled_metric(
        "peer_ack_delay_seconds",
        "A follower's recent time to acknowledge entries.",
        "peer",
        delays,
    );
    let help = "Groups led here with a voter that is down, unverified or catching up.";
    output.add_metric("under_replicated_groups", help, stats.under_replicated_group_count as u64);

    let impairment = server.node.get_impairment();
    let causes = [
        ("cut_off", u8::from(impairment == Some(Impairment::CutOff))),
        ("catching_up", u8::from(impairment == Some(Impairment::CatchingUp))),
        ("slow", u8::from(matches!(impairment, Some(Impairment::Slow(_))))),
        ("awaiting_permit", u8::from(impairment == Some(Impairment::AwaitingPermit))),
        ("superseded", u8::from(impairment == Some(Impairment::Superseded))),
    ];
    output.add_labelled_metric("impaired", "1 while the node cannot serve at normal speed.", "cause", causes);
    let limits = server.node.get_load_limits();
    let help = "How many of every 32 groups the node is willing to lead.";
    output.add_metric("leader_weight", help, u64::from(limits.leader_capacity.weight));
    let help = "The rate at which each worker may copy data for lagging replicas.";
    output.add_metric("catch_up_bytes_per_second", help, limits.catch_up_bytes_per_second);
    let mut refusals = BTreeMap::from([("overloaded", 0)]);
    for (code, count) in gateways.iter().flat_map(|metrics| metrics.refusals.lock().clone()) {
        *refusals.entry(code).or_default() += count;
    }
    output.add_labelled_metric(
        "refusals_total",
        "Requests and batch items with a 5xx status.",
        "cause",
        refusals,
    );
}

fn add_forecast_metrics(output: &mut Exposition, server: &Server) {
    let forecast = server.forecast.lock();
    let name = "minutes_until_appends_refused";
    output.add_header(name, "At the last five minutes' growth of untiered bytes and rows.", "gauge");
    output.add_sample(name, format_float(forecast.estimate_minutes()));
    if let Some(byte_count) = forecast.get_headroom_bytes() {
        output.add_metric(
            "storage_headroom_bytes",
            "Untiered bytes that fit before appends are refused.",
            byte_count,
        );
    }
    if let Some(usage) = forecast.get_latest_usage() {
        output.add_metric("row_bytes", "Size of the row store.", usage.row_bytes);
        let help = "How much rows and untiered bytes can grow before the disk is full.";
        output.add_metric("disk_headroom_bytes", help, usage.disk_headroom_bytes);
    }
}

fn add_transport_metrics(output: &mut Exposition, metrics: &TransportMetrics) {
    for (name, help, counter) in [
        ("peer_sent_bytes_total", "Bytes written to peer connections.", &metrics.sent_bytes),
        ("peer_writes_total", "Writes to peer connections.", &metrics.write_count),
        ("peer_link_resets_total", "Outgoing peer connections that failed.", &metrics.reset_count),
        (
            "peer_rejected_connections_total",
            "Failed incoming handshakes.",
            &metrics.rejected_connection_count,
        ),
    ] {
        output.add_metric(name, help, counter.load(Ordering::Relaxed));
    }
}
