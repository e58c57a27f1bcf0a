# After an election, uniform traffic is refused before the hot budget

**Found by** the simulator's `short-store-stall`, within minutes of 663ff002. No release had it.

**How it showed.** Appends to 32 equally busy streams got `hot_budget_exhausted` at 92-98% of the budget.

**Cause.** A new leader counted the backlogs of its inherited streams from zero. Its other streams [yielded](../hot-budget-shares.md) to those.

**Fix** (2e28db47). A count begins with the bytes in the stream's row, and one that may be incomplete makes no other stream yield.

**Test.** `keep_the_backlogs_of_an_earlier_leader`.
