# Behind a missing object, a replica of an `unclaimed` cluster does not catch up under load

**Status:** the cause is removed. A snapshot now has [only the missing object's segments](../retained-segments.md), not the later ones. The tester's load was not repeated.

**Found by** an independent tester (a model), on real processes.

**How it showed.** The bucket lost one object, and 150 MiB followed. An empty node received 50 Mbit/s under 1.5 MiB/s of appends. After 140 s and 846 MiB it was still unready.

**Cause.** By reading, each snapshot has all bytes since the missing object, and the appends outdate it. This is a regression of 35978075, which stays, because [the earlier bug](snapshot-bound-loses-repairable-bytes.md) lost data.

**Test.** `send_only_segments_of_missing_object_whatever_the_hot_budget` in `crates/replica-store`.
