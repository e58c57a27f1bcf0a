# TTLs fired on the appends in the sockets of a node that had been paused

**Found by** an independent tester (a model), on real processes, in 9 of 9 runs.

**How it showed.** A node was paused for 4 or 7 s. Just after it resumed, up to 116 of 300 streams with a timer of 4 s expired, although their appends had reached it 3 s early.

**Cause.** The node answered its queued probes before it read its clients' requests. The leader took an answer to cover all but the last 0.6 s.

**Fix** (4ba06035). A worker's pause is an [unnamed wait](../delay-watermarks.md#unnamed-waits). It has [costs and limits](timers-trust-missing-evidence.md).

**Test.** `include_pause_in_the_first_answers_to_delay_probes` in `crates/node`.
