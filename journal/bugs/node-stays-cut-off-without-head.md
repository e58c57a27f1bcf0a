# A node stays cut off after a store outage, if `HEAD` fails for all nodes

**Found by** an independent tester (a model), on real processes. It is a regression.

**How it showed.** A proxy refused every `HEAD`. Two nodes each lost the store for 12 s, and never led again. When the third lost it, writes got `hot_budget_exhausted`.

**Cause.** In `watch_store_access`, only a successful `HEAD` resets a `failed_probe_count` that has reached its limit.

**Fix** (61cfe455). The count is also reset if only `HEAD` fails here, and that is the best result of the probed peers. Such a node keeps probing the same peers while one of them succeeds,
so that a random pair with its own fault does not end the cut-off. No test covers that choice, which needs over three nodes.

**Test.** `lead_again_after_outage_of_store_that_refuses_every_head` in `crates/node` fails without the fix. The leaders returned in both runs of the tester's script. In the first, on overloaded cores,
the script still failed, because the third node kept its leaders during its own outage. The second run passed.

**Not determined.** A later reading found a sufficient cause, but that run has no log that confirms it, and it was not repeated. A node counts as cut off after three rounds in a row in which its own probe fails
and a peer's succeeds. The peer has 1.5 s for a GET and a PUT. If its `HEAD` is retried for that long, 0.5 s remain for the call. One late round resets the count, and a round takes up to 6 s, so one can
outlast a short outage. The reset is intended: a store that is slow for every node must move no leader. The node hands over after the next three conclusive rounds.
