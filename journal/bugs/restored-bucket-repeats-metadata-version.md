# After one backup was restored twice, an outdated conditional `PATCH` applied

**Found by** an independent tester (a model), on real processes at 9521f151.

**How it showed.** After each of two restores and recoveries, one `PATCH` gave version 10000000000001. A `PATCH` with the first history's version then overwrote the second's attributes (3 of 3 runs).

**Cause.** Both recoveries had [one epoch](restored-bucket-reuses-epoch.md). Stream IDs start at a random point of an epoch, but metadata versions and the range of valid creation tokens started at its base.

**Fix** (a5defbe8). From cluster version 9, the group header has that point, and both start there. That also separates two restores of one source.

**Cost.** One field in the header. Feed serials still start at the base.

**Test.** `refuse_versions_and_creation_tokens_of_another_recovery_with_the_same_epoch` in `crates/streams/tests/state_machine/metadata.rs` fails without the fix. The tester's script passes.
