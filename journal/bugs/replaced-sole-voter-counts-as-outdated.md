# A sole voter's disk that was replaced during an outage of the store counted as outdated

**Status:** fixed if a running peer has heard the drained disk. Otherwise open.

**Found by** an independent tester (a model), on real processes.

**How it showed.** With one replica, a drained node got an empty disk and new replicas during an outage, and restarted before it could publish a position. Its groups then needed `cluster recover`.

**Cause.** The bucket still had the drained disk's position, and a sole voter is refused for any position that it lacks.

**Fix** (8278ed2). A directory without replicas [saves](witnessed-later-run-ignored.md) the positions that its witnesses know. With one replica, those runs do not count against it until its first publication.

**Cost.** If the old process keeps running and deletes the new disk's positions, a backup of the new disk from before its first publication is not detected.

**What stays open.** Without the bucket and a witness, nothing tells the new disk which runs preceded it. Two ways to order the directories were rejected, because each can accept a backup:
a refused backup also learns later map versions, and two disks need not share a group whose generations could be compared.

**Tests.** In `crates/node/tests/lifecycle/sole_voters.rs`, `lead_on_disk_that_was_replaced_during_store_outage` fails without the fix, and
`lead_on_disk_that_was_replaced_without_store_and_observers` is expected to fail. The tester's script passes.
