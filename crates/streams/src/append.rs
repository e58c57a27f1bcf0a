//! Appends, closure and idempotent producers.

use std::ops::Deref;

use bytes::Bytes;
use smallvec::SmallVec;
use tailwater_types::limits::MAX_TOKEN_NUMBER;
use tailwater_types::{
    Acknowledgement, Append, BarrierIndex, ClientRequestId, ClusterVersion, EventKind, Outcome,
    ProducerFence, ProducerIdentity, ProducerPosition, ProducerTuple, StreamError, StreamId, StreamOffset,
    TailEvent,
};

use crate::buffer::BufferId;
use crate::command::{ReceiptQuery, WriteResult};
use crate::keys;
use crate::rows::{Producer, StreamRow};
use crate::segment_index::IndexPage;
use crate::transition::Transition;

/// The bytes of an append.
pub(crate) trait AppendData: Deref<Target = [u8]> {
    /// Returns the bytes for the stream's subscribers, or `None` if the append needs no event.
    fn share_bytes(&self) -> Option<Bytes>;
}

impl AppendData for Bytes {
    #[inline]
    fn share_bytes(&self) -> Option<Bytes> {
        Some(self.clone())
    }
}

/// The bytes of an append that is replayed from its log entry.
impl AppendData for &[u8] {
    #[inline]
    fn share_bytes(&self) -> Option<Bytes> {
        None
    }
}

impl Transition<'_> {
    /// `spilled_producer` is the row of the append's producer, if that cannot be in the stream row.
    #[inline]
    pub fn apply_append(
        &mut self,
        row: &mut Option<StreamRow>,
        spilled_producer: Option<&mut Option<Producer>>,
        append: &Append<impl AppendData>,
        barrier_index: Option<BarrierIndex>,
    ) -> WriteResult {
        let stream = match self.find_visible_stream(row) {
            Ok(stream) => stream,
            Err(rejection) => return WriteResult::Outcome(Outcome::Rejected(rejection)),
        };
        let result = self.append_to_stream(stream, spilled_producer, append, barrier_index);
        if append.close.is_some() {
            self.update_timer(stream);
        }
        result
    }

    /// Applies [`tailwater_types::Operation::FenceProducer`]. A closed stream needs no fence.
    pub fn fence_producer(
        &mut self,
        row: &mut Option<StreamRow>,
        spilled_producer: Option<&mut Option<Producer>>,
        fence: &ProducerFence,
    ) -> Result<Outcome, StreamError> {
        let stream = self.find_visible_stream(row)?;
        if stream.lifecycle.close_reason.is_none() {
            let inline_index = stream.find_inline_producer(fence.id.as_bytes());
            let is_spilled = spilled_producer.is_some();
            let producer =
                find_or_add_producer(&mut stream.producers, inline_index, spilled_producer, &fence.id);
            if producer.epoch <= fence.epoch {
                stream.has_extent_pages |= self.start_epoch(stream.stream_id, producer, fence.epoch + 1);
                self.is_row_changed = true;
                if is_spilled && self.header.is_active(tailwater_types::ClusterVersion::ROW_ARCHIVE) {
                    // An eviction compares only the stream row, and no record has an extent in the open segment.
                    self.record_change(stream, &[]);
                }
            }
        }
        self.renew_ttl(stream);
        Ok(Outcome::Appended(build_acknowledgement(stream, None)))
    }

    /// Applies [`tailwater_types::Operation::ProducerKeepAlive`].
    pub fn apply_producer_keep_alive(
        &mut self,
        row: &mut Option<StreamRow>,
        spilled_producer: Option<&Option<Producer>>,
        identity: &ProducerIdentity,
        barrier_index: Option<BarrierIndex>,
    ) -> Result<Outcome, StreamError> {
        let stream = self.find_visible_stream(row)?;
        let position = match stream.find_producer(spilled_producer, &identity.id) {
            Some(producer) if producer.epoch > identity.epoch => {
                return Err(StreamError::StaleEpoch { current_epoch: producer.epoch, original_end: None });
            }
            Some(producer) if producer.epoch == identity.epoch && producer.get_next_sequence() > 0 => {
                Some(ProducerPosition { epoch: producer.epoch, sequence: producer.sequence })
            }
            _ => None,
        };
        let keep_alive = Append {
            media_type: None,
            data: Bytes::new(),
            producer: None,
            stream_sequence: None,
            close: None,
        };
        if let Err(outcome) = validate_append(stream, None, &keep_alive, barrier_index) {
            return Ok(outcome);
        }
        self.store_append(stream, &keep_alive);
        Ok(Outcome::Appended(build_acknowledgement(stream, position)))
    }

    /// Applies [`tailwater_types::Operation::ClaimEpoch`].
    pub fn claim_epoch(
        &mut self,
        row: &mut Option<StreamRow>,
        spilled_producer: Option<&mut Option<Producer>>,
        identity: &ProducerIdentity,
        ClientRequestId(request_id): ClientRequestId,
        barrier_index: Option<BarrierIndex>,
    ) -> Result<Outcome, StreamError> {
        let outcome =
            self.apply_producer_keep_alive(row, spilled_producer.as_deref(), identity, barrier_index)?;
        let (Outcome::Appended(Acknowledgement { producer: None, .. }), Some(stream)) = (&outcome, row)
        else {
            return Ok(outcome);
        };
        let inline_index = stream.find_inline_producer(identity.id.as_bytes());
        let is_spilled = spilled_producer.is_some();
        let producer =
            find_or_add_producer(&mut stream.producers, inline_index, spilled_producer, &identity.id);
        if producer.epoch < identity.epoch {
            stream.has_extent_pages |= self.start_epoch(stream.stream_id, producer, identity.epoch);
        }
        if producer.sequence == 0 {
            producer.sequence = request_id.get();
        }
        let is_used = producer.sequence != request_id.get();
        if is_spilled {
            // As after a fence, an eviction must notice the changed producer row.
            self.record_change(stream, &[]);
        }
        let position = is_used.then_some(ProducerPosition { epoch: identity.epoch, sequence: 0 });
        Ok(Outcome::Appended(build_acknowledgement(stream, position)))
    }

    #[inline]
    fn append_to_stream(
        &mut self,
        stream: &mut StreamRow,
        spilled_producer: Option<&mut Option<Producer>>,
        append: &Append<impl AppendData>,
        barrier_index: Option<BarrierIndex>,
    ) -> WriteResult {
        let inline_index =
            append.producer.as_ref().and_then(|tuple| stream.find_inline_producer(tuple.id.as_bytes()));
        let producer = match &spilled_producer {
            Some(row) => row.as_ref(),
            None => inline_index.map(|index| &stream.producers[index]),
        };
        self.buffers
            .prefetch_buffers(stream.last_buffer, producer.map_or(0, |producer| producer.last_buffer));
        // Retries come before closure and barriers: an append that was stored is never reported as refused.
        if let (Some(tuple), Some(producer)) = (&append.producer, producer)
            && producer.has_passed_tuple(tuple)
        {
            let result = self.answer_retry(stream, producer, tuple, append.close.is_some());
            if tuple.epoch == producer.epoch && !matches!(result, WriteResult::Outcome(Outcome::Rejected(_)))
            {
                self.renew_ttl(stream);
            }
            return result;
        }
        if let Err(outcome) = validate_append(stream, producer, append, barrier_index) {
            // A repeated closure succeeds without a change.
            if matches!(outcome, Outcome::Appended(_)) {
                self.renew_ttl(stream);
            }
            return WriteResult::Outcome(outcome);
        }
        self.store_append(stream, append);
        if let Some(tuple) = &append.producer {
            let producer =
                find_or_add_producer(&mut stream.producers, inline_index, spilled_producer, &tuple.id);
            if tuple.epoch != producer.epoch {
                stream.has_extent_pages |= self.start_epoch(stream.stream_id, producer, tuple.epoch);
            }
            self.record_receipt(producer, tuple, stream.stream_id, stream.last_buffer, stream.tail_offset);
        }
        let position = (append.producer.as_ref())
            .map(|tuple| ProducerPosition { epoch: tuple.epoch, sequence: tuple.sequence });
        WriteResult::Outcome(Outcome::Appended(build_acknowledgement(stream, position)))
    }

    #[inline]
    pub fn store_append(&mut self, stream: &mut StreamRow, append: &Append<impl AppendData>) {
        let offset = stream.tail_offset;
        stream.lifecycle.close_reason = append.close;
        stream.record_activity(self.time);
        self.renew_expiry(stream);
        if append.is_keep_alive() {
            self.is_row_changed = true;
            return;
        }
        if let Some(sequence) = &append.stream_sequence {
            sequence[..].clone_into(stream.stream_sequence.get_or_insert_default());
        }
        // The clone is atomic, so it would wait for the buffer's stores if it came after them.
        if let Some(data) = append.data.share_bytes() {
            self.event =
                Some((stream.stream_id, TailEvent::Appended { offset, data, close_reason: append.close }));
        }
        self.record_update(stream);
        self.record_change(stream, &append.data);
        if append.close.is_some() {
            self.emit_event(EventKind::Closed, stream);
        }
    }

    #[inline]
    fn record_receipt(
        &mut self,
        producer: &mut Producer,
        tuple: &ProducerTuple,
        stream_id: StreamId,
        run: BufferId,
        end_offset: StreamOffset,
    ) {
        if !self.buffers.are_receipts_writable(producer.last_buffer) {
            let segment_id = self.header.open_segment;
            if !producer.segments.ends_with_segment(segment_id) {
                self.count_run_bytes(tuple.id.len());
            }
            if let Some(page) = producer.segments.add_segment(tuple.sequence, segment_id) {
                let prefix = keys::build_sequence_prefix(stream_id, &producer.id, producer.epoch);
                self.writes.put_row(&keys::build_page_key(prefix, page.end, segment_id), &page);
            }
            producer.last_buffer = self.buffers.start_receipts(producer.last_buffer, run, tuple);
        }
        producer.sequence = tuple.sequence;
        producer.end_offset = end_offset;
        self.buffers.add_receipt(producer.last_buffer, end_offset);
    }

    /// Moves the receipt index of the previous epoch to a page row. Returns whether it has written one.
    fn start_epoch(&mut self, stream_id: StreamId, producer: &mut Producer, epoch: u64) -> bool {
        let id = std::mem::take(&mut producer.id);
        let previous = std::mem::replace(producer, Producer { id, epoch, ..Producer::default() });
        let page = IndexPage { end: previous.get_next_sequence(), entries: previous.segments };
        let has_page = page.end > 0 && self.header.is_active(ClusterVersion::RELEASE_0_2);
        if has_page {
            let prefix = keys::build_sequence_prefix(stream_id, &producer.id, previous.epoch);
            self.writes.put_row(&keys::build_page_key(prefix, page.end, self.header.open_segment), &page);
        }
        has_page
    }

    /// Answers a `tuple` that is not after the position of `producer`.
    fn answer_retry(
        &self,
        stream: &StreamRow,
        producer: &Producer,
        tuple: &ProducerTuple,
        is_closing: bool,
    ) -> WriteResult {
        let fencing_epoch = (tuple.epoch < producer.epoch).then_some(producer.epoch);
        if let Some(current_epoch) =
            fencing_epoch.filter(|_| !self.header.is_active(ClusterVersion::RELEASE_0_2))
        {
            let rejection = StreamError::StaleEpoch { current_epoch, original_end: None };
            return WriteResult::Outcome(Outcome::Rejected(rejection));
        }
        let position = ProducerPosition { epoch: producer.epoch, sequence: producer.sequence };
        let acknowledgement = build_acknowledgement(stream, Some(position));
        // Clients take the offset of a closing request for the final one.
        let is_at_tail = (tuple.sequence, producer.end_offset) == (producer.sequence, stream.tail_offset);
        if let Some(reason) =
            acknowledgement.close_reason.filter(|_| is_closing && !is_at_tail && fencing_epoch.is_none())
        {
            return Err(StreamError::Closed { end: acknowledgement.end, reason }).into();
        }
        let query = ReceiptQuery {
            name: self.name.clone(),
            stream_id: stream.stream_id,
            group_epoch: self.header.epoch,
            min_archive_run_id: self.header.archive.as_ref().map_or(0, |archive| archive.min_lookup_run_id),
            is_restored: self.header.restore.used_epoch_count.is_some(),
            producer: tuple.clone(),
            acknowledgement,
            fencing_epoch,
            may_lack_index: self.header.may_lack_receipt_index(stream.stream_id),
        };
        let end_offset = if fencing_epoch.is_some() {
            self.buffers.find_fenced_receipt(stream.stream_id, tuple)
        } else if tuple.sequence == producer.sequence {
            Some(producer.end_offset)
        } else {
            self.buffers.find_receipt(producer.last_buffer, tuple)
        };
        match end_offset {
            Some(end_offset) => WriteResult::Outcome(query.build_outcome(end_offset)),
            None => WriteResult::NeedsReceipt(query),
        }
    }
}

#[inline]
fn find_or_add_producer<'a>(
    inline_producers: &'a mut SmallVec<[Producer; 1]>,
    inline_index: Option<usize>,
    spilled_producer: Option<&'a mut Option<Producer>>,
    id: &str,
) -> &'a mut Producer {
    let create_producer = || Producer { id: SmallVec::from_slice(id.as_bytes()), ..Producer::default() };
    match (spilled_producer, inline_index) {
        (Some(row), _) => row.get_or_insert_with(create_producer),
        (None, Some(index)) => &mut inline_producers[index],
        (None, None) => {
            inline_producers.push(create_producer());
            inline_producers.last_mut().expect("a producer was just added")
        }
    }
}

pub(crate) fn build_acknowledgement(
    stream: &StreamRow,
    producer: Option<ProducerPosition>,
) -> Acknowledgement {
    let end = stream.build_token(stream.tail_offset);
    Acknowledgement { end, close_reason: stream.lifecycle.close_reason, producer }
}

/// Fails with the answer to an append that is not a retry but must not be stored.
#[inline]
fn validate_append(
    stream: &StreamRow,
    producer: Option<&Producer>,
    append: &Append<impl AppendData>,
    barrier_index: Option<BarrierIndex>,
) -> Result<(), Outcome> {
    let reject = |rejection| Err(Outcome::Rejected(rejection));
    if let Some(reason) = stream.lifecycle.close_reason {
        if append.close.is_some() && append.data.is_empty() && append.producer.is_none() {
            return Err(Outcome::Appended(build_acknowledgement(stream, None)));
        }
        return reject(StreamError::Closed { end: stream.build_token(stream.tail_offset), reason });
    }
    if let Some(index) = barrier_index {
        stream.check_barrier_index(index).map_err(Outcome::Rejected)?;
    }
    if append.media_type.as_ref().is_some_and(|media_type| !stream.content_type.has_media_type(media_type)) {
        return reject(StreamError::MediaTypeMismatch);
    }
    if let Some(tuple) = &append.producer {
        validate_sequence(producer, tuple).map_err(Outcome::Rejected)?;
    }
    if let (Some(sequence), Some(previous_sequence)) = (&append.stream_sequence, &stream.stream_sequence)
        && sequence[..] <= previous_sequence[..]
    {
        return reject(StreamError::StreamSequenceRegression);
    }
    if append.data.len() as u64 > MAX_TOKEN_NUMBER - stream.tail_offset.0 {
        return reject(StreamError::StreamFull);
    }
    Ok(())
}

#[inline]
fn validate_sequence(producer: Option<&Producer>, tuple: &ProducerTuple) -> Result<(), StreamError> {
    let expected_sequence = match producer {
        Some(producer) if producer.epoch == tuple.epoch => producer.get_next_sequence(),
        Some(_) if tuple.sequence != 0 => return Err(StreamError::EpochMustStartAtZero),
        _ => 0,
    };
    if tuple.sequence == expected_sequence {
        Ok(())
    } else {
        Err(StreamError::SequenceGap { expected_sequence })
    }
}
