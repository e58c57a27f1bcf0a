//! A group's queue of undelivered events, one for each feed.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tailwater_types::{
    EventKind, EventPosition, EventSubject, Expiry, Feed, FeedSerial, FeedSet, GroupStep,
    MAX_OUTBOX_PAGE_COUNT, OutboxEntry, UnixMillis,
};

use super::FeedState;
use crate::changes::RowWrites;
use crate::header::GroupHeader;
use crate::keys::{self, RowKey};
use crate::rows::StreamRow;
use crate::transition::Transition;

/// Bounds the row deletions of one log entry.
const MAX_COMPLETED_ENTRY_COUNT: u64 = 4096;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Outbox {
    pub feed: Feed,
    /// The indexes of the entries.
    pub queue: Range<u64>,
    /// Whether the feed is deleted.
    pub is_removed: bool,
    /// Whether events are being dropped. The gap follows the last of them, so a consumer that lists the streams after
    /// reading it misses nothing.
    has_overflowed: bool,
    /// Whether this group may have lost a partition stream of the feed.
    pub is_interrupted: bool,
}

fn build_entry_key(serial: FeedSerial, index: u64) -> RowKey {
    RowKey::new(keys::OUTBOX_TAG).add_number(serial.0).add_number(index)
}

impl Outbox {
    fn push_entry(&mut self, writes: &mut RowWrites, mut entry: OutboxEntry) {
        entry.position.index = self.queue.end;
        writes.put_row(&build_entry_key(self.feed.serial, self.queue.end), &entry);
        self.queue.end += 1;
    }
}

/// Returns the keys and the number of the next entries from `start`. There are none if the group has another epoch.
pub(crate) fn find_outbox_range(
    header: &GroupHeader,
    serial: FeedSerial,
    start: EventPosition,
) -> Option<(Range<RowKey>, usize)> {
    let state = header.feeds.as_ref().filter(|_| start.epoch == header.get_feed_epoch())?;
    let queue = &state.find_active_outbox(serial)?.queue;
    let first_index = start.index.clamp(queue.start, queue.end);
    let end_index = queue.end.min(first_index + MAX_OUTBOX_PAGE_COUNT as u64);
    let key_range = build_entry_key(serial, first_index)..build_entry_key(serial, end_index);
    Some((key_range, (end_index - first_index) as usize))
}

/// The group state that a [`GroupStep`] changes.
pub(crate) struct OutboxEditor<'a> {
    pub header: &'a mut GroupHeader,
    pub writes: &'a mut RowWrites,
    pub time: UnixMillis,
}

impl OutboxEditor<'_> {
    pub fn apply_step(&mut self, step: &GroupStep) {
        match step {
            GroupStep::Install { set, epoch } => {
                if set.version > self.get_state().version {
                    self.install_set(set);
                }
                if *epoch == Some(self.header.get_feed_epoch()) && self.header.needs_feed_synchronization() {
                    self.get_state().synchronized_epoch = self.header.get_feed_epoch();
                    self.interrupt_outboxes(|_| true);
                }
            }
            GroupStep::CompletePropagation(version) => {
                let state = self.get_state();
                state.is_propagation_due &= state.version != *version;
            }
            GroupStep::CompleteDeliveries { serial, end } => self.complete_deliveries(*serial, *end),
        }
    }

    pub(super) fn install_set(&mut self, set: &FeedSet) {
        let state = self.get_state();
        let previous_version = std::mem::replace(&mut state.version, set.version);
        // The group has installed a set that is later than such a feed, and lacks it.
        let is_returning = |feed: &&Feed| {
            feed.serial.0 <= previous_version && state.find_active_outbox(feed.serial).is_none()
        };
        let returning_serials: Vec<_> =
            set.feeds.iter().filter(is_returning).map(|feed| feed.serial).collect();
        for feed in &set.feeds {
            if state.outboxes.iter().all(|outbox| outbox.feed.serial != feed.serial) {
                state.outboxes.push(Outbox {
                    feed: feed.clone(),
                    queue: state.first_unused_index..state.first_unused_index,
                    is_removed: false,
                    has_overflowed: false,
                    is_interrupted: false,
                });
            }
        }
        for outbox in &mut state.outboxes {
            outbox.is_removed = set.feeds.iter().all(|feed| feed.serial != outbox.feed.serial);
        }
        state.drop_removed_outboxes();
        self.interrupt_outboxes(|serial| returning_serials.contains(&serial));
    }

    /// Adds a gap to the selected outboxes. It may exceed their capacity, because it follows an operator's action.
    pub fn interrupt_outboxes(&mut self, is_selected: impl Fn(FeedSerial) -> bool) {
        let gap = self.build_gap();
        let outboxes = self.header.feeds.iter_mut().flat_map(|state| &mut state.outboxes);
        for outbox in outboxes.filter(|outbox| !outbox.is_removed && is_selected(outbox.feed.serial)) {
            outbox.is_interrupted = true;
            outbox.push_entry(self.writes, gap.clone());
        }
    }

    fn complete_deliveries(&mut self, serial: FeedSerial, end: EventPosition) {
        let gap = self.build_gap();
        let Some(state) = self.header.feeds.as_mut().filter(|_| end.epoch == gap.position.epoch) else {
            return;
        };
        let Some(outbox) = state.outboxes.iter_mut().find(|outbox| outbox.feed.serial == serial) else {
            return;
        };
        let indexes = outbox.queue.start
            ..end.index.min(outbox.queue.end).min(outbox.queue.start + MAX_COMPLETED_ENTRY_COUNT);
        if indexes.is_empty() {
            return;
        }
        outbox.queue.start = indexes.end;
        indexes.for_each(|index| self.writes.delete_row(&build_entry_key(serial, index)));
        if std::mem::take(&mut outbox.has_overflowed) {
            outbox.push_entry(self.writes, gap);
        }
        state.drop_removed_outboxes();
    }

    fn build_gap(&self) -> OutboxEntry {
        let position = EventPosition { epoch: self.header.get_feed_epoch(), index: 0 };
        OutboxEntry { position, kind: EventKind::Gap, subject: None, time: self.time }
    }

    fn get_state(&mut self) -> &mut FeedState {
        self.header.feeds.get_or_insert_default()
    }
}

impl FeedState {
    fn drop_removed_outboxes(&mut self) {
        for outbox in self.outboxes.extract_if(.., |outbox| outbox.is_removed && outbox.queue.is_empty()) {
            self.first_unused_index = self.first_unused_index.max(outbox.queue.end);
        }
    }
}

impl Transition<'_> {
    /// Adds the event of `stream` to each matching outbox.
    #[inline]
    pub fn emit_event(&mut self, kind: EventKind, stream: &StreamRow) {
        if self.header.feeds.is_some() {
            self.fill_outboxes(kind, stream);
        }
    }

    fn fill_outboxes(&mut self, kind: EventKind, stream: &StreamRow) {
        // A restore brings back the rows of removed streams with this expiry.
        let is_restored_removal = stream.expiry == Expiry::At(UnixMillis::ZERO)
            && stream.stream_id.0 <= self.header.get_epoch_base();
        if is_restored_removal
            || stream.check_visibility().is_err()
            || self.header.is_feed_row(self.name, Some(stream))
        {
            return;
        }
        let position = EventPosition { epoch: self.header.get_feed_epoch(), index: 0 };
        let is_selected = |outbox: &&mut Outbox| {
            let config = &outbox.feed.config;
            !outbox.is_removed
                && config.event_kinds.contains(&kind)
                && self.name.as_str().starts_with(&*config.prefix)
        };
        for outbox in self.header.feeds.iter_mut().flat_map(|state| &mut state.outboxes).filter(is_selected) {
            outbox.has_overflowed |=
                outbox.queue.end - outbox.queue.start >= u64::from(outbox.feed.outbox_capacity);
            if !outbox.has_overflowed {
                let subject = Some(EventSubject {
                    name: self.name.clone(),
                    tail: stream.build_token(stream.tail_offset),
                    close_reason: stream.lifecycle.close_reason,
                });
                outbox.push_entry(
                    self.writes,
                    OutboxEntry { position, kind, subject, time: self.time.wall.earliest },
                );
            }
        }
    }
}
