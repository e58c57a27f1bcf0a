//! A fixed set of seeds for every scenario.

use std::ops::Range;

use tailwater_sim::{Summary, find_scenario, run_seed, run_seeds};

/// The seed of `archive-churn` that runs in [`finish_erasure_round_of_small_objects_on_slow_store`].
const SLOW_ERASURE_SEED: u64 = 13;

/// Paths that the fixed swarm seeds must reach, so that a passing run means something.
const REQUIRED_PATHS: &[&str] = &[
    "archived stream checked",
    "available during a lasting outage",
    "clean stop claimed",
    "cold_reads",
    "commit_failures",
    "copy of the cluster is superseded",
    "copy of the cluster may upload",
    "crash between two disk operations",
    "corrupt node restored",
    "corrupt replica found",
    "disk rolled back",
    "disk wiped",
    "deleted_objects",
    "deleted_orphans",
    "erased_objects",
    "erasure_rounds",
    "expired_streams",
    "fault at a change of trust",
    "feed event: request",
    "file corrupted",
    "hedged_gets",
    "hot_reads",
    "leadership transfer",
    "message relayed",
    "merges",
    "messages lost",
    "node runs with another bucket",
    "node stopped by an error",
    "old data directory started",
    "old sequence number retried",
    "operator claims the bucket",
    "operator recovers the original of a copy",
    "power loss during recovery",
    "producer fenced",
    "receipt cached",
    "receipt_searches",
    "read at a follower",
    "refused: hot budget exhausted",
    "refused: no leader",
    "refused: overloaded",
    "replica rejoins",
    "replica states compared",
    "snapshot installed",
    "state checksum compared",
    "delta snapshot fetched",
    "full snapshot fetched",
    "store: ambiguous request",
    "store: large PUT failed",
    "store: late request",
    "stream deleted",
    "stream expired",
    "tail caught up",
    "tail ended by a removal",
    "two processes serve one node ID",
    "unacknowledged record is stored",
];

/// The most seeds that run after a test's fixed ones, while a required path is missing.
///
/// Any change of the server changes every seed's run, so a path that `n` seeds reach on average is missed with
/// probability `exp(-n)`. A path with `n` below 15 even with these seeds needs a directed scenario.
const MAX_EXTRA_SEED_COUNT: u64 = 240;
/// Whole batches run, so that the seeds of a test do not depend on the scheduling of its threads.
const EXTRA_SEED_BATCH_SIZE: u64 = 8;

fn assert_seeds_pass(scenario: &str, seeds: Range<u64>) -> Summary {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let summary = run_seeds(find_scenario(scenario).unwrap(), seeds, thread_count, |_, _| true);
    assert!(summary.failures.is_empty(), "failed seeds of {scenario}: {:#?}", summary.failures);
    summary
}

/// Runs `seeds`, and then the following seeds until each of `paths` has been reached. All of them must pass.
fn assert_seeds_reach(scenario: &str, mut seeds: Range<u64>, paths: &[&str]) {
    let (mut missing_paths, end_seed) = (paths.to_vec(), seeds.end + MAX_EXTRA_SEED_COUNT);
    loop {
        let coverage = assert_seeds_pass(scenario, seeds.clone()).coverage;
        missing_paths.retain(|path| coverage.get(path).is_none_or(|&count| count == 0));
        if missing_paths.is_empty() {
            return;
        }
        assert!(seeds.end < end_seed, "no seed of {scenario} below {end_seed} reached {missing_paths:?}");
        seeds = seeds.end..seeds.end + EXTRA_SEED_BATCH_SIZE;
    }
}

#[test]
fn keep_promises_and_reach_rare_paths_in_swarm() {
    assert_seeds_reach("swarm", 0..400, REQUIRED_PATHS);
}

#[test]
fn deliver_to_tails_at_replicas_through_transfers_and_faults() {
    let paths = [
        "transfer under idle tails",
        "tails delivered during a fault",
        "short TTL given under a tail",
        "subscription dropped for lag",
        "subscription dropped with the state",
        "push checked for a gap",
    ];
    assert_seeds_reach("replica-tails", 0..40, &paths);
}

#[test]
fn keep_promises_with_reads_at_followers() {
    let paths = [
        "read at a follower",
        "read needs the leader",
        "read refused by a follower",
        "read timed out at a follower",
        "commit notice",
        "follower made to campaign",
        "push checked for a gap",
    ];
    assert_seeds_reach("replica-swarm", 0..60, &paths);
}

#[test]
fn read_at_followers_only_after_the_finalization() {
    assert_seeds_reach(
        "replica-upgrade",
        0..24,
        &["upgrade finalized under faults", "node rolled back", "commit notice"],
    );
}

#[test]
fn keep_promises_for_archived_streams() {
    let paths = ["archived_streams", "archive_gets", "archive_merges", "archived stream checked"];
    assert_seeds_reach(
        "archive-churn",
        0..SLOW_ERASURE_SEED,
        &[&paths[..], &["old sequence number retried", "stream expired"]].concat(),
    );
    assert_seeds_pass("archive-churn", SLOW_ERASURE_SEED + 1..24);
    for scenario in ["archive", "archive-forks", "archive-metadata", "archive-restore", "archive-recovery"] {
        assert_seeds_reach(scenario, 0..12, &paths);
    }
    assert_seeds_reach("archive-retention", 0..12, &["archived_streams", "expired_streams"]);
}

#[test]
fn refuse_only_uncached_archived_streams_in_an_outage() {
    assert_seeds_reach(
        "archive-outage",
        0..12,
        &["archived stream refused", "cached stream used in an outage"],
    );
}

#[test]
fn replace_lost_tables_from_any_cache() {
    let paths = [
        "missing_objects",
        "table cached",
        "table repaired by the leader",
        "table repaired by a follower",
        "loss accepted while the only copy is unreachable",
    ];
    assert_seeds_reach("archive-cached-tables", 0..40, &paths);
}

#[test]
fn refuse_streams_of_lost_tables_until_their_loss_is_accepted() {
    assert_seeds_reach("archive-lost-tables", 0..16, &["stream kept beside a lost table"]);
}

#[test]
fn recover_from_survivor_that_lacks_a_merge() {
    assert_seeds_reach(
        "archive-outdated-survivor",
        0..24,
        &["deleted tables reported", "replaced tables recovered"],
    );
}

#[test]
fn serve_other_clients_during_a_flood_of_lookups() {
    assert_seeds_pass("archive-lookup-flood", 0..3);
}

#[test]
fn serve_hot_streams_beside_a_flood_of_archived_ones_in_a_store_stall() {
    assert_seeds_reach("archive-stall-flood", 0..16, &["archived stream refused"]);
}

#[test]
fn revive_an_archived_stream_once_for_a_burst_of_requests() {
    assert_seeds_reach(
        "archive-bursts",
        0..12,
        &["burst of reads", "burst of appends", "burst of deletions"],
    );
}

#[test]
fn archive_only_after_finalized_upgrade() {
    assert_seeds_reach(
        "archive-upgrade",
        0..15,
        &["upgrade finalized under faults", "archived stream checked"],
    );
}

#[test]
fn deliver_each_feed_event_of_archived_streams_once() {
    assert_seeds_reach(
        "archive-feeds",
        0..15,
        &["archived_streams", "feed event: expiry", "feed event: request"],
    );
}

#[test]
fn expire_archived_streams_punctually() {
    assert_seeds_pass("archive-expiry", 0..4);
}

#[test]
fn expire_archived_streams_although_passes_are_missed() {
    assert_seeds_pass("archive-missed-passes", 0..4);
}

#[test]
fn apply_shorter_retention_to_archived_streams() {
    assert_seeds_pass("archive-shorter-retention", 0..2);
}

#[test]
fn keep_timers_running_beside_overdue_due_time() {
    assert_seeds_pass("archive-stale-due-time", 0..1);
}

#[test]
fn keep_timers_running_beside_lost_table() {
    assert_seeds_pass("archive-lost-timers", 0..2);
}

#[test]
fn restore_with_few_local_rows() {
    assert_seeds_pass("archive-bounded-restore", 0..4);
}

#[test]
fn refuse_cold_reads_while_the_store_fails() {
    assert_seeds_reach("failed-cold-reads", 0..4, &["corrupt_responses", "refused: storage unavailable"]);
}

#[test]
fn count_ttl_from_the_end_of_tails_on_failed_nodes() {
    assert_seeds_reach("tail-ttl", 0..24, &["tailed stream expired"]);
}

#[test]
fn plan_reads_again_after_compaction() {
    assert_seeds_reach("outdated-read-plans", 0..24, &["read planned again"]);
}

#[test]
fn reject_appends_that_overtake_their_predecessors() {
    assert_seeds_reach("reordered-appends", 0..24, &["append overtook its predecessor"]);
}

#[test]
fn keep_promises_while_small_messages_overtake_large_ones() {
    assert_seeds_reach("overtaking", 0..40, &["large message overtaken", "fork repeated after an append"]);
}

#[test]
fn store_no_abandoned_attempt_after_a_barrier() {
    let paths = ["abandoned attempt excluded", "barrier acknowledged", "barrier index adopted"];
    assert_seeds_reach("barriers", 0..40, &paths);
}

#[test]
fn keep_promises_with_large_records_on_slow_links() {
    // One at a time, because a seed can need gigabytes.
    for seed in 0..3 {
        assert_seeds_pass("large-records", seed..seed + 1);
    }
}

#[test]
fn replay_seeds_exactly() {
    let scenario = find_scenario("swarm").unwrap();
    let run_all = || (1000..1020).map(|seed| run_seed(scenario, seed)).collect::<Vec<_>>();
    // Another thread has other hash keys and thread-local generators.
    let (reports, replayed_reports) = std::thread::scope(|scope| {
        let replay = scope.spawn(run_all);
        (run_all(), replay.join().unwrap())
    });
    assert_eq!(reports, replayed_reports);
    assert!(reports.windows(2).all(|pair| pair[0].trace_hash != pair[1].trace_hash));
}

#[test]
fn change_membership_under_faults() {
    let paths =
        ["node added", "node declared dead", "node drained", "node removed", "membership change refused"];
    assert_seeds_reach("membership", 0..100, &paths);
}

#[test]
fn change_settings_under_faults() {
    assert_seeds_reach("settings", 0..30, &["settings changed"]);
}

#[test]
fn upgrade_roll_back_and_finalize_under_faults() {
    let paths = [
        "node rolled back",
        "finalization refused",
        "upgrade finalized under faults",
        "outdated binary refused",
    ];
    assert_seeds_reach("upgrade", 0..60, &paths);
}

#[test]
fn stop_and_rebuild_a_replica_whose_apply_differs() {
    let paths = [
        "leader diverges",
        "follower diverges",
        "diverged replica rebuilt",
        "diverged replica rebuilt after a rollback",
    ];
    assert_seeds_reach("divergence", 0..100, &paths);
}

#[test]
fn keep_promises_while_messages_pass_through_forwarders() {
    assert_seeds_reach("forwarding", 0..30, &["message forwarded", "message relayed"]);
}

#[test]
fn heal_cluster_of_one_hundred_nodes() {
    assert_seeds_pass("100-nodes", 0..1);
}

#[test]
fn bound_peers_and_messages_with_routed_clients() {
    assert_seeds_pass("48-node-traffic", 0..1);
}

#[test]
fn move_leadership_during_uploads() {
    assert_seeds_pass("leader-change", 0..1);
}

#[test]
fn stop_one_of_two_processes_with_the_same_node_id() {
    assert_seeds_pass("duplicate-process", 0..4);
}

#[test]
fn stop_old_server_of_readmitted_node() {
    assert_seeds_pass("readmitted-node", 0..4);
}

#[test]
fn keep_promises_while_any_nodes_run_on_copied_files() {
    assert_seeds_pass("file-copies", 0..12);
}

#[test]
fn lose_no_earlier_stream_with_disk_of_survivor() {
    assert_seeds_reach("lost-survivor", 0..8, &["second recovery without the survivor"]);
}

#[test]
fn lose_nothing_in_recovery_beside_lost_claim_and_wiped_disk() {
    assert_seeds_reach("lost-claim", 0..8, &["operator discards the claimant of a clean stop"]);
}

#[test]
fn serve_appends_and_other_readers_while_cold_reads_overload_a_slow_store() {
    assert_seeds_pass("slow-store", 0..3);
}

#[test]
fn complete_cold_reads_while_abandoned_ones_overload_the_decoding() {
    assert_seeds_pass("slow-decoding", 0..4);
}

#[test]
fn restore_many_small_objects_from_a_slow_store() {
    assert_seeds_pass("small-object-restore", 0..2);
}

/// Expected to fail. See journal/bugs/sequential-restore-outlasts-check.md.
#[test]
#[should_panic(expected = "[recovery]")]
fn restore_small_objects_in_time_with_memory_for_one() {
    for seed in 0..2 {
        let report = run_seed(find_scenario("sequential-restore").unwrap(), seed);
        assert_eq!(report.violation.map(|violation| violation.to_string()), None);
    }
}

#[test]
fn end_the_ownership_probe_of_a_coordinator_with_its_term() {
    assert_seeds_pass("reelected-coordinator", 0..8);
}

#[test]
fn recover_on_finite_disks() {
    assert_seeds_pass("finite-disks", 0..12);
}

#[test]
fn outlast_store_stall_beside_runaway_writer() {
    assert_seeds_pass("runaway-writer", 0..4);
}

#[test]
fn drain_after_store_stall() {
    assert_seeds_pass("short-store-stall", 0..1);
}

#[test]
fn catch_up_under_load() {
    assert_seeds_pass("catch-up", 0..1);
}

#[test]
fn catch_up_with_group_that_overwrites_its_log() {
    assert_seeds_reach("hot-group-catch-up", 0..1, &["log memory reserved"]);
}

#[test]
fn rebuild_node_over_slow_link_under_load() {
    assert_seeds_pass("slow-link-rebuild", 0..4);
}

#[test]
fn repair_corrupt_replica_over_slow_link_under_load() {
    assert_seeds_pass("slow-link-repair", 0..4);
}

#[test]
fn promote_slow_learner_under_load() {
    assert_seeds_pass("slow-learner", 0..1);
}

/// Expected to fail. See journal/bugs/erasure-backlog-outlasts-check.md.
#[test]
#[should_panic(expected = "[recovery]")]
fn erase_as_fast_as_saturated_uploads_add_garbage() {
    for seed in 0..10 {
        let report = run_seed(find_scenario("erasure-backlog").unwrap(), seed);
        assert_eq!(report.violation.map(|violation| violation.to_string()), None);
    }
}

/// Expected to fail. See journal/bugs/erasure-backlog-outlasts-check.md.
#[test]
#[should_panic(expected = "[recovery]")]
fn finish_erasure_round_of_small_objects_on_slow_store() {
    let report = run_seed(find_scenario("archive-churn").unwrap(), SLOW_ERASURE_SEED);
    assert_eq!(report.violation.map(|violation| violation.to_string()), None);
}

#[test]
fn add_voters_to_a_sole_voter_under_load() {
    assert_seeds_reach("sole-voter-catch-up", 0..4, &["available during a lasting outage"]);
}

#[test]
fn expire_streams_and_empty_the_bucket() {
    assert_seeds_reach("retention", 0..40, &["expired_streams"]);
}

/// Expected to fail. See journal/bugs/rejected-expiries-stop-service-clock.md.
#[test]
#[should_panic(expected = "after 120s")]
fn expire_streams_whose_entries_exceed_the_log_budget() {
    for seed in 0..4 {
        let report = run_seed(find_scenario("expiry-overload").unwrap(), seed);
        assert_eq!(report.violation.map(|violation| violation.to_string()), None);
    }
}

#[test]
fn restore_cluster_under_faults() {
    assert_seeds_reach("restore", 0..40, &["restored_bytes"]);
}

#[test]
fn force_recovery_under_faults() {
    let paths = ["recovery forced", "recovery without loss", "recovery interrupted", "discarded bytes"];
    assert_seeds_reach("forced-recovery", 0..60, &paths);
}

#[test]
fn start_old_directory_of_survivor() {
    assert_seeds_pass("survivor-copy", 0..25);
    assert_seeds_reach("directed-survivor-copy", 0..25, &["old data directory of a survivor started"]);
}

/// A run that starts such a copy is expected to fail. See journal/bugs/copy-after-last-publication.md.
#[test]
fn fail_only_after_undetectable_copy_of_survivor() {
    let scenario = find_scenario("undetectable-copy").unwrap();
    let mut has_started_copy = false;
    // About one seed in seven starts a copy, so further seeds run until one has.
    for seed in 0..100 {
        let report = run_seed(scenario, seed);
        let starts_copy = report.coverage.contains_key("undetectable copy started");
        assert!(starts_copy || report.violation.is_none(), "seed {seed}: {:?}", report.violation);
        has_started_copy |= starts_copy;
        if has_started_copy && seed >= 11 {
            return;
        }
    }
    panic!("no seed has started an undetectable copy");
}

#[test]
fn wake_fifty_thousand_readers() {
    assert_seeds_pass("fan-out", 0..1);
}

#[test]
fn update_and_list_metadata_under_faults() {
    let paths = [
        "late update refused",
        "unacknowledged update listed",
        "listing order checked",
        "attributes restored",
        "attributes searched in the bucket",
    ];
    assert_seeds_reach("metadata", 0..40, &paths);
}

#[test]
fn deliver_each_feed_event_once() {
    let paths = [
        "feed event: expiry",
        "feed event: writer timeout",
        "feed creation interrupted",
        "feed restored",
        "feed outbox overflow",
        "feed trimmed",
        "feed delay reported",
        "feed refused for a client's stream",
    ];
    assert_seeds_reach("feeds", 0..60, &paths);
}

#[test]
fn report_feed_gaps_after_forced_recovery() {
    assert_seeds_reach("feeds-recovery", 0..20, &["feed gap"]);
}

#[test]
fn create_feed_only_after_finalized_upgrade() {
    assert_seeds_reach(
        "feeds-upgrade",
        0..15,
        &["feed refused before the finalization", "feed event: request"],
    );
}

#[test]
fn settle_forks_after_faults() {
    let paths = ["fork abandoned", "fork refused", "soft-deleted read", "closed by writer timeout"];
    assert_seeds_reach("forks", 0..100, &paths);
}

#[test]
fn eject_few_slow_nodes_without_flapping() {
    let paths = ["slow link ejected no node", "only slow node stayed ejected", "node ejected again"];
    assert_seeds_reach("slow-nodes", 0..12, &paths);
}

#[test]
fn eject_at_most_one_node_of_each_triple() {
    assert_seeds_reach(
        "triples-slow-nodes",
        0..6,
        &["slow link ejected no node", "only slow node stayed ejected"],
    );
}

#[test]
fn lower_only_the_weight_of_a_slow_node_in_triples() {
    assert_seeds_pass("triples-weights", 0..2);
}

#[test]
fn migrate_to_triples_under_faults() {
    assert_seeds_reach("triples-migration", 0..20, &["triples requested under faults", "node declared dead"]);
    assert_seeds_reach("triples-upgrade", 0..10, &["node rolled back"]);
}
