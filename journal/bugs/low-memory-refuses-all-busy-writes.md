# A node that was nearly out of memory refused every write of a busy client

**Found by** an independent tester (a model).

**How it showed.** Suspected from reading. In the gateway's test, four pending reads got all 100 items of a batch refused. A self-sustaining refusal
was not reproduced on real processes.

**Cause.** The limit of 2 MiB counted the router's reads. It also refused at random, which leaves gaps behind which the admitted appends wait and hold
that memory.

**Fix** (3b61ec6). Only writes count, and between 2 and 3 MiB whole streams are refused in turn, as in any overload.

**Tests.** `refuse_whole_streams_and_only_for_writes_while_the_process_is_nearly_out_of_memory` in `crates/gateway/tests/http/limits.rs` fails without
it.
