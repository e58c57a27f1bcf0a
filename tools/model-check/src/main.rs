//! Checks the models within larger bounds than the tests do. An argument selects bounds by name.

use std::process::ExitCode;
use std::time::Instant;

use tailwater_model_check::archive::{ArchiveFeature, ArchiveModel};
use tailwater_model_check::copies::{CopyBudget, CopyModel};
use tailwater_model_check::replica_reads::create_read_budget;
use tailwater_model_check::restart::{Budget, RestartModel};
use tailwater_model_check::tiering::TieringModel;
use tailwater_model_check::verdicts::{VerdictBudget, VerdictModel};
use tailwater_model_check::{Report, explore_model};

fn list_restart_models() -> Vec<(&'static str, RestartModel)> {
    let loss = Budget { campaign_count: 2, state_loss_count: 1, ..Budget::default() };
    let one_campaign = Budget { campaign_count: 1, ..loss };
    let rejoin = Budget { proposal_count: 2, state_loss_count: 2, ..one_campaign };
    let replacement = Budget { membership_step_count: 1, power_loss_count: 1, ..one_campaign };
    let forced =
        Budget { campaign_count: 2, membership_step_count: 1, forced_recovery_count: 1, ..Budget::default() };
    let create_forced_model = |budget| RestartModel::create(3, budget).with_deposed_leader();
    let duplicate = Budget { campaign_count: 1, duplicate_count: 1, switch_count: 1, ..Budget::default() };
    let create_led_model = |budget| RestartModel::create(3, budget).with_leader();
    let copies = Budget { proposal_count: 1, current_copy_count: 3, membership_step_count: 0, ..forced };
    let two_copies = Budget { current_copy_count: 2, ..copies };
    let old_copies = Budget {
        current_copy_count: 0,
        outdated_copy_count: 2,
        backup_count: 1,
        campaign_count: 1,
        ..copies
    };
    let moved_voter = Budget { membership_step_count: 1, campaign_count: 0, ..two_copies };
    vec![
        (
            "identity/two-processes",
            create_led_model(Budget { campaign_count: 2, proposal_count: 1, switch_count: 2, ..duplicate }),
        ),
        ("identity/delayed", create_led_model(Budget { proposal_count: 1, delay_count: 1, ..duplicate })),
        (
            "identity/reads",
            create_led_model(Budget { proposal_count: 1, read_count: 1, switch_count: 2, ..duplicate }),
        ),
        (
            "identity/power-loss",
            create_led_model(Budget { campaign_count: 2, power_loss_count: 1, ..duplicate }),
        ),
        (
            "identity/clean-stop",
            create_led_model(Budget { proposal_count: 2, clean_stop_count: 1, ..duplicate }),
        ),
        (
            "identity/snapshots",
            create_led_model(Budget { proposal_count: 2, checkpoint_count: 1, ..duplicate }),
        ),
        (
            "identity/replace-follower",
            RestartModel::create_replacement(2, Budget { membership_step_count: 1, ..duplicate }),
        ),
        (
            "identity/trust-disk",
            create_led_model(Budget {
                power_loss_count: 1,
                trust_disk_count: 2,
                proposal_count: 1,
                ..one_campaign
            }),
        ),
        (
            "restart/delayed-votes",
            RestartModel::create(3, Budget { delay_count: 1, reboot_count: 1, ..loss }),
        ),
        (
            "restart/power-loss-backup",
            RestartModel::create(
                3,
                Budget { power_loss_count: 1, proposal_count: 1, backup_count: 1, ..loss },
            ),
        ),
        (
            "restart/power-loss-delayed",
            RestartModel::create(3, Budget { power_loss_count: 1, delay_count: 1, ..loss }),
        ),
        ("restart/unsynced", RestartModel::create(3, Budget { crash_count: 1, proposal_count: 1, ..loss })),
        ("restart/successive-losses", RestartModel::create(3, rejoin).with_leader()),
        (
            "restart/reads",
            RestartModel::create(3, Budget { read_count: 1, delay_count: 1, ..one_campaign }).with_leader(),
        ),
        (
            "restart/snapshots",
            RestartModel::create(
                3,
                Budget { checkpoint_count: 1, proposal_count: 1, power_loss_count: 1, ..one_campaign },
            )
            .with_leader(),
        ),
        (
            "restart/majority-loss",
            RestartModel::create(3, Budget { state_loss_count: 2, proposal_count: 1, ..loss })
                .with_detected_majority_loss(),
        ),
        (
            "restart/five-voters",
            RestartModel::create(5, Budget { state_loss_count: 2, ..one_campaign }).with_leader(),
        ),
        ("restart/replace-leader", RestartModel::create_replacement(0, replacement)),
        ("restart/replace-follower", RestartModel::create_replacement(2, replacement)),
        (
            "restart/replace-two-elections",
            RestartModel::create_replacement(
                0,
                Budget { campaign_count: 2, state_loss_count: 0, ..replacement },
            ),
        ),
        (
            "restart/replace-unsynced",
            RestartModel::create_replacement(
                0,
                Budget { crash_count: 1, state_loss_count: 0, ..replacement },
            ),
        ),
        (
            "restart/replace-delayed",
            RestartModel::create_replacement(2, Budget { campaign_count: 0, delay_count: 1, ..replacement }),
        ),
        ("forced/state-loss", create_forced_model(Budget { state_loss_count: 1, ..forced })),
        ("forced/two-recoveries", create_forced_model(Budget { forced_recovery_count: 2, ..forced })),
        ("forced/delayed", create_forced_model(Budget { delay_count: 1, ..forced })),
        ("forced/power-loss", create_forced_model(Budget { power_loss_count: 1, ..forced })),
        ("forced/unsynced", create_forced_model(Budget { crash_count: 1, ..forced })),
        ("forced/snapshots", create_forced_model(Budget { checkpoint_count: 1, ..forced })),
        ("kept/three-copies", create_led_model(Budget { campaign_count: 1, ..copies })),
        ("kept/two-elections", create_led_model(two_copies)),
        (
            "kept/wiped-disk",
            create_led_model(Budget { state_loss_count: 1, campaign_count: 1, ..two_copies }),
        ),
        (
            "kept/deposed-leader",
            create_forced_model(Budget { state_loss_count: 1, proposal_count: 0, ..two_copies }),
        ),
        (
            "kept/resignation",
            create_led_model(Budget { resignation_count: 1, campaign_count: 1, ..two_copies }),
        ),
        ("kept/snapshots", create_led_model(Budget { checkpoint_count: 1, campaign_count: 1, ..two_copies })),
        (
            "kept/trust-disk",
            create_led_model(Budget {
                reboot_count: 1,
                trust_disk_count: 1,
                campaign_count: 1,
                ..two_copies
            }),
        ),
        ("kept/outdated-copies", create_led_model(old_copies)),
        (
            "kept/outdated-and-wiped",
            create_led_model(Budget { state_loss_count: 1, outdated_copy_count: 1, ..old_copies }),
        ),
        ("kept/replace-leader", RestartModel::create_replacement(0, moved_voter)),
        ("kept/replace-follower", RestartModel::create_replacement(2, moved_voter)),
        (
            "kept/replace-wiped-disk",
            RestartModel::create_replacement(
                0,
                Budget { state_loss_count: 1, current_copy_count: 1, proposal_count: 0, ..moved_voter },
            ),
        ),
        (
            "kept/replace-election",
            RestartModel::create_replacement(
                0,
                Budget { campaign_count: 1, current_copy_count: 1, proposal_count: 0, ..moved_voter },
            ),
        ),
    ]
}

fn list_read_models() -> Vec<(&'static str, RestartModel)> {
    let read = create_read_budget();
    let without_election = Budget { campaign_count: 0, ..read };
    let replacement = Budget { membership_step_count: 1, ..without_election };
    let create_model = |budget| RestartModel::create(3, budget).with_leader();
    vec![
        ("reads/delayed", create_model(Budget { delay_count: 1, ..read })),
        ("reads/two-reads", create_model(Budget { follower_read_count: 2, ..read })),
        ("reads/unsynced", create_model(Budget { crash_count: 1, ..read })),
        ("reads/rollback", create_model(Budget { state_loss_count: 1, ..read }).with_follower_backup()),
        ("reads/two-processes", create_model(Budget { switch_count: 2, ..read }).with_superseded_follower()),
        ("reads/power-loss", create_model(Budget { power_loss_count: 1, ..read })),
        ("reads/trust-disk", create_model(Budget { reboot_count: 1, trust_disk_count: 1, ..read })),
        ("reads/two-elections", create_model(Budget { campaign_count: 2, ..read })),
        ("reads/snapshots", create_model(Budget { checkpoint_count: 1, ..read })),
        ("reads/recovery", create_model(Budget { forced_recovery_count: 1, ..read })),
        ("reads/transfer", create_model(Budget { transfer_count: 1, delay_count: 1, ..without_election })),
        (
            "reads/conflicting-log",
            create_model(Budget { delay_count: 1, ..read }).with_conflicting_follower(),
        ),
        ("reads/five-voters", RestartModel::create(5, Budget { proposal_count: 0, ..read }).with_leader()),
        (
            "reads/rollback-delayed",
            create_model(Budget { state_loss_count: 1, delay_count: 1, ..read }).with_follower_backup(),
        ),
        ("reads/two-reads-delayed", create_model(Budget { follower_read_count: 2, delay_count: 1, ..read })),
        ("reads/duplicate", create_model(Budget { duplicate_count: 1, switch_count: 1, ..read })),
        (
            "reads/recovery-delayed",
            create_model(Budget {
                forced_recovery_count: 1,
                follower_read_count: 2,
                delay_count: 1,
                ..without_election
            }),
        ),
        (
            "reads/replace-election",
            RestartModel::create_replacement(
                2,
                Budget { campaign_count: 1, proposal_count: 0, ..replacement },
            ),
        ),
        ("reads/replace-leader-write", RestartModel::create_replacement(0, replacement)),
        ("reads/replace-follower", RestartModel::create_replacement(2, replacement)),
        (
            "reads/replace-leader",
            RestartModel::create_replacement(0, Budget { proposal_count: 0, ..replacement }),
        ),
    ]
}

fn list_copy_models() -> Vec<(&'static str, CopyModel)> {
    let create_model = |restore_count| CopyModel {
        budget: CopyBudget {
            campaign_count: 2,
            proposal_count: 2,
            restore_count,
            move_count: 1,
            trust_disk_count: 1,
        },
        are_backups_clean: true,
        missing_fingerprint: None,
    };
    vec![("copies/two-backups", create_model(2)), ("copies/three-backups", create_model(3))]
}

fn list_tiering_models() -> Vec<(&'static str, TieringModel)> {
    let base = TieringModel {
        segment_count: 2,
        upload_count: 2,
        term_count: 3,
        late_put_count: 2,
        has_reader: true,
        weakness: None,
    };
    let three_uploads =
        TieringModel { upload_count: 3, term_count: 2, late_put_count: 1, has_reader: false, ..base };
    vec![
        ("tiering/three-terms", TieringModel { segment_count: 3, ..base }),
        ("tiering/three-uploads-two-segments", three_uploads),
        (
            "tiering/three-uploads-reader",
            TieringModel { segment_count: 1, has_reader: true, ..three_uploads },
        ),
    ]
}

fn list_verdict_models() -> Vec<(&'static str, VerdictModel)> {
    let base = VerdictBudget {
        campaign_count: 1,
        proposal_count: 2,
        rejoin_count: 1,
        position_count: 2,
        backup_count: 1,
        start_count: 2,
        drill_count: 0,
    };
    let drill = VerdictBudget { proposal_count: 1, drill_count: 1, ..base };
    let three_starts = VerdictBudget { proposal_count: 1, rejoin_count: 2, start_count: 3, ..base };
    let two_elections = VerdictBudget { campaign_count: 2, proposal_count: 1, ..base };
    [
        ("verdicts/two-proposals", base),
        ("verdicts/three-starts", three_starts),
        ("verdicts/two-elections", two_elections),
        ("verdicts/drill", drill),
    ]
    .map(|(name, budget)| (name, VerdictModel { budget, omitted_rule: None }))
    .into()
}

fn list_archive_models() -> Vec<(&'static str, ArchiveModel)> {
    use ArchiveFeature::*;
    let create_model = |features: &[ArchiveFeature], request_count, run_count, pending_count| ArchiveModel {
        features: features.to_vec(),
        request_count,
        run_count,
        pending_count,
        omitted_rule: None,
    };
    vec![
        ("archive/four-runs", create_model(&[Append, Patch], 4, 4, 3)),
        ("archive/forks", create_model(&[Fork, Fence, Expiry], 3, 3, 2)),
        ("archive/recovery", create_model(&[Patch, Fork, Recovery], 3, 3, 2)),
        ("archive/recovery-expiry", create_model(&[Expiry, Recovery], 2, 2, 2)),
        ("archive/loss", create_model(&[Append, Patch, Loss], 3, 4, 2)),
    ]
}

/// Prints the result of `check` and returns whether all properties hold.
fn run_check(name: &str, check: impl FnOnce() -> Report) -> bool {
    let started_at = Instant::now();
    let Report { state_count, counterexample } = check();
    println!("{name}: {state_count} states in {:.0?}", started_at.elapsed());
    counterexample.inspect(|counterexample| println!("{counterexample:#?}")).is_none()
}

fn main() -> ExitCode {
    let filter = std::env::args().nth(1).unwrap_or_default();
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    let mut results = Vec::new();
    let restart_models = list_restart_models().into_iter().chain(list_read_models());
    for (name, model) in restart_models.filter(|(name, _)| name.contains(&filter)) {
        results.push(run_check(name, || explore_model(model, thread_count)));
    }
    for (name, model) in list_copy_models().into_iter().filter(|(name, _)| name.contains(&filter)) {
        results.push(run_check(name, || explore_model(model, thread_count)));
    }
    for (name, model) in list_verdict_models().into_iter().filter(|(name, _)| name.contains(&filter)) {
        results.push(run_check(name, || explore_model(model, thread_count)));
    }
    for (name, model) in list_tiering_models().into_iter().filter(|(name, _)| name.contains(&filter)) {
        results.push(run_check(name, || explore_model(model, thread_count)));
    }
    for (name, model) in list_archive_models().into_iter().filter(|(name, _)| name.contains(&filter)) {
        results.push(run_check(name, || explore_model(model, thread_count)));
    }
    if results.is_empty() {
        eprintln!("no bounds have a name that contains {filter:?}");
    }
    if !results.is_empty() && !results.contains(&false) { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
