# One append of 8 MiB made its group refuse large batch items

**Found by** an independent tester (a model), on real processes. It was a cost of [1495fba](burst-of-large-appends-exceeds-limits.md).

**How it showed.** With 256 MiB for each worker and links of 200 Mbit/s, one client appended 8 MiB every 4 s. About 5% of another's batch items of 100 KB got a retryable 503, against none before.

**Cause.** One such uncommitted append makes the group defer writes above 64 KiB. The gateway repeats a deferred single append, but not a batch item.

**Fix** (0b7838bd). A group could always hold its limit plus one largest append. It now also admits a write if its proposals are within the limit apart from their largest, and the total stays within that sum.
Admitting every write up to the sum would have let moderate writes starve large ones. The tester's load was not repeated on real processes.

**Cost.** A write beside a full group scans the group's proposals. Items are still refused once the other proposals fill the limit too.

**Tests.** `accept_moderate_write_behind_an_uncommitted_largest_append` and `bound_uncommitted_moderate_writes` in `crates/replication` fail without the fix.
