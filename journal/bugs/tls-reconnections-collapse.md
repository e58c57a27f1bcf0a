# One mass reconnection made a TLS node unreachable for as long as clients retried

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

**Cause.** Every accepted socket waited for handshake turns, without a deadline. Each step rejoined the same FIFO queue, so a started handshake waited behind all new ones. The node also signed for clients that had closed. Their sockets filled the connection limit (here, of 20,000 descriptors), which then refused everybody.

**Elsewhere.** The token queue had this mistake until 2cbd8c84.

**Fix** (f640d60e). After its `ClientHello`, a handshake waits for a lock, which it holds for the key exchange and the signature. The scheduler's queue thus has at most one new handshake, and started ones
finish at once. A client that closes leaves the lock's queue. While the oldest has waited for over 0.5 s, the newest goes first, because the oldest is the nearest to its timeout.

The first version had no effect: 385 readers were connected after 60 s. A task took and released the free lock within one poll, so the backlog stayed in the scheduler's queue. Its unit test had no scheduler, and passed.

**Result.** All 6,000 readers were connected after 15 s, and every `/readyz` was answered.

**Cost.** In a burst of over 0.5 s, early clients are served last. Each handshake takes one more poll.

**Tests.** `finish_started_handshakes_before_new_ones` and `complete_a_burst_that_outlasts_the_timeouts_of_its_clients` in `crates/gateway` fail without the lock and without the reversed order. [`tls_reconnections.py`](../../tests/soak/tls_reconnections.py) repeats the case on real processes, outside CI.
