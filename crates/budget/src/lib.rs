//! A tree of memory budgets.
//!
//! A [`Reservation`] counts against its [`Budget`] and all ancestors, until it is dropped. A child limits one kind
//! of use, so that the rest of its parent stays available to others. Tasks wait in their order of arrival at each
//! budget. There is no clock: the caller decides how long to wait.

mod tree;

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;

use crate::tree::Tree;

/// One node of a tree. Clones refer to the same node.
#[derive(Clone)]
pub struct Budget {
    tree: Arc<Mutex<Tree>>,
    index: usize,
}

impl Budget {
    /// Creates the root of a tree.
    pub fn new(capacity_bytes: usize) -> Self {
        let mut tree = Tree::default();
        Self { index: tree.add_node(None, capacity_bytes), tree: Arc::new(Mutex::new(tree)) }
    }

    /// Adds a child, which lasts as long as the tree. The capacities of children may exceed their parent's in sum.
    pub fn create_child(&self, capacity_bytes: usize) -> Self {
        Self { tree: self.tree.clone(), index: self.tree.lock().add_node(Some(self.index), capacity_bytes) }
    }

    /// Returns this budget's limit.
    pub fn get_capacity_bytes(&self) -> usize {
        self.tree.lock().get_capacity_bytes(self.index)
    }

    /// Returns the bytes that are reserved in this budget and its descendants.
    pub fn get_used_bytes(&self) -> usize {
        self.tree.lock().get_used_bytes(self.index)
    }

    /// Returns how much this budget's own limit still allows to [`Self::try_reserve_bytes`].
    pub fn get_free_bytes(&self) -> usize {
        self.tree.lock().get_free_bytes(self.index)
    }

    /// While this is set, [`Self::try_reserve_bytes`] and [`Reservation::try_resize`] stop at an eighth of the
    /// capacity. Existing reservations, waiting tasks and children are not affected.
    pub fn set_restricted(&self, is_restricted: bool) {
        self.tree.lock().set_restricted(self.index, is_restricted);
    }

    /// Returns a reservation of zero bytes, which can grow.
    pub fn create_reservation(&self) -> Reservation {
        Reservation { budget: self.clone(), byte_count: 0 }
    }

    /// Reserves `byte_count` bytes if they fit and no task waits at this budget.
    pub fn try_reserve_bytes(&self, byte_count: usize) -> Option<Reservation> {
        let is_reserved = self.tree.lock().try_add_optional_bytes(self.index, byte_count);
        is_reserved.then(|| Reservation { budget: self.clone(), byte_count })
    }

    /// Waits for `byte_count` bytes, or for the whole capacity if that is less. This call joins the queue, not the
    /// first poll. Bytes are granted without a poll, so a task that is slow to run delays no other.
    pub fn reserve_bytes(&self, byte_count: usize) -> PendingReservation {
        let mut tree = self.tree.lock();
        let byte_count = byte_count.min(tree.get_capacity_bytes(self.index));
        let is_reserved = tree.try_add_bytes(self.index, byte_count);
        let ticket = (!is_reserved).then(|| tree.add_waiter(self.index, byte_count));
        PendingReservation { reservation: Some(Reservation { budget: self.clone(), byte_count }), ticket }
    }
}

/// Reserved bytes, which return to their budget on drop.
pub struct Reservation {
    budget: Budget,
    byte_count: usize,
}

impl Reservation {
    /// Returns the reserved size.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the budget that this reservation counts against.
    pub fn get_budget(&self) -> &Budget {
        &self.budget
    }

    /// Sets the size to `byte_count`. Growth fails like [`Budget::try_reserve_bytes`], and then changes nothing.
    #[must_use]
    pub fn try_resize(&mut self, byte_count: usize) -> bool {
        if byte_count <= self.byte_count {
            self.shrink_to(byte_count);
        } else if self
            .budget
            .tree
            .lock()
            .try_add_optional_bytes(self.budget.index, byte_count - self.byte_count)
        {
            self.byte_count = byte_count;
        }
        self.byte_count == byte_count
    }

    /// Returns all but `byte_count` bytes to the budget.
    pub fn shrink_to(&mut self, byte_count: usize) {
        if byte_count < self.byte_count {
            let released_bytes = std::mem::replace(&mut self.byte_count, byte_count) - byte_count;
            let granted_tasks = self.budget.tree.lock().release_bytes(self.budget.index, released_bytes);
            granted_tasks.into_iter().for_each(std::task::Waker::wake);
        }
    }
}

impl std::fmt::Debug for Reservation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Reservation").field(&self.byte_count).finish()
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

/// The future of [`Budget::reserve_bytes`]. Dropping it leaves the queue.
pub struct PendingReservation {
    /// Counted in the tree unless `ticket` is still queued. `None` after completion.
    reservation: Option<Reservation>,
    ticket: Option<u64>,
}

impl Future for PendingReservation {
    type Output = Reservation;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Reservation> {
        let Budget { tree, index } = &self.reservation.as_ref().expect("polled after completion").budget;
        if self.ticket.is_some_and(|ticket| tree.lock().register_waker(*index, ticket, context.waker())) {
            return Poll::Pending;
        }
        self.reservation.take().map_or(Poll::Pending, Poll::Ready)
    }
}

impl Drop for PendingReservation {
    fn drop(&mut self) {
        let (Some(Reservation { budget, byte_count }), Some(ticket)) = (&mut self.reservation, self.ticket)
        else {
            return;
        };
        let granted_tasks = budget.tree.lock().remove_waiter(budget.index, ticket);
        if let Some(granted_tasks) = granted_tasks {
            *byte_count = 0;
            granted_tasks.into_iter().for_each(std::task::Waker::wake);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::task::{Wake, Waker};

    use super::*;

    #[derive(Default)]
    struct WakeCounter(AtomicUsize);

    impl Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Ordering::Relaxed);
        }
    }

    fn poll_reservation(pending: &mut PendingReservation, waker: &Waker) -> Poll<Reservation> {
        Pin::new(pending).poll(&mut Context::from_waker(waker))
    }

    #[test]
    fn limit_a_child_by_itself_and_its_ancestors() {
        let root = Budget::new(100);
        let [left, right] = [60, 60].map(|capacity| root.create_child(capacity));
        let mut reservation = left.try_reserve_bytes(50).unwrap();
        assert!(!reservation.try_resize(61) && reservation.try_resize(60));
        assert!(right.try_reserve_bytes(41).is_none() && right.try_reserve_bytes(40).is_some());
        assert_eq!([&root, &left, &right].map(Budget::get_used_bytes), [60, 60, 0]);
        drop(reservation);
        assert_eq!(root.get_used_bytes(), 0);
    }

    #[test]
    fn grant_in_order_of_arrival_after_a_sibling_releases() {
        let root = Budget::new(100);
        let [left, right] = [100, 100].map(|capacity| root.create_child(capacity));
        let mut held = left.try_reserve_bytes(90).unwrap();
        let [mut large, mut small] = [500, 5].map(|byte_count| right.reserve_bytes(byte_count));
        let counter = Arc::new(WakeCounter::default());
        assert!(poll_reservation(&mut large, &counter.clone().into()).is_pending());
        held.shrink_to(1);
        assert!(
            poll_reservation(&mut small, Waker::noop()).is_pending() && right.try_reserve_bytes(1).is_none()
        );
        drop(held);
        assert_eq!((counter.0.load(Ordering::Relaxed), root.get_used_bytes()), (1, 100));
        assert!(poll_reservation(&mut large, Waker::noop()).is_ready());
        assert!(poll_reservation(&mut small, Waker::noop()).is_ready());
    }

    #[test]
    fn release_cancelled_waiters_before_and_after_their_grant() {
        let budget = Budget::new(100);
        let _held = budget.try_reserve_bytes(90).unwrap();
        let [large, small] = [50, 5].map(|byte_count| budget.reserve_bytes(byte_count));
        drop(large);
        assert_eq!(budget.get_used_bytes(), 95);
        drop(small);
        assert_eq!(budget.get_used_bytes(), 90);
    }

    #[test]
    fn limit_only_optional_growth_while_restricted() {
        let budget = Budget::new(80);
        budget.set_restricted(true);
        let mut reservation = budget.try_reserve_bytes(10).unwrap();
        assert!(budget.try_reserve_bytes(1).is_none() && !reservation.try_resize(11));
        let _awaited_reservation = budget.reserve_bytes(40);
        assert_eq!(budget.get_used_bytes(), 50);
        budget.set_restricted(false);
        assert!(reservation.try_resize(40));
    }
}
