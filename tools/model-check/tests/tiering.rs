//! The tiering protocol within small bounds, and a counterexample for each rule that is switched off.

use tailwater_model_check::tiering::{TieringModel, Weakness};
use tailwater_model_check::{explore_model, find_counterexample};

const MODEL: TieringModel = TieringModel {
    segment_count: 2,
    upload_count: 2,
    term_count: 2,
    late_put_count: 1,
    has_reader: true,
    weakness: None,
};

fn assert_holds(model: TieringModel) {
    let report = explore_model(model, 1);
    println!("{model:?}: {} states", report.state_count);
    assert!(report.counterexample.is_none(), "{:#?}", report.counterexample);
    assert!(report.state_count > 1000, "only {} states are reachable", report.state_count);
}

#[test]
fn keep_all_properties() {
    assert_holds(MODEL);
}

#[test]
fn keep_all_properties_with_fence_but_without_term_check() {
    assert_holds(TieringModel { has_reader: false, weakness: Some(Weakness::SkipTermCheck), ..MODEL });
}

#[test]
fn fail_without_each_rule() {
    for (weakness, expected_property) in [
        (Weakness::ReuseKey, "no data is lost"),
        (Weakness::CommitBeforePut, "no data is lost"),
        (Weakness::CommitBelowFence, "no data is lost"),
        (Weakness::CommitAnySegments, "no data is lost"),
        (Weakness::TrimBeforeCommit, "checkpoints are complete"),
        (Weakness::TrimBeforeCheckpoint, "checkpoints are complete"),
        (Weakness::ReplaceBelowFence, "no data is lost"),
        (Weakness::ReplaceBySegmentRange, "no data is lost"),
        (Weakness::DeleteBeforeUnlink, "no data is lost"),
        (Weakness::DeleteOnTimeout, "no data is lost"),
        (Weakness::DeleteOnRejection, "no data is lost"),
        (Weakness::LowerFence, "no data is lost"),
        (Weakness::SweepWithoutFence, "no data is lost"),
        (Weakness::SweepWithNewerFence, "no data is lost"),
        (Weakness::SweepOnce, "orphans are collected"),
        (Weakness::ReadWithoutPin, "reads succeed"),
        (Weakness::ReadWithoutReplan, "reads succeed"),
        (Weakness::ReplanWithoutCheckpoint, "reads succeed"),
    ] {
        let counterexample = find_counterexample(TieringModel { weakness: Some(weakness), ..MODEL })
            .unwrap_or_else(|| panic!("{weakness:?} has no counterexample"));
        println!(
            "{weakness:?}: {} steps: {}",
            counterexample.actions.len(),
            counterexample.actions.join(", ")
        );
        assert_eq!(counterexample.property, expected_property, "{weakness:?}");
    }
}
