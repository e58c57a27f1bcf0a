//! Chooses the branch to restore from a lost cluster's heartbeats.

use std::cmp::Reverse;

use super::attribution::list_run_records;
use super::{Branch, BranchId};
use crate::bucket::{Bucket, retry_with_limit};
use crate::{CatalogError, OwnerRecords, RestoreOptions};

/// A branch that the bucket does not show to be replaced or discarded.
struct Candidate {
    branch: Branch,
    description: String,
}

/// Returns the candidates. Of several with one ID, the first is the most advanced.
async fn list_candidates(bucket: &Bucket) -> Result<Vec<Candidate>, CatalogError> {
    let (records, mut heartbeats) = (OwnerRecords(bucket), Vec::new());
    for heartbeat in records.list_records().await?.heartbeats {
        heartbeats.push(retry_with_limit(|| records.load_heartbeat(heartbeat)).await?);
    }
    heartbeats.sort_unstable_by_key(|(heartbeat_chain, _)| Reverse(heartbeat_chain.get_last_heartbeat()));
    let last_heartbeats: Vec<_> = (heartbeats.iter())
        .filter(|(heartbeat_chain, _)| {
            let heartbeat = heartbeat_chain.get_last_heartbeat();
            !heartbeats
                .iter()
                .any(|(other, _)| other != heartbeat_chain && other.contains_heartbeat(&heartbeat))
        })
        .collect();
    let mut candidates = Vec::new();
    for (heartbeat_chain, object) in &last_heartbeats {
        let mut history = heartbeat_chain.history.clone();
        if last_heartbeats.len() > 1 {
            history.record_conflict();
        }
        let state = match history.last_owner {
            Some(_) => "started from moved, rebooted or copied disks and did not yet own the bucket",
            None => "owned the bucket",
        };
        let description = format!("{state}; last heartbeat at {}", object.last_modified);
        candidates.push(Candidate { branch: history.current, description });
    }
    for (heartbeat_chain, _) in last_heartbeats {
        let Some(branch) = heartbeat_chain.history.last_owner.clone() else { continue };
        if candidates.iter().all(|candidate| candidate.branch.get_id() != branch.get_id()) {
            let description = format!("owned the bucket before {}", heartbeat_chain.history.get_branch_id());
            candidates.push(Candidate { branch, description });
        }
    }
    Ok(candidates)
}

/// Returns the branch that [`select_branch`] has chosen.
pub(crate) async fn load_branch(bucket: &Bucket, branch_id: BranchId) -> Result<Branch, CatalogError> {
    let branches = list_candidates(bucket).await?.into_iter().map(|candidate| candidate.branch);
    branches.chain([Branch::default()]).find(|branch| branch.get_id() == branch_id).ok_or_else(|| {
        let cause = format!("it no longer has a heartbeat of the branch {branch_id}");
        CatalogError::Invalid { path: OwnerRecords(bucket).build_prefix(), cause }
    })
}

/// Returns the branch to restore, or `None` if the heartbeats are lost and `options` accepts that.
pub(crate) async fn select_branch(
    bucket: &Bucket,
    is_created_by_release_0_1: bool,
    options: RestoreOptions,
) -> Result<Option<BranchId>, CatalogError> {
    let mut candidates = list_candidates(bucket).await?;
    candidates
        .retain(|candidate| is_created_by_release_0_1 || candidate.branch.get_id() != BranchId::default());
    let cause = match (options.branch_id, &candidates[..]) {
        (None, []) if is_created_by_release_0_1 && list_run_records(bucket).await?.is_empty() => {
            return Ok(Some(BranchId::default()).filter(|_| !options.accepts_loss));
        }
        (None, []) if options.accepts_loss => return Ok(None),
        (_, []) => return Err(CatalogError::MissingHeartbeat(bucket.cluster_id)),
        (None, [candidate]) => return Ok(Some(candidate.branch.get_id())),
        (Some(id), _) if candidates.iter().any(|candidate| candidate.branch.get_id() == id) => {
            return Ok(Some(id));
        }
        (None, _) => "several copies of the cluster may have used the bucket",
        (Some(_), _) => "the branch was not found",
    };
    let describe_candidate =
        |Candidate { branch, description }| format!("{} ({description})", branch.get_id());
    Err(CatalogError::BranchSelection {
        cause,
        branches: candidates.into_iter().map(describe_candidate).collect(),
    })
}
