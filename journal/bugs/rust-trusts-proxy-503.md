# The Rust client took a proxy's 503 as proof that nothing was stored

**Found by** an independent tester (a model), on real processes.

**How it showed.** A proxy forwarded an append to a paused node, and answered 503. The documented continuation then gave `one two three two `.

**Cause.** Every 408, 429 and 503 counted as a refusal, so the failed producer was not settled. The other two clients already required a node's error code.

**Fix** (6f376e9). Those statuses and every 5xx leave the outcome unknown unless they have an error code.

**Cost.** A producer that fails on a proxy's refusal is settled without need.

**Test.** `settle_an_append_that_a_proxy_has_refused` in `crates/client/tests/retries.rs` fails without the fix.
