//! Draws from the run's random number generator.

use std::time::Duration;

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::{Rng, RngCore};

use crate::run_state::with_state;

/// The run's generator, for code outside this crate.
pub(crate) struct RunRandom;

impl RngCore for RunRandom {
    fn next_u32(&mut self) -> u32 {
        with_state(|state| state.random.next_u32())
    }

    fn next_u64(&mut self) -> u64 {
        with_state(|state| state.random.next_u64())
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        with_state(|state| state.random.fill_bytes(bytes));
    }
}

pub(crate) fn draw_seed() -> u64 {
    with_state(|state| state.random.random())
}

pub(crate) fn draw_range<T: SampleUniform>(range: impl SampleRange<T>) -> T {
    with_state(|state| state.random.random_range(range))
}

/// Returns true with the given probability.
pub(crate) fn draw_chance(probability: f64) -> bool {
    probability > 0.0 && with_state(|state| state.random.random_bool(probability))
}

/// Returns one of `options`, which must not be empty.
pub(crate) fn draw_option<T: Clone>(options: &[T]) -> T {
    options[draw_range(0..options.len())].clone()
}

pub(crate) fn draw_element<T>(elements: impl IntoIterator<Item = T>) -> Option<T> {
    let mut elements: Vec<T> = elements.into_iter().collect();
    (!elements.is_empty()).then(|| elements.swap_remove(draw_range(0..elements.len())))
}

/// Returns a number from `min` through `max` whose logarithm is roughly uniform.
pub(crate) fn draw_magnitude(min: u64, max: u64) -> u64 {
    tailwater_faulty_store::draw_magnitude(&mut RunRandom, min, max)
}

/// Like [`draw_magnitude`], in milliseconds.
pub(crate) fn draw_duration(min_ms: u64, max_ms: u64) -> Duration {
    Duration::from_millis(draw_magnitude(min_ms, max_ms))
}

/// Sleeps for a uniform time of up to `max_delay`. Timers have a resolution of one millisecond.
pub(crate) async fn sleep_up_to(max_delay: Duration) {
    match draw_range(0..=max_delay.as_millis() as u64) {
        0 => {}
        delay_ms => tokio::time::sleep(Duration::from_millis(delay_ms)).await,
    }
}
