//! One worker's view of the path to one node, and the decision to relay it.

use std::time::Duration;

use tailwater_types::NodeId;

/// A path in use is probed at this interval.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// A direct path is suspect when no probe was answered for this long.
const DIRECT_TIMEOUT: Duration = Duration::from_millis(300);
/// A relay is abandoned when no probe through it was answered for this long.
const RELAY_TIMEOUT: Duration = Duration::from_millis(700);
/// The search for a relay has a round at an interval between these, which grows with its age.
const SEARCH_INTERVAL_RANGE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
/// A relayed answer counts only if no direct one follows this soon. A paused node sends both when it resumes.
const SWITCH_DELAY: Duration = Duration::from_millis(60);
/// Traffic returns to a direct path that has worked for this long.
const RECOVERY_DELAY: Duration = Duration::from_secs(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// A period in which all messages to a node pass through one relay.
#[derive(Debug, Clone, Copy)]
pub(super) struct Session {
    pub relay: NodeId,
    pub number: u64,
    pub next_sequence: u64,
    answered_at: Duration,
}

/// What the owner of a [`Path`] must do.
#[derive(Debug, Clone, Copy)]
pub(super) enum PathAction {
    /// Probe the direct path, and the session's relay or else some candidates.
    Probe,
    Start(NodeId),
    End,
}

#[derive(Debug, Default)]
pub(super) struct Path {
    pub session: Option<Session>,
    used_at: Duration,
    next_probe_at: Duration,
    /// When the first direct probe after the last direct answer was sent.
    unanswered_since: Option<Duration>,
    /// The first direct answer since the path was last suspect.
    working_since: Option<Duration>,
    /// A relay that has delivered an answer while the direct path was suspect, and when.
    candidate: Option<(NodeId, Duration)>,
}

impl Path {
    /// Notes a message. Returns whether a direct probe must accompany it, and so share its write.
    pub fn record_use(&mut self, now: Duration) -> bool {
        self.used_at = now;
        let is_due = now >= self.next_probe_at && self.session.is_none() && !self.is_suspect(now);
        if is_due {
            self.record_probe(now, PROBE_INTERVAL);
        }
        is_due
    }

    pub fn record_direct_answer(&mut self, now: Duration) {
        (self.unanswered_since, self.candidate) = (None, None);
        self.working_since.get_or_insert(now);
    }

    pub fn record_relayed_answer(&mut self, relay: NodeId, now: Duration) {
        let is_suspect = self.is_suspect(now);
        match &mut self.session {
            Some(session) if session.relay == relay => session.answered_at = now,
            None if is_suspect => _ = self.candidate.get_or_insert((relay, now)),
            _ => {}
        }
    }

    pub fn start_session(&mut self, relay: NodeId, number: u64, now: Duration) {
        self.session = Some(Session { relay, number, next_sequence: 0, answered_at: now });
        self.next_probe_at = now;
    }

    pub fn is_working(&self, now: Duration) -> bool {
        self.working_since.is_some() && !self.is_suspect(now)
    }

    pub fn is_idle(&self, now: Duration) -> bool {
        now >= self.used_at + IDLE_TIMEOUT
    }

    pub fn take_action(&mut self, now: Duration) -> Option<PathAction> {
        let is_suspect = self.is_suspect(now);
        if is_suspect && self.working_since.take().is_some() {
            self.next_probe_at = now;
        }
        let interval = if let Some(session) = &self.session {
            let has_recovered = self.working_since.is_some_and(|time| now >= time + RECOVERY_DELAY);
            if has_recovered || now >= session.answered_at + RELAY_TIMEOUT {
                self.unanswered_since =
                    self.unanswered_since.map(|time| time.max(now.saturating_sub(DIRECT_TIMEOUT)));
                return Some(PathAction::End);
            }
            PROBE_INTERVAL
        } else if let Some((relay, _)) = self.candidate.take_if(|(_, time)| now >= *time + SWITCH_DELAY) {
            return Some(PathAction::Start(relay));
        } else {
            let search_age = now - self.unanswered_since.filter(|_| is_suspect)?;
            (search_age / 16).clamp(SEARCH_INTERVAL_RANGE.0, SEARCH_INTERVAL_RANGE.1)
        };
        (now >= self.next_probe_at).then(|| {
            self.record_probe(now, interval);
            PathAction::Probe
        })
    }

    fn is_suspect(&self, now: Duration) -> bool {
        self.unanswered_since.is_some_and(|time| now >= time + DIRECT_TIMEOUT)
    }

    fn record_probe(&mut self, now: Duration, interval: Duration) {
        self.next_probe_at = now + interval;
        self.unanswered_since.get_or_insert(now);
    }
}
