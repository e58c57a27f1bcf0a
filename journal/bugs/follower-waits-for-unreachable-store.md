# A follower kept cold reads waiting for a store that only its node could not reach

**Symptom.** After 634d01b5, reads of uploaded bytes through a node without a path to the object store waited for their deadline, although the other nodes could serve them.

**Cause.** Such a node is unfit, and hands over its leaderships, so it used to read nothing. A follower checked only its disk before it accepted a read, and then extended the router's attempt.

**Fix** (e3524281). A follower on an unfit node answers `UseLeader`, and extends no attempt.

**Tests.** `trim_on_node_that_alone_cannot_reach_the_store` found it. `redirect_reads_of_an_unusable_replica` has the scenario.
