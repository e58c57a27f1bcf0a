//! Keeps a JSON stream that has lost an object from starting inside a message.
//!
//! Appends hold whole messages. Only the copy of a fork, which is hidden until it ends, can span two objects with one.

use std::collections::BTreeMap;

use tailwater_streams::StreamDescriptor;
use tailwater_types::{MediaType, RunSummary, SegmentId, StreamId, StreamOffset};

pub(super) struct MessageAligner {
    /// Whether this attempt of the restore sees every object.
    is_complete: bool,
    /// For each stream whose last run was hidden, the end of that run, or `None` if no message has started since
    /// its last gap.
    hidden_ends: BTreeMap<StreamId, Option<StreamOffset>>,
}

impl MessageAligner {
    /// The runs before `first_segment` are already restored.
    pub fn new(first_segment: SegmentId) -> Self {
        Self { is_complete: first_segment == SegmentId(0), hidden_ends: BTreeMap::new() }
    }

    /// If `run` follows a gap, moves its stream's start to `first_separator`, or to the end of the run.
    pub fn align_start(&mut self, run: &mut RunSummary, first_separator: Option<StreamOffset>) {
        let Ok(mut descriptor) = StreamDescriptor::decode(&run.descriptor) else { return };
        if !MediaType::Json.matches_content_type(&descriptor.content_type) {
            return;
        }
        let previous_end = self.hidden_ends.remove(&run.stream_id);
        let follows_gap = previous_end.map_or(self.is_complete, |end| end < Some(run.range.start));
        let boundary = first_separator.unwrap_or(run.range.end);
        if follows_gap && boundary > run.range.start {
            descriptor.lifecycle.start_offset = descriptor.lifecycle.start_offset.max(boundary);
            run.descriptor = descriptor.encode();
        }
        if descriptor.is_deleted {
            let has_message_start = !follows_gap || first_separator.is_some();
            self.hidden_ends.insert(run.stream_id, has_message_start.then_some(run.range.end));
        }
    }
}
