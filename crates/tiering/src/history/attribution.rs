//! Attributes keys to branches, through the empty *run records* `<cluster ID>/runs/<first attempt>-<branch>`.

use std::collections::BTreeMap;
use std::sync::Arc;

use object_store::path::Path;
use tailwater_types::{ClusterId, GroupId, ObjectDescriptor, ObjectKey, SegmentId};

use super::{Branch, BranchId, GroupProgress};
use crate::TieringContext;
use crate::bucket::{Bucket, RequestError};

/// Exceeds the attempts of any process run. Release 0.1 counted them from zero.
const MAX_ATTEMPTS_PER_RUN: u64 = 1 << 36;

fn build_prefix(cluster_id: ClusterId) -> Path {
    Path::from(format!("{cluster_id}/runs"))
}

fn build_record_path(cluster_id: ClusterId, first_attempt: u64, branch_id: BranchId) -> Path {
    build_prefix(cluster_id).join(format!("{first_attempt:016x}-{branch_id}"))
}

/// Replaces the unknown first attempt of the run of `key`. It is lower, so the run's own record takes precedence.
fn get_substitute_attempt(key: ObjectKey) -> u64 {
    key.attempt - key.attempt % MAX_ATTEMPTS_PER_RUN
}

/// Returns the first attempt number and the branch of each run record.
pub(super) async fn list_run_records(bucket: &Bucket) -> Result<Vec<(u64, BranchId)>, RequestError> {
    let parse_path = |path: &Path| {
        let (first_attempt, branch_id) = path.filename()?.split_once('-')?;
        Some((u64::from_str_radix(first_attempt, 16).ok()?, branch_id.parse().ok()?))
    };
    let objects = bucket.list_prefix(&build_prefix(bucket.cluster_id)).await?;
    Ok(objects.iter().filter_map(|object| parse_path(&object.location)).collect())
}

impl TieringContext {
    /// Records that this process run, with all its past and future uploads, is part of `branch_id`.
    pub async fn put_run_record(&self, branch_id: BranchId) -> Result<(), RequestError> {
        let path = build_record_path(self.bucket.cluster_id, self.bucket.first_attempt, branch_id);
        self.bucket.put_metadata(&path, Vec::new()).await
    }

    /// Returns whether the bucket has the result of [`Self::put_run_record`], which a rollback can remove.
    pub async fn has_run_record(&self, branch_id: BranchId) -> Result<bool, RequestError> {
        self.bucket
            .has_path(&build_record_path(self.bucket.cluster_id, self.bucket.first_attempt, branch_id))
            .await
    }

    /// Attributes the committed `key` to `branch_id` if the bucket has lost the record of its run.
    pub(crate) async fn restore_run_record(
        &self,
        key: ObjectKey,
        branch_id: BranchId,
    ) -> Result<(), RequestError> {
        let first_attempts = list_run_records(&self.bucket).await?.into_iter().map(|(attempt, _)| attempt);
        let mut distances = first_attempts.chain([0]).filter_map(|attempt| key.attempt.checked_sub(attempt));
        if distances.any(|distance| distance < MAX_ATTEMPTS_PER_RUN) {
            return Ok(());
        }
        let path = build_record_path(self.bucket.cluster_id, get_substitute_attempt(key), branch_id);
        self.bucket.put_metadata(&path, Vec::new()).await
    }
}

/// How the writer of an object relates to the restored branch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// It was part of the branch or of its ancestors, at these depths.
    Own { first_depth: usize, last_depth: usize },
    /// It was part of another copy.
    Foreign,
    /// The bucket does not show it.
    Unknown,
}

impl Origin {
    const RELEASE_0_1: Self = Self::Own { first_depth: 0, last_depth: 0 };
}

/// The restored branch, and the run records of its cluster.
pub(crate) struct Attribution {
    cluster_id: ClusterId,
    /// Absent if the operator has accepted that the heartbeats are lost. Every object then counts as own.
    branch: Option<Arc<Branch>>,
    /// By the first attempt number of the run.
    origins: BTreeMap<u64, Origin>,
}

impl Attribution {
    /// Lists the run records in `bucket`.
    pub async fn load(bucket: &Bucket, branch: Option<Arc<Branch>>) -> Result<Self, RequestError> {
        let ancestry = branch.iter().flat_map(|branch| &branch.ancestry);
        let depths: BTreeMap<BranchId, usize> = ancestry.copied().zip(1..).collect();
        let mut records: Vec<_> = (list_run_records(bucket).await?.into_iter())
            .map(|(first_attempt, branch_id)| (first_attempt, depths.get(&branch_id).copied()))
            .collect();
        records.sort_unstable();
        let mut origins = BTreeMap::from([(0, Origin::RELEASE_0_1)]);
        for run_records in records.chunk_by(|left, right| left.0 == right.0) {
            let depths = run_records.iter().filter_map(|&(_, depth)| depth);
            let origin = match depths.clone().min().zip(depths.max()) {
                Some((first_depth, last_depth)) => Origin::Own { first_depth, last_depth },
                None => Origin::Foreign,
            };
            origins.insert(run_records[0].0, origin);
        }
        Ok(Self { cluster_id: bucket.cluster_id, branch, origins })
    }

    /// Lists the run records again.
    pub async fn reload_records(&self, bucket: &Bucket) -> Result<Self, RequestError> {
        Self::load(bucket, self.branch.clone()).await
    }

    pub fn get_progress(&self, group: GroupId) -> GroupProgress {
        self.branch.as_ref().and_then(|branch| branch.progress.get(&group).copied()).unwrap_or_default()
    }

    /// Returns the origin of the run that allocated `key`.
    pub fn get_key_origin(&self, key: ObjectKey) -> Origin {
        match self.origins.range(..=key.attempt).next_back() {
            _ if self.branch.is_none() => Origin::RELEASE_0_1,
            Some((first_attempt, &origin)) if key.attempt - first_attempt < MAX_ATTEMPTS_PER_RUN => origin,
            _ => Origin::Unknown,
        }
    }

    /// If the run of `key` ended in an ancestor, returns the first segment that `group` has not taken from it.
    /// Only the uploading leader can commit an object, so any report in a later branch gives that bound.
    pub fn find_inherited_end(&self, group: GroupId, key: ObjectKey) -> Option<SegmentId> {
        let progress = self.get_progress(group);
        // A forced recovery decides what remains of an earlier epoch.
        (self.has_ended_before(key, progress.depth) && key.epoch >= progress.epoch)
            .then_some(progress.first_uncommitted_segment)
    }

    fn has_ended_before(&self, key: ObjectKey, depth: usize) -> bool {
        matches!(self.get_key_origin(key), Origin::Own { last_depth, .. } if last_depth < depth)
    }

    /// Like [`Self::get_key_origin`], but considers that an ancestor may have run on after its disks were copied.
    pub fn get_object_origin(&self, group: GroupId, object: &ObjectDescriptor) -> Origin {
        let progress = self.get_progress(group);
        let conflict_depth = self.branch.as_ref().map_or(0, |branch| branch.conflict_depth);
        let is_unreported = object.last_segment >= progress.first_uncommitted_segment;
        if is_unreported && self.find_inherited_end(group, object.key).is_some() {
            Origin::Foreign
        } else if is_unreported
            && progress.depth < conflict_depth
            && self.has_ended_before(object.key, conflict_depth)
        {
            Origin::Unknown
        } else {
            self.get_key_origin(object.key)
        }
    }

    /// Returns whether the run of `key` started in a later branch than any of the run of `other_key`.
    /// Its objects then take precedence, whatever the terms.
    pub fn is_from_later_branch(&self, key: ObjectKey, other_key: ObjectKey) -> bool {
        matches!(self.get_key_origin(key), Origin::Own { first_depth, .. } if self.has_ended_before(other_key, first_depth))
    }

    /// Returns the path of a record that would attribute the run of `key` to the restored branch.
    pub fn build_missing_record_path(&self, key: ObjectKey) -> Path {
        let first_attempt = match self.origins.range(..=key.attempt).next_back() {
            Some((&first_attempt, _)) if key.attempt - first_attempt < MAX_ATTEMPTS_PER_RUN => first_attempt,
            _ => get_substitute_attempt(key),
        };
        let branch_id = self.branch.as_ref().map(|branch| branch.get_id()).unwrap_or_default();
        build_record_path(self.cluster_id, first_attempt, branch_id)
    }
}
