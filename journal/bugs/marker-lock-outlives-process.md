# A node could not restart, because its own marker was locked

**Found by** two independent testers (models), on real processes. [ddb06e9](shared-freshness-marker.md) caused it.

**How it showed.** A node that executed itself to repair `rows/` exited with "cannot open the freshness marker", in 8 of 8 repairs. So did 22 of 1,795 starts
directly after `kill -9`.

**Cause.** The lock belonged to the descriptor that was also mapped, so it lasted until the kernel had freed the old address space.

**Fix** (f12e50d). A second descriptor, which is never mapped, holds the lock.

**Test.** `release_lock_before_mapping` fails without the fix. In the testers' scripts, 8 of 8 repairs and 925 of 925 starts succeed.
