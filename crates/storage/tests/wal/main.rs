//! Recovery of the write-ahead log after crashes, power loss, rollback and corruption.

mod harness;
mod properties;
mod scenarios;
