//! Cursors, which change the URL of each live read so that a cache cannot answer it forever.

use std::time::{SystemTime, UNIX_EPOCH};

/// 2024-10-09T00:00:00Z, the protocol's origin of cursor intervals.
const ORIGIN_UNIX_SECONDS: u64 = 1_728_432_000;
const INTERVAL_SECONDS: u64 = 20;
const MAX_JITTER_INTERVALS: u64 = 3600 / INTERVAL_SECONDS;

/// Generates the cursors of one response. Each is greater than the cursor in the request.
#[derive(Debug, Clone, Copy)]
pub struct CursorGenerator {
    minimum: u64,
}

impl CursorGenerator {
    pub fn new(request_cursor: Option<u64>) -> Self {
        let minimum = request_cursor
            .filter(|&cursor| cursor >= get_current_interval())
            .map_or(0, |cursor| cursor.saturating_add(rand::random_range(1..=MAX_JITTER_INTERVALS)));
        Self { minimum }
    }

    pub fn get_cursor(self) -> u64 {
        self.minimum.max(get_current_interval())
    }
}

fn get_current_interval() -> u64 {
    let unix_seconds = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    unix_seconds.saturating_sub(ORIGIN_UNIX_SECONDS) / INTERVAL_SECONDS
}
