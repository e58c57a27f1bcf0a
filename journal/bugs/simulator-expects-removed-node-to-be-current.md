# The simulator expected a removed node's replicas to be current (a wrong test)

**Found by** `membership` at seed 75, once a new field of the group header had altered its run.

**How it showed.** A node was removed while it was down, and started again. It reported an outdated replica, although it had lost nothing.

**Cause.** A removal [outdates every directory of its node](removed-node-copy-leads.md) on purpose. The check "current disk counts" did not know that.

**Fix.** It skips a node whose state in the newest cluster map is `removed`. The seeds and limits are unchanged.
