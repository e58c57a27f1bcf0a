//! Repeats the steps of a procedure that an overloaded leader refuses.
//!
//! A step can exhaust the budget that the next one needs, as when a copied page fills a shard's unsaved
//! memory. A procedure that started again after each refusal would never pass that step.

use std::future::poll_fn;
use std::task::Poll;

use crate::config::Millis;
use crate::{RouteError, RouterHandle, UnavailableCause};

const RETRY_DELAY: Millis = 100;
/// Longer than a checkpoint, which frees the budget.
const RETRY_TIMEOUT: Millis = 5_000;

impl RouterHandle {
    /// Calls `submit` again while its request is refused as overloaded, for up to [`RETRY_TIMEOUT`].
    pub(super) async fn retry_while_overloaded<T, Reply: Future<Output = Result<T, RouteError>>>(
        &self,
        mut submit: impl FnMut() -> Reply,
    ) -> Result<T, RouteError> {
        let deadline = self.get_time() + RETRY_TIMEOUT;
        loop {
            match submit().await {
                Err(RouteError::Unavailable(UnavailableCause::Overloaded)) if self.get_time() < deadline => {
                    self.sleep_until(self.get_time() + RETRY_DELAY).await;
                }
                result => return result,
            }
        }
    }

    pub(super) fn get_time(&self) -> Millis {
        self.inspect_router(|router| router.requests.now)
    }

    pub(super) async fn sleep_until(&self, deadline: Millis) {
        poll_fn(|context| {
            if self.get_time() >= deadline {
                return Poll::Ready(());
            }
            self.update_router(|router| router.tick_wakers.push(context.waker().clone()));
            Poll::Pending
        })
        .await;
    }
}
