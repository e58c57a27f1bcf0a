# One-way cuts of two of five voters stopped a connected majority

**Found by** the simulator: swarm seed 910009540 at de4f570, and 72016964 at 399be88. It has not been shown on real processes.

**How it showed.** Three of five voters were fully connected, and an append got no answer within 15 s.

**Cause.** In both seeds, each of the other two nodes could receive from only one node. Such a node still reached a quorum through relays, and so could keep leading. But some
nodes of the majority needed two relays to reach it, and a path has at most one.

**Fix** (fb779ae). A shard that has a quorum only through relays counts as degraded, and so hands over its groups. A leader with a direct quorum shares a node with
every connected majority, and that node can relay for the others. Paths of two relays were rejected, because they can loop.

**Test.** `move_leaderships_to_the_directly_connected_majority` has the cuts of both seeds, and fails with the rule disabled.
