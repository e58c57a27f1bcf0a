# One stalled client or group got all batches refused

**Found by** an independent tester (a model).

**How it showed.** A client left the results of 70 batches unread, and other clients' batches got 503 for 35 s. So they did when each batch of one client had an item for a group without a quorum.

**Cause.** A batch held 256 bytes for each item until its response had ended, and that memory could not be evicted.

**Fix** (9db0a43). It holds them for its unanswered items, within a factor of four. Results wait in the backlog of unsent output, which evicts stalled clients.

**Cost.** A batch's response can now be aborted, which leaves the outcome of its remaining items unknown.

**Test.** `serve_batches_beside_others_with_unread_results_or_an_unanswered_item` in `crates/gateway` fails without it.
