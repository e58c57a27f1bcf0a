# After a reload, one failed lookup ended the page's lookups

**Found by** an independent tester (a model), on real processes. It was in no release.

**How it showed.** A page was reloaded before the `POST` route had answered, and the connection of one later lookup was reset. After 70 s the chat had neither the question nor the stored answer.
If the lost request had an approval, the page never asked for it again, although the tool had not run. One restart of the application's server causes both faults. Without any fault, the lookups
ended if the route named a previous response that had expired.

**Cause.** Only a successful lookup [scheduled the next one](reload-repeats-or-misses-step.md), and withdrew the approval after 60 s.

**Fix.** A failed lookup does both too. Of consecutive failures, the chat reports the first, and one after the 60 s. The next successful lookup clears the error. A named response that is gone is no error during these lookups.

**Cost.** A route that always fails gets about 40 lookups after such a reload instead of one.

**Tests.** `a page repeats its lookup after failures, and reports the first`, `a page waits without an error if the previous response is gone` and
`a page asks again for a lost approval while its lookups fail` in `reloads.test.js` fail without the fix. The tester's script passes.
