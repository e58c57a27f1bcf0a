# The due time of a deleted archived stream stopped the group's timers

**Found by** an independent tester (a model), on real processes.

**How it showed.** A group's only archived stream had a TTL, and was deleted. After its former deadline, the group archived another one. Writer timeouts then waited for the next pass.

**Cause.** A pass skipped an empty archive, so its `due_times` stayed in the past. The next eviction made that bound count again, and [each lookup stopped the service clock](missed-archive-pass-stops-timers.md).

**Fix** (f07b3f41, d05aa163). The bounds of an empty archive are reset like any others that come near, without a scan. A prompt lookup no longer stops the clock.

**Cost.** One log entry.

**Test.** The simulator's scenario `archive-stale-due-time` fails without the fix.
