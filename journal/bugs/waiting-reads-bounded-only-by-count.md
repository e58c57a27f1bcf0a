# The reads and queries that wait in a shard had no bound in bytes

**Found by** a reviewer (a model), by reading. No run has shown a node above its budget for this reason.

**Cause.** Each group held up to 16,384 reads and 4,096 queries while they waited for a quorum round, a row or a slow link. The total grew with the number of groups and routers, and with the length of names.

**Fix** (7b89b44f). They share a budget of half the shard's read budget, and get a retryable 503 beyond it. A group's first eight reads and first eight queries need no reservation, so stalled groups cannot starve the others.
The leader's own tasks need none either.

**Cost.** One reservation for each further request in a group's queue. Those first requests can take about 20 KiB for each led group.

**What remains.** A node bounds the total of its outgoing queues, also as a forwarder. It assembles one incomplete message for each incoming connection, without a total.
[Grants](large-appends-from-many-nodes-exceed-memory.md) bound the large writes that reach a leader, but not the entries that many leaders send to one follower, nor what a forwarder carries.

No fix was built. Pausing a connection would also hold its heartbeats and votes. Resetting one would make the outcome of its writes unknown, and repeat its large message. A sound fix needs credit for the bulk queue of each link,
and so a new cluster version.

**Tests.** `bound_bytes_of_requests_that_wait_for_a_quorum` in `crates/replication` fails without the fix. `bound_the_total_of_incomplete_messages` in `crates/server` is expected to fail: 40 connections
each send all but one byte of 8 MiB, and the reader accepts over 256 MiB.
