# Detached generations were unbounded

**Found by** the simulator, in swarm seed 70085204 at ab7a580: a follower had 223 detached generations, and had not drained its hot files at the final check.
The seed's purge had 8 rows, and the bug was never seen with the default of 50,000.

**Cause.** Each snapshot or removal detaches a generation, and each checkpoint purged at most `maintenance_row_count` rows. Snapshots could arrive faster.

**Fix** (e5ddd20). Each commit also purges as many rows as it adds to new generations, and that includes the commits of a snapshot that is being staged.
A purge that grows with the backlog would make one checkpoint delete all rows of a drained node, and refusing snapshots would delay repairs.

**Cost.** While there is garbage, a commit of staged rows can have twice as many changes.

**Tests.** `bound_detached_generations_that_arrive_faster_than_the_purge` and `purge_replaced_rows_as_fast_as_snapshots_arrive` in
`crates/replica-store/tests/store` fail without the fix. In the second, 67 of 1,102 rows were live.
