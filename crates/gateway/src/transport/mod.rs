//! Runs client connections: sockets, buffers, timeouts and the requests in progress.
//!
//! A connection is one task, and its requests are entries of a table that the task polls when their
//! wakers fire. A turn reads once, advances the woken requests, and writes once. All connections of a
//! worker share one input and one output buffer; bytes that outlive a turn go to the [`crate::backlog`].

mod admission;
pub(crate) mod connection;
mod exchange;
mod exchange_table;
mod gateway;
mod handshake_queue;
mod pool_turns;
mod refusal;
mod response_head;
mod unverified;
mod upload;
mod write_delay;

pub use gateway::Gateway;
pub use write_delay::WriteDelay;

/// Periodic checks of a connection in one `client_timeout`. No request has a timer of its own.
const TICKS_PER_TIMEOUT: u32 = 2;

/// Counts the periodic checks since something last made progress.
#[derive(Default, Clone, Copy)]
struct StallCounter(u32);

impl StallCounter {
    fn record_progress(&mut self) {
        self.0 = 0;
    }

    /// Performs one check, and returns whether `is_waiting` has held for more than `tick_limit` checks.
    fn count_tick(&mut self, is_waiting: bool, tick_limit: u32) -> bool {
        self.0 = if is_waiting { self.0.saturating_add(1) } else { 0 };
        self.0 > tick_limit
    }
}
