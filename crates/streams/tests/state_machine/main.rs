//! Tests of the state machine through its public API.

mod archive;
mod checksums;
mod commands;
mod feeds;
mod forks;
mod metadata;
mod model;
mod properties;
mod removal_search;
mod replica;
mod scenarios;
mod segment_size;
mod sessions;
mod versions;
