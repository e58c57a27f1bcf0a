//! Sans-I/O Raft core for one replica.
