# After a power loss, a slow store kept every group leaderless

**Found by** an independent tester (a model), on real processes, in [3e21e09](outdated-majority-elects-leader.md).

**How it showed.** With 5.5 s for each request, no group had a leader after 100 s.

**Cause.** Elections now waited for the directory check. It allowed 5 s for a request and 10 s for all, and then started over.

**Fix** (987591a). The check continues while the node polls, and its requests have the store's usual timeout of 10 s.

**Test.** `elect_leaders_after_power_loss_with_slow_store` fails without the fix. The tester's script passes.
