# A recovered group kept an older reference list in the bucket

**Found by** the simulator, in one of the fixed `swarm` seeds, after an unrelated change had shifted their timing.

**How it showed.** Two minutes after a forced recovery, a group still had two lists of the new epoch in `references/`. That wastes one small object.

**Cause.** Two successive leaders each published a list. The sweep deleted older lists only in a restored cluster, or if the group had removed bytes.

**Fix** (aacd31ef). It also deletes them in every recovered group.

**Test.** Only that seed, which failed before the fix and passed after it. Seeds change with every commit, so no test reliably covers this.
