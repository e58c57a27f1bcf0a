//! Runs the jobs that workers have queued, and returns their results through the mailboxes.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tailwater_replica_store::StagedSnapshot;
use tailwater_replication::{Cancellation, StoredJobId, StoredReadFailure};
use tailwater_tiering::{ColdWaitReporter, StoredReadError, StoredReader};
use tailwater_types::{GroupId, LogIndex, NodeId, Priority};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::NodeError;
use crate::local_node::LocalNode;
use crate::repair::DiskMonitor;
use crate::shared::{MaintenanceJob, ReadJob, Shared};
use crate::worker_client::Workers;
use crate::worker_request::JobResult;

/// Runs all received jobs concurrently, until one fails.
pub(crate) async fn run_jobs<T, Running: Future<Output = Result<(), NodeError>>>(
    mut jobs: UnboundedReceiver<T>,
    run_job: impl Fn(T) -> Running,
) -> Result<(), NodeError> {
    let mut running_jobs = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(result) = running_jobs.next() => result?,
            Some(job) = jobs.recv() => running_jobs.push(run_job(job)),
        }
    }
}

impl ReadJob {
    pub async fn run(
        self,
        workers: &Workers,
        monitor: &DiskMonitor,
        reader: &StoredReader,
    ) -> Result<(), NodeError> {
        let build_reporter = |group, job_id: StoredJobId| {
            ColdWaitReporter::new(move || {
                workers.send_job_result(workers.get_owner(group), JobResult::ColdWait(job_id))
            })
        };
        let (group, result) = match self {
            Self::Read(group, read, mut ticket) => {
                let reporter = build_reporter(group, ticket.get_job_id());
                let read = reader.read_stored_bytes(group, read, ticket.get_request_context(), reporter);
                let result = run_until_cancelled(read, Some(&mut ticket.cancellation)).await;
                (group, JobResult::Read(ticket, check_read_result(monitor, group, result)?))
            }
            Self::FindReceipt(group, query, mut ticket) => {
                let reporter = build_reporter(group, ticket.get_job_id());
                let search = reader.find_receipt(group, query, reporter);
                let result = run_until_cancelled(search, Some(&mut ticket.cancellation)).await;
                (group, JobResult::Receipt(ticket, check_read_result(monitor, group, result)?))
            }
            Self::LookUpArchive(mut ticket) => {
                let (group, reporter) = (ticket.group, build_reporter(ticket.group, ticket.get_job_id()));
                let lookup =
                    reader.look_up_name(group, &ticket.name, ticket.min_version, ticket.client_id, reporter);
                let result = run_until_cancelled(lookup, Some(&mut ticket.cancellation)).await;
                (group, JobResult::Lookup(ticket, check_read_result(monitor, group, result)?))
            }
            Self::QueryArchive(group, view, query, mut ticket) => {
                let reporter = build_reporter(group, ticket.get_job_id());
                let query = reader.run_query_with_archive(group, view, query, reporter);
                let result = run_until_cancelled(query, ticket.cancellation.as_mut()).await;
                match check_read_result(monitor, group, result)? {
                    Ok(answer) => (group, JobResult::Query(ticket, Some(answer))),
                    Err(failure) => (group, JobResult::QueryFailed(ticket, failure)),
                }
            }
        };
        workers.send_job_result(workers.get_owner(group), result);
        Ok(())
    }
}

/// Dropping `job` takes it out of every queue, and frees its memory.
async fn run_until_cancelled<T>(
    job: impl Future<Output = Result<T, StoredReadError>>,
    cancellation: Option<&mut Cancellation>,
) -> Result<T, StoredReadError> {
    let Some(cancellation) = cancellation else { return job.await };
    tokio::select! {
        biased;
        () = cancellation.wait_until_cancelled() => Err(StoredReadError::Overloaded),
        result = job => result,
    }
}

/// The outer error stops the node; the inner one answers the read.
fn check_read_result<T>(
    monitor: &DiskMonitor,
    group: GroupId,
    result: Result<T, StoredReadError>,
) -> Result<Result<T, StoredReadFailure>, NodeError> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(error) => monitor.report_read_failure(group, error).map(Err),
    }
}

impl MaintenanceJob {
    pub async fn run(self, node: &LocalNode, shared: &Shared) -> Result<(), NodeError> {
        match self {
            Self::FetchSnapshot { group, source, accepts_delta, may_use_reserve, divergence_index } => {
                let staged = match quarantine_replica(node, shared, group, divergence_index).await {
                    Ok(()) => {
                        fetch_snapshot(node, shared, group, source, accepts_delta, may_use_reserve).await
                    }
                    Err(_) => None,
                };
                node.workers
                    .send_job_result(node.workers.get_owner(group), JobResult::Snapshot(group, staged));
            }
            Self::Fail(error) => return Err(error),
        }
        Ok(())
    }
}

async fn quarantine_replica(
    node: &LocalNode,
    shared: &Shared,
    group: GroupId,
    divergence_index: Option<LogIndex>,
) -> std::io::Result<()> {
    let Some(index) = divergence_index else { return Ok(()) };
    let result = shared
        .disk_health
        .quarantine
        .save_replica(node, group, index, || shared.store.open_view(group))
        .await;
    result
        .inspect_err(|error| tracing::error!(%group, %error, "cannot put a diverged replica into quarantine"))
}

async fn fetch_snapshot(
    node: &LocalNode,
    shared: &Shared,
    group: GroupId,
    source: NodeId,
    accepts_delta: bool,
    may_use_reserve: bool,
) -> Option<StagedSnapshot> {
    let result = shared.snapshots.retry_transfer(source, group, accepts_delta, may_use_reserve).await;
    let mut staged =
        result.inspect_err(|error| tracing::debug!(%group, %source, %error, "snapshot fetch failed")).ok()?;
    if !staged.is_delta() {
        return Some(staged);
    }
    let view = shared.store.open_view(group);
    let rebase_sum = move || view.rebase_content_sum(&mut staged).map(|()| staged);
    let result = node.environment.executor.run(Priority::Background, rebase_sum).await;
    result.inspect_err(|error| tracing::warn!(%group, %error, "cannot read the base of a delta")).ok()
}
