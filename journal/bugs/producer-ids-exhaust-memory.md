# Many producer IDs on one stream exhausted the memory of every leader

**Found by** an independent tester (a model).

**How it showed.** A million one-byte appends, each from a new producer ID, took the leader to 369% of a budget of 512 MiB. Under a memory limit,
each new leader died in the same upload: 51 kills in the minute after the load had ended.

**Cause.** A segment's size counted data and 8 bytes for each change, but no name or producer ID. A checkpoint then stored each receipt run with its own
copy of the name, and the upload decoded all of them at once.

**Fix** (7a39ffa). The first change of a stream or a producer in a segment counts its text and 64 bytes. A fragment stores the name once for many
receipt runs, and an upload merges runs while it reads, which also covers the segments that exist. The size decides where segments end, so it is
replicated state: the rule starts at a group's first entry with a condition, which no earlier release wrote, and the leader adds one to its first write.
The same load now peaks at 71% of the budget (one run).

**Cost.** Groups with many streams and tiny appends seal their segments sooner.

**Tests.** `count_each_name_and_producer_id_once_except_in_entries_of_earlier_releases` in `crates/streams` and
`store_name_once_for_receipts_of_many_producers` in `crates/replica-store` fail without it.
