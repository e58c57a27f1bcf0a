# An interrupted `cluster init` leaves a cluster that never starts

**Found by** an independent tester (a model). **Open.**

**How it showed.** All nodes were killed once the first had saved its identity. After their restart no group became available, and a second
`cluster init` got 409. At random times, 3 of 89 kills during `init` and 1 of 33 interrupted first starts of `tailwater dev` had this effect. No stream
exists yet, so the way out is to delete the data directories and start again with an empty bucket prefix.

**Cause.** An empty node is a founder only while its current run ID is in the cluster's descriptor. After a restart, the nodes that had saved nothing
count as replaced disks, so no election is possible.

**Attempts.** None.

**Left to try.** Let `cluster init` replace a cluster if all its founders answer, none has a log entry, and the bucket has only its first heartbeat.

**Test.** `tests/known-bugs/interrupted_init_never_finishes.py` is expected to fail.
