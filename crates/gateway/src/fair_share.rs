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
    /// Later growth does not count toward the client's share.
    pub reservation: Reservation,
    _share: Option<Share>,
}

struct Share {
    held_bytes: HeldBytes,
    client_id: ClientId,
    byte_count: usize,
}

impl FairBudget {
    pub fn new(budget: &Budget) -> Self {
        Self { budget: budget.clone(), held_bytes: HeldBytes::default() }
    }

    /// Without `client_id`, only the capacity is a limit.
    pub fn try_reserve_bytes(
        &self,
        client_id: Option<ClientId>,
        byte_count: usize,
    ) -> Result<FairReservation, Shortage> {
        let reservation = self.budget.try_reserve_bytes(byte_count).ok_or(Shortage::BudgetFull)?;
        let Some(client_id) = client_id.filter(|_| byte_count > 0) else {
            return Ok(FairReservation { reservation, _share: None });
        };
        let free_bytes = self.budget.get_capacity_bytes().saturating_sub(self.budget.get_used_bytes());
        let mut held_bytes = self.held_bytes.borrow_mut();
        let client_bytes = held_bytes.entry(client_id).or_default();
        if *client_bytes > MAX_FREE_MULTIPLE * free_bytes {
            return Err(Shortage::ShareExceeded);
        }
        *client_bytes += byte_count;
        let share = Share { held_bytes: self.held_bytes.clone(), client_id, byte_count };
        Ok(FairReservation { reservation, _share: Some(share) })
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

impl Drop for Share {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.held_bytes.borrow_mut().entry(self.client_id) {
            *entry.get_mut() -= self.byte_count;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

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
