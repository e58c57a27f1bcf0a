# A restarted node never caught up beside large appends

**Found by** CI's job `faults/large-streams`, which failed once at b706ad48, and then by an independent tester (a model), on real processes.

**How it showed.** In CI, a restarted node was not ready after 180 s, and became ready a few seconds after the load had ended. The history had no violation.
The tester gave one stream an append of 4 MiB each second, beside 3,000 chat appends/s, and restarted a follower. It stayed unready for as long as the load lasted
in three runs, and for 29 and 39 s in two more. The same bytes in appends of 16 KiB caused no delay.

**Cause.** Three mistakes added up. The first guess, that the latest changes to snapshots had caused it, was wrong: no snapshot is involved.

1. A lagging follower gets its group's new entries for free, and older ones at the paced rate. The refund for a new entry was cut off at zero. One entry made the
   debt 4 MiB, the ticks repaid 1.5 MiB, and the next refund discarded that repayment. So exactly one old entry was sent for each new one.
2. The pacer raises only a rate that is used. It counted an entry when it was sent, so each window between two large entries reset the rate to its minimum.
3. The minimum rate of four times the group's writes applied only to followers that need a snapshot.

**Fix** (244bdf18). The debt is signed, and a follower gets the refund whenever it has unsent entries. Use of the rate is counted in each tick that pays for an entry.
The minimum rate applies to every live follower that lags.

Doubling the refund was considered instead of the third change, and not built. It would double the traffic of all groups to a returning node, whatever the
link can carry, which is what [the pacing](../catch-up-pacing.md) exists to prevent. The minimum follows only the busiest group.

**Cost.** While a follower lags, its busiest group's leader sends it up to five times that group's write rate.

**Tests.** `reduce_lag_although_each_append_exceeds_the_rate_between_two_appends` and `report_writes_and_steady_use_of_the_rate_while_follower_lags_by_large_appends`
in `crates/replication/tests/scenarios/load_limits.rs` fail without the fix. In the tester's case, the node was ready after 4.4 s. CI's failure left no trace that proves the same cause.

**Repetition.** The command of `faults/large-streams` passed 21 of 21 runs with a release build of e293811e, three at a time on four cores of a busy machine. CI uses a debug build.
