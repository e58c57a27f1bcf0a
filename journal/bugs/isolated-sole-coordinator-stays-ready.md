# With one replica, an isolated coordinator without stream replicas stayed ready

**Found by** an independent tester (a model), on real processes.

**How it showed.** Three nodes had one group with one replica. The coordinator had no stream replica, and was cut off. After 24 s its `/readyz` still answered 200, and its writes got 503.

**Cause.** A sole voter of the metadata group stays the coordinator and reports to itself, so no report was unanswered.

**Fix** (420a2af7). With one replica, only another node's report answers the coordinator's own. Without a stream replica, it is then cut off after seven reports, like [any node without replicas](cut-off-node-without-replicas-stays-ready.md).

**Test.** `become_unready_as_isolated_sole_coordinator_without_stream_replicas` in `crates/node` fails without the fix.
