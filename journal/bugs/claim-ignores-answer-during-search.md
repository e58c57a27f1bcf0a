# A claim discarded a cluster that had answered during its search

**Found by** an independent tester (a model), on real processes. It was a regression of 4fec61e8.

**How it showed.** A copy of an `unclaimed` cluster ran `cluster claim-bucket`. During the search for uploads of release 0.1, the original answered, merged objects and stopped. The copy became the owner, and reads got 503.

**Cause.** The claim discarded the heartbeats of a listing that now followed the search.

**Fix** (c756d467). The searching node lists the heartbeats first, and sends them with the claim. Any other heartbeat of a copy fails it.

**Test.** `refuse_claim_of_copy_whose_original_answers_only_during_search` in `crates/node` fails without the fix. The tester's script passes.
