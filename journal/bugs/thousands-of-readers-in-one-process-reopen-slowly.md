# Thousands of readers in one process reopen slowly

**Open.** Found by an independent tester (a model), on three real nodes with one worker each. Each figure is one run on five busy cores.

**How it shows.** Two Python processes had 4,500 live readers each, and one of Node.js 20 had 9,000, over plain HTTP/1.1. Each node was drained and restarted in turn, with 5,000-12,000 tails.
No byte was lost or repeated. But when a stopping node had most of a process's readers, deliveries to it were up to 18 s late in Python, and 23 s in Node.js. `tailwater tail` and `tail-many` stayed below 1.2 s.

**Cause, in part.** A node ends 1,000 tails a second for each worker, and each of those readers opens a connection. One process opens only 200-500 a second, and is then out of CPU time.

| Opening 6,000 readers at once | Client of release 0.4 | Now |
|---|---|---|
| Python, CPU seconds | 23 | 25 |
| Node.js, CPU seconds | 14 | 37 |
| Node.js, seconds in a second run with the profiler | 6 | 21 |

In Node.js, the time goes to `connect` and to the connection pool of `fetch`, which suggests more repeated attempts than in release 0.4. That difference is not explained.

**Workaround.** Follow many streams on one connection, as with Python's `tail_streams`, or use more processes.
