# The Rust client took `host_not_allowed` for a settled append

**Status: fixed.**

**Found by** a model, by reading.

**How it showed.** One endpoint refused the repeated append or the fence. A read then succeeded, and the first attempt was stored after it.

**Cause.** Every 4xx with a code counted as the answer to all attempts.

**Fix** (fe81938). Refusals of the host, the origin or the transfer leave the settlement pending.

**Cost.** That read fails.

**Test.** `settle_no_producer_with_a_refused_host` in `crates/cli/tests/cluster/late_attempts.rs` fails without the fix.
