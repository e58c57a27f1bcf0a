# Slow reads of hot files on all nodes move all leaders to one node

**Found by** an independent tester (a model).

**How it showed.** Each read of `hot/` took 1 s on all three nodes, under 450 kB/s of writes and a hot budget of 16 MiB. In 3 of 3 runs one node led all groups, uploads fell to about a third,
and most writes got 503 after about 50 s. No data was lost.

**Cause.** `note_hot_read_wait` compares a read's age with the peers' disk delay, which omits their reads of hot files. Each node thus takes its own read for a stall.
This is a regression of 86c1ebce or 4b627838 (not bisected). They stay, because before them one hung read stopped all writes.

**Fix** (5869b5e0). Heartbeats report the longest recent read of a hot file, and a stall must take three times that of the fastest peer. The value halves in about four minutes,
not in a second like the disk delay, because a node may read only once in each flush interval.

**Cost.** The peer protocol has version 7. For some minutes after slow reads on all peers, a hung read takes up to 6 s to move leaders. Reads above 6 s on all nodes still move them.

**Test.** `keep_leadership_when_hot_reads_are_slow_on_all_nodes` fails without the fix. The tester's script passes.
