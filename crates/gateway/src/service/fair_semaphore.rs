//! A semaphore that is fair among clients.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tailwater_types::ClientId;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// A semaphore at which clients take turns: each has at most one waiter in its queue.
pub(super) struct FairSemaphore {
    timeout: Duration,
    permits: Semaphore,
    /// Has an entry for each client with a waiter. The one that waits for a permit holds the lock.
    turns: RefCell<FxHashMap<ClientId, Rc<Mutex<()>>>>,
}

struct Waiter<'a> {
    semaphore: &'a FairSemaphore,
    client_id: ClientId,
    turn: Rc<Mutex<()>>,
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        if Rc::strong_count(&self.turn) == 2 {
            self.semaphore.turns.borrow_mut().remove(&self.client_id);
        }
    }
}

impl FairSemaphore {
    pub fn new(permit_count: usize, timeout: Duration) -> Self {
        Self { timeout, permits: Semaphore::new(permit_count), turns: RefCell::default() }
    }

    pub fn count_waiters(&self, client_id: ClientId) -> usize {
        self.turns.borrow().get(&client_id).map_or(0, |turn| Rc::strong_count(turn) - 1)
    }

    #[cfg(test)]
    pub fn is_idle(&self) -> bool {
        self.turns.borrow().is_empty()
    }

    /// Each of the two waits has its own timeout. Otherwise a client's backlog would use up the time of its turns.
    pub async fn acquire_permit(&self, client_id: ClientId) -> Option<SemaphorePermit<'_>> {
        let turn = self.turns.borrow_mut().entry(client_id).or_default().clone();
        let waiter = Waiter { semaphore: self, client_id, turn };
        let _turn = timeout(self.timeout, waiter.turn.lock()).await.ok()?;
        timeout(self.timeout, self.permits.acquire()).await.ok()?.ok()
    }
}
