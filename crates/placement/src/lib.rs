//! Cluster descriptor and replica placement.
