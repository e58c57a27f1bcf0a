# A restart right after `cluster recover` on a backup needed a second recovery

**Found by** an independent tester (a model), on real processes.

**How it showed.** The command accepts an outdated directory. If its node restarted within about a second, the recovered groups were refused again.

**Cause.** The command returned while the bucket, the peers and the file `outdated` still had the evidence against the directory.

**Fix** (f9bdcb9). It returns once a restart would find none of them.

**Rejected.** Letting a sole voter lead in a later epoch than the position's would also admit the loser of a clean stop's claim.

**Cost.** The command takes until the survivor's next publication. It [fails](restart-after-recovery-on-empty-disk.md) after 30 s, because a survivor with other replicas publishes only once those have caught up.

**Test.** `lead_on_recovered_backup_after_immediate_restart` in `crates/node/tests/lifecycle/sole_voters.rs` fails without the fix. The tester's script passes with both signals.
