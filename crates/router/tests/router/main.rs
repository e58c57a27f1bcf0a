//! Tests of the router against scripted peers and a seeded model of a cluster.

mod cold_waits;
mod delays;
mod feed_tasks;
mod followers;
mod forks;
mod harness;
mod listings;
mod model;
mod offers;
mod overload;
mod pending_tasks;
mod random_faults;
mod read_admission;
mod reconnects;
mod routing;
mod tails;
mod watches;
