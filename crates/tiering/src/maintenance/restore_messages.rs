//! Keeps a JSON stream that has lost an object from starting inside a message.
//!
//! Appends hold whole messages. Only the copy of a fork, which is hidden until it ends, can span two objects with one.
//! The decision uses the restored rows alone, so it is the same in every attempt and on every leader.

use tailwater_streams::{StreamDescriptor, locate_range};
use tailwater_types::{MediaType, RunSummary, SegmentId, StreamOffset};

use super::{GroupTask, Result};
use crate::TieringHost;

impl<Host: TieringHost> GroupTask<'_, Host> {
    /// If `run` starts inside a message whose earlier bytes are not restored, moves its stream's start to
    /// `first_separator`, or to the end of the run. The objects before `restored_end` must be committed.
    pub(super) async fn align_start(
        &self,
        run: &mut RunSummary,
        first_separator: Option<StreamOffset>,
        restored_end: SegmentId,
    ) -> Result<()> {
        let (start, boundary) = (run.range.start, first_separator.unwrap_or(run.range.end));
        if start == StreamOffset::ZERO || boundary == start {
            return Ok(());
        }
        let Ok(mut descriptor) = StreamDescriptor::decode(&run.descriptor) else { return Ok(()) };
        if !MediaType::Json.matches_content_type(&descriptor.content_type) {
            return Ok(());
        }
        self.wait_for_header(|header| header.restore.next_segment >= restored_end).await;
        let (name, stream_id, previous_byte) =
            (run.name.clone(), run.stream_id, StreamOffset(start.0 - 1)..start);
        let parts =
            self.read_view(move |view, _| Ok(locate_range(view, &name, stream_id, previous_byte)?)).await?;
        if parts.is_none() {
            descriptor.lifecycle.start_offset = descriptor.lifecycle.start_offset.max(boundary);
            run.descriptor = descriptor.encode();
        }
        Ok(())
    }
}
