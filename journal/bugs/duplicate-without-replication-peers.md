# A node without replication peers could run twice

**Found by** a model that read the detection of duplicates. It was shown on in-memory nodes.

**How it showed.** A copy of a node's directory started beside it, and both kept running.

**Cause.** Only heartbeats revealed a second process, and a drained node, or one with the only replicas, sends none.

**Fix** (246bb77). Such a node sends its run ID to its two neighbors in the order of IDs, and asks them as it would ask replication peers.

**Cost.** Two connections, and 20 small messages a second, for each such node. A cluster of one node still has nobody to ask.

**Test.** `refuse_second_process_of_node_without_replication_peers` fails without the fix.
