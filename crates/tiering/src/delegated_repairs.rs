//! Uploads a missing object for a leader that lacks its segments, for example after a snapshot.
//!
//! The bytes must equal the committed ones, so such an upload is as safe as a late PUT of the first uploader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tailwater_types::{GroupId, ObjectDescriptor, ObjectKey};
use tokio::time::sleep;

use crate::missing_objects::{read_manifest, repeat_upload, reproduce_object};
use crate::{TieringContext, TieringHost, WriteAccess};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_OBJECT_COUNT: usize = 1024;

pub(crate) type DelegatedRepairs = Mutex<BTreeMap<(GroupId, ObjectKey), ObjectDescriptor>>;

impl TieringContext {
    /// Queues `objects`, which the leader of `group` has found missing. Returns false if the queue is full.
    pub fn queue_delegated_repairs(&self, group: GroupId, objects: &[ObjectDescriptor]) -> bool {
        let mut queue = self.delegated_repairs.lock();
        let has_capacity = queue.len() + objects.len() <= MAX_OBJECT_COUNT;
        if has_capacity {
            queue.extend(objects.iter().map(|&object| ((group, object.key), object)));
        }
        has_capacity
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
    if is_found || read_manifest(context, group, object.first_segment, 1).await != [object] {
        return true;
    }
    let Some(bytes) = reproduce_object(context, group, object).await else { return true };
    repeat_upload(host, context, group, object.key, bytes).await.is_ok()
}
