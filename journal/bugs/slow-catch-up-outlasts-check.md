# A catch-up over slow links outlasts the simulator's final check

**Status: open,** a delay only. **Found by** the simulator, in two of 1,500 seeds of `replica-swarm` at 60cbf7bf. Both fail with "has not converged", because followers still lack most of a group's log.

| Seed | Links | Entries in a message | When the check ends |
|---|---|---|---|
| 3000790 | 26 KB/s for messages over 250 B | 273 B of them | Two learners of a recovered group have 1,904 and 2,569 of 5,138 entries |
| 3000755 | 15 KB/s for messages over 125 B | One | A voter and three learners have 545-603 of 2,850 |

With ten times the limit, both pass every check, and end about 450 s later. The cause was not examined, and
neither was release 0.4, which lacks that scenario. The first suspect is the [pacer](../catch-up-pacing.md), which also held returning nodes to
[3 MB/s at the peak](../restart-at-the-peak.md#what-stands-in-the-way).
