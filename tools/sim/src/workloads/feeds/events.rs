//! Checks the events of one name: their order, and that a gap follows each missing one.

use std::collections::BTreeSet;

use serde_json::Value;
use tailwater_types::{StreamId, StreamName};

use super::{CHECK, parse_name};
use crate::recoveries::is_before_epoch;
use crate::run_state::{count_path, verify};

/// The steps of an incarnation, in their order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    Created,
    Closed,
    Removed,
}

/// Later changes of a name compare greater.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Change {
    pub name: StreamName,
    pub stream_id: StreamId,
    pub stage: Stage,
    /// The kind of the event, or the reason of a closure.
    pub cause: String,
}

#[derive(Debug)]
pub(super) enum Message {
    Event {
        change: Change,
        has_close_reason: bool,
    },
    Gap,
    /// The consumer has missed messages, which the retention has removed.
    Trimmed,
}

/// Absent if the name is free, and otherwise the incarnation and whether it is closed.
pub(super) type NameStatus = Option<(StreamId, bool)>;

impl Message {
    pub fn parse(message: &Value) -> Self {
        let get_text = |field: &str| message[field].as_str().expect("the field is a string");
        let (stage, cause) = match get_text("event") {
            "gap" => return Self::Gap,
            "created" => (Stage::Created, "created"),
            "closed" => (Stage::Closed, get_text("close_reason")),
            kind => (Stage::Removed, kind),
        };
        count_path(match cause {
            "failed" => "feed event: writer timeout",
            "expired" => "feed event: expiry",
            _ => "feed event: request",
        });
        let stream_id = StreamId(get_text("incarnation").parse().expect("an incarnation is a number"));
        let change = Change { name: parse_name(get_text("stream")), stream_id, stage, cause: cause.into() };
        Self::Event { change, has_close_reason: !message["close_reason"].is_null() }
    }

    pub fn get_change(&self) -> Option<&Change> {
        if let Self::Event { change, .. } = self { Some(change) } else { None }
    }
}

/// The messages of a partition, as they concern one name.
pub(super) struct NameEvents<'a> {
    pub name: &'a StreamName,
    pub messages: &'a [Message],
    /// Whether the name was free when the feed was created.
    pub starts_free: bool,
    /// The highest epoch of the name's group. A recovery can undo changes, and its gap may follow later events.
    pub source_epoch: u32,
    /// Whether a recovery may have replaced the partition. Late deliveries to its predecessor can follow its first gap.
    pub is_partition_recovered: bool,
}

impl NameEvents<'_> {
    fn has_gap(&self, start_index: usize, end_index: usize) -> bool {
        let start_index = if self.is_partition_recovered { 0 } else { start_index };
        let end_index = if self.source_epoch > 0 { self.messages.len() } else { end_index };
        self.messages[start_index..end_index].iter().any(|message| message.get_change().is_none())
    }

    fn iter_changes(&self) -> impl Iterator<Item = (usize, &Change)> {
        let changes = self
            .messages
            .iter()
            .enumerate()
            .filter_map(|(index, message)| Some((index, message.get_change()?)));
        changes.filter(|(_, change)| change.name == *self.name)
    }

    /// Fails the run for a repeated or reordered event.
    pub fn verify_order(&self) {
        let mut stages = BTreeSet::new();
        for (_, change) in self.iter_changes() {
            let key = (change.stream_id, change.stage);
            let may_be_undone = self.source_epoch > 0 && is_before_epoch(change.stream_id, self.source_epoch);
            let is_expected = stages.last().is_none_or(|last_key| *last_key < key)
                || (may_be_undone && change.stage != Stage::Created);
            verify!(CHECK, is_expected, "{change:?} follows {:?}", stages.last());
            stages.insert(key);
        }
    }

    /// Returns an error unless each event follows from the previous one, and the last one gives `final_status`.
    pub fn check_continuity(&self, final_status: NameStatus) -> Result<(), String> {
        let (mut status, mut last_index) = (self.starts_free.then_some(None), 0);
        let check_step = |status: Option<NameStatus>, expected_status, start_index, end_index| {
            if status.is_none_or(|status| status == expected_status) || self.has_gap(start_index, end_index) {
                return Ok(());
            }
            Err(format!(
                "{} has {status:?} before message {end_index}; expected {expected_status:?}",
                self.name
            ))
        };
        for (index, &Change { stream_id, stage, .. }) in self.iter_changes() {
            let is_closed = matches!(self.messages[index], Message::Event { has_close_reason: true, .. });
            let (expected_status, next_status) = match stage {
                Stage::Created => (None, Some((stream_id, false))),
                Stage::Closed => (Some((stream_id, false)), Some((stream_id, true))),
                Stage::Removed => (Some((stream_id, is_closed)), None),
            };
            check_step(status, expected_status, last_index, index)?;
            (status, last_index) = (Some(next_status), index);
        }
        check_step(status, final_status, last_index, self.messages.len())
    }

    /// Returns an error unless `change` has its event, or a gap follows the earlier events of the name.
    pub fn check_presence(&self, change: &Change) -> Result<(), String> {
        let may_be_undone = self.source_epoch > 0 && is_before_epoch(change.stream_id, self.source_epoch);
        let earlier_event = self.iter_changes().filter(|(_, other)| *other < change && !may_be_undone).last();
        if self.iter_changes().any(|(_, other)| other == change) {
            return Ok(());
        }
        let start_index = earlier_event.map_or(0, |(index, _)| index);
        if !self.has_gap(start_index, self.messages.len()) {
            return Err(format!("{change:?} has no event, and no gap"));
        }
        count_path("feed event: lost before a gap");
        Ok(())
    }
}
