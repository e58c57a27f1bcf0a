# Cold replays delayed a hot resume on the same connection

**Found by** an independent tester (a model).

**How it showed.** Beside 60 cold replays, a resume with 500 KB of local bytes took 10-13 s.

**Cause.** Each read kept its share of the connection's page budget while it waited for the store.

**Fix** (a8d9413). A response whose last read took over 100 ms uses a second budget, and a slow read releases the first. Merely releasing it would, by
reading, have moved the queue to the worker's budget, which all connections share. The resume now takes under 10 ms.

**Tests.** `resume_hot_stream_beside_cold_replays_on_the_same_connection` in `crates/gateway/tests/http/flow_control.rs` fails without it.
