# Merges made erasure miss its deadline

**Found by** an independent tester (a model), on real processes.

**How it showed.** With a low `tiering.compaction_rate`, a deleted stream stayed for three deadlines beside 40 MB of live bytes.

**Cause.** Erasure queued behind every reserved merge of the node, and behind its own group's whole merge pass.

**Fix** (5c622fc). Erasure waits only for other erasure, and merges get the rest of the rate. One merge at a time waits for it, without a
slot. A pass starts no merge after a 32nd of the deadline.

**Cost.** The rate can be exceeded by one merge.

**Tests.** `erase_within_deadline_beside_backlog_of_merges` in `crates/tiering/tests/tiering/slow_store.rs` fails without the fix.
