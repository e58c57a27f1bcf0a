# A restore of a freshly restored cluster reported missing objects

**Found by** an independent tester (a model), on real processes.

**How it showed.** The bucket was intact, but the command needed `--accept-loss` for the gaps that the first cluster's erasure had left.

**Cause.** The reference list that explains inherited gaps was skipped without delete access, which a node lacks for its first 3 s.

**Fix** (d012c53). That list needs only upload access, and precedes the end of the group's restore.

**Tests.** `publish_inherited_gaps_before_restore_finishes` in `crates/node/tests/lifecycle/restore.rs` fails on the parent commit. The
script passes.
