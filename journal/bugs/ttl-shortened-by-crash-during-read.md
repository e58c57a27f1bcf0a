# A crash of a reader's node shortened the TTL by up to a third

**Found by** a developer (a model). An independent tester (a model) showed it with a SIGTERM during a leader's pause. It is **open** for the bytes that a node sends after it is cut off.

**How it showed.** 30 streams with `Stream-TTL: 20` were tailed through one of five nodes. The first got 404 at 15.7 s after a SIGKILL of that node.

**Cause.** Tails and downloads renewed after each third of the TTL, and relied on a final renewal. A read that found one whole TTL left renewed nothing, so more frequent reads alone would leave a gap.

**Fix** (4606e64). They renew after each 5% of the TTL, and a read moves the deadline to 110% once less than 107% remains. The other 2% are for the round trip.
The first 404 now comes at 21.3 s after a SIGKILL, and at 21.4 s after a partition. The deadline and the effect of log entries are unchanged.

**Cost.** In that run, an idle tail caused 19.8 log entries for each TTL instead of 3.1. Continuous reads can cause 33 instead of 10.

**Open.** A cut-off node ended its SSE responses after 1.4 s. With a TTL of 5 s, the first 404 came 4.0 s after that. By its code, a download also sends its buffered bytes.
The leader cannot distinguish a partition from a crash, so it cannot wait longer within the 10%. The node could abort a response whose renewal takes over 2% of the TTL.
That would also abort tails of short TTLs at each election, and was not tried.

**Tests.** `keep_stream_for_one_ttl_after_the_next_renewal_is_due` in `crates/replication` and `renew_ttl_within_its_margin_in_case_of_a_crash` in `crates/router` fail without the fix.
`end_tail_within_the_ttl_margin_while_cut_off` in `crates/router` is expected to fail.
