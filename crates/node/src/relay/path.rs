//! One worker's view of the path to one node, and the decision to relay it.

use std::time::Duration;

use tailwater_types::NodeId;

/// A path in use is probed at this interval.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// A direct path is suspect when no probe was answered for this long.
const DIRECT_TIMEOUT: Duration = Duration::from_millis(300);
/// A congested path is not cut, and leaving it loses messages and starts elections. So the timeouts are at
/// least this multiple of the path's recent delay, which counts up to [`MAX_DELAY`].
const DELAY_FACTOR: u32 = 3;
const MAX_DELAY: Duration = Duration::from_millis(400);
/// A relay is abandoned when no probe through it was answered for this long.
const RELAY_TIMEOUT: Duration = Duration::from_millis(700);
/// The search for a relay has a round at an interval between these, which grows with its age.
const SEARCH_INTERVAL_RANGE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
/// A search that has found no relay for this long needs more candidates.
const FIRST_SEARCH_DURATION: Duration = Duration::from_millis(400);
/// A relayed answer counts only if no direct one follows this soon. A paused node sends both when it resumes.
const SWITCH_DELAY: Duration = Duration::from_millis(60);
/// Traffic returns to a direct path that has worked for this long.
const RECOVERY_DELAY: Duration = Duration::from_secs(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// A period in which all messages to a node pass through one relay.
#[derive(Debug, Clone, Copy)]
pub(super) struct RelaySession {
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
    pub session: Option<RelaySession>,
    /// See [`crate::forwarding::ANSWER_SUPPRESSION_DURATION`].
    pub answer_suppression_end: Duration,
    used_at: Duration,
    next_probe_at: Duration,
    /// When the first direct probe after the last direct answer was sent.
    unanswered_since: Option<Duration>,
    /// The longest wait for a direct answer. Each answer reduces it by a sixteenth.
    recent_delay: Duration,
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
        let delay = self.unanswered_since.map_or(Duration::ZERO, |time| now.saturating_sub(time));
        self.recent_delay = delay.min(MAX_DELAY).max(self.recent_delay * 15 / 16);
        (self.unanswered_since, self.candidate) = (None, None);
        self.working_since.get_or_insert(now);
    }

    /// Notes that the direct path is congested. Leaving it would send its backlog a second time.
    pub fn record_backlog(&mut self, now: Duration) {
        (self.recent_delay, self.candidate) = (MAX_DELAY, None);
        self.unanswered_since = self.unanswered_since.map(|_| now);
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
        self.session = Some(RelaySession { relay, number, next_sequence: 0, answered_at: now });
        self.next_probe_at = now;
    }

    pub fn is_working(&self, now: Duration) -> bool {
        self.working_since.is_some() && !self.is_suspect(now)
    }

    /// Returns whether the direct path has been suspect for [`FIRST_SEARCH_DURATION`].
    pub fn is_search_overdue(&self, now: Duration) -> bool {
        self.is_suspect(now.saturating_sub(FIRST_SEARCH_DURATION))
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
            if has_recovered || now >= session.answered_at + self.extend_timeout(RELAY_TIMEOUT) {
                self.unanswered_since = self
                    .unanswered_since
                    .map(|time| time.max(now.saturating_sub(self.extend_timeout(DIRECT_TIMEOUT))));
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

    pub fn is_suspect(&self, now: Duration) -> bool {
        self.unanswered_since.is_some_and(|time| now >= time + self.extend_timeout(DIRECT_TIMEOUT))
    }

    fn extend_timeout(&self, timeout: Duration) -> Duration {
        timeout.max(self.recent_delay * DELAY_FACTOR)
    }

    fn record_probe(&mut self, now: Duration, interval: Duration) {
        self.next_probe_at = now + interval;
        self.unanswered_since.get_or_insert(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends a probe at `now` whose direct answer takes `delay_ms`, while a relay answers at once.
    /// Returns whether the path would change.
    fn run_probe(path: &mut Path, now: &mut Duration, delay_ms: u64) -> bool {
        assert!(path.record_use(*now));
        let mut starts_relay = false;
        for _ in 0..delay_ms / 20 {
            *now += Duration::from_millis(20);
            path.record_relayed_answer(NodeId(3), *now);
            starts_relay |= matches!(path.take_action(*now), Some(PathAction::Start(_)));
        }
        path.record_direct_answer(*now);
        *now += PROBE_INTERVAL;
        starts_relay
    }

    #[test]
    fn keep_congested_path_and_leave_suddenly_silent_one() {
        let (mut path, mut now) = (Path::default(), Duration::ZERO);
        for delay_ms in [100, 200, 500, 100, 900].into_iter().chain([0; 30]) {
            assert!(
                !run_probe(&mut path, &mut now, delay_ms),
                "the path changed at a delay of {delay_ms} ms"
            );
        }
        assert!(run_probe(&mut path, &mut now, 400));
    }
}
