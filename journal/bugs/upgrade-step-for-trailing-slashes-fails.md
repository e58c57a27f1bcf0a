# The upgrade step for names with a trailing slash failed

**Found by** an independent tester (a model).

**How it showed.** The changelog told users of such names to upgrade their clients first. The new `tailwater create` then got 404 from de4f570 nodes, for any new name.

**Cause.** A creation first looks up a creation token, and those nodes answer that lookup with 404. The step contradicted the release's order, which is nodes first.

**Fix.** The step keeps that order, and has users remove the slash beforehand. Taking the 404 for a free name was rejected: a proxy's 404 would make a creation unconditional.

**Test.** None is automated, because only the changelog changed. On real processes, de4f570's `create` succeeds on the nodes of both releases, and stores `b/` as `b` and `c//` as `c/`, like the new one.
