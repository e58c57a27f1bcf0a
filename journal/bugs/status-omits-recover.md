# Status did not name `cluster recover` in two states that need it

**Found by** an independent tester (a model), on real processes.

**How it showed.** Beside a lost majority, status kept advising `cluster trust-disk` for a trusted node. With one replica and an empty disk, it named no remedy.

**Cause.** Trusted replicas counted as unverified, and a sole voter's absent replica did not count as lost.

**Fix** (fa138e1). A node's report corrects both counts.

**Tests.** `name_recovery_as_remedy_once_disk_is_trusted` and `name_recovery_as_remedy_for_empty_disk` fail without the fix. The tester's script passes in both variants.
