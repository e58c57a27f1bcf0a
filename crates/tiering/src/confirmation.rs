//! Looks for committed objects in this node's bucket, so that the node may drop its copies of their segments.
//!
//! If a leader has uploaded to another bucket, the other replicas therefore keep the bytes.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use rustc_hash::FxHashMap;
use tailwater_streams::list_objects;
use tailwater_types::{GroupId, ObjectDescriptor, Priority, SegmentId};
use tokio::time::{Instant, sleep};

use crate::{TieringContext, format_object_path};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_CONCURRENT_GROUPS: usize = 64;
const OBJECTS_PER_PASS: usize = 16;

/// Never returns.
pub(crate) async fn confirm_objects(context: &Arc<TieringContext>) {
    // The failure count and the time of the next attempt.
    let mut retries = FxHashMap::<GroupId, (u32, Instant)>::default();
    loop {
        sleep(POLL_INTERVAL).await;
        let mut groups = context.replicas.list_unconfirmed_groups();
        groups.retain(|group| retries.get(group).is_none_or(|&(_, time)| time <= Instant::now()));
        let checks = stream::iter(groups).map(async |group| (group, confirm_group(context, group).await));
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
async fn confirm_group(context: &Arc<TieringContext>, group: GroupId) -> bool {
    let view = context.replicas.open_view(group);
    let (segments, task_view) = (context.replicas.get_unconfirmed_segments(&view), view.clone());
    let list = move || list_objects(&task_view, segments.start, OBJECTS_PER_PASS);
    let Ok(objects) = context.executor.run(Priority::Background, list).await else {
        context.metrics.local_read_failures.add(1);
        return false;
    };
    let checks =
        stream::iter(&objects).map(async |object| (object, find_object(context, group, object).await));
    let mut results = checks.buffered(OBJECTS_PER_PASS / 4);
    while let Some((object, is_found)) = results.next().await {
        if !is_found {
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

async fn find_object(context: &TieringContext, group: GroupId, object: &ObjectDescriptor) -> bool {
    let path = format_object_path(context.bucket.cluster_id, group, object.key);
    let byte_count = match context.bucket.get_size(&path).await {
        Ok(byte_count) if byte_count == object.byte_count => return true,
        Err(error) if !error.is_not_found() => {
            context.metrics.get_failures.add(1);
            return false;
        }
        result => result.ok(),
    };
    context.metrics.missing_objects.add(1);
    if context.take_warning_permit() {
        tracing::warn!(%path, ?byte_count, "a committed object is not in the bucket; keeping its local copy");
    }
    false
}
