# One mass reconnection makes a TLS node unreachable for as long as clients retry

**Status: open.** No fix has been tried.

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** A one-core node is half busy with chat, and has 6,000 SSE readers with their own TLS connections. Its certificate is RSA-2048. All readers reconnect once, within 1 s. They use full handshakes, a fixed timeout of 5 s, and a retry delay of 0.5-1 s.

**Expected.** All are back in about 15 s, at the node's 400 handshakes/s.

**Observed.** After 60 s, 53 and 81 readers were connected, and the number had stopped rising. The node stayed saturated, and 12 of 13 requests for `/readyz` on new connections failed.

| Variant | Connected at the end |
|---|---|
| 12,000 readers; timeout of 5 s, or 10 s | 43, or 44 |
| P-256, 15,000 readers, 3 s | 2,099 |
| The same, 5 s | All |
| 12,000 readers, 60 s | 215 after 30 s, all after 35 s |

**Frequency.** 2 of 2. Control (spread over 30 s): 0 of 2.

**Cause.** `crates/server/src/worker_thread.rs` queues every accepted socket for handshake turns, without a deadline. Each step rejoins the same FIFO queue (`crates/gateway/src/scheduler.rs`), so a started handshake waits behind all new ones. The node also signs for clients that have closed. Their sockets fill the connection limit (here, of 20,000 descriptors), which then refuses everybody.

**Elsewhere.** The token queue had this mistake until 2cbd8c84.

**Test.** [`tls_reconnections_collapse.py`](../../tests/known-bugs/slow/tls_reconnections_collapse.py) is expected to fail. The bug showed in its one run at 58bd5afe: 967 of 6,000 readers were connected after 60 s.
