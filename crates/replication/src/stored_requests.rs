//! The requests that wait for the disk or the object store. See `journal/cold-waits.md`.
//!
//! Each is charged to a [`Pool`], of which there is a local and a cold instance. A job reports before it waits for the
//! store. Its requests then move to the cold instance or are refused, and their routers get [`Reply::ColdPage`].
//!
//! The store may take longer than a router waits for one attempt. The replica therefore extends their attempts for as
//! long as no other node would answer sooner. A job ends early once nobody waits for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::channel::oneshot;
use tailwater_types::limits::MAX_STORED_READ_COUNT;
use tailwater_types::{GroupId, Reply, StreamName, Unavailability};

use crate::archive_lookups::LookupId;
use crate::group::Context;
use crate::output::Requester;
use crate::{Shard, ShardConfig, StoredReadFailure};

/// Well below a router's shortest timeout of an attempt.
const EXTENSION_INTERVAL: Duration = Duration::from_millis(750);
/// A shard remembers at least this many cancellations of attempts without a job.
const MIN_EARLY_CANCELLATION_COUNT: usize = 4096;
/// The capacity of [`Pool::Lookups`] is the unsaved budget divided by this.
const LOOKUP_BUDGET_DIVISOR: usize = 6;
const ARCHIVE_LISTING_BUDGET_DIVISOR: usize = 4;
/// One page asks all groups of a shard at once, each for a few names.
const MIN_ARCHIVE_LISTING_BUDGET_BYTES: usize = 1 << 20;

/// Tells a job that its router has cancelled the attempt, or that its deadline has passed. The job must still be
/// completed, with any failure.
#[derive(Debug)]
pub struct Cancellation(oneshot::Sender<()>);

/// Its drop cancels a job.
pub(crate) type CancellationGuard = oneshot::Receiver<()>;

impl Cancellation {
    pub(crate) fn create_pair() -> (Self, CancellationGuard) {
        let (sender, receiver) = oneshot::channel();
        (Self(sender), receiver)
    }

    /// Returns whether the job's result is useless.
    pub fn is_cancelled(&self) -> bool {
        self.0.is_canceled()
    }

    /// Completes once [`Self::is_cancelled`] holds.
    pub async fn wait_until_cancelled(&mut self) {
        self.0.cancellation().await;
    }
}

/// Identifies a running job to [`Shard::begin_cold_wait`].
#[derive(Debug, Clone)]
pub struct StoredJobId(pub(crate) JobKey);

#[derive(Debug, Clone)]
pub(crate) enum JobKey {
    Request(Requester),
    Lookup(LookupId),
}

/// A limit that one kind of request shares. It admits requests until it is full, so the last one can exceed it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pool {
    /// Counts reads instead of bytes. Their pages wait for memory in their jobs.
    Reads,
    /// Queries that need only the disk.
    Queries,
    /// Listings in a group with archived streams.
    ArchiveListings,
    Receipts,
    /// Requests that wait for a lookup in the row archive, or for a permit after it.
    Lookups,
    /// The same for bulk writes, one of which can exceed the capacity of [`Self::Lookups`].
    BulkLookups,
}

const POOL_COUNT: usize = Pool::BulkLookups as usize + 1;

impl Pool {
    pub(crate) fn get_capacity(self, config: &ShardConfig) -> usize {
        let capacity = match self {
            Self::Reads => MAX_STORED_READ_COUNT,
            Self::Queries => config.read_budget_bytes,
            Self::ArchiveListings => (config.read_budget_bytes / ARCHIVE_LISTING_BUDGET_DIVISOR)
                .max(MIN_ARCHIVE_LISTING_BUDGET_BYTES),
            Self::Receipts => config.read_budget_bytes / 2,
            Self::Lookups => config.unsaved_budget_bytes / LOOKUP_BUDGET_DIVISOR,
            Self::BulkLookups => config.unsaved_budget_bytes / LOOKUP_BUDGET_DIVISOR / 2,
        };
        capacity.max(1)
    }
}

/// A request's share of a pool.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Charge {
    pub(crate) pool: Pool,
    pub(crate) size: usize,
}

/// What a request waits for.
#[derive(Debug)]
pub(crate) enum Work {
    /// A read or a query. Its completion answers the request, also after its cancellation.
    Job { page_bytes: usize, guard: Option<CancellationGuard> },
    /// A search for a receipt. It outlasts its request, because its result answers the next attempt.
    Receipt { guard: Option<CancellationGuard> },
    /// A lookup, which the requests for this name share.
    Lookup(StreamName),
}

#[derive(Debug)]
struct StoredRequest {
    group: GroupId,
    start_time: Duration,
    deadline: Duration,
    charge: Charge,
    is_cold: bool,
    work: Work,
}

#[derive(Debug, Default)]
pub(crate) struct StoredRequests {
    /// By [`Requester::get_key`].
    requests: BTreeMap<Requester, StoredRequest>,
    /// Indexed by `is_cold`, and then by [`Pool`].
    used_sizes: [[usize; POOL_COUNT]; 2],
    /// The cancelled attempts that had no job, and may be queued or on their way. The first set has the newer ones.
    early_cancellations: [BTreeSet<Requester>; 2],
    next_extension_at: Duration,
    /// The unsaved bytes that the plans of running reads hold.
    pub(crate) suffix_bytes: usize,
}

impl Requester {
    /// A cancellation does not repeat `is_low_rate`.
    pub(crate) fn get_key(self) -> Self {
        Self { is_low_rate: false, ..self }
    }
}

impl StoredRequests {
    pub(crate) fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// Charges a local pool, whether or not it is full.
    pub(crate) fn add_charge(&mut self, charge: Charge) {
        self.used_sizes[0][charge.pool as usize] += charge.size;
    }

    /// Undoes [`Self::add_charge`].
    pub(crate) fn remove_charge(&mut self, charge: Charge) {
        self.used_sizes[0][charge.pool as usize] -= charge.size;
    }

    pub(crate) fn end_request(&mut self, requester: Requester) {
        if let Some(StoredRequest { charge, is_cold, .. }) = self.requests.remove(&requester.get_key()) {
            self.used_sizes[usize::from(is_cold)][charge.pool as usize] -= charge.size;
        }
    }

    /// Returns whether the attempt of `requester` was cancelled before it had a job.
    pub(crate) fn take_cancellation(&mut self, requester: Requester) -> bool {
        self.early_cancellations.iter_mut().any(|requesters| requesters.remove(&requester))
    }

    fn remember_cancellation(&mut self, requester: Requester) {
        let [newer_set, older_set] = &mut self.early_cancellations;
        if newer_set.len() >= MIN_EARLY_CANCELLATION_COUNT {
            *older_set = std::mem::take(newer_set);
        }
        newer_set.insert(requester);
    }
}

impl Context {
    /// Turns [`StoredReadFailure::Missing`] into what it means for the applied state of `group`. A replica that has just
    /// caught up can have a checkpoint whose objects were replaced and deleted long ago.
    pub(crate) fn resolve_failure(
        &mut self,
        group: GroupId,
        failure: StoredReadFailure,
    ) -> StoredReadFailure {
        let StoredReadFailure::Missing { key, replacement_count } = failure else { return failure };
        if replacement_count < self.machines.get_header(group).count_replacements() {
            self.request_checkpoint();
            return StoredReadFailure::Replan;
        }
        tracing::warn!(%group, ?key, "object is in the manifest but not in the object store");
        StoredReadFailure::Unavailable
    }

    pub(crate) fn is_pool_full(&self, pool: Pool, is_cold: bool) -> bool {
        self.stored_requests.used_sizes[usize::from(is_cold)][pool as usize]
            >= pool.get_capacity(&self.config)
    }

    /// Charges the local pool, until [`StoredRequests::end_request`].
    pub(crate) fn begin_stored_request(
        &mut self,
        requester: Requester,
        group: GroupId,
        deadline: Duration,
        charge: Charge,
        work: Work,
    ) {
        // The network can duplicate a request.
        self.stored_requests.end_request(requester);
        self.stored_requests.add_charge(charge);
        let request = StoredRequest { group, start_time: self.now, deadline, charge, is_cold: false, work };
        self.stored_requests.requests.insert(requester.get_key(), request);
    }

    /// Moves the charge of `requester` to the cold pool, and tells its router, which reserves `page_bytes` for a read.
    /// Returns false, and changes nothing, if that pool is full.
    pub(crate) fn try_move_to_cold_pool(&mut self, requester: Requester, page_bytes: usize) -> bool {
        let key = requester.get_key();
        let Some(&StoredRequest { charge, is_cold: false, .. }) = self.stored_requests.requests.get(&key)
        else {
            return true;
        };
        if self.is_pool_full(charge.pool, true) {
            return false;
        }
        let requests = &mut self.stored_requests;
        requests.remove_charge(charge);
        requests.used_sizes[1][charge.pool as usize] += charge.size;
        requests.requests.entry(key).and_modify(|request| request.is_cold = true);
        self.send_reply(requester, Reply::ColdPage { page_bytes: page_bytes.max(1) as u32 });
        true
    }
}

impl Shard {
    /// Handles the report that `job` is about to wait for the object store. It must precede the job's completion.
    pub fn begin_cold_wait(&mut self, StoredJobId(job): StoredJobId) {
        let requester = match job {
            JobKey::Lookup(lookup_id) => return self.begin_cold_lookup(lookup_id),
            JobKey::Request(requester) => requester.get_key(),
        };
        let page_bytes = match self.context.stored_requests.requests.get(&requester) {
            Some(StoredRequest { work: Work::Job { page_bytes, .. }, .. }) => *page_bytes,
            _ => 0,
        };
        if !self.context.try_move_to_cold_pool(requester, page_bytes)
            && let Some(StoredRequest { work: Work::Job { guard, .. } | Work::Receipt { guard }, .. }) =
                self.context.stored_requests.requests.get_mut(&requester)
        {
            *guard = None;
        }
    }

    /// Ends the wait of a request whose router has cancelled it, or whose deadline has passed.
    ///
    /// Such a write has had no effect. Its router may wait for the refusal, which shows that.
    pub(crate) fn cancel_stored_request(&mut self, requester: Requester) {
        match self.context.stored_requests.requests.get_mut(&requester) {
            None => self.context.stored_requests.remember_cancellation(requester),
            Some(StoredRequest { work: Work::Job { guard, .. }, .. }) => *guard = None,
            Some(StoredRequest { work: Work::Receipt { .. }, .. }) => {
                self.context.send_reply(requester, Reply::Refused(Unavailability::ColdReadsOverloaded));
            }
            Some(StoredRequest { work: Work::Lookup(name), group, .. }) => {
                let key = (*group, name.clone());
                self.leave_lookup(key, requester);
            }
        }
    }

    /// Also cancels the requests whose deadline has passed.
    pub(crate) fn extend_stored_attempts(&mut self) {
        let (now, requests) = (self.context.now, &mut self.context.stored_requests);
        if now < requests.next_extension_at || self.context.health.is_disk_stalled() {
            return;
        }
        requests.next_extension_at = now + EXTENSION_INTERVAL;
        let (mut overdue_requesters, mut extended_requesters) = (Vec::new(), Vec::new());
        for (&requester, request) in &self.context.stored_requests.requests {
            if now >= request.deadline {
                overdue_requesters.push(requester);
            } else if now >= request.start_time + EXTENSION_INTERVAL
                && self.groups.get(request.group).is_some_and(|group| {
                    group.replica.is_leader()
                        || (request.charge.pool == Pool::Reads && group.can_serve_as_follower(&self.context))
                })
            {
                extended_requesters.push(requester);
            }
        }
        overdue_requesters.into_iter().for_each(|requester| self.cancel_stored_request(requester));
        extended_requesters
            .into_iter()
            .for_each(|requester| self.context.send_reply(requester, Reply::Loading));
    }
}
