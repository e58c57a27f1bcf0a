# With one replica, a coordinator on a backup supersedes its latest disk (open)

**Found by** an independent tester (a model), on real processes. de4f570 has it too.

**How it shows.** Node 1 of three starts on a backup from before the last heartbeat, and then returns to its latest disk. The cluster stays `contested`. After a restart of all nodes, 18 of 18 reads got `cluster_superseded`.

**Cause.** The backup writes [a contested heartbeat](contested-heartbeat-accepts-backups.md), which is foreign to the latest disk.

**Not fixed.** No fix was attempted, and it has no expected-failure test yet.
