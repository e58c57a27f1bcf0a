//! Latency for one direction of a proxied connection.

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

const TICK_INTERVAL: Duration = Duration::from_micros(150);

/// A timer with a finer resolution than Tokio's millisecond. Its thread starts with the first use.
#[derive(Default)]
pub struct Ticker(OnceLock<Arc<Notify>>);

impl Ticker {
    /// Ends up to one tick early, which offsets the time that a wake-up takes.
    async fn sleep_until(&self, deadline: Instant) {
        while Instant::now() + TICK_INTERVAL < deadline {
            self.0.get_or_init(start_tick_thread).notified().await;
        }
    }
}

fn start_tick_thread() -> Arc<Notify> {
    let tick = Arc::new(Notify::new());
    let weak_tick = Arc::downgrade(&tick);
    std::thread::spawn(move || {
        while let Some(tick) = weak_tick.upgrade() {
            tick.notify_waiters();
            std::thread::sleep(TICK_INTERVAL);
        }
    });
    tick
}

/// Bytes in transit, with their arrival times. They arrive in order.
pub struct DelayLine<'a> {
    ticker: &'a Ticker,
    chunks: VecDeque<(Instant, Vec<u8>)>,
}

impl<'a> DelayLine<'a> {
    pub fn new(ticker: &'a Ticker) -> Self {
        Self { ticker, chunks: VecDeque::new() }
    }

    pub async fn send_bytes(
        &mut self,
        writer: &mut (impl AsyncWrite + Unpin),
        bytes: &[u8],
        latency: Duration,
    ) -> io::Result<()> {
        if latency.is_zero() && self.chunks.is_empty() {
            return writer.write_all(bytes).await;
        }
        self.chunks.push_back((Instant::now() + latency, bytes.to_vec()));
        Ok(())
    }

    /// Writes the chunks that become due until `future` completes.
    pub async fn write_during<T>(
        &mut self,
        writer: &mut (impl AsyncWrite + Unpin),
        future: impl Future<Output = T>,
    ) -> io::Result<T> {
        let mut future = pin!(future);
        while let Some(&(arrival_time, _)) = self.chunks.front() {
            tokio::select! {
                biased;
                () = self.ticker.sleep_until(arrival_time) => writer.write_all(&self.take_due_bytes()).await?,
                output = &mut future => return Ok(output),
            }
        }
        Ok(future.await)
    }

    /// Writes every chunk at its arrival time.
    pub async fn flush(&mut self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        while let Some(&(arrival_time, _)) = self.chunks.front() {
            self.ticker.sleep_until(arrival_time).await;
            writer.write_all(&self.take_due_bytes()).await?;
        }
        Ok(())
    }

    fn take_due_bytes(&mut self) -> Vec<u8> {
        let (mut bytes, due_time) = (Vec::new(), Instant::now() + TICK_INTERVAL);
        while let Some((_, chunk)) = self.chunks.pop_front_if(|(arrival_time, _)| *arrival_time <= due_time) {
            bytes.extend_from_slice(&chunk);
        }
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn keep_order_when_latency_falls() {
        let (ticker, mut output, start_time) = (Ticker::default(), Vec::new(), Instant::now());
        let (mut delay_line, latency) = (DelayLine::new(&ticker), Duration::from_millis(20));
        delay_line.send_bytes(&mut output, b"a", Duration::ZERO).await.unwrap();
        delay_line.send_bytes(&mut output, b"b", latency).await.unwrap();
        delay_line.send_bytes(&mut output, b"c", Duration::ZERO).await.unwrap();
        assert_eq!(output, b"a");
        delay_line.flush(&mut output).await.unwrap();
        assert_eq!(output, b"abc");
        assert!(start_time.elapsed() >= latency - TICK_INTERVAL);
    }
}
