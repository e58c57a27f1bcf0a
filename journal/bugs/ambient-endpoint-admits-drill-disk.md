# An endpoint from the environment let a drill's disk skip the check of its branch

**Found by** an independent tester (a model), on real processes at 2ff0a6f6.

**How it showed.** With `use_ambient_credentials`, a drill uses the original's `object_store.url` at another `AWS_ENDPOINT_URL`. Later, node 2 of the original starts first, on the drill's directory. All groups stop, and
the advised `cluster recover` leaves the drill's bytes instead of the acknowledged ones in 24 of 24 streams (2 of 2 runs). With the endpoints in `object_store.endpoint`, the node waits and all streams are intact.

**Cause.** `run_node` passed only `object_store.endpoint` to `wait_for_cluster_store`. So the address looked unchanged, and [the check of the branch](disk-of-drill-supersedes-running-quorum.md) did not run.

**Fix** (61ffdbaa). Each run saves its URL and its effective endpoint in the new file `last-address`, and the next one compares them. The client's own builder resolves the variables. On Azure, the account
selects the server, so it stands in for an absent endpoint.

**Rejected.** With the effective endpoint in the existing file `object-store`, an upgrade or a rollback would look like a change, and wait for the store. In the file `clean-stop`, it would lose the clean stop.

**What remains.** A drill that ran release 0.4 has not saved its endpoint. The claim of a clean stop still compares only the configured endpoint.

**Tests.** `hold_disk_of_drill_at_other_ambient_endpoint` in `crates/node/tests/lifecycle/ownership/forks.rs` has the tester's schedule, and `wait_for_store_after_change_of_ambient_endpoint` sets the variable on a real
process. Both fail without the fix. `start_directory_of_release_0_4_in_store_outage` covers the upgrade.
