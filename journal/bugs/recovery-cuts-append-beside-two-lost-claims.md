# A recovery cuts an acknowledged append beside two lost claims

**Status: fixed in b9321307.** Swarm seed 12024039 fails at 3726fb31.

**How it shows.** Node 3 stops cleanly and moves to a copy of its disk, which claims the stop and publishes no position. Leader 2 and that copy acknowledge entry 294, and node 2 fails before it
has saved the commit. Node 3 returns to its old directory, and loses the claim. Node 1 has also stopped cleanly, and a drill wins its claim. The group has no quorum, so the operator runs
`cluster recover`. That keeps node 2's log without entry 294, and closes a stream 11 bytes before its acknowledged end. Only one disk had lost data. The entry is saved under `unconfirmed/`, for `--export`.

**Cause.** `plan_group` kept what [either of two assumptions](../kept-entries.md#a-lost-claim) requires: all suspected originals are current, or all are outdated.
Under the first, the entry had no majority. Under the second, no majority is current. Here node 1 is current and node 3 is outdated, and the rule would keep the entry under that assumption.
The rule before d8a10f53 was the second assumption alone.

**Fix.** The plan keeps what any subset of outdated originals requires. It keeps more only if a majority is presumed current, so it can keep a replaced entry only if such a
presumption is wrong and a majority has lost data. The seed passes, and `keep_append_beside_one_current_and_one_outdated_loser_of_a_claim` fails without the fix.
