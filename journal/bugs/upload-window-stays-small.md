# After a stall, a slow store left a node with four concurrent uploads

**Found by** a model, as a lead. It was reproduced on simulated time, not on real processes.

**How it showed.** With a latency of 4 s after a stall, a node made one upload a second, and the backlog of 200 groups did not drain in 120 s.

**Cause.** [Timeouts shrink the window](uploads-time-out-together.md), and only an answer within a third of the timeout of 10 s grew it again.

**Fix** (8d876f4). Slower answers add a slot too: one for each window, or for every 16 answers.

**Cost.** On a link that is the limit, the window now grows until uploads time out, and some of them are repeated. That was not measured.

**Tests.** `regain_upload_concurrency_on_store_that_stays_slow_after_a_stall` in `crates/tiering/tests/tiering/slow_store.rs` fails without the fix.
