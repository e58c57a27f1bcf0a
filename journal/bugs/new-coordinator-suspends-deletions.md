# A new coordinator can suspend all deletions for minutes

**Status: open.** No fix has been tried, and no test shows it reliably. It can fail CI.

**Found by** CI at 01c349ca, in `merge_objects_then_empty_the_bucket_under_store_faults`. That test had passed in the three earlier runs since 61ca79ea.

**How it shows.** The store fails 30% of the requests. The coordinator's node counted as cut off from the store for 2 s, and another one took over. The bucket was still not empty when the limit of 120 s ended,
and no node logged a failed request for a group's objects in the last 110 s. Of 24 further runs, 23 took 22-44 s. One had the same change of the coordinator, and passed after 94 s.

**Cause** (by reading, not traced). A coordinator allows deletions only some time after `first_heartbeat_time`, in `crates/node/src/ownership/service/arbitration.rs`. It sets that only if the heartbeat's PUT succeeds.
If the PUT lands but returns an error, the next check finds the heartbeat, and writes no other for 60 s. Two such errors in a row exceed the test's limit. That code is unchanged since release 0.3.

**Option.** Remember the heartbeat before its PUT, and set `first_heartbeat_time` when a listing first has it. A lifecycle test can make the first PUT after a change of the coordinator ambiguous.
