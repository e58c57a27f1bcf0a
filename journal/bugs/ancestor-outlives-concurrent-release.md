# A deleted ancestor can answer 410 just after its last descendant's deletion (open)

**Found by** a developer (a model), with a tester's script on real processes.

**How it showed.** In 1 of 18,249 trees, every `DELETE` got 204 within 20 ms, and the root answered 410 for under 0.1 s more.

**Cause,** inferred from the code. The deleting request and the group's queue perform the same release. If the queue's unpin removes a soft-deleted
source that is itself a fork, the request's unpin finds nothing, and it answers while the queue still releases the earlier ancestors.

**Fix.** None was attempted. The request would have to find and perform the removed source's queued release.

**Test.** `free_root_when_the_queue_has_begun_the_same_release` in `crates/node` forces that order, and is expected to fail.
