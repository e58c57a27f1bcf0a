//! What every queue on a request's path knows about it. See `journal/read-admission.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ClientId;
use crate::limits::REQUEST_TIMEOUT;

/// A queue refuses a [`RequestClass::InitialRead`] that would wait longer than this.
pub const MAX_INITIAL_READ_WAIT: Duration = Duration::from_secs(1);

/// How the queues treat a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestClass {
    /// A write of a client with few requests in progress.
    LowRateWrite,
    /// The first read of a response. Its refusal wastes no work, so overload is shed here.
    InitialRead,
    /// Any other request, such as a later page of a response. It may wait until its deadline.
    Standard,
}

/// Accompanies a request from the gateway through the router and the leader to the object store.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestContext {
    /// The deadline. It is relative, because nodes share no clock.
    remaining_ms: u16,
    /// The unit of fairness. Zero for writes, and for reads that serve no single client.
    pub client_id: ClientId,
    /// See [`RequestClass`].
    pub work_class: RequestClass,
}

const _: () = assert!(REQUEST_TIMEOUT.as_millis() <= u16::MAX as u128);

impl RequestContext {
    /// Returns the context of a request that has all of [`REQUEST_TIMEOUT`] left.
    pub fn new(client_id: ClientId, work_class: RequestClass) -> Self {
        Self { remaining_ms: REQUEST_TIMEOUT.as_millis() as u16, client_id, work_class }
    }

    /// Returns the time until the deadline, from when this context was passed on.
    pub fn get_remaining_time(self) -> Duration {
        Duration::from_millis(self.remaining_ms.into())
    }

    /// Returns the context for the next layer, whose deadline is at most `remaining_time` away.
    #[must_use]
    pub fn limit_remaining_time(self, remaining_time: Duration) -> Self {
        Self { remaining_ms: remaining_time.as_millis().min(self.remaining_ms.into()) as u16, ..self }
    }

    /// Returns how long the request may wait in one queue.
    pub fn get_max_queue_time(self) -> Duration {
        match self.work_class {
            RequestClass::InitialRead => self.get_remaining_time().min(MAX_INITIAL_READ_WAIT),
            RequestClass::LowRateWrite | RequestClass::Standard => self.get_remaining_time(),
        }
    }
}

impl Default for RequestContext {
    fn default() -> Self {
        Self::new(ClientId::default(), RequestClass::Standard)
    }
}
