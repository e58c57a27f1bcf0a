# The documented rolling restart stopped a busy group

**Found by** an independent tester (a model), on real processes.

**How it showed.** A restarted node was ready after 0.2 s, with one of 128 replicas 400 MiB behind. Stopping the next node paused that group for 29 s.

**Cause.** Readiness allowed 2% of the replicas to lag, also just after a start.

**Fix** (3e21e09). After a start, each voter must once hold all that its leader has committed. One that hears no leader for 3 s does not count.

**Cost.** A node is unready until its slowest replica has caught up. It still leads and serves meanwhile.

**Test.** `stay_unready_until_each_replica_has_caught_up` fails without the fix. In the tester's script, the longest pause is 0.1 s.
