//! Injected latency, errors and corruption.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand_distr::StandardNormal;
use s3s::{S3Result, s3_error};
use serde::Deserialize;
use tokio::sync::watch;

/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326_347_874;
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

    fn sample_latency(&self, random: &mut impl Rng) -> Duration {
        let (p50, p99) = self.get_percentiles_ms();
        if p99 == 0.0 {
            return Duration::ZERO;
        }
        // A log-normal distribution needs a positive median.
        let median = p50.max(p99 / 1000.0);
        let deviation: f64 = random.sample(StandardNormal);
        let latency_ms = median * (p99 / median).powf(deviation / NORMAL_P99);
        Duration::from_secs_f64(latency_ms.min(MAX_LATENCY_MS) / 1000.0)
    }
}

/// Applies the active faults to operations.
#[derive(Default)]
pub struct FaultInjector {
    faults: watch::Sender<Faults>,
}

impl FaultInjector {
    pub fn replace_faults(&self, faults: Faults) {
        self.faults.send_replace(faults);
    }

    /// Delays `operation`, and fails before or after it, according to the active faults.
    pub async fn run_operation<T>(&self, operation: impl Future<Output = S3Result<T>>) -> S3Result<T> {
        let mut receiver = self.faults.subscribe();
        let faults = receiver.wait_for(|faults| !faults.stall).await.expect("self holds the sender").clone();
        if faults.outage {
            return Err(s3_error!(ServiceUnavailable, "injected outage"));
        }
        let latency = faults.sample_latency(&mut rand::rng());
        if !latency.is_zero() {
            tokio::time::sleep(latency).await;
        }
        if rand::random_bool(faults.error_rate) {
            return Err(s3_error!(InternalError, "injected error"));
        }
        let output = operation.await?;
        if rand::random_bool(faults.ambiguous_error_rate) {
            return Err(s3_error!(InternalError, "injected error"));
        }
        Ok(output)
    }

    /// Returns whether `max_put_bytes` refuses a PUT of `byte_count` bytes with this `Authorization` header.
    pub fn is_put_too_large(&self, authorization: &str, byte_count: u64) -> bool {
        let key_id = authorization.split_once("Credential=").and_then(|(_, scope)| scope.split('/').next());
        key_id.is_some_and(|key_id| {
            self.faults.borrow().max_put_bytes.get(key_id).is_some_and(|&max_bytes| byte_count > max_bytes)
        })
    }

    /// Inverts one bit of `content` with probability `corrupt_read_rate`.
    pub fn corrupt_read(&self, content: &mut [u8]) {
        if !content.is_empty() && rand::random_bool(self.faults.borrow().corrupt_read_rate) {
            content[rand::random_range(..content.len())] ^= 1 << rand::random_range(0..8);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn sample_latencies_with_the_requested_percentiles() {
        let faults = Faults::parse_json(br#"{"latency_p50_ms":30,"latency_p99_ms":200}"#).unwrap();
        let random = &mut rand::rngs::StdRng::seed_from_u64(1);
        let mut samples: Vec<_> = (0..100_000).map(|_| faults.sample_latency(random)).collect();
        samples.sort_unstable();
        assert!((29..31).contains(&samples[50_000].as_millis()));
        assert!((190..210).contains(&samples[99_000].as_millis()));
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
