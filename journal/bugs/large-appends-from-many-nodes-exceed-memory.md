# Large appends through many nodes exceeded their leader's memory budget

**Found by** an independent tester (a model), on 60 processes with 256 MiB each.

**How it showed.** 59 clients each appended 8 MiB to one stream, each through another node. The leader reached 311-482 MiB, and 42-58 appends got 504.

**Cause.** Each router limited only its own large writes. The leader assembled one on every connection before any budget saw it.

**Fix** (2833e672). From cluster version 7 on, a router offers a write of 512 KiB or more, and sends it once the leader has granted its size. A shard grants half of its unsaved budget, at least 16 MiB, and nothing that it would
then defer. An offer is refused after 2 s, and the gateway repeats it. A grant ends after a second plus its bytes at 4 MiB/s, so a paused router holds it only briefly. The router's later writes to the stream wait for the grant, and so
keep their order.

| Rejected without a trial | Why |
|---|---|
| Pause the connections whose partial messages exceed a budget | Their heartbeats, acknowledgements and Raft messages would wait too, and a connection fails after 3 s |
| Discard such messages while they arrive | Each retry would use the leader's bandwidth again |

**Result.** In one run, all 59 appends got 204 within 10.3 s, and each was sent once. In a second, on a busier machine, 33 got 204 and 26 got 503 after about 10 s, with a peak of 199 MiB. Both stayed within the budget, and none got 504.

**Cost.** One more round trip for such a write, unless its leader is on the same node. On a small node, one group receives appends of 8 MiB one after another.

**What remains.** A forwarder or relay carries the granted writes of several leaders, without a total of its own. Smaller writes still take up to 512 KiB on each connection.

**Tests.** `grant_large_writes_in_turn` in `crates/replication/tests/scenarios/many_nodes.rs`, and `crates/router/tests/router/offers.rs`.
