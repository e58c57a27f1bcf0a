//! Reads on followers and commit notices within small bounds, and a counterexample for each rule that is switched off.

mod support;

use support::{assert_holds, assert_rule_is_necessary};
use tailwater_model_check::cluster::Weakness;
use tailwater_model_check::replica_reads::create_read_budget;
use tailwater_model_check::restart::{Budget, RestartModel};
use tailwater_types::NodeId;

fn create_model(budget: Budget) -> RestartModel {
    RestartModel::create(3, budget).with_leader()
}

#[test]
fn require_request_from_after_start_of_read_in_same_run() {
    let budget = Budget {
        follower_read_count: 2,
        delay_count: 1,
        crash_count: 1,
        campaign_count: 0,
        ..create_read_budget()
    };
    for weakness in [Weakness::ShareSentRequest, Weakness::IgnoreReadRunId] {
        assert_rule_is_necessary(create_model(budget), weakness);
    }
}

#[test]
fn require_verified_follower_for_confirmation_by_request() {
    let budget = Budget { campaign_count: 0, state_loss_count: 1, ..create_read_budget() };
    let mut model = create_model(budget).with_follower_backup();
    // Node 0 does not notice this election.
    model.cluster.start_campaign(NodeId(2));
    model.cluster.deliver_within(&[NodeId(1), NodeId(2)]);
    assert_rule_is_necessary(model, Weakness::CountEveryReadRequest);
}

#[test]
fn require_current_generation_for_confirmation_by_request() {
    let budget = Budget { switch_count: 2, ..create_read_budget() };
    assert_rule_is_necessary(
        create_model(budget).with_superseded_follower(),
        Weakness::CountEveryReadRequest,
    );
}

#[test]
fn require_first_entry_of_term_in_read_index() {
    let model = create_model(create_read_budget()).with_unannounced_commit();
    assert_rule_is_necessary(model, Weakness::ReadAtCommitIndex);
}

#[test]
fn require_matching_entry_for_commit_notice_and_read_index_response() {
    let budget = Budget { proposal_count: 2, delay_count: 1, campaign_count: 0, ..create_read_budget() };
    for weakness in [Weakness::CommitNoticeUnchecked, Weakness::CommitResponseUnchecked] {
        assert_rule_is_necessary(create_model(budget).with_conflicting_follower(), weakness);
    }
}

#[test]
fn serve_no_stale_read_during_transfer() {
    let budget = Budget { transfer_count: 1, campaign_count: 0, ..create_read_budget() };
    assert_holds(create_model(budget));
}
