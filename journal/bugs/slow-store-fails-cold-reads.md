# Cold reads failed on a store that answered after 3 s

**Found by** an independent tester (a model), as a lead. It is a regression of [bf8e684](stalled-store-delays-cold-read-refusal.md).

**How it showed.** On three processes, 6 of 6 cold reads of 500 kB got 503 after 8.0 s. Release de4f570 answered them in 12 s.
The retry of an append whose receipt was in the bucket failed in the same way.

**Cause.** One timeout of 8 s covered the footer and the blocks, and the router's repeated attempts had hidden that. A GET was also abandoned after 2.5 s, while its
fetch waited for later hedges that could not finish sooner.

**Fix** (b72fcb0). The footer has a timeout of its own, for reads and receipt lookups, and the first GET runs as long as its last hedge.
Four reads succeed in 5.8 to 11.9 s, and three retries in 5.8 to 8.9 s. With a stalled store, both still get 503 after 8.0 s.

**Cost.** A stall between the two round trips is refused later. By reading, a retried append then gets 504 instead of 503 if the footer took over 4 s,
because the router abandons an attempt after 12 s.

**Tests.** `read_from_store_that_is_slower_than_the_first_timeout_of_a_get` and `find_receipt_in_store_that_is_slower_than_the_first_timeout_of_a_get`
in `crates/tiering` fail without it.
