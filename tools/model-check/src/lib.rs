//! Exhaustive models of the restart, read, copy, verdict, tiering, archive and ownership protocols, and a test cluster for the Raft core.
//!
//! `cargo test -p tailwater-model-check` checks small bounds, and shows that each model fails when
//! a rule is switched off. `cargo run --release -p tailwater-model-check [NAME]` checks the larger
//! bounds whose name contains `NAME`.

pub mod archive;
pub mod cluster;
pub mod copies;
pub mod ownership;
pub mod replica_reads;
pub mod restart;
mod search;
pub mod tiering;
pub mod verdicts;

pub use search::{Counterexample, Report, explore_model, find_counterexample};
