# A node that had just returned from a crash held no timer

**Found by** an independent tester (a model), on real processes at ed7b4c5e.

**How it showed.** A node was killed, and started again 26 s later. It was then paused or cut off for 8 s, 1.5 s after it was ready. 152 of 160 timers of 4 s fired behind its waiting appends.

**Cause.** A new run's answers [do not count for 4 s](../delay-watermarks.md#the-end-of-a-process), so the hold's 25 s still counted from the crash.

**Fix** (e56a0bce). Once that hold has ended, the new run's first answer starts another one, which covers only the time since then. The tester's script then passed with both faults.
Extending the old hold instead would let a crash loop stop all timers.

**Cost.** A node's return makes timers 4 s late, also after a long downtime.

**Limit.** The 25 s of a fault in those 4 s count from the first answer.

**Test.** `await_node_that_is_cut_off_just_after_a_late_restart` in `crates/replication` fails without the fix.
