//! The faults that a store can have.

use std::time::Duration;

use object_store::path::Path;

/// The active faults, and a record of the requests to a [`crate::FaultyStore`].
///
/// A test that needs no seed uses the flags and counts. A request takes its delays and probabilities when
/// it starts, and is subject to the others when it arrives.
#[derive(Debug, Default, Clone)]
pub struct StoreState {
    /// The delay of each PUT and GET.
    pub latency: Duration,
    /// Makes the latency log-normal, with `latency` as its median and this multiple as its 99th percentile.
    pub latency_p99_factor: Option<f64>,
    /// Each request and each response takes a uniform time of up to half of this.
    pub max_round_trip_time: Duration,
    /// The share of requests that also wait for up to `extra_delay`.
    pub slow_probability: f64,
    /// See `slow_probability`.
    pub extra_delay: Duration,
    /// PUTs and GETs that start while this is set never finish.
    pub is_stalled: bool,
    /// Requests wait until this is cleared, and then proceed.
    pub is_paused: bool,
    /// PUTs and GETs fail as with 403.
    pub is_forbidden: bool,
    /// Requests fail as with 503.
    pub is_down: bool,
    /// Larger PUTs fail without effect.
    pub max_put_bytes: Option<usize>,
    /// Larger ranges fail.
    pub max_get_bytes: Option<u64>,
    /// A GET whose path contains this text fails.
    pub unreadable_path: Option<&'static str>,
    /// A HEAD whose path contains this text fails.
    pub failed_head_path: Option<&'static str>,
    /// A recursive listing whose prefix contains this text fails.
    pub failed_list_path: Option<&'static str>,
    /// The GETs that `max_get_bytes` and `unreadable_path` select never finish, instead of failing.
    pub stalls_unreadable_gets: bool,
    /// The rate of a link that concurrent PUTs share equally.
    pub put_bytes_per_second: Option<usize>,
    /// The share of requests that fail without effect.
    pub error_probability: f64,
    /// The share of requests that fail, and take effect seconds later.
    pub late_probability: f64,
    /// The share of requests that take effect and then fail.
    pub ambiguous_probability: f64,
    /// The share of GETs that return one inverted bit.
    pub corrupt_probability: f64,
    /// This many GETs fail.
    pub failed_get_count: usize,
    /// This many PUTs take effect and then fail.
    pub ambiguous_put_count: usize,
    /// This many GETs return an inverted bit in their middle byte.
    pub corrupt_get_count: usize,
    /// This many keys of batch DELETEs fail.
    pub failed_delete_count: usize,
    /// Each listing waits this long.
    pub list_latency: Duration,
    /// A recursive listing whose prefix contains this text waits this long for each entry.
    pub slow_list_path: Option<(&'static str, Duration)>,
    /// This many listings never answer.
    pub stalled_list_count: usize,
    /// Every PUT overwrites, as if the store ignored `If-None-Match`.
    pub ignores_put_mode: bool,
    /// Every conditional PUT fails, as if the store did not implement `If-None-Match`.
    pub refuses_put_mode: bool,
    /// A PUT whose path contains this text has no effect. It succeeds, or reports a conflict if it is conditional.
    pub dropped_put_path: Option<&'static str>,
    /// The DELETE of this path is forbidden, like that of a locked object.
    pub locked_path: Option<&'static str>,
    /// Each listing has its first key at its end, like a store that lists in any order.
    pub is_listing_rotated: bool,
    /// The number of GETs.
    pub get_count: usize,
    /// The number of listings.
    pub list_count: usize,
    /// The path and size of every PUT.
    pub puts: Vec<(Path, usize)>,
}
