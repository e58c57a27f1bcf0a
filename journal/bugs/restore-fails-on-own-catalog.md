# `cluster restore` failed on the catalog of its own first attempt

**Found by** an independent tester (a model), on real processes.

**How it showed.** The store failed just after the new `cluster.json` was written. The command's retry found two clusters, and asked for `--from`.

**Cause.** A failed attempt leaves its catalog, which counted as a possible source.

**Fix** (4f7557d). The node ignores the clusters that its own run has tried to create.

**Cost.** None is known. Through another node, or after a restart, the command still asks for `--from`.

**Test.** `repeat_restore_beside_catalog_of_failed_attempt` in `crates/node/tests/lifecycle/restore.rs` fails without the fix. The tester's script passes.
