# A second recovery replaced bytes that clients had read after the first

**Found by** an independent tester (a model), on real processes. It was a regression of 2eac1ebf together with f29c2fb5, and in no release.

**How it showed.** Two successive leaders each wrote an append that reached no other voter, while the third voter lagged. The first leader was moved by copying, and recovered,
and clients read its append. Its disk failed before the lagging voter had a snapshot. The next recovery kept the second leader's append, at the same offset (4 of 4 runs).

**Cause.** The originals of a recovery from copies were exempt from the check for conflicts, because that recovery may have been a drill. One copied directory sufficed.

**Fix** (b9d0febe). The check now [compares logs](../copy-before-erasure.md#what-a-second-recovery-keeps), and has no exemption for copies. The originals of a drill keep a conflicting entry
if they have committed one that the drill lacked.

**Cost.** After a drill, a lost leader could take the first appends of its term with it, which needed [another fix](second-recovery-cuts-new-term-after-drill.md).

**Test.** `cut_append_in_second_recovery_that_conflicts_with_first` in `crates/node/tests/lifecycle/forced_recovery/redundancy.rs`.
