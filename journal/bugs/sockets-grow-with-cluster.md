# Sockets grow with the cluster, at the coordinator and with unrouted clients (open)

**Found by** the developers (models), in [runs of 984 nodes](../membership-runs.md).

**Cause.** Every node reports directly to the coordinator, and a node forwards a request directly to its group's leader. [Cells](../cells.md) bound only the replication peers.

**Not fixed, and no fix was built.** It needs reports and forwarding over two levels, which is a new protocol.

**Tests.** `bound_links_of_idle_coordinator` and `bound_links_of_node_with_unrouted_clients` in `crates/node/tests/lifecycle/links.rs` are expected to fail. They count the
peers with which one of 24 nodes exchanges messages, not sockets.
