//! Applies the active faults to one request.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use rand_distr::StandardNormal;
use tokio::time::sleep;

use crate::StoreState;

/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326_347_874;
const MAX_LATENCY: Duration = Duration::from_secs(3600);
const MIN_LATE_DELAY_MS: u64 = 10;
const MAX_LATE_DELAY_MS: u64 = 6000;

/// Selects the faults that apply to a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[expect(missing_docs)]
pub enum RequestKind {
    Put,
    Get,
    Delete,
    List,
}

/// What was injected into a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// No effect, because the store is down.
    Unavailable,
    /// No effect, because access is denied.
    Forbidden,
    /// No effect, because the PUT is too large.
    TooLarge,
    /// No effect.
    Failed,
    /// The effect follows the error.
    Late,
    /// The error follows the effect.
    Ambiguous,
    /// No error, but a wrong bit.
    Corrupt,
}

/// Returns whether `count` was above zero, and decrements it.
pub fn take_fault(count: &mut usize) -> bool {
    std::mem::replace(count, count.saturating_sub(1)) > 0
}

/// Clones share their faults and their generator.
#[derive(Clone)]
pub struct FaultInjector {
    state: Arc<Mutex<StoreState>>,
    random: Arc<Mutex<dyn RngCore + Send>>,
    /// Each PUT on the shared link holds a reference to the inner value.
    link_users: Arc<Mutex<Arc<()>>>,
    /// How often a paused request checks [`StoreState::is_paused`].
    pause_poll_interval: Duration,
}

impl fmt::Debug for FaultInjector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FaultInjector").finish_non_exhaustive()
    }
}

impl Default for FaultInjector {
    fn default() -> Self {
        Self::new(SmallRng::seed_from_u64(0), Duration::from_millis(5))
    }
}

impl FaultInjector {
    /// Creates an injector without faults that draws from `random`.
    pub fn new(random: impl RngCore + Send + 'static, pause_poll_interval: Duration) -> Self {
        Self {
            state: Arc::default(),
            link_users: Arc::default(),
            random: Arc::new(Mutex::new(random)),
            pause_poll_interval,
        }
    }

    /// Locks the active faults.
    pub fn lock(&self) -> parking_lot::MutexGuard<'_, StoreState> {
        self.state.lock()
    }

    /// Delays `effect`, and fails before or after it. `convert_fault` builds the error.
    pub async fn run_request<T: Send + 'static, E: Send + 'static>(
        &self,
        kind: RequestKind,
        effect: impl Future<Output = Result<T, E>> + Send + 'static,
        convert_fault: impl Fn(Fault) -> E,
    ) -> Result<T, E> {
        let faults = self.copy_faults();
        self.delay_request(kind, &faults).await;
        if let Some(fault) = self.find_refusal(kind, &faults) {
            return Err(convert_fault(fault));
        }
        if self.draw_chance(faults.late_probability) {
            tokio::spawn(sleep(self.draw_late_delay()).then(|()| effect));
            return Err(convert_fault(Fault::Late));
        }
        let result = effect.await;
        self.sleep_up_to(faults.max_round_trip_time / 2).await;
        let is_ambiguous = self.draw_chance(faults.ambiguous_probability)
            || (kind == RequestKind::Put && take_fault(&mut self.lock().ambiguous_put_count));
        if is_ambiguous { Err(convert_fault(Fault::Ambiguous)) } else { result }
    }

    pub(crate) fn may_corrupt_content(&self) -> bool {
        let state = self.lock();
        state.corrupt_get_count > 0 || state.corrupt_probability > 0.0
    }

    /// May invert one bit of the `content` of a GET, and returns whether it did.
    pub fn corrupt_content(&self, content: &mut [u8]) -> bool {
        if content.is_empty() {
            return false;
        }
        let probability = self.lock().corrupt_probability;
        let (index, bit) = if take_fault(&mut self.lock().corrupt_get_count) {
            (content.len() / 2, 0)
        } else if self.draw_chance(probability) {
            let mut random = self.random.lock();
            (random.random_range(0..content.len()), random.random_range(0..8))
        } else {
            return false;
        };
        content[index] ^= 1 << bit;
        true
    }

    /// Waits until `byte_count` bytes have passed the link of [`StoreState::put_bytes_per_second`].
    pub(crate) async fn wait_for_link(&self, mut byte_count: usize) {
        const STEPS_PER_SECOND: u32 = 20;
        let Some(rate) = self.lock().put_bytes_per_second else { return };
        let user = self.link_users.lock().clone();
        while byte_count > 0 {
            sleep(Duration::from_secs(1) / STEPS_PER_SECOND).await;
            byte_count =
                byte_count.saturating_sub(rate / STEPS_PER_SECOND as usize / (Arc::strong_count(&user) - 1));
        }
    }

    /// Omits the record of PUTs, which can be long.
    fn copy_faults(&self) -> StoreState {
        StoreState { puts: Vec::new(), ..*self.lock() }
    }

    async fn delay_request(&self, kind: RequestKind, faults: &StoreState) {
        let is_transfer = matches!(kind, RequestKind::Put | RequestKind::Get);
        let is_stalled_list = kind == RequestKind::List && take_fault(&mut self.lock().stalled_list_count);
        if is_stalled_list || (is_transfer && faults.is_stalled) {
            return std::future::pending().await;
        }
        if is_transfer && !faults.latency.is_zero() {
            sleep(self.draw_latency(faults)).await;
        }
        if kind == RequestKind::List && !faults.list_latency.is_zero() {
            sleep(faults.list_latency).await;
        }
        self.sleep_up_to(faults.max_round_trip_time / 2).await;
        if self.draw_chance(faults.slow_probability) {
            self.sleep_up_to(faults.extra_delay).await;
        }
        while self.lock().is_paused {
            sleep(self.pause_poll_interval).await;
        }
    }

    /// Returns why a request that has arrived fails without effect. `faults` are those of its start.
    fn find_refusal(&self, kind: RequestKind, faults: &StoreState) -> Option<Fault> {
        let mut state = self.lock();
        if state.is_down {
            return Some(Fault::Unavailable);
        }
        let is_counted = match kind {
            RequestKind::Put | RequestKind::Get if state.is_forbidden => return Some(Fault::Forbidden),
            RequestKind::Get => take_fault(&mut state.failed_get_count),
            RequestKind::Delete => take_fault(&mut state.failed_delete_count),
            RequestKind::Put | RequestKind::List => false,
        };
        (is_counted || self.draw_chance(faults.error_probability)).then_some(Fault::Failed)
    }

    fn draw_chance(&self, probability: f64) -> bool {
        probability > 0.0 && self.random.lock().random_bool(probability)
    }

    fn draw_latency(&self, faults: &StoreState) -> Duration {
        let Some(p99_factor) = faults.latency_p99_factor else { return faults.latency };
        let deviation: f64 = self.random.lock().sample(StandardNormal);
        faults.latency.mul_f64(p99_factor.powf(deviation / NORMAL_P99)).min(MAX_LATENCY)
    }

    /// The logarithm of the result is roughly uniform.
    fn draw_late_delay(&self) -> Duration {
        Duration::from_millis(draw_magnitude(&mut *self.random.lock(), MIN_LATE_DELAY_MS, MAX_LATE_DELAY_MS))
    }

    /// Timers have a resolution of one millisecond.
    async fn sleep_up_to(&self, max_delay: Duration) {
        let delay_ms = self.random.lock().random_range(0..=max_delay.as_millis() as u64);
        if delay_ms > 0 {
            sleep(Duration::from_millis(delay_ms)).await;
        }
    }
}

/// Returns a number from `min` through `max` whose logarithm is roughly uniform.
pub fn draw_magnitude(random: &mut (impl Rng + ?Sized), min: u64, max: u64) -> u64 {
    let bit_count = random.random_range(min.max(1).ilog2()..=max.max(1).ilog2());
    random.random_range(min.max((1 << bit_count) - 1)..=max.min((2 << bit_count) - 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn draw_latencies_with_the_requested_percentiles() {
        let latency = Duration::from_millis(30);
        let faults = StoreState { latency, latency_p99_factor: Some(200.0 / 30.0), ..StoreState::default() };
        let injector = FaultInjector::default();
        let mut samples: Vec<_> = (0..100_000).map(|_| injector.draw_latency(&faults)).collect();
        samples.sort_unstable();
        assert!((29..31).contains(&samples[50_000].as_millis()));
        assert!((190..210).contains(&samples[99_000].as_millis()));
    }
}
