# An interrupted `cluster init` left a cluster that never started

**Found by** an independent tester (a model).

**How it showed.** All nodes were killed once the first had saved its identity. After their restart no group became available, and a second
`cluster init` got 409. At random times, 3 of 89 kills during `init` and 1 of 33 interrupted first starts of `tailwater dev` had this effect.

**Cause.** An empty node was a founder only while its current run ID was in the cluster's descriptor. After a restart, the nodes that had saved nothing
counted as replaced disks, so no election was possible.

**Fix** (9c66e45). A node saves its run ID in `founder-runs` before it introduces itself to the command, and removes the file before its first message. If the descriptor names
such a run, the node starts unverified initial replicas, which elect their leaders unanimously.

**Cost.** One file write on each node. As after any reboot of all nodes, such a cluster is `waiting` for `tiering.takeover_delay`.

**Test.** `finish_init_after_restart_of_all_nodes` fails without the fix. The tester's script passes, and the second `tailwater dev` became ready in 10 of 10 attempts.
