# Short pauses stopped all timers before an upgrade was finalized

**Found by** an independent tester (a model), on real processes. With a pause of 0.4 s every 7 s, timers were 47 s late. It was a regression of 4ba06035.

**Cause.** A pause had become an unnamed wait, which before cluster version 9 stops all service clocks for about 10 s.

**Fix** (d4ee0165). Pauses count only from version 9 on. The same timers are 0.3 to 2.7 s late.

**Cost.** Until the upgrade is finalized, a timer can [fire after a pause](ttl-fires-when-paused-node-resumes.md), as in release 0.3.

**Test.** `stop_no_clock_for_a_pause_before_the_upgrade_is_finalized` in `crates/router`.

**Open case.** It has no test that is expected to fail.
