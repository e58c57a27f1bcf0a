# Merges used up the reserve of a disk that also held the bucket

**Found by** an independent tester (a model), on real processes.

**How it showed.** A single node that already refused appends went from 364 MiB of free space to 0, and exited.

**Cause.** A merge's inputs stay for up to 15 minutes, and only appends respected the reserve.

**Fix** (5c622fc). No merge starts while the node's disk is below its reserve.

**Cost.** That also holds for a remote bucket. Erasure still rewrites objects then, because nothing else frees space, within
[its own limit](erasure-fills-local-disk.md).

**Tests.** `merge_nothing_while_disk_is_below_its_reserve` in `crates/node/tests/lifecycle/store_binding.rs` fails without the fix.
