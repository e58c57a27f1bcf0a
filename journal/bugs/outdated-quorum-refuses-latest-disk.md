# A superseded quorum made a node refuse its latest disk

**Found by** an independent tester (a model), on real processes, in 2 of 2 runs. The check for forked logs (ebb400ce) introduced it.

**How it showed.** All nodes ran on old volume snapshots, and the status said to start them on their latest data. The first node to do so exited, and advised an empty directory. It had rebooted once since
the snapshots. `cluster recover` then cut 12 streams from 22 bytes to 1. The build before the check kept them all.

**Cause.** Superseded snapshots still elect a leader and are verified in Raft. They answered `ListTermReports`, and their generations were below those that the latest disk had confirmed. A fork does not say which side is the original.

**Fix** (3463f656). Only a node with the serving permit reports. A quorum of copies that [nothing reveals](undetectable-copies.md) has that permit, and still makes the latest disk exit.

**Test.** `start_latest_disk_beside_superseded_snapshots` in `crates/node/tests/lifecycle/ownership/forks.rs` fails without the fix.
