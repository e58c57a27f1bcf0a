# A copy that had rejoined one group erased the evidence against itself

**Found by** a model. The report is lost, so this entry rests on the commit and its test.

**How it showed.** A copy of a disk rejoined some of its groups. `cluster trust-disk` then accepted it for another group, which lost acknowledged appends.

**Cause.** A [witness](copy-after-last-publication.md) kept one position for each node, and the copy's replaced the original's as soon as it voted in any group.

**Fix** (24b08ab). A witness keeps the positions of up to 16 runs, until the node reports that it has no unverified replica.

**Cost.** The peer protocol has version 6.

**Test.** `refuse_to_trust_copy_that_has_rejoined_other_groups` in `crates/node/tests/lifecycle/ownership/witnesses.rs`. A later check showed that it passed without the fix, because a copy that reaches a witness at its
start [now counts as outdated](elections-ignore-witnesses.md), and sends no position. Its new case starts the copy isolated, and fails without the fix.
