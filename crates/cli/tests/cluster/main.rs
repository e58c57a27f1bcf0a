//! End-to-end tests. Each one starts real `tailwater` processes and uses only their public interfaces.

mod access;
mod bad_requests;
mod bad_startup;
mod batches;
mod catch_up;
mod commands;
mod compatibility;
mod dev;
mod disk_faults;
mod elasticity;
mod forced_recovery;
mod forks;
mod http2;
mod identity;
mod lifecycle;
mod main_job;
mod monitoring;
mod recovery;
mod released_data;
mod routes;
mod stream_commands;
mod streams;
mod support;
mod tails;
mod tiering;
mod tls;
