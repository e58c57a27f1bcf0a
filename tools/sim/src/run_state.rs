//! The random number generator, trace, counters and verdict of the run on the current thread.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;
use std::sync::Once;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::signal::Flag;

/// How often each counted path was reached.
pub type Coverage = BTreeMap<&'static str, u64>;

/// The first failed check of a run.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Violation {
    /// The name of the check.
    pub check: &'static str,
    /// What was observed.
    pub message: String,
    /// The simulated time since the start.
    pub time: Duration,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "[{}] at {:.3?}: {}", self.check, self.time, self.message)
    }
}

pub(crate) struct RunState {
    pub seed: u64,
    pub random: SmallRng,
    pub trace_hash: u64,
    pub coverage: Coverage,
    pub violation: Option<Violation>,
    /// Whether the clusters of this run archive rows.
    pub has_archive: bool,
    violated: Rc<Flag>,
    start_time: Instant,
}

thread_local! {
    static STATE: RefCell<Option<RunState>> = const { RefCell::new(None) };
}

/// Starts a run inside its runtime. Returns the flag that the first violation raises.
pub(crate) fn begin_run(seed: u64) -> Rc<Flag> {
    static PANIC_HOOK: Once = Once::new();
    PANIC_HOOK.call_once(install_panic_hook);
    let violated = Rc::<Flag>::default();
    STATE.set(Some(RunState {
        seed,
        random: SmallRng::seed_from_u64(seed),
        trace_hash: 0,
        coverage: Coverage::new(),
        violation: None,
        has_archive: false,
        violated: violated.clone(),
        start_time: Instant::now(),
    }));
    violated
}

pub(crate) fn finish_run() -> RunState {
    STATE.take().expect("a run is in progress")
}

/// The runtime discards the panic of a task, so the hook reports it.
fn install_panic_hook() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        let is_running = STATE.with(|state| state.try_borrow().is_ok_and(|state| state.is_some()));
        if !is_running || tracing::enabled!(tracing::Level::ERROR) {
            print_panic(information);
        }
        if is_running {
            report_violation("panic", information.to_string());
        }
    }));
}

pub(crate) fn with_state<T>(access: impl FnOnce(&mut RunState) -> T) -> T {
    STATE.with_borrow_mut(|state| access(state.as_mut().expect("a run is in progress")))
}

/// Returns the simulated time since the start of the run on this thread.
pub fn get_elapsed_time() -> Duration {
    STATE.with_borrow(|state| state.as_ref().map_or(Duration::ZERO, |state| state.start_time.elapsed()))
}

/// Adds `bytes` and the current time to the hash by which two runs are compared.
pub(crate) fn extend_trace(bytes: &[u8]) {
    let time = get_elapsed_time().as_millis() as u64;
    with_state(|state| state.trace_hash = xxh3_64_with_seed(bytes, state.trace_hash ^ time));
}

/// Counts that a path was reached.
pub(crate) fn count_path(path: &'static str) {
    add_path_count(path, 1);
}

pub(crate) fn add_path_count(path: &'static str, count: u64) {
    with_state(|state| *state.coverage.entry(path).or_default() += count);
}

pub(crate) fn get_path_count(path: &'static str) -> u64 {
    with_state(|state| state.coverage.get(path).copied().unwrap_or(0))
}

/// Fails the run. The caller continues until its next `await`.
pub(crate) fn report_violation(check: &'static str, message: String) {
    tracing::error!(check, "{message}");
    let violation = Violation { check, message, time: get_elapsed_time() };
    let violated = with_state(|state| {
        state.violation.get_or_insert(violation);
        state.violated.clone()
    });
    violated.raise();
}

/// `verify!(check, condition, format...)` reports a violation of `check` unless `condition` holds.
macro_rules! verify {
    ($check:expr, $condition:expr, $($message:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            $crate::run_state::report_violation($check, format!($($message)+));
        }
    };
}
pub(crate) use verify;
