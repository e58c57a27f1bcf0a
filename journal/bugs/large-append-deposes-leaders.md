# One 8 MiB append on a slow link deposed all leaders, again and again

**Found by** two independent testers (models), on real processes. The delay of small appends on slow links is **open**.

**How it showed.** On links of 100 Mbit/s, three such appends caused up to 112 elections in 12 groups. Appends to other streams waited for up to 20 s, and some got 504.

**Cause.** A message is one frame, on the connection that also carries heartbeats, pings and probes. Only complete messages counted as contact. So the relay left
the path, the failure detector and the router failed the node, and each of them sent the 8 MiB again.

**Fix** (fb779ae, 7d87287).

- A reader that has received bytes but no heartbeat for 120 ms reports a *backlog* to its own workers, and to those of the sender.
- A backlog suspends the timeouts of the relay, the failure detector, the groups and the router. It does not count as a message for the service clock.
- A write's first attempt gets one more second for each MiB after the first.
- For 5 s after a large message, its sender does not count as slow.

The first version lacked the last rule. At 50 Mbit/s the sender was then ejected for its own transfer, and the script counted 11 to 13 elections.

**Cost.** A link that trickles is taken for dead after 10 s instead of 700 ms. A lost attempt of 8 MiB is repeated after 10 s instead of 3 s. Small messages still
wait behind a large one, so at 50 Mbit/s the slowest small append took 3.8 s beside single appends of 8 MiB, and 7 s beside consecutive ones. The first exceeds the 3 s that one
tester's script allows, and the promised 15 s hold.

| Link | Elections in three or four appends | Slowest small append |
|---|---|---|
| 200 Mbit/s | No path change | 1.0 s |
| 100 Mbit/s | 4 in 3,072 groups | 1.7-2.0 s |
| 50 Mbit/s | 2 and 3 in 12 groups | 6.6-7.0 s |

**Tests.** `report_backlog_while_a_frame_is_incomplete`, `keep_leaders_and_paths_while_a_large_message_arrives` and
`find_node_slow_unless_its_own_large_message_is_the_cause` fail with their part of the fix disabled. The longer first attempt has no test of its own.
`tests/known-bugs/large_append_delays_other_streams.py`, with the limit of 3 s at 50 Mbit/s, is expected to fail.
