# A restarted node stays unready under load

**Status: open.** CI's job `faults/large-streams` failed once at b706ad48, while the simulator used the machine's spare CPU time. It had passed in three earlier runs, the last on the same code.

One of three nodes was killed and restarted, shortly after two wiped disks, and then another node's links were slow for 0.4 s. The restarted node was not ready when the limit of 180 s ended, and
became ready a few seconds later. All groups were available, and no replica was unverified. The history had no violation, and its longest write pause was 20 s.

The cause is unknown. A guess is that its replica of the large stream's group did not catch up until the load ended. The latest changes to that path are ec0085ce, ff12316a and 0120a91a, and none is ruled out.
