//! Replaces objects: download, rewrite, upload, and one conditional log entry.

use futures::stream::{self, StreamExt, TryStreamExt};
use tailwater_replica_store::GroupView;
use tailwater_segment::{EncodedSegment, RewriteOutput, Rewriter, SegmentIdentity, StoredSegment};
use tailwater_streams::{Command, ErasureProgress, GroupHeader, Replacement};
use tailwater_types::{ObjectDescriptor, Priority};

use super::{GroupTask, MaintenanceError, Result};
use crate::TieringHost;
use crate::bucket::{Bucket, get_transfer_timeout};
use crate::disk_space::{DiskReservation, OutputKind};
use crate::transfer::{UploadClass, UploadedObject, decode_footer};

/// Objects of one group that are rewritten concurrently, within the node's limits on rewrites and their memory.
pub(super) const MAX_REWRITES_PER_GROUP: usize = 8;
const MAX_CONCURRENT_DOWNLOADS: usize = 16;
/// One background task processes this many decoded bytes, in a few milliseconds. Uploads of new
/// segments share the threads, and so never wait for a whole rewrite.
const STEP_BYTES: usize = 512 << 10;
/// Memory for one input's decoded block, as a multiple of a small input's size and as a maximum.
const DECODED_BYTES_FACTOR: u64 = 4;
const MAX_DECODED_BYTES: u64 = 256 << 10;

/// A rewrite that is not committed yet.
pub(super) enum PreparedRewrite<'a> {
    Unchanged,
    /// Has no object if nothing in the inputs is live.
    Changed(Option<UploadedObject<'a>>),
}

/// The only writer of a group's manifest entries during one period of leadership.
pub(super) struct ManifestEditor<'a, Host> {
    pub task: &'a GroupTask<'a, Host>,
    /// The last version that is known to be applied.
    manifest_version: u64,
    /// The erasure progress and the end of the delete queue at `manifest_version`.
    pub erasure: ErasureProgress,
    pub queue_end: u64,
}

impl<'a, Host: TieringHost> ManifestEditor<'a, Host> {
    pub fn new(task: &'a GroupTask<'a, Host>) -> Self {
        let manifest_version = task.led_group.status.manifest_version;
        Self { task, manifest_version, erasure: ErasureProgress::default(), queue_end: 0 }
    }

    pub fn get_manifest_version(&self) -> u64 {
        self.manifest_version
    }

    /// Waits until the checkpoint has every known replacement, and adopts any that had no known result.
    pub async fn load_header(&mut self) -> GroupHeader {
        let header =
            self.task.wait_for_header(|header| header.manifest_version >= self.manifest_version).await;
        self.manifest_version = header.manifest_version;
        (self.erasure, self.queue_end) = (header.erasure.clone(), header.delete_queue.end);
        header
    }

    /// Runs `read` on a view whose manifest entries are the inputs that the next replacement expects.
    pub async fn read_manifest<T: Send + 'static>(
        &self,
        read: impl FnOnce(&GroupView) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let version = self.manifest_version;
        self.task.wait_for_header(|header| header.manifest_version >= version).await;
        self.task
            .read_view(move |view, header| {
                if header.manifest_version == version { read(view) } else { Err(MaintenanceError::Outdated) }
            })
            .await
    }

    pub async fn save_progress(&mut self, erasure: ErasureProgress) -> Result<()> {
        self.commit_replacement(&[], None, erasure).await
    }

    /// Replaces `inputs` with the result of their [`GroupTask::prepare_rewrite`], and saves `erasure` in the same
    /// entry. Returns false, and saves nothing, if the rewriter changed nothing.
    pub async fn commit_rewrite(
        &mut self,
        inputs: &[ObjectDescriptor],
        rewrite: PreparedRewrite<'a>,
        erasure: ErasureProgress,
    ) -> Result<bool> {
        let PreparedRewrite::Changed(uploaded) = rewrite else { return Ok(false) };
        let context = self.task.context;
        let output = uploaded.as_ref().map(|uploaded| uploaded.descriptor);
        let result = self.commit_replacement(inputs, output, erasure).await;
        result.inspect_err(|_| context.metrics.commit_failures.add(output.is_some().into())).map(|()| true)
    }

    async fn commit_replacement(
        &mut self,
        inputs: &[ObjectDescriptor],
        output: Option<ObjectDescriptor>,
        erasure: ErasureProgress,
    ) -> Result<()> {
        let replacement = Replacement {
            manifest_version: self.manifest_version,
            inputs: inputs.to_vec(),
            output,
            erasure: erasure.clone(),
        };
        self.task.commit_command(Command::ReplaceObjects(Box::new(replacement))).await?;
        self.manifest_version += 1;
        self.queue_end += inputs.len() as u64;
        self.erasure = erasure;
        Ok(())
    }
}

impl<Host: TieringHost> GroupTask<'_, Host> {
    /// Downloads and rewrites `inputs`, and uploads the output. The result holds no memory budget.
    /// The caller has waited for its rate, so that a low one holds no memory that is borrowed from uploads.
    pub async fn prepare_rewrite<R: Rewriter + Send + 'static>(
        &self,
        inputs: &[ObjectDescriptor],
        class: UploadClass,
        create_rewriter: impl FnOnce(Vec<StoredSegment>) -> R,
    ) -> Result<PreparedRewrite<'_>> {
        let GroupTask { limits, context, led_group, .. } = *self;
        let input_bytes: u64 = inputs.iter().map(|input| input.byte_count).sum();
        let decoded_bytes: u64 =
            inputs.iter().map(|input| MAX_DECODED_BYTES.min(DECODED_BYTES_FACTOR * input.byte_count)).sum();
        let input_reservation = limits.rewrite_memory.reserve_input(input_bytes as usize).await;
        let downloads = stream::iter(inputs).map(|&input| self.download_object(&context.bucket, input));
        let segments = downloads.buffered(MAX_CONCURRENT_DOWNLOADS).try_collect().await?;
        let mut output_reservation =
            limits.rewrite_memory.reserve_output((input_bytes + decoded_bytes) as usize).await;
        let output = self.run_rewriter(create_rewriter(segments), inputs[0]).await?;
        drop(input_reservation);
        Ok(match output {
            RewriteOutput::Unchanged => PreparedRewrite::Unchanged,
            RewriteOutput::Empty => PreparedRewrite::Changed(None),
            RewriteOutput::Segment(segment) => {
                output_reservation.shrink_to(segment.bytes.len());
                let (first_segment, last_segment) =
                    (inputs[0].first_segment, inputs[inputs.len() - 1].last_segment);
                let identity = SegmentIdentity { group: led_group.group, first_segment, last_segment };
                let _disk_reservation =
                    self.reserve_disk_bytes(segment.byte_count, OutputKind::Segment { input_bytes })?;
                let object =
                    context.upload_object(self.host, led_group, identity, &segment, class, || false).await?;
                // Like an upload, it holds no memory during the verification, which is another round trip.
                drop((segment, output_reservation));
                let uploaded = context.verify_upload(self.host, led_group.group, object).await?;
                context.metrics.rewritten_bytes.add(uploaded.descriptor.byte_count);
                PreparedRewrite::Changed(Some(uploaded))
            }
        })
    }

    pub(super) async fn run_rewriter(
        &self,
        mut rewriter: impl Rewriter + Send + 'static,
        first_input: ObjectDescriptor,
    ) -> Result<RewriteOutput> {
        let executor = &self.context.executor;
        let build_error = |cause| MaintenanceError::Corrupt { key: first_input.key, cause };
        loop {
            let result;
            (result, rewriter) =
                executor.run(Priority::Background, || (rewriter.advance(STEP_BYTES), rewriter)).await;
            if result.map_err(build_error)? {
                return executor.run(Priority::Background, || rewriter.finish()).await.map_err(build_error);
            }
        }
    }

    pub(super) fn reserve_disk_bytes(
        &self,
        byte_count: u64,
        kind: OutputKind,
    ) -> Result<DiskReservation<'_>> {
        self.context
            .disk_space
            .try_reserve_bytes(byte_count, kind)
            .ok_or(MaintenanceError::DiskFull(byte_count))
    }

    pub(super) async fn upload_object(
        &self,
        identity: SegmentIdentity,
        segment: &EncodedSegment,
        class: UploadClass,
    ) -> Result<UploadedObject<'_>> {
        let _reservation =
            self.reserve_disk_bytes(segment.byte_count, OutputKind::Segment { input_bytes: 0 })?;
        let object =
            self.context.upload_object(self.host, self.led_group, identity, segment, class, || false).await?;
        Ok(self.context.verify_upload(self.host, self.led_group.group, object).await?)
    }

    /// Returns the whole object, verified against `object`.
    pub(super) async fn download_object(
        &self,
        bucket: &Bucket,
        object: ObjectDescriptor,
    ) -> Result<StoredSegment> {
        let GroupTask { context, led_group, .. } = *self;
        let (group, key, timeout) = (led_group.group, object.key, get_transfer_timeout(object.byte_count));
        let download = async || {
            context.metrics.rewrite_gets.add(1);
            let bytes = bucket.get_range(group, key, 0..object.byte_count, timeout).await?;
            let verify = move || StoredSegment::new(decode_footer(group, &object, &bytes)?, bytes);
            let result = context.executor.run(Priority::Background, verify).await;
            result.map_err(|cause| MaintenanceError::Corrupt { key, cause })
        };
        self.retry_request(download).await
    }
}
