# The search for uploads of release 0.1 ended after a million objects

**Found by** an earlier review by a model, by reasoning. It was reproduced on in-memory nodes.

**How it showed.** `cluster claim-bucket` made a copy the owner, although release 0.1 had just uploaded to the last of 128 groups.

**Cause.** The search listed no further group after a million objects, and then reported no upload.

**Fix** (53b2ef5). It lists every group. A refusal at the limit was rejected, because such a cluster could never be claimed, and so would never erase.

**Cost.** One LIST for each thousand objects, 64 at a time. The long search [blocked challenges](legacy-search-blocks-challenges.md) and [outlasted the command](failed-claim-takes-effect-later.md) until 4fec61e8.

**Test.** `notice_upload_of_release_0_1_behind_a_million_objects` in `crates/node/tests/lifecycle/ownership/copies.rs` fails without the fix.
