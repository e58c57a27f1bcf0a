//! One short scenario for each race. "Bug N" refers to journal/bugs-found-by-simulation.md.

mod archive_lookups;
mod catch_up;
mod clocks;
mod cluster;
mod congestion;
mod corruption;
mod forced_recovery;
mod hot_budget;
mod leader_change;
mod leadership;
mod load_limits;
mod malformed_input;
mod many_nodes;
mod memory;
mod memory_faults;
mod packet_loss;
mod parking;
mod proposal_permits;
mod queries;
mod receipts;
mod replica_reads;
mod replica_tails;
mod state_checks;
mod stored_requests;
mod subscriptions;
mod timers;
