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

#[derive(Debug)]
pub(crate) struct Endpoint {
    /// Has no trailing slash.
    pub url: String,
    pub batch_queue: BatchQueue,
    health: Mutex<Health>,
    /// Tells the attempts in flight to move to another endpoint. Each of them has a receiver.
    failover: watch::Sender<()>,
}

#[derive(Debug, Default)]
struct Health {
    is_suspended: bool,
    is_listed_as_unready: bool,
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

    /// Registers an attempt. The endpoint is monitored while the receiver exists, and while it is suspended.
    pub fn watch_failover(self: &Arc<Self>, state: &Arc<ClientState>) -> watch::Receiver<()> {
        let (mut health, probe_time) = (self.health.lock(), Instant::now() + SILENCE_TIMEOUT);
        health.next_probe_time = Some(health.next_probe_time.unwrap_or(probe_time).min(probe_time));
        // A task is also finished when its runtime has been dropped. The client may outlive that.
        if health.monitor.as_ref().is_none_or(JoinHandle::is_finished) {
            health.monitor = Some(tokio::spawn(self.clone().monitor_health(Arc::downgrade(state))));
        }
        self.failover.subscribe()
    }

    /// Moves the attempts in flight, unless no other endpoint is available.
    pub fn fail_over(&self, state: &ClientState) {
        if state.routes.has_available_endpoint() {
            self.failover.send_replace(());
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
            if is_due && !self.send_probe(&state).await {
                state.routes.mark_stale();
                state.refresh_routes();
                self.fail_over(&state);
            }
        }
    }

    /// Returns whether the endpoint is ready.
    async fn check_readiness(&self, state: &ClientState) -> bool {
        let Ok(request) = state.build_http_request(self, &Request::new(Method::GET, "/readyz")) else {
            return true;
        };
        state.send_alone(self, request).await.is_ok_and(|response| !response.status.is_server_error())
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

    /// Updates `is_suspended`, and returns whether the probe has passed.
    async fn send_probe(self: &Arc<Self>, state: &Arc<ClientState>) -> bool {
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
        let is_ready = tokio::select! {
            biased;
            is_ready = self.check_readiness(state) => is_ready,
            probe_timeout = wait_for_timeout => {
                // The round trip may have grown, so the next probe waits longer.
                self.health.lock().min_response_time = Some(probe_timeout);
                false
            }
        };
        let mut health = self.health.lock();
        health.is_suspended = !is_ready;
        health.next_probe_time = Some(Instant::now() + PROBE_INTERVAL);
        is_ready
    }
}
