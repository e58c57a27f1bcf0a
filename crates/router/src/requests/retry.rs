//! What follows an attempt: a result or another attempt.
//!
//! Only an attempt that is lost or has missed the leader is repeated. A leader's refusal is final, and the client paces its retry.

use std::time::Duration;

use tailwater_types::{
    IncarnationCondition, LeaderFeedback, NodeId, Operation, Outcome, Reply, Request, StreamCommand,
    StreamError, StreamName, Unavailability, UseLeaderCause,
};

use super::credits::CREDIT_TIMEOUT;
use super::followers::find_fallback_cause;
use super::{
    Attempt, Entry, FIRST_ATTEMPT_TIMEOUT, MAX_ATTEMPT_TIMEOUT, Owner, RequestTiming, Requests, SLOT_BITS,
    State, Writer, build_request_id,
};
use crate::config::Millis;
use crate::futures::ReplyFuture;
use crate::{RouteError, RouterHandle, UnavailableCause};

const TIMEOUT_CHECK_INTERVAL: Millis = 100;
/// A table with more slots than this is shrunk when a burst has passed, to keep its scan short.
const RETAINED_SLOT_COUNT: usize = 4096;
const MAX_ABANDONED_SUBSCRIBE_COUNT: usize = 4096;

fn convert_refusal(refusal: Unavailability) -> RouteError {
    match refusal {
        Unavailability::HotBudgetExhausted => RouteError::Unavailable(UnavailableCause::HotBudgetExhausted),
        Unavailability::Overloaded | Unavailability::GroupOverloaded => {
            RouteError::Unavailable(UnavailableCause::Overloaded)
        }
        Unavailability::ColdReadsOverloaded => RouteError::Unavailable(UnavailableCause::ColdReadsOverloaded),
        Unavailability::StorageUnavailable => RouteError::Unavailable(UnavailableCause::StorageUnavailable),
        Unavailability::ClusterSuperseded => RouteError::Unavailable(UnavailableCause::ClusterSuperseded),
        Unavailability::StorageCorrupt => RouteError::Corrupt,
    }
}

impl RouterHandle {
    /// Like [`Self::submit_conditional_write`], but retries for `timeout` at most.
    pub fn submit_write_with_timeout(
        &self,
        name: StreamName,
        operation: Operation,
        condition: Option<IncarnationCondition>,
        writer: Writer,
        timeout: Duration,
    ) -> impl Future<Output = (Result<Outcome, RouteError>, RequestTiming)> + Unpin + use<> {
        let slot = self.update_router(|router| {
            router.requests.submit_write(name, operation, condition, writer, timeout)
        });
        ReplyFuture::new(self.clone(), slot)
    }
}

impl Entry {
    /// Returns whether `rejection` of the latest attempt also shows that no other one takes effect.
    ///
    /// A session replays its first outcome. A producer's rejections are not recorded: an earlier
    /// attempt may have been stored before a fence or a deletion, or be stored once a gap is filled.
    /// Even a closure proves nothing, because it may be that of a later stream with the same name.
    fn is_rejection_final(&self, rejection: &StreamError) -> bool {
        let is_recorded =
            matches!(&self.request, Request::Write(command) if command.operation.get_producer().is_none());
        match rejection {
            _ if !self.is_ambiguous => true,
            StreamError::SessionExpired => false,
            _ => is_recorded,
        }
    }
}

impl Requests {
    /// Ignores replies to attempts that have ended.
    pub fn receive_reply(&mut self, sender: NodeId, request_id: u64, reply: Reply) {
        let slot = (request_id % (1 << SLOT_BITS)) as usize;
        let (entry, attempt) = match self.entries.get(slot) {
            Some(entry @ &Entry { state: State::InFlight(attempt), .. })
                if attempt.node == sender && build_request_id(attempt.number, slot) == request_id =>
            {
                (entry, attempt)
            }
            _ => {
                if let Reply::Granted(group) = reply {
                    self.return_grant(sender, group, request_id);
                }
                return;
            }
        };
        let (group, is_write) = (entry.group, matches!(entry.request, Request::Write(_)));
        if attempt.is_at_follower
            && let Some(cause) = find_fallback_cause(&reply)
        {
            self.end_attempt(slot);
            return self.fall_back_to_leader(slot, cause);
        }
        match reply {
            Reply::Granted(_) => self.send_granted_write(slot, attempt),
            Reply::Parked => {
                self.entries[slot].is_parked = true;
                self.credits.release_units(sender, &mut self.entries[slot], None);
            }
            Reply::Loading | Reply::ColdPage { .. } if matches!(entry.owner, Owner::Probe(_)) => {
                self.send_cancellation(slot);
                self.remove_entry(slot);
                self.confirm_leader(group, attempt);
            }
            Reply::Loading => {
                let entry = &mut self.entries[slot];
                // A second attempt of a cold request would only join the queue in which the first one waits.
                let limit =
                    if entry.is_cold { entry.deadline } else { entry.last_attempt.1 + MAX_ATTEMPT_TIMEOUT };
                let deadline = (self.now + FIRST_ATTEMPT_TIMEOUT).min(limit);
                entry.state =
                    State::InFlight(Attempt { deadline: deadline.max(attempt.deadline), ..attempt });
                self.credits.release_units(sender, entry, None);
            }
            Reply::ColdPage { page_bytes } => {
                // The follower has its read index, and its first `Loading` can come after a follower's timeout.
                if attempt.is_at_follower {
                    let deadline = attempt.deadline.max(self.now + FIRST_ATTEMPT_TIMEOUT);
                    self.entries[slot].state = State::InFlight(Attempt { deadline, ..attempt });
                }
                self.begin_cold_wait(slot, sender, page_bytes as usize);
            }
            Reply::Applied { outcome, index, feedback } if is_write => {
                self.credits.release_units(sender, &mut self.entries[slot], Some(feedback.credit));
                if matches!(outcome, Outcome::Duplicate(_)) {
                    self.credits.record_duplicate(sender, self.entries[slot].writer.class);
                }
                self.routes[group.0 as usize].known_index = index;
                self.end_attempt(slot);
                self.confirm_leader(group, attempt);
                self.receive_outcome(slot, outcome, feedback);
            }
            Reply::Read(result) if matches!(entry.request, Request::Read(_)) => {
                self.end_attempt(slot);
                self.finish_read(slot, Ok((result, attempt)));
                self.confirm_leader(group, attempt);
            }
            Reply::Answer(answer) if matches!(entry.request, Request::Query(_)) => {
                self.end_attempt(slot);
                self.finish_client_request(slot, Ok(*answer));
                self.confirm_leader(group, attempt);
            }
            Reply::Refused(refusal) => {
                if is_write && refusal == Unavailability::Overloaded {
                    self.credits.release_units(
                        sender,
                        &mut self.entries[slot],
                        Some(LeaderFeedback::MIN_CREDIT),
                    );
                }
                self.fail_request(slot, convert_refusal(refusal));
                self.confirm_leader(group, attempt);
            }
            Reply::NotLeader { leader, term, voters } => {
                self.end_attempt(slot);
                self.apply_hint(group, sender, leader, term, voters);
                self.retry_request(slot);
            }
            Reply::Unknown
            | Reply::Applied { .. }
            | Reply::Read(_)
            | Reply::Answer(_)
            | Reply::UseLeader(_) => self.retry_lost_attempt(slot),
        }
    }

    fn receive_outcome(&mut self, slot: usize, outcome: Outcome, feedback: LeaderFeedback) {
        match &outcome {
            Outcome::Rejected(rejection) if !self.entries[slot].is_rejection_final(rejection) => {
                self.finish_client_request::<Outcome>(slot, Err(RouteError::Unknown));
            }
            Outcome::Rejected(StreamError::SessionExpired) => {
                self.discard_session_tag(slot);
                self.retry_request(slot);
            }
            Outcome::Rejected(StreamError::PossiblyRecreated(stream_id)) => {
                // No attempt was or will be executed, so the write can still choose its incarnation.
                if let Request::Write(command) = &mut self.entries[slot].request {
                    command.condition = Some(IncarnationCondition::Equals(*stream_id));
                }
                self.retry_request(slot);
            }
            // The name was free at some time during the request.
            Outcome::Rejected(StreamError::IncarnationMismatch)
                if self.entries[slot].has_implicit_condition =>
            {
                self.finish_client_request(slot, Ok(Outcome::Rejected(StreamError::NotFound)));
            }
            _ => {
                self.entries[slot].commit_microseconds = feedback.commit_microseconds;
                self.finish_client_request(slot, Ok(outcome));
            }
        }
    }

    /// Makes the next attempt of a write that was never executed a new request of the session.
    fn discard_session_tag(&mut self, slot: usize) {
        let entry = &mut self.entries[slot];
        if let Request::Write(StreamCommand { session, .. }) = &mut entry.request
            && let Some(expired_tag) = session.take()
        {
            self.routes[entry.group.0 as usize].finish_session_request(expired_tag.sequence);
        }
    }

    fn retry_request(&mut self, slot: usize) {
        match self.entries[slot].owner {
            Owner::Probe(_) => drop(self.remove_entry(slot)),
            _ => self.dispatch_request(slot),
        }
    }

    /// Abandons the current attempt without knowing its effect.
    pub(super) fn abandon_attempt(&mut self, slot: usize) -> Option<Attempt> {
        let was_sent = !self.entries[slot].awaits_grant;
        let attempt = self.end_attempt(slot)?;
        let entry = &mut self.entries[slot];
        entry.is_ambiguous |= was_sent && matches!(entry.request, Request::Write(_));
        if matches!(&entry.request, Request::Read(read) if read.subscribes) {
            self.abandoned_subscribes.insert(build_request_id(attempt.number, slot), entry.group);
            if self.abandoned_subscribes.len() > MAX_ABANDONED_SUBSCRIBE_COUNT {
                self.abandoned_subscribes.pop_first();
            }
        }
        Some(attempt)
    }

    /// Fails a request without waiting for the reply to its current attempt, if it has one.
    pub(super) fn abort_request(&mut self, slot: usize, error: RouteError) {
        self.cancel_attempt(slot);
        self.abandon_attempt(slot);
        self.fail_request(slot, error);
    }

    fn retry_lost_attempt(&mut self, slot: usize) {
        let Some(attempt) = self.abandon_attempt(slot) else { return };
        if attempt.is_at_follower {
            return self.fall_back_to_leader(slot, UseLeaderCause::Replica);
        }
        let entry = &self.entries[slot];
        if !matches!(entry.owner, Owner::Probe(_)) {
            self.routes[entry.group.0 as usize].clear_leader(attempt.node);
        }
        self.retry_request(slot);
    }

    /// Retries all attempts on `node`, after a link reset, a restart or silence.
    pub fn handle_node_failure(&mut self, node: NodeId) {
        self.peers.record_failure(node, self.now);
        self.delayed_streams.request_repetition();
        for route in &mut self.routes {
            route.clear_leader(node);
        }
        if !self.peers.has_attempts(node) {
            return;
        }
        let mut lost_attempts: Vec<_> = (self.entries.iter())
            .filter(|(_, entry)| matches!(entry.state, State::InFlight(attempt) if attempt.node == node))
            .map(|(slot, entry)| (!matches!(entry.owner, Owner::Probe(_)), entry.sequence, slot))
            .collect();
        // Probes end first, so that the searches that start here can probe `node` again.
        lost_attempts.sort_unstable();
        for (_, _, slot) in lost_attempts {
            self.retry_lost_attempt(slot);
        }
    }

    pub fn advance_timers(&mut self) {
        if self.now >= self.next_timeout_check {
            self.credits.advance_time(self.now + TIMEOUT_CHECK_INTERVAL - self.next_timeout_check);
            self.next_timeout_check = self.now + TIMEOUT_CHECK_INTERVAL;
            self.check_timeouts();
        }
        self.advance_searches();
    }

    fn check_timeouts(&mut self) {
        let mut overdue_slots = Vec::new();
        for (slot, entry) in &mut self.entries {
            let deadline = match entry.state {
                State::Queued { deadline } => deadline,
                State::Waiting => entry.deadline,
                State::InFlight(attempt) => {
                    if self.now + entry.attempt_timeout >= attempt.deadline + CREDIT_TIMEOUT {
                        self.credits.release_units(attempt.node, entry, None);
                    }
                    entry.deadline.min(attempt.deadline)
                }
                State::Finished => continue,
            };
            overdue_slots.extend((self.now >= deadline).then_some(slot));
        }
        for slot in overdue_slots {
            let entry = &mut self.entries[slot];
            if matches!(entry.state, State::Queued { .. }) {
                self.fail_request(slot, RouteError::Unavailable(UnavailableCause::Overloaded));
            } else if self.now >= entry.deadline {
                let cause = if entry.is_cold {
                    UnavailableCause::StorageUnavailable
                } else {
                    UnavailableCause::NoLeader
                };
                self.abort_request(slot, RouteError::Unavailable(cause));
            } else {
                if !matches!(entry.state, State::InFlight(Attempt { is_at_follower: true, .. })) {
                    entry.attempt_timeout = (2 * entry.attempt_timeout).min(MAX_ATTEMPT_TIMEOUT);
                }
                self.cancel_attempt(slot);
                self.retry_lost_attempt(slot);
            }
        }
        if self.entries.capacity() > RETAINED_SLOT_COUNT.max(8 * self.entries.len()) {
            self.entries.shrink_to_fit();
            self.results.shrink_to_fit();
        }
    }
}
