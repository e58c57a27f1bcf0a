# The simulator expected a gap in a feed that was created after the recovery

**Found by** the simulator: `feeds-recovery` seed 51 at 98099890, with "chat/feed/1 has 0 gaps of 1 recovered groups".

**Cause.** The check was wrong, and no event was lost. Faults delayed the feed's creation until 4.6 s after the recovery had begun, so the feed needed no gap. The check exempts such a feed, but took the groups' epochs from the model.
That knows only the commands of the operator who resolves conflicts, and this scenario runs its own.

**Fix.** The check also reads the epochs from the nodes' terms. A feed whose creation ends before any group has a new epoch still needs each gap.

**Test.** At 98099890, the seed fails without the change and passes with it. The change draws no random number, so other seeds keep their histories.
