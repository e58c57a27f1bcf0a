# Old machines vote for a node that has missed their moves

**Status:** fixed for two old machines of five replicas, and open for one whose successor got `cluster trust-disk`.

**Found by** a developer (a model), by reading. It was reproduced on in-memory nodes.

**Which moves matter.** A rejoin is committed by a quorum without the rejoining node. Of two successive moves, the second node's old disk or the candidate therefore has the first one's
entry, and the candidate loses. Simultaneous moves need every voter, unless an operator runs `cluster trust-disk`. So only that command lets a verified voter miss them.

**How it shows.** A voter is down. One of three nodes moves, or two of five, and `cluster trust-disk` restores the quorum. Later only the lagging voter and the old machines run, and
those get no answer of the bucket for 2 s. In groups whose log did not grow between the voter's stop and the move, it wins and lacks the acknowledged appends.

**Fix** (4325479). A quorum counts only one vote of a replica that awaits the bucket.

**Cost.** With five replicas, a group waits for the bucket or `cluster resume` if one voter is down and two crash during an outage of the store, and the other two cannot win with one of them.

**Why one vote stays.** Compare a run in which the node never moved, but crashed during an outage of the store while the third voter was dead. Both reachable disks and memories are the same.
Refusing the vote would stop every group in that run, which `serve_through_crashes_of_each_node_without_bucket` forbids. The command's documentation excludes a start of
another copy of a trusted directory.

**Tests.** In `crates/node/tests/lifecycle/outdated_directories/old_machines.rs`, `elect_no_voter_of_five_that_has_missed_two_simultaneous_moves` fails without the fix, and
`elect_no_voter_of_five_that_has_missed_two_successive_moves` passes without it too. `elect_no_voter_that_has_missed_move_of_trusted_disk` is expected to fail.
