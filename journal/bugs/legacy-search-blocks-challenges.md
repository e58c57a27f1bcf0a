# During its search for uploads of release 0.1, a cluster answered no challenge

**Found by** an independent tester (a model), on real processes.

**How it showed.** An `unclaimed` cluster with slow listings ran `cluster claim-bucket`. A copy that started meanwhile served too, and reused offsets. `cluster recover` on a copy fenced the original.

**Cause.** The coordinator awaited the search in the loop that answers challenges. 53b2ef5 had removed the search's bound.

**Fix** (4fec61e8). The coordinator asks the node that has the command to search first, and gets the result with the claim.
`cluster recover` had a related gap: it missed an original that started during its search. It repeats its challenge after a search of 3 s or more (8caf20ff).

**Cost.** Such a recovery takes 15 s longer.

**Limit.** An upload of release 0.1 counts only if it precedes the listing of its group, as the tester also showed. That is the known issue of an idle 0.1 cluster.

**Tests.** `answer_challenge_of_copy_during_search_for_uploads_of_release_0_1` and `refuse_recovery_of_copy_if_original_starts_during_search_for_uploads_of_release_0_1` in `crates/node`
each fail without their change. Both modes of the tester's script pass.
