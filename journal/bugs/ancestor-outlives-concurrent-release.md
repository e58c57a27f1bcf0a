# A deleted ancestor answered 410 just after its last descendant's deletion

**Found by** a developer (a model), with a tester's script on real processes.

**How it showed.** In 1 of 18,249 trees, every `DELETE` got 204 within 20 ms, and the root answered 410 for under 0.1 s more.
An independent tester (a model) saw it in 13 of 584 chains of six forks.

**Cause.** The deleting request and the group's queue perform the same release. If the queue's unpin removes a soft-deleted
source that is itself a fork, the request's unpin finds nothing, and it answers while the queue still releases the earlier ancestors.

**Fix** (dafd222). An unpin reports a missing source. The caller then finds that source's own release in its group's queue, and performs it.
The queue does the same before it drops an entry, or an absent entry would not prove that the cascade has ended. It follows one cascade at a time and skips
visited streams, since otherwise a chain would take a quadratic number of steps in each group. The script with six forks now passes, for 787 chains.

**Cost.** A new query between nodes, which scans a group's release queue, for each unpin whose source is gone. The queues of all removed descendants wait for an unavailable ancestor's group.

**Tests.** `free_root_when_the_queue_has_begun_the_same_release` in `crates/node` and `complete_release_only_after_the_cascade_of_its_removed_source` in `crates/router`
fail without the fix. `find_release_of_fork_in_saved_and_unsaved_pages_of_the_queue` in `crates/streams` covers the query.
