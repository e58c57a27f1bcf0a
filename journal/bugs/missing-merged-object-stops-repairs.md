# A lost merge was not uploaded again, and stopped its group's repairs and trims

**Found by** an independent tester (a model), on real processes.

**How it showed.** The bucket lost a merged object whose segments were all local. It stayed missing, as did later lost objects of its group, and the nodes dropped no more of the group's bytes.

**Cause.** A repair had to reproduce the object exactly, but a merge has other blocks and another compression level. Confirmations, which also find missing objects, stop at the first one.

**Fix** (b6026f0). The leader replaces such an object with a new one from its segments, unless an erasure round has passed them. While an object stays missing, the leader lists its group every 10 s to find the later ones.

**Cost.** That listing.

**What remains.** If some of the segments are gone, or erasure has passed them, there is no repair. The local ones may then be the last copy. A node used to keep all later bytes of the group too.
It now [retains only those segments](../retained-segments.md), and `trim_segments_behind_unrepairable_object` passes.

**Tests.** In `crates/node/tests/lifecycle/ownership/missing_objects.rs`, `repair_missing_object_before_takeover_delay_has_passed` fails without the replacement, `repair_missing_object_behind_unrepairable_one` without the listing, and
`upload_no_erased_bytes_in_place_of_missing_object` without the check of erasure. The tester's script is lost. A new one shows the missing repair on real processes before the fix, and passes after it.

**A gap.** A tester (a model) saw by reading that one failed local read ended the replacement until the leader changed. Since a014149 only corruption does, so a lasting I/O error costs an attempt every 10 s.
`replace_missing_object_after_transient_read_errors` fails without that.
