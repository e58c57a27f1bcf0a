//! Compares a leader's page with the read that it answers.

use tailwater_types::{OffsetToken, ReadPage, ReadResult, StreamError};

use crate::RouteError;

/// Returns `page` if it holds up to `max_bytes` bytes at `start`, and at least one unless `max_bytes` is zero.
///
/// A correct leader can fail this check: a fork accepts the tokens of other stream IDs, and a forced recovery can
/// move the tail back to `start`.
pub fn check_page(page: ReadPage, start: OffsetToken, max_bytes: usize) -> Result<ReadResult, RouteError> {
    let ReadPage { info, offset, data } = &page;
    if info.stream_id != start.stream_id {
        Ok(Err(StreamError::IncarnationMismatch))
    } else if *offset != start.offset || data.len() > max_bytes || exceeds_tail(&page) {
        Err(RouteError::Corrupt)
    } else if data.is_empty() && max_bytes > 0 {
        Ok(Err(StreamError::OffsetBeyondTail(info.build_token(info.tail_offset))))
    } else {
        Ok(Ok(page))
    }
}

pub(crate) fn exceeds_tail(page: &ReadPage) -> bool {
    page.info.tail_offset.checked_distance_from(page.offset) < Some(page.data.len() as u64)
}
