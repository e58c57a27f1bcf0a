//! Records SIGTERM and SIGINT, so that a restart for a repair cannot cancel a shutdown.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

const STOP_SIGNALS: [libc::c_int; 2] = [libc::SIGTERM, libc::SIGINT];

/// The signal handler sets it, so it does not depend on a task's progress.
static IS_STOP_REQUESTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

pub(crate) fn register_handlers() -> io::Result<()> {
    (STOP_SIGNALS.into_iter())
        .try_for_each(|signal| signal_hook::flag::register(signal, IS_STOP_REQUESTED.clone()).map(drop))
}

/// Lets a later signal end the process at once. Returns whether one has already arrived.
pub(crate) fn restore_default_handlers() -> bool {
    for signal in STOP_SIGNALS {
        // SAFETY: `SIG_DFL` runs no handler.
        unsafe { libc::signal(signal, libc::SIG_DFL) };
    }
    IS_STOP_REQUESTED.load(Ordering::SeqCst)
}
