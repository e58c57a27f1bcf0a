# One damaged response made an intact directory outdated

**Found by** the simulator, in 2 of 3,000 swarm seeds at 7d87287.

**How it showed.** A single node restarted cleanly while the store corrupted responses. It logged "another process has created claims/...", and never led again.

**Cause.** A claim's token had no redundancy, so a flipped bit looked like another claimant. That was harmless until [a lost claim was saved](sole-voter-leads-after-lost-claim.md).

**Fix** (bbd8e33). The token has its ID twice. A response that is no valid token is read again.

**Test.** `win_claim_despite_corrupt_responses` fails without the fix.
