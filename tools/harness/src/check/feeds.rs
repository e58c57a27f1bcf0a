//! Checks of the feed: each change of a stream has one event, in order, unless a gap with a cause follows it.

use std::collections::BTreeMap;

use super::RunFacts;
use super::closure::{MAX_CLOCK_SKEW_US, find_first_close};
use super::model::{Observation, StreamModel};
use super::report::{Promise, Report};
use crate::history::{EventKind, FORK_NUMBER_BASE, FeedEvent, FeedGap, GapCause, Request, Stage};

/// What the history has about the feed.
#[derive(Default)]
pub struct FeedFacts {
    pub retention_us: u64,
    pub gaps: Vec<FeedGap>,
    /// By stream, in the order of their arrival.
    pub events: BTreeMap<u64, Vec<FeedEvent>>,
}

/// No outbox overflows in a run, so only a recovery explains a reported gap.
pub fn check_gaps(facts: &RunFacts, feed: &FeedFacts, report: &mut Report) {
    for gap in &feed.gaps {
        let is_explained = match gap.cause {
            GapCause::Trimmed { read_us } => gap.time_us + MAX_CLOCK_SKEW_US >= read_us + feed.retention_us,
            GapCause::Reported | GapCause::Replaced => {
                facts.recoveries.iter().any(|recovery| recovery.start_us <= gap.time_us)
            }
        };
        report.count_event("gaps in the feed");
        report.check(Promise::Feeds, is_explained, || (format!("{gap:?} has no cause"), Vec::new()));
    }
}

struct StreamEvents<'a> {
    model: &'a StreamModel<'a>,
    gaps: &'a [FeedGap],
    /// Without those that a replaced partition has repeated.
    events: Vec<FeedEvent>,
}

pub fn check_events(facts: &RunFacts, feed: &FeedFacts, model: &StreamModel, report: &mut Report) {
    let mut events: Vec<FeedEvent> = Vec::new();
    for mut event in feed.events.get(&model.stream).cloned().unwrap_or_default() {
        if model.stream >= FORK_NUMBER_BASE {
            // The model has one incarnation for the fork, whose number can be that of the source.
            event.offset.incarnation = model.incarnations.keys().next().copied().unwrap_or_default();
        }
        let is_original = |other: &FeedEvent| {
            other.get_key() == event.get_key() && other.partition_incarnation != event.partition_incarnation
        };
        if !events.iter().any(is_original) {
            events.push(event);
        }
    }
    let events = StreamEvents { model, gaps: &feed.gaps, events };
    events.check_sequence(report);
    events.check_completeness(report);
    for event in &events.events {
        report.count_event(&format!(
            "feed events: {:?} {}",
            event.kind,
            if event.kind == EventKind::Closed { &event.close_reason } else { "" }
        ));
        let has_recovery = facts.recoveries.iter().any(|recovery| recovery.start_us <= event.time_us);
        report.check(Promise::Feeds, events.has_cause(event, has_recovery), || {
            (format!("no request explains {event:?}"), Vec::new())
        });
        let observations =
            model.incarnations.get(&event.offset.incarnation).map_or(&[][..], |item| &item.observations);
        let contradiction = observations.iter().find(|observation| contradicts_event(observation, event));
        report.check(Promise::Feeds, contradiction.is_none(), || {
            (
                format!("a response contradicts {event:?}"),
                contradiction.iter().map(|item| item.operation).collect(),
            )
        });
    }
}

/// An event has the stream's tail and close reason, and every later request sees its change.
fn contradicts_event(observation: &Observation, event: &FeedEvent) -> bool {
    let (position, is_later) = (event.offset.position, observation.operation.start_us > event.time_us);
    let reason = &observation.operation.response.close_reason;
    let has_other_end = observation.offset.position > position
        || (observation.is_closed
            && (observation.offset.position < position || event.close_reason.is_empty()))
        || (!reason.is_empty() && *reason != event.close_reason);
    match event.kind.get_stage() {
        Stage::Created => observation.is_tail && observation.offset.position < position,
        Stage::Closed => has_other_end || (is_later && observation.is_tail && !observation.is_closed),
        Stage::Removed => has_other_end || is_later,
    }
}

impl StreamEvents<'_> {
    /// Returns whether the stream's partition has a gap after the event `previous`, and before the event `next`.
    fn has_gap(&self, previous: Option<&FeedEvent>, next: Option<&FeedEvent>) -> bool {
        let start_us = previous.map_or(self.model.operations[0].start_us, |event| event.time_us);
        self.gaps.iter().any(|gap| {
            self.events.first().is_none_or(|event| event.partition == gap.partition)
                && (start_us..=next.map_or(u64::MAX, |event| event.time_us)).contains(&gap.time_us)
        })
    }

    fn check_sequence(&self, report: &mut Report) {
        for (index, event) in self.events.iter().enumerate() {
            let previous = self.events[..index].last();
            let previous_stage = if event.close_reason.is_empty() { Stage::Created } else { Stage::Closed };
            let is_successor = match (event.kind.get_stage(), previous.map(FeedEvent::get_key)) {
                (Stage::Created, key) => key.is_none_or(|(_, stage)| stage == Stage::Removed),
                (Stage::Closed, key) => key == Some((event.offset.incarnation, Stage::Created)),
                (Stage::Removed, key) => key == Some((event.offset.incarnation, previous_stage)),
            };
            let is_later = previous
                .is_none_or(|other| other.get_key() < event.get_key() && other.partition == event.partition);
            report.check(
                Promise::Feeds,
                is_later && (is_successor || self.has_gap(previous, Some(event))),
                || (format!("{event:?} follows {previous:?}"), Vec::new()),
            );
        }
    }

    /// Every state that a response has shown needs its event.
    fn check_completeness(&self, report: &mut Report) {
        for (&number, incarnation) in &self.model.incarnations {
            let Some(first) = incarnation.observations.iter().min_by_key(|item| item.time_us) else {
                continue;
            };
            let closure = incarnation.observations.iter().find(|item| item.is_closed);
            let removal = self.model.operations.iter().find(|operation| {
                let is_deletion = operation.request == Request::Delete && operation.response.is_success();
                let is_absent =
                    operation.is_stream_absent() && !matches!(operation.request, Request::Fork { .. });
                operation.start_us > first.time_us && (is_deletion || is_absent)
            });
            let evidence = [
                (Stage::Created, Some(first.operation)),
                (Stage::Closed, closure.map(|item| item.operation)),
                (Stage::Removed, removal),
            ];
            for (stage, operation) in
                evidence.into_iter().filter_map(|(stage, operation)| Some((stage, operation?)))
            {
                let index = self.events.partition_point(|event| event.get_key() < (number, stage));
                let (previous, next) = (self.events[..index].last(), self.events.get(index));
                let has_event = next.is_some_and(|event| event.get_key() == (number, stage));
                report.check(Promise::Feeds, has_event || self.has_gap(previous, next), || {
                    (
                        format!("the event {stage:?} of incarnation {number} is missing after {previous:?}"),
                        vec![operation],
                    )
                });
            }
        }
    }

    fn has_cause(&self, event: &FeedEvent, has_recovery: bool) -> bool {
        let operations = &self.model.operations
            [..self.model.operations.partition_point(|item| item.start_us <= event.time_us)];
        let has_request = |is_cause: fn(&Request) -> bool| {
            operations
                .iter()
                .any(|operation| is_cause(&operation.request) && !operation.response.is_refusal())
        };
        match (event.kind, event.close_reason.as_str()) {
            (EventKind::Created, _) => {
                has_request(|request| matches!(request, Request::Create { .. } | Request::Fork { .. }))
            }
            (EventKind::Closed, "completed") => find_first_close(operations).is_some(),
            (EventKind::Closed, "failed") => {
                has_recovery
                    || has_request(|request| {
                        matches!(request, Request::Create { writer_timeout_seconds: Some(_), .. })
                    })
            }
            (EventKind::Closed, _) => false,
            (EventKind::Deleted, _) => has_request(|request| *request == Request::Delete),
            (EventKind::Expired, _) => {
                has_request(|request| matches!(request, Request::Create { ttl_seconds: Some(_), .. }))
            }
        }
    }
}
