//! Injected faults of an object store.
//!
//! A [`FaultInjector`] applies the faults in a [`StoreState`] to any request. [`FaultyStore`] puts it in front
//! of memory, for tests and the simulator. The object server puts it in front of its files.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod injector;
mod state;
mod store;

pub use injector::{Fault, FaultInjector, RequestKind, draw_magnitude, take_fault};
pub use state::StoreState;
pub use store::{FaultyStore, StoreObserver};
