# Slow reads of hot files on all nodes move all leaders to one node

**Status: open.** **Found by** an independent tester (a model).

**How it showed.** Each read of `hot/` took 1 s on all three nodes, under 450 kB/s of writes and a hot budget of 16 MiB. In 3 of 3 runs one node led all groups, uploads fell to about a third,
and most writes got 503 after about 50 s. No data was lost.

**Cause.** `note_hot_read_wait` compares a read's age with the peers' disk delay, which omits their reads of hot files. Each node thus takes its own read for a stall.
This is a regression of 86c1ebce or 4b627838 (not bisected). They stay, because before them one hung read stopped all writes.

**Left to try.** Report the delay of hot reads in heartbeats, and compare with that. No fix was attempted.

**Test.** `keep_leadership_when_hot_reads_are_slow_on_all_nodes` is expected to fail. It shows the needless transfer, not the refusals.
