//! The time since the common start of all processes.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Context;

/// Returns the time until `unix_seconds`, or `None` if that has passed.
pub fn get_time_until(unix_seconds: u64) -> Option<Duration> {
    (UNIX_EPOCH + Duration::from_secs(unix_seconds)).duration_since(SystemTime::now()).ok()
}

pub struct RunClock(Instant);

impl RunClock {
    pub fn wait_for_start(unix_seconds: u64) -> anyhow::Result<Self> {
        let delay = get_time_until(unix_seconds);
        std::thread::sleep(
            delay.with_context(|| format!("setup has ended after --start-at {unix_seconds}"))?,
        );
        Ok(Self(Instant::now()))
    }

    pub fn get_time_us(&self) -> u64 {
        self.0.elapsed().as_micros() as u64
    }
}
