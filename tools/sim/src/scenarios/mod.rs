//! Scripts for whole runs.

mod archive;
mod catch_up;
mod cluster_settings;
mod convergence;
mod divergence;
mod duplicate;
mod fan_out;
mod feeds;
mod file_copies;
mod finite_disks;
mod forced_recovery;
mod forks;
mod large_cluster;
mod leader_change;
mod lifecycle;
mod lost_claim;
mod lost_survivor;
mod membership;
mod metadata;
mod peer_traffic;
mod rare_paths;
mod reelection;
mod replica_tails;
mod runaway_writer;
mod slow_decoding;
mod slow_nodes;
mod slow_store;
mod store_stall;
mod swarm;
mod tail_ttl;
mod triples;
mod upgrade;

use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tailwater_node::ClusterLayout;

pub(crate) use self::archive::enable_archive;
use self::archive::{run_sometimes_with_archive, run_with_archive};
use self::forced_recovery::SurvivorCopy;

/// A way to turn a seed into a run.
#[derive(Debug)]
pub struct Scenario {
    /// The name on the command line.
    pub name: &'static str,
    run: fn() -> LocalBoxFuture<'static, ()>,
}

/// All scenarios.
pub const SCENARIOS: &[Scenario] = &[
    Scenario { name: "swarm", run: || run_sometimes_with_archive(swarm::run_swarm()) },
    Scenario { name: "overtaking", run: || swarm::run_overtaking().boxed_local() },
    Scenario { name: "forwarding", run: || swarm::run_forwarding().boxed_local() },
    Scenario { name: "large-records", run: || swarm::run_large_records().boxed_local() },
    Scenario { name: "barriers", run: || swarm::run_barriers().boxed_local() },
    Scenario { name: "leader-change", run: || leader_change::run_leader_change().boxed_local() },
    Scenario {
        name: "store-stall",
        run: || store_stall::run_store_stall(Duration::from_secs(600)).boxed_local(),
    },
    Scenario {
        name: "short-store-stall",
        run: || store_stall::run_store_stall(Duration::from_secs(60)).boxed_local(),
    },
    Scenario { name: "runaway-writer", run: || runaway_writer::run_runaway_writer().boxed_local() },
    Scenario { name: "finite-disks", run: || finite_disks::run_finite_disks().boxed_local() },
    Scenario { name: "slow-store", run: || slow_store::run_slow_store().boxed_local() },
    Scenario { name: "slow-decoding", run: || slow_decoding::run_slow_decoding().boxed_local() },
    Scenario { name: "membership", run: || membership::run_membership().boxed_local() },
    Scenario { name: "upgrade", run: || upgrade::run_upgrade().boxed_local() },
    Scenario { name: "divergence", run: || divergence::run_divergence().boxed_local() },
    Scenario { name: "settings", run: || cluster_settings::run_cluster_settings().boxed_local() },
    Scenario { name: "100-nodes", run: || large_cluster::run_large_cluster(100).boxed_local() },
    Scenario { name: "1000-nodes", run: || large_cluster::run_large_cluster(1000).boxed_local() },
    Scenario { name: "12-node-traffic", run: || peer_traffic::run_peer_traffic(12).boxed_local() },
    Scenario { name: "48-node-traffic", run: || peer_traffic::run_peer_traffic(48).boxed_local() },
    Scenario { name: "192-node-traffic", run: || peer_traffic::run_peer_traffic(192).boxed_local() },
    Scenario { name: "1000-node-traffic", run: || peer_traffic::run_peer_traffic(1000).boxed_local() },
    Scenario { name: "catch-up", run: || catch_up::run_catch_up(48).boxed_local() },
    Scenario { name: "hot-group-catch-up", run: || catch_up::run_catch_up(1).boxed_local() },
    Scenario { name: "sole-voter-catch-up", run: || catch_up::run_sole_voter_catch_up().boxed_local() },
    Scenario { name: "slow-link-rebuild", run: || convergence::run_rebuild().boxed_local() },
    Scenario { name: "slow-link-repair", run: || convergence::run_repair().boxed_local() },
    Scenario { name: "slow-learner", run: || convergence::run_slow_learner().boxed_local() },
    Scenario { name: "erasure-backlog", run: || convergence::run_erasure_backlog().boxed_local() },
    Scenario { name: "duplicate-process", run: || duplicate::run_duplicate_process().boxed_local() },
    Scenario { name: "readmitted-node", run: || duplicate::run_readmitted_node().boxed_local() },
    Scenario { name: "reelected-coordinator", run: || reelection::run_reelected_coordinator().boxed_local() },
    Scenario { name: "file-copies", run: || file_copies::run_file_copies().boxed_local() },
    Scenario { name: "lost-claim", run: || lost_claim::run_lost_claim().boxed_local() },
    Scenario { name: "lost-survivor", run: || lost_survivor::run_lost_survivor().boxed_local() },
    Scenario { name: "forks", run: || forks::run_forks().boxed_local() },
    Scenario { name: "metadata", run: || metadata::run_metadata().boxed_local() },
    Scenario { name: "feeds", run: || feeds::run_feeds().boxed_local() },
    Scenario { name: "feeds-recovery", run: || forced_recovery::run_recovery_with_feeds().boxed_local() },
    Scenario { name: "feeds-upgrade", run: || upgrade::run_upgrade_to_feeds().boxed_local() },
    Scenario { name: "retention", run: || lifecycle::run_retention().boxed_local() },
    Scenario { name: "expiry-overload", run: || lifecycle::run_expiry_overload().boxed_local() },
    Scenario { name: "tail-ttl", run: || tail_ttl::run_tail_ttl().boxed_local() },
    Scenario { name: "replica-tails", run: || replica_tails::run_replica_tails().boxed_local() },
    Scenario { name: "replica-swarm", run: || swarm::run_replica_swarm().boxed_local() },
    Scenario { name: "replica-upgrade", run: || upgrade::run_upgrade_to_replica_reads().boxed_local() },
    Scenario { name: "restore", run: || lifecycle::run_restore().boxed_local() },
    Scenario {
        name: "forced-recovery",
        run: || forced_recovery::run_forced_recovery(SurvivorCopy::Random).boxed_local(),
    },
    Scenario {
        name: "survivor-copy",
        run: || forced_recovery::run_forced_recovery(SurvivorCopy::Detectable).boxed_local(),
    },
    Scenario {
        name: "directed-survivor-copy",
        run: || forced_recovery::run_forced_recovery(SurvivorCopy::Directed).boxed_local(),
    },
    Scenario {
        name: "undetectable-copy",
        run: || forced_recovery::run_forced_recovery(SurvivorCopy::Undetectable).boxed_local(),
    },
    Scenario { name: "archive", run: || run_with_archive(swarm::run_swarm()) },
    Scenario { name: "archive-churn", run: || run_with_archive(archive::run_churn()) },
    Scenario { name: "archive-outage", run: || archive::run_outage().boxed_local() },
    Scenario { name: "archive-lost-tables", run: || archive::loss::run_lost_tables().boxed_local() },
    Scenario { name: "archive-cached-tables", run: || archive::loss::run_cached_tables().boxed_local() },
    Scenario {
        name: "archive-outdated-survivor",
        run: || archive::loss::run_outdated_survivor().boxed_local(),
    },
    Scenario { name: "archive-lookup-flood", run: || archive::fairness::run_lookup_flood().boxed_local() },
    Scenario { name: "archive-stall-flood", run: || archive::stall::run_stall_flood().boxed_local() },
    Scenario { name: "archive-bursts", run: || archive::bursts::run_bursts().boxed_local() },
    Scenario { name: "archive-expiry", run: || archive::lifecycle::run_punctual_expiry().boxed_local() },
    Scenario { name: "archive-missed-passes", run: || archive::timers::run_missed_passes().boxed_local() },
    Scenario {
        name: "archive-shorter-retention",
        run: || archive::timers::run_shorter_retention().boxed_local(),
    },
    Scenario { name: "archive-stale-due-time", run: || archive::timers::run_stale_due_time().boxed_local() },
    Scenario {
        name: "archive-lost-timers",
        run: || archive::timers::run_timers_beside_lost_table().boxed_local(),
    },
    Scenario {
        name: "archive-bounded-restore",
        run: || archive::lifecycle::run_bounded_restore().boxed_local(),
    },
    Scenario {
        name: "small-object-restore",
        run: || lifecycle::run_small_object_restore(None).boxed_local(),
    },
    Scenario {
        name: "sequential-restore",
        run: || lifecycle::run_small_object_restore(Some(100)).boxed_local(),
    },
    Scenario { name: "archive-barriers", run: || run_with_archive(swarm::run_barriers()) },
    Scenario { name: "archive-forks", run: || run_with_archive(forks::run_forks()) },
    Scenario { name: "archive-metadata", run: || run_with_archive(metadata::run_metadata()) },
    Scenario { name: "archive-feeds", run: || run_with_archive(feeds::run_feeds()) },
    Scenario { name: "archive-upgrade", run: || run_with_archive(upgrade::run_upgrade_to_archive()) },
    Scenario { name: "archive-retention", run: || run_with_archive(lifecycle::run_retention()) },
    Scenario { name: "archive-restore", run: || run_with_archive(lifecycle::run_restore()) },
    Scenario {
        name: "archive-recovery",
        run: || run_with_archive(forced_recovery::run_forced_recovery(SurvivorCopy::Random)),
    },
    Scenario { name: "slow-nodes", run: || slow_nodes::run_slow_nodes(ClusterLayout::Cells).boxed_local() },
    Scenario {
        name: "triples-slow-nodes",
        run: || slow_nodes::run_slow_nodes(ClusterLayout::Triples).boxed_local(),
    },
    Scenario { name: "triples-migration", run: || triples::run_migration().boxed_local() },
    Scenario { name: "triples-weights", run: || triples::run_leader_weights().boxed_local() },
    Scenario { name: "triples-upgrade", run: || triples::run_upgrade().boxed_local() },
    Scenario { name: "fan-out", run: || fan_out::run_fan_out().boxed_local() },
    Scenario { name: "failed-cold-reads", run: || rare_paths::run_failed_cold_reads().boxed_local() },
    Scenario { name: "outdated-read-plans", run: || rare_paths::run_outdated_read_plans().boxed_local() },
    Scenario { name: "reordered-appends", run: || rare_paths::run_reordered_appends().boxed_local() },
];

/// Returns the scenario called `name`.
pub fn find_scenario(name: &str) -> Option<&'static Scenario> {
    SCENARIOS.iter().find(|scenario| scenario.name == name)
}

impl Scenario {
    pub(crate) async fn run(&self) {
        (self.run)().await
    }
}
