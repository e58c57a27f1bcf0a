# Two restores of one source gave a token two meanings

**Found by** an independent tester (a model), on real processes.

**How it showed.** 19 of 19 tokens from an abandoned restore read other bytes in the second one, with status 200.

**Cause.** The range of new stream IDs depended only on the source.

**Fix** (d012c53). A restore starts above the epochs of every restored cluster in the bucket.

**Cost.** Each restore uses one of the 999 epochs. If the abandoned cluster's prefix is deleted first, nothing remains that could show its
IDs; the manual says to keep it.

**Tests.** `assign_distinct_stream_ids_in_two_restores_of_one_source` in `crates/node/tests/lifecycle/restore.rs` fails on the parent
commit. The script passes.

**A gap.** A tester (a model) showed that one corrupt read of the other cluster's catalog was skipped like a missing one. Since 5c622fc, it is retried and then
fails the command. The test covers that too, and fails without it.
