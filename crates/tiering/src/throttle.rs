//! Spaces requests out after the store has asked to slow down. See `journal/store-errors.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use object_store::path::Path;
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
/// Refusals of more objects at a time show a limit of the store.
const MAX_THROTTLED_OBJECT_COUNT: usize = 8;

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
struct Throttle {
    schedule: Mutex<Schedule>,
    /// Each waiting request holds a clone, and the first holds the lock. So all follow the latest interval.
    queue: Arc<tokio::sync::Mutex<()>>,
}

impl Throttle {
    fn is_active(&self) -> bool {
        self.schedule.lock().get_interval(Instant::now()).is_some()
    }

    /// Waits until a request may be sent, and returns that time. Returns `None` at once if the queue is too long.
    async fn wait_for_turn(&self) -> Option<Instant> {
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

    fn record_throttling(&self, send_time: Instant) {
        self.schedule.lock().record_throttling(send_time, Instant::now());
    }
}

/// The throttles of one kind of request. Only an object's first refusal slows down all requests, and further ones only
/// those for that object. So the retries of one that is always refused delay no other.
#[derive(Debug, Default)]
pub(crate) struct Throttles {
    shared: Throttle,
    by_object: Mutex<BTreeMap<Path, Arc<Throttle>>>,
}

impl Throttles {
    pub fn is_active(&self) -> bool {
        self.shared.is_active()
    }

    /// Like [`Throttle::wait_for_turn`]. `path` is absent for a request about several objects.
    pub async fn wait_for_turn(&self, path: Option<&Path>) -> Option<Instant> {
        let object_throttle = path.and_then(|path| self.by_object.lock().get(path).cloned());
        if let Some(throttle) = object_throttle {
            throttle.wait_for_turn().await?;
        }
        self.shared.wait_for_turn().await
    }

    pub fn record_throttling(&self, path: Option<&Path>, send_time: Instant) {
        let mut by_object = self.by_object.lock();
        by_object.retain(|_, throttle| throttle.is_active());
        if path.is_none_or(|path| !by_object.contains_key(path)) {
            self.shared.record_throttling(send_time);
        }
        if let Some(path) =
            path.filter(|path| by_object.len() < MAX_THROTTLED_OBJECT_COUNT || by_object.contains_key(path))
        {
            by_object.entry(path.clone()).or_default().record_throttling(send_time);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use futures::StreamExt;
    use futures::stream::FuturesUnordered;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn delay_no_other_object_for_one_that_is_always_refused() {
        let (throttles, start_time, refusal_count) = (Throttles::default(), Instant::now(), Cell::new(0));
        let send_request = async |index: u64| {
            let due_time = start_time + Duration::from_millis(5 * index);
            sleep_until(due_time).await;
            let is_unreadable = !index.is_multiple_of(4);
            let path = Path::from(if is_unreadable { "unreadable".into() } else { index.to_string() });
            let send_time = throttles.wait_for_turn(Some(&path)).await;
            if !is_unreadable {
                assert!(
                    send_time.is_some_and(|time| time < due_time + Duration::from_millis(100)),
                    "request {index}"
                );
            } else if let Some(send_time) = send_time {
                throttles.record_throttling(Some(&path), send_time);
                refusal_count.update(|count| count + 1);
            }
        };
        (0..6000).map(&send_request).collect::<FuturesUnordered<_>>().count().await;
        assert!(refusal_count.get() < 120, "{refusal_count:?} refusals in 30 s");
    }

    /// Expected to fail. See `journal/bugs/one-unreadable-object-throttles-all-reads.md`.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a request for an intact object is delayed")]
    async fn delay_no_other_object_for_many_that_are_always_refused() {
        let (throttles, start_time) = (Throttles::default(), Instant::now());
        let send_request = async |index: u64| {
            let due_time = start_time + Duration::from_millis(5 * index);
            sleep_until(due_time).await;
            let is_unreadable = !index.is_multiple_of(4);
            let name = if is_unreadable { format!("unreadable-{}", index % 40) } else { index.to_string() };
            let path = Path::from(name);
            let send_time = throttles.wait_for_turn(Some(&path)).await;
            if let Some(send_time) = send_time.filter(|_| is_unreadable) {
                throttles.record_throttling(Some(&path), send_time);
            }
            // The first refusal of each object may slow down all requests.
            if !is_unreadable && due_time >= start_time + Duration::from_secs(60) {
                let is_punctual = send_time.is_some_and(|time| time < due_time + Duration::from_millis(100));
                assert!(is_punctual, "a request for an intact object is delayed");
            }
        };
        (0..18_000).map(&send_request).collect::<FuturesUnordered<_>>().count().await;
    }

    /// Offers 350 requests a second to a store that accepts 60, until its limit ends after a minute.
    #[tokio::test(start_paused = true)]
    async fn settle_near_the_limit_of_the_store_and_recover() {
        let (throttle, start_time) = (Throttles::default(), Instant::now());
        // The accepted and the refused requests of each ten seconds.
        let (counts, bucket_empty_time) = (RefCell::new([[0; 2]; 9]), Cell::new(start_time));
        let send_request = async |index| {
            sleep_until(start_time + Duration::from_secs(index) / 350).await;
            let path = Path::from(index.to_string());
            let Some(now) = throttle.wait_for_turn(Some(&path)).await else { return };
            let period_index = (now - start_time).as_secs() as usize / 10;
            let is_refused = period_index < 6 && bucket_empty_time.get() > now + Duration::from_secs(1);
            counts.borrow_mut()[period_index][usize::from(is_refused)] += 1;
            if is_refused {
                throttle.record_throttling(Some(&path), now);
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
