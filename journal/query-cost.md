# What a query costs

## Problem

A query's rows are those of a checkpoint, overlaid with the unsaved ones. To plan it, the worker visited every unsaved row of the group, and encoded all under the prefix. The shard charged only the
answer, and the job ran whether or not anybody waited. [Three bugs](bugs/listings-overload-their-leader.md) followed from that.

## Design (6f8899ba)

- **An index on demand.** Apply still only appends to its lists. A query sorts the new keys of its kind into an index, so each key is sorted once for each checkpoint, and only in groups that get queries.
- **Only rows that can be in the answer are copied:** the first `limit` ones and the deletions among them, and then their attributes. A metadata read copies its one row.
- **A newest-first listing** must consider every stream under its prefix. The worker compares the unsaved ones' times, encodes `limit + 1`, and copies only the keys of the others.
- **Large queries are paced.** Those that visit over 2,048 unsaved rows share 16,384 visits for each tick, and get 503 after waiting for 2 s. Others never wait for them.
- **Long scans have their own threads** at a low priority, and half of the read budget. The first 1,024 rows decide whether a listing is one.
- **The copy is charged,** and a client's query has its deadline and [can be cancelled](bugs/stored-reads-stay-refused.md).

## Options

Only the chosen one was built and measured.

| Option | Verdict |
|---|---|
| Keep the unsaved keys sorted in apply | Every replica would pay for each changed row, although most groups get no listing |
| Copy in slices over several turns | The answer would be no snapshot, and an eviction between two slices could hide a stream |
| Let a large listing wait for the next checkpoint | It costs the worker nothing, but takes seconds, or lets readers force checkpoints |
| Share a copy-on-write map of encoded rows | It needs a hook in every append, and doubles the memory of unsaved rows |
| Omit the keys of the older streams | Right only if a name's update time never decreases, which a clock step can break. The listing would then show an outdated row |

## What remains

A newest-first listing still takes time in proportion to the streams under its prefix: on the worker for the unsaved ones, within the pacing. The first query of a kind after a checkpoint
sorts that kind's keys in one turn. The index is not charged, but it is at most proportional to the charged changes. A running scan is not interrupted. It visits at most 100,000 rows.

Reads and queries that wait for their quorum round are limited by a count for each group, and by their routers' budgets, but not in bytes for the whole shard. No load has shown an effect of that.
