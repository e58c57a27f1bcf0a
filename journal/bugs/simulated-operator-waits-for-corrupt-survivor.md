# A past read error made a recovery refuse an intact survivor

**Found by** the simulator, in one of 400 seeds of `forced-recovery`: 141 on a variant of 0e34e6e4, and 397 on a variant of ef43982b.

**How it showed.** "the recovery did not finish", while `cluster recover` kept returning `CorruptSurvivor`, and so asked the operator to choose between two losses.

**Wrong guess.** It was taken for a gap of the simulated operator, which only repeats the command. But that scenario corrupts no file.

**Cause.** Reads of the survivor's hot files had failed with I/O errors for a few seconds. That marked the replica as corrupt until a restart, or until a peer replaced it. The only peer lagged.
The recovery's scrub read every byte intact, which cleared nothing.

**Fix** (d10500e7). An I/O error counts only until that fragment is read intact. Wrong or missing bytes still count until the replica is replaced. Seed 397 then passed, as did the seeds 0 to 999.

**Cost.** A sector that fails only at times no longer gets its replica replaced, unless it fails for as long as the repair takes.

**Test.** `withdraw_read_error_once_the_fragment_is_read_intact` in `crates/replica-store/tests/store/recovery.rs` fails without the fix.
