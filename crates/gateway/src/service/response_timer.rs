//! When an SSE response sends a heartbeat, and when it ends for a rotation or for its token.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tailwater_access::TokenValidity;
use tokio::time::{Instant, Sleep};

use crate::GatewayConfig;
use crate::client::Client;
use crate::guard::{get_tail_deadline, recheck_token};

/// Rotation is delayed by up to this fraction, so that readers do not reconnect at the same time.
const ROTATION_JITTER: f64 = 0.2;
/// A connection sends the heartbeats of all its responses in this many batches for each interval.
const HEARTBEAT_BATCH_COUNT: u32 = 16;

/// Why a [`ResponseTimer`] has fired.
pub enum TimerEvent {
    Heartbeat,
    End,
}

/// Events never reset it.
pub struct ResponseTimer {
    sleep: Pin<Box<Sleep>>,
    heartbeat_interval: Duration,
    rotation_time: Option<Instant>,
    allows_rotation: bool,
    token: TokenValidity,
}

impl ResponseTimer {
    /// The parameters are those of [`crate::protocol::request::ReadQuery`].
    pub fn new(
        config: &GatewayConfig,
        client: &Client,
        heartbeat_seconds: Option<u8>,
        token: TokenValidity,
    ) -> Self {
        let now = Instant::now();
        let add_jitter =
            |interval: Duration| interval.mul_f64(1.0 + rand::random_range(0.0..ROTATION_JITTER));
        let rotation_time = config.get_sse_rotation_interval().map(|interval| now + add_jitter(interval));
        let mut timer = Self {
            sleep: Box::pin(tokio::time::sleep_until(now)),
            heartbeat_interval: heartbeat_seconds
                .map_or(config.sse_heartbeat_interval, |seconds| Duration::from_secs(seconds.into())),
            rotation_time: rotation_time.into_iter().chain(get_tail_deadline(&token)).min(),
            allows_rotation: rotation_time.is_some(),
            token,
        };
        timer.schedule_heartbeat(client, now);
        timer
    }

    /// Starts loading the timer into the CPU cache.
    pub fn prefetch_state(&self) {
        tailwater_types::cpu_cache::prefetch_value(&*self.sleep);
    }

    pub fn is_elapsed(&self) -> bool {
        self.sleep.is_elapsed()
    }

    /// The timer fires later than this becomes true: at its next tick after an expiry, and at a heartbeat after a
    /// revocation. A response therefore calls this for each delivery.
    pub fn has_token_ended(&self) -> bool {
        recheck_token(&self.token).is_err()
    }

    pub fn poll_deadline(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.sleep.as_mut().poll(context)
    }

    /// Replaces the next heartbeat or end by `deadline`.
    pub fn set_deadline(&mut self, deadline: Instant) {
        self.sleep.as_mut().reset(deadline);
    }

    /// Handles an elapsed timer. After a heartbeat, it runs again. `claim_rotation` can bring the rotation forward.
    pub fn take_event(&mut self, client: &Client, claim_rotation: impl FnOnce() -> bool) -> TimerEvent {
        // Other nodes then probably have such a backlog too.
        let has_waiting_tails = || client.get_budgets().unverified_tails.get_used_bytes() > 0;
        let now = Instant::now();
        if self.rotation_time.is_some_and(|time| now >= time)
            || self.has_token_ended()
            || (self.allows_rotation && !has_waiting_tails() && claim_rotation())
        {
            return TimerEvent::End;
        }
        self.schedule_heartbeat(client, now);
        TimerEvent::Heartbeat
    }

    fn schedule_heartbeat(&mut self, client: &Client, now: Instant) {
        let period = self.heartbeat_interval / HEARTBEAT_BATCH_COUNT;
        let heartbeat_time = client.align_time(now + self.heartbeat_interval, period);
        self.set_deadline(self.rotation_time.map_or(heartbeat_time, |time| time.min(heartbeat_time)));
    }
}
