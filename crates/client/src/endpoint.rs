//! One server URL, and the detection of its failure.
//!
//! A slow response proves nothing, because a long-poll or an election also takes time. An endpoint that is
//! silent while requests wait is therefore probed with `GET /readyz`, and suspended if the probe fails.

use std::sync::{Arc, Weak};
use std::time::Duration;

use http::Method;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::batch::BatchQueue;
use crate::client::ClientState;
use crate::message::Request;

const SILENCE_TIMEOUT: Duration = Duration::from_millis(50);
/// The interval between probes while only long-polls wait, or the endpoint is suspended.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A probe may need a TCP and a TLS handshake.
const PROBE_ROUND_TRIPS: u32 = 5;
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(150);
/// The same for a node of the route map. It gets the requests for the groups that it leads, which no other node can
/// complete before an election, and that begins after 700 ms of silence. See `journal/tail-on-small-machines.md`.
const MIN_LEADER_PROBE_TIMEOUT: Duration = Duration::from_millis(600);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A younger live read can still be waiting for a leader that a cut-off node does not reach.
const LIVE_OPENING_TIME: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct Endpoint {
    /// Has no trailing slash.
    pub url: String,
    pub batch_queue: BatchQueue,
    health: Mutex<Health>,
    /// Tells the attempts in flight to move to another endpoint. Each of them has a receiver.
    failover: watch::Sender<FailoverCause>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum FailoverCause {
    /// The route map or a probe says so, or the endpoint refuses new connections.
    #[default]
    Unready,
    Silent,
}

/// The registration of one attempt.
pub(crate) struct FailoverWatch {
    endpoint: Arc<Endpoint>,
    causes: watch::Receiver<FailoverCause>,
    start_time: Instant,
}

impl FailoverWatch {
    /// Returns when the attempt should move to another endpoint.
    ///
    /// An unready node still serves its tails, and ends them at a rate that the others can take. An attempt that
    /// `is_live` therefore stays for as long again as it has been open, unless the endpoint is silent.
    pub async fn wait_for_failover(&mut self, is_live: bool) {
        while self.causes.changed().await.is_ok() {
            let delay = self.start_time.elapsed().saturating_sub(LIVE_OPENING_TIME);
            if !is_live || delay.is_zero() {
                return;
            }
            let silence = self.causes.wait_for(|cause| *cause == FailoverCause::Silent);
            if timeout(delay, silence).await.is_ok() || !self.endpoint.is_available() {
                return;
            }
        }
    }
}

#[derive(Debug, Default)]
struct Health {
    is_suspended: bool,
    is_listed_as_unready: bool,
    /// Whether the route map says that the node is about to stop, but still leads its groups.
    is_draining: bool,
    /// Postponed by each response.
    next_probe_time: Option<Instant>,
    last_response_time: Option<Instant>,
    last_body_time: Option<Instant>,
    /// An upper bound of the round trip.
    min_response_time: Option<Duration>,
    monitor: Option<JoinHandle<()>>,
}

impl Endpoint {
    pub fn new(url: String) -> Arc<Self> {
        let (batch_queue, health, failover) = Default::default();
        Arc::new(Self { url, batch_queue, health, failover })
    }

    pub fn is_available(&self) -> bool {
        let health = self.health.lock();
        !health.is_suspended && !health.is_listed_as_unready
    }

    /// Like [`Self::is_available`], but a draining node gets no new live read.
    pub fn accepts_request(&self, is_live_read: bool) -> bool {
        self.is_available() && !(is_live_read && self.health.lock().is_draining)
    }

    pub fn is_suspended(&self) -> bool {
        self.health.lock().is_suspended
    }

    /// Avoids the endpoint until it passes a probe.
    pub fn suspend(&self) {
        self.health.lock().is_suspended = true;
    }

    /// Returns whether the endpoint has just become unready.
    pub fn set_listed_readiness(&self, is_ready: bool) -> bool {
        !std::mem::replace(&mut self.health.lock().is_listed_as_unready, !is_ready) && !is_ready
    }

    pub fn set_draining(&self, is_draining: bool) {
        let mut health = self.health.lock();
        // The 503 of a probe may have arrived before the route map.
        if !std::mem::replace(&mut health.is_draining, is_draining) && is_draining && health.is_suspended {
            health.next_probe_time = None;
        }
    }

    pub fn record_response(&self, send_time: Instant) {
        let (mut health, now) = (self.health.lock(), Instant::now());
        (health.last_response_time, health.next_probe_time) = (Some(now), Some(now + PROBE_INTERVAL));
        health.min_response_time =
            Some(health.min_response_time.unwrap_or(Duration::MAX).min(now - send_time));
    }

    /// Records that a body is arriving, which can delay a probe on a slow link. Returns the current time.
    pub fn record_body_bytes(&self) -> Instant {
        let (mut health, now) = (self.health.lock(), Instant::now());
        (health.last_body_time, health.next_probe_time) = (Some(now), Some(now + PROBE_INTERVAL));
        now
    }

    /// Registers an attempt. The endpoint is monitored while the result exists, and while it is suspended.
    pub fn watch_failover(self: &Arc<Self>, state: &Arc<ClientState>) -> FailoverWatch {
        let (mut health, probe_time) = (self.health.lock(), Instant::now() + SILENCE_TIMEOUT);
        health.next_probe_time = Some(health.next_probe_time.unwrap_or(probe_time).min(probe_time));
        // A task is also finished when its runtime has been dropped. The client may outlive that.
        if health.monitor.as_ref().is_none_or(JoinHandle::is_finished) {
            health.monitor = Some(tokio::spawn(self.clone().monitor_health(Arc::downgrade(state))));
        }
        FailoverWatch {
            endpoint: self.clone(),
            causes: self.failover.subscribe(),
            start_time: Instant::now(),
        }
    }

    /// Moves the attempts in flight, unless no other endpoint is available.
    pub fn fail_over(&self, state: &ClientState, cause: FailoverCause) {
        if state.routes.has_available_endpoint() {
            self.failover.send_replace(cause);
        }
    }

    async fn monitor_health(self: Arc<Self>, state: Weak<ClientState>) {
        loop {
            sleep(SILENCE_TIMEOUT).await;
            let Some(state) = state.upgrade() else { return };
            let is_due = {
                let mut health = self.health.lock();
                if !health.is_suspended && self.failover.is_closed() {
                    health.monitor = None;
                    return;
                }
                health.next_probe_time <= Some(Instant::now())
            };
            if is_due && let Err(cause) = self.send_probe(&state).await {
                state.routes.mark_stale();
                state.refresh_routes();
                self.fail_over(&state, cause);
            }
        }
    }

    /// Returns whether the endpoint is ready, or is draining and alive.
    async fn check_readiness(&self, state: &ClientState) -> bool {
        let Ok(request) = state.build_http_request(self, &Request::new(Method::GET, "/readyz")) else {
            return true;
        };
        let result = state.send_alone(self, request).await;
        result.is_ok_and(|response| !response.status.is_server_error() || self.health.lock().is_draining)
    }

    /// Before the endpoint's first response, returns the response time of the first other one that is ready.
    async fn estimate_round_trip(self: &Arc<Self>, state: &Arc<ClientState>) -> Duration {
        if let Some(round_trip) = self.health.lock().min_response_time {
            return round_trip;
        }
        let (start_time, mut probes) = (Instant::now(), JoinSet::new());
        for other in state.routes.configured_endpoints.iter().filter(|other| !Arc::ptr_eq(other, self)) {
            let (other, state) = (other.clone(), state.clone());
            probes.spawn(timeout(MAX_PROBE_TIMEOUT, async move { other.check_readiness(&state).await }));
        }
        while let Some(result) = probes.join_next().await {
            if matches!(result, Ok(Ok(true))) {
                return start_time.elapsed();
            }
        }
        MAX_PROBE_TIMEOUT
    }

    /// Returns when no body bytes have arrived for `duration` after `start_time`, and from a leader no response either.
    /// A probe waits behind the other input of a busy node, and a failover would only send a leader the same requests
    /// again, through its peers.
    async fn wait_for_silence(&self, start_time: Instant, duration: Duration, is_leader: bool) {
        let get_deadline = || {
            let health = self.health.lock();
            let last_time = health.last_body_time.max(health.last_response_time.filter(|_| is_leader));
            last_time.map_or(start_time, |time| time.max(start_time)) + duration
        };
        while Instant::now() < get_deadline() {
            sleep_until(get_deadline()).await;
        }
    }

    /// Updates `is_suspended`.
    async fn send_probe(self: &Arc<Self>, state: &Arc<ClientState>) -> Result<(), FailoverCause> {
        let start_time = Instant::now();
        let wait_for_timeout = async {
            let round_trip = self.estimate_round_trip(state).await;
            let probe_timeout = (round_trip * PROBE_ROUND_TRIPS).clamp(MIN_PROBE_TIMEOUT, MAX_PROBE_TIMEOUT);
            let is_leader = state.routes.is_routed_to(self);
            let duration =
                if is_leader { probe_timeout.max(MIN_LEADER_PROBE_TIMEOUT) } else { probe_timeout };
            self.wait_for_silence(start_time, duration, is_leader).await;
            probe_timeout
        };
        let result = tokio::select! {
            biased;
            is_ready = self.check_readiness(state) => is_ready.then_some(()).ok_or(FailoverCause::Unready),
            probe_timeout = wait_for_timeout => {
                // The round trip may have grown, so the next probe waits longer.
                self.health.lock().min_response_time = Some(probe_timeout);
                Err(FailoverCause::Silent)
            }
        };
        let mut health = self.health.lock();
        health.is_suspended = result.is_err();
        health.next_probe_time = Some(Instant::now() + PROBE_INTERVAL);
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds from the first of `causes`, which are a second apart, until the attempt moves.
    async fn measure_failover(
        is_live: bool,
        age_seconds: u64,
        causes: &[FailoverCause],
        recovers: bool,
    ) -> Option<u64> {
        let endpoint = Endpoint::new("http://localhost".into());
        let (receiver, start_time) = (endpoint.failover.subscribe(), Instant::now());
        let mut watch = FailoverWatch { endpoint: endpoint.clone(), causes: receiver, start_time };
        let send_causes = async {
            sleep(Duration::from_secs(age_seconds)).await;
            for &cause in causes {
                endpoint.set_listed_readiness(false);
                endpoint.failover.send_replace(cause);
                sleep(Duration::from_secs(1)).await;
            }
            endpoint.set_listed_readiness(recovers);
            sleep(Duration::from_hours(1)).await;
        };
        tokio::select! {
            () = watch.wait_for_failover(is_live) => Some(start_time.elapsed().as_secs() - age_seconds),
            () = send_causes => None,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn keep_old_live_read_on_unready_endpoint_until_it_is_silent() {
        use FailoverCause::{Silent, Unready};
        assert_eq!(measure_failover(false, 60, &[Unready], false).await, Some(0));
        assert_eq!(measure_failover(true, 1, &[Unready], false).await, Some(0));
        assert_eq!(measure_failover(true, 60, &[Unready], false).await, Some(58));
        assert_eq!(measure_failover(true, 60, &[Unready, Unready], true).await, None);
        assert_eq!(measure_failover(true, 60, &[Silent], false).await, Some(0));
        assert_eq!(measure_failover(true, 60, &[Unready, Unready, Silent], false).await, Some(2));
    }
}
