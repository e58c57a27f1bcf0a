//! Divides a budget among clients, without knowing their number. See `journal/mass-resume.md`.
//!
//! A client may hold a multiple of what is free. One client alone thus gets seven eighths of the budget. As it fills,
//! only the clients that hold little get more, so the shares become equal as reservations end and are requested again.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use tailwater_budget::{Budget, Reservation};
use tailwater_types::ClientId;

const MAX_FREE_MULTIPLE: usize = 7;

/// Has an entry for each client with a reservation.
type HeldBytes = Rc<RefCell<FxHashMap<ClientId, usize>>>;

pub struct FairBudget {
    budget: Budget,
    held_bytes: HeldBytes,
}

/// Why a [`FairBudget`] has refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Shortage {
    BudgetFull,
    ShareExceeded,
}

pub struct FairReservation {
    reservation: Reservation,
    /// Its size is that of `reservation`.
    share: Option<(HeldBytes, ClientId)>,
}

impl FairBudget {
    pub fn new(budget: &Budget) -> Self {
        Self { budget: budget.clone(), held_bytes: HeldBytes::default() }
    }

    pub fn get_free_bytes(&self) -> usize {
        self.budget.get_free_bytes()
    }

    /// Without `client_id`, only the capacity is a limit.
    pub fn try_reserve_bytes(
        &self,
        client_id: Option<ClientId>,
        byte_count: usize,
    ) -> Result<FairReservation, Shortage> {
        let share = client_id.map(|client_id| (self.held_bytes.clone(), client_id));
        let mut reservation = FairReservation { reservation: self.budget.create_reservation(), share };
        reservation.grow_to(byte_count).map(|()| reservation)
    }
}

impl FairReservation {
    pub fn get_byte_count(&self) -> usize {
        self.reservation.get_byte_count()
    }

    pub fn get_client_id(&self) -> Option<ClientId> {
        self.share.as_ref().map(|(_, client_id)| *client_id)
    }

    /// Sets the size to `byte_count`. Growth fails like [`FairBudget::try_reserve_bytes`], and then changes nothing.
    #[must_use]
    pub fn try_resize(&mut self, byte_count: usize) -> bool {
        self.shrink_to(byte_count);
        self.grow_to(byte_count).is_ok()
    }

    fn grow_to(&mut self, byte_count: usize) -> Result<(), Shortage> {
        let previous_bytes = self.reservation.get_byte_count();
        if byte_count == previous_bytes {
            return Ok(());
        }
        if !self.reservation.try_resize(byte_count) {
            return Err(Shortage::BudgetFull);
        }
        if let Some((held_bytes, client_id)) = &self.share {
            let mut held_bytes = held_bytes.borrow_mut();
            let client_bytes = held_bytes.entry(*client_id).or_default();
            if *client_bytes
                > previous_bytes + MAX_FREE_MULTIPLE * self.reservation.get_budget().get_free_bytes()
            {
                self.reservation.shrink_to(previous_bytes);
                return Err(Shortage::ShareExceeded);
            }
            *client_bytes += byte_count - previous_bytes;
        }
        Ok(())
    }

    /// Returns all but `byte_count` bytes to the budget.
    pub fn shrink_to(&mut self, byte_count: usize) {
        let released_bytes = self.reservation.get_byte_count().saturating_sub(byte_count);
        self.reservation.shrink_to(byte_count);
        if let Some((held_bytes, client_id)) = &self.share
            && let Entry::Occupied(mut entry) = held_bytes.borrow_mut().entry(*client_id)
        {
            *entry.get_mut() -= released_bytes;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}

impl Drop for FairReservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

impl Shortage {
    /// Describes a refusal at `limit`, such as "100 live reads per worker".
    pub fn describe_limit(self, limit: std::fmt::Arguments<'_>) -> String {
        match self {
            Self::BudgetFull => format!("the limit of {limit} is reached"),
            Self::ShareExceeded => {
                format!("this token's subject has reached its share of the limit of {limit}")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn leave_other_clients_a_share_of_a_restricted_budget() {
        let budget = Budget::new(6400);
        budget.set_restricted(true);
        let budget = FairBudget::new(&budget);
        let try_reserve = |id| budget.try_reserve_bytes(Some(ClientId(id)), 1).ok();
        let reservations: Vec<_> = std::iter::from_fn(|| try_reserve(0)).collect();
        assert_eq!((reservations.len(), try_reserve(1).is_some()), (700, true));
    }

    #[test]
    fn equalize_shares_as_reservations_end() {
        let budget = FairBudget::new(&Budget::new(800));
        let mut reservations = VecDeque::new();
        let try_reserve = |id| budget.try_reserve_bytes(Some(ClientId(id)), 1).ok();
        reservations.extend(std::iter::from_fn(|| try_reserve(0)));
        assert_eq!(reservations.len(), 700);
        for _ in 0..10_000 {
            reservations.pop_front();
            reservations.extend((0..3).filter_map(try_reserve));
        }
        let held_bytes = budget.held_bytes.borrow().clone();
        assert!(
            held_bytes.len() == 3 && held_bytes.values().all(|count| (245..265).contains(count)),
            "{held_bytes:?}"
        );
        drop(reservations);
        assert!(budget.held_bytes.borrow().is_empty());
    }
}
