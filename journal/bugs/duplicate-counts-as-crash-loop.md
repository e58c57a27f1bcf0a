# Repeated starts of a duplicate got the healthy original declared dead

**Found by** the developers (models), in an independent tester's script that starts a copy of a node about every 9 s.

**How it showed.** After 300 s, the original was `dead` and lost its replicas. Neither process then exited, and the map's address alternated between them. Two of two runs at 50be295
stopped in attempt 36. Two runs at de4f570 finished 45 attempts.

**Cause.** The detection of [crash loops](faulty-node-cannot-be-removed.md) (238d802) counted each change of the reporting run as a restart, including the return to the original. A duplicate is
detected through replication peers, which a node without replicas lacks, and the alternating reports kept the node `dead`.

**Fix** (715aad1). A report from the run before the previous one ends the crash loop, because that run has not crashed.

**Cost.** One run ID for each node at the coordinator. By reading, two processes of a drained node still both run until it gets replicas, as at de4f570.

**Test.** `keep_node_whose_reports_alternate_with_those_of_duplicates` in `crates/placement/tests/planner/main.rs` fails without the fix. On real processes, two runs finished
42 attempts each, and the copy exited within 5.4 s in all.
