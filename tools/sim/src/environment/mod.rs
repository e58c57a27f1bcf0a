//! Simulated implementations of everything through which a node reaches the outside world.

mod bucket;
mod control;
mod drive;
mod executor;
mod link;
mod network;

pub(crate) use bucket::{Bucket, CORRUPT_GET_PATH};
pub(crate) use control::start_control_transport;
pub(crate) use drive::{Drive, HOT_DIRECTORY};
pub(crate) use executor::start_executor;
pub(crate) use link::SimulatedSender;
pub(crate) use network::Network;
