# A former witness refuted a sole voter's latest directory

**Status:** fixed if a current witness has heard the replaced disk. Otherwise open.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node's witnesses changed, its disk was replaced, and an earlier witness returned while it was down. It started during an outage of the store, and needed `cluster recover`.

**Cause.** Only the current witnesses learned that the new disk had replaced the old one.

**Fix** (38b956f). If a witness knows another directory's position at a start, the node tells all other members to drop its positions once it votes and has no unverified replica.

**Cost.** Such a node connects to every member once. The message is not repeated, so a member that misses it can still [refute the disk](elections-ignore-witnesses.md).

**What stays open.** Another tester (a model) restarted the current witnesses before the new disk started, so nobody was told. Sending the message after every empty start was not tried.
It would connect each new node to all members, and a start without the volume would erase their evidence against backups of the real disk. `trust_new_disk_beside_former_observer_after_restart_of_current_ones` is expected to fail.

**Test.** `trust_new_disk_after_return_of_former_witness` in `crates/node/tests/lifecycle/sole_voters.rs` fails without the fix. The tester's script passes.
