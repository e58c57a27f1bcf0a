//! Connections, on hyper. No other module of this crate uses hyper.

mod activity;
mod connection;
mod exchange;
mod request_body;

pub use connection::Gateway;
