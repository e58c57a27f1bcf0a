//! Turns a leader's deferral of a bulk write into a delay.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::protocol::problem::Problem;

/// Most shortages end with the running checkpoint, so the delay is a quarter of the time waited, within these.
const RETRY_DELAY_RANGE: (Duration, Duration) = (Duration::from_millis(4), Duration::from_millis(50));
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);

/// Calls `submit` again while it is refused as overloaded, which means that it had no effect.
/// A refusal after `end_time` is final.
pub async fn retry_overload_until<T>(
    end_time: Instant,
    submit: impl AsyncFn() -> Result<T, Problem>,
) -> Result<T, Problem> {
    let start_time = Instant::now();
    let end_time = end_time.min(start_time + RETRY_TIMEOUT);
    loop {
        match submit().await {
            Err(problem) if problem.is_overload() && Instant::now() < end_time => {}
            result => return result,
        }
        sleep((start_time.elapsed() / 4).clamp(RETRY_DELAY_RANGE.0, RETRY_DELAY_RANGE.1)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::problem::ErrorCode;

    #[tokio::test(start_paused = true)]
    async fn retry_soon_after_a_brief_shortage() {
        let start_time = Instant::now();
        let submit = async || match start_time.elapsed().as_millis() {
            ..10 => Err(Problem::new(ErrorCode::Overloaded, "")),
            elapsed_ms => Ok(elapsed_ms),
        };
        assert_eq!(retry_overload_until(start_time + RETRY_TIMEOUT, submit).await.ok(), Some(12));
    }
}
