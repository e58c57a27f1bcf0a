//! Assertions about a [`RestartModel`].

use tailwater_model_check::cluster::Weakness;
use tailwater_model_check::restart::RestartModel;
use tailwater_model_check::{explore_model, find_counterexample};

#[track_caller]
pub fn assert_holds(model: RestartModel) {
    let budget = model.budget;
    let report = explore_model(model, 1);
    println!("{budget:?}: {} states", report.state_count);
    assert!(report.counterexample.is_none(), "{:#?}", report.counterexample);
    assert!(report.state_count > 1000, "only {} states are reachable", report.state_count);
}

/// The same bounds must hold with the rule, and fail without it.
#[track_caller]
pub fn assert_rule_is_necessary(model: RestartModel, weakness: Weakness) {
    assert_holds(model.clone());
    let counterexample = find_counterexample(model.with_weakness(weakness)).expect("no counterexample");
    println!("{weakness:?}: {} steps: {}", counterexample.actions.len(), counterexample.actions.join(" "));
    assert_eq!(counterexample.property, "safety");
}
