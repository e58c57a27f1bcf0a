//! Rejoins, claims and recoveries together, and a counterexample without each rule of the verdicts.

use tailwater_model_check::verdicts::{OmittedRule, VerdictBudget, VerdictModel};
use tailwater_model_check::{explore_model, find_counterexample};

#[track_caller]
fn assert_rules_are_necessary(budget: VerdictBudget, rules: &[OmittedRule]) {
    let report = explore_model(VerdictModel { budget, omitted_rule: None }, 1);
    assert!(report.counterexample.is_none() && report.state_count > 1000, "{report:#?}");
    println!("{budget:?}: {} states", report.state_count);
    for &rule in rules {
        let counterexample = find_counterexample(VerdictModel { budget, omitted_rule: Some(rule) });
        let counterexample = counterexample.expect("no counterexample");
        println!("without {rule:?}: {}", counterexample.actions.join(" "));
        assert_eq!(counterexample.property, "safety");
    }
}

#[test]
fn require_generations_to_keep_entries_beside_rejoined_voter() {
    let budget = VerdictBudget {
        proposal_count: 1,
        rejoin_count: 1,
        position_count: 1,
        backup_count: 1,
        start_count: 2,
        ..VerdictBudget::default()
    };
    assert_rules_are_necessary(
        budget,
        &[OmittedRule::RecoveryComparesGenerations, OmittedRule::ObserverHasGenerations],
    );
}

#[test]
fn require_saved_verdict_to_cut_replaced_entry() {
    let budget = VerdictBudget {
        campaign_count: 1,
        proposal_count: 1,
        position_count: 2,
        start_count: 2,
        ..VerdictBudget::default()
    };
    assert_rules_are_necessary(budget, &[OmittedRule::LostReplicaHasSavedVerdict]);
}

#[test]
fn require_branches_to_keep_entries_after_discarded_drill() {
    let budget = VerdictBudget {
        proposal_count: 1,
        rejoin_count: 1,
        position_count: 1,
        start_count: 2,
        drill_count: 1,
        ..VerdictBudget::default()
    };
    assert_rules_are_necessary(budget, &[OmittedRule::VerdictHasBranch]);
}

#[test]
fn require_verdicts_of_other_branches_to_cut_replaced_entry_after_discarded_drill() {
    let budget = VerdictBudget {
        campaign_count: 1,
        proposal_count: 1,
        position_count: 2,
        start_count: 1,
        drill_count: 1,
        ..VerdictBudget::default()
    };
    assert_rules_are_necessary(
        budget,
        &[OmittedRule::VerdictHasBranch, OmittedRule::DiscardSparesOtherBranches],
    );
}

/// See "A lost claim" in journal/kept-entries.md.
#[test]
fn require_position_of_claimant_to_cut_replaced_entry() {
    let budget = VerdictBudget {
        campaign_count: 1,
        proposal_count: 1,
        position_count: 1,
        backup_count: 1,
        start_count: 1,
        ..VerdictBudget::default()
    };
    assert_rules_are_necessary(budget, &[OmittedRule::OldDiskLeavesEvidence]);
}
