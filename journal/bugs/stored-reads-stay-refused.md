# Stored reads stay refused after all faults have ended

**Status: open.** `tailwater-sim 9108154` fails at a4dd9279. It is one of two failures in the swarm's seeds 9100000 to 9119999.

The run has one group with one replica, `tiering.archive_delay=300ms` and no cache of tables. The faults end at 47 s, and the final check reads all streams at once.
Ten reads get an answer, the last at 59 s. Until the check fails at 173 s, about 3,000 reads are refused with `ColdReadsOverloaded`, and 157 with `StorageUnavailable`.

No wrong byte was returned. The cause is unknown, so a lost object is not excluded. The mix of refusals suggests that the queue of cold reads does not recover from the overload.
