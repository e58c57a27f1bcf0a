# A removed ID that joined through an outdated seed never became a member

**Found by** an independent tester (a model), on real processes.

**How it showed.** The seed had been down during the removal, and started together with the empty node. That node saved its identity, but stayed "not a member", also after a restart.

**Cause.** The seed's map still listed the ID, so the node took itself for a replaced disk, and requested no join.

**Fix** (a1c6316). If the seed hears no coordinator, the node also asks the metadata group's nodes for their maps. Requiring a coordinator was rejected, because a replaced disk must start without one.

**Cost.** Such a start takes up to 2 s longer beside a silent node.

**What stays open.** The bug remains if none of those nodes answers with a later map. Another tester (a model) showed that with one replica, where the map names only the removed coordinator.
`admit_id_of_removed_coordinator_through_seed_with_outdated_map` is expected to fail.

**Test.** `admit_removed_id_through_seed_with_outdated_map` in `crates/node/tests/lifecycle/membership.rs` fails without the fix. The tester's script passes.

**Workaround.** Empty the node's directory again.
