# A listing of the newest streams counted deleted ones against its limit

**Found by** an independent tester (a model), on real processes.

**How it showed.** A prefix with 90,000 archived streams, and the records of 11,000 deleted ones, got 400 `too_many_streams`. That could last for 3.5 days, until a merge.

**Cause.** The listing counted the records that it visited. It also counted archived and local streams separately, and so accepted up to twice the limit.

**Fix** (4030718d). It counts the archived streams that it could return, and adds them to the local ones.

**Cost.** Such a listing reads all records under its prefix, including those of deleted streams. Its deadline still ends it.

**Test.** `count_only_existing_streams_against_limit_of_sorted_listing` in `crates/streams/tests/state_machine/archive.rs` fails without the fix.
