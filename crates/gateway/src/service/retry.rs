//! Turns a leader's brief shortage of memory into a delay.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::protocol::problem::Problem;

const RETRY_DELAY: Duration = Duration::from_millis(50);
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);

/// Calls `submit` again while it is refused as overloaded, which means that it had no effect.
pub async fn retry_after_overload<T>(submit: impl AsyncFn() -> Result<T, Problem>) -> Result<T, Problem> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        match submit().await {
            Err(problem) if problem.is_overload() && Instant::now() < deadline => {}
            result => return result,
        }
        sleep(RETRY_DELAY).await;
    }
}
