# The retry of a snapshot overflows on a disk without a size limit

**Found by** an independent tester (a model), in seed 83000135 of `forks` at 8e06d826, and in swarm seed 83016855 at c92e14af.

**Observed.** A node panicked with "attempt to add with overflow" after a repeated snapshot had filled its disk.

**Cause.** 4c8a8ec7 added a share of the taken space to the usable space before the copy. The simulator's disks report nearly `u64::MAX` bytes until a fault fills them. A release build would have
wrapped, and repeated the copy without its delay. No real file system was seen to report that much.

**Fix** (eac20265). The sum saturates. It costs nothing.

**Test.** `delay_repeated_copy_that_has_filled_a_disk_without_size_limit` in `crates/replica-store/src/snapshot/space_retry.rs` fails without the fix.
