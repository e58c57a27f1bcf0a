# A restart right after `cluster claim-bucket` left groups without a leader

**Found by** a model that read the [earlier fix](refused-backups-supersede-current-disks.md). It was not shown on real processes.

**How it showed.** The command accepts outdated disks, whose groups then elect leaders within about a second. A majority that restarted in that time needed `cluster recover`.

**Cause.** Only each process's memory held the acceptance, while the bucket kept the positions against the disks.

**Fix** (25f5e50). Before its heartbeat, a claim on a superseded cluster replaces each position with an equal one that lists no replica. That restricts no vote. Deleting
the positions was rejected, because sole voters and `cluster trust-disk` would lose their evidence.

**Cost.** One PUT and one DELETE for each node.

**Test.** `elect_leaders_after_restart_right_after_claim` in `crates/node/tests/lifecycle/ownership/positions.rs`.
