# A tail that waits over 13 s for its first page can miss all later appends

**Found by** reading the router. No run had shown it.

**How it shows.** A reader leaves a stream, and within 2 s another one on the same worker opens a tail at a cold offset. If the store takes 13 to 20 s for that page, the tail gets the existing bytes, but no later append
until another tail of that stream opens on the worker.

**Cause.** The first reader's subscription ends with an `Unsubscribe`, which also ends the one that the waiting read has made. The router remembered that for 13 s, the longest ordinary attempt. But the attempt of a cold read lasts
for the request's whole 20 s, so its reply counted as a valid subscription.

**Fix.** Endings are remembered for 21 s.

**Test.** `resubscribe_if_unsubscribe_has_followed_a_slow_cold_join` in `crates/router/tests/router/tails.rs` fails without the fix.
