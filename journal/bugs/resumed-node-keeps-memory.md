# A resumed follower kept 92-98% of its memory budget

**Found by** an independent tester (a model).

**How it showed.** After a pause of 150 s in a stall of the store, a node stayed at 504 of 512 MiB without load, and accepted 2,048 of 8,000 tails.

**Cause.** It received hundreds of thousands of small messages at once. The mailbox counted only their encoded size, and the vectors that held them
never shrank.

**Fix** (62cfad9). The mailbox also counts the decoded size, and those vectors and the shard's output shrink to 8,192 entries. Sending nothing to a
silent node was rejected, because a new replica speaks only after an append. The same node now peaks at 358 MiB, returns to 56%, and accepts all
tails.

**Tests.** `count_decoded_size_of_small_messages_and_release_memory_of_their_burst` in `crates/node/src/dispatch.rs` fails without it.
