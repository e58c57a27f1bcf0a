//! Threads, sockets, settings and metrics of a node process.
