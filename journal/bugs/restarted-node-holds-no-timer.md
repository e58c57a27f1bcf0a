# A node that had just returned from a crash held no timer

**Found by** an independent tester (a model), on real processes at ed7b4c5e.

**How it showed.** A node was killed, and started again 26 s later. It was then paused or cut off for 8 s, 1.5 s after it was ready. 152 of 160 timers of 4 s fired behind its waiting appends.

**Cause.** A new run's answers [do not count for 4 s](../delay-watermarks.md#the-end-of-a-process), so the hold's 25 s still counted from the crash.

**Fix** (e56a0bce). Once that hold has ended, the new run's first answer starts another one, which covers only the time since then. The tester's script then passed with both faults.

**A regression, fixed** (74e8e7b3). Another independent tester (a model) found that each run of a crash loop renewed the hold. 4 to 6 of 24 writer timeouts had not fired after 75 s, probably because a leadership that returned to that node
lost its unconfirmed time. Now a restart renews it only after an answer that has counted, or after 25 s of silence. With runs of 2.5 and 3.5 s, all 24 were at most 27 s late, and 36 s with 8 s between the runs (one run each).

**Cost.** A node's return makes timers 4 s late, also after a long downtime.

**Limit.** The 25 s of a fault in those 4 s count from the first answer. After a run of under 4 s, they count from that run's first answer.

**Tests.** `await_node_that_is_cut_off_just_after_a_late_restart` and `fire_timer_on_time_beside_a_long_crash_loop` in `crates/replication` each fail without their fix.
