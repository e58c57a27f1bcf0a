# A reelected coordinator begins its ownership probe late

**Found by** the simulator: swarm seed 10000858 at c6ba2d10.

**How it showed.** After a reboot of all nodes and a pause of the store, the cluster answered no request for 18 s after the last fault had ended.

**Cause.** After its probe, a coordinator waits three times as long as its listing took, and then for the rest of the probe. A node runs the checks of its terms one after
another, and those waits outlasted the term. The same node won a later term, whose checks began 9 s late.

**Wrong guess.** A node was paused in that run, so I suspected the requests for its directory report. They cost only 2 s each.

**Fix** (214cf1fc). Both waits end once the node coordinates a later term. An interrupted wait does not count as a probe.

**Test.** The scenario `reelected-coordinator` fails without the fix, and passes 100 of 100 seeds with it.
