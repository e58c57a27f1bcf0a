# Snapshots got a serving permit from the original's nodes

**Status:** fixed for copied files, which [a fingerprint reveals](../copied-directories.md) (e1f546e8). The tests that are called expected failures below now copy files, and pass.
What is called open still applies to snapshots that preserve the fingerprint.

**Found by** an earlier review by a model. It was a [known issue](undetectable-copies.md).

**How it showed.** Snapshots of all disks exchanged messages with their running original, and split off. Both clusters then acknowledged appends at the same offset.

**Cause.** A peer's permit applied to any process with the node's ID, and that process passed it to the other copies.

**Fix** (bd5e50a). A permit names the run that has asked for it, and a peer withholds it while it hears another run of that node. A peer's session is saved only together with a permit. Real links needed [a second fix](link-reset-gives-copy-permit.md).

**Cost.** A restarted node can wait up to a second longer for its permit.

**What remains.** A copy that takes the place of a stopped node looks like its reboot, and gets the permit. `refuse_appends_on_copy_that_has_replaced_stopped_node_of_original` is expected to fail.

**Test.** `refuse_appends_on_copy_that_has_heard_its_original` in `crates/node/tests/lifecycle/ownership/reachable.rs` fails without the two checks of the run.
