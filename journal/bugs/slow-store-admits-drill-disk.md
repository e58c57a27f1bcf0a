# A store that stalled at a start let a drill's disk skip the check of its branch

**Found by** an independent tester (a model), on real processes at 6e88ba31.

**How it showed.** A drill used the same `object_store.url` at another endpoint. Later, node 2 of the original started first, on the drill's directory, while the store stalled for 4 s. No group answered, and
the advised `cluster recover` left the drill's bytes in 24 of 24 streams. A stall at the drill's own start had the same result.

**Cause.** If only the endpoint had changed, one failed GET of the catalog ended the wait for the store. That skipped [the check of the branch](disk-of-drill-supersedes-running-quorum.md), and also the saving of the address.
So a drill's directory could keep the original's address, and its return looked like no change.

**Fix** (dd76a197). After a change of the endpoint, a node waits for the store, as it already did after a change of the URL. Saving the address with the branch would have closed only the second case.

**Cost.** A node with a new endpoint does not start while that is unreachable, and `cluster resume` does not end the wait. It starts at once with its previous settings.

**Second fix** (61ffdbaa). A directory had no saved address until one of its starts had reached the store, and until then it was not checked. Now each run saves its address in `last-address` before it serves, whether or not
the store answers. Only a drill that ran release 0.4 still leaves a directory without one.

**Test.** `hold_disk_of_drill_at_other_endpoint_through_store_outage` in `crates/node/tests/lifecycle/ownership/forks.rs` fails without the fix. Both cases of the tester's script pass on real processes, in one run each.
`hold_disk_of_drill_whose_starts_never_reached_the_store` fails without the second fix.
