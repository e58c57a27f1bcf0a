# Beside a healthy store, a batch for archived streams had items refused

**Found by** an independent tester (a model), as a lead: 53-69 of 290 items got 503. A developer (a model) reproduced it on three real nodes with 256 MiB each.

**How it showed.** One batch had a byte for each of 290 archived streams of one group, each with 650 producers. In three rounds, 36-87 items got 503. Release 0.3 refused none.

**Cause.** The records that requests hold after their lookup have a budget, a third of the shard's budget of unsaved bytes. A lookup whose record did not fit was refused, although the earlier ones are released within a few commits.

**Fix** (56caddb6). Such a lookup drops its record, and is repeated once that much memory is reserved for it. Its requests wait in the [cold pools](../cold-waits.md), so they delay no creation. In five rounds, no item was refused.

**Cost.** A second lookup, which can need another GET. It keeps its reservation if the store stalls just then. The batch took 1.5-3.5 s instead of 0.8-1.3 s, with a debug build instead of a release build, on a busy machine.

**The first guess** was the router's cold share, which does hold a whole batch. The search found another limit, which release 0.3 also has: the waiting writes of a shard may take a sixth of its budget of unsaved bytes.
With 256 MiB and a store that takes 20 ms or more, one shard refused 105 of 290 items of 28 KB, and 70 in release 0.3. Three shards refused none. That limit stays.

**Test.** `accept_burst_for_archived_streams_whose_records_exceed_their_budget` in `crates/node/tests/lifecycle/backlogs.rs` fails without the fix.
