//! Sends requests, job results and messages to the workers from other threads.

use futures::channel::oneshot::{self, Sender};
use tailwater_replication::GroupStatus;
use tailwater_streams::Command;
use tailwater_tiering::ProposalResult;
use tailwater_types::{GroupId, Message, NodeId, Term};

use crate::dispatch::SERVICE_WORKER;
use crate::worker_request::{JobResult, WorkerRequest};
use crate::{Event, Mailboxes};

/// The node-wide tasks' access to the workers. A worker handles its input in the order of the calls.
#[derive(Clone)]
pub(crate) struct Workers {
    pub mailboxes: Mailboxes,
}

impl Workers {
    /// Returns the worker that owns the replica of `group`.
    pub fn get_owner(&self, group: GroupId) -> usize {
        group.get_worker(self.mailboxes.get_layout().shard_count).into()
    }

    pub fn send_request(&self, worker: usize, request: WorkerRequest) {
        self.mailboxes.push_event(worker, Event::Request(Box::new(request)));
    }

    pub fn send_to_owner(&self, group: GroupId, request: WorkerRequest) {
        self.send_request(self.get_owner(group), request);
    }

    pub fn send_job_result(&self, worker: usize, result: JobResult) {
        self.mailboxes.push_event(worker, Event::JobResult(Box::new(result)));
    }

    /// Sends `message` to `destination` through the transport of [`SERVICE_WORKER`].
    pub fn send_message(&self, destination: NodeId, message: Message) {
        self.mailboxes.push_event(SERVICE_WORKER.into(), Event::Send(destination, message));
    }

    /// Queues a request at once, and returns its result. Never completes if the worker has stopped.
    pub fn call_worker<T>(
        &self,
        worker: usize,
        build_request: impl FnOnce(Sender<T>) -> WorkerRequest,
    ) -> impl Future<Output = T> {
        let (sender, receiver) = oneshot::channel();
        self.send_request(worker, build_request(sender));
        async move {
            match receiver.await {
                Ok(result) => result,
                Err(oneshot::Canceled) => std::future::pending().await,
            }
        }
    }

    /// Calls the owner of `group`.
    pub fn call_owner<T>(
        &self,
        group: GroupId,
        build_request: impl FnOnce(Sender<T>) -> WorkerRequest,
    ) -> impl Future<Output = T> {
        self.call_worker(self.get_owner(group), build_request)
    }

    /// Calls every worker that owns groups, and returns the results in the order of the workers.
    pub async fn call_all<T>(&self, build_request: impl Fn(Sender<T>) -> WorkerRequest) -> Vec<T> {
        self.call_first_workers(self.mailboxes.get_layout().shard_count, build_request).await
    }

    /// Like [`Self::call_all`], but includes the workers without groups.
    pub async fn call_all_routers<T>(&self, build_request: impl Fn(Sender<T>) -> WorkerRequest) -> Vec<T> {
        self.call_first_workers(self.mailboxes.get_worker_count(), build_request).await
    }

    async fn call_first_workers<T>(
        &self,
        worker_count: usize,
        build_request: impl Fn(Sender<T>) -> WorkerRequest,
    ) -> Vec<T> {
        let calls: Vec<_> =
            (0..worker_count).map(|worker| self.call_worker(worker, &build_request)).collect();
        futures::future::join_all(calls).await
    }

    /// Proposes a maintenance command if this node leads `group` in `term`.
    pub async fn propose_command(&self, group: GroupId, term: Term, command: Command) -> ProposalResult {
        let (sender, receiver) = oneshot::channel();
        self.send_to_owner(group, WorkerRequest::Propose(group, term, command, sender));
        receiver.await.unwrap_or(ProposalResult::Unknown)
    }

    pub async fn list_group_statuses(&self) -> Vec<GroupStatus> {
        self.call_all(WorkerRequest::ListGroupStatuses).await.concat()
    }
}
