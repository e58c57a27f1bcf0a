//! The deterministic stream state machine and its row layout.
