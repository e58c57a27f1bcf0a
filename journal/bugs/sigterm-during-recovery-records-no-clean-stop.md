# SIGTERM during the recovery from a crash recorded no clean stop

**Found by** an independent tester (a model), on real processes.

**How it showed.** Beside a dead node, another crashed, and got SIGTERM during its next start. It exited with 0. After a reboot it was unverified, and their groups waited for `cluster trust-disk`.

**Cause.** A signal cancelled every start that had [not begun to claim a clean stop](interrupted-restart-loses-clean-stop.md). After a crash there is none to claim, and only the freshness marker verifies the disk.

**Fix.** A signal cancels a member's start only if the file `clean-stop` exists and is unclaimed. Any other start finishes, and then stops as if the signal had arrived later.
No rule for trusting a disk changes: the WAL of an old or rebooted disk records its distrust before the stop.

**Cost.** A start that cannot finish, as with a wrong bucket or a duplicate ID, exits 15 s after the signal instead of at once, and warns that it records no clean stop.

**Tests.** In `crates/node/tests/lifecycle/interrupted_restarts.rs`, `keep_trust_through_stop_during_start` fails without the fix, and
`gain_no_trust_through_stop_during_start_on_old_or_rebooted_disk` checks the other direction. Only the tester's script covers the signal handling.
