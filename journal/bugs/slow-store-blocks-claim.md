# Beside a dead voter, a slow store kept a cleanly stopped node from starting

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 2.6 s for each request, the node logged "the object store did not answer in 5s" for 75 s, and no append succeeded.

**Cause.** One limit of 5 s covered the sequential requests of a claim, and each round started over. [bbd8e33](backup-wins-unclaimed-stop.md) added a second such limit,
and both had to hold in one round.

**Fix** (053991e). The claim and the check of positions continue while the node looks for the other voters, and each request has the store's usual timeout of 10 s.
If all voters answer, the node still gives up after 5 s, and rejoins.

**Cost.** A request that never answers is repeated after 10 s instead of 5 s.

**Test.** `win_claim_with_slow_store` fails without the fix, and also passed with each request limited to 5 s. In the tester's script, appends resume after 12 s.
