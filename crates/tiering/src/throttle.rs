//! Spaces requests out after the store has asked to slow down. See `journal/store-errors.md`.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// The interval between requests after the first refusal.
const INITIAL_INTERVAL: Duration = Duration::from_millis(5);
/// A shorter interval ends the throttling.
const MIN_INTERVAL: Duration = Duration::from_micros(100);
const MAX_INTERVAL: Duration = Duration::from_millis(500);
/// Each refusal multiplies the interval by this, and it halves in each [`HALF_LIFE`]. So the rate settles where
/// the store refuses about one request a second.
const INTERVAL_FACTOR: f64 = 2.0;
const HALF_LIFE: Duration = Duration::from_secs(1);
/// A request that would wait longer fails at once.
const MAX_WAIT: Duration = Duration::from_secs(1);
const TIMER_RESOLUTION: Duration = Duration::from_millis(2);

#[derive(Debug, Default)]
struct Schedule {
    /// The last increase of the interval, and the resulting value.
    last_increase: Option<(Instant, Duration)>,
    last_send_time: Option<Instant>,
}

impl Schedule {
    fn get_interval(&self, now: Instant) -> Option<Duration> {
        let (time, interval) = self.last_increase?;
        let interval = interval.mul_f64(0.5_f64.powf((now - time).div_duration_f64(HALF_LIFE)));
        (interval >= MIN_INTERVAL).then_some(interval)
    }

    /// Returns whether a request that joins `waiting_count` others gets its turn soon enough.
    fn can_queue(&self, waiting_count: u32, now: Instant) -> bool {
        self.get_interval(now).is_none_or(|interval| interval * waiting_count <= MAX_WAIT)
    }

    /// Returns when the first waiting request may be sent.
    fn take_turn(&mut self, now: Instant) -> Instant {
        let earliest_time =
            self.last_send_time.zip(self.get_interval(now)).map(|(time, interval)| time + interval);
        // A timer fires up to this late, which must not lower the rate.
        let send_time = earliest_time.filter(|time| *time + TIMER_RESOLUTION >= now).unwrap_or(now);
        *self.last_send_time.insert(send_time)
    }

    /// Records the refusal of a request. Those that were in flight at the last increase do not count.
    fn record_throttling(&mut self, send_time: Instant, now: Instant) {
        if self.last_increase.is_none_or(|(time, _)| send_time >= time) {
            let interval =
                self.get_interval(now).map_or(INITIAL_INTERVAL, |interval| interval.mul_f64(INTERVAL_FACTOR));
            self.last_increase = Some((now, interval.min(MAX_INTERVAL)));
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Throttle {
    schedule: Mutex<Schedule>,
    /// Each waiting request holds a clone, and the first holds the lock. So all follow the latest interval.
    queue: Arc<tokio::sync::Mutex<()>>,
}

impl Throttle {
    pub fn is_active(&self) -> bool {
        self.schedule.lock().get_interval(Instant::now()).is_some()
    }

    /// Waits until a request may be sent, and returns that time. Returns `None` at once if the queue is too long.
    pub async fn wait_for_turn(&self) -> Option<Instant> {
        if self.is_active() {
            if !self.schedule.lock().can_queue(Arc::strong_count(&self.queue) as u32 - 1, Instant::now()) {
                return None;
            }
            let _first_position = self.queue.clone().lock_owned().await;
            let send_time = self.schedule.lock().take_turn(Instant::now());
            if send_time > Instant::now() {
                sleep_until(send_time).await;
            }
        }
        Some(Instant::now())
    }

    pub fn record_throttling(&self, send_time: Instant) {
        self.schedule.lock().record_throttling(send_time, Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use futures::StreamExt;
    use futures::stream::FuturesUnordered;

    use super::*;

    /// Offers 350 requests a second to a store that accepts 60, until its limit ends after a minute.
    #[tokio::test(start_paused = true)]
    async fn settle_near_the_limit_of_the_store_and_recover() {
        let (throttle, start_time) = (Throttle::default(), Instant::now());
        // The accepted and the refused requests of each ten seconds.
        let (counts, bucket_empty_time) = (RefCell::new([[0; 2]; 9]), Cell::new(start_time));
        let send_request = async |index| {
            sleep_until(start_time + Duration::from_secs(index) / 350).await;
            let Some(now) = throttle.wait_for_turn().await else { return };
            let period_index = (now - start_time).as_secs() as usize / 10;
            let is_refused = period_index < 6 && bucket_empty_time.get() > now + Duration::from_secs(1);
            counts.borrow_mut()[period_index][usize::from(is_refused)] += 1;
            if is_refused {
                throttle.record_throttling(now);
            } else {
                bucket_empty_time.set(bucket_empty_time.get().max(now) + Duration::from_secs(1) / 60);
            }
        };
        (0..80 * 350).map(&send_request).collect::<FuturesUnordered<_>>().count().await;
        let counts = counts.take();
        assert!(counts[1..6].iter().all(|&[accepted, refused]| accepted > 550 && refused < 20), "{counts:?}");
        assert!(counts[7][0] >= 3499, "{counts:?}");
    }
}
