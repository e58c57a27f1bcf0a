**Status: open.** It is fixed for one producer, but not for the batches of many.

# On a slow uplink, TypeScript and Python producers abort their own uploads

**Found by** an independent tester (a model), with real processes.

**How it showed.** One producer wrote 5 MiB at 400 kbit/s, and failed with `retry_timeout` in both clients. In one run at 500 kbit/s, so did 175 of 200 producers with 25 KB each.

**Cause.** Neither client sees an upload's progress, so each attempt gets a time that assumes about 100 kB/s for that request alone. Four appends of 1 MiB shared the link, all timed out, and
all started again together.

**Fix for one producer.** After a timeout of an append of at least 64 KiB, the producer repeats its appends one at a time, and each one's retry timeout starts with its turn. Later appends
keep the longer timeout, until one arrives at four times the assumed rate.

That was not enough for Python, which still failed with 4 MiB stored and 64 KiB acknowledged. aiohttp closes the connection of an abandoned request only after it has sent the buffered
body, so each retry competed with all earlier attempts. A body above 256 KiB is now written in parts, which end with the attempt. An `http_client` is not covered.

**What remains.** Up to 32 batches of 512 KiB still share the link. Two designs were worked out and rejected without being built.

| Design | Why not |
|---|---|
| One large request at a time for the whole client, after a timeout | A request for a group without a leader also times out, and would then delay the appends of all other groups |
| A timeout that grows with all bytes in flight | With a backlog of 16 MB on a fast link, leaving a paused node would take minutes |

A fix needs evidence of progress, such as a node's interim responses during an upload.

**Tests.** `large appends that have timed out are repeated one at a time` in `retries.test.js`, `test_repeat_large_appends_one_at_a_time_after_timeout` and `test_discard_unsent_bytes_of_abandoned_request`. The test for batches in
`retries.test.js` is marked `todo`.
