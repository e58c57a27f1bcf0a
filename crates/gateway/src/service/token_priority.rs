//! Verifies a waiting tail's token early once its stream has new bytes. See `journal/reader-admission.md`.
//!
//! It serves the readers without a resume ticket. Only a token that may read the stream gets an early answer. Any
//! other one keeps its position in the ordinary queue and is not cached, so its sender learns nothing about the stream.

use std::cell::{Cell, RefCell};
use std::future::ready;
use std::hash::{BuildHasher, RandomState};
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustc_hash::FxHashSet;
use tailwater_access::Grant;
use tailwater_router::{TICK_INTERVAL, WatchOutcome};
use tailwater_types::{ClientId, ReadStart, StreamName};
use tokio::time::{Instant, sleep};

use super::StreamService;
use super::fair_semaphore::FairSemaphore;
use super::token_queue::{NewToken, TokenUse};
use crate::scheduler::WorkClass;

/// A token that is verified within this time needs no watch. The delay doubles for each lost watch.
const WATCH_DELAY: Duration = Duration::from_millis(20);
/// The estimated CPU time of a watch, in the router and the shard.
const WATCH_TIME: Duration = Duration::from_micros(8);
/// After this many valid tokens, as many invalid ones end the watches.
const MAX_VALID_SURPLUS: u8 = 64;
/// A stream's readers lose their priority for up to this long after one of them has been denied.
const DENIAL_RETENTION: Duration = Duration::from_secs(10);

/// Where a tail starts.
pub(super) struct TailPosition {
    pub name: StreamName,
    pub start: ReadStart,
}

/// A connection's classes take turns, so that thousands of idle tails in one of them delay no reader in another.
enum WatchClass {
    /// The reader has no offset, so it cannot have a resume ticket yet, and its user probably waits.
    NewReader,
    ResumingReader,
    /// An earlier watch of the request has been lost.
    Repeated,
}

impl WatchClass {
    fn select(token: &NewToken, position: &TailPosition) -> Self {
        match (token.watch_time.get(), position.start) {
            (Some(_), _) => Self::Repeated,
            (None, ReadStart::Beginning | ReadStart::Tail) => Self::NewReader,
            (None, ReadStart::At(_) | ReadStart::Pinned(_)) => Self::ResumingReader,
        }
    }
}

/// The recent valid tokens minus the invalid ones, in the ordinary order. A watch needs a surplus on its connection,
/// or for a new connection on its worker. So a flood of forged tokens causes no reads, and takes no priority from a proxy's connection.
#[derive(Default)]
pub struct TokenHistory(Cell<Option<u8>>);

impl TokenHistory {
    pub fn record_verification(&self, is_valid: bool) {
        let surplus = self.0.get().unwrap_or(0).saturating_add_signed(if is_valid { 1 } else { -1 });
        self.0.set(Some(surplus.min(MAX_VALID_SURPLUS)));
    }

    /// Returns whether at least half of the recent tokens were invalid.
    pub fn is_forged(&self) -> bool {
        self.0.get() == Some(0)
    }
}

pub(super) struct TokenPriority {
    /// Connections take turns.
    watch_turn: FairSemaphore,
    /// Streams take turns, so that a large audience does not delay the conversations.
    verification_turn: FairSemaphore,
    /// Keyed, or a client could observe a denial on another stream through a colliding name of its own.
    name_hasher: RandomState,
    /// The name hashes of the streams with a denied early verification, and since when they are collected. Further
    /// denials would take the turns of valid tokens, and the delay of those would reveal that the stream is active.
    denied_streams: RefCell<(FxHashSet<u64>, Instant)>,
}

impl TokenPriority {
    pub fn new(timeout: Duration) -> Self {
        Self {
            watch_turn: FairSemaphore::new(1, timeout),
            verification_turn: FairSemaphore::new(1, timeout),
            name_hasher: RandomState::new(),
            denied_streams: RefCell::new((FxHashSet::default(), Instant::now())),
        }
    }

    fn has_recent_denial(&self, name_hash: u64) -> bool {
        let (name_hashes, start_time) = &mut *self.denied_streams.borrow_mut();
        if start_time.elapsed() >= DENIAL_RETENTION {
            (*name_hashes, *start_time) = (FxHashSet::default(), Instant::now());
        }
        name_hashes.contains(&name_hash)
    }
}

impl StreamService {
    /// Returns the grant of `token` soon after a stream that it may read has bytes beyond its entry in `positions`.
    pub(super) async fn verify_token_early(
        &self,
        token: &NewToken,
        positions: &[TailPosition],
    ) -> Option<Rc<Grant>> {
        let attempts: FuturesUnordered<_> =
            positions.iter().map(|position| self.verify_token_for_stream(token, position)).collect();
        attempts.filter_map(ready).next().await
    }

    async fn verify_token_for_stream(&self, token: &NewToken, position: &TailPosition) -> Option<Rc<Grant>> {
        self.wait_for_new_bytes(token, position).await?;
        let priority = &self.token_queues.priority;
        let name_hash = priority.name_hasher.hash_one(&position.name);
        let _turn = priority.verification_turn.acquire_permit(ClientId(name_hash)).await?;
        if priority.has_recent_denial(name_hash) {
            return None;
        }
        let work = async { self.guard.verify_reader(&token.text, position.name.as_str()) };
        let grant = self.worker.scheduler.run_in_turns(WorkClass::Signature, work).await;
        if grant.is_none() {
            priority.denied_streams.borrow_mut().0.insert(name_hash);
        }
        grant
    }

    /// Returns `None` if the stream cannot be watched.
    async fn wait_for_new_bytes(&self, token: &NewToken, position: &TailPosition) -> Option<()> {
        let (priority, mut delay) = (&self.token_queues.priority, WATCH_DELAY);
        loop {
            sleep(delay).await;
            delay *= 2;
            if token.history.0.get().or(self.token_queues.get_history(TokenUse::Tail).0.get()).unwrap_or(0)
                == 0
            {
                continue;
            }
            let client_id = ClientId(token.connection_id.0 ^ WatchClass::select(token, position) as u64);
            let turn = priority.watch_turn.acquire_permit(client_id).await?;
            while !self.router.can_watch_stream() {
                sleep(TICK_INTERVAL).await;
            }
            self.worker.scheduler.charge_turn(WorkClass::Watch, WATCH_TIME).await;
            let watch = self.router.watch_stream(position.name.clone(), position.start);
            token.watch_time.update(|time| time.or_else(|| Some(Instant::now())));
            drop(turn);
            match watch.await {
                WatchOutcome::Ready => return Some(()),
                WatchOutcome::Rejected => return None,
                WatchOutcome::Lost => {}
                WatchOutcome::Failed => token.watch_time.set(None),
            }
        }
    }
}
