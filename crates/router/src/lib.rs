//! Routes one worker's requests to their groups' replicas, and shares subscriptions among its tails.
//!
//! The router performs no I/O and reads no clock. The node passes messages, link resets and time to
//! a [`RouterHandle`] and flushes its output; the gateway's tasks, on the same thread, await its
//! futures and poll its [`Tail`]s.
//!
//! `requests` finds leaders, chooses followers for reads, retries and detects silent nodes. `tails` holds the subscriptions, and borrows
//! `requests` for the reads that open, refresh and catch up tails. `procedures` builds forks, purges and
//! listings from several requests.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod chunk;
mod config;
mod error;
mod futures;
mod handle;
mod hints;
mod page_check;
mod page_queue;
mod procedures;
mod requests;
mod router;
mod tail;
mod tails;
mod unnamed_waits;

pub use chunk::{Chunk, TailItem};
pub use config::{RouterConfig, TICK_INTERVAL};
pub use error::{RouteError, UnavailableCause};
pub use handle::RouterHandle;
pub use hints::{RouteHint, format_route_key};
pub use page_check::check_page;
pub use page_queue::PageQueue;
pub use procedures::{
    AppendResult, BarrierResult, CreateResult, DeleteResult, FeedCreation, FeedError, FeedLimits,
    FeedTaskRunner, ForkRequest, FromOutcome, Listing, MAX_LISTING_COUNT, NewestStreams, PendingTaskRunner,
    ProcedureError, PurgeResult, SortError,
};
pub use requests::{ClientClass, FairQueue, RequestTiming, Writer};
pub use router::RouterStats;
pub use tail::Tail;
pub use tails::{TailPolicy, WatchOutcome};
pub use unnamed_waits::{MIN_UNNAMED_WAIT, UnnamedWait};
