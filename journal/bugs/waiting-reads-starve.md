# A read that waited for the budget could starve

**Found by** the simulator, as [slow tails under a budget of one page](../bugs-found-by-simulation.md), and by a developer (a model) in a test. It was not shown on real processes,
whose budget is at least 20 MiB, and the old seed was not run again.

**How it showed.** In the test, a read never started while another reader sent each next read at once.

**Cause.** A waiting read checks the budget every 40 ms, and a new one at once, so new reads took all that was freed.

**Fix** (bf8e684). A read does not take the budget while one that is over 200 ms older waits for it.

**Cost.** Freed budget can stay unused for up to 100 ms. A small budget still limits the rate of all readers together.

**Test.** `admit_waiting_read_although_another_reader_repeats_its_reads_at_once` in `crates/replication` fails without it.
