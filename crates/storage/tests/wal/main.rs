//! Recovery of the write-ahead log after crashes, power loss, rollback and damage.

mod harness;
mod properties;
mod scenarios;
