# A repeated deletion of a feed returned while its partitions were readable

**Found by** an independent tester (a model), on real processes: `delete_feed` returned early in 2 of 8 deletions beside paused nodes.

**How it showed.** A script abandons a `DELETE` once the registry has changed, repeats it, and reads the partitions. With 3,072 groups, one was readable in 20 of 20 rounds. With the fix, none was in 20.

**Cause.** A deletion changes the registry first, and then every group and partition. The repetition got 404 from the registry alone, and all clients take that as success.

**Fix** (ccea7819). Before a `DELETE` answers 404, it asks every group for its feeds, and installs the registry's set where that is missing. A leader answers this query only once it has removed its partitions of deleted feeds.
No format changes.

| Rejected without a trial | Why |
|---|---|
| A new query that lists those partitions | It needs another cluster version |
| Clients wait until the partitions are gone | Plain HTTP clients would keep the bug, and a new feed can have the same destination |

**Cost.** That 404 needs every group, as a 204 does, and is otherwise a 504. It took 25 ms instead of 1 ms, in one run with a debug build against a release build. While the registry group itself cannot remove such a
partition, all requests for feeds wait.

**Limits.** A node of release 0.3 answers at once, as the request's node or as a leader.

**Test.** `remove_partitions_before_answering_a_repeated_deletion` in `crates/node/tests/lifecycle` fails without the fix.
