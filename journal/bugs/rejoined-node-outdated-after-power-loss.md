# A node counts as outdated again after its rejoin and a power loss

**Status: open.** Swarm seed 12010426 fails at 3726fb31. The cause is unknown, and there is no directed scenario.

Node 1 starts on a rolled-back disk, and has rejoined at 13.3 s. Node 3's disk is rolled back at 15.2 s, and node 1 loses power at 15.8 s. After its restart, node 1 reports again that
it has served from a later directory. A stream's group then has no leader for the remaining 160 s, although all three nodes run. No check found a loss before that, but the final read-back did not run.
