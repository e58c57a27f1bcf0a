# After a failed fence, later Rust reads sent none

**Found by** an independent tester (a model).

**How it showed.** A producer with a random ID was refused during an outage, and a read failed too. A proxy's copy of the append was stored after the next, successful read.

**Cause.** Since ebe1dd4c, a read fenced only the refused appends that no read had followed.

**Fix** (32e2ebe2). Every read tries the fence until one has succeeded.

**Cost.** Until then, each read of that stream takes one more request, for at most 2 s.

**Test.** `repeat_a_failed_fence_at_the_next_read` in `crates/cli/tests/cluster/late_attempts.rs` fails without the fix.
