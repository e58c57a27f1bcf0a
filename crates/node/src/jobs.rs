//! Runs a shard's jobs off its thread, and returns their results through its mailbox.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tailwater_replication::{FetchedSnapshot, Job, ReadTicket, ReceiptTicket, StoredReadFailure};
use tailwater_streams::{ReceiptQuery, RowLoad, StoredRead};
use tailwater_tiering::{StoredReadError, StoredReader};
use tailwater_types::{GroupId, NodeId, Priority};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::service::Shared;
use crate::worker::ShardContext;
use crate::{Node, NodeError};

/// Row loads are split into tasks of this size, so that several threads share a burst of cache misses.
const ROW_LOADS_PER_TASK: usize = 64;

/// A job that may need the object store.
pub(crate) enum ReadJob {
    Read(GroupId, StoredRead, ReadTicket),
    FindReceipt(GroupId, ReceiptQuery, ReceiptTicket),
}

pub(crate) enum MaintenanceJob {
    FetchSnapshot {
        group: GroupId,
        source: NodeId,
        accepts_delta: bool,
    },
    /// Stops the node.
    Fail(NodeError),
}

/// Starts the jobs that the shard has queued. A closed channel means that the node is stopping.
pub(crate) fn start_jobs(node: &Arc<Node>, shared: &Arc<Shared>, worker: usize, context: &mut ShardContext) {
    for job in context.shard.take_jobs() {
        match job {
            Job::LoadRows(mut loads) => {
                while loads.len() > ROW_LOADS_PER_TASK {
                    start_row_loads(node, shared, worker, loads.split_off(loads.len() - ROW_LOADS_PER_TASK));
                }
                start_row_loads(node, shared, worker, loads);
            }
            Job::ReadStored { group, read, ticket } => {
                drop(shared.read_jobs.send(ReadJob::Read(group, read, ticket)))
            }
            Job::FindReceipt { group, query, ticket } => {
                drop(shared.read_jobs.send(ReadJob::FindReceipt(group, query, ticket)));
            }
            Job::RunQuery { group, query, ticket } => {
                let (task_node, view) = (node.clone(), shared.store.open_view(group));
                let run_query = move || {
                    let answer = query.execute(&view, |segment_id| view.is_segment_local(segment_id));
                    let answer =
                        answer.inspect_err(|error| tracing::warn!(%group, %error, "query failed")).ok();
                    task_node.notify_worker(worker, |context| context.shard.complete_query(ticket, answer));
                };
                node.environment.executor.spawn(Priority::Foreground, Box::new(run_query));
            }
            Job::FetchSnapshot { group, source, accepts_delta } => {
                drop(shared.maintenance_jobs.send(MaintenanceJob::FetchSnapshot {
                    group,
                    source,
                    accepts_delta,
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
}

fn start_row_loads(node: &Arc<Node>, shared: &Arc<Shared>, worker: usize, loads: Vec<RowLoad>) {
    let (task_node, shared) = (node.clone(), shared.clone());
    let load_rows = move || match shared.store.load_rows(&loads) {
        Ok(values) => {
            task_node.notify_worker(worker, |context| {
                context.shard.complete_row_loads(loads.into_iter().zip(values))
            });
        }
        Err(error) => drop(
            shared.maintenance_jobs.send(MaintenanceJob::Fail(NodeError::wrap_io_error("load rows")(error))),
        ),
    };
    node.environment.executor.spawn(Priority::Foreground, Box::new(load_rows));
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
    pub async fn run(self, node: &Node, reader: &StoredReader) -> Result<(), NodeError> {
        match self {
            Self::Read(group, read, ticket) => {
                let mut result = reader.read_stored_bytes(group, read).await;
                node.report_read_failure(group, result.as_mut().err())?;
                let result = result.map_err(convert_read_error);
                node.notify_worker(node.get_worker(group), |context| {
                    context.shard.complete_stored_read(ticket, result)
                });
            }
            Self::FindReceipt(group, query, ticket) => {
                let mut result = reader.find_receipt(group, query).await;
                node.report_read_failure(group, result.as_mut().err())?;
                let result = result.map_err(convert_read_error);
                node.notify_worker(node.get_worker(group), |context| {
                    context.shard.complete_receipt_lookup(ticket, result)
                });
            }
        }
        Ok(())
    }
}

fn convert_read_error(error: StoredReadError) -> StoredReadFailure {
    match error {
        StoredReadError::Replan => StoredReadFailure::Replan,
        StoredReadError::Overloaded => StoredReadFailure::Overloaded,
        StoredReadError::Unavailable => StoredReadFailure::Unavailable,
        StoredReadError::Corrupt | StoredReadError::CorruptFragment => StoredReadFailure::Corrupt,
    }
}

impl MaintenanceJob {
    pub async fn run(self, node: &Node, shared: &Shared) -> Result<(), NodeError> {
        match self {
            Self::FetchSnapshot { group, source, accepts_delta } => {
                fetch_snapshot(node, shared, group, source, accepts_delta).await
            }
            Self::Fail(error) => return Err(error),
        }
        Ok(())
    }
}

async fn fetch_snapshot(node: &Node, shared: &Shared, group: GroupId, source: NodeId, accepts_delta: bool) {
    let result = if accepts_delta {
        shared.snapshots.fetch_changes(source, group).await
    } else {
        shared.snapshots.fetch_snapshot(source, group).await
    };
    let store = shared.store.clone();
    let staged =
        result.inspect_err(|error| tracing::debug!(%group, %source, %error, "snapshot fetch failed")).ok();
    node.notify_worker(node.get_worker(group), move |context| {
        // The base cannot change after this check: the shard refuses a snapshot during a replacement.
        let staged = staged.filter(|staged| store.can_install(staged));
        let state = staged.as_ref().map(|staged| FetchedSnapshot {
            raft_state: &staged.raft_state,
            header: staged.header.clone(),
            is_delta: staged.is_delta(),
        });
        if context.shard.complete_snapshot_fetch(group, state) {
            context.staged_snapshots.extend(staged.map(|staged| (group, staged)));
        }
    });
}
