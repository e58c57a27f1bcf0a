# `/readyz` passed while a replica was missing

**Found by** reading, and by an independent tester (a model) on real processes.

**How it showed.** A node started on a backup that lacked one group, and crashed once its other replica was verified. It was ready after the restart. Replacing the next
disk then stopped the group for good.

**Cause.** The start inferred a finished rejoin from the replicas that were present, and then believed the backup's map.

**Fix** (3e21e09). The file `rejoining` exists from a start without trust until the coordinator's map shows every replica verified.

**Cost.** One file write in such a start. On a full disk it can fail, and the earlier inference remains.

**Test.** `stay_unready_after_crash_between_rejoins_of_two_groups` fails without the fix. The tester's script passes.
