//! Barriers, which exclude the delayed attempts of all producers of a stream.
//!
//! An attempt names the barrier index that its producer knew. After a barrier, a running producer repeats its
//! append with the new index, and an abandoned one does not. See `journal/append-barrier.md`.
//!
//! Objects do not record the index. A restore and a forced recovery, which can lose it, close the stream.

use std::cmp::Ordering;

use tailwater_types::{BarrierIndex, Outcome, StreamError};

use crate::append::build_acknowledgement;
use crate::rows::StreamRow;
use crate::transition::Transition;

impl StreamRow {
    #[inline]
    pub fn get_barrier_index(&self) -> BarrierIndex {
        self.extension.as_ref().map_or(BarrierIndex(0), |extension| extension.suffix.barrier_index)
    }

    /// Fails unless `index` is the current one. An attempt with a higher index would outlast the next barrier.
    #[inline]
    pub fn check_barrier_index(&self, index: BarrierIndex) -> Result<(), StreamError> {
        let current_index = self.get_barrier_index();
        match index.cmp(&current_index) {
            Ordering::Less => Err(StreamError::StaleBarrierIndex(current_index)),
            Ordering::Equal => Ok(()),
            Ordering::Greater => Err(StreamError::BarrierIndexTooHigh(current_index)),
        }
    }

    /// Returns the answer to a creation that finds this stream.
    pub fn build_confirmation(&self) -> Outcome {
        match self.get_barrier_index() {
            BarrierIndex(0) => Outcome::Exists(self.get_info()),
            index => Outcome::ExistsAfterBarrier(self.get_info(), index),
        }
    }
}

impl Transition<'_> {
    /// Applies [`tailwater_types::Operation::Barrier`]. A closed stream needs no barrier.
    pub fn apply_barrier(
        &mut self,
        row: &mut Option<StreamRow>,
        index: BarrierIndex,
    ) -> Result<Outcome, StreamError> {
        let stream = self.find_visible_stream(row)?;
        let current_index = stream.get_barrier_index();
        if stream.lifecycle.close_reason.is_none() && index > current_index {
            if index.0 - current_index.0 > 1 {
                return Err(StreamError::BarrierIndexTooHigh(current_index));
            }
            stream.extension.get_or_insert_default().suffix.barrier_index = index;
            self.is_row_changed = true;
        }
        self.renew_ttl(stream);
        Ok(Outcome::BarrierApplied(build_acknowledgement(stream, None), stream.get_barrier_index()))
    }
}
