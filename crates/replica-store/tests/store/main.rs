//! Compares the store with an in-memory model, under faults.

mod checkpoints;
mod deltas;
mod harness;
mod maintenance;
mod model;
mod recovery;
mod salvage;
mod snapshots;
