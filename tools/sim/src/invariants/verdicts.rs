//! A forced recovery would count every replica of a node that has lost nothing since its last rejoin.
//!
//! The shard asserts that the replica's vote counts exactly if the recovery's report says so.

use tailwater_placement::MemberState;
use tailwater_types::Trust;

use crate::cluster::Cluster;
use crate::faults::find_member_state;
use crate::machine::Machine;
use crate::process::{Process, Sample};
use crate::run_state::verify;

pub(crate) async fn check_verdicts(cluster: &Cluster, machine: &Machine, process: &Process, sample: &Sample) {
    // A copy of the cluster publishes positions, and no other voter vouches for the generation of a sole voter.
    // A removal outdates every directory of its node.
    let is_only_directory = || {
        !machine.may_lack_data()
            && process.drive.corrupt_paths.lock().is_empty()
            && !cluster.has_copy.get()
            && cluster.settings.replica_count > 1
            && find_member_state(cluster, machine.id) != Some(MemberState::Removed)
            && cluster.surviving_nodes.borrow().is_empty()
    };
    if is_only_directory() && sample.groups.iter().any(|group| group.trust == Trust::Lost) {
        let reports = process.get_node().list_replica_reports().await;
        let outdated =
            reports.iter().find(|report| report.evidence.is_outdated && report.evidence.is_only_suspected());
        verify!(
            "current disk counts",
            outdated.is_none() || !is_only_directory(),
            "node {} has lost nothing, but reports {outdated:?}",
            machine.id
        );
    }
}
