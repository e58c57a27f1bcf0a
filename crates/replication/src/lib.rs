//! Sans-I/O shard that runs many Raft groups over one write-ahead log.
