//! The memory that a request holds from its admission to its response. See `journal/request-permits.md`.
//!
//! No route executes without a [`RequestPermit`], and only [`PermitBudgets::take_permit`] creates one.

use std::future::poll_fn;

use futures::FutureExt;
use tailwater_budget::Reservation;
use tailwater_types::ClientId;

use super::dispatch::Route;
use super::{SMALL_BODY_BYTES, StreamService};
use crate::budgets::{ClientBudgets, EXTENDED_BYTES, PROCEDURE_BYTES, REQUEST_BYTES, TAIL_BYTES};
use crate::client::Client;
use crate::fair_share::{FairBudget, FairReservation};
use crate::guard::is_health_path;
use crate::protocol::extended::ExtendedRequest;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::request::{ReadMode, StreamRequest};

/// The size of a request's state includes this much of its head: the longest name, and ordinary headers.
const INCLUDED_HEAD_BYTES: usize = 1280;
/// A request that takes several steps holds its head's values twice.
const HEAD_COPY_COUNT: usize = 2;

/// Returns what a request is charged beyond its state, if the protocol reads `head_bytes` of its head.
pub fn compute_head_charge(head_bytes: usize) -> usize {
    HEAD_COPY_COUNT * head_bytes.saturating_sub(INCLUDED_HEAD_BYTES)
}

/// The requests that share a budget, so that a flood of one class leaves the others their memory.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PermitClass {
    Append,
    Batch,
    /// All other changes.
    Write,
    Tail,
    Read,
    /// Requests for one stream's metadata, and others that wait only for a leader.
    Lookup,
    Listing,
    Admin,
    /// These need no token.
    HealthCheck,
}

/// Returns the class of `route` and the size of its state, or `None` if it has no state and never waits.
/// No match has a wildcard, and the test `charge_each_waiting_request_its_real_memory` measures the sizes.
fn classify_route(route: &Route) -> Option<(PermitClass, usize)> {
    use PermitClass::*;
    Some(match route {
        Route::Stream(StreamRequest::Preflight) => return None,
        Route::Stream(StreamRequest::Append(_)) => (Append, REQUEST_BYTES),
        Route::Batch(_) => (Batch, PROCEDURE_BYTES),
        Route::Stream(StreamRequest::Create { .. } | StreamRequest::Delete(..)) => (Write, EXTENDED_BYTES),
        Route::Stream(StreamRequest::Read(query)) => match (query.mode, &query.bounds) {
            (ReadMode::CatchUp, None) => (Read, REQUEST_BYTES),
            (ReadMode::CatchUp, Some(_)) => (Read, EXTENDED_BYTES),
            (ReadMode::LongPoll | ReadMode::Sse, _) => (Tail, TAIL_BYTES),
        },
        // Each item of a shared tail reserves its own memory.
        Route::Stream(StreamRequest::Head(..)) | Route::Routes(..) | Route::MultiTail(_) => {
            (Lookup, REQUEST_BYTES)
        }
        Route::Stream(StreamRequest::Extended(request)) => match **request {
            ExtendedRequest::Fence { .. } | ExtendedRequest::Barrier { .. } => (Write, EXTENDED_BYTES),
            ExtendedRequest::Fork { .. }
            | ExtendedRequest::Trim { .. }
            | ExtendedRequest::Purge { .. }
            | ExtendedRequest::Patch(_) => (Write, PROCEDURE_BYTES),
            ExtendedRequest::DescribeName(_) | ExtendedRequest::ReadMetadata(_) => (Lookup, EXTENDED_BYTES),
            ExtendedRequest::List(_) | ExtendedRequest::Inspect(_) => (Listing, PROCEDURE_BYTES),
            ExtendedRequest::Feed(_) => (Admin, PROCEDURE_BYTES),
        },
        Route::Admin(request) if is_health_path(&request.path) => (HealthCheck, REQUEST_BYTES),
        Route::Admin(_) => (Admin, REQUEST_BYTES),
    })
}

/// A request's share of the budgets, which returns to them on drop.
pub struct RequestPermit {
    /// Covers the request's state, its head, and the bytes of its body beyond `credit`. Absent if it never waits.
    memory: Option<FairReservation>,
    /// The part of `memory` for the state and the head while the body arrives, and afterwards.
    receiving_bytes: u32,
    executing_bytes: u32,
    /// Whether a wait for the object store must first move the permit to a cold budget.
    is_local: bool,
    /// Covers a large body, once that is complete.
    credit: Option<Box<Reservation>>,
}

impl RequestPermit {
    /// The permit of a request that holds nothing beyond its first poll.
    const EMPTY: Self =
        Self { memory: None, receiving_bytes: 0, executing_bytes: 0, is_local: false, credit: None };

    /// Makes the permit cover `body_bytes` of an incomplete body. Returns whether that has fit.
    #[must_use]
    pub fn try_cover_body(&mut self, body_bytes: usize) -> bool {
        let byte_count = self.receiving_bytes as usize + body_bytes;
        self.memory.as_mut().is_some_and(|memory| memory.try_resize(byte_count))
    }

    /// Returns what only an incomplete body has needed. The complete one has `body_bytes`, or is covered by `credit`.
    pub fn complete_body(&mut self, body_bytes: usize, credit: Option<Reservation>) {
        self.credit = credit.map(Box::new);
        if let Some(memory) = self.memory.as_mut().filter(|_| body_bytes > 0) {
            memory.shrink_to(self.executing_bytes as usize + body_bytes);
        }
    }

    /// Keeps only the memory for the request's state.
    pub fn release_body(&mut self) {
        self.credit = None;
        self.memory.iter_mut().for_each(|memory| memory.shrink_to(self.executing_bytes as usize));
    }

    /// Returns the memory for the request's state, which a response that waits for further results keeps.
    pub fn into_state_memory(mut self) -> Option<FairReservation> {
        self.release_body();
        self.memory
    }
}

/// What decides a request's permit, besides its route.
pub struct PermitRequest<'a> {
    pub client: &'a Client,
    pub subject_id: Option<ClientId>,
    /// The result of [`compute_head_charge`].
    pub head_charge_bytes: usize,
    /// Whether the body is large, or one of many incomplete ones on its connection.
    pub is_bulk: bool,
}

/// The budget of each [`PermitClass`].
pub struct PermitBudgets {
    uploads: FairBudget,
    bulk_uploads: FairBudget,
    spare_appends: FairBudget,
    batches: FairBudget,
    writes: FairBudget,
    tails: FairBudget,
    reads: FairBudget,
    lookups: FairBudget,
    listings: FairBudget,
    cold_requests: FairBudget,
    cold_uploads: FairBudget,
    admin_requests: FairBudget,
    health_checks: FairBudget,
    max_tail_count: usize,
}

impl PermitBudgets {
    pub fn new(budgets: &ClientBudgets, max_tail_count: usize) -> Self {
        Self {
            uploads: FairBudget::new(&budgets.uploads),
            bulk_uploads: FairBudget::new(&budgets.bulk_uploads),
            spare_appends: FairBudget::new(&budgets.spare_appends),
            batches: FairBudget::new(&budgets.batches),
            writes: FairBudget::new(&budgets.other_writes),
            tails: FairBudget::new(&budgets.tails),
            reads: FairBudget::new(&budgets.queued_reads),
            lookups: FairBudget::new(&budgets.lookups),
            listings: FairBudget::new(&budgets.listings),
            cold_requests: FairBudget::new(&budgets.cold_requests),
            cold_uploads: FairBudget::new(&budgets.cold_uploads),
            admin_requests: FairBudget::new(&budgets.admin_requests),
            health_checks: FairBudget::new(&budgets.health_checks),
            max_tail_count,
        }
    }

    /// `route` is absent if the request is already refused.
    pub(super) fn take_permit(
        &self,
        route: Option<&Route>,
        request: PermitRequest<'_>,
    ) -> Result<RequestPermit, Problem> {
        let PermitRequest { client, subject_id, head_charge_bytes, is_bulk } = request;
        let Some((class, state_bytes)) = route.and_then(classify_route) else {
            return Ok(RequestPermit::EMPTY);
        };
        let (byte_count, client_id) =
            (state_bytes + head_charge_bytes, Some(client.choose_client_id(subject_id)));
        let reserve = |budget: &FairBudget, client_id, noun: &str| {
            budget.try_reserve_bytes(client_id, byte_count).map_err(|_| refuse_request(noun))
        };
        let memory = match class {
            PermitClass::Append | PermitClass::Batch | PermitClass::Write if is_bulk => {
                reserve(&self.bulk_uploads, None, "request bodies")
            }
            // Shedding makes complete appends fair, but incomplete bodies can leave no memory for another one.
            PermitClass::Append if self.uploads.get_free_bytes() < byte_count + SMALL_BODY_BYTES => {
                reserve(&self.spare_appends, client_id, "request bodies")
                    .or_else(|_| reserve(&self.uploads, None, "request bodies"))
            }
            PermitClass::Append => reserve(&self.uploads, None, "request bodies"),
            PermitClass::Batch => reserve(&self.batches, client_id, "batches"),
            PermitClass::Write => reserve(&self.writes, client_id, "writes"),
            PermitClass::Tail => self.reserve_tail_bytes(subject_id, byte_count),
            PermitClass::Read => reserve(&self.reads, client_id, "reads"),
            PermitClass::Lookup => reserve(&self.lookups, client_id, "lookups"),
            PermitClass::Listing => reserve(&self.listings, client_id, "listings"),
            PermitClass::Admin => reserve(&self.admin_requests, client_id, "administrative requests"),
            // The limit on connections covers a load balancer's check, so that no flood can get the node ejected.
            PermitClass::HealthCheck if head_charge_bytes == 0 && !client.has_concurrent_requests() => {
                return Ok(RequestPermit::EMPTY);
            }
            PermitClass::HealthCheck => reserve(&self.health_checks, client_id, "health checks"),
        }?;
        // The router's budget covers the state of a submitted append.
        let executing_bytes =
            if class == PermitClass::Append { head_charge_bytes } else { byte_count } as u32;
        Ok(RequestPermit {
            memory: Some(memory),
            receiving_bytes: byte_count as u32,
            executing_bytes,
            // A tail holds as much once it is open.
            is_local: class != PermitClass::Tail,
            credit: None,
        })
    }

    /// Moves `permit` to the budget of requests that wait for the object store. Returns false if that is full.
    #[cold]
    pub(super) fn admit_cold_wait(&self, permit: &mut RequestPermit) -> bool {
        let Some(memory) = permit.memory.as_ref().filter(|_| permit.is_local) else { return true };
        let byte_count =
            memory.get_byte_count() + permit.credit.as_ref().map_or(0, |credit| credit.get_byte_count());
        let budget = if byte_count > SMALL_BODY_BYTES { &self.cold_uploads } else { &self.cold_requests };
        let Ok(memory) = budget.try_reserve_bytes(memory.get_client_id(), byte_count) else { return false };
        (permit.memory, permit.credit, permit.is_local) = (Some(memory), None, false);
        true
    }

    pub(super) fn reserve_tail_bytes(
        &self,
        subject_id: Option<ClientId>,
        byte_count: usize,
    ) -> Result<FairReservation, Problem> {
        self.tails.try_reserve_bytes(subject_id, byte_count).map_err(|shortage| {
            let limit = format_args!("{} live reads per worker", self.max_tail_count);
            Problem::new(ErrorCode::Overloaded, shortage.describe_limit(limit))
        })
    }
}

impl StreamService {
    /// Runs the `steps` of the request that has `permit`. One that waits for the object store fails, unless the permit
    /// can move to a cold budget.
    #[inline]
    pub(super) fn run_with_permit<Steps: Future + Unpin>(
        &self,
        steps: &mut Steps,
        permit: &mut RequestPermit,
    ) -> impl Future<Output = Steps::Output> {
        poll_fn(move |context| {
            self.router
                .poll_with_cold_waits(|| steps.poll_unpin(context), || self.permits.admit_cold_wait(permit))
        })
    }
}

#[cold]
fn refuse_request(noun: &str) -> Problem {
    Problem::new(ErrorCode::Overloaded, format!("too many {noun} are in progress"))
}
