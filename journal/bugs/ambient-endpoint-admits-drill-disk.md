# An endpoint from the environment lets a drill's disk skip the check of its branch

**Open.** **Found by** an independent tester (a model), on real processes at 2ff0a6f6.

**How it shows.** With `use_ambient_credentials`, a drill uses the original's `object_store.url` at another `AWS_ENDPOINT_URL`. Later, node 2 of the original starts first, on the drill's directory. All groups stop, and
the advised `cluster recover` leaves the drill's bytes instead of the acknowledged ones in 24 of 24 streams (2 of 2 runs). With the endpoints in `object_store.endpoint`, the node waits and all streams are intact.

**Cause.** `run_node` passes only `object_store.endpoint` to `wait_for_cluster_store`. So the address looks unchanged, and [the check of the branch](disk-of-drill-supersedes-running-quorum.md) does not run.

**Workaround.** Set `object_store.endpoint` for a drill, or give it another URL.

**Fix.** None was tried, for lack of time.

**Test.** None.
