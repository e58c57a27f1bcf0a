# A node that starts beside a paused, drained or removed node fires that node's timers

**Status: open.** No fix was built. It is no regression.

**Found by** an independent tester (a model), on real processes at ccea7819.

**How it shows.** 48 clients append through a drained node, with timers of 5 s. That node is paused for 18 to 20 s, and another one restarts meanwhile. 16 of 48 timers fire (3 of 3 runs).
So do 16 if the node was removed, and 11 if a new node replaces it during its hang (one run each). None fires without the drain, or without the restart.

**Cause.** A new run [takes an inactive member that it has never heard for stopped](../delay-watermarks.md#rules-in-detail), and does not probe a removed one. It gets leaderships during the pause.

**Left to try.** Let the previous leader pass on its watermarks. Waiting for every such node instead would delay timers by 25 s after each start, for as long as the map lists one.

**Workaround.** Send no requests to a drained or removed node.

**Test.** `await_drained_node_that_was_cut_off_before_the_start_of_the_leader` in `crates/replication` is expected to fail.
