//! The delay before a failed request is sent again.

use std::time::Duration;

use rand::Rng;

const MIN_BACKOFF: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_millis(250);

/// The policies other than `RetryAfter` exist to test a server against retry storms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum RetryPolicy {
    /// After 1 to 1.5 times Retry-After-Ms or Retry-After, with the producer's pipeline restarted from one
    /// append; without those headers, like backoff
    RetryAfter,
    /// After an exponential backoff of 5-250 ms with jitter, ignoring Retry-After
    Backoff,
    /// At once after a response with Retry-After; otherwise like backoff
    Immediate,
}

impl RetryPolicy {
    /// `failure_count` is the number of the request's earlier failures.
    pub fn draw_delay(self, failure_count: u8, retry_after_ms: Option<u32>, rng: &mut impl Rng) -> Duration {
        match (self, retry_after_ms) {
            (Self::RetryAfter, Some(delay_ms @ 1..)) => {
                Duration::from_millis(delay_ms.into()).mul_f64(rng.random_range(1.0..1.5))
            }
            (Self::Immediate, Some(_)) => Duration::ZERO,
            _ => {
                let limit = MAX_BACKOFF.min(MIN_BACKOFF * (1 << failure_count.min(6)));
                rng.random_range(limit / 2..=limit)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn draw_delays_within_each_policys_range() {
        let mut rng = rand::rngs::SmallRng::seed_from_u64(1);
        for (policy, retry_after_ms, expected_ms) in [
            (RetryPolicy::RetryAfter, Some(2000), 2000..=3000),
            (RetryPolicy::RetryAfter, Some(0), 125..=250),
            (RetryPolicy::RetryAfter, None, 125..=250),
            (RetryPolicy::Backoff, Some(2000), 125..=250),
            (RetryPolicy::Immediate, Some(2000), 0..=0),
            (RetryPolicy::Immediate, None, 125..=250),
        ] {
            for _ in 0..100 {
                let delay = policy.draw_delay(u8::MAX, retry_after_ms, &mut rng);
                assert!(expected_ms.contains(&delay.as_millis()), "{policy:?}: {delay:?}");
            }
        }
    }
}
