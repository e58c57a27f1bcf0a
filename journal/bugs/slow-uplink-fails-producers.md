# On a slow uplink, TypeScript and Python producers abort their own uploads

**Found by** an independent tester (a model), with real processes.

**How it showed.** One producer wrote 5 MiB at 400 kbit/s, and failed with `retry_timeout` in both clients. In one run at 500 kbit/s, so did 175 of 200 producers with 25 KB each.

**Cause.** Neither client sees an upload's progress, so each attempt gets a time that assumes about 100 kB/s for that request alone. Four appends of 1 MiB shared the link, all timed out, and
all started again together.

**Fix for one producer.** After a timeout of an append of at least 64 KiB, the producer repeats its appends one at a time, and each one's retry timeout starts with its turn. Later appends
keep the longer timeout, until one arrives at four times the assumed rate.

That was not enough for Python, which still failed with 4 MiB stored and 64 KiB acknowledged. aiohttp closes the connection of an abandoned request only after it has sent the buffered
body, so each retry competed with all earlier attempts. The client now resets the connection of an abandoned body of at least 4 KiB. An `http_client` is not covered.

**Fix for many producers** (0d22800c). Their batches still shared the link. The appends that have timed out now wait in a queue of their client, one for each of [three classes of sizes](retry-window-starves-small-appends.md). Their bytes in flight are limited to 64 KiB plus
the recently acknowledged bytes, which decay with a time constant of 2 s. One append may always be sent. So the limit follows a slow link's rate, and doubles in each round trip on a fast one.
An append's wait counts against its retry timeout only from the last acknowledgement of a predecessor. When that timeout ends, it gets a last attempt regardless of the limit.

In Python the queue alone passed one run, and in another 198 producers failed. The client then only stopped writing a body above 256 KiB, and left the buffered bytes of its abandoned attempts on the link.

| Other design | Why not |
|---|---|
| One large request at a time for the whole client, after a timeout | A request for a group without a leader also times out, and would then delay the appends of all other groups |
| A timeout that grows with all bytes in flight | With a backlog of 16 MB on a fast link, leaving a paused node would take minutes |
| The queue, with a check of the retry timeout only when an attempt ends | Built first. On a simulated dead link, the last append failed after 149 s |

With real processes behind a link of 500 kbit/s, 200 producers wrote 25 KB each. That needs at least 80 s.

| Client | Before, in one run | After |
|---|---|---|
| TypeScript | 138 failed | None failed in three runs of 133 to 137 s |
| Python | 193 failed | None failed in three runs of 103 to 110 s |

**Cost.** After a node's pause, a large backlog needs some more round trips, and an admitted append that stalls again [delays those behind it](stalled-groups-hold-retry-window.md). This was not measured at the peak load.
First attempts, appends below 1 KiB, keep-alives, closures and retries after other errors never wait. Cloudflare's runtime has no queue, because its requests cannot wake each other.

**Tests.** `large appends that have timed out are repeated one at a time`, `… producers share a link of 400 kbit/s` and `the retry timeouts of waiting appends do not add up on a dead link` in
`retries.test.js`. In Python, `test_repeat_large_appends_one_at_a_time_after_timeout`, `test_discard_unsent_bytes_of_abandoned_request`, `test_limit_bytes_of_many_producers_after_timeout` and
`test_count_only_waits_without_progress_against_retry_timeout`.
