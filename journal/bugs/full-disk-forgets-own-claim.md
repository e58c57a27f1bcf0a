# A reboot during a start on a full disk made a directory count as outdated

**Found by** the simulator (swarm seed 1700015298).

**How it showed.** After a graceful restart on a full disk, a single node reported that it had served from a later data directory, and never led again.

**Cause.** The start claimed the clean stop, but could not save its token in `claim-attempts`. After a reboot, the next start took that claim for a copy's.

**Fix** (32ea605). On a full disk, the token is saved in the name of an empty file. The seed passes.

**Cost.** That file is never removed. The case remains on a file system that cannot create even an empty file.

**Test.** `trust_disk_after_reboot_during_its_own_claim_on_a_full_disk` in `crates/node` fails without the fix.
