# A TTL that a `PATCH` had set removed a stream under an open tail

**Found by** an independent tester (a model).

**How it showed.** The node of a tail was paused for 15 s, and a `PATCH` then gave the stream a TTL of 5 s. It was removed 8 s into the pause, although such a tail counts for 25 s.

**Cause.** Only a tail's own renewal committed a [hold](../ttl-holds.md), and only on a stream with a TTL below 1,250 s. The `PATCH` relied on the tail's node to renew in time.

**Fix.** The leader proposes a hold directly before an update that gives a stream its short TTL. It covers the subscribed workers, and ends when they unsubscribe. A leader also
lacks the subscriptions of its predecessor, and drops those of a silent node. For 25 s after either event, the hold therefore covers every stream that existed then.

A hold in every such update would have needed no knowledge of tails, but a patched TTL of 1 s would always have lasted 26 s. A hold after the update's commit would be lost if the
leader is the paused node.

**Cost.** One more entry for such a `PATCH`, and one comparison for every other write. Within those 25 s, a patched TTL can fire up to 25 s late. No rule of apply changes.

**Tests.** `count_silent_tail_for_25_s_when_a_patch_sets_a_short_ttl` and `hold_no_patched_ttl_without_a_tail` in `crates/replication`.

**Second fix.** An independent tester (a model) showed the bug again with `Stream-Request-Id`, which all our clients send. That header came from a concurrent change, and has its own operation, which the hold did not match.
It now matches both, and the test has both.
