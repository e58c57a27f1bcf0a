# Old machines vote for a node that has missed their moves

**Status:** fixed if the lagging voter was down, and for two old machines of five replicas. If that voter kept running while it was cut off or paused, it is fixed for
copied files (e1f546e8), which `cluster trust-disk` [refuses](../copied-directories.md) after a crash. Snapshots that preserve the fingerprint remain a limit.

**Found by** a developer (a model), by reading. It was reproduced on in-memory nodes.

**Which moves matter.** A rejoin is committed by a quorum without the rejoining node. Of two successive moves, the second node's old disk or the candidate therefore has the first one's
entry, and the candidate loses. Simultaneous moves need every voter, unless an operator runs `cluster trust-disk`. So only that command lets a verified voter miss them.

**How it shows.** A voter is down. One of three nodes moves, or two of five, and `cluster trust-disk` restores the quorum. Later only the lagging voter and the old machines run, and
those get no answer of the bucket for 2 s. In groups whose log did not grow between the voter's stop and the move, it wins and lacks the acknowledged appends.

**Fix.** A quorum counts only one vote of a replica that awaits the bucket (4325479), and only for a candidate that has known a leader since its own start (b260f6d). A voter that was down has known none.

**Cost.** With five replicas, a group waits for the bucket or `cluster resume` if one voter is down and two crash during an outage of the store, and the other two cannot win with one of them.
With three, it waits if two voters have restarted beside a dead one, and only one of them reaches the bucket.

**Why one vote stays.** Compare a run in which the lagging voter is cut off, the node never moves but crashes during an outage of the store, and the third voter dies. Both reachable disks and memories are the same.
Refusing the vote would stop every group after each such crash beside a dead voter, although failover must not need the store. `serve_through_crashes_of_each_node_without_bucket` requires that.
A time limit since the last leader was rejected: a paused candidate reads old appends as new ones, and any limit refuses a slow restart.

**Tests.** In `crates/node/tests/lifecycle/outdated_directories/old_machines.rs`, `elect_no_voter_of_five_that_has_missed_two_simultaneous_moves` and `elect_no_voter_that_has_missed_move_of_trusted_disk` fail without
their fixes, and `elect_no_voter_of_five_that_has_missed_two_successive_moves` passes without them too. `refuse_to_trust_moved_disk_of_crashed_node_while_voter_is_cut_off` covers copied files.
`elect_no_voter_that_was_cut_off_during_move_of_trusted_snapshot` is expected to fail.
