//! Looks for committed objects in this node's bucket, so that the node may drop its copies of their segments.
//!
//! If a leader has uploaded to another bucket, the other replicas therefore keep the bytes. A node that cannot
//! rely on its own bucket also asks the group's other voters to look in theirs.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use rustc_hash::FxHashMap;
use tailwater_streams::list_objects;
use tailwater_types::{GroupId, ObjectDescriptor, Priority, SegmentId};
use tokio::time::{Instant, sleep, timeout};

use crate::heartbeat_wait::HeartbeatWait;
use crate::{TieringContext, TieringHost};

/// A shorter `flush_interval` shortens it by up to half.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_CONCURRENT_GROUPS: usize = 64;
const OBJECTS_PER_PASS: usize = 16;
const CUT_OFF_REQUEST_TIMEOUT: Duration = Duration::from_millis(500);
/// After a start, lookups wait this long for [`TieringHost::has_shared_bucket`], without which each also asks the peers.
const SHARED_BUCKET_TIMEOUT: Duration = Duration::from_secs(10);
/// Each lookup opens a connection to each other voter.
pub(crate) const MAX_PEER_LOOKUPS_PER_SECOND: u64 = 100;

/// What the voters' buckets show about an object.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LookupResult {
    Found,
    Missing,
    Unknown,
}

/// Which segments of a group a pass looks up. Each kind has its own backoff, so a missing object delays no later one.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum PassKind {
    Unchecked,
    Missing,
}

/// Follows a pass that has not found each object.
#[derive(Clone, Copy)]
struct Retry {
    failure_count: u32,
    time: Instant,
    /// Where the pass has ended.
    next_segment: SegmentId,
}

/// Never returns.
pub(crate) async fn confirm_objects(host: &impl TieringHost, context: &Arc<TieringContext>) {
    let mut retries = FxHashMap::<(GroupId, PassKind), Retry>::default();
    let mut heartbeat_wait = HeartbeatWait::default();
    let deadline = Instant::now() + SHARED_BUCKET_TIMEOUT;
    while !host.has_shared_bucket() && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
    }
    loop {
        sleep(context.config.get_flush_interval().clamp(POLL_INTERVAL / 2, POLL_INTERVAL)).await;
        if host.is_bucket_suspected() {
            context.replicas.clear_confirmations();
            continue;
        }
        let unchecked = heartbeat_wait.list_due_groups(host, context).await.into_iter();
        let unchecked = unchecked.map(|(group, end_segment)| ((group, PassKind::Unchecked), end_segment));
        let missing = context.replicas.list_groups_with_missing_segments().into_iter();
        let passes = unchecked.chain(missing.map(|group| ((group, PassKind::Missing), SegmentId(u64::MAX))));
        let due_passes: Vec<_> = (passes
            .map(|(pass, end_segment)| (pass, end_segment, retries.get(&pass).copied())))
        .filter(|(.., retry)| retry.is_none_or(|retry| retry.time <= Instant::now()))
        .collect();
        let checks = stream::iter(due_passes).map(async |(pass @ (group, kind), end_segment, retry)| {
            let next_segment = retry.map_or(SegmentId(0), |retry| retry.next_segment);
            (pass, run_pass(host, context, group, kind, next_segment..end_segment).await)
        });
        let mut results = checks.buffer_unordered(MAX_CONCURRENT_GROUPS);
        while let Some((pass, result)) = results.next().await {
            let failure_count = retries.remove(&pass).map_or(0, |retry| retry.failure_count) + 1;
            if let Err(next_segment) = result {
                let time = Instant::now() + context.backoff.draw_delay(failure_count);
                retries.insert(pass, Retry { failure_count, time, next_segment });
            }
        }
    }
}

/// Looks up the next [`OBJECTS_PER_PASS`] objects of `group`. Unless all exist, returns the segment at which it has
/// ended. The missing segments take turns, from the start of `bounds`. The unchecked ones end with `bounds`.
async fn run_pass(
    host: &impl TieringHost,
    context: &Arc<TieringContext>,
    group: GroupId,
    kind: PassKind,
    bounds: Range<SegmentId>,
) -> Result<(), SegmentId> {
    let next_segment = bounds.start;
    if host.is_bucket_suspected() {
        return Err(next_segment);
    }
    let view = context.replicas.open_view(group);
    let mut segments = match kind {
        PassKind::Unchecked => context.replicas.get_unchecked_segments(&view),
        PassKind::Missing => {
            let ranges = context.replicas.list_missing_segments(&view);
            let next_range = ranges.iter().find(|range| range.end > next_segment);
            let next_range = next_range.map(|range| range.start.max(next_segment)..range.end);
            next_range.or(ranges.first().cloned()).unwrap_or_default()
        }
    };
    segments.end = segments.end.min(bounds.end).max(segments.start);
    let task_view = view.clone();
    let list = move || list_objects(&task_view, segments.start, OBJECTS_PER_PASS);
    let Ok(mut objects) = context.executor.run(Priority::Background, list).await else {
        context.metrics.local_read_failures.add(1);
        return Err(next_segment);
    };
    objects.retain(|object| object.first_segment < segments.end);
    let checks = stream::iter(&objects)
        .map(async |object| (object, confirm_object(host, context, group, *object).await));
    let (mut results, mut has_missing_object) = (checks.buffered(OBJECTS_PER_PASS / 4), false);
    while let Some((object, result)) = results.next().await {
        if result == LookupResult::Unknown || host.is_bucket_suspected() {
            return Err(segments.start);
        }
        // Erasure has dropped the objects of the segments between the entries.
        context.replicas.confirm_segments(&view, segments.start..object.first_segment);
        segments.start = SegmentId(object.last_segment.0 + 1);
        if result == LookupResult::Found {
            context.replicas.confirm_segments(&view, object.first_segment..segments.start);
        } else {
            context.replicas.retain_segments(&view, object.first_segment..segments.start);
            has_missing_object = true;
        }
    }
    if objects.len() < OBJECTS_PER_PASS {
        context.replicas.confirm_segments(&view, segments.clone());
    }
    if has_missing_object { Err(segments.start) } else { Ok(()) }
}

async fn confirm_object(
    host: &impl TieringHost,
    context: &TieringContext,
    group: GroupId,
    object: ObjectDescriptor,
) -> LookupResult {
    let is_cut_off = host.is_cut_off_from_store();
    let max_duration = if is_cut_off { CUT_OFF_REQUEST_TIMEOUT } else { Duration::MAX };
    let own_result = timeout(max_duration, context.find_object(group, object)).await.unwrap_or_default();
    match own_result {
        Some(true) if host.has_shared_bucket() => return LookupResult::Found,
        Some(true) => {}
        Some(false) => {
            context.confirmation_misses.add(1);
            context.missing_objects.add_candidate(group, object);
            if context.take_warning_permit() {
                tracing::warn!(%group, ?object.key, "a committed object is not in the bucket; keeping its local copy");
            }
        }
        None => {
            context.metrics.get_failures.add(1);
            if !is_cut_off {
                return LookupResult::Unknown;
            }
        }
    }
    let is_half_full = context.replicas.is_half_full();
    if !is_half_full {
        context.peer_lookup_rate.wait_for_bytes(1).await;
    }
    let peer_results = host.find_object_on_peers(group, object).await;
    // An outdated manifest has objects that a merge has deleted. The leader verifies and counts those that no voter finds.
    if own_result == Some(false) && peer_results.contains(&Some(true)) {
        context.metrics.missing_objects.add(1);
    }
    if has_enough_evidence(own_result, &peer_results, is_half_full) {
        LookupResult::Found
    } else if own_result == Some(false) || peer_results.contains(&Some(false)) {
        LookupResult::Missing
    } else {
        LookupResult::Unknown
    }
}

/// A majority must find the object, and none may miss it. To stay within its hot budget, a node that `is_half_full`
/// accepts more finds than misses.
fn has_enough_evidence(own_result: Option<bool>, peer_results: &[Option<bool>], is_half_full: bool) -> bool {
    let count_results = |expected| {
        peer_results.iter().chain([&own_result]).filter(|&&result| result == Some(expected)).count()
    };
    let (found_count, missing_count) = (count_results(true), count_results(false));
    if is_half_full {
        found_count > missing_count
    } else {
        missing_count == 0 && 2 * found_count > peer_results.len() + 1
    }
}

impl TieringContext {
    /// Returns how often the bucket has lacked an object of a local manifest, which may be outdated.
    pub fn get_confirmation_miss_count(&self) -> u64 {
        self.confirmation_misses.get_value()
    }

    /// Returns whether this node's bucket has `object`, or `None` if the request fails.
    pub async fn find_object(&self, group: GroupId, object: ObjectDescriptor) -> Option<bool> {
        self.has_object(group, object).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_less_evidence_near_hot_budget() {
        let (found, missing) = (Some(true), Some(false));
        for (own_result, peer_results, expected) in [
            (None, [found, found], [true, true]),
            (None, [found, None], [false, true]),
            (missing, [found, found], [false, true]),
            (None, [found, missing], [false, false]),
            (found, [missing, missing], [false, false]),
            (None, [None, None], [false, false]),
        ] {
            assert_eq!(
                [false, true].map(|is_half_full| has_enough_evidence(
                    own_result,
                    &peer_results,
                    is_half_full
                )),
                expected
            );
        }
    }
}
