# `/readyz` of a new node with a wrong bucket names a false cause

**Status: open.** No fix has been tried.

**Found by** an independent tester (a model), who followed the manual on real processes at 61ca79ea.

**Trigger.** A new node has a wrong `object_store.url`. Its seeds run.

**Expected.** `docs/operations.md` says that `/readyz` names the cause.

**Observed.** It answers "the node has no cluster; run `tailwater cluster init` or start its seeds". Only the node's log names the bucket.

**Cause.** Not examined.

**Workaround.** Read the log of a node that does not join. Do not run `cluster init` on it.

**Test.** [`readiness_hides_wrong_bucket.py`](../../tests/known-bugs/slow/readiness_hides_wrong_bucket.py) is expected to fail. The bug showed in its one run at f07b3f41: the answer was the same.
