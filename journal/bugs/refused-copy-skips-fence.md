# An append whose hidden copy was refused could be stored after a read

**Status: fixed, except for two cases.**

**Found by** an independent tester (a model), by reading. The tests below reproduce it on real nodes, with a scripted refusal.

**How it showed.** A proxy or a browser sends an append twice. The first copy is delayed, and the client receives only the second one's 503 or `token_expired`. The producer fails,
the process reads the stream, and the first copy is stored afterwards.

**Cause.** All three clients sent no fence if every attempt had a node's refusal.

**Fix** (d839aac). A refusal that depends on the time or the node (429, 503, `token_expired`, `token_invalid`) also leads to a fence. Any other is the same for every copy.

**Cost.** One more write after such a failure, for which the process's reads of that stream wait. A fence passes the hot budget, but not an overload of memory.

## Still open

Each needs a repeated `POST`, and a delay of its first copy beyond the producer's failure.

| Case | Why the fix does not apply | Design that was not built |
|---|---|---|
| No token of the process allows the fence | The read proceeds. Failing it would keep readers from a stream after every expiry of a producer's token, which was [a bug itself](refused-connection-blocks-reads.md) | The first request with a write token fences, asks whether the append was stored, and fails once if so |
| The failed Rust producer still exists | A fence would refuse its `retry_append`. Sending the append again would store one that was reported as refused, which the program may have passed to another producer | After the fence, a producer with a random ID renumbers its pending appends under a new ID. An explicit ID has no free epoch for that |

Both designs add a path to the ordinary recovery from an outage, where a mistake would repeat or lose values without any proxy.

**Tests.** "a read fences an append whose copy got ..." in `clients/typescript/test/incarnations.test.js`, `test_fence_append_whose_copy_was_refused` in
`clients/python/tests/test_incarnations.py` and `fence_a_dropped_producer_whose_copy_was_refused` in `crates/cli/tests/cluster/late_attempts.rs` fail without the fix.
"no copy of a refused append follows a read that may not fence" and `settle_a_kept_producer_whose_copy_was_refused`, in the same files, are expected to fail.
