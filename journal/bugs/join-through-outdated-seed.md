# A removed ID that joined through an outdated seed never became a member

**Found by** an independent tester (a model), on real processes.

**How it showed.** The seed had been down during the removal, and started together with the empty node. That node saved its identity, but stayed "not a member", also after a restart.

**Cause.** The seed's map still listed the ID, so the node took itself for a replaced disk, and requested no join.

**Fix** (a1c6316). If the seed hears no coordinator, the node also asks the metadata group's nodes for their maps. Requiring a coordinator was rejected, because a replaced disk must start without one.

**A second fix** (c8c3b9af). Another tester (a model) showed the bug with one replica, where the map names only the removed coordinator. The node now asks up to 16 members, the metadata group's first.

**Cost.** Such a start takes up to 2 s longer beside a silent member.

**Tests.** `admit_removed_id_through_seed_with_outdated_map` in `crates/node/tests/lifecycle/membership.rs` and `admit_id_of_removed_coordinator_through_seed_with_outdated_map` in `sole_voters.rs` each fail
without their fix. The first tester's script passes.

**What stays open.** The bug remains if no member that knows of the removal answers. `admit_id_of_removed_coordinator_that_first_reaches_only_outdated_seed` is expected to fail.
The node then has the same evidence as a replaced disk beside the only survivor, which must start. Waiting for a while would only move that limit. A complete fix must record in the identity that no coordinator
has confirmed the admission, and join with a new admission version once one denies it. That changes a format, and was not built.

**Workaround.** Empty the node's directory again.
