# An append whose hidden copy was refused could be stored after a read

**Status: fixed, except for one case in Rust.**

**Found by** an independent tester (a model), by reading. The tests below reproduce it on real nodes, with a scripted refusal.

**How it showed.** A proxy or a browser sends an append twice. The first copy is delayed, and the client receives only the second one's 503 or `token_expired`. The producer fails,
the process reads the stream, and the first copy is stored afterwards.

**Cause.** All three clients sent no fence if every attempt had a node's refusal.

**Fix** (d839aac). A refusal that depends on the time or the node (429, 503, `token_expired`, `token_invalid`) also leads to a fence. Any other is the same for every copy.

**Cost.** One more write after such a failure, for which the process's reads of that stream wait. A fence passes the hot budget, but not an overload of memory.

## Reads that cannot fence

A read proceeds without the fence if no token of the process allows it, or if the failed Rust producer still exists. Failing such a read was [a bug itself](refused-connection-blocks-reads.md).

**Fix** (4d36eac). The next producer sends the fence, and then repeats the refused sequence number in the fenced epoch. That refusal has an offset if the copy is stored, and the new
producer then fails with `stale_read`. A fenced Rust producer with a random ID moves its pending appends to a new ID, so `retry_append` keeps working.

**Cost.** Up to two more requests before that producer's first append, and a new error code, which can also follow a read that did include the copy.

**Still open.** A failed Rust producer with an explicit ID that still exists is fenced only by a successor with that ID, because it has no free epoch for `retry_append`.
A successor with another ID can repeat the value. This case has no expected-failure test.

**Tests.** These fail without their fixes:

| File | d839aac | 4d36eac |
|---|---|---|
| `clients/typescript/test/incarnations.test.js` | "a read fences an append whose copy got ..." | "no refused copy is repeated after a read that may not fence" |
| `clients/python/tests/test_incarnations.py` | `test_fence_append_whose_copy_was_refused` | `test_repeat_no_copy_after_read_without_write_token` |
| `crates/cli/tests/cluster/late_attempts.rs` | `fence_a_dropped_producer_whose_copy_was_refused` | `repeat_no_refused_copy_after_a_read_that_did_not_fence_it` |
