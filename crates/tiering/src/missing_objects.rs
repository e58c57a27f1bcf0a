//! Uploads a committed object again if the bucket lacks it and the leader still has its segments or, of a table, a cached copy. Reports the others.
//! The maintenance replaces one that its segments do not reproduce, such as a merge, or whose key may not be used.
//!
//! Candidates come from cold reads, from any voter's confirmations, and from a sample of the newest objects in each run and
//! after each rollback, which an outdated copy of the bucket lacks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailwater_streams::archive::{TableDescriptor, list_live_tables};
use tailwater_streams::{Command, GroupHeader, list_objects};
use tailwater_types::{Bytes, GroupId, ObjectDescriptor, ObjectKey, Priority, SegmentId};
use tokio::time::{Instant, sleep};

use crate::flush::rebuild_object;
use crate::host::propose_command;
use crate::transfer::describe_object;
use crate::{
    LedGroup, ProposalResult, RequestError, TieringContext, TieringHost, WriteAccess, format_object_path,
    retry_with_limit,
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How often a group with an unrepairable object is listed, and tries to replace that object.
const SCAN_INTERVAL: Duration = Duration::from_secs(10);
/// Exceeds the pause of an owner's deletions after a start or a change of the coordinator.
const DELETE_ACCESS_TIMEOUT: Duration = Duration::from_secs(8);
const SAMPLED_GROUP_COUNT: usize = 32;
const MAX_CANDIDATE_COUNT: usize = 1024;
const OBJECTS_PER_PAGE: usize = 4096;

/// Consecutive entries of one replica's manifest.
#[derive(Debug, Serialize, Deserialize)]
pub struct ManifestPage {
    /// Grows with each change of the manifest.
    pub version: (u32, u64, SegmentId),
    /// Whether the replica has finished a restore.
    pub is_restored: bool,
    /// The entries. The first page also has the tables of the row archive.
    pub objects: Vec<ObjectDescriptor>,
    /// Where the next page starts. Absent at the end.
    pub next_segment: Option<SegmentId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum ObjectState {
    /// The object may exist, or may have been replaced and deleted.
    Candidate,
    Missing,
    /// It is missing, and its key may be one that the original of this cluster has deleted.
    Unowned,
    /// It is missing, and the local segments do not reproduce it.
    Unrepairable,
}

type ObjectStates = BTreeMap<(GroupId, ObjectKey), (ObjectDescriptor, ObjectState)>;

/// The objects of led groups that the bucket may lack.
#[derive(Default)]
pub(crate) struct MissingObjects(Mutex<ObjectStates>);

impl MissingObjects {
    pub fn add_candidate(&self, group: GroupId, object: ObjectDescriptor) {
        let mut objects = self.0.lock();
        if objects.len() < MAX_CANDIDATE_COUNT {
            objects.entry((group, object.key)).or_insert((object, ObjectState::Candidate));
        }
    }

    pub fn list_groups(&self) -> BTreeSet<GroupId> {
        self.0.lock().keys().map(|&(group, _)| group).collect()
    }

    /// Returns the objects that cannot be uploaded under their keys.
    pub fn list_unrepairable_objects(&self, group: GroupId) -> Vec<ObjectDescriptor> {
        let objects = self.0.lock();
        let entries = objects.range((group, ObjectKey::default())..).take_while(|(id, _)| id.0 == group);
        entries
            .filter(|(_, entry)| matches!(entry.1, ObjectState::Unowned | ObjectState::Unrepairable))
            .map(|(_, entry)| entry.0)
            .collect()
    }

    /// Returns the retained entries. Another thread can add a candidate of any group as soon as the lock is released.
    fn retain_groups(&self, is_led: impl Fn(GroupId) -> bool) -> ObjectStates {
        let mut objects = self.0.lock();
        objects.retain(|&(group, _), _| is_led(group));
        objects.clone()
    }
}

impl TieringContext {
    /// Returns how many objects of the led groups are known to be missing from the bucket.
    pub fn count_missing_objects(&self) -> usize {
        self.missing_objects.0.lock().values().filter(|(_, state)| *state != ObjectState::Candidate).count()
    }

    /// Has this node verify and repair `object` if it leads `group`. The peer that has missed it may have its segments.
    pub fn report_missing_object(&self, group: GroupId, object: ObjectDescriptor) {
        self.missing_objects.add_candidate(group, object);
    }

    /// Returns an object of `manifest` that the bucket lacks.
    pub async fn find_missing_object(
        &self,
        group: GroupId,
        manifest: &[ObjectDescriptor],
    ) -> Result<Option<ObjectDescriptor>, RequestError> {
        for object in self.list_unlisted_objects(group, manifest).await? {
            // The listing of a directory can omit a file.
            if !self.has_object(group, object).await? {
                return Ok(Some(object));
            }
        }
        Ok(None)
    }

    /// Returns the objects of `manifest` that a listing of the bucket lacks.
    pub(crate) async fn list_unlisted_objects(
        &self,
        group: GroupId,
        manifest: &[ObjectDescriptor],
    ) -> Result<Vec<ObjectDescriptor>, RequestError> {
        let mut listed_objects = BTreeSet::new();
        for epoch in manifest.iter().map(|object| object.key.epoch).collect::<BTreeSet<_>>() {
            listed_objects.extend(self.bucket.list_all_objects(group, epoch).await?);
        }
        let is_unlisted =
            |object: &ObjectDescriptor| !listed_objects.contains(&(object.key, object.byte_count));
        Ok(manifest.iter().copied().filter(is_unlisted).collect())
    }

    pub(crate) async fn has_object(
        &self,
        group: GroupId,
        object: ObjectDescriptor,
    ) -> Result<bool, RequestError> {
        match self.bucket.get_size(&format_object_path(self.bucket.cluster_id, group, object.key)).await {
            Err(error) if error.is_not_found() => Ok(false),
            result => Ok(result? == object.byte_count),
        }
    }

    /// Returns the page from `first_segment` of this node's checkpoint of `group`, unless the read fails.
    pub async fn read_manifest_page(&self, group: GroupId, first_segment: SegmentId) -> Option<ManifestPage> {
        let view = self.replicas.open_view(group);
        let status = view.get_header().map(GroupHeader::get_tiering_status).unwrap_or_default();
        let is_restored = view.get_header().is_some_and(|header| header.restore.used_epoch_count.is_some());
        let read_page = move || {
            let tables = list_live_tables(&view, view.get_header().filter(|_| first_segment == SegmentId(0)));
            tables.and_then(|tables| Ok((list_objects(&view, first_segment, OBJECTS_PER_PAGE)?, tables)))
        };
        let (objects, tables) = self.executor.run(Priority::Foreground, read_page).await.ok()?;
        Some(ManifestPage {
            version: (status.epoch, status.manifest_version, status.first_uncommitted_segment),
            next_segment: objects.get(OBJECTS_PER_PAGE - 1).map(|last| SegmentId(last.last_segment.0 + 1)),
            is_restored,
            objects: objects
                .into_iter()
                .chain(tables.into_iter().map(TableDescriptor::describe_object))
                .collect(),
        })
    }
}

/// Never returns.
pub(crate) async fn repair_missing_objects(host: &impl TieringHost, context: &Arc<TieringContext>) {
    futures::join!(sample_groups(host, context), repair_candidates(host, context));
}

async fn sample_groups(host: &impl TieringHost, context: &TieringContext) {
    let (mut rollback_count, mut sampled_groups, mut failed_groups) = (0, BTreeSet::new(), VecDeque::new());
    loop {
        sleep(POLL_INTERVAL).await;
        let current_count = context.rollback_count.load(Ordering::Relaxed);
        if std::mem::replace(&mut rollback_count, current_count) != current_count {
            sampled_groups.clear();
            failed_groups.clear();
        }
        // Each pass repeats one failed sample, because its retries delay the other samples.
        if let Some(group) = failed_groups.pop_front() {
            sampled_groups.remove(&group);
        }
        if sampled_groups.len() == SAMPLED_GROUP_COUNT || host.get_write_access() == WriteAccess::None {
            continue;
        }
        let led_groups: BTreeMap<_, _> =
            host.list_led_groups().await.into_iter().map(|led| (led.group, led)).collect();
        for (&group, led_group) in &led_groups {
            if led_group.status.first_uncommitted_segment > SegmentId(0)
                && sampled_groups.len() < SAMPLED_GROUP_COUNT
                && sampled_groups.insert(group)
            {
                match sample_object(context, led_group, rollback_count > 0).await {
                    Ok(Some(newest)) => context.missing_objects.add_candidate(group, newest),
                    Ok(None) => {}
                    Err(_) => failed_groups.push_back(group),
                }
            }
        }
    }
}

async fn repair_candidates(host: &impl TieringHost, context: &Arc<TieringContext>) {
    let objects = &context.missing_objects.0;
    let (mut next_scan_time, mut upload_only_time) = (Instant::now(), Instant::now());
    loop {
        sleep(POLL_INTERVAL).await;
        if host.get_write_access() != WriteAccess::Upload {
            upload_only_time = Instant::now();
        }
        let may_own_bucket = upload_only_time.elapsed() < DELETE_ACCESS_TIMEOUT;
        let is_idle = objects.lock().is_empty();
        if is_idle || host.get_write_access() == WriteAccess::None {
            continue;
        }
        let led_groups: BTreeMap<_, _> =
            host.list_led_groups().await.into_iter().map(|led| (led.group, led)).collect();
        let entries = context.missing_objects.retain_groups(|group| led_groups.contains_key(&group));
        for (id @ (group, _), (object, state)) in entries {
            match repair_object(host, context, led_groups[&group], object, state, may_own_bucket).await {
                Some(state) => objects.lock().insert(id, (object, state)),
                None => objects.lock().remove(&id),
            };
        }
        if Instant::now() >= next_scan_time {
            for &group in led_groups.keys() {
                if !context.missing_objects.list_unrepairable_objects(group).is_empty() {
                    context.replacement_requested.notify_waiters();
                    scan_later_objects(context, group).await;
                    next_scan_time = Instant::now() + SCAN_INTERVAL;
                }
            }
        }
    }
}

/// Returns the newest object of an earlier term. After a rollback, returns the last one that a listing lacks, because
/// later uploads may have followed.
async fn sample_object(
    context: &TieringContext,
    led_group: &LedGroup,
    follows_rollback: bool,
) -> Result<Option<ObjectDescriptor>, RequestError> {
    let mut manifest = read_table_objects(context, led_group.group).await;
    manifest.extend(read_manifest(context, led_group.group, SegmentId(0), usize::MAX).await);
    if follows_rollback {
        return Ok(retry_with_limit(|| context.list_unlisted_objects(led_group.group, &manifest))
            .await?
            .pop());
    }
    Ok(manifest.into_iter().filter(|object| object.key.term < led_group.term).max_by_key(|object| object.key))
}

/// Adds the candidates from the first missing object on. A bucket that has lost one may also lose confirmed ones.
async fn scan_later_objects(context: &TieringContext, group: GroupId) {
    let view = context.replicas.open_view(group);
    let first_missing = context.replicas.list_missing_segments(&view).into_iter().next();
    let segments = first_missing.unwrap_or_else(|| context.replicas.get_unchecked_segments(&view));
    let mut manifest = read_manifest(context, group, segments.start, usize::MAX).await;
    manifest.extend(read_table_objects(context, group).await);
    for object in context.list_unlisted_objects(group, &manifest).await.unwrap_or_default() {
        context.missing_objects.add_candidate(group, object);
    }
}

pub(crate) async fn read_manifest(
    context: &TieringContext,
    group: GroupId,
    first_segment: SegmentId,
    limit: usize,
) -> Vec<ObjectDescriptor> {
    let view = context.replicas.open_view(group);
    let result =
        context.executor.run(Priority::Background, move || list_objects(&view, first_segment, limit)).await;
    result.inspect_err(|_| context.metrics.local_read_failures.add(1)).unwrap_or_default()
}

async fn read_table_objects(context: &TieringContext, group: GroupId) -> Vec<ObjectDescriptor> {
    context.read_live_tables(group).await.into_iter().map(TableDescriptor::describe_object).collect()
}

/// Returns `object` and the next one of its kind, or `None` unless the last checkpoint refers to `object`.
pub(crate) async fn find_referenced_object(
    context: &TieringContext,
    group: GroupId,
    object: ObjectDescriptor,
) -> Option<Vec<ObjectDescriptor>> {
    let objects = match TableDescriptor::from_object(object) {
        Some(_) => read_table_objects(context, group)
            .await
            .into_iter()
            .skip_while(|&table| table != object)
            .take(2)
            .collect(),
        None => read_manifest(context, group, object.first_segment, 2).await,
    };
    (objects.first() == Some(&object)).then_some(objects)
}

/// Returns the next state, or `None` if `object` is not known to be missing.
async fn repair_object(
    host: &impl TieringHost,
    context: &Arc<TieringContext>,
    led_group: LedGroup,
    object: ObjectDescriptor,
    state: ObjectState,
    may_own_bucket: bool,
) -> Option<ObjectState> {
    let LedGroup { group, term, status, .. } = led_group;
    match context.find_object(group, object).await {
        Some(true) => return None,
        Some(false) => {}
        None => return Some(state),
    }
    // The commit shows that no later leader has deleted the object, and the checkpoint that no earlier one has.
    let command = Command::RaiseFence { key: ObjectKey { epoch: status.epoch, term, attempt: 0 } };
    if context.replicas.open_view(group).get_header()?.manifest_version < status.manifest_version
        || (state == ObjectState::Candidate
            && propose_command(host, led_group, command).await != ProposalResult::Accepted)
    {
        return Some(state);
    }
    let manifest = find_referenced_object(context, group, object).await?;
    let path = format_object_path(context.bucket.cluster_id, group, object.key);
    if state == ObjectState::Candidate {
        tracing::error!(%path, "the bucket lacks a committed object");
        manifest.get(1).inspect(|&&next| context.missing_objects.add_candidate(group, next));
    }
    context.metrics.missing_objects.add(1);
    if state == ObjectState::Unrepairable {
        return Some(state);
    }
    if host.get_write_access() < WriteAccess::Delete {
        return Some(if may_own_bucket { ObjectState::Missing } else { ObjectState::Unowned });
    }
    let Some(bytes) = reproduce_object(context, group, object).await else {
        return Some(ObjectState::Unrepairable);
    };
    if object.key.epoch < status.epoch {
        // The lost voters' reference list calls the object an orphan. The sweep's pass replaces that list.
        context.request_sweep();
    }
    repeat_upload(host, context, group, object.key, bytes).await.is_err().then_some(ObjectState::Missing)
}

/// Returns the bytes of `object`, if its local segments reproduce them, or it is a cached table.
pub(crate) async fn reproduce_object(
    context: &Arc<TieringContext>,
    group: GroupId,
    object: ObjectDescriptor,
) -> Option<Bytes> {
    if let Some(table) = TableDescriptor::from_object(object) {
        return context.read_cached_table(group, table).await;
    }
    let task_context = context.clone();
    let task = move || rebuild_object(&task_context, group, object);
    let (identity, segment) = context.executor.run(Priority::Background, task).await.ok()??;
    (describe_object(object.key, identity, &segment) == object).then_some(segment.bytes)
}

pub(crate) async fn repeat_upload(
    host: &impl TieringHost,
    context: &TieringContext,
    group: GroupId,
    key: ObjectKey,
    bytes: Bytes,
) -> Result<(), RequestError> {
    if let Some(branch_id) = host.get_branch_id() {
        context.restore_run_record(key, branch_id).await?;
    }
    context
        .bucket
        .put_metadata(&format_object_path(context.bucket.cluster_id, group, key), bytes.into())
        .await
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use super::*;

    #[test]
    #[allow(clippy::disallowed_methods, reason = "the race needs a second thread")]
    fn return_no_candidate_that_another_thread_adds_for_a_group_that_is_not_led() {
        let (objects, is_done) = (MissingObjects::default(), AtomicBool::new(false));
        let object = ObjectDescriptor {
            key: ObjectKey::default(),
            first_segment: SegmentId(0),
            last_segment: SegmentId(0),
            byte_count: 0,
            footer_byte_count: 0,
            footer_checksum: 0,
        };
        objects.add_candidate(GroupId(0), object);
        // An unlock after this pause hands the lock to the waiting thread.
        let is_led = |group| {
            std::thread::sleep(Duration::from_millis(2));
            group == GroupId(0)
        };
        let has_other_group = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(Ordering::Relaxed) {
                    objects.add_candidate(GroupId(1), object);
                }
            });
            let has_other_group = (0..50).any(|_| objects.retain_groups(is_led).len() > 1);
            is_done.store(true, Ordering::Relaxed);
            has_other_group
        });
        assert!(!has_other_group);
    }
}
