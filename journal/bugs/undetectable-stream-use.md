# A stream in use expires if its use reaches no replica

A leader fires a timer when it has seen no use of the stream. In each pair below it receives the same messages in both histories, and the second requires the timer to fire.
No rule can therefore be right in both. The [manual](../../docs/tiering.md#retention) lists these limits.

| The stream is in use | The stream is idle |
|---|---|
| The node of a tail is paused for over 25 s | That node has crashed, which [ended the tail](ttl-shortened-by-crash-during-read.md) |
| A client retries, and reaches no node | The client has stopped |
| A node has been cut off for over 25 s, and then gets an append | That node has crashed, or gets no append |

A download also has no hold in its first 100 ms. That case could be told apart, but only by two log entries for every read of a stream with a short TTL.

A longer wait moves the first and the third limit, and delays the expiry after every crash by as much. For the third, a silent node [holds all timers](../delay-watermarks.md) of the cluster.

**Open case.** `await_node_whose_clients_are_cut_off_for_a_minute` in `crates/replication/tests/scenarios/timers.rs` is expected to fail. It shows the third limit.
