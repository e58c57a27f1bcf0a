# Thousands of readers in one process reopen slowly

**Fixed in part.** Found by an independent tester (a model), on three real nodes with one worker each, which shared four or five busy cores with the clients.

**How it showed.** Two Python processes had 4,500 live readers each, and one of Node.js 20 had 9,000, over plain HTTP/1.1. Each node was drained and restarted in turn.
No byte was lost or repeated, but deliveries were up to 23 s late. `tailwater tail` and `tail-many` stayed below 1.2 s.

**A wrong guess.** One pair of runs suggested that Node.js needed 2.6 times the CPU time of release 0.4 to open its readers. Repeated runs show the same cause in both versions, and a wide spread.

**Cause.** All readers started their attempts in one iteration of the event loop. If the process needed more than the first timeout of 2.5 s to send them, most timed out, and their retries formed the next burst.
The CPU time followed the number of requests. In Node.js, the connection pool of `fetch` was also the largest entry of the profile, because it scans its connections for each request.

**Fix.** At most 128 event streams open in one iteration, so a timeout starts shortly before its request is sent. After the first 128, Node.js uses its `http` module, as for many appends.
A permit that is held until the response was rejected, because a silent node or a held request would then block other readers. With `setTimeout` between the batches, all 6,000 readers
opened before the route map was applied, so Node.js uses `setImmediate`.

| One to five runs each | Release 0.4 | With the bug | Now |
|---|---|---|---|
| Node.js opens 6,000 readers, CPU seconds | 14-35 | 7-42 | 4.7-5.6 |
| Its requests | 10,300-24,700 | 6,000-25,700 | 6,000 |
| Python opens 6,000 readers, CPU seconds | 22 | 29 | 8.8-10.7 |
| Its requests | 17,300 | 19,800 | 6,000 |
| Python opens 1,500 readers, without a retry, CPU seconds | 1.6 | 2.1 | 1.9 |
| Longest delay in the drain, Node.js | | 23 s | 3.5 s |
| The same in Python | | 18 s | 10.3 s |

**What remains.** A node ends 1,000 tails a second for each worker, and a Python process opens about 600 in each second of CPU time.
Follow many streams on one connection, as with Python's `tail_streams`, or use more processes.

**Tests.** `test_open_burst_of_readers_in_several_iterations`, and its equivalent in `reconnections.test.js`.
