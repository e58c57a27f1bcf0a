//! The faults that `PUT /_faults` sets.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use s3s::{S3Result, s3_error};
use serde::Deserialize;
use tailwater_faulty_store::{Fault, FaultInjector, RequestKind, StoreState};

const STALL_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_LATENCY_MS: f64 = 3_600_000.0;

/// The body of `PUT /_faults`.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Latency is log-normal. With only one percentile given, see [`Self::get_percentiles_ms`].
    latency_p50_ms: Option<f64>,
    latency_p99_ms: Option<f64>,
    /// The fraction of requests that fail without effect.
    error_rate: f64,
    /// The fraction of requests that take effect and then fail.
    ambiguous_error_rate: f64,
    /// The fraction of GET responses with one inverted bit.
    corrupt_read_rate: f64,
    /// Requests wait until this is cleared, and then proceed.
    stall: bool,
    /// Requests fail with 503.
    outage: bool,
    /// For each access key ID, the size above which its PUTs fail without effect.
    max_put_bytes: BTreeMap<String, u64>,
}

impl Faults {
    /// Parses and validates `json`. The error names the invalid field.
    pub fn parse_json(json: &[u8]) -> Result<Self, String> {
        let faults: Self = serde_json::from_slice(json).map_err(|error| error.to_string())?;
        let (p50, p99) = faults.get_percentiles_ms();
        let ranges = [
            ("error_rate", faults.error_rate, 0.0..=1.0),
            ("ambiguous_error_rate", faults.ambiguous_error_rate, 0.0..=1.0),
            ("corrupt_read_rate", faults.corrupt_read_rate, 0.0..=1.0),
            ("latency_p50_ms", p50, 0.0..=MAX_LATENCY_MS),
            ("latency_p99_ms", p99, p50..=MAX_LATENCY_MS),
        ];
        match ranges.iter().find(|(_, value, range)| !range.contains(value)) {
            Some((name, value, range)) => {
                Err(format!("{name} is {value}; it must be between {} and {}", range.start(), range.end()))
            }
            None => Ok(faults),
        }
    }

    /// The default p99 equals p50, which gives a constant latency. The default p50 is p99 / 10.
    fn get_percentiles_ms(&self) -> (f64, f64) {
        let p50 = self.latency_p50_ms.or(self.latency_p99_ms.map(|p99| p99 / 10.0)).unwrap_or(0.0);
        (p50, self.latency_p99_ms.unwrap_or(p50))
    }

    fn build_state(&self) -> StoreState {
        let (p50, p99) = self.get_percentiles_ms();
        // A log-normal distribution needs a positive median.
        let median_ms = p50.max(p99 / 1000.0);
        StoreState {
            latency: Duration::from_secs_f64(median_ms / 1000.0),
            latency_p99_factor: (median_ms > 0.0).then(|| p99 / median_ms),
            error_probability: self.error_rate,
            ambiguous_probability: self.ambiguous_error_rate,
            corrupt_probability: self.corrupt_read_rate,
            is_paused: self.stall,
            is_down: self.outage,
            ..StoreState::default()
        }
    }
}

/// Applies the last [`Faults`] to operations.
pub struct ActiveFaults {
    injector: FaultInjector,
    max_put_bytes: Mutex<BTreeMap<String, u64>>,
}

impl Default for ActiveFaults {
    fn default() -> Self {
        let injector = FaultInjector::new(SmallRng::from_os_rng(), STALL_POLL_INTERVAL);
        Self { injector, max_put_bytes: Mutex::default() }
    }
}

impl ActiveFaults {
    pub fn replace_faults(&self, faults: Faults) {
        *self.injector.lock() = faults.build_state();
        *self.max_put_bytes.lock() = faults.max_put_bytes;
    }

    /// Delays `operation`, and fails before or after it, according to the active faults.
    pub async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl Future<Output = S3Result<T>> + Send + 'static,
    ) -> S3Result<T> {
        let convert_fault = |fault| match fault {
            Fault::Unavailable => s3_error!(ServiceUnavailable, "injected outage"),
            _ => s3_error!(InternalError, "injected error"),
        };
        // Every operation is subject to the faults of a GET, which are the same here as those of a PUT.
        self.injector.run_request(RequestKind::Get, operation, convert_fault).await
    }

    /// Returns whether `max_put_bytes` refuses a PUT of `byte_count` bytes with this `Authorization` header.
    pub fn is_put_too_large(&self, authorization: &str, byte_count: u64) -> bool {
        let key_id = authorization.split_once("Credential=").and_then(|(_, scope)| scope.split('/').next());
        key_id.is_some_and(|key_id| {
            self.max_put_bytes.lock().get(key_id).is_some_and(|&max_bytes| byte_count > max_bytes)
        })
    }

    /// Inverts one bit of `content` with probability `corrupt_read_rate`.
    pub fn corrupt_read(&self, content: &mut [u8]) {
        self.injector.corrupt_content(content);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn convert_percentiles_to_median_and_factor() {
        let faults = Faults::parse_json(br#"{"latency_p50_ms":30,"latency_p99_ms":200}"#).unwrap();
        let StoreState { latency, latency_p99_factor, .. } = faults.build_state();
        assert_eq!((latency, latency_p99_factor), (Duration::from_millis(30), Some(200.0 / 30.0)));
    }

    #[test]
    fn name_the_invalid_field() {
        for (json, field) in [
            (r#"{"error_rate":1.5}"#, "error_rate"),
            (r#"{"latency_p50_ms":-1}"#, "latency_p50_ms"),
            (r#"{"latency_p50_ms":9,"latency_p99_ms":8}"#, "latency_p99_ms"),
            (r#"{"stalled":true}"#, "stalled"),
        ] {
            assert!(Faults::parse_json(json.as_bytes()).unwrap_err().contains(field));
        }
    }
}
