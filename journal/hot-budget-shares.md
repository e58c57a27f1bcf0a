# Shares of the hot budget

## Problem

Admission compared only a node's total of untiered bytes with `storage.hot_budget`. In a stall, one stream used all of 64 MiB, and
200 of 200 quiet streams were then refused, also after its purge. An independent tester (a model) found that. At the default of 16 GiB, a writer of
50 MiB/s needs under six minutes, and the peak's conversations need about 28% of the budget for a stall of ten.

## Options

All but the chosen one were rejected by calculation, and were not built.

| Option | Why not |
|---|---|
| Only read the backlog from the stream's row | Exact, and it survives elections. But a deletion resets it, while the deleted bytes still wait for their upload, and after 16 segments it needs page rows |
| A stream may hold as much as is free, like [live reads](mass-resume.md) | N streams take N/(N+1) of the budget. A runaway on 100 streams leaves 1% |
| Only a limit that falls steeply | It cannot tell a runaway on 100 streams from a cluster that has only 100 streams. Those could use about 70% |
| Keep the last sixteenth for small streams in any case | Simple, but the simulator's `store-stall` requires that uniform traffic is refused only at the budget |
| Keep what the smaller streams' rate needs for ten minutes | Long conversations would yield to short ones, and the reserve is below one tick's overshoot where little is written |
| Count only once a sixteenth is used | It saves a lookup for each append, but misses the quiet streams that were written before the runaway began |
| Count by token subject | A backend with one token would yield to every other subject. That needs quotas |
| **A falling limit, from which similar streams are exempt** | Chosen (663ff002, 2e28db47). [The manual](../docs/tiering.md#the-hot-budget) has the rule |

## Design

- A leader adds each stored write to its name's backlog, with the range of segments. A committed upload subtracts its segments' part. In each term, the count is raised to
  what the stream's row shows. A shard keeps at most 16,384 names, plus one tick's, and forgets the smaller half when it has more.
- Heartbeats carry a node's usage once it exceeds half. That field is appended, so it needs no cluster version. Nothing is stored, and apply reads none of it.
- The leader's own usage always counts. A follower's counts while it is fit, because it then leads other groups, which its exhausted budget would stop. An unfit one counts only
  if the quorum needs it, and a full one never: one faulty node must not get appends refused that a quorum can store.
- The refusal is the existing `hot_budget_exhausted`, so it [postpones the stream's timers](service-clock.md#rules-in-detail), and clients and nodes of release 0.4 understand it.
- Feed deliveries are exempt. A fork's pages count for the fork. Archived streams need no rule, because their bytes are uploaded.

## Measurements

Single runs of 663ff002 on three real nodes, with a stalled store. The rows with chat have a budget of 128 MiB and 1,000 chat appends/s for 15 s.

| Runaway | Release 0.4 | Now |
|---|---|---|
| The tester's script: one stream, 64 MiB | 200 of 200 quiet appends refused, by the tester | It stores 32 MiB. None refused, on 3 and on 9 nodes |
| One stream, beside chat | Not run | It stores 62 MiB. No chat append fails |
| 4 streams, recreated before each append | Not run | 71 MiB, and none fails |
| 64 streams | 129 MiB, and 7,706 chat appends fail | 84 MiB, and none fails |

The simulator's `runaway-writer` has the whole ten minutes, with up to 48 recreated streams, and crashes, pauses and partitions. Its invariant is that no ordinary stream is refused.
The unchanged `store-stall` checks that uniform traffic is refused only at the budget.

## What failed

| Attempt | Result |
|---|---|
| Each leader counts from zero (663ff002) | After an election, the inherited streams looked small, and the leader's other streams yielded to them. `short-store-stall` failed in 2 of 130 seeds. [Fixed](bugs/new-leader-takes-streams-for-small.md) |
| Begin with the row's bytes, and forget a count with its term | A row lacks deleted bytes, so 48 recreated streams got their limit again in each of ten faults, and filled 32 MiB: 1 of 16 seeds |
| Also keep counts across terms | Two seeds still failed, with a factor of 64 in the last sixteenth. They pass with 8 |

## What remains

- A runaway is not recognized if its streams stay within 8 times the smallest backlog of their worker, or below 16 KiB. A new name for each small append is such a case.
- If its streams are over seven eighths of those with a backlog, or within 64 times the ordinary ones, it is stopped only in the last sixteenth.
- A worker that has written no small stream since it began to lead takes several large ones for uniform traffic.
- A new leader knows neither the bytes that were deleted under another one, nor those before a stream's last 16 segments. It can grant the current limit once more.
- A backlog counts uncompressed bytes, and the budget those on the disk.
- A router's own repetition of an append without a producer is refused like a new one, which gives 504.
- `tailwater_minutes_until_appends_refused` counts down to the exhausted budget, and not to a stream's limit.
