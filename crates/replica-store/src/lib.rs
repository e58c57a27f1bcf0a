//! Checkpoints, hot files and snapshots of a node's replicas.
