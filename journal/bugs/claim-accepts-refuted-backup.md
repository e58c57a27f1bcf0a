# `cluster claim-bucket` accepted a backup that a peer had refuted

**Status:** fixed. A claim [no longer accepts any outdated directory](../outdated-state.md).

**Found by** a model that read [717d870](copy-outdates-sole-voter.md). It was reproduced on in-memory nodes.

**How it showed.** A sole voter started on a copy from after its last publication, which a peer knew to be outdated. Status advised the command, and the copy then led without acknowledged appends.

**Cause.** The file `outdated` without a published position was taken for a lost claim of a clean stop.

**Fix** (f9bdcb9). A claim discards no directory of which a peer knows a position, because that one has voted in this cluster. Status then names `cluster recover`.

**What remains.** Peers keep positions [only in memory](copy-after-last-publication.md).

**Test.** `lead_no_group_after_claim_on_copy_that_lacks_position_known_to_peer` in `crates/node/tests/lifecycle/sole_voters.rs` fails without the fix.
