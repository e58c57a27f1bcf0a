# A trim took 2 s with a flush interval of 100 ms

**Found by** the full CI, on a busy machine. A long-poll test of the tiered conformance suite exceeded its 3 s, and the suite took 350 s instead of 155.

**Cause.** Since e6f80461, a trim waits for a heartbeat that reports the upload. The nodes report once a second, and the coordinator looked at their reports once a second, whatever `tiering.flush_interval` was.
Each test that waits for cold bytes therefore took up to 2 s more.

**Fix.** The coordinator checks the bucket once in each flush interval, between 200 ms and 1 s. Nothing changes with the default of one minute.

**Test.** `tests/conformance/tiered.test.js`, unchanged.
