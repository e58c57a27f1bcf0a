//! Settings and limits of one worker's gateway.

use std::time::Duration;

use tailwater_types::{ClusterId, ClusterSetting, SettingOverrides};

use crate::AccessConfig;

/// Settings of one worker's gateway.
#[derive(Debug, Clone)]
pub struct GatewayConfig {
    /// Distinguishes this cluster's entity tags from those of another one.
    pub cluster_id: ClusterId,
    /// Who may send requests.
    pub access: AccessConfig,
    /// `streams.retention`, by which a change of a stream's expiry counts as earlier or later.
    pub retention: Duration,
    /// How long a long-poll waits for bytes before it is answered with 204.
    pub long_poll_timeout: Duration,
    /// Age at which an SSE response is ended so that the client reconnects. `None` never ends it.
    pub sse_rotation_interval: Option<Duration>,
    /// They take precedence over the two values above.
    pub overrides: SettingOverrides,
    /// Interval between the comment lines that keep an SSE response alive in proxies.
    pub sse_heartbeat_interval: Duration,
    /// Time without progress after which a request head, request body or response is abandoned.
    pub client_timeout: Duration,
    /// Time without a request after which a connection is closed.
    pub idle_timeout: Duration,
    /// How long a new token waits for its connection's earlier ones, and then for other connections. A client whose own
    /// timeout expires first gets no `Retry-After`, and returns at once. The Python client's is 2 s.
    pub token_queue_timeout: Duration,
    /// How long the new token of a live read waits in all. Only a waiting reader can go first when its
    /// stream gets an append, so only clients that time out shorten this, to twice `token_queue_timeout`.
    pub tail_token_queue_timeout: Duration,
    /// Most open connections on this worker. Further ones get only health checks, metrics and 503.
    pub max_connection_count: usize,
    /// Most SSE responses and waiting long-polls on this worker. Further ones are answered with 503.
    pub max_tail_count: usize,
    /// The unit of [`crate::ClientBudgets`]: requests, responses and slow clients hold about eight times this.
    pub max_buffered_body_bytes: usize,
}

impl GatewayConfig {
    pub(crate) fn get_long_poll_timeout(&self) -> Duration {
        self.overrides.get_duration(ClusterSetting::LongPollTimeout, self.long_poll_timeout)
    }

    pub(crate) fn get_sse_rotation_interval(&self) -> Option<Duration> {
        let configured_interval = self.sse_rotation_interval.unwrap_or_default();
        Some(self.overrides.get_duration(ClusterSetting::SseRotationInterval, configured_interval))
            .filter(|interval| !interval.is_zero())
    }

    /// Returns how many connections may carry live reads. An eighth is reserved for all other requests.
    pub fn get_max_tail_connection_count(&self) -> usize {
        self.max_connection_count - self.max_connection_count / 8
    }
}

impl Default for GatewayConfig {
    fn default() -> Self {
        Self {
            cluster_id: ClusterId::default(),
            access: AccessConfig::default(),
            retention: Duration::from_hours(90 * 24),
            long_poll_timeout: Duration::from_secs(20),
            sse_rotation_interval: Some(Duration::from_secs(60)),
            overrides: SettingOverrides::default(),
            sse_heartbeat_interval: Duration::from_secs(15),
            client_timeout: Duration::from_secs(30),
            idle_timeout: Duration::from_secs(300),
            token_queue_timeout: Duration::from_millis(900),
            tail_token_queue_timeout: Duration::from_secs(20),
            max_connection_count: 100_000,
            max_tail_count: 200_000,
            max_buffered_body_bytes: 128 << 20,
        }
    }
}
