//! Uploads a missing object for a leader that lacks its segments, for example after a snapshot, or has not cached the table.
//!
//! The bytes must equal the committed ones, so such an upload is as safe as a late PUT of the first uploader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use tailwater_types::{GroupId, ObjectDescriptor, ObjectKey};
use tokio::time::{Instant, sleep};

use crate::missing_objects::{find_referenced_object, repeat_upload, reproduce_object};
use crate::{TieringContext, TieringHost, WriteAccess};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A voter may have missed a request, or lost its queue in a restart.
const REPEAT_INTERVAL: Duration = Duration::from_secs(30);
const MAX_CONCURRENT_GROUPS: usize = 16;
const MAX_OBJECT_COUNT: usize = 1024;

pub(crate) type DelegatedRepairs = Mutex<BTreeMap<(GroupId, ObjectKey), ObjectDescriptor>>;

impl TieringContext {
    /// Queues `objects`, which the leader of `group` has found missing. Ignores those that do not fit.
    pub fn queue_delegated_repairs(&self, group: GroupId, objects: &[ObjectDescriptor]) {
        let mut queue = self.delegated_repairs.lock();
        let objects = objects.iter().take(MAX_OBJECT_COUNT - queue.len());
        queue.extend(objects.map(|&object| ((group, object.key), object)));
    }
}

/// Sends the unrepairable objects of the led groups to their other voters. Never returns.
pub(crate) async fn delegate_repairs(host: &impl TieringHost, context: &TieringContext) {
    let mut request_times = BTreeMap::<_, Instant>::new();
    loop {
        sleep(POLL_INTERVAL).await;
        request_times.retain(|_, time| time.elapsed() < REPEAT_INTERVAL);
        let mut requests = Vec::new();
        for group in context.missing_objects.list_groups() {
            let mut objects = context.missing_objects.list_unrepairable_objects(group);
            objects.retain(|object| !request_times.contains_key(&(group, object.key)));
            if !objects.is_empty() && host.get_write_access() == WriteAccess::Delete {
                request_times.extend(objects.iter().map(|object| ((group, object.key), Instant::now())));
                requests.push(async move { host.request_repairs_on_peers(group, &objects).await });
            }
        }
        stream::iter(requests).buffer_unordered(MAX_CONCURRENT_GROUPS).collect::<()>().await;
    }
}

/// Never returns.
pub(crate) async fn run_delegated_repairs(host: &impl TieringHost, context: &Arc<TieringContext>) {
    loop {
        sleep(POLL_INTERVAL).await;
        let queue = context.delegated_repairs.lock().clone();
        for (id @ (group, _), object) in queue {
            if host.get_write_access() == WriteAccess::Delete
                && try_repair(host, context, group, object).await
            {
                context.delegated_repairs.lock().remove(&id);
            }
        }
    }
}

/// Returns false if a request has failed.
async fn try_repair(
    host: &impl TieringHost,
    context: &Arc<TieringContext>,
    group: GroupId,
    object: ObjectDescriptor,
) -> bool {
    let Some(is_found) = context.find_object(group, object).await else { return false };
    if is_found || find_referenced_object(context, group, object).await.is_none() {
        return true;
    }
    let Some(bytes) = reproduce_object(context, group, object).await else { return true };
    repeat_upload(host, context, group, object.key, bytes).await.is_ok()
}
