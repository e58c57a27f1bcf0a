# Detached generations are unbounded (open)

**Found by** the simulator, in swarm seed 70085204 at ab7a580: a follower had 223 detached generations, and had not drained its hot files at the final check.

**Cause.** Each snapshot or removal detaches a generation, and `purge_garbage` deletes at most `maintenance_row_count` rows (50,000) in each checkpoint. Nothing slows down
snapshots that arrive faster. The backlog drains once they stop.

**Not fixed, and no fix was built.** A purge that grows with the backlog would make one checkpoint delete all rows of a drained node. Refusing snapshots during a backlog
would delay repairs, and needs fault tests.

**Test.** `bound_detached_generations_that_arrive_faster_than_the_purge` in `crates/replica-store/tests/store/maintenance.rs` is expected to fail. It detaches generations by
removals, with a purge of 8 rows. The bug has not been seen with the default.
