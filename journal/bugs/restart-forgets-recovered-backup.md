# Open: a restart right after `cluster recover` on a backup needs a second recovery

**Found by** an independent tester (a model), on real processes.

**How it shows.** The command accepts an outdated directory. If its node restarts within about a second, the recovered groups are refused again.

**Cause.** Only memory holds the acceptance until the node's next publication deletes the position that the directory lacks.

**Not fixed.** No fix was built. The command could wait for that publication. Letting a sole voter lead in a later epoch than the position's would also admit the loser of a clean stop's claim.

**Test.** `lead_on_recovered_backup_after_immediate_restart` in `crates/node/tests/lifecycle/sole_voters.rs` is expected to fail.
