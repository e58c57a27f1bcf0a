//! Replaces a missing object that cannot be uploaded under its key with a new one, from its local segments.

use tailwater_streams::{ErasurePhase, ErasureProgress, find_object};
use tailwater_types::{ObjectKey, Priority, SegmentId};

use super::Result;
use super::rewrite::{ManifestEditor, PreparedRewrite};
use crate::flush::rebuild_object;
use crate::transfer::{UploadClass, describe_object};
use crate::{TieringHost, WriteAccess};

/// Returns the first segment from which erasure has removed nothing, or will remove it again.
fn get_first_unerased_segment(erasure: &ErasureProgress) -> SegmentId {
    match erasure.phase {
        ErasurePhase::Content => erasure.next_segment.max(erasure.segments.start),
        ErasurePhase::Deletion { .. } | ErasurePhase::Markers => erasure.segments.end,
    }
}

impl<Host: TieringHost> ManifestEditor<'_, Host> {
    /// Skips and extends `irreplaceable_keys`, whose segments are not all local, or may have erased bytes.
    pub async fn replace_missing_objects(&mut self, irreplaceable_keys: &mut Vec<ObjectKey>) -> Result<()> {
        let (task, group) = (self.task, self.task.led_group.group);
        let mut objects = task.context.missing_objects.list_unrepairable_objects(group);
        objects.retain(|object| !irreplaceable_keys.contains(&object.key));
        for object in objects {
            task.require_access(WriteAccess::Upload)?;
            // The object may be in the peers' bucket, or its absence may show that these disks are outdated.
            if !task.host.has_shared_bucket() || task.host.suspects_other_copy() {
                break;
            }
            self.load_header().await;
            let current =
                self.read_manifest(move |view| Ok(find_object(view, object.first_segment)?)).await?;
            if current != Some(object) {
                continue;
            }
            // The rebuilt object is in no memory budget, so the node holds one at a time.
            let _turn = task.limits.merge_turns.acquire_slot().await;
            let context = task.context.clone();
            let rebuild = move || rebuild_object(&context, group, object);
            let Ok(rebuilt) = task.context.executor.run(Priority::Background, rebuild).await else {
                task.context.metrics.local_read_failures.add(1);
                continue;
            };
            let Some((identity, segment)) = rebuilt.filter(|(identity, segment)| {
                object.first_segment >= get_first_unerased_segment(&self.erasure)
                    || describe_object(object.key, *identity, segment) == object
            }) else {
                irreplaceable_keys.push(object.key);
                continue;
            };
            let rewrite = PreparedRewrite::Changed(Some(
                task.upload_object(identity, &segment, UploadClass::Unpaced).await?,
            ));
            self.commit_rewrite(&[object], rewrite, self.erasure.clone()).await?;
            tracing::info!(%group, ?object.key, "replaced a missing object with its local segments");
        }
        Ok(())
    }
}
