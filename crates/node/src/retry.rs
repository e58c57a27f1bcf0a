//! Repeats requests to the bucket.

use std::time::Duration;

use tokio::time::sleep;

pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Repeats a request to the bucket until it succeeds, so that one error does not count as an outage.
pub(crate) async fn retry_request<T, E, F: Future<Output = Result<T, E>>>(send_request: impl Fn() -> F) -> T {
    loop {
        match send_request().await {
            Ok(response) => return response,
            Err(_) => sleep(RETRY_INTERVAL).await,
        }
    }
}
