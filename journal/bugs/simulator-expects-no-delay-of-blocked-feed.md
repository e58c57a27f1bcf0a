# The simulator expected no delay of a feed that a client's stream blocks (a wrong test)

**Found by** the test `report_feed_gaps_after_forced_recovery`, at seed 0, once other changes had altered every seed's run.

**How it showed.** After a forced recovery, a node reported a delay of a feed for 120 s.

**Cause.** The workload races the creation of a feed with a client's stream of its partition's name, and then deletes that feed. The creating node crashed just after it had sent the registration.
The deletion found no feed, and the registration took effect afterwards, as a request with an unknown outcome may. The recovery added a gap to that feed, which the client's stream kept from its
partition. So the reported delay was correct.

**Fix.** After a forced recovery, the workload deletes that feed again before it checks the delays. The seeds, the limits and the check are unchanged.

Each retry of the blocked delivery also adds a log entry, so the replicas' applied indexes need not agree in any sample. The same seed later failed that check, which runs earlier.
The scenario now deletes the feed before it too.
