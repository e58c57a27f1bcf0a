# In a mass expiry, streams stayed readable beyond their retention

**Found by** an independent tester (a model), on real processes.

**How it showed.** 1.2 million streams reached their retention within 40 s. 80 s after the last one, 189,000 to 268,000 still existed, while the nodes were 28% busy.

**Cause.** Each batch of 32 was followed by a pause of four times its latency, however late the streams were. The job's interval alone could also take the whole minute.

**Fix** (f07b3f41). The job runs every 20 s. From 30 s after the start of the previous pass, it sends batches of 256 without a pause.

**Cost.** Appends are slower during such a backlog. [The design](../expiry-follows-state.md) has the numbers, and the size of backlog that still takes over a minute.

**Test.** `remove_large_backlog_within_a_minute` in `crates/tiering/tests/tiering/mass_expiry.rs` fails without the fix.
