//! Runs clusters of production nodes on one thread, with simulated time, network, disks and object store.
//!
//! A seed determines the settings, the workload, the faults and every delay, so a run replays exactly.
//! To extend the simulator, add a file to one of these directories and a line to the table in its `mod.rs`:
//!
//! - `workloads`: what clients send. `model` checks every response against the promises.
//! - `faults`: what goes wrong, and what operators do.
//! - `invariants`: checks of internal state, and conditions that must hold once faults have stopped.
//! - `scenarios`: fixed settings and scripts.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod client;
mod cluster;
mod environment;
mod faults;
mod host;
mod invariants;
mod machine;
mod model;
mod process;
mod random;
mod recoveries;
mod releases;
mod run_state;
mod runner;
mod scenarios;
mod settings;
mod signal;
mod workloads;

pub use run_state::{Coverage, Violation, get_elapsed_time};
pub use runner::{Report, Summary, run_seed, run_seeds};
pub use scenarios::{SCENARIOS, Scenario, find_scenario};
