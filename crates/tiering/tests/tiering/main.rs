//! Tiering against the real state machine and replica store, on simulated time, disk and object store.

mod backend;
mod erasure_rounds;
mod lifecycle;
mod mass_expiry;
mod node;
mod pacing;
mod read;
mod read_queues;
mod slow_store;
mod upload;
