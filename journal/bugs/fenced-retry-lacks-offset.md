# After fencing, the retry of a stored append got no offset

**Found by** an independent tester (a model), who compared the requirements with the documents.

**Cause.** A new epoch replaced the producer's receipt index, although the receipts stayed in their segments.

**Fix** (ea9a179). The end of an epoch writes that index to a page row. The retry still gets the 403 that the protocol requires, with `Stream-Next-Offset` if it is stored.

Receipts that are in no checkpoint are found by a scan of the group's buffers. Waiting for the page's checkpoint was rejected: every fenced writer would have forced one.

**Cost.** One row for each ended epoch, until the stream is deleted. A fenced append takes a row lookup before its 403, and gets 503 while its receipt is only in an unreachable bucket.

**Not covered.** Epochs that ended under release 0.1 or before a restore needed [another fix](fenced-retry-from-release-0-1.md). The clients report only the fencing, not the offset.

**Tests.** `fence_an_epoch_without_using_the_next_one` in `crates/cli/tests/cluster/incarnations.rs` fails without the fix. `return_original_offset_with_the_refusal_of_a_fenced_retry` in
`crates/tiering/tests/tiering/read.rs` covers each tier. With a temporary check that every such retry has an offset, the simulator's 400 swarm seeds passed.
