//! The restart protocol within small bounds, and a counterexample for each rule that is switched off.

mod support;

use support::{assert_holds, assert_rule_is_necessary};
use tailwater_model_check::cluster::{Fault, Weakness};
use tailwater_model_check::find_counterexample;
use tailwater_model_check::restart::{Budget, RestartModel};
use tailwater_types::{NodeId, RaftBody};

fn create_budget() -> Budget {
    Budget { campaign_count: 1, proposal_count: 1, state_loss_count: 1, ..Budget::default() }
}

#[test]
fn survive_power_loss_with_state_loss() {
    let budget = Budget { campaign_count: 2, proposal_count: 0, power_loss_count: 1, ..create_budget() };
    assert_holds(RestartModel::create(3, budget));
}

#[test]
fn serve_no_stale_read_after_state_loss() {
    assert_holds(
        RestartModel::create(3, Budget { proposal_count: 0, read_count: 1, ..create_budget() }).with_leader(),
    );
}

#[test]
fn survive_power_loss_while_replacing_leader() {
    let budget =
        Budget { membership_step_count: 1, power_loss_count: 1, state_loss_count: 1, ..Budget::default() };
    assert_holds(RestartModel::create_replacement(0, budget));
}

#[test]
fn require_sync_before_acknowledgement() {
    let budget = Budget { state_loss_count: 0, crash_count: 1, ..create_budget() };
    assert_rule_is_necessary(RestartModel::create(3, budget).with_leader(), Weakness::SendBeforeSync);
}

#[test]
fn require_verification_after_state_loss() {
    for weakness in [
        Weakness::TrustDiskAfterReboot,
        Weakness::CountUnverifiedVotes,
        Weakness::CountUnverifiedAcknowledgements,
        Weakness::VerifyWithoutCommit,
    ] {
        assert_rule_is_necessary(RestartModel::create(3, create_budget()).with_leader(), weakness);
    }
}

#[test]
fn require_refusal_after_detected_majority_loss() {
    let model = RestartModel::create(3, Budget { state_loss_count: 2, ..create_budget() });
    assert_rule_is_necessary(model.with_leader().with_detected_majority_loss(), Weakness::HideLostState);
}

/// The search starts with a rebooted node whose verification is in flight twice.
#[test]
fn require_run_id_in_verification() {
    let mut model = RestartModel::create(3, Budget { delay_count: 1, ..create_budget() }).with_leader();
    let cluster = &mut model.cluster;
    cluster.restart_node(NodeId(1), Fault::Reboot);
    cluster.send_heartbeat(NodeId(0));
    let mut verification = None;
    cluster.deliver_matching(|envelope| {
        let is_verification = matches!(envelope.message.body, RaftBody::Verify { .. });
        verification = is_verification.then(|| envelope.clone()).or(verification.take());
        !is_verification
    });
    cluster.back_up_disk(NodeId(1));
    cluster.network.extend([verification.clone().unwrap(), verification.unwrap()]);
    assert_rule_is_necessary(model, Weakness::IgnoreRunId);
}

#[test]
fn require_erasure_and_truncation_in_forced_recovery() {
    let budget =
        Budget { campaign_count: 2, membership_step_count: 1, forced_recovery_count: 1, ..Budget::default() };
    for weakness in [Weakness::IgnoreEpoch, Weakness::KeepUncommittedEntries] {
        assert_rule_is_necessary(RestartModel::create(3, budget).with_deposed_leader(), weakness);
    }
}

#[test]
fn survive_two_forced_recoveries_with_state_loss() {
    let budget = Budget { proposal_count: 0, forced_recovery_count: 2, ..create_budget() };
    assert_holds(RestartModel::create(3, budget).with_deposed_leader());
}

#[test]
fn require_current_generation_from_two_live_processes() {
    let budget = Budget { state_loss_count: 0, switch_count: 2, ..create_budget() };
    for weakness in [Weakness::CountSupersededVotes, Weakness::CountSupersededAcknowledgements] {
        assert_rule_is_necessary(
            RestartModel::create(3, budget).with_leader().with_moved_follower(1),
            weakness,
        );
    }
}

/// The search starts with a commit on the new disks of the nodes 1 and 2, whose old disks then start.
#[test]
fn require_confirmed_generation_in_unanimous_election() {
    let budget = Budget { campaign_count: 3, reboot_count: 1, ..Budget::default() };
    let mut model =
        RestartModel::create(3, budget).with_leader().with_moved_follower(1).with_moved_follower(2);
    let (cluster, moved_nodes) = (&mut model.cluster, [NodeId(1), NodeId(2)]);
    cluster.start_campaign(NodeId(1));
    cluster.deliver_within(&moved_nodes);
    moved_nodes.into_iter().for_each(|id| cluster.switch_process(id));
    cluster.list_nodes().for_each(|id| cluster.restart_node(id, Fault::Reboot));
    assert_rule_is_necessary(model.with_detected_majority_loss(), Weakness::IgnoreConfirmedGeneration);
}

#[test]
fn require_single_successor_of_clean_stop() {
    let budget = Budget { state_loss_count: 0, duplicate_count: 1, ..create_budget() };
    let mut model = RestartModel::create(3, budget).with_leader();
    model.cluster.restart_node(NodeId(1), Fault::CleanStop { is_claimed: true });
    assert_rule_is_necessary(model, Weakness::ClaimStopTwice);
    let model = RestartModel::create(3, Budget { switch_count: 1, ..budget });
    assert_rule_is_necessary(model.with_leader(), Weakness::TrustMarkerAfterCleanStop);
}

#[test]
fn require_current_disk_for_trust_disk() {
    let model = RestartModel::create(3, Budget { trust_disk_count: 1, ..create_budget() });
    assert_rule_is_necessary(model.with_leader(), Weakness::TrustOutdatedDisk);
}

fn create_recovery_budget() -> Budget {
    Budget { forced_recovery_count: 1, ..Budget::default() }
}

#[test]
fn keep_committed_entries_of_three_current_copies() {
    let budget = Budget { proposal_count: 1, current_copy_count: 3, ..create_recovery_budget() };
    assert_rule_is_necessary(RestartModel::create(3, budget).with_leader(), Weakness::KeepOnlyKnownCommits);
}

#[test]
fn keep_committed_entries_of_two_current_copies_beside_wiped_disk() {
    let budget =
        Budget { proposal_count: 1, current_copy_count: 2, state_loss_count: 1, ..create_recovery_budget() };
    let model = RestartModel { reaches_all_nodes: true, ..RestartModel::create(3, budget).with_leader() };
    assert_rule_is_necessary(model, Weakness::KeepOnlyEntriesOfMajority);
}

#[test]
fn keep_committed_entries_of_current_copies_during_voter_change() {
    let budget = Budget { membership_step_count: 1, current_copy_count: 2, ..create_recovery_budget() };
    let model = RestartModel { reaches_all_nodes: true, ..RestartModel::create_replacement(0, budget) };
    assert_rule_is_necessary(model, Weakness::KeepOnlyKnownCommits);
}

/// Node 0 still leads its term, and has an entry that the others have replaced. Their backups precede that.
fn create_replaced_entry_model(budget: Budget) -> RestartModel {
    let mut model = RestartModel::create(3, budget).with_leader();
    let (cluster, other_nodes) = (&mut model.cluster, [NodeId(1), NodeId(2)]);
    cluster.propose_command(NodeId(0), "replaced");
    cluster.network.clear();
    other_nodes.into_iter().for_each(|id| cluster.back_up_disk(id));
    cluster.start_campaign(NodeId(2));
    cluster.deliver_within(&other_nodes);
    model
}

#[test]
fn cut_replaced_entry_beside_outdated_copy_or_refilled_disk() {
    let budget = Budget { crash_count: 1, proposal_count: 1, ..create_recovery_budget() };
    let model = create_replaced_entry_model(Budget { outdated_copy_count: 1, ..budget });
    assert_rule_is_necessary(model, Weakness::IgnoreSuccessorOfCopy);
    let model = create_replaced_entry_model(Budget { state_loss_count: 1, ..budget });
    assert_rule_is_necessary(model, Weakness::CountEntriesOfLostReplica);
}

/// Without either kind of evidence, an old copy equals the current one of a node that has missed a committed entry.
#[test]
fn cut_replaced_entry_beside_undetected_old_copies_given_all_logs_or_resignation() {
    let budget = Budget {
        crash_count: 1,
        campaign_count: 1,
        undetected_old_copy_count: 2,
        ..create_recovery_budget()
    };
    let mut model = create_replaced_entry_model(budget);
    assert!(find_counterexample(model.clone()).is_some());
    assert_holds(RestartModel { reaches_all_nodes: true, ..model.clone() });
    model.cluster.call_replica(NodeId(0), |replica, environment| replica.resign_leadership(environment));
    model.cluster.network.clear();
    // A crash would leave the next leader's proposals in the same state.
    model.budget.crash_count = 0;
    assert_holds(model);
}
