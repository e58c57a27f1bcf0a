# A new coordinator suspended all deletions for minutes

**Found by** CI at 01c349ca, in `merge_objects_then_empty_the_bucket_under_store_faults`. That test had passed in the three earlier runs since 61ca79ea.

**How it showed.** The store failed 30% of the requests. The coordinator's node counted as cut off from the store for 2 s, and another one took over. The bucket was still not empty when the limit of 120 s ended,
and no node logged a failed request for a group's objects in the last 110 s. Of 24 further runs, 23 took 22-44 s. One had the same change of the coordinator, and passed after 94 s.

**Cause.** A coordinator allows deletions only some time after its first heartbeat, and it took that time only from a successful PUT. If the PUT took effect but returned an error, the next check
found the heartbeat, and wrote no other for 60 s. Two such errors in a row exceeded the test's limit. Release 0.3 has the same code.

**Fix.** The first listing with a heartbeat of the coordinator's term also starts that time. It is taken at the listing's end, so a running original has at least as long to answer.

**Cost.** None.

**Test.** `delete_orphans_after_ambiguous_first_heartbeat_of_new_coordinator` in `crates/node/tests/lifecycle/ownership.rs` fails without the fix. It confirms the mechanism; the run in CI itself was not traced.
