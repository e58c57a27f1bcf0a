//! Scripted and random input for server sessions.

mod http1;
mod http2;
mod peer;
mod random_input;
