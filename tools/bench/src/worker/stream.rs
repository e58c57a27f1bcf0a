//! What one producer has scheduled, sent and had acknowledged on one stream.

use std::collections::VecDeque;

use super::chat::ChatPlan;
use crate::content::{RECORD_HEADER_BYTES, mix_seed};
use crate::http::HeaderValue;
use crate::record::RecordEntry;
use crate::report::{Report, TrafficReport};
use crate::stream_key::{StreamKey, StreamKind};

pub struct Append {
    pub scheduled_time: u64,
    /// The producer's content length after this append.
    pub end_position: u64,
    pub length: u32,
    pub is_acknowledged: bool,
    /// Identifies the end offset that the producer or the reader saw first. The other must agree.
    pub offset_fingerprint: Option<std::num::NonZeroU64>,
}

/// Appends are identified by their producer sequence number.
///
/// Invariant: `first_sequence <= acknowledged_count <= sent_count <= get_scheduled_count()`.
pub struct Stream {
    pub key: StreamKey,
    /// Computed on first use, because it depends on the route map.
    pub name_hash: Option<u64>,
    /// Set if the stream has other producers too.
    pub writer_index: Option<u16>,
    /// The appends from `first_sequence` on. Earlier ones are acknowledged and delivered.
    pub appends: VecDeque<Append>,
    pub first_sequence: u32,
    pub sent_count: u32,
    /// Length of the acknowledged prefix.
    pub acknowledged_count: u32,
    pub delivered_count: u32,
    /// How far a refusal has lowered the limit on unacknowledged appends. Each acknowledgement raises it.
    pub window_reduction: u32,
    pub sent_length: u64,
    pub acknowledged_length: u64,
    pub last_acknowledgement_time: u64,
    /// Kept only when offsets are opaque.
    pub last_offset: Option<Box<HeaderValue>>,
    pub reader_index: Option<u32>,
    pub redirect_endpoint: Option<u16>,
    pub chat: ChatPlan,
    pub is_created: bool,
    /// A write was rejected, so that later ones cannot be sent.
    pub is_failed: bool,
    /// The stream is removed from the worker once its appends are acknowledged and delivered.
    pub is_transient: bool,
    /// The whole schedule of the viral stream, for this worker's readers. Nothing is sent from it.
    pub is_mirror: bool,
}

impl Stream {
    pub fn new(key: StreamKey, length: u64, next_sequence: u32) -> Self {
        Self {
            key,
            name_hash: None,
            writer_index: None,
            appends: VecDeque::new(),
            first_sequence: next_sequence,
            sent_count: next_sequence,
            acknowledged_count: next_sequence,
            delivered_count: next_sequence,
            window_reduction: 0,
            sent_length: length,
            acknowledged_length: length,
            last_acknowledgement_time: 0,
            last_offset: None,
            reader_index: None,
            redirect_endpoint: None,
            chat: ChatPlan::default(),
            is_created: false,
            is_failed: false,
            is_transient: false,
            is_mirror: false,
        }
    }

    pub fn get_content_seed(&self) -> u64 {
        self.writer_index.map_or(self.key.get_seed(), |index| mix_seed(self.key.get_seed(), index.into()))
    }

    pub fn get_scheduled_count(&self) -> u32 {
        self.first_sequence + self.appends.len() as u32
    }

    pub fn get_append(&self, sequence: u32) -> Option<&Append> {
        self.appends.get(sequence.checked_sub(self.first_sequence)? as usize)
    }

    pub fn get_append_mut(&mut self, sequence: u32) -> Option<&mut Append> {
        self.appends.get_mut(sequence.checked_sub(self.first_sequence)? as usize)
    }

    pub fn push_append(&mut self, scheduled_time: u64, length: u32) {
        let start_position = self.appends.back().map_or(self.sent_length, |append| append.end_position);
        let end_position = start_position + u64::from(length);
        let append =
            Append { scheduled_time, end_position, length, is_acknowledged: false, offset_fingerprint: None };
        self.appends.push_back(append);
    }

    pub fn acknowledge_append(&mut self, sequence: u32) {
        self.get_append_mut(sequence).expect("unacknowledged append is retained").is_acknowledged = true;
        while let Some(append) =
            self.get_append(self.acknowledged_count).filter(|append| append.is_acknowledged)
        {
            self.acknowledged_length = append.end_position;
            self.acknowledged_count += 1;
        }
    }

    pub fn remove_completed_appends(&mut self) {
        let delivered_count = if self.reader_index.is_some() { self.delivered_count } else { u32::MAX };
        while self.first_sequence < self.acknowledged_count.min(delivered_count) && !self.is_mirror {
            self.appends.pop_front();
            self.first_sequence += 1;
        }
    }

    /// Whether the append with `sequence` closes the stream.
    pub fn is_closed_by(&self, sequence: u32) -> bool {
        self.chat.closes_stream
            && self.chat.remaining_appends == 0
            && sequence + 1 == self.get_scheduled_count()
    }

    /// Returns this producer's contribution to the stream's length.
    pub fn build_record_entry(&self) -> RecordEntry {
        let header_bytes = if self.writer_index.is_some() { RECORD_HEADER_BYTES as u64 } else { 0 };
        RecordEntry {
            key: self.key,
            acknowledged_length: self.acknowledged_length + header_bytes * u64::from(self.acknowledged_count),
            sent_length: self.sent_length + header_bytes * u64::from(self.sent_count),
        }
    }
}

pub fn get_traffic_report(report: &mut Report, key: StreamKey) -> &mut TrafficReport {
    if key.kind == StreamKind::Viral { &mut report.viral } else { &mut report.main }
}
