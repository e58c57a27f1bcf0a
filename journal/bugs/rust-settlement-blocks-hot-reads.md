# At the hot budget, a failed Rust producer blocked the reads of its process

**Status: fixed in ab445e6d.** A read sends a [barrier](../append-barrier.md), which passes the hot budget, and no append.
The rest of this file describes the code and the tests before that commit.

**Found by** an independent tester (a model).

**How it showed.** In an outage of the store, a flush timed out, and the producer was kept. Each later read of its stream and each listing failed after `retry_timeout`.

**Cause.** A read first stores the appends with an unknown outcome, which the budget refuses.

**Fix** (d04c455). After that refusal, the read fences a random ID. At its next call, the producer learns from the 403 which appends are stored, and moves the others to a new ID.

**Cost.** Those appends wait for that call, and are then sent one at a time.

**Still open.** An explicit ID has no free epoch, so a fence would let a mere read fail the producer. Without one, the append could follow the read. The read therefore fails.

**Tests.** `read_beside_a_failed_random_id_at_the_hot_budget` in `crates/cli/tests/cluster/late_attempts.rs` fails without the fix. `read_beside_a_failed_explicit_id_at_the_hot_budget` is expected to fail.
