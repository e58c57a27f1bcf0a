# `cluster recover` cut acknowledged appends beside a rebuilt voter

**Found by** an independent tester (a model), on real processes.

**How it showed.** Node 2 rejoined on a new disk and lost power before it had published a position. Node 3 acknowledged appends with node 1, and died. `cluster trust-disk 2` was refused,
and the recovery that it advised cut the last append of each group that node 3 had led (5 of 5).

**Cause.** The bucket still had the replaced disk's position. Votes compared its generations, and saw the rejoin. The recovery, `trust-disk` and the status took any lacked position for a later directory.

**Fix** (f29c2fb5). They share [one verdict on each replica](../replica-verdicts.md).

**The same mistake elsewhere.** `cluster resume` refused that node, and it published no position while one of its groups waited. A plan could also include a group that was about to elect a leader.

**Cost.** `trust-disk` sends one GET for each published position.

**Tests.** `keep_acknowledged_append_beside_rebuilt_voter_that_has_not_published` and `trust_rebuilt_disk_that_has_not_published` fail without the fix. The tester's script passes.
