//! Progress of long commands, on standard error.

use std::time::{Duration, Instant};

use crate::terminal::print_notice;

const REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// An unchanged state is repeated this often, to show that the command is alive.
const REPEAT_INTERVAL: Duration = Duration::from_secs(30);

/// Prints whole lines, which suit both a terminal and a log. A quick command prints none.
pub struct Progress {
    start_time: Instant,
    report_time: Instant,
    previous_state: String,
}

impl Progress {
    pub fn start() -> Self {
        let now = Instant::now();
        Self { start_time: now, report_time: now, previous_state: String::new() }
    }

    pub fn report_state(&mut self, state: String) {
        let interval = if state == self.previous_state { REPEAT_INTERVAL } else { REPORT_INTERVAL };
        if self.report_time.elapsed() >= interval {
            let elapsed = Duration::from_secs(self.start_time.elapsed().as_secs());
            print_notice!("[{}] {state}", humantime::format_duration(elapsed));
            (self.report_time, self.previous_state) = (Instant::now(), state);
        }
    }
}
