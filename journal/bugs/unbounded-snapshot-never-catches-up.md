# Behind a missing object, a replica of an `unclaimed` cluster does not catch up under load

**Status: open.** **Found by** an independent tester (a model), on real processes.

**How it showed.** The bucket lost one object, and 150 MiB followed. An empty node received 50 Mbit/s under 1.5 MiB/s of appends. After 140 s and 846 MiB it was still unready.

**Cause.** By reading, each snapshot has all bytes since the missing object, and the appends outdate it. This is a regression of 35978075, which stays, because [the earlier bug](snapshot-bound-loses-repairable-bytes.md) lost data.

**Left to try.** Let a repeated transfer keep the segments that its receiver has.

**Test.** `omit_received_segments_from_repeated_snapshot_while_repairs_are_pending` in `crates/replica-store` is expected to fail. It shows the repeated bytes, not the load.
