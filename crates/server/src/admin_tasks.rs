//! Bounds the work that administrative requests cause on the service runtime and on the workers.
//!
//! A request waits in its connection, where the gateway charges its memory and a disconnect ends it.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use http::Method;
use tailwater_gateway::{AdminRequest, AdminResponse};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};

use crate::admin::{build_problem, handle_admin_request};
use crate::process::Server;

/// The reports that monitors poll. None depends on its request's query.
const REPORT_PATHS: [&str; 4] = ["/readyz", "/metrics", "/v1/cluster/status", "/v1/cluster/top"];
/// The least time from the end of one computation of a report to the start of the next.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(25);
/// Most other requests that run at a time.
const MAX_COMMAND_COUNT: usize = 8;
/// A command that waits this long for its turn is refused.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

type SharedResponse = Shared<BoxFuture<'static, Option<AdminResponse>>>;

/// One computation answers all requests that have arrived before its start, so no answer is older than its request.
#[derive(Default)]
struct SharedReport {
    /// The computation that has not started yet.
    next_response: parking_lot::Mutex<Option<SharedResponse>>,
    /// Locked by the running computation.
    previous_end_time: Mutex<Option<Instant>>,
}

impl SharedReport {
    /// Runs `computation`, unless another one has yet to start.
    fn join_computation(
        self: &Arc<Self>,
        runtime: &Handle,
        computation: impl Future<Output = Option<AdminResponse>> + Send + 'static,
    ) -> SharedResponse {
        let report = self.clone();
        let compute_in_turn = async move {
            let mut end_time = report.previous_end_time.lock().await;
            if let Some(start_time) = end_time.map(|time| time + MIN_REPORT_INTERVAL)
                && start_time > Instant::now()
            {
                sleep_until(start_time).await;
            }
            report.next_response.lock().take();
            let response = computation.await;
            *end_time = Some(Instant::now());
            response
        };
        let spawn_task =
            || runtime.spawn(compute_in_turn).map(|result| result.ok().flatten()).boxed().shared();
        self.next_response.lock().get_or_insert_with(spawn_task).clone()
    }
}

/// The administrative work of one node.
pub(crate) struct AdminTasks {
    /// In the order of [`REPORT_PATHS`].
    reports: [Arc<SharedReport>; REPORT_PATHS.len()],
    command_permits: Arc<Semaphore>,
}

impl Default for AdminTasks {
    fn default() -> Self {
        Self { reports: Default::default(), command_permits: Arc::new(Semaphore::new(MAX_COMMAND_COUNT)) }
    }
}

/// Answers `request` on any runtime. Returns `None` for an unknown path.
pub(crate) async fn serve_admin_request(server: Arc<Server>, request: AdminRequest) -> Option<AdminResponse> {
    let (tasks, runtime) = (&server.admin_tasks, &server.service_runtime);
    let (path, is_read) =
        (request.path.trim_end_matches('/'), matches!(request.method, Method::GET | Method::HEAD));
    let report = REPORT_PATHS.iter().position(|&report_path| report_path == path);
    let is_immediate = path == "/healthz" || (report.is_some() && !is_read);
    let handle_request = || handle_admin_request(server.clone(), request).boxed();
    if is_immediate {
        return handle_request().await;
    }
    if let Some(index) = report {
        return tasks.reports[index].join_computation(runtime, handle_request()).await;
    }
    let Ok(Ok(permit)) = timeout(QUEUE_TIMEOUT, tasks.command_permits.clone().acquire_owned()).await else {
        let detail = format!("{MAX_COMMAND_COUNT} other administrative requests are in progress");
        return Some(build_problem(503, "overloaded", detail));
    };
    let command = handle_request().inspect(move |_| drop(permit));
    if is_read {
        let (task, response) = command.remote_handle();
        runtime.spawn(task);
        return response.await;
    }
    // A change has several steps, so it continues without its client.
    runtime.spawn(command).await.ok().flatten()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering};

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn share_only_a_computation_that_starts_after_the_request() {
        const COMPUTATION_TIME: Duration = Duration::from_millis(10);
        let (report, start_count) = (Arc::<SharedReport>::default(), Arc::new(AtomicU16::new(0)));
        let request_report = |_| {
            let start_count = start_count.clone();
            report.join_computation(&Handle::current(), async move {
                let status = start_count.fetch_add(1, Ordering::Relaxed);
                sleep(COMPUTATION_TIME).await;
                Some(build_problem(status, "", ""))
            })
        };
        let start_time = Instant::now();
        let first_requests: Vec<_> = (0..1000).map(request_report).collect();
        sleep(COMPUTATION_TIME / 2).await;
        let second_requests: Vec<_> = (0..1000).map(request_report).collect();
        for (expected_status, requests) in (0..).zip([first_requests, second_requests]) {
            assert!(
                join_all(requests)
                    .await
                    .into_iter()
                    .all(|response| response.unwrap().status == expected_status)
            );
        }
        assert_eq!(start_count.load(Ordering::Relaxed), 2);
        assert_eq!(start_time.elapsed(), 2 * COMPUTATION_TIME + MIN_REPORT_INTERVAL);
    }
}
