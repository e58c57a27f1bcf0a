# A listing omitted streams that were readable after their leader's crash

**Found by** an independent tester (a model).

**How it showed.** About 10 of 66 streams whose TTL had just ended were missing from a listing, and answered 200 once their leader was killed.

**Cause.** The listing judged by the leader's unsaved service time, and the next leader continues from the saved one.

**Fix** (9cd6d7a). A listing judges by the applied time, which the leader first saves if the group has a TTL.

**Cost.** A listing adds up to ten log entries a second to each group with a TTL, and waits for them.

**Tests.** `keep_stream_expired_after_a_listing_omits_it_and_the_leader_fails` in `crates/replication` fails without it.
