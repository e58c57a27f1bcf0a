# A node with less than 256 MiB for each worker exceeded its memory budget

**Found by** the developers (models), [in an audit](../memory-budget.md).

**How it showed.** In an overload of 300,000 streams, nodes with one worker peaked at 138-145% of 128 MiB, and at 223-251% of 64 MiB. That is with the fixes
for [long names](long-names-exceed-memory.md). An independent tester (a model) saw 172% of 128 MiB with reads, TLS and faults. Such a node logged a warning at its start.

**Cause.** Each of a worker's queues must hold two largest messages, so their shares stop shrinking with the budget. The process had 79-85 MiB within 5 s of the load.

**An attempt failed.** The log and the unsaved changes admit one entry whatever their share, so their minimums were removed, also under memory pressure. Then the router's was too.
These are the highest peaks of three nodes under the test's load, with a debug build, in one run each:

| Budget and workers | Minimums | Peak |
|---|---|---|
| 96 MiB, 1 | Unchanged | 166 MiB |
| 96 MiB, 1 | None for the log and unsaved changes | 152 MiB |
| 96 MiB, 1 | None for the router either | 158 MiB |
| 128 MiB, 1 | None for the log and unsaved changes | 195 MiB |
| 256 MiB, 4 | None for the log and unsaved changes | 254 MiB; 297 MiB with an unchanged release build |

So the minimums explain little on a node with one worker. An idle one with 48 groups already has 55-57 MiB in a release build, of which 21 MiB are mapped files. The owner of the rest
was not identified, and the change was not kept.

**A second attempt failed too,** but found the owners. Huge pages were 25 MiB of an idle node. From 499dbe7, such a node started without them, and had 37-38 MiB instead of 60-63 MiB in a debug build.
Under load, a heap profile showed no single owner. The largest one outside the budgets was
an upload, which reserves a quarter of its share but decodes a whole segment. These are the highest peaks, in one run each, with each change added to those above it:

| Change | 96 MiB | 128 MiB |
|---|---|---|
| None | 148 MiB | |
| No huge pages | 131 MiB | |
| Caches, log, unsaved changes and segments shrink with the square of the budget; a longer run | 136 MiB | 141 MiB |
| The router admits a quarter or a fifth as many small writes | 118 MiB | 147 MiB in a still longer run |
| Segments of 256 or 512 KiB, and threads release their pages every 200 ms | 112 MiB | 135 MiB |

Only the first change was kept at the time. With all of them, nodes still exceeded the budget, and two producers of 8 MiB appends still took them to 146 of 128 MiB. Beside those producers,
the p99 of small appends rose from 0.08 to 0.51 s.

**Fix** (d6422814). A node refuses to start with less than 256 MiB for each worker, and names the minimum. Both attempts show that a smaller budget cannot hold: a worker must be able to
carry appends of 8 MiB through each of its queues. The warning and the start without huge pages are gone. `tailwater dev` gives its nodes only as many workers as their budget allows.

**Cost.** A node that ran within a smaller budget under a light load needs a larger value or fewer `node.threads`. That includes one in a container of less than 342 MiB without an explicit budget.

**Test.** `name_the_cause_of_each_error` in `crates/server` fails without the refusal. It replaces the script that ran a node with 96 MiB.
