# One 8 MiB append on a slow link deposed all leaders, again and again

**Found by** two independent testers (models), on real processes. The delay of small appends in the same group is **open**.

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
waited behind a large one:

| Link | Elections in three or four appends | Slowest small append |
|---|---|---|
| 200 Mbit/s | No path change | 1.0 s |
| 100 Mbit/s | 4 in 3,072 groups | 1.7-2.0 s |
| 50 Mbit/s | 2 and 3 in 12 groups | 6.6-7.0 s |

**Second fix** (e850d40). A message above 32 KiB leaves in chunks, between which others pass, and the socket holds only 64 KiB of unsent bytes. The order
is kept for a group's Raft messages, a stream's writes and a group's pushes. Nothing could rely on more, because different groups can have different workers. A second connection
was rejected: a link reset would no longer cover all losses, and a group's heartbeat would overtake its entry. These messages are copied twice more, and are not compressed.

At 50 Mbit/s, appends to other groups took at most 0.4 s, and those to the same group 2.4 to 2.5 s, in one run. The slowest took 2.8 to 3.0 s in three more runs, and up to 4.1 s beside
consecutive large appends. Both longer timeouts are still needed, because the large message itself is no faster, and its group's heartbeats follow it.

**Open.** A log commits in order, and two copies of 8 MiB take 2.8 s at that rate. Sending them one after the other would halve that, and was not tried. On a relayed path all messages
are numbered, so six concurrent large appends still delayed small ones for 20 s in one run. [A later script](large-append-fails-on-relayed-path.md) measures 3 s.

**Tests.** `report_backlog_while_a_frame_is_incomplete`, `keep_leaders_and_paths_while_a_large_message_arrives` and
`find_node_slow_unless_its_own_large_message_is_the_cause` fail with their part of the fix disabled. So do `give_first_attempt_of_large_write_time_for_its_transfer`
and `let_only_other_streams_overtake_a_large_write`.
`tests/known-bugs/large_append_delays_other_streams.py`, with the limit of 3 s at 50 Mbit/s, is expected to fail. It now often passes, as with 2.6 s in one run at 7b89b44f.

**Workaround.** Send smaller appends.
