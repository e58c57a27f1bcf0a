# A leader that had restarted did not wait for a cut-off node

**Found by** an independent tester (a model), on real processes, in 2 of 2 runs.

**How it showed.** One of five nodes was cut off, and another restarted 2 s later. 10 of 60 timers fired, although their producers kept retrying at the first.

**Cause.** A new process took a node that it had never heard for a stopped one.

**Fix** (4ba06035). Such a node counts as silent since the process's start. It has [costs and limits](timers-trust-missing-evidence.md).

**Test.** `await_node_that_was_cut_off_before_the_start_of_the_leader` in `crates/replication`.
