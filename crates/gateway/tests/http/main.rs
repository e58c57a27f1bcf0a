//! The gateway over loopback sockets, with the real router and state machine and no replication.

mod access;
mod backpressure;
mod batch;
mod bounded_reads;
mod client;
mod cold_waits;
mod compression;
mod conditions;
mod deadlines;
mod flow_control;
mod limits;
mod live;
mod multi_tail;
mod overload;
mod permits;
mod positions;
mod reads;
mod reconnects;
mod resume_tickets;
mod server;
mod token_queue;
mod write_delay;
mod writer_fairness;
mod writes;
