# Clients with a short timeout collapse a rolling restart at the peak

**Status: open.** Release 0.3 collapses too, but less deeply. No acknowledged byte was lost or wrong.

**Found by** a [run of the peak](../peak-of-release-0.4.md) on 48 machines of two cores, whose hosts stole a sixth of the CPU time. Six of the 24 generators were those of 61ca79ea, with `--request-timeout 200ms`.
They repeat a write or a waiting read on another node after that time.

**How it shows.** The cluster carries these clients without a fault. Within 10 s of the first zone's SIGTERM it falls behind, for all clients, and had not recovered when the load ended.

| Single runs | Seconds of load after the first SIGTERM | Stored appends/s of 400,000, in the worst 10 s | Timeouts of appends | Writes unacknowledged at the end |
|---|---|---|---|---|
| 61ca79ea | 75 | 234,000 | 48 million | 5.6 million |
| 982d7f83 with debf2f77 | 90 | 65,000 | 95 million | 14 million |

All violations were `late_delivery`. In the second run, two nodes followed the schedule 12 s late, after the collapse had begun.

**Cause,** as far as known. Once acknowledgements take over 200 ms, these clients send about a million attempts a second, and through nodes that are not the leader. The nodes then have almost no idle time, so
acknowledgements stay above 200 ms. Why the new version stores less was not examined. Its stops are longer, and one worker of each node serves all clients.

**Left to try.**

- Refuse a connection's writes at once, before they are decoded or forwarded, while most of its recent ones were abandoned.
- Repeat the run with `node.replication_threads=2`, to see what the split roles cost in this overload.

**Test.** None. The collapse was not yet reproduced on one machine.
