//! Starts a shard's jobs off its thread, and completes them in the shard.

use std::sync::Arc;

use tailwater_replica_store::{GroupView, ReplicaStore};
use tailwater_replication::{FetchedSnapshot, Job, QueryTicket, StoredReadFailure};
use tailwater_streams::{RowLoad, StoredQuery};
use tailwater_tiering::ImmediateReader;
use tailwater_types::{BlockingExecutor, GroupId, Priority};

use super::context::ShardContext;
use crate::NodeError;
use crate::local_node::LocalNode;
use crate::shared::{MaintenanceJob, ReadJob, Shared};
use crate::worker_client::Workers;
use crate::worker_request::JobResult;

/// Row loads are split into tasks of this size, so that several threads share a burst of cache misses.
const ROW_LOADS_PER_TASK: usize = 64;

/// Starts the jobs that the shard has queued. A closed channel means that the node is stopping.
pub(super) fn start_jobs(node: &LocalNode, shared: &Arc<Shared>, worker: usize, context: &mut ShardContext) {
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
                let view = shared.store.open_view(group);
                if query.needs_archive(view.get_header()) {
                    drop(shared.read_jobs.send(ReadJob::QueryArchive(group, view, query, ticket)));
                    continue;
                }
                let (workers, executor) = (node.workers.clone(), node.environment.executor.clone());
                LocalQuery { group, view, query, ticket, workers, executor }.spawn(Priority::Foreground);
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

/// A query that needs only the group's last checkpoint.
struct LocalQuery {
    group: GroupId,
    view: GroupView,
    query: Box<StoredQuery>,
    ticket: QueryTicket,
    workers: Workers,
    executor: Arc<dyn BlockingExecutor>,
}

impl LocalQuery {
    fn spawn(self, priority: Priority) {
        self.executor.clone().spawn(priority, Box::new(move || self.run(priority)));
    }

    /// A long scan continues on other threads, so that timers, lookups and reads do not wait for it.
    fn run(mut self, priority: Priority) {
        if self.ticket.is_cancelled() {
            return self.refuse();
        }
        let result = self.query.read_first_page(&self.view);
        if priority != Priority::LongScan && self.query.is_long_scan() {
            return if self.ticket.try_begin_long_scan() {
                self.spawn(Priority::LongScan)
            } else {
                self.refuse()
            };
        }
        let Self { group, view, query, ticket, workers, .. } = self;
        let answer =
            result.and_then(|()| query.execute(&view, |segment_id| view.is_segment_local(segment_id)));
        let answer = answer.inspect_err(|error| tracing::warn!(%group, %error, "query failed")).ok();
        workers.send_job_result(workers.get_owner(group), JobResult::Query(ticket, answer));
    }

    fn refuse(self) {
        let result = JobResult::QueryFailed(self.ticket, StoredReadFailure::Overloaded);
        self.workers.send_job_result(self.workers.get_owner(self.group), result);
    }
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

impl JobResult {
    /// Completes the job in the shard that has started it.
    pub(super) fn complete_job(self, context: &mut ShardContext, store: &ReplicaStore) {
        let shard = &mut context.shard;
        match self {
            Self::RowsLoaded(loads, values) => shard.complete_row_loads(loads.into_iter().zip(values)),
            Self::Read(ticket, result) => shard.complete_stored_read(ticket, result),
            Self::Receipt(ticket, result) => shard.complete_receipt_lookup(ticket, result),
            Self::Query(ticket, answer) => shard.complete_query(ticket, answer),
            Self::QueryFailed(ticket, failure) => shard.fail_query(ticket, failure),
            Self::Lookup(ticket, result) => shard.complete_archive_lookup(ticket, result),
            Self::ColdWait(job_id) => shard.begin_cold_wait(job_id),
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
