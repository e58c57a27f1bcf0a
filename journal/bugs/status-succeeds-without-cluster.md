# `cluster status` exits with 0 at a node without a cluster

**Found by** an independent tester (a model), on real processes at 8840cca4. It is **open**.

**How it showed.** Before `cluster init`, the command prints "Node 1 has no cluster" and exits with 0. The manual says that it exits with 1 unless every group is available, so a script takes that node for a serving one.

**Cause.** The command compares the available groups with all groups, and such a node reports zero of zero.

**Why it is open.** Scripts for release 0.4 can wait with this command for a new node, before they run `cluster init`. Those would never continue.

**Workaround.** Use `cluster wait`, which fails there.
