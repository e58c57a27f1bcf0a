# Expiry follows the state

## The problem

Six bugs had one cause: expiry did its work at fixed times, and assumed that the previous round had happened under the same conditions.

| Assumption | Bug |
|---|---|
| The retention is that of the last pass | [Archived streams stayed for hours](bugs/shorter-retention-ignores-archived-streams.md) |
| Every pass of the archiver runs, and can finish | [A missed pass](bugs/missed-archive-pass-stops-timers.md), [a stale bound](bugs/stale-due-time-stops-timers.md) and [a lost table](bugs/lost-table-stops-timers.md) stopped a group's timers |
| New index rows are at most a minute old | [An event came an hour late](bugs/past-expiry-has-late-event.md) |
| The paced rate suffices | [A mass expiry was late](bugs/mass-expiry-is-late.md) |

The simulator missed them, because its passes were usually under a second apart, and its one scenario with long intervals had no fault.

## The design

No command, rule of apply or format has changed.

- **Revival has its own loop.** Every 20 s, the leader compares the replicated `due_times` with limits from the time and the retention in effect, and scans if a stream is near. The limits advance at the
  group's phase points. So a healthy group scans when and as often as before, and any other leader, or one with another retention, notices at its next check that the scan is missing.
- **A scan keeps its progress** across failures, until the next eviction, and skips lost tables. It holds a lock that the archiver takes only to commit a run and to evict.
- **A prompt lookup does not stop the service clock.** Routers report every request that waits for 300 ms, and the leader still reports the lookups that it refuses or that fail.
- **Checkpoints lower the expiry cursors** to the earliest row that they add.
- **Pauses end when streams would be late:** 30 s after the start of the previous pass.

## Options

None of the rejected ones was built.

| Question | Rejected | Why |
|---|---|---|
| When to scan | A pass at the start of each leadership | It misses a retention that changes later, which is the rule in a rolling restart |
| | A check between the archiver's passes | A merge can wait for the pacer for 2.6 hours |
| | Limits that advance continuously | All groups' oldest streams are equally old, so all groups would scan at the same time, in every interval |
| A failed scan | A backoff up to the interval, as before | Expiry could wait for hours after an outage. Without the backoff, and without the saved progress, a corrupt table would cost a scan every 20 s |
| Rows behind a cursor | Starting each pass at zero | It passes over the row store's records of all recent deletions |
| | Tracking them in apply | It adds work to each creation, and must still wait for the checkpoint |
| A backlog | Reads that remove an overdue stream | Listings and feeds would still be late. Each shard would need its own copy of the retention in effect, and an outdated copy removes streams early |
| | Lateness by the index row's time | One past `Stream-Expires-At`, or one shorter retention, would end all pauses, even for a backlog that fits into the minute |

## Measurements

Three nodes of one core each, 96 groups, the dev profile, on a busy machine. 1.2 million streams were created in 15 s, and chat then ran at 2,000 appends/s for 75 s. One run each.

| | Expiries/s | Chat p50, p99 and maximum (ms) | Failed writes |
|---|---|---|---|
| No expiry | 0 | 1.3, 12, 70 | 0 |
| A retention of 30 s | 4,200 with pauses, then 55,000 | 7.1, 65, 289 | 0 |

The backlog was gone about 40 s after the last stream was due. At that rate, a minute covers about 1.5 million streams that are due at once. The tester had measured 9,000 to 12,000 expiries/s
on release 0.3, without chat. That release was not run beside chat.

## What failed

- The first scenario of missed passes killed the leader just before each one. Only one of four seeds failed without the revival loop, probably because the next leader was in time. It now stops all nodes for 2 s, and all four fail.
- `archive-stale-due-time` passes with the change of lookups alone, so it does not show the reset of an empty archive's bounds by itself.

## What remains

- A backlog beyond the cluster's rate takes over a minute, and its streams stay readable until then. So do archived streams whose tables take longer to read.
- While an archived TTL is overdue, because of a lost table or hours of a store outage, a client that keeps retrying a refused name pauses all timers of that group.

Each has an expected failure in `crates/replication/tests/scenarios/timers.rs`, and no fix has been built. The second is no [bounded wait](delay-watermarks.md#unnamed-waits), and the refused stream has no row to postpone.
It needs a replicated pause of archived TTLs alone, which lookups, listings and the revival scan would all have to apply.
