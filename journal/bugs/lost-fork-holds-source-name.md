# A fork that a recovery has lost holds its source's name

**Found by** an independent tester (a model), on real processes with one replica. It is **open**.

**How it showed.** After the loss of one of two nodes and `cluster recover`, 12 forks and their sources were deleted. Three sources still answered 410 after 90 s, and their `PUT` got 409.
`DELETE ?purge=true` freed them.

**Cause.** The source's group keeps the fork's pin. Only the fork's group queues its release, and that group no longer knows the fork.

**Fix.** None was attempted, for lack of time. After a recovery, every group would have to check its pins against the recovered groups, as a purge does for one stream.

**Test.** `free_source_whose_fork_a_recovery_has_lost` in `crates/node` recovers a survivor that has a pin without its fork, and is expected to fail.
