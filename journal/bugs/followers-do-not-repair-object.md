# A lost object stayed missing although two followers had its bytes

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node got a new disk, and the bucket then lost six recent objects. The two of that node's groups were never uploaded again, and 14 of 30 streams got 503.

**Cause.** Only a leader repaired, and its snapshot had omitted the confirmed segments.

**Fix** (8f9b930). The leader sends the descriptors to the other voters, until all have accepted them. A voter that may delete uploads an object of its own manifest if its segments reproduce it exactly.

**Cost.** A new control request. Two followers can upload the same object. They repair no merge, and nothing during the takeover delay, because a new key needs the leader's commit.

**Test.** `repair_missing_object_on_followers_of_leader_with_new_disk` in `crates/node/tests/lifecycle/ownership/missing_objects.rs` fails without the fix. The tester's script passes.

**Only the newest object was repaired.** A tester (a model) showed that such a leader never looked for the older ones, so 6 of 24 stayed missing and unreported. Since a42f72a, an object for which a follower's confirmation asks
is a candidate of the leader too. `repair_older_objects_that_only_followers_miss` fails without that, and the script passes.

**Two more gaps.** The same tester showed that a restart of the followers dropped their queues for good, and that a silent voter delayed the leader's repair loop by 2 s for each group. Since e6e3348, another loop
sends the requests, and repeats them every 30 s while an object is missing. `delegate_repairs_again_after_followers_restart` fails without the repetition. Only the tester's script covers the delay: the status is clear after 4 s instead of 59 s.
