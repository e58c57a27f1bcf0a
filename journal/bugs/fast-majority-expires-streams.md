# A majority of fast clocks applied `Stream-Expires-At` early

**Found by** a developer (a model), and listed as a limit. It is now narrower.

**How it showed.** A preloaded library stepped the clocks of all three nodes forward by 10 minutes. All 24 streams with 5 minutes left were gone within 4 s.

**Cause.** A deadline is judged by a majority of the voters' clocks. Nodes often share one time source, so they can be wrong together.

**Fix.** Each node notes the `Date` header of the store's responses, which it gets anyway. It continues the highest value on its monotonic clock, and limits its wall time to 3 s after that.
In the same experiment, all 24 streams survived the step, a restart of all nodes with the wrong clocks, and the correction. Another 24 with 15 s left expired meanwhile, as they should.

The latest `Date` would be the wrong bound: a server that repeats a stale one would stop the nodes' time, and with it every timer.

**Cost.** A store whose clock is behind makes `Stream-Expires-At` late by its error, and dates updates that much earlier. The nodes log a warning then. No rule avoids that: with the nodes ahead or
the store behind, every comparison of two clocks gives the same result. A late removal was chosen over an early one.

**What remains.** A stream can expire up to 4 s early. There is no second source with a `file://` store, before a starting node's first response, or if the store's clock is ahead too. All clocks
that a node can read then agree, exactly as if the deadline had passed.

**Test.** `limit_only_a_clock_that_is_ahead_of_every_response` in `crates/tiering`. Only the experiment above covers the server's use of that bound.
