//! Tests of the state machine through its public API.

mod commands;
mod model;
mod properties;
mod replica;
mod scenarios;
