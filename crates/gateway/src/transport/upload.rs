//! Collects a request's body within the size, memory and time limits.
//!
//! A large body is invited in growing steps, so a declared length alone holds no memory. If a step does not fit,
//! the upload pauses until its whole length is reserved. Partial bodies therefore never wait for each other.

use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tailwater_budget::{PendingReservation, Reservation};
use tailwater_types::limits::REQUEST_TIMEOUT;
use tokio::time::{Instant, Sleep, sleep};

use super::{StallCounter, TICKS_PER_TIMEOUT};
use crate::ClientBudgets;
use crate::client::Client;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::request::reject_body_size;
use crate::service::permit::RequestPermit;
use crate::service::{DELAY_REPORT_INTERVAL, SMALL_BODY_BYTES};

const FIRST_CREDIT_BYTES: usize = 512 << 10;
/// Credit grows by this much at most, so that a slow upload holds little more than it has sent.
const MAX_CREDIT_STEP_BYTES: usize = 1 << 20;
/// An upload that waits this long for memory is refused. The wait counts toward its request's deadline.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(15);
/// After a pause, the whole upload counts toward that deadline, up to this time, which leaves it 3 s. A pause also
/// ends once this much has counted.
const MAX_COUNTED_UPLOAD_TIME: Duration = Duration::from_secs(24);
/// A body up to this size is covered by the size of its request's state.
const INCLUDED_BODY_BYTES: usize = 512;
/// A whole upload may take this many times `client_timeout`.
const UPLOAD_TIMEOUT_FACTOR: u32 = 10;

/// The part of a body that has arrived.
pub struct Upload {
    body: Vec<u8>,
    max_length: usize,
    /// Covers the bytes that have arrived beyond `credit`.
    permit: RequestPermit,
    /// Present once the body is known to be large.
    credit: Option<Box<Credit>>,
    stall: StallCounter,
    age: StallCounter,
    /// The start and the timer of the current pause. An upload has one at most.
    pause: Option<(Instant, Pin<Box<Sleep>>)>,
    pause_time: Duration,
    /// When the body was first known to be large.
    start_time: Option<Instant>,
    _token: Rc<()>,
}

struct Credit {
    /// The client may send this many bytes.
    reservation: Reservation,
    whole_length: Option<PendingReservation>,
    is_announced: bool,
}

fn refuse_upload() -> Problem {
    Problem::new(ErrorCode::Overloaded, "too many request bodies are in progress")
}

/// An upload that has exceeded [`REQUEST_TIMEOUT`] by itself counts nothing, so that a slow client keeps all its waits.
fn count_upload_time(start_time: Option<Instant>, end_time: Instant) -> Duration {
    let duration = start_time.map(|time| end_time - time).filter(|&duration| duration < REQUEST_TIMEOUT);
    duration.unwrap_or_default().min(MAX_COUNTED_UPLOAD_TIME)
}

impl Upload {
    pub fn new(
        client: &Client,
        permit: RequestPermit,
        declared_length: Option<u64>,
        limit_bytes: usize,
    ) -> Result<Self, Problem> {
        if declared_length.is_some_and(|length| length > limit_bytes as u64) {
            return Err(reject_body_size(limit_bytes));
        }
        Ok(Self {
            body: Vec::new(),
            max_length: declared_length.map_or(limit_bytes, |length| length as usize),
            permit,
            credit: None,
            stall: StallCounter::default(),
            age: StallCounter::default(),
            pause: None,
            pause_time: Duration::ZERO,
            start_time: None,
            _token: client.register_upload(),
        })
    }

    pub fn add_bytes(&mut self, bytes: &[u8], budgets: &ClientBudgets) -> Result<(), Problem> {
        let length = self.body.len() + bytes.len();
        if length > self.max_length {
            return Err(reject_body_size(self.max_length));
        }
        let is_large = self.max_length > SMALL_BODY_BYTES && length >= SMALL_BODY_BYTES / 2;
        let credit_bytes = if is_large { self.request_credit(length, budgets) } else { 0 };
        if length > self.body.capacity() {
            let doubled_capacity = (2 * self.body.capacity()).min(SMALL_BODY_BYTES).min(self.max_length);
            let capacity = length.max(doubled_capacity).max(credit_bytes);
            let uninvited_bytes = capacity.saturating_sub(credit_bytes + INCLUDED_BODY_BYTES);
            if !self.permit.try_cover_body(uninvited_bytes) {
                return Err(refuse_upload());
            }
            self.body.reserve_exact(capacity - self.body.len());
        }
        self.body.extend_from_slice(bytes);
        if !bytes.is_empty() {
            self.stall.record_progress();
        }
        Ok(())
    }

    /// Increases the credit once `length` is near its end, and returns its size.
    fn request_credit(&mut self, length: usize, budgets: &ClientBudgets) -> usize {
        self.start_time.get_or_insert_with(Instant::now);
        let credit = self.credit.get_or_insert_with(|| {
            let reservation = budgets.upload_credit.create_reservation();
            Box::new(Credit { reservation, whole_length: None, is_announced: true })
        });
        let credit_bytes = credit.reservation.get_byte_count();
        let is_near_end = length + MAX_CREDIT_STEP_BYTES.min(credit_bytes / 2) >= credit_bytes;
        if credit.whole_length.is_none() && credit_bytes < self.max_length && is_near_end {
            let step_bytes = credit_bytes.clamp(FIRST_CREDIT_BYTES, MAX_CREDIT_STEP_BYTES);
            if credit.reservation.try_resize((credit_bytes + step_bytes).min(self.max_length)) {
                credit.is_announced = false;
            } else if self.max_length <= MAX_CREDIT_STEP_BYTES
                && let Some(reservation) = budgets.spare_upload_credit.try_reserve_bytes(self.max_length)
            {
                (credit.reservation, credit.is_announced) = (reservation, false);
            } else {
                credit.whole_length = Some(budgets.queued_uploads.reserve_bytes(self.max_length));
            }
        }
        credit.reservation.get_byte_count()
    }

    /// Returns whether [`Self::poll_credit`] has work.
    pub fn needs_credit(&self) -> bool {
        self.credit.as_ref().is_some_and(|credit| !credit.is_announced || credit.whole_length.is_some())
    }

    /// Returns whether the upload has used its credit, and waits for memory.
    pub fn is_paused(&self) -> bool {
        self.credit.as_ref().is_some_and(|credit| {
            credit.whole_length.is_some() && self.body.len() >= credit.reservation.get_byte_count()
        })
    }

    /// Yields each new limit on the bytes that the client may send.
    pub fn poll_credit(&mut self, context: &mut Context<'_>) -> Poll<usize> {
        let Some(credit) = &mut self.credit else { return Poll::Pending };
        if let Some(Poll::Ready(reservation)) =
            credit.whole_length.as_mut().map(|pending| pending.poll_unpin(context))
        {
            **credit = Credit { reservation, whole_length: None, is_announced: false };
            self.stall.record_progress();
        }
        if std::mem::replace(&mut credit.is_announced, true) {
            return Poll::Pending;
        }
        // One byte beyond the limit shows that a body without a declared length is too large.
        let credit_bytes = credit.reservation.get_byte_count();
        Poll::Ready(credit_bytes + usize::from(credit_bytes == self.max_length))
    }

    /// Calls `report_delay` at intervals while the upload is paused, and fails after [`PAUSE_TIMEOUT`]. Call it after
    /// [`Self::poll_credit`].
    pub fn check_pause(&mut self, context: &mut Context<'_>, report_delay: impl Fn()) -> Result<(), Problem> {
        if !self.is_paused() {
            (self.pause_time, self.pause) = (self.get_pause_time(), None);
            return Ok(());
        }
        let (start_time, timer) =
            self.pause.get_or_insert_with(|| (Instant::now(), Box::pin(sleep(DELAY_REPORT_INTERVAL))));
        while timer.as_mut().poll(context).is_ready() {
            let remaining_time = MAX_COUNTED_UPLOAD_TIME - count_upload_time(self.start_time, *start_time);
            if start_time.elapsed() >= PAUSE_TIMEOUT.min(remaining_time) {
                return Err(refuse_upload());
            }
            report_delay();
            timer.as_mut().reset(Instant::now() + DELAY_REPORT_INTERVAL);
        }
        Ok(())
    }

    /// Returns the part of its request's deadline that the upload has used.
    pub fn get_counted_time(&self) -> Duration {
        let pause_time = self.get_pause_time();
        if pause_time.is_zero() {
            return Duration::ZERO;
        }
        pause_time.max(count_upload_time(self.start_time, Instant::now()))
    }

    /// Returns for how long the upload has waited for memory.
    fn get_pause_time(&self) -> Duration {
        self.pause.as_ref().map_or(self.pause_time, |(start_time, _)| start_time.elapsed())
    }

    /// Performs one periodic check.
    pub fn check_progress(&mut self, timeout: Duration) -> Result<(), Problem> {
        let is_too_old = self.age.count_tick(true, TICKS_PER_TIMEOUT * UPLOAD_TIMEOUT_FACTOR);
        if self.stall.count_tick(true, TICKS_PER_TIMEOUT) || is_too_old {
            let total = timeout * UPLOAD_TIMEOUT_FACTOR;
            let detail = format!("the upload stalled for {timeout:?} or took longer than {total:?}");
            return Err(if self.is_paused() {
                refuse_upload()
            } else {
                Problem::new(ErrorCode::BodyTimeout, detail)
            });
        }
        Ok(())
    }

    /// Returns the body, without spare capacity, and the permit that now covers it.
    pub fn into_body(mut self) -> (Bytes, RequestPermit) {
        let mut credit = self.credit.map(|credit| credit.reservation);
        credit.iter_mut().for_each(|reservation| reservation.shrink_to(self.body.len()));
        self.permit.complete_body(self.body.len(), credit);
        (self.body.into_boxed_slice().into(), self.permit)
    }
}
