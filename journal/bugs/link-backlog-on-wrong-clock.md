# A link's backlog was recorded on another clock than the router's

**Found by** the fault harness with `--large-streams`, and the promise check.

**How it showed.** Debug builds of nodes aborted with "attempt to subtract with overflow" in `requests/peers.rs`, in three runs with large appends. In
a release build the difference wraps, which counts as a long silence.

**Cause.** fb779ae passed the worker's time. The router's own clock skips pauses of its process, and so lags behind that.

**Fix** (7a76d3c). The backlog advances and uses the router's clock.

**Tests.** `restart_silence_at_backlog_after_pause_of_own_process` in `crates/router/tests/router/routing.rs` fails without it.
