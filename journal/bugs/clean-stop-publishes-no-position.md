# A clean stop usually exited before it had published its position

**Found by** an independent tester (a model), on real processes, in 6 of 8 runs.

**How it showed.** After SIGTERM, a backup from before the last append led, and reused its offset.

**Cause.** Closing the WAL ended its thread, and the end of any thread ended the process. In-memory tests do not run that code.

**Fix** (ece7390). Only a thread's error ends the process. The limits of a stop then added up to 12 s, against the documented 10 s, so the publication gets only
what the earlier steps leave (fbc29c9).

**Cost.** A stop takes one more PUT.

**Tests.** `publish_position_before_exit_of_clean_stop`, on real processes, and `end_clean_stop_in_time_with_slow_store_and_hung_disk` failed without their fixes.
The tester's script passes.
