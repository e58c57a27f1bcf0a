# The default compression leaked between tenants

**Found by** a review by a model, by reasoning. No attack was built.

**How it showed.** Links between zones were compressed by default, and one link's history has the bytes of all tenants. Somebody who can append and observe packet sizes could test guesses about them, despite TLS.

**Cause.** The [default](../peer-compression.md) was chosen for the cost of traffic alone.

**Fix** (be655665). `peer.compression` is `false` by default, and `between-zones` selects the earlier behavior. Compressing each stream separately was not built: an append of 300 B
gains little without a shared history, and one history for each of 40,000 active streams costs too much memory.

**Cost.** With spare CPU time, a routed append costs 860 B between nodes instead of 255-360 B, by the earlier measurements. The peak on 48 two-core machines already had 890 B, because compression paused there.

**Test.** `compress_no_link_by_default` in `crates/server/src/settings.rs` fails without the fix.
