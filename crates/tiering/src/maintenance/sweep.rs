//! Deletes orphans: objects whose upload was never committed, or whose PUT landed late.
//!
//! A key is an orphan if, in one checkpoint, it is at or below the fence and in neither the manifest nor
//! the delete queue. No later entry can refer to it, so any node may delete it at any time. Only this
//! cluster's prefix for the current epoch is listed, unless the operator has accepted that epoch's losses.
//!
//! A listed key above all that this node has allocated is a discarded copy's, if the node still leads afterwards.

use object_store::path::Path;
use tailwater_streams::{Command, is_object_referenced};
use tailwater_types::{ObjectKey, SegmentId};

use super::{GroupTask, Result};
use crate::{LedGroup, TieringHost};

/// While no upload fails and no orphan appears, the pause between cycles grows to this many intervals.
const MAX_SKIPPED_INTERVAL_COUNT: u32 = 7;

/// A group's position in its sweep cycle, which lists one page in each interval.
#[derive(Default)]
pub(super) struct SweepCursor {
    offset: Option<Path>,
    clean_cycle_count: u32,
    skipped_count: u32,
    /// The node's count of failed uploads and commits at the last step.
    failure_count: u64,
    /// The earlier epochs below this have been swept.
    next_earlier_epoch: u32,
}

impl<Host: TieringHost> GroupTask<'_, Host> {
    pub(super) async fn continue_sweep(&self, cursor: &mut SweepCursor) -> Result<()> {
        self.report_unreachable_garbage();
        self.require_delete_access()?;
        self.sweep_earlier_epochs(&mut cursor.next_earlier_epoch).await?;
        let epoch = self.led_group.status.epoch;
        // Nothing is uploaded before the first seal.
        if self.get_header().open_segment == SegmentId(0) {
            return Ok(());
        }
        let metrics = &self.context.metrics;
        let failure_count = metrics.upload_failures.get_value() + metrics.commit_failures.get_value();
        if std::mem::replace(&mut cursor.failure_count, failure_count) != failure_count {
            cursor.clean_cycle_count = 0;
        }
        let pause = cursor.clean_cycle_count.min(MAX_SKIPPED_INTERVAL_COUNT);
        if cursor.offset.is_none() && cursor.skipped_count < pause {
            cursor.skipped_count += 1;
            return Ok(());
        }
        let orphan_count;
        (cursor.offset, orphan_count) = self.sweep_page(epoch, cursor.offset.as_ref()).await?;
        // Only erasure, a restore and a recovered group write reference lists.
        if cursor.offset.is_none()
            && (self.get_header().removed_bytes > 0
                || self.context.config.restore_source.is_some()
                || epoch > 0)
        {
            self.delete_older_lists().await?;
        }
        cursor.skipped_count = 0;
        cursor.clean_cycle_count =
            if orphan_count > 0 { 0 } else { pause + u32::from(cursor.offset.is_none()) };
        Ok(())
    }

    /// What a forced recovery has set aside may hold bytes that count as erased, and no later round reaches it.
    fn report_unreachable_garbage(&self) {
        let LedGroup { group, status, .. } = self.led_group;
        if status.epoch > self.context.get_accepted_epoch() && self.get_header().erasure.erased_bytes > 0 {
            self.context.metrics.overdue_erasures.add(1);
            if self.context.take_warning_permit() {
                let epoch = status.epoch + self.context.count_inherited_epochs();
                tracing::warn!(%group, epoch, "erasure is incomplete until tiering.accepted_epoch is set to this epoch");
            }
        }
    }

    /// Nothing is uploaded in an earlier epoch, so each is swept once in a period of leadership.
    async fn sweep_earlier_epochs(&self, next_epoch: &mut u32) -> Result<()> {
        let epoch = self.led_group.status.epoch;
        while epoch <= self.context.get_accepted_epoch() && *next_epoch < epoch {
            self.sweep_all_pages(*next_epoch).await?;
            *next_epoch += 1;
        }
        Ok(())
    }

    pub(super) async fn sweep_all_pages(&self, epoch: u32) -> Result<()> {
        let mut offset = None;
        loop {
            (offset, _) = self.sweep_page(epoch, offset.as_ref()).await?;
            if offset.is_none() {
                return Ok(());
            }
        }
    }

    /// Returns the offset of the next page, and the number of deleted orphans.
    async fn sweep_page(&self, epoch: u32, offset: Option<&Path>) -> Result<(Option<Path>, usize)> {
        let LedGroup { group, term, status, .. } = self.led_group;
        let list_page = async || {
            self.context.metrics.lists.add(1);
            Ok(self.context.bucket.list_objects(group, epoch, offset).await?)
        };
        let page = self.retry_request(list_page).await?;
        let attempt = self.context.bucket.get_last_finished_attempt(group);
        let fence_limit = ObjectKey { epoch: status.epoch, term, attempt };
        let last_own_key = ObjectKey { attempt: self.context.bucket.allocate_attempt(), ..fence_limit };
        let listed_keys = page.objects.iter().map(|&(key, _)| key);
        let foreign_keys: Vec<_> = listed_keys.clone().filter(|&key| key > last_own_key).collect();
        let keys = listed_keys.filter(|&key| key <= fence_limit).collect();

        let (mut keys, mut fence) = self.find_unreferenced_keys(keys).await?;
        if !keys.is_empty() || !foreign_keys.is_empty() {
            self.verify_manifest().await?;
        }
        if let Some(&key) = keys.last().filter(|&&key| Some(key) > fence) {
            self.commit_command(Command::RaiseFence { key }).await?;
            self.wait_for_header(|header| header.fence >= Some(key)).await;
            (keys, fence) = self.find_unreferenced_keys(keys).await?;
        }
        keys.retain(|&key| Some(key) <= fence);
        if !foreign_keys.is_empty() {
            // The commit shows that no later leader had uploaded anything at the time of the listing.
            self.commit_command(Command::RaiseFence { key: fence_limit }).await?;
            keys.extend(foreign_keys);
        }
        if !keys.is_empty() {
            self.delete_paths(&self.format_paths(&keys)).await?;
            self.context.metrics.deleted_orphans.add(keys.len() as u64);
        }
        Ok((page.next_offset, keys.len()))
    }

    /// Returns the unreferenced ones of `keys`, and the fence of the same checkpoint.
    async fn find_unreferenced_keys(
        &self,
        keys: Vec<ObjectKey>,
    ) -> Result<(Vec<ObjectKey>, Option<ObjectKey>)> {
        self.read_view(|view, header| {
            let mut unreferenced_keys = Vec::new();
            for key in keys {
                if !is_object_referenced(view, key)? {
                    unreferenced_keys.push(key);
                }
            }
            Ok((unreferenced_keys, header.fence))
        })
        .await
    }
}
