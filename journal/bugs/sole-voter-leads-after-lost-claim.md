# A sole voter led after it had lost its claim

**Found by** reading, and by an independent tester (a model) on real processes.

**How it showed.** With one replica, a cleanly stopped directory and its copy started together. Both acknowledged one offset, for different bytes.

**Cause.** The loser was only unverified, and a sole voter verifies itself unless the bucket shows a later position. The winner had not published one yet.

**Fix** (3e21e09). The [saved lost claim](restart-forgets-lost-claim.md) makes the directory outdated.

**Cost.** If the winner is a drill that ends before its first heartbeat, the original's sole voters need `cluster recover`.

**Test.** `lead_no_group_after_lost_claim` fails without the fix. The tester's script passes.
