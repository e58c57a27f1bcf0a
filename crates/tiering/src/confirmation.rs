//! Looks for committed objects in this node's bucket, so that the node may drop its copies of their segments.
//!
//! If a leader has uploaded to another bucket, the other replicas therefore keep the bytes. A node that cannot
//! rely on its own bucket also asks the group's other voters to look in theirs.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use rustc_hash::FxHashMap;
use tailwater_streams::list_objects;
use tailwater_types::{GroupId, ObjectDescriptor, Priority, SegmentId};
use tokio::time::{Instant, sleep, timeout};

use crate::{TieringContext, TieringHost};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_CONCURRENT_GROUPS: usize = 64;
const OBJECTS_PER_PASS: usize = 16;
const CUT_OFF_REQUEST_TIMEOUT: Duration = Duration::from_millis(500);
/// Repairs of missing objects count as pending until the bucket's ownership has allowed them for this long.
const REPAIR_DURATION: Duration = Duration::from_secs(60);
/// Each lookup opens a connection to each other voter.
pub(crate) const MAX_PEER_LOOKUPS_PER_SECOND: u64 = 100;

/// Never returns.
pub(crate) async fn confirm_objects(host: &impl TieringHost, context: &Arc<TieringContext>) {
    // The failure count and the time of the next attempt.
    let mut retries = FxHashMap::<GroupId, (u32, Instant)>::default();
    let mut repair_deadline = Instant::now();
    loop {
        if host.suspects_other_copy() {
            repair_deadline = Instant::now() + REPAIR_DURATION;
        }
        context.replicas.set_repairs_pending(Instant::now() < repair_deadline);
        sleep(POLL_INTERVAL).await;
        if host.is_bucket_suspected() {
            context.replicas.clear_confirmations();
            continue;
        }
        let mut groups = context.replicas.list_unconfirmed_groups();
        groups.retain(|group| retries.get(group).is_none_or(|&(_, time)| time <= Instant::now()));
        let checks =
            stream::iter(groups).map(async |group| (group, confirm_group(host, context, group).await));
        let mut results = checks.buffer_unordered(MAX_CONCURRENT_GROUPS);
        while let Some((group, is_confirmed)) = results.next().await {
            let failure_count = retries.remove(&group).map_or(0, |(count, _)| count) + 1;
            if !is_confirmed {
                retries.insert(
                    group,
                    (failure_count, Instant::now() + context.backoff.draw_delay(failure_count)),
                );
            }
        }
    }
}

/// Returns whether the bucket has the next [`OBJECTS_PER_PASS`] objects of `group`.
async fn confirm_group(host: &impl TieringHost, context: &Arc<TieringContext>, group: GroupId) -> bool {
    if host.is_bucket_suspected() {
        return false;
    }
    let view = context.replicas.open_view(group);
    let (segments, task_view) = (context.replicas.get_unconfirmed_segments(&view), view.clone());
    let list = move || list_objects(&task_view, segments.start, OBJECTS_PER_PASS);
    let Ok(objects) = context.executor.run(Priority::Background, list).await else {
        context.metrics.local_read_failures.add(1);
        return false;
    };
    let checks = stream::iter(&objects)
        .map(async |object| (object, confirm_object(host, context, group, *object).await));
    let mut results = checks.buffered(OBJECTS_PER_PASS / 4);
    while let Some((object, is_found)) = results.next().await {
        if !is_found || host.is_bucket_suspected() {
            return false;
        }
        context.replicas.confirm_segments(&view, segments.start..SegmentId(object.last_segment.0 + 1));
    }
    if objects.len() < OBJECTS_PER_PASS {
        // Erasure has dropped the objects of any remaining segments.
        context.replicas.confirm_segments(&view, segments);
    }
    true
}

async fn confirm_object(
    host: &impl TieringHost,
    context: &TieringContext,
    group: GroupId,
    object: ObjectDescriptor,
) -> bool {
    let is_cut_off = host.is_cut_off_from_store();
    let max_duration = if is_cut_off { CUT_OFF_REQUEST_TIMEOUT } else { Duration::MAX };
    let own_result = timeout(max_duration, context.find_object(group, object)).await.unwrap_or_default();
    match own_result {
        Some(true) if host.has_shared_bucket() => return true,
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
                return false;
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
    has_enough_evidence(own_result, &peer_results, is_half_full)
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
