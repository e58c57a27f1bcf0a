//! One module for each subcommand.

pub mod bench;
pub mod cluster;
pub mod dev;
pub mod feed;
pub mod keys;
pub mod object_store;
pub mod server;
pub mod stream;
pub mod token;
