//! Runs a shard's jobs off its thread, and returns their results through its mailbox.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tailwater_replica_store::{ReplicaStore, StagedSnapshot};
use tailwater_replication::{
    FetchedSnapshot, Job, LookupTicket, QueryTicket, ReadTicket, ReceiptTicket, StoredReadFailure,
};
use tailwater_streams::RowLoad;
use tailwater_streams::archive::ArchiveLookup;
use tailwater_tiering::{ImmediateReader, StoredReadError, StoredReader};
use tailwater_types::{Answer, Bytes, GroupId, LogIndex, NodeId, Outcome, Priority, ReadPage};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::NodeError;
use crate::local_node::LocalNode;
use crate::repair::DiskMonitor;
use crate::shared::{MaintenanceJob, ReadJob, Shared};
use crate::worker::ShardContext;
use crate::worker_request::Workers;

/// Row loads are split into tasks of this size, so that several threads share a burst of cache misses.
const ROW_LOADS_PER_TASK: usize = 64;

/// The result of a [`Job`].
pub enum JobResult {
    RowsLoaded(Vec<RowLoad>, Vec<Option<Bytes>>),
    Read(ReadTicket, Result<ReadPage, StoredReadFailure>),
    Receipt(ReceiptTicket, Result<Outcome, StoredReadFailure>),
    Query(QueryTicket, Option<Answer>),
    QueryFailed(QueryTicket, StoredReadFailure),
    Lookup(LookupTicket, Result<ArchiveLookup, StoredReadFailure>),
    Snapshot(GroupId, Option<StagedSnapshot>),
}

impl JobResult {
    /// Completes the job in the shard that has started it.
    pub(crate) fn complete_job(self, context: &mut ShardContext, store: &ReplicaStore) {
        let shard = &mut context.shard;
        match self {
            Self::RowsLoaded(loads, values) => shard.complete_row_loads(loads.into_iter().zip(values)),
            Self::Read(ticket, result) => shard.complete_stored_read(ticket, result),
            Self::Receipt(ticket, result) => shard.complete_receipt_lookup(ticket, result),
            Self::Query(ticket, answer) => shard.complete_query(ticket, answer),
            Self::QueryFailed(ticket, failure) => shard.fail_query(ticket, failure),
            Self::Lookup(ticket, result) => shard.complete_archive_lookup(ticket, result),
            Self::Snapshot(group, staged) => {
                // The base cannot change after this check: the shard refuses a snapshot during a replacement.
                let staged = staged.filter(|staged| store.can_install(staged));
                let state = staged.as_ref().map(|staged| FetchedSnapshot {
                    raft_state: &staged.raft_state,
                    header: staged.header.clone(),
                    is_delta: staged.is_delta(),
                });
                if shard.complete_snapshot_fetch(group, state) {
                    context.staged_snapshots.extend(staged.map(|staged| (group, staged)));
                }
            }
        }
    }
}

/// Starts the jobs that the shard has queued. A closed channel means that the node is stopping.
pub(crate) fn start_jobs(node: &LocalNode, shared: &Arc<Shared>, worker: usize, context: &mut ShardContext) {
    let (mut immediate_reader, mut pages) = (ImmediateReader::new(&shared.tiering), Vec::new());
    for job in context.shard.take_jobs() {
        match job {
            Job::LoadRows(mut loads) => {
                while loads.len() > ROW_LOADS_PER_TASK {
                    start_row_loads(node, shared, worker, loads.split_off(loads.len() - ROW_LOADS_PER_TASK));
                }
                start_row_loads(node, shared, worker, loads);
            }
            Job::ReadStored { group, read, ticket } => match immediate_reader.try_read_page(group, &read) {
                Some(page) => pages.push((ticket, page)),
                None => drop(shared.read_jobs.send(ReadJob::Read(group, read, ticket))),
            },
            Job::FindReceipt { group, query, ticket } => {
                drop(shared.read_jobs.send(ReadJob::FindReceipt(group, query, ticket)));
            }
            Job::LookUpArchive(ticket) => drop(shared.read_jobs.send(ReadJob::LookUpArchive(ticket))),
            Job::RunQuery { group, query, ticket } => {
                let (workers, view) = (node.workers.clone(), shared.store.open_view(group));
                if query.needs_archive(view.get_header()) {
                    drop(shared.read_jobs.send(ReadJob::QueryArchive(group, view, query, ticket)));
                    continue;
                }
                let run_query = move || {
                    let answer = query.execute(&view, |segment_id| view.is_segment_local(segment_id));
                    let answer =
                        answer.inspect_err(|error| tracing::warn!(%group, %error, "query failed")).ok();
                    workers.send_job_result(worker, JobResult::Query(ticket, answer));
                };
                node.environment.executor.spawn(Priority::Foreground, Box::new(run_query));
            }
            Job::FetchSnapshot { group, source, accepts_delta, may_use_reserve, divergence_index } => {
                drop(shared.maintenance_jobs.send(MaintenanceJob::FetchSnapshot {
                    group,
                    source,
                    accepts_delta,
                    may_use_reserve,
                    divergence_index,
                }));
            }
            Job::CancelSnapshotFetches { source } => shared.snapshots.cancel_fetches(source),
            Job::RequestCheckpoint => shared.checkpoints.request_now(),
            Job::RequestMoveCheckpoint => shared.checkpoints.request_for_move(),
            Job::ReportProposal { proposal_id, result } => {
                context.proposals.report_result(proposal_id, result)
            }
        }
    }
    pages.into_iter().for_each(|(ticket, page)| context.shard.complete_stored_read(ticket, Ok(page)));
}

fn start_row_loads(node: &LocalNode, shared: &Arc<Shared>, worker: usize, loads: Vec<RowLoad>) {
    let (workers, shared) = (node.workers.clone(), shared.clone());
    let load_rows = move || match shared.store.load_rows(&loads) {
        Ok(values) => workers.send_job_result(worker, JobResult::RowsLoaded(loads, values)),
        Err(error) => drop(
            shared.maintenance_jobs.send(MaintenanceJob::Fail(NodeError::wrap_io_error("load rows")(error))),
        ),
    };
    node.environment.executor.spawn(Priority::RowLoad, Box::new(load_rows));
}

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
        let (group, result) = match self {
            Self::Read(group, read, ticket) => {
                let report_cold_page = || {
                    let (destination, notice) = ticket.build_cold_page_notice();
                    workers.send_message(destination, notice);
                };
                let result = reader
                    .read_stored_bytes(group, read, ticket.get_request_context(), report_cold_page)
                    .await;
                (group, JobResult::Read(ticket, check_read_result(monitor, group, result)?))
            }
            Self::FindReceipt(group, query, ticket) => {
                let result = reader.find_receipt(group, query).await;
                (group, JobResult::Receipt(ticket, check_read_result(monitor, group, result)?))
            }
            Self::LookUpArchive(ticket) => {
                let (group, result) = (
                    ticket.group,
                    reader
                        .look_up_name(ticket.group, &ticket.name, ticket.min_version, ticket.client_id)
                        .await,
                );
                (group, JobResult::Lookup(ticket, check_read_result(monitor, group, result)?))
            }
            Self::QueryArchive(group, view, query, ticket) => {
                match check_read_result(
                    monitor,
                    group,
                    reader.run_query_with_archive(group, view, query).await,
                )? {
                    Ok(answer) => (group, JobResult::Query(ticket, Some(answer))),
                    Err(failure) => (group, JobResult::QueryFailed(ticket, failure)),
                }
            }
        };
        workers.send_job_result(workers.get_owner(group), result);
        Ok(())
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
