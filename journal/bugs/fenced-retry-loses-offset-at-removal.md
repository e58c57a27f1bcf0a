# A stored append could get a 403 without its offset

**Found by** an independent tester (a model), by reading. It was not shown on real processes.

**How it showed.** In a test of the tiering crate, a stream was deleted and checkpointed between the log entry of a fenced retry and the lookup of its receipt.
The answer had no offset, which means that the append was not stored. The removal of the replica has the same effect.

**Cause.** A checkpoint without the stream counted as one without the receipt.

**Fix** (0c643fc). That holds only if the checkpoint precedes the stream's creation. Otherwise the router sends the request again.

**Cost.** One more row lookup. In a group that has no checkpoint yet, such a retry waits for the first one.

**Test.** `report_no_fenced_retry_as_unstored_if_its_rows_are_removed_before_the_lookup` in `crates/tiering` fails without it.
