# A node counted as outdated again after its rejoin and a power loss

**Found by** the simulator's swarm, in seed 12010426 at 3726fb31. An independent tester (a model) found the cause, and showed it on real processes.

**How it showed.** Node 1 was rolled back, and only node 2 knew its last position. Node 2 was cut off within a second of the rejoin. Later node 1 lost power, and node 3 its disk.
No group elected a leader, `cluster trust-disk` was refused, and `cluster recover` cut 9 of 20 acknowledged appends.

**Cause.** An observed position had no generations, so a directory saved the positions that it had replaced. It asked the observers again for that, and saved only the present answers.
The next start got the silent observer's position, and took the current generations for outdated.

**Fix** (f29c2fb5). Observed positions [carry generations](../replica-verdicts.md). For those that do not, the file `obsolete-positions` has the answers of all queries.

**Cost.** A node sends its list to each observer after a change.

**Test.** `elect_leaders_with_rejoined_voter_whose_observer_has_missed_the_rejoin` fails without the fix. It also has a wiped disk, and an observer that is silent from the start. The tester's script passes.
