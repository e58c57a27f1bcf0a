//! The share of a connection's writes that TCP has to repeat.
//!
//! Loss hardly changes a node's mean delays, because most packets are repeated within a round trip. But some wait
//! for the retransmission timeout of 200 ms, which sets the p99 of the node's clients. See `journal/health.md`.

use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use tailwater_types::LossRate;
use tokio::net::TcpStream;

const WINDOW: Duration = Duration::from_millis(100);
const TIME_CONSTANT: Duration = Duration::from_secs(1);
/// Every pause of the receiver causes one probe, so this many recent retransmissions are no sign of loss.
const IGNORED_RETRANSMISSION_COUNT: f64 = 2.0;

/// Keeps moving sums for one connection.
#[derive(Debug, Default)]
pub(super) struct LossMeter {
    /// The start of the window, and the connection's retransmissions until then.
    window_start: Option<(Instant, u32)>,
    write_count: f64,
    retransmission_count: f64,
}

impl LossMeter {
    /// Calls `count_retransmissions`, which returns the connection's total, at most once in [`WINDOW`].
    pub fn record_write(&mut self, now: Instant, count_retransmissions: impl FnOnce() -> io::Result<u32>) {
        self.write_count += 1.0;
        if self.window_start.is_some_and(|(time, _)| now < time + WINDOW) {
            return;
        }
        let Ok(total_count) = count_retransmissions() else { return };
        if let Some((time, previous_count)) = self.window_start.replace((now, total_count)) {
            let decay = (-(now - time).div_duration_f64(TIME_CONSTANT)).exp();
            let new_count = f64::from(total_count.wrapping_sub(previous_count));
            self.retransmission_count = (self.retransmission_count + new_count) * decay;
            self.write_count *= decay;
        }
    }

    pub fn get_rate(&self) -> LossRate {
        LossRate::from_ratio(
            (self.retransmission_count - IGNORED_RETRANSMISSION_COUNT) / self.write_count.max(1.0),
        )
    }
}

/// Returns how many segments the kernel has sent again since `socket` was connected.
pub(super) fn count_retransmissions(socket: &TcpStream) -> io::Result<u32> {
    // SAFETY: `tcp_info` consists of integers, for which zero is valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the descriptor is open, and the kernel writes at most `length` bytes to `info`.
    let result = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut length,
        )
    };
    if result == 0 { Ok(info.tcpi_total_retrans) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    /// Returns the rate in percent after writes at `interval_ms`, of which `is_lost` selects some by their index.
    fn measure_percent(interval_ms: u32, write_count: u32, is_lost: impl Fn(u32) -> bool) -> f64 {
        let (mut meter, start, mut total_count) = (LossMeter::default(), Instant::now(), 7);
        for index in 0..write_count {
            total_count += u32::from(is_lost(index));
            meter.record_write(start + Duration::from_millis(interval_ms.into()) * index, || Ok(total_count));
        }
        100.0 * meter.get_rate().get_ratio()
    }

    #[test]
    fn report_only_recent_and_repeated_loss() {
        assert!((2.0..3.0).contains(&measure_percent(2, 2000, |index| index % 33 == 0)));
        assert_eq!(measure_percent(2, 4000, |index| index < 2000 && index % 33 == 0), 0.0);
        assert_eq!(measure_percent(100, 100, |index| index >= 98), 0.0);
    }

    #[tokio::test]
    async fn count_no_retransmission_on_a_new_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        assert_eq!(count_retransmissions(&socket).unwrap(), 0);
    }
}
