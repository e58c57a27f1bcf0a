//! The stages of an append: histograms, `Server-Timing` and the log of slow requests.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use tailwater_router::RequestTiming;
use tailwater_types::StreamName;

use super::StreamService;

const SLOW_APPEND_DURATION: Duration = Duration::from_millis(250);
/// Each worker logs at most one slow append in this time.
const SLOW_LOG_INTERVAL: Duration = Duration::from_secs(1);
const MAX_TRACEPARENT_BYTES: usize = 128;

/// What a request says about its own diagnosis.
#[derive(Debug, Default)]
pub struct TraceOptions {
    traceparent: Option<String>,
    requests_timing: bool,
}

impl TraceOptions {
    /// Returns `None` for a request without such headers. The names in `headers` are in lower case.
    pub fn parse<'a>(headers: impl Iterator<Item = (&'a str, &'a [u8])>) -> Option<Rc<Self>> {
        let mut options = None::<Self>;
        let is_traceparent = |value: &[u8]| {
            value.len() <= MAX_TRACEPARENT_BYTES
                && value.iter().all(|byte| byte.is_ascii_hexdigit() || *byte == b'-')
        };
        let is_timing_preference = |token: &[u8]| token.trim_ascii().eq_ignore_ascii_case(b"server-timing");
        for (name, value) in headers {
            match name {
                "traceparent" if is_traceparent(value) => {
                    options.get_or_insert_default().traceparent = Some(String::from_utf8_lossy(value).into());
                }
                "prefer" if value.split(|&byte| byte == b',').any(is_timing_preference) => {
                    options.get_or_insert_default().requests_timing = true;
                }
                _ => {}
            }
        }
        options.map(Rc::new)
    }
}

/// When a worker last logged a slow append.
#[derive(Default)]
pub(super) struct SlowLog(Cell<Option<Instant>>);

impl SlowLog {
    fn take_turn(&self) -> bool {
        let is_due = self.0.get().is_none_or(|time| time.elapsed() >= SLOW_LOG_INTERVAL);
        if is_due {
            self.0.set(Some(Instant::now()));
        }
        is_due
    }
}

impl StreamService {
    /// Records an append to `name` that took `total`. Returns the value of `Server-Timing`, if `trace` requests it.
    pub(super) fn record_timing(
        &self,
        name: &StreamName,
        total: Duration,
        timing: RequestTiming,
        trace: Option<&TraceOptions>,
    ) -> Option<Box<str>> {
        let commit = Duration::from_micros(timing.commit_microseconds.into()).min(total);
        let queue = Duration::from_millis(timing.queue_milliseconds.into()).min(total - commit);
        let forward = total - commit - queue;
        self.metrics.append_duration.record_duration(total);
        self.metrics.queue_duration.record_duration(queue);
        self.metrics.forward_duration.record_duration(forward);
        let convert_durations = || [total, queue, forward, commit].map(|time| time.as_micros() as f64 / 1e3);
        let leader = timing.leader.0;
        if total >= SLOW_APPEND_DURATION && self.slow_log.take_turn() {
            let [total_ms, queue_ms, forward_ms, commit_ms] = convert_durations();
            let traceparent = trace.and_then(|trace| trace.traceparent.as_deref());
            let (stream, group) = (name.as_str(), self.router.find_group(name).map(|group| group.0));
            tracing::warn!(
                stream,
                group,
                total_ms,
                queue_ms,
                forward_ms,
                commit_ms,
                leader,
                traceparent,
                "slow append"
            );
        }
        trace.is_some_and(|trace| trace.requests_timing).then(|| {
            let [total, queue, forward, commit] = convert_durations();
            format!("queue;dur={queue}, forward;dur={forward}, commit;dur={commit};desc=\"node {leader}\", total;dur={total}").into()
        })
    }
}
