//! The ownership protocol, and a counterexample for each rule that is switched off.

use tailwater_model_check::ownership::{OwnershipModel, Weakness};
use tailwater_model_check::{explore_model, find_counterexample};

const MODEL: OwnershipModel = OwnershipModel { listing_count: 5, restart_count: 2, weakness: None };

#[test]
fn report_conflict_exactly_when_other_copy_has_written() {
    let report = explore_model(MODEL, 1);
    println!("{report:#?}");
    assert!(report.counterexample.is_none() && report.state_count > 1000);
}

#[test]
fn fail_without_each_ownership_rule() {
    for (weakness, expected_property) in [
        (Weakness::PutBeforeCommit, "no conflict is false"),
        (Weakness::DeleteAfterFailedPut, "the other copy is noticed"),
        (Weakness::ContinueSession, "the other copy is noticed"),
    ] {
        let counterexample = find_counterexample(OwnershipModel { weakness: Some(weakness), ..MODEL });
        assert_eq!(counterexample.map(|found| found.property), Some(expected_property), "{weakness:?}");
    }
}
