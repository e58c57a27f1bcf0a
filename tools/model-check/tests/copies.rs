//! Restored backups of two and of three voters, and a counterexample without each fingerprint.

use tailwater_model_check::copies::{CopyBudget, CopyModel, MissingFingerprint};
use tailwater_model_check::{explore_model, find_counterexample};

#[test]
fn require_fingerprints_against_backups_of_a_majority() {
    let cases = [
        (false, MissingFingerprint::Directory),
        (true, MissingFingerprint::Directory),
        (true, MissingFingerprint::Bucket),
    ];
    for (restore_count, (are_backups_clean, fingerprint)) in
        [2, 3].into_iter().flat_map(|count| cases.map(|case| (count, case)))
    {
        let budget = CopyBudget {
            campaign_count: 1,
            proposal_count: 1,
            restore_count,
            move_count: 1,
            trust_disk_count: 1,
        };
        let model = CopyModel { budget, are_backups_clean, missing_fingerprint: None };
        let report = explore_model(model.clone(), 1);
        assert!(report.counterexample.is_none() && report.state_count > 1000, "{model:?}: {report:#?}");
        let counterexample =
            find_counterexample(CopyModel { missing_fingerprint: Some(fingerprint), ..model }).unwrap();
        println!(
            "{restore_count} backups: {} states; without {fingerprint:?}: {} steps",
            report.state_count,
            counterexample.actions.len()
        );
        assert_eq!(counterexample.property, "safety");
    }
}
