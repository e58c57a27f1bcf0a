# Behind a congested node, a few timers still fire in some runs

**Status: open.** The cause was not examined, and no fix has been tried.

**Found by** a developer (a model), who repeated an independent tester's script on real processes.

**How it shows.** One of 27 nodes has an uplink of 50 Mbit/s to its peers, which 1,200 clients saturate. Sixty other clients keep appending through that node, to streams with timers of 3 s. At b0c72248, three of
those timers fired in one of nine runs. At 9521f151, two fired in one of eight. Release 0.3 lost a quarter of them, and the [watermarks](../delay-watermarks.md) were meant to leave none.

All runs shared their machine with seven or eight other tests, and had three or four cores for all nodes. So a client that was itself starved for 3 s is not ruled out.

**Test.** None.
