//! Forks: hidden copies, pins, soft deletion and the release queue.
//!
//! A fork's row exists before its pin, and the entry that removes the row queues the pin's release.
//! So every pin is owned by a row or by a queue entry, whichever step a crash interrupts.

use tailwater_types::limits::MAX_TOKEN_NUMBER;
use tailwater_types::{
    BeginFork, CloseReason, ForkOutcome, ForkStep, Incarnation, MediaType, Outcome, PinRelease,
    RequestedOffset, StreamError, StreamId, StreamOffset, TailEvent, Visibility,
};

use crate::extension::{CreationFlags, Extension, Origin};
use crate::keys::{self, RowKey};
use crate::rows::StreamRow;
use crate::transition::Transition;

const DONE: Outcome = Outcome::Fork(ForkOutcome::Done);

/// Returns the key of the pin row that `step` reads and writes.
pub(crate) fn find_pin_key(step: &ForkStep) -> Option<RowKey> {
    let (source_id, fork) = match step {
        ForkStep::Pin { source_id, fork, .. } => (*source_id, fork),
        ForkStep::Unpin(release) => (release.source.stream_id, &release.fork),
        _ => return None,
    };
    Some(keys::build_pin_key(source_id, fork))
}

fn find_incarnation(row: &mut Option<StreamRow>, stream_id: StreamId) -> Result<&mut StreamRow, StreamError> {
    row.as_mut().filter(|stream| stream.stream_id == stream_id).ok_or(StreamError::NotFound)
}

/// Returns how far the creation of the fork `stream` is.
fn describe_progress(stream: &StreamRow) -> Result<Outcome, StreamError> {
    let origin = stream.get_origin().ok_or(StreamError::ConfigurationMismatch)?;
    match stream.get_visibility() {
        Visibility::Copying => Ok(Outcome::Fork(ForkOutcome::Copying {
            fork_id: stream.stream_id,
            remaining: stream.tail_offset..origin.fork_offset,
        })),
        Visibility::Visible => Ok(stream.build_confirmation()),
        Visibility::SoftDeleted => Err(StreamError::HeldByForks),
    }
}

/// Returns the number of inherited bytes that `stream` lacks, if it is being copied.
fn count_missing_bytes(stream: &StreamRow) -> Option<u64> {
    let origin = stream.get_origin().filter(|_| stream.get_visibility() == Visibility::Copying)?;
    Some(origin.fork_offset - stream.tail_offset)
}

/// With `inherits_expiry`, any expiry that `stream` has inherited matches.
fn has_configuration(stream: &StreamRow, begin: &BeginFork, inherits_expiry: bool) -> bool {
    let Some(origin) = stream.get_origin() else { return false };
    let is_closed = origin.flags.is_closed || stream.lifecycle.close_reason.is_some();
    let has_offset = match begin.requested_offset {
        RequestedOffset::Tail => true,
        RequestedOffset::Explicit | RequestedOffset::Resolved(_) => origin.fork_offset == begin.range.end,
        RequestedOffset::Unresolved(position) => origin.message_position == Some(position),
    };
    origin.source == begin.source
        && has_offset
        && stream.content_type.has_media_type(&MediaType::parse(&begin.content_type))
        && (stream.expiry == begin.expiry || (inherits_expiry && origin.flags.has_inherited_expiry))
        && stream.get_writer_timeout() == begin.writer_timeout_seconds
        && is_closed == begin.is_closed
}

impl Transition<'_> {
    /// `pin` is the value of the row with the key that [`find_pin_key`] returns.
    pub fn apply_fork_step(
        &mut self,
        row: &mut Option<StreamRow>,
        pin: &mut Option<Incarnation>,
        step: &ForkStep,
    ) -> Result<Outcome, StreamError> {
        self.remove_if_expired(row, None);
        match step {
            ForkStep::Begin(begin) => self.begin_fork(row, begin, false),
            ForkStep::BeginWithSourceExpiry(begin) => self.begin_fork(row, begin, true),
            ForkStep::Pin { source_id, fork, fence } => {
                self.pin_source(find_incarnation(row, *source_id)?, pin, fork, *fence)
            }
            ForkStep::Copy { fork_id, offset, data } => {
                self.copy_bytes(find_incarnation(row, *fork_id)?, *offset, data)
            }
            ForkStep::Complete { fork_id, data, close } => {
                self.complete_fork(find_incarnation(row, *fork_id)?, data, *close)
            }
            ForkStep::Publish { fork_id, begin, data, close } => {
                let result = self.publish_fork(find_incarnation(row, *fork_id)?, begin, data, *close);
                if matches!(result, Err(StreamError::OffsetTrimmed(_))) {
                    self.remove_stream(row);
                }
                result
            }
            ForkStep::Abort(fork_id) => match find_incarnation(row, *fork_id)?.get_visibility() {
                Visibility::Copying => Ok(self.remove_stream(row)),
                Visibility::Visible | Visibility::SoftDeleted => Ok(DONE),
            },
            ForkStep::Remove(stream_id) => match find_incarnation(row, *stream_id)?.get_visibility() {
                Visibility::Visible | Visibility::Copying => Ok(self.remove_stream(row)),
                Visibility::SoftDeleted => Ok(Outcome::Deleted),
            },
            ForkStep::Unpin(release) => self.unpin_source(row, pin, release),
            ForkStep::CompleteReleases(end_index) => {
                let queue = &mut self.header.release_queue;
                for index in queue.start..queue.end.min(*end_index) {
                    self.writes.delete_row(&keys::build_release_key(index));
                    queue.start = index + 1;
                }
                Ok(DONE)
            }
        }
    }

    fn begin_fork(
        &mut self,
        row: &mut Option<StreamRow>,
        begin: &BeginFork,
        inherits_expiry: bool,
    ) -> Result<Outcome, StreamError> {
        let Some(stream) = row else {
            return describe_progress(row.insert(self.create_hidden_fork(begin, inherits_expiry)?));
        };
        match (stream.get_visibility(), has_configuration(stream, begin, inherits_expiry)) {
            (Visibility::Visible, false) => return Err(StreamError::ConfigurationMismatch),
            (Visibility::Copying, _) if !begin.may_create => return Err(StreamError::NotFound),
            (Visibility::Copying, false) => return Err(StreamError::ForkInProgress),
            (Visibility::Copying, true) => {
                let origin = stream.extension.as_mut().and_then(|extension| extension.origin.as_mut());
                origin.expect("a copying stream is a fork").is_joined = true;
                self.store_hidden_bytes(stream, &[]);
            }
            (Visibility::SoftDeleted, _) => return Err(StreamError::HeldByForks),
            (Visibility::Visible, true) => self.renew_ttl(stream),
        }
        describe_progress(stream)
    }

    fn create_hidden_fork(
        &mut self,
        begin: &BeginFork,
        has_inherited_expiry: bool,
    ) -> Result<StreamRow, StreamError> {
        if !begin.may_create
            || begin.range.start > begin.range.end
            || begin.source.stream_id.0 >= MAX_TOKEN_NUMBER
        {
            return Err(StreamError::NotFound);
        }
        let mut stream = self.build_row(&begin.content_type, begin.expiry, begin.source.stream_id);
        (stream.lifecycle.start_offset, stream.tail_offset) = (begin.range.start, begin.range.start);
        stream.extension = Some(Box::new(Extension {
            visibility: Visibility::Copying,
            origin: Some(Origin {
                source: begin.source.clone(),
                fork_offset: begin.range.end,
                copy_timeout_seconds: begin.copy_timeout_seconds,
                flags: CreationFlags { is_closed: begin.is_closed, has_inherited_expiry },
                is_joined: false,
                message_position: None,
            }),
            lineage: begin.lineage.clone(),
            writer_timeout_seconds: begin.writer_timeout_seconds,
            ..Extension::default()
        }));
        self.store_hidden_bytes(&mut stream, &[]);
        self.update_timer(&mut stream);
        Ok(stream)
    }

    /// Also restarts the timer. A cluster that is rebuilt from objects omits the hidden stream.
    fn store_hidden_bytes(&mut self, stream: &mut StreamRow, data: &[u8]) {
        stream.record_activity(self.time);
        self.record_change(stream, data).is_deleted = true;
    }

    fn pin_source(
        &mut self,
        stream: &mut StreamRow,
        pin: &mut Option<Incarnation>,
        fork: &Incarnation,
        fence: u64,
    ) -> Result<Outcome, StreamError> {
        if pin.is_some() {
            return Ok(DONE);
        }
        stream.check_visibility()?;
        if stream.extension.as_ref().map_or(0, |extension| extension.pin_fence) != fence {
            return Ok(Outcome::Fork(ForkOutcome::Fenced));
        }
        stream.extension.get_or_insert_default().pin_count += 1;
        *pin = Some(fork.clone());
        self.renew_ttl(stream);
        self.is_row_changed = true;
        Ok(DONE)
    }

    fn copy_bytes(
        &mut self,
        stream: &mut StreamRow,
        offset: StreamOffset,
        data: &[u8],
    ) -> Result<Outcome, StreamError> {
        if offset == stream.tail_offset && count_missing_bytes(stream) >= Some(data.len() as u64) {
            self.store_hidden_bytes(stream, data);
        }
        describe_progress(stream)
    }

    fn publish_fork(
        &mut self,
        stream: &mut StreamRow,
        begin: &BeginFork,
        data: &[u8],
        close: Option<CloseReason>,
    ) -> Result<Outcome, StreamError> {
        // A request without an explicit offset may have extended the copy since `begin` was applied. An
        // inherited expiry has matched then.
        match (stream.get_visibility(), has_configuration(stream, begin, true)) {
            (Visibility::Copying, true) => {}
            (Visibility::Copying, false) => return Err(StreamError::ForkInProgress),
            (Visibility::Visible, false) => return Err(StreamError::ConfigurationMismatch),
            (Visibility::Visible, true) | (Visibility::SoftDeleted, _) => return describe_progress(stream),
        }
        // The source has trimmed bytes that the copy lacks, so it must start again.
        let start = stream.build_token(begin.range.start);
        if start.offset > stream.tail_offset {
            return Err(StreamError::OffsetTrimmed(start));
        }
        let extension = stream.extension.as_mut().expect("a copying stream is a fork");
        let origin = extension.origin.as_mut().expect("a copying stream is a fork");
        if origin.fork_offset < begin.range.end {
            (origin.fork_offset, origin.message_position) = (begin.range.end, None);
            extension.lineage = begin.lineage.clone();
        }
        if let RequestedOffset::Resolved(position) = begin.requested_offset {
            origin.message_position = Some(position);
        }
        self.trim_stream(stream, start)?;
        self.store_hidden_bytes(stream, &[]);
        self.complete_fork(stream, data, close)
    }

    fn complete_fork(
        &mut self,
        stream: &mut StreamRow,
        data: &[u8],
        close: Option<CloseReason>,
    ) -> Result<Outcome, StreamError> {
        if count_missing_bytes(stream) != Some(0) {
            return describe_progress(stream);
        }
        if data.len() as u64 > MAX_TOKEN_NUMBER - stream.tail_offset.0 {
            return Err(StreamError::StreamFull);
        }
        stream.extension.get_or_insert_default().visibility = Visibility::Visible;
        self.publish_stream(stream, data, close);
        Ok(Outcome::Created(stream.get_info()))
    }

    fn unpin_source(
        &mut self,
        row: &mut Option<StreamRow>,
        pin: &mut Option<Incarnation>,
        release: &PinRelease,
    ) -> Result<Outcome, StreamError> {
        let stream = find_incarnation(row, release.source.stream_id)?;
        let extension = stream.extension.get_or_insert_default();
        extension.pin_fence += u64::from(release.raises_fence);
        extension.pin_count -= u64::from(pin.take().is_some());
        self.is_row_changed = true;
        if extension.visibility == Visibility::SoftDeleted && extension.pin_count == 0 {
            return Ok(self.remove_stream(row));
        }
        Ok(DONE)
    }

    /// Hides `stream` instead of removing it, if it has forks. Returns whether it did.
    pub fn soft_delete_if_pinned(&mut self, stream: &mut StreamRow) -> bool {
        let Some(extension) = stream.extension.as_mut().filter(|extension| extension.pin_count > 0) else {
            return false;
        };
        extension.visibility = Visibility::SoftDeleted;
        self.clear_attributes(stream);
        self.store_hidden_bytes(stream, &[]);
        self.delete_expiry_row(stream);
        self.update_timer(stream);
        self.event = Some((stream.stream_id, TailEvent::SoftDeleted));
        true
    }

    /// Drops the timer of the removed `stream`, and queues the release of its pin if it was a fork.
    pub fn release_extension(&mut self, mut stream: StreamRow) -> Outcome {
        self.set_timer(&mut stream, None);
        let Some(origin) = stream.get_origin() else { return Outcome::Deleted };
        let release = PinRelease {
            source: origin.source.clone(),
            fork: Incarnation { name: self.name.clone(), stream_id: stream.stream_id },
            raises_fence: origin.is_joined || stream.get_visibility() == Visibility::Copying,
        };
        let index = self.header.release_queue.end;
        self.writes.put_row(&keys::build_release_key(index), &(index, &release));
        self.header.release_queue.end += 1;
        Outcome::Fork(ForkOutcome::Removed(Box::new(release)))
    }
}
