# A stream expired while a paused node withheld its acknowledgement

**Found by** an independent tester (a model), on real processes, in 3 of 4 runs.

**How it showed.** An append committed at the start of a pause of 10 s, and got its 204 afterwards. A second later, up to 50 of 100 streams with a timer of 5 s had expired or were closed.

**Cause.** The router's clock does not count a pause, so the request never seemed to have waited, and the next answer to a probe released the whole pause.

**Fix** (4ba06035). A worker's pause is an [unnamed wait](../delay-watermarks.md#unnamed-waits), after which clients have 4 s. It has [costs and limits](timers-trust-missing-evidence.md).

**Test.** `include_pause_in_the_first_answers_to_delay_probes` in `crates/node`.
