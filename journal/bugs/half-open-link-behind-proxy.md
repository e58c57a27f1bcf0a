# Behind a TCP proxy, a node that had moved never rejoined

**Found by** an independent tester (a model).

**How it showed.** Peer connections passed through a proxy. A node lost power, and started at another address 10 s later.
It was still unready after 280 s. Without the proxy it was ready after 2 s.

**Cause.** A link carried data in one direction, and only `TCP_USER_TIMEOUT` and keepalives detected its loss. The proxy
acknowledges both while its buffers have room, and heartbeats alone take very long to fill them.

**Fix** (b06ea54e). The receiver acknowledges its reads with one byte, at most once a second. The sender resets a link on which that
byte is overdue. Reconnecting when the destination has a new run ID was rejected: it misses a path that fails while both
nodes keep running.

**Cost.** One packet a second on each busy connection. A link to a paused node is now also reset after about 10 s.

**Test.** `reset_link_only_if_its_receiver_is_silent` in `crates/server/src/transport/tests.rs` fails without it.
In the tester's scenario the node is now ready after 1 s. The commit before left it unready for the whole run of 90 s.
