//! A timer for fractions of a millisecond, which tokio's timers round up.

use std::io;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub(crate) struct PreciseTimer {
    descriptor: AsyncFd<OwnedFd>,
    deadline: Option<Instant>,
}

impl PreciseTimer {
    /// Registers a timer with the current runtime.
    pub fn new() -> io::Result<Self> {
        let descriptor =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // SAFETY: The `AsyncFd` owns the descriptor, which nothing replaces or closes.
        let descriptor = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Self { descriptor, deadline: None })
    }

    /// Wakes the task of `context` at `deadline`, instead of at any earlier choice.
    pub fn schedule_wakeup(&mut self, deadline: Instant, context: &mut Context<'_>) {
        while let Poll::Ready(Ok(mut guard)) = self.descriptor.poll_read_ready(context) {
            guard.clear_ready();
        }
        let delay = deadline.saturating_duration_since(Instant::now());
        if delay.is_zero() {
            context.waker().wake_by_ref();
        } else if self.deadline.replace(deadline) != Some(deadline) {
            let [it_interval, it_value] =
                [Duration::ZERO, delay].map(|time| time.try_into().expect("the delay is short"));
            timerfd_settime(
                &self.descriptor,
                TimerfdTimerFlags::empty(),
                &Itimerspec { it_interval, it_value },
            )
            .expect("a valid timer accepts a valid time");
        }
    }
}
