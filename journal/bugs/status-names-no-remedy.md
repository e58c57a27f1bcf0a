# Status named no remedy for a dead or an empty majority

**Found by** two independent testers (models), on real processes.

**How it showed.** With two of three nodes dead, or on empty disks, no group was available and `remedies` was empty.

**Cause.** A remedy needed both an unreachable node and an unverified replica on a reachable one.

**Fix** (3e21e09). Without another remedy, status looks for a leaderless group whose majority is unreachable or has lost replicas. It names those nodes first, and
`cluster recover` last.

**Test.** `name_remedy_for_dead_and_for_empty_majority` fails without the fix. Both testers' scripts pass.
