//! The row archive with each feature, and a counterexample without each rule.

use tailwater_model_check::archive::ArchiveFeature::{self, *};
use tailwater_model_check::archive::ArchiveModel;
use tailwater_model_check::archive::ArchiveRule::{self, *};
use tailwater_model_check::{explore_model, find_counterexample};

/// Checks `model`, and that omitting each of `rules` violates the property beside it.
fn check_rules(model: &ArchiveModel, rules: &[(ArchiveRule, &str)]) {
    let report = explore_model(model.clone(), 1);
    println!("{:?}: {} states", model.features, report.state_count);
    assert!(report.counterexample.is_none() && report.state_count > 1000, "{model:?}: {report:#?}");
    for &(rule, expected_property) in rules {
        let counterexample = find_counterexample(ArchiveModel { omitted_rule: Some(rule), ..model.clone() });
        let counterexample = counterexample.unwrap_or_else(|| panic!("{model:?} holds without {rule:?}"));
        println!("without {rule:?}: {} steps", counterexample.actions.len());
        assert_eq!(counterexample.property, expected_property, "without {rule:?}: {counterexample:#?}");
    }
}

fn create_model(feature: ArchiveFeature, request_count: u8, run_count: u8) -> ArchiveModel {
    ArchiveModel { features: vec![feature], request_count, run_count, pending_count: 2, omitted_rule: None }
}

#[test]
fn require_rules_for_appends_and_deletions() {
    let rules = [
        (MarkersFromRunStart, "erasure"),
        (CommitOfOpenRun, "resolution"),
        (EvictionOfEqualRow, "resolution"),
        (EvictionInvalidatesLookups, "resolution"),
        (RevivalVersion, "resolution"),
        (RevivalWithoutMarker, "resolution"),
        (AbsenceVersion, "resolution"),
        (PurgeOfMergedMarkers, "erasure"),
        (PurgeAfterFullMerge, "erasure"),
        (PurgeInvalidatesLookups, "resolution"),
    ];
    check_rules(&create_model(Append, 3, 3), &rules);
}

#[test]
fn require_rules_for_patches() {
    let rules = [(EvictionVersion, "resolution"), (EvictionWithoutOpenRun, "resolution")];
    check_rules(&create_model(Patch, 3, 3), &rules);
}

#[test]
fn require_changed_stream_row_for_fences() {
    check_rules(&create_model(Fence, 2, 2), &[(FenceChangesStreamRow, "resolution")]);
}

#[test]
fn require_rules_for_expiry() {
    let rules = [(EvictionLowersDueTime, "expiry"), (DueTimeWithoutEviction, "expiry")];
    check_rules(&create_model(Expiry, 2, 2), &rules);
}

#[test]
fn require_rules_for_forks() {
    check_rules(
        &create_model(Fork, 3, 2),
        &[(LookupBeforeUnpin, "resolution"), (MarkerAtSoftDeletion, "erasure")],
    );
}

#[test]
fn require_lookup_epoch_for_forced_recovery() {
    let model = ArchiveModel { features: vec![Append, Recovery], ..create_model(Recovery, 2, 2) };
    check_rules(&model, &[(LookupEpoch, "resolution")]);
}

#[test]
fn require_rules_for_lost_tables() {
    let model = ArchiveModel { features: vec![Append, Loss], ..create_model(Loss, 2, 3) };
    check_rules(&model, &[(LossHidesOlderRecords, "erasure"), (LossInvalidatesLookups, "resolution")]);
}
