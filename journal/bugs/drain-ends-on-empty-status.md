# `cluster drain` and `remove` succeeded while the node held all its replicas

**Found by** an independent tester (a model), on real processes.

**How it showed.** The polled node restarted on an empty disk. The command exited with 0, and discarding the drained node's disk stopped 48 of 96 groups.

**Cause.** A node that a status did not list counted as finished.

**Fix** (065cf1f). The command reads a status before its request. A later one counts only if it is of that cluster, and its map is at least as new.

**Cost.** One more request.

**Test.** `wait_for_removal_despite_status_that_cannot_show_it` fails without the fix. The tester's script passes for both commands.
