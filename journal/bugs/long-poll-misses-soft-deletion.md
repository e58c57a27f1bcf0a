# A waiting long-poll got 404 at a soft deletion

**Found by** an independent tester (a model), as a lead.

**How it showed.** A stream with a fork was deleted. Its waiting long-poll got 404, and every other request 410.

**Cause.** The leader's push and the tail had one event for both kinds of deletion.

**Fix** (f067613). Pushes, refreshes and fetches distinguish them. Polls through each of three processes get 410.

**Cost.** A new event in the peer protocol.

**Tests.** `answer_long_poll_with_410_on_soft_deletion` in `crates/gateway`, and `release_waiting_readers_on_deletion_soft_deletion_and_expiry` on processes, fail without it.
