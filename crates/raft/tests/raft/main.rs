//! Tests of the Raft core on an in-memory cluster.

mod election;
mod membership;
mod randomized;
mod replication;
mod restart;
mod support;
