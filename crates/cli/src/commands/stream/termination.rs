//! Defers the signals that would terminate the process, so that a command can finish a request first.

use std::ffi::c_int;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering};
use std::task::Poll;

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tokio::sync::Notify;

/// The last signal, or 0. Its handler sets it, so it precedes an end of input that the same Ctrl-C causes.
static LAST_SIGNAL: AtomicI32 = AtomicI32::new(0);

extern "C" fn record_signal(signal: c_int) {
    LAST_SIGNAL.store(signal, Ordering::SeqCst);
}

/// Records SIGHUP, SIGINT and SIGTERM until the process exits.
pub struct DeferredSignals {
    notification: Arc<Notify>,
}

/// Returns whether the process has inherited the disposition `SIG_IGN` for `signal`, as from `nohup`.
fn is_ignored(signal: c_int) -> bool {
    // SAFETY: all zeros are a valid `sigaction`, and with a null action the call only writes to `action`.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}

impl DeferredSignals {
    pub fn install_handlers() -> io::Result<Self> {
        let deferred = Self { notification: Arc::default() };
        let signals: Vec<_> =
            [SIGHUP, SIGINT, SIGTERM].into_iter().filter(|&signal| !is_ignored(signal)).collect();
        for &signal in &signals {
            // `signal_hook` calls this handler from its own, also before it has published its actions.
            // SAFETY: the handler only stores to an atomic integer.
            if unsafe { libc::signal(signal, record_signal as *const () as libc::sighandler_t) }
                == libc::SIG_ERR
            {
                return Err(io::Error::last_os_error());
            }
        }
        let (mut signals, notification) = (Signals::new(signals)?, deferred.notification.clone());
        std::thread::spawn(move || signals.forever().for_each(|_| notification.notify_one()));
        Ok(deferred)
    }

    fn get_signal(&self) -> Option<c_int> {
        Some(LAST_SIGNAL.load(Ordering::SeqCst)).filter(|&signal| signal != 0)
    }

    /// Returns the output of `operation`, or `None` after a signal, from which on it is not polled.
    pub async fn run_until_signal<T>(&self, operation: impl Future<Output = T>) -> Option<T> {
        let (mut operation, mut notified) = (pin!(operation), pin!(self.notification.notified()));
        poll_fn(|context| {
            if notified.as_mut().poll(context).is_ready() || self.get_signal().is_some() {
                return Poll::Ready(None);
            }
            operation.as_mut().poll(context).map(Some)
        })
        .await
    }

    /// Terminates the process with the deferred signal, if there is one.
    pub fn raise_deferred_signal(&self) -> io::Result<()> {
        self.get_signal().map_or(Ok(()), signal_hook::low_level::emulate_default_handler)
    }
}
