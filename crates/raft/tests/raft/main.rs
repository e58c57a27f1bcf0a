//! Tests of the Raft core on an in-memory cluster.

mod election;
mod follower_reads;
mod generations;
mod membership;
mod randomized;
mod replication;
mod restart;
mod support;
