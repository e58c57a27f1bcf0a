# An append whose hidden copy was refused could be stored after a read

**Status: fixed in ab445e6d.** Every read completes a [barrier](../append-barrier.md) or fails, and `stale_read` no longer exists.
The rest of this file describes the code and the tests before that commit.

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

**Fix** (fe81938). The next producer also fences a failed Rust producer with an explicit ID, or with stored but unacknowledged appends. A successor with another ID had repeated their values.

**Cost.** An explicit ID has no free epoch, so its `retry_append` then fails with `stale_epoch`, also without a proxy. A new ID would escape the fence of its real successor, and the next epoch
would collide with it. The refusal is kept, because the alternative is a repeated value. `retry_with_an_explicit_id_after_a_read_and_another_producers_append` is expected to fail.

**Fix** (ebe1dd4c, 394c3b84). Another tester showed that an unrelated producer took the only `stale_read`, after which the successor repeated the value. In all three clients, every new producer now gets it until the next read.
A Rust read also fences a random ID that still exists. `fence_a_kept_random_id_whose_copy_was_refused` and the tests in the table's last column fail without this.

**Cost.** After a stored copy, a writer that never reads is refused until its process reads. The first Rust read after a refusal waits up to 2 s for the fence.

**Fix** (bbdcfb14, c17948cf). Another task's read ended the `stale_read` errors before the successor had received one. Rust and Python now remember each task or thread whose read may have missed the copy,
and refuse its next producer. `report_a_stale_read_after_another_tasks_read` and `test_report_stale_read_after_read_of_other_task` fail without this.

**Cost.** Rust keeps one ID for each such task. After a stored copy, the record lasts as long as the process if one of them never reads again.

**Still open.** The copy can follow a read whose fence fails, or one beside a Rust producer with an explicit ID. If another task then gets `stale_read` and reads again, the successor is not told
in TypeScript, which has no task identity, or if one task reads and another creates it. A tester showed that with Python 3.11's `wait_for`,
and the case `reads_in_new_task` of `test_report_stale_read_after_read_of_other_task` is expected to fail.
An explicit ID's retry and its late copy are the same request, so no client can make a node accept only one. That needs a fence within an epoch, in the nodes' stored state, which was not built.
Fencing an explicit ID at every read was tried. No copy followed the read, but `retry_append` failed with `stale_epoch` after any read of the process, which needs only a 503 and no proxy.
That is worse, so it was undone. Resending the append instead would store a value whose error said that it was not stored.
"no copy of a refused append follows a read that may not fence" and `settle_a_kept_producer_whose_copy_was_refused` are expected to fail.

**Tests.** These fail without their fixes:

| File | d839aac | 4d36eac |
|---|---|---|
| `clients/typescript/test/incarnations.test.js` | "a read fences an append whose copy got ..." | "no refused copy is repeated after a read that may not fence" |
| `clients/python/tests/test_incarnations.py` | `test_fence_append_whose_copy_was_refused` | `test_repeat_no_copy_after_read_without_write_token` |
| `crates/cli/tests/cluster/late_attempts.rs` | `fence_a_dropped_producer_whose_copy_was_refused` | `repeat_no_refused_copy_after_a_read_that_did_not_fence_it` |

The case `other-id` of that last test fails without fe81938.
