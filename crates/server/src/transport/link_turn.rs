//! When a link is written in a long cycle. See `journal/peer-turns.md`.
//!
//! Two nodes take turns. A node answers a packet as soon as it has handled it, which includes the WAL sync, and its own
//! entries travel with the answer. So a response never waits for a timer, the packets follow the speed of the slower
//! node, and each one carries TCP's acknowledgement of the previous one.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The limits of the time between two writes of a link.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct TurnTiming {
    /// Bounds the packets on a short path, and merges two turns that have crossed.
    pub min_interval: Duration,
    /// The link takes the turn after this long if the peer has had nothing to send.
    pub max_interval: Duration,
}

/// The times at which the first and the last unanswered packet of a peer were passed to the workers.
#[derive(Default)]
pub(super) struct LinkTurn(Mutex<Option<(Instant, Instant)>>);

impl LinkTurn {
    pub fn record_arrival(&self, now: Instant) {
        self.0.lock().get_or_insert((now, now)).1 = now;
    }

    /// Returns whether the link must write now. The workers have answered all that arrived until `answered_time`.
    pub fn try_take_turn(
        &self,
        timing: TurnTiming,
        write_time: Option<Instant>,
        answered_time: Instant,
        now: Instant,
    ) -> bool {
        let has_waited = |interval| write_time.is_none_or(|time| now >= time + interval);
        let mut arrivals = self.0.lock();
        let Some((first_time, last_time)) = *arrivals else { return has_waited(timing.max_interval) };
        // A slow disk must not hold back the node's own entries and heartbeats.
        let is_ready = first_time <= answered_time || now >= first_time + timing.max_interval / 2;
        let is_due = is_ready && has_waited(timing.min_interval);
        if is_due {
            *arrivals = (last_time > answered_time).then_some((last_time, last_time));
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMING: TurnTiming =
        TurnTiming { min_interval: Duration::from_millis(4), max_interval: Duration::from_millis(12) };

    /// Returns the times of the writes after one at zero, for a link that always has output. Each packet is a time of
    /// arrival and the time at which the workers have answered it. All times are in milliseconds.
    fn list_write_times(packets: &[(u64, u64)]) -> Vec<u64> {
        let (turn, start_time) = (LinkTurn::default(), Instant::now());
        let to_instant = |microseconds| start_time + Duration::from_micros(microseconds);
        let mut write_time = start_time;
        let run_step = |&time: &u64| {
            let now = to_instant(1000 * time);
            packets.iter().filter(|packet| packet.0 == time).for_each(|_| turn.record_arrival(now));
            let unanswered = packets.iter().find(|packet| (packet.0..packet.1).contains(&time));
            let answered_time = unanswered.map_or(now, |packet| to_instant(1000 * packet.0 - 1));
            let is_due = turn.try_take_turn(TIMING, Some(write_time), answered_time, now);
            write_time = if is_due { now } else { write_time };
            is_due
        };
        (1..=25).filter(run_step).collect()
    }

    #[test]
    fn answer_each_packet_once_it_is_handled() {
        assert_eq!(list_write_times(&[(3, 5), (9, 10), (14, 17)]), [5, 10, 17]);
    }

    #[test]
    fn write_to_silent_peer_at_max_interval() {
        assert_eq!(list_write_times(&[]), [12, 24]);
        assert!(LinkTurn::default().try_take_turn(TIMING, None, Instant::now(), Instant::now()));
    }

    #[test]
    fn answer_close_packets_together() {
        assert_eq!(list_write_times(&[(1, 2), (2, 3)]), [4, 16]);
    }

    #[test]
    fn keep_turn_for_packet_that_is_not_yet_handled() {
        assert_eq!(list_write_times(&[(4, 6), (5, 8)]), [6, 10, 22]);
        assert_eq!(list_write_times(&[(11, 14)]), [14]);
    }

    #[test]
    fn keep_writing_during_slow_sync() {
        assert_eq!(list_write_times(&[(1, 16)]), [7, 11, 15, 19]);
    }
}
