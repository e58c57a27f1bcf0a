//! Merges small consecutive objects, so that an old stream is in few of them.
//!
//! A merge must grow the largest input by half. A byte is therefore rewritten a logarithmic number of
//! times, and once if one interval's objects already reach the size limit.

use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use tailwater_segment::{Merger, WriterOptions};
use tailwater_streams::list_objects;
use tailwater_types::{ObjectDescriptor, SegmentId};
use tokio::time::{Instant, timeout_at};

use super::rewrite::{MAX_REWRITES_PER_GROUP, ManifestEditor};
use super::{GroupTask, MaintenanceError, Result};
use crate::TieringHost;
use crate::transfer::UploadClass;

const MAX_INPUT_COUNT: usize = 64;
/// Objects that total at most this size always merge: the requests cost more than the bytes.
const SMALL_MERGE_BYTES: u64 = 64 << 10;
const OBJECTS_PER_SCAN: usize = 1024;
/// Merged objects are stored for months and rarely read, so they use larger blocks and a higher level
/// than fresh ones. See journal/compaction-policy.md.
pub(super) const WRITER_OPTIONS: WriterOptions =
    WriterOptions { block_bytes: 256 << 10, min_block_bytes: usize::MAX, compression_level: 3 };

/// What a leader remembers between passes, so that it does not read the whole manifest in each.
#[derive(Default)]
pub(super) struct MergeCursor {
    /// Earlier objects cannot merge with new ones.
    first_segment: SegmentId,
    /// The manifest version and the first uncommitted segment at the start of the last complete pass.
    planned_state: (u64, SegmentId),
}

impl<Host: TieringHost> ManifestEditor<'_, Host> {
    pub async fn merge_objects(&mut self, cursor: &mut MergeCursor) -> Result<()> {
        self.task.require_delete_access()?;
        let header = self.load_header().await;
        let state = (header.manifest_version, header.first_uncommitted_segment);
        if header.object_count < 2 || state == cursor.planned_state || self.task.is_deletion_blocked.get() {
            return Ok(());
        }
        let (max_bytes, config) = (self.task.limits.max_object_bytes, self.task.get_config());
        let deadline = Instant::now() + config.limit_wait(Duration::MAX);
        let mut start = cursor.first_segment;
        let mut is_settled = true;
        loop {
            let objects =
                self.read_manifest(move |view| Ok(list_objects(view, start, OBJECTS_PER_SCAN)?)).await?;
            let sizes: Vec<_> = objects.iter().map(|object| object.byte_count).collect();
            let merges = plan_merges(&sizes, max_bytes);
            if is_settled && let Some(object) = objects.get(count_settled_objects(&sizes, &merges, max_bytes))
            {
                cursor.first_segment = object.first_segment;
            }
            is_settled &= merges.is_empty();
            self.merge_ranges(&objects, merges, deadline).await?;
            match objects.get(OBJECTS_PER_SCAN - 1) {
                Some(last_object) => start = last_object.first_segment,
                None => break,
            }
        }
        cursor.planned_state = state;
        Ok(())
    }

    /// A corrupt or missing object is reported, and does not stop the group's other merges. No merge starts
    /// after `deadline`, so that the group's erasure has its turn.
    async fn merge_ranges(
        &mut self,
        objects: &[ObjectDescriptor],
        merges: Vec<Range<usize>>,
        deadline: Instant,
    ) -> Result<()> {
        let task = self.task;
        let create_merger = |segments| Merger::new(segments, WRITER_OPTIONS);
        let rewrites = stream::iter(merges).map(async |indexes| {
            let inputs = &objects[indexes];
            let prepare_merge = async {
                timeout_at(
                    deadline,
                    task.wait_for_merge_rate(inputs.iter().map(|input| input.byte_count).sum()),
                )
                .await
                .map_err(|_| MaintenanceError::DeletionSuspended)?;
                let _permit = task.limits.rewrites.acquire_slot().await;
                if task.context.is_disk_full.load(Ordering::Relaxed) {
                    return Err(MaintenanceError::DeletionSuspended);
                }
                task.prepare_rewrite(inputs, UploadClass::Merge, create_merger).await
            };
            (inputs, prepare_merge.await)
        });
        let mut rewrites = pin!(rewrites.buffered(MAX_REWRITES_PER_GROUP));
        while let Some((inputs, result)) = rewrites.next().await {
            match result {
                Ok(rewrite) => {
                    self.commit_rewrite(inputs, rewrite, self.erasure.clone()).await?;
                    task.context.metrics.merges.add(1);
                }
                Err(MaintenanceError::Request(error)) if !error.is_not_found() => return Err(error.into()),
                Err(error @ MaintenanceError::DeletionSuspended) => return Err(error),
                Err(error) => task.report_result("merge", Err(error)),
            }
        }
        Ok(())
    }
}

impl<Host: TieringHost> GroupTask<'_, Host> {
    /// Reserves nothing until it returns, so it can be cancelled.
    pub(super) async fn wait_for_merge_rate(&self, input_bytes: u64) {
        let _turn = self.limits.merge_turns.acquire_slot().await;
        self.limits.bandwidth.wait_for_bytes(0).await;
        self.context.pacing.rewrites.wait_for_turn(input_bytes).await;
        self.limits.bandwidth.add_bytes(input_bytes);
    }
}

/// Returns disjoint index ranges of `sizes` to merge.
fn plan_merges(sizes: &[u64], max_bytes: u64) -> Vec<Range<usize>> {
    partition_sizes(sizes, max_bytes).into_iter().filter(|indexes| indexes.len() > 1).collect()
}

/// Returns index ranges that cover `sizes`: each is the longest merge that qualifies at its start, or one object.
fn partition_sizes(sizes: &[u64], max_bytes: u64) -> Vec<Range<usize>> {
    let mut ranges = Vec::new();
    let mut start = 0;
    while start < sizes.len() {
        let (mut total_bytes, mut largest_bytes, mut end) = (0, 0, start + 1);
        for (index, &size) in sizes.iter().enumerate().skip(start).take(MAX_INPUT_COUNT) {
            (total_bytes, largest_bytes) = (total_bytes + size, size.max(largest_bytes));
            if total_bytes > max_bytes {
                break;
            } else if total_bytes <= SMALL_MERGE_BYTES || 3 * largest_bytes <= 2 * total_bytes {
                end = index + 1;
            }
        }
        ranges.push(start..end);
        start = end;
    }
    ranges
}

/// Divides `objects`, a subset of the manifest in ascending order, into the inputs of rewrites: those that
/// [`plan_merges`] merges, and each other object by itself.
pub(super) fn partition_into_rewrites(
    objects: &[ObjectDescriptor],
    max_bytes: u64,
) -> Vec<Vec<ObjectDescriptor>> {
    let mut rewrites = Vec::new();
    // An object outside the subset may lie in any gap.
    for adjacent_objects in objects.chunk_by(|left, right| left.last_segment.0 + 1 == right.first_segment.0) {
        let sizes: Vec<_> = adjacent_objects.iter().map(|object| object.byte_count).collect();
        let ranges = partition_sizes(&sizes, max_bytes);
        rewrites.extend(ranges.into_iter().map(|indexes| adjacent_objects[indexes].to_vec()));
    }
    rewrites
}

/// Returns how many leading objects are too far from the first merge, or from the end, to merge later.
fn count_settled_objects(sizes: &[u64], merges: &[Range<usize>], max_bytes: u64) -> usize {
    let end = merges.first().map_or(sizes.len().saturating_sub(1), |merge| merge.start);
    let mut total_bytes = 0;
    let is_too_far = |&size: &u64| {
        total_bytes += size;
        total_bytes > max_bytes
    };
    sizes[..end].iter().rev().position(is_too_far).map_or(0, |distance| end - distance)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn merge_small_objects_between_large_ones() {
        let sizes = [15, 1, 1, 15, 6, 6, 6, 1].map(|size| size * MIB);
        assert_eq!(plan_merges(&sizes, 16 * MIB), [1..3, 4..6]);
    }

    #[test]
    fn bound_write_amplification_and_object_count_of_a_slow_group() {
        let (mut sizes, mut written_bytes) = (Vec::new(), 0);
        for size in std::iter::repeat_n(20_000, 10_000) {
            sizes.push(size);
            for merge in plan_merges(&sizes, 16 * MIB).into_iter().rev() {
                let size = sizes[merge.clone()].iter().sum();
                written_bytes += size;
                sizes.splice(merge, [size]);
            }
        }
        let stored_bytes: u64 = sizes.iter().sum();
        assert!(written_bytes <= 10 * stored_bytes, "{written_bytes} bytes were written");
        assert!(sizes.len() as u64 <= stored_bytes / (8 * MIB) + 10, "{sizes:?}");
    }
}
