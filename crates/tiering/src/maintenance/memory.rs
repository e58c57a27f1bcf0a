//! The memory of rewrites: their own budget, and what uploads leave unused.
//!
//! A node with little memory can upload more objects at once than its own budget lets it rewrite. Without
//! borrowing, a backlog would take many times longer to erase than it took to upload. See
//! `journal/erasure-plans.md`.

use tailwater_budget::{Budget, Reservation};

use crate::flush::get_upload_reservation_bytes;

/// Reserved memory of one stage of a rewrite.
pub(super) struct StageReservation {
    reservation: Reservation,
    /// Present if `reservation` is upload memory.
    borrowed_share: Option<Reservation>,
}

impl StageReservation {
    pub fn shrink_to(&mut self, byte_count: usize) {
        self.reservation.shrink_to(byte_count);
        self.borrowed_share.iter_mut().for_each(|share| share.shrink_to(byte_count));
    }
}

/// Each stage has half of the budget, so that one rewrite downloads while another uploads.
pub(super) struct RewriteMemory {
    inputs: Budget,
    outputs: Budget,
    uploads: Budget,
    /// Leaves capacity for one upload in `uploads`, so that stalled rewrites cannot stop tiering.
    borrowed_shares: Budget,
}

impl RewriteMemory {
    pub fn new(budget_bytes: usize, uploads: Budget) -> Self {
        Self {
            inputs: Budget::new(budget_bytes / 2),
            outputs: Budget::new(budget_bytes / 2),
            borrowed_shares: Budget::new(
                uploads.get_capacity_bytes() - get_upload_reservation_bytes(&uploads),
            ),
            uploads,
        }
    }

    pub async fn reserve_input(&self, byte_count: usize) -> StageReservation {
        self.reserve_or_borrow(&self.inputs, byte_count).await
    }

    pub async fn reserve_output(&self, byte_count: usize) -> StageReservation {
        self.reserve_or_borrow(&self.outputs, byte_count).await
    }

    async fn reserve_or_borrow(&self, budget: &Budget, byte_count: usize) -> StageReservation {
        let reservation = match budget.try_reserve_bytes(byte_count.min(budget.get_capacity_bytes())) {
            Some(reservation) => reservation,
            None => match self.try_borrow(byte_count) {
                Some(borrowed_reservation) => return borrowed_reservation,
                None => budget.reserve_bytes(byte_count).await,
            },
        };
        StageReservation { reservation, borrowed_share: None }
    }

    /// Fails while an upload waits for memory. An object counts for at most as much as its upload did.
    fn try_borrow(&self, byte_count: usize) -> Option<StageReservation> {
        let byte_count = byte_count.min(get_upload_reservation_bytes(&self.uploads));
        let borrowed_share = Some(self.borrowed_shares.try_reserve_bytes(byte_count)?);
        Some(StageReservation { reservation: self.uploads.try_reserve_bytes(byte_count)?, borrowed_share })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn reserve_one_input_while_outputs_and_uploads_are_full() {
        let uploads = Budget::new(1000);
        let memory = RewriteMemory::new(100, uploads.clone());
        let _upload = uploads.reserve_bytes(1000);
        let _output = memory.reserve_output(200).now_or_never().unwrap();
        let _input = memory.reserve_input(200).now_or_never().unwrap();
        assert!(memory.reserve_input(1).now_or_never().is_none());
    }

    #[test]
    fn leave_memory_for_one_upload() {
        let uploads = Budget::new(1000);
        let memory = RewriteMemory::new(100, uploads.clone());
        let reservations: Vec<_> = (0..9).filter_map(|_| memory.reserve_input(300).now_or_never()).collect();
        assert_eq!((reservations.len(), uploads.get_used_bytes()), (4, 750));
    }

    #[test]
    fn borrow_nothing_while_an_upload_waits() {
        let uploads = Budget::new(1000);
        let memory = RewriteMemory::new(100, uploads.clone());
        let _own_reservation = memory.reserve_output(200).now_or_never().unwrap();
        let [_running_upload, waiting_upload] =
            [600, 600].map(|byte_count| uploads.reserve_bytes(byte_count));
        assert!(memory.reserve_output(200).now_or_never().is_none());
        drop(waiting_upload);
        assert!(memory.reserve_output(200).now_or_never().is_some());
    }
}
