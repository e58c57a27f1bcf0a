# A full follower stored appends until it ran out of space

**Found by** an independent tester (a model).

**How it showed.** In an outage of the store, with one voter dead or replaced, appends got 204 until the full follower exited with ENOSPC. It could not start again.

**Cause.** The leader counted every voter that was not reported as full, also a dead one. The follower takes entries whenever the others cannot commit without it.

**Fix** (d8a1493). If a voter is full, the leader needs a quorum of voters that can acknowledge.

**Cost.** Such a group refuses appends with 503 until space is free or the other voter returns.

**Test.** `refuse_appends_when_the_only_quorum_includes_a_full_disk` in `crates/replication` fails without it.
