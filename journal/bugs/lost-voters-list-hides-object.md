# A restore ignored an object that the recovered cluster had uploaded again

**Found by** an independent tester (a model), on real processes.

**How it showed.** The lost voters had erased a stream, which the survivor uploaded again and served. A restore exited 0 without it.

**Cause.** The last reference list was still the lost voters', and called the object an orphan.

**Fix** (4428160). A recovered group replaces a list of an earlier epoch, and does so at once after such an upload.

**Cost.** One more listing in each leadership of a recovered group. A loss of the cluster between that upload and the list still omitted the
stream, until [a later fix](discarded-list-hides-restored-backup.md).

**Tests.** `restore_object_that_survivor_has_uploaded_again` in `crates/node/tests/lifecycle/restore/recoveries.rs` fails without the fix.
