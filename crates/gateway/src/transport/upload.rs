//! Collects a request's body within the size, memory and time limits.

use std::time::Duration;

use bytes::Bytes;

use super::{StallCounter, TICKS_PER_TIMEOUT};
use crate::budget::{Budget, Permit};
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::request::reject_body_size;

/// Larger bodies share three quarters of the budget, so that they cannot starve ordinary appends.
const SMALL_BODY_BYTES: usize = 64 << 10;
/// A whole upload may take this many times `client_timeout`.
const UPLOAD_TIMEOUT_FACTOR: u32 = 10;

/// The part of a body that has arrived.
pub struct Upload {
    body: Vec<u8>,
    max_length: usize,
    permit: Permit,
    stall: StallCounter,
    age: StallCounter,
}

impl Upload {
    pub fn new(budget: &Budget, declared_length: Option<u64>, limit_bytes: usize) -> Result<Self, Problem> {
        if declared_length.is_some_and(|length| length > limit_bytes as u64) {
            return Err(reject_body_size(limit_bytes));
        }
        Ok(Self {
            body: Vec::new(),
            max_length: declared_length.map_or(limit_bytes, |length| length as usize),
            permit: budget.create_permit(),
            stall: StallCounter::default(),
            age: StallCounter::default(),
        })
    }

    /// Memory is reserved as the bytes arrive, so a declared length alone holds none.
    pub fn add_bytes(&mut self, bytes: &[u8], budget: &Budget) -> Result<(), Problem> {
        let length = self.body.len() + bytes.len();
        if length > self.max_length {
            return Err(reject_body_size(self.max_length));
        }
        if length > self.body.capacity() {
            let capacity = length.max(2 * self.body.capacity()).min(self.max_length);
            let limit = if capacity > SMALL_BODY_BYTES {
                budget.get_capacity() / 4 * 3
            } else {
                budget.get_capacity()
            };
            if !self.permit.try_grow(capacity - self.body.capacity(), limit) {
                let detail = format!("request bodies in progress have reached {limit} bytes");
                return Err(Problem::new(ErrorCode::Overloaded, detail));
            }
            self.body.reserve_exact(capacity - self.body.len());
        }
        self.body.extend_from_slice(bytes);
        if !bytes.is_empty() {
            self.stall.record_progress();
        }
        Ok(())
    }

    /// Performs one periodic check.
    pub fn check_progress(&mut self, timeout: Duration) -> Result<(), Problem> {
        let is_too_old = self.age.count_tick(true, TICKS_PER_TIMEOUT * UPLOAD_TIMEOUT_FACTOR);
        if self.stall.count_tick(true, TICKS_PER_TIMEOUT) || is_too_old {
            let total = timeout * UPLOAD_TIMEOUT_FACTOR;
            let detail = format!("the upload stalled for {timeout:?} or took longer than {total:?}");
            return Err(Problem::new(ErrorCode::BodyTimeout, detail));
        }
        Ok(())
    }

    /// Returns the body, without spare capacity, and its share of the budget.
    pub fn into_body(self) -> (Bytes, Permit) {
        (self.body.into_boxed_slice().into(), self.permit)
    }
}
