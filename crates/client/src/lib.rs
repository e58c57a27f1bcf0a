//! Rust client with an idempotent producer and a resuming reader.
